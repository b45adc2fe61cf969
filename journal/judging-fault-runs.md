# Tests that can see a wrong verdict

Date: 2027-01-06 · Kind: decision · Crate: faultsim · Status: stands

With every dispute made to accept its block, 14 of 14 fault seeds passed. The fault simulation checked the log, and of the verdicts only that the last good block
was accepted. The audit judged verdicts, but only over an ideal log or in real time. Neither had load on a slow log, where protocol 2 rejected good blocks.

## Joining the two

| Option | |
|---|---|
| More rules of its own in the fault simulation | A third copy of P7, beside the audit's and the Python one. Not built |
| A slow log in the simulator | It has no leaders' failures, restarts or disks. Not built here |
| Scenarios' plan, lanes and lies inside the fault simulation, and its verdicts to the audit | Chosen. It deleted the simulation's own lane and its careless backers |

The planted bug is now found by the first seed. The audit is told of no machine that is down, so it excuses less there than P7 allows.

## Excuses

| Was excused | Now |
|---|---|
| Eight more heights in the fault simulation, where heights were slow and anything else was amiss | The minute is flat. A plan says beforehand whether its ending is outside the envelope. Those must only keep verdicts coming, and are counted when late |
| A swap of machines set every open block's minute back | A lapse stops the clock |
| A backlog could take ten times its outage | 60 s from the heal |
| A link with 1 s of delay, or half lost, made its validator faulty | It does not |
| One unanswered poll made a node down, from its last answer to its next | Only a kill from outside, or the absence of its whole host |
| Any cover-up let a bad block through a small sample | It takes `checkers` liars |
| 14 rejections under a cartel that claims to be slow | None with a pinned reference. With a free one, only blocks that are over `back_limit` by it: 1 of 1,200 |

I first ran a flat minute on every plan. On 2,574 seeds, the misses that were left after the harness was mended nearly all had heights of 2 to 6 s,
exactly a quorum up, and a restart or a backlog on top. Dropping such plans would have lost the runs that found the faults in handover-faults.md.

## Lies that were the harness's own

"Whoever is drawn to back a bad block lies" had been safe while the ledger drew a few backers. Protocol 3's planner may ask everyone.

| Who lies | Result |
|---|---|
| Everyone who is asked | 5 of the first 12 seeds accepted a bad block, and so did 900 validators in `peak-failure` |
| The first `f` of the block's order, and fewer than the margin | 6 of 2,574 still did: a block whose height is abandoned gets a new order, and so new liars |
| The same, fixed at first sight, and at most `2q − n − 1` | None. The last bound leaves one honest validator that is neither down nor benched |

Two more guesses were wrong. A silent gang beside a hunt of leaders left under a quorum to answer, which looked like a hung planner. And I took 11 refusals of 0.8 s blocks
among 4 to 9 validators for a fault of the ledger. Part of it was: a bare majority of `Near` answers refused before the last validator could vouch. The rest is that so few
machines can all be a quarter off. Under 12 validators the simulation now gives them biases of 0.04, not 0.12 and 0.08, and the promises name the limit.

## The Python audit's slots

Its blocks began at slot 1,000,000, so the door took all of a scenario's later blocks for a backlog. Slots below or between the scenario's do not exist, and a
spare shard in every genesis would change the rules that a scenario states. A scenario now leaves `idle_shards` to it. Python cannot work out a long block's result in time,
so `load` has a table of the workload's states at 33 lengths.

## What 6,030 new seeds left

Seeds from 500,400 on, near the final rules: no fork, no honest slash, and no bad block accepted. 28 were late outside the envelope, and 17 failed.

| Seeds | Cause |
|---|---|
| 5 | The harness's objector was benched for another lie, and withheld its report beside a dead third. Mended in the harness |
| 2 | The harness took a withheld block's dispute for a starved one, and a slow log with a silent third for the envelope. Mended |
| 5 | Outside the envelope, no verdict came for a minute. In four, a machine began or changed hands on syncs of 1.6 to 2 s, and an empty node needs about 18 of them. Not mended |
| 4 | More than `f` had lied over the run, or the backlog was of the longest blocks on four machines. Not mended |
| 1 | Log time ran 2 s ahead beside a liar and a slow sync, 30 ms more than the check allows. Not traced |

The planted vote that passes its lock over was found by none of 254 seeds. A node that knows the finalization refuses such a batch anyway, so locks matter only while
finality lags. A style of faults now makes it lag. The liar that was meant to build on old batches had to be mended too: it dropped whole answers, so it never
finished its poll for locks, and it sent finalize votes behind its own back. Four of that style's first six seeds now find the bug.

## Softenings undone

Some of the harness's mends above had removed load where they should have bounded it.

| Had been left out | Since | How it stays within P5's quorum |
|---|---|---|
| A silent gang beside a hunt of leaders | `1453009` | The two share one third: the hunt spares as many leaders as the gang gains |
| A silent gang on a slow log | `1453009` | It is the third that a quorum can do without. This is more than the envelope covers once heights pass 2 s |
| Bad blocks in a backlog | `1453009` | They stop with the good ones, after a minute |
| Machines' full bias under 12 validators | `d861802` | Nothing changes |

The last two found real faults: [the door's order](heavy-backlogs.md), and 0.8 s blocks that four noisy machines refused, in 3 of 632 seeds chosen for long blocks and few validators.
We first let such lanes lean toward a vouch. Letting supporters back the block (B4) mends the same seeds with no lane signing less than it measured, and replaced that.

One more lie was the harness's own. After a restart a second validator could take the role of a block's false objector, which with a third down got the block refused (seeds 767 and 12054).
