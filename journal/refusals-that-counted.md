# A follower refused a report that counted

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code). One of a follower's two validators lost its peers for a second. A report on a new block got 404 `unknown-block`, and yet opened a dispute and slashed its author, in 4 of 4 runs. Another tester found that a paused upstream held receipts for 6 s.

**Cause.** An answer that "may change" won over the other's, and `unknown-block` was one. Writing out all pairs showed more: silence and errors were dropped, so any refusal passed alone, though the silent upstream may have taken the request.

**Fix.** A refusal passes only if every upstream that was asked gave it (`agreement.rs`, and the table in `docs/followers.md`). Once one upstream has spoken, the follower stops waiting for another that it would no longer ask. That request goes on unwatched, so a quick liar cannot swallow a block.
A fixed grace after the first answer was not built: in an outage an honest validator takes 5 s to say `pending`, and a liar's `counted` would beat it.

**Tests.** `every_pair_of_answers_combines_as_the_manual_says` has 17 × 17 pairs. `a_refusal_is_not_passed_on_while_a_silent_upstream_may_have_taken_the_block` and `a_receipt_does_not_wait_until_the_request_to_a_hung_upstream_times_out` failed before.

**Cost.** One of only two upstreams that serves history but no receipts turns refusals into 503s. A hang still costs up to 2.5 s.

**Not mended.** An only upstream can forge a receipt. A header commits to verdicts, so a receipt would need a proof of its own.
