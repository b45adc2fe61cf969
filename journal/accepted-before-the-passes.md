# A block that most could not fetch was accepted

Date: 2027-01-09 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), who tried [the fix for a stuck lane](stuck-lane-among-four.md).

**How it showed.** Of ten real processes, three liars and one honest validator got a block's data. It was accepted at 28 s. With one liar fewer it was `unavailable` at 30 s.

**Cause.** That fix took 28 s without a vote against for consent. But a lane says nothing while it waits for data, which takes 30 s, and longer behind other blocks at a slow store.

| Option | |
|---|---|
| Wait until the passes can have been logged | A block's turn at its store can come after its minute, and the ledger cannot see that queue |
| Only among four validators | One liar, one honest validator and two without data leave the same votes |
| **Undo the fix** | A wrong acceptance is worse than a wait |

**Test.** `the_vouches_of_a_third_accept_no_block_that_the_rest_may_lack`.

**Cost.** Of four validators, with one down and one lane stuck, blocks again wait for either, or are rejected after five minutes (`known_issue_nor_does_a_stuck_lane_delay_one`).

**Rerun.** What first showed it passed once on real processes after the fix.
