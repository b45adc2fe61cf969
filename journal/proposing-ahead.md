# Proposing ahead gained nothing

Date: 2027-01-10 · Kind: decision · Crate: ordering · Status: undone

## The problem

A block waits for a height twice: to be logged, and for its last answer to be. The pace allows a height every 250 ms, but among 1,023 real validators on four continents they came every 470 ms, and more slowly still under full load.
An answer was seen in the log 886 ms after its lane had given it, on average, and never sooner than about 350.

A leader began to build only once its last batch was notarized. About 200 ms of that round are distance. The rest is CPU and bytes, and grows with the batch, which grows with the round.

## Options

| Option | |
|---|---|
| Cheaper entries | It works on the same feedback. But [the profile is flat](cost-of-a-vouch.md), and the signatures do not shrink with the batch |
| A term's second batch leaves before its first is notarized | Built, and taken out again. `proposing-ahead.patch` has it, on `ddb809da` |
| The next leader does so too | By arithmetic it would take the mean height from about 310 to 285 ms. But a liar could show its last batch only to its successor, who would build on it in vain. The honest one must then propose twice in a view, or lose its term |
| Voters check and vote ahead as well | It saves at most one check, since the certificate arrives about when the pieces do. A vote on a parent that is not notarized would change the safety argument |
| Heights of 100 to 150 ms | The sampling bound counts a shuffle every 250 ms, and runs rose from 38 to 46 a block in the study |
| Running a block before it is logged | Not built. It needs an order that is fixed before the block, a way to its sample that avoids the leader, and a second door. The study put its gain at 0.15 to 0.3 s |

## The design

In heavy traffic a leader builds on its own first batch after 250 ms, or two-thirds of the mean height if that is more, and sends the proposal without the parent's certificate.
Relays pass it on, and voters store it. When a voter has checked the parent's notarization it puts that into the proposal, which from then on is like any other. If the view opens in any other way, it drops the proposal.

So no voting rule changes, and no vote or lane sees the batch before its parent is notarized. Both views are in one term. If the first fails, the second is lost with it, as it would have been.

- The second proposal used to repair a lost certificate. Now a prod does. So a leader does not go ahead on lines that are lossy, thin or slow.
- It does not during a hold or after a stall, when a draft might open the view. Nor does it on a batch that ends an era or gives a block up.
- A voter casts its finalize vote before it checks the next proposal. Otherwise each verdict would wait for that check. This part has stayed.
- Heights stay 250 ms apart on average, and a lying leader could always build when it liked. So liars get no more tries.
- The two-thirds keep a term's batches of like size when a network is short of CPU. With a fixed 250 ms the second would be tiny, and cost as many signatures.

## Tests

The patch has tests of the voter's side, and of ten whole nodes in heavy traffic. No drawn fault seed has traffic that heavy. So we made leaders go ahead after 5 ms whatever the traffic, and ran seeds 0 to 63 and 32 from 20,000,000. All passed.

## What it gained

Waits are p99s in seconds, disputed / undisputed.

**Among 1,023 real validators, nothing.** In one run of `world-storm` the waits went from 7.7 / 6.7 to 7.6 / 6.4, and a height from 470 to 530 ms. An answer took 1,080 ms to be seen in the log, where it had taken 886.
That build had other changes too, among them [the wait for a burst](bursts-before-work.md) and a wider door, so the run does not tell them apart.

Among 150 real processes the same set of changes, without the door, took the undisputed p99 of `world-host` from 2.12 (1.98 to 2.29) to 2.02 (1.89 to 2.09), in three alternating pairs of 35 s. Heights stayed at 280 ms, so leaders can seldom have gone ahead.

So we switched it alone in the simulator, for 30 s of `world-storm` and 20 s of `fast-calm`. Each row is one seed.

| Scenario, and the cores of all loops | Without: a height, ms; waits | With it |
|---|---|---|
| `fast-calm`, one each | 290; 2.46 | 280; 2.39 |
| `world-storm`, one each | 290; 3.7 / 2.51 | 290; 3.6 / 2.68 |
| The same | 290; 3.3 / 2.47 | 280; 2.7 / 2.37 |
| `world-storm`, 480 | 380; 3.6 / 3.00 | 340; 4.0 / 2.87 |
| `world-storm`, 240 | 530; 5.1 / 3.8 | 480; 5.8 / 4.4 |
| The same, going ahead after a half or a third of a height | | 480; 5.9 / 4.7, and 470; 5.9 / 4.5 |

With cores of their own, rounds are hardly longer than the pace, and there is little to overlap. Short of cores, heights do get a tenth shorter, and **the waits get longer.** We did not trace that in full, but three things work against it.

- A batch that goes ahead is older when it is checked. What it gains in cadence, its entries lose while it waits for its parent's certificate.
- Every height has about a thousand signatures, however short it is. More heights are more work for cores that are the limit.
- The planner counts its patience in heights. A block took 44 runs in place of 40.

A gain of 0.1 s at best is not worth 400 lines in the consensus code, and a loss under strain is the wrong way round.

## Wrong guesses

- I expected 0.7 s, from arithmetic that made a batch's costs shrink with the batch. The signatures do not, and I took the hosts' idle time for usable.
- I landed it on the simulator's figures for a set of changes, in time for the run on machines. That set held a mend of the simulator, which had counted a leader's pace from the end of its build. The table above took three minutes, and should have come first.
