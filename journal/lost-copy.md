# A copy that was lost was never fetched again

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The stores lost a fetched file before its run. The good block was `unavailable` after 32 s, with no further request to its producer.

**Cause.** The node took data that it had fetched once to be there for good.

**Fix.** After each error of the executor, the block waits for a new fetch, for which the source has its whole time. The block stays on its lane's agenda meanwhile. Hiding it would reset the lane's count of tries, and a block that always fails would never get its pass.

**Test.** `a_copy_that_is_lost_is_fetched_again_and_the_source_has_its_whole_time_for_that` failed before the fix. The tester's block is now accepted after 1.3 s.

**Cost.** One call of `fetch` for each failed try.
