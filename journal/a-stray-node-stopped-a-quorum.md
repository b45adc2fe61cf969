# A stray node stopped a quorum

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** CI, once in 16 runs of `a_file_that_goes_on_from_a_fork_refuses_the_other_sides_proofs`. Three nodes had begun anew, and the fourth came back with 160 heights of their first history. For five minutes it [did not report the fork](seed-565.md#a-fork-that-was-not-reported). That was K84.

**Making it happen.** Forty copies of that story ran side by side on real processes, with every log kept, and all reported the fork within a second. Their logs showed a race: the stray node usually hears a rival finalization before the three hear its own.
So we paused one to three of them for up to 3 s while it started. Then one copy of 36 failed, and its logs showed that **the three had stopped for good.** The stray node had no fork to report, since no further finalization was made, and peers send none that is older than the asker's.

**The cause.**

1. The three had a notarized batch of view 72 that was not final yet. They then got the stray node's finalization of view 162, which looks like a history that they lag behind.
2. They chose its snapshot at height 128, and at once dropped all held batches from before that, with their own.
3. Within milliseconds they found that the snapshot contradicts their verdicts, reported the fork and went back to their own history. They rewrote their journals from what they still held.
4. The notarized batch was now gone everywhere, so none of them could lead again.

It takes more faults than the budget allows, and no verdict that had been served was lost. But a quorum is meant to outlive one stray node.

**The mend.** A node keeps the batches that lead back to its settled one until a snapshot is really installed. The two functions that forgot batches are now one, which takes a single pass.
`a_stray_node_does_not_stop_a_quorum_whose_newest_batch_is_not_final` holds back finalize votes while the stray node returns, and so fails every time without the mend.

**What we did not do.** A node could answer a peer that is ahead with its own older finalization. The stray node would then have reported the fork and the test would have passed, with the network still stopped.

**Wrong guesses.**

- We expected that the three had met their own forgotten votes and stopped voting. They look for those only until their first batch after the hold is final.
- The new test first gave the stray node no verdict. It then took the other side for its own, which is allowed where that has all its verdicts.
