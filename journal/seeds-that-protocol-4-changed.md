# Fault seeds that failed after the changes to lanes and disputes

Date: 2027-01-07 · Kind: bug · Crate: faultsim · Status: stands

**Found by** the `fault-seeds` check.

| Seed | Failure | State |
|---|---|---|
| 140, at 3b572a9 | Late: 65 s, behind 9 s of lane work | Not traced. It passes since the next change to the lane |
| 10000067 | Late: 72 s, behind 23 s of lane work | [Mended](tails-of-a-backlog.md) |
| 614 | Late: 67 s, behind 33 s of lane work | [Shortened](tails-of-a-backlog.md). It was late in 0.3.0 too, and passed for a while |
| 414 | A good block was `refused`, among three of four | [Mended](refused-for-want-of-company.md) |
| 139, at c9792cc | A good block was `refused` | It passes at 3b572a9 only because its trace changed |

In 139 exactly four of six were up, and one of them objected falsely before the backing. The other three hinted, found only two voices each where they need `f + 1`, and refused after 20 s.
With two down and a liar that is past the fault budget, and P3 would have rejected the block as well. But the liar is not benched, and the judge rightly does not excuse it. Lanes in that position now sign as the larger camp.

Two tests of the simulator also failed at 7cb66aa, and have entries of their own: [the first](safe-by-one-report.md) and [the second](noisy-suspects.md). Each passed when it was written, before the changes to the lanes.

| Test | Failure |
|---|---|
| `a_dispute_among_few_has_its_quorum_under_any_rules` | Of 400 drawn sets of rules, one (four validators, `slash_factor` 6, a window of 18 s) ends a bad block's dispute in `no-quorum` |
| `nor_does_noise_that_has_lanes_correct_their_ratios` | At `jitter` 0.5, honest validators are suspects again |
