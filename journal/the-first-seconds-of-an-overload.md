# The first seconds of an overload

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

A network that is offered twice its capacity must deliver nine-tenths of it. In [the last entry](a-backlog-that-costs-nothing.md) two of six runs did not, since verdicts all but stopped for 4 to 8 s (K69). Failed terms were the guess.
**The guess was right, terms fail for two separate reasons, and neither is mended.** [A patch](the-first-seconds-of-an-overload.patch) eases the first, and was not merged.

The traces are of real processes with `LATTICE_LOG=debug`, and a line from the door at each height.

## Short of CPU, the door learns too late

The door has no limit until a height with many answers has been too slow. But a block's answers come two heights after it, and a slower height finds more blocks waiting. This is a surge of 400 blocks a second among 50 validators, on four cores that other work also used.

| The height came after, s | Blocks logged | Open | The door's limit |
|---|---|---|---|
| 0.4 | 132 | 160 | None |
| 0.9 | 205 | 334 | None |
| 2.4 | 557 | 762 | None, since it held few answers |
| 6.5 | 348 | 1,070 | Set at last |

The next batch had 17,083 entries, and its term failed. A failed batch teaches no planner anything, so the next leader proposed 17,180. Four terms failed in a row.
The timeouts do not help. A term has 1.6 s for two views while the median of the last 31 is quick, so the door's aim of one second a height fits only about 16 views later.

The simulator shows the same with `--cores 2` and `lines = {}`. Verdicts stop for 4.8 to 12.1 s on four seeds, and `known_issue_k69_a_surge…` expects that to fail.

## On thin lines, the leader has not measured its uplink

Here terms failed on batches of 230 and 1,180 entries, even with the patch, while later ones of 2,600 took 0.7 s. A node takes its line for 100 Mbit/s until losses make it sound the line, and calm traffic makes few.
In one traced run only 12 of 36 nodes had measured their 2 Mbit/s when the surge began. The leaders of both failed terms were among the others. Their uplinks dropped 661 and 1,110 datagrams in those terms, and each then measured its line.
Drops of all nodes fell from 1,237 a second to about 100 within ten seconds.

So no door can mend this one. The next step is for a node to sound its line before its first term. That must not bring back [the halt behind a shared queue](one-queue-for-all-lines.md), so all nodes cannot do it at their start.
This rests on one run. I tried to confirm it with a second surge in the same network, but the host was too busy for those runs to show anything.

## What was tried

These are simulated, on the four seeds that I tuned on. Cells are the verdicts a second from 16 to 32 s, and the longest time without one. Each row from the second builds on that one.

| The door | Two cores | Lines of 2 Mbit/s |
|---|---|---|
| As it is | 57 to 153, 4.8 to 12.1 s | 97 to 124, 1.4 to 3.9 s |
| A limit from the start, by what quick heights carry. A height's answers count against the step that follows it, and a block needs at most a majority's | 127 to 136, 2.2 to 2.5 s | 97 to 118, 1.8 to 2.8 s |
| Also, at most two heights' answers may be owed | 132 to 137, 1.0 to 1.1 s | 102 to 126, 1.1 to 2.8 s |
| The same, with answers counted against their own step | 133 to 135, 1.6 to 2.1 s | 108 to 123, 1.5 to 2.5 s |
| A window of one and a half heights | 124 to 126, 0.9 to 1.0 s | 116 to 124, 0.8 to 1.6 s |
| Two heights, with an aim of 0.8 s a height | 130 to 132, 1.0 to 1.1 s | 113 to 127, 0.9 to 1.4 s |
| A window that is wider while heights are quick | 132 to 137, 2.0 to 2.3 s | 100 to 108, 1.8 to 2.8 s |
| **The patch:** two heights, but only young blocks count | 134 to 139, 1.0 to 1.2 s | 105 to 130, 1.4 to 1.7 s |

A window on all owed answers would also cap a network whose blocks are long or whose data is slow. Widening it on quick heights avoids that, but the damage is done while they are still quick. Counting only the blocks of the last 1.5 s does both.

## Why the patch was not merged

These are release builds on an idle virtual AMD EPYC of 32 cores, with seven networks side by side. `ec31e267` ran alternately without and with the patch, three times, on new seeds from 69101.
`python -m lab.overload` was given the capacities of the last entry, and did not search for them.

| Scarce | | Without | With |
|---|---|---|---|
| CPU, of 186 a second | Share | **0.87**, **0.88**, 0.95, 1.04, 1.07, **0.88** | 1.06, **0.82**, 1.08, 0.97, **0.88**, 0.98 |
| | The longest stall, s | 2.5 to 3.4 | 1.5 to 3.2 |
| | The backlog, s | 21 to 28 | 18 to 23 |
| | Delivered of 240 a second | 198, 188, 182 | 202, 227, 202 |
| Bandwidth, of 129 | Share | 1.02, 0.91, **0.79**, 0.92, 0.98, **0.72** | 0.95, 0.92, **0.85**, **0.84**, **0.86**, **0.65** |
| | The longest stall, s | 1.5 to 5.3 | 1.2 to 5.7 |
| Lanes, of 14 | Share | 1.08, 1.07, 1.08 | 1.09, 1.10, 1.07 |

P1 to P7 held, and every network had its usual waits again 15 s after its backlog.

So short of CPU the backlog ends a fifth sooner, but the promise is still missed, and on thin lines more often. The patch also costs the simulated `world-outage` on seeds 69001 to 69004.
Its undisputed p99 went from 5.5, 5.4, 5.8 and 6.6 s to 5.5, 5.5, 7.1 and 6.9, and the disputed from 4.3, 5.9, 4.6 and 5.9 to 4.6, 8.5, 5.4 and 5.6. I did not trace that. One seed of `world-storm` did not move.

The patch has a flaw that only real traces showed. Its first guess grows with the length of heights that hold few answers, and a surge's first heights are such. So the limit doubled just when it was needed.

Two other ways were not built. A leader could halve its batch after a failed term, which has no cost in a calm. Or a batch could take no more vouches than the log is seen to carry.

## A starved client can look like a stall

On a host with a load of 200 or more, the lab's client saw 19 verdicts a second while the log carried about 56, and later 350 while it caught up. They came in multiples of 32, which is the step of an event stream that has fallen behind.
I did not find out whether the node's or the client's want of CPU set that pace. On quiet cores the client's count and the log's agreed within 1%, in two runs. So run the lab only on an idle host.

The last runs, of `593b3d03`, were on such a host. At a load of about 300, the lab measured 0.13 short of CPU and 0.30 on thin lines, both with late verdicts, and 0.97 short of lanes. I kept no records of them, so the cause is only likely to be this one.
As the load fell, two more runs short of CPU gave 0.96 and 1.28.

## This is not what slows an outage

In `world-outage` among 1,023 real validators, heights took 0.39 s on average, of which failed views were 9 ms. Verdicts were too few all through the cut, and not only at its start.
