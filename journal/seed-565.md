# Seed 565 was late, since log time lost a trip with each new leader

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** CI's `fault-seeds`, at `ed01a387` (60.4 s) and at `9d21bb25` (61.7 s). It passed at `24f34ae4`, and we do not know which change moved it. Its faults were in time with all of 36 other timings (`seeds 1000 --count 36 --faults-of 565`).

Nine validators have paths of 1.2 s each way, so a height takes 3.6 s. Three liars fall silent, and two of the other six back bad blocks, so only the silent three could slash them. That is outside the envelope, which allows heights of 2 s beside such faults.

| From the heal | What happens |
|---|---|
| 0 to 13 s | A silent leader's term fails, and the blocks wait at the door. The ledger cannot see that |
| 13 to 53 s | The disputes wait for the silent. Log time counts 34.4 of these 40 s, since a term's first step has 2.4 s where the height took 3.6 |
| 53 to 62 s | The verdicts become final, and reach all nodes |

The second row is new with terms of two views: a new leader counts from when it got the certificate, so log time loses a trip in every second height. The ledger also takes the lesser of the last two steps for a height's time, so it keeps 6 × 2.4 s for heights that take 3.6.

**What failed.** [The patch](seed-565.patch) keeps twelve heights from the wait for a first slash, not six. The disputes closed at the same height, so either that wait does not bind here or it missed the earlier height narrowly. Raising the number until this seed passed would have fitted the seed, so we dropped it.

**What is left to try.** Let a new leader count from its parent's proposal, or take the mean of two steps. Both move every seed, and there was no time to sweep them. The seed keeps its limit, and is now a test that is expected to fail, under K13. **That is a weaker check,** since it had to pass before.

## Later: the mend

A node already counts what log time owes, and makes that up when it leads. But on slow heights it made up nothing once the debt was over 1.9 s, lest a needed voter should wait for each catch-up. Here the debt passed that mark within two terms, and then stayed there.

A new leader now always makes up half a round trip, if it has measured that much debt. Every voter has seen that time go by, so none waits for it. We did not simply add the trip, since a former leader would then count it twice, and a wrong round trip could run the clock fast.
Where the debt is small and a trip is under 0.9 s, as on every network of the targets, steps are as before.

| | Before | After |
|---|---|---|
| Seed 565 | 61.7 s | 53.9 s |
| Its faults with 11 other timings, the longest wait of each | 37.0 to 59.5 s | 36.6 to 56.7 s, with ten shorter and one 1.7 s longer |
| Log time ÷ real time, among nine real processes on round trips of 2.4 s, side by side on three seeds | 0.879, 0.882, 0.882 | 1.000, 0.990, 0.989 |

Undisputed blocks wait for no deadline, and took as long as before. The seed must pass in CI again.

## Other checks that the same changes moved

None of these has been reviewed.

| Check | What happened | Change |
|---|---|---|
| The planted guarded report outside its band | None of seeds 0 to 63 showed it any more. Three of about 125 others did | It is sought from seed 1000 |
| K14's expected failure | Its dozen timings were all in time. One of the next 17 or so is late, at 72 s | The dozen begins there |
| K83's expected failure | Seed 101 passed once wiped nodes fetched bytes back. One of 16 other timings fails | It has that timing |
| K82's expected failure | Its verdicts were in time, and a client then got no bytes | It expects either. So no test shows K82's late verdicts |

## A fork that was not reported

In CI on `9d21bb25`, `a_file_that_goes_on_from_a_fork_refuses_the_other_sides_proofs` failed. Its node came back at height 160, beside three that had begun anew, and for 300 s it only said that finality had stalled. It had passed on `ed01a387`, and the node reported the fork in all of 14 further runs, each of which took 185 s.
Only that node's log was kept, so we do not know whether the others had reached its height. It was K84, and [is mended](a-stray-node-stopped-a-quorum.md).

## A timed test at its limit

In CI on `5413e0b9`, only `blocks_of_both_workloads_take_their_planned_time_at_any_share` failed. At a CPU share of 0.001 it read a block of 2 s as 1.84 s, where it demands 1.85. It had passed in the two runs before.
It then failed 3 times in 10 on a full host, and once in 6 on an idle one. So at that share the test machine reads about 7% short, just at the limit. We do not know since when, and left the test as it is. The machine [is mended since](a-test-machine-that-read-short.md).
