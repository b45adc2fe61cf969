# The checker blamed a replaced key for a report that it had signed in time

Date: 2027-01-08 · Kind: bug · Crate: checker · Status: stands

**Found by** the check `checker`, which failed once on `replaced-key`.

**Cause.** A report was counted 0.2 s before a handover replaced its key. The recorder sent the same bytes again 0.5 s after that handover, and rightly got `repeat`.
The checker took that copy for a new report by the old key, and found its signature in the verdict. No node did wrong.

**Fix.** If the same signature was told `counted` or `repeat` while its key held the seat, the copy is judged like any other copy. The failing run's record now passes.

**A wrong turn.** My first version skipped such copies, and also those of posts with no clear answer. A reviewer (a model that wrote none of the code) showed two breaches that then passed, and wrote this version.
A report that was `pending` and did get in is still blamed, as before.

**Test.** `test_a_report_may_be_sent_again_after_its_key_is_replaced_only_if_it_got_in`.
