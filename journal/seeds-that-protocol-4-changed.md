# Fault seeds that failed after the changes to lanes and disputes

**Found by** the `fault-seeds` check. **Open.**

| Seed | Failure | State |
|---|---|---|
| 140, at 3b572a9 | Late: 65 s, behind 9 s of lane work | Not traced. It passes since the next change to the lane |
| 10000067 | Late: 72 s, behind 23 s of lane work | Not traced. It is marked as known to be late |
| 614 | Late: 67 s, behind 33 s of lane work | The same. It was late in 0.3.0 too, and passed for a while |
| 414 | A good block was `refused`, among three of four | The same mechanism as 139. It is marked as known to fail so |
| 139, at c9792cc | A good block was `refused` | It passes at 3b572a9 only because its trace changed |

In 139 exactly four of six were up, and one of them objected falsely before the backing. The other three hinted, found only two voices each where they need `f + 1`, and refused after 20 s.
With two down and a liar that is past the fault budget, and P3 would have rejected the block as well. But the liar is not benched, and the judge rightly does not excuse it. We have not tried the likely fix, that a lane counts an objection before the backing as no voice.

Two tests of the simulator also fail at 7cb66aa, and are marked as expected failures with their seeds and limits unchanged. Neither is traced. Each passed when it was written, before the changes to the lanes.

| Test | Failure |
|---|---|
| `a_dispute_among_few_has_its_quorum_under_any_rules` | Of 400 drawn sets of rules, one (four validators, `slash_factor` 6, a window of 18 s) ends a bad block's dispute in `no-quorum` |
| `nor_does_noise_that_has_lanes_correct_their_ratios` | At `jitter` 0.5, honest validators are suspects again |
