# A lost batch renewed a block's wait for its data

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** the kept fault seed `a_lying_leader_beside_long_delays_and_a_bare_quorum`, once the [new default factor](slack-for-the-honest.md) had changed its timing. A block whose data is withheld waited 61.7 s for its verdict.

**Cause.** A lane passes once the block is 30 s old, counted from its logging. A lying leader logged it in a batch that was then lost, and the wait began anew with the second logging, though the lanes had been asking for the data all along.

**Fix.** The 30 s count from the lane's first try if that is earlier.

**Rejected.** Passing a height early would have given the data less than its 30 s.

**Test.** `a_lost_batch_does_not_renew_the_wait_for_data`, and that seed. **Cost.** None.
