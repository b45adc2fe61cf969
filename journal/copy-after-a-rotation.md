# The checker blamed a replaced key for a report that it had signed in time

**Found by** the check `checker`, which failed once on `replaced-key`.

**Cause.** A report was counted 0.2 s before a handover replaced its key. The recorder sent the same bytes again 0.5 s after that handover, and rightly got `repeat`.
The checker took that copy for a new report by the old key, and found its signature in the verdict. No node did wrong.

**Fix.** A copy is not held against the key if the same signature was sent while the key held the seat, and was counted then or may have been. One that was late or refused the first time still is.
Reports that the recorder signs with a replaced key are always new, so all of those are judged as before. The failing run's record now passes.

**Test.** `test_a_report_may_be_sent_again_after_its_key_is_replaced_only_if_it_got_in`.
