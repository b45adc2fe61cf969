# A growth that undid a won dispute

Date: 2027-01-10 · Kind: bug · Crate: ledger · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes, in 3 of 3 runs.

**How it showed.** One of four validators objected falsely to a good child. The dispute was won, and waited for the parent. A
fifth seat was added, on paths of 500 ms. About 10 s later the block was rejected as `inconclusive`, without the newcomer's report.

**Cause.** Four reports are still a quorum of five, but only three of them refute the objector. A dispute that keeps its quorum
gave newcomers 12 s, in which one must learn of its seat, fetch a snapshot, run the block and report.

| Option | Outcome |
|---|---|
| A whole window for every dispute at a handover | Not built. It is one more window for liars who look alive and never report |
| End no dispute while its parent is undecided | Not built. It misses a won dispute that only waits for stragglers |
| **A whole window if the reports accepted the block before the handover, and no longer do** | Chosen |

**Cost.** Such a dispute can last 35 s from the handover. It ends sooner if those whom it needs are unheard for 28 s. One
that had its quorum but was not yet won still gives newcomers only 12 s.

**Test.** `a_won_dispute_that_a_growth_undoes_gives_the_newcomer_a_whole_window` failed with the rejection.
In the tester's script the block was accepted with the newcomer's report, and the objector was slashed.
