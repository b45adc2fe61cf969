# Where the time goes at full size

Date: 2027-01-10 · Kind: measurement · Crate: testnet · Status: stands

## The question

Where does a verdict's wait go among 1,023 real validators at the target's peak, before any speed work? The simulator blames the log's 6,000 entries a height, but it has hidden
a doubled wait before, and no real network has been offered this rate at this size. One 32-core host cannot tell: it is [73% busy](the-target-on-machines.md) with 900 validators at 7 blocks a second.

The simulator expects 76 ms of CPU a second for each validator, and real nodes have cost up to twice its figure. The lanes need 40 cores at a CPU share of 0.02. That is 200 cores before the
machines' own networking. Hosts over 60% busy have spoiled earlier figures, and a host's validators all work at the same moment, so we take 120 machines of four cores.

## How it is measured

Each test validator notes when every block passes each step (`crates/testnet/src/trace.rs`), and writes that for all bad or disputed blocks and about 200 others. `python -m lab.phases` first
sums each block up over its machines, as the time when half, 90% and the last had taken a step. Each cell then gives the median block and the 99th percentile. With 51 disputes, that is the slowest.

**The limit** is counted for each traced block, as if all began on hearing of it and nothing queued. It is six hops of 47 ms (to everyone, to the leader, and two rounds of votes, each to the farthest
of the median validator's nearest quorum), the median fetch, and the run on the last machine that is needed. For a dispute that is the quorum's slowest, and an overlong block stops at `depth`.

Building this showed a fault of the harness. A scenario's fetch ended only at the next height, while a real node's fetcher hands a block to its lanes at once. Mending that took 0.7 s off
both simulated p99s of 15 s of `world-calm` (5.7 and 5.3 s before). That is no gain of the product, so all "before" figures here are from after it.

## Before the speed work

One run of `world-storm` for 60 s, at `dc8de845`, with seed 9201 and a CPU share of 0.03. The median host was 51% busy and the busiest 90%, which is over our 60%. P1 to P7 held, and all 26 bad blocks were punished.
The network delivered 159 of the 250 blocks a second.

Disputed blocks, 51 traced: waits of 10.06 / 43.33 s, limits of 0.66 / 2.07 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 1.63 / 39.53 | 1.89 / 39.62 | 2.45 / 40.27 |
| It is asked to run it | 734 | 6.01 / 40.24 | 8.36 / 42.30 | 9.01 / 43.08 |
| It has the data | 734 | 6.16 / 40.42 | 8.53 / 42.47 | 9.15 / 43.14 |
| A lane begins | 734 | 6.16 / 40.43 | 8.54 / 42.47 | 9.15 / 43.14 |
| The lane answers | 730 | 6.38 / 42.29 | 8.70 / 42.38 | 9.68 / 43.31 |
| It sees its answer in the log | 73 | 7.33 / 41.46 | 7.94 / 42.05 | 8.56 / 42.10 |
| It sees the class | 993 | 6.10 / 41.99 | 6.34 / 42.05 | 6.82 / 43.27 |
| It sees the dispute | 993 | 6.10 / 42.29 | 6.34 / 42.36 | 6.93 / 43.27 |
| It reports | 729 | 7.45 / 42.30 | 8.70 / 42.40 | 9.68 / 43.31 |
| It sees its report in the log | 574 | 8.71 / 42.78 | 8.86 / 42.83 | 9.27 / 42.95 |
| It sees the verdict in the log | 993 | 9.59 / 43.02 | 9.70 / 43.08 | 10.24 / 43.55 |
| The client has the verdict | | | | 10.06 / 43.33 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 12.77 | 12.81 |
| Waiting to be asked | 2.35 | 3.04 |
| Fetching data | 0.15 | 0.17 |
| Waiting for a lane | 0.01 | 0.03 |
| Running, or sharing its lane | 1.22 | 1.21 |
| Waiting to be allowed to report, or running on | 0.48 | 0.28 |
| Done, and waiting for others | 0.40 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.84 | 1.19 |

Undisputed blocks, 187 traced: waits of 14.83 / 41.99 s, limits of 0.71 / 1.28 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 11.80 / 39.48 | 11.95 / 39.58 | 13.28 / 40.39 |
| It is asked to run it | 43 | 11.82 / 39.49 | 11.93 / 39.61 | 12.90 / 40.67 |
| It has the data | 43 | 11.97 / 39.63 | 12.18 / 39.84 | 13.04 / 40.86 |
| A lane begins | 43 | 11.98 / 39.65 | 12.20 / 40.22 | 13.34 / 41.30 |
| The lane answers | 43 | 12.09 / 39.74 | 12.52 / 40.44 | 13.67 / 41.53 |
| It sees its answer in the log | 36 | 13.32 / 40.87 | 13.42 / 40.96 | 13.66 / 41.25 |
| It sees the verdict in the log | 993 | 14.15 / 41.59 | 14.28 / 41.69 | 15.09 / 42.32 |
| The client has the verdict | | | | 14.83 / 41.99 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 17.87 | 17.97 |
| Waiting to be asked | 0.04 | 0.41 |
| Fetching data | 0.15 | 0.18 |
| Waiting for a lane | 0.08 | 0.36 |
| Running, or sharing its lane | 0.15 | 0.37 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 0.57 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.98 | 1.70 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 28.9 | 45.8 | 60.9 |
| A core, beside the lanes | 12.5 | 14.7 | 20.6 |
| The uplink sending | 4.1 | 7.2 | 10.0 |
| The disk syncing | 3.4 | 7.1 | 12.0 |

**Machines mostly waited, and for the log.** Lanes were 29% busy, and uplinks 4%. A height took 680 ms: the leader's pause 245, travel 107, from the first piece to the vote 244, and the quorum 118. A host has eight or nine validators on four cores, and all of them check a batch at the same moment, so about half of the 244 is a wait for a core.
At 6,000 entries a height and 42 a block, that is 210 blocks a second before any dispute. The simulator had expected a p99 of 15 s, so it was again nearly three times too hopeful.

**Behind that backlog lie three more waits.**
- A checker's answer took 1.2 s to be seen in the log, and a height's pause and its way to a vote were each longer than crossing the world.
- A dispute's reporters waited 2.35 s to be asked, and 0.5 s to be allowed to report, against 1.2 s of running. Its last tenth was last because it was asked late. Its machines were hardly slower.
- An ordinary block's last tenth was asked late (0.41 s), queued (0.36 s) and ran on machines 1.7 times as slow (0.37 s), in about equal parts.

So the order of work is how they coordinate, first: fewer signatures and bytes in the log, shorter heights, and asking a dispute's machines sooner. Only then does the tail matter.

## After sheets, windows and early reports

**The question.** 150 real validators on one idle host now meet the target. Do 1,023, whose batches have seven times the signatures and whose disputes need seven times the reports? If not, which phase is left?
And does a real `world-outage` wait where the simulated one does? One host cannot hold either, for the reason above. We use the same 120 machines, seed and share as before, so that the tables compare, and run both scenarios on them in turn.

One run of each at `8d0c64c8`. P1 to P7 held in both, and all 26 and all 40 bad blocks were punished. The median host was 55% and 53% busy, and the busiest 88% and 77%.

| p99, disputed / undisputed | Before | Now | Goal |
|---|---|---|---|
| `world-storm`, 60 s, seed 9201 | 43.3 / 42.8 s | 7.7 / 6.7 s | 5 / 2.5 s |
| `world-outage`, 90 s, seed 9202 | Not run | 44.1 / 43.1 s | 8 / 6 s |

### The storm

Disputed blocks, 41 traced: waits of 5.02 / 7.63 s, limits of 0.68 / 2.08 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 1.01 / 3.02 | 1.10 / 3.09 | 1.54 / 4.55 |
| It is asked to run it | 990 | 1.98 / 3.75 | 2.40 / 5.79 | 3.25 / 6.13 |
| It has the data | 990 | 2.14 / 3.92 | 2.57 / 5.97 | 3.30 / 6.40 |
| A lane begins | 982 | 2.15 / 3.92 | 2.67 / 6.02 | 3.96 / 6.50 |
| The lane answers | 852 | 2.34 / 4.68 | 3.21 / 5.42 | 4.54 / 7.50 |
| It sees its answer in the log | 644 | 3.14 / 5.66 | 3.55 / 5.82 | 4.03 / 6.04 |
| It sees the class | 993 | 2.97 / 5.77 | 3.05 / 5.84 | 3.51 / 6.14 |
| It sees the dispute | 993 | 2.97 / 5.77 | 3.05 / 5.84 | 3.51 / 6.14 |
| It reports | 848 | 2.71 / 4.75 | 3.24 / 5.78 | 4.54 / 7.50 |
| It sees its report in the log | 660 | 3.40 / 5.77 | 3.88 / 5.93 | 4.09 / 6.59 |
| It sees the verdict in the log | 993 | 4.50 / 7.24 | 4.62 / 7.32 | 5.10 / 7.93 |
| The client has the verdict | | | | 5.02 / 7.63 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 1.24 | 1.26 |
| Waiting to be asked | 0.83 | 1.24 |
| Fetching data | 0.15 | 0.17 |
| Waiting for a lane | 0.02 | 0.14 |
| Running, or sharing its lane | 0.27 | 0.65 |
| Waiting to be allowed to report, or running on | 0.21 | 0.16 |
| Done, and waiting for others | 0.60 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.88 | 1.60 |

Undisputed blocks, 187 traced: waits of 4.14 / 7.31 s, limits of 0.70 / 1.27 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 1.41 / 4.24 | 1.46 / 4.31 | 2.09 / 6.21 |
| It is asked to run it | 45 | 1.45 / 4.24 | 1.82 / 5.37 | 2.48 / 5.42 |
| It has the data | 45 | 1.59 / 4.44 | 1.99 / 5.54 | 2.68 / 5.68 |
| A lane begins | 45 | 1.64 / 4.44 | 2.16 / 5.54 | 2.72 / 6.03 |
| The lane answers | 45 | 1.78 / 4.70 | 2.34 / 5.20 | 3.00 / 6.20 |
| It sees its answer in the log | 30 | 2.59 / 5.60 | 2.74 / 5.75 | 2.88 / 5.87 |
| It sees the verdict in the log | 993 | 3.54 / 6.80 | 3.61 / 6.87 | 4.07 / 7.66 |
| The client has the verdict | | | | 4.14 / 7.31 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 1.69 | 1.73 |
| Waiting to be asked | 0.09 | 0.55 |
| Fetching data | 0.15 | 0.18 |
| Waiting for a lane | 0.04 | 0.14 |
| Running, or sharing its lane | 0.13 | 0.30 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 0.48 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.97 | 1.72 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 48.9 | 80.8 | 89.6 |
| A core, beside the lanes | 15.5 | 17.6 | 23.7 |
| The uplink sending | 2.5 | 4.7 | 6.6 |
| The disk syncing | 1.7 | 2.5 | 5.7 |

**All 250 blocks a second are carried now, and machines still mostly wait for each other.** The answer to the first question is no: what 150 validators do in 2.3 s takes 1,023 nearly three times as long.
A height takes 470 ms: pause 169, travel 81, vote 151 and quorum 121. A node's loop ran for 138 ms a second and lacked a core for another 144, so part of that is our hosts'. The median block needs about eight heights where four would do:

- It waits 1.4 s to be logged, and the slowest 4.2 s. The alarm `overloaded` was raised, so the door was shut at times, though the mean lane was half idle.
- An answer is seen in the log 0.8 s after the lane gave it.
- A block's last tenth are stand-ins, who are asked 0.55 s late, on machines 1.7 times as slow.
- A dispute's verdict comes 1.3 s after 90% have reported.

### The outage

The fastest 245 validators are cut off from 30 s to 70 s.

Undisputed blocks, 196 traced: waits of 8.33 / 43.73 s, limits of 0.69 / 1.15 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 969 | 2.70 / 41.32 | 3.29 / 41.43 | 5.29 / 56.96 |
| It is asked to run it | 59 | 2.91 / 41.31 | 4.56 / 41.90 | 6.64 / 52.06 |
| It has the data | 58 | 3.11 / 41.48 | 4.71 / 42.11 | 6.88 / 52.18 |
| A lane begins | 58 | 3.51 / 41.68 | 5.23 / 42.37 | 7.04 / 50.40 |
| The lane answers | 57 | 3.64 / 41.98 | 5.42 / 42.52 | 7.31 / 50.53 |
| It sees its answer in the log | 42 | 5.04 / 42.77 | 6.03 / 42.86 | 6.45 / 42.90 |
| It sees the verdict in the log | 969 | 7.45 / 43.32 | 7.99 / 69.53 | 13.57 / 88.65 |
| The client has the verdict | | | | 8.33 / 43.73 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 13.07 | 13.20 |
| Waiting to be asked | 0.18 | 0.64 |
| Fetching data | 0.16 | 0.18 |
| Waiting for a lane | 0.33 | 1.20 |
| Running, or sharing its lane | 0.15 | 0.29 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 1.15 | 0.00 |
| Their median slowness, where 1 is the median machine's | 1.11 | 1.88 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 47.7 | 88.1 | 93.9 |
| A core, beside the lanes | 14.6 | 16.7 | 25.7 |
| The uplink sending | 2.6 | 5.0 | 7.9 |
| The disk syncing | 1.1 | 1.5 | 2.7 |

**Nearly all of the wait is at the door, while the mean lane is 48% busy.** A block cost 61 runs against the storm's 48, and a height took 660 ms. The network delivered about 160 verdicts a second, and did so for 20 s after the heal too,
since the returned validators were still catching up. The simulator had expected about 15 s, so the answer to the second question is no as well.

## After the second set of changes

**The question.** Each wait above has had a change since: more places at the door, no stand-in for an answer that is on its way, offers to the next leader, a second batch before the first is notarized, earlier crews and quicker catching up.
The simulator missed both results above by a factor of two to three, so only the same two runs can say what is left. One host also records a profile, since a height's CPU at this size has only been modelled.

One run of each at `8fa6c1a0`, on the same number of machines and the same seeds. P1 to P7 held, and every bad block was punished. **The second set gained nothing here.**

| Disputed / undisputed, s | `8d0c64c8` | `8fa6c1a0` |
|---|---|---|
| `world-storm`, p99 | 7.7 / 6.7 | 7.6 / 6.4 |
| `world-storm`, median | 5.0 / 3.9 | 5.7 / 4.0 |
| `world-outage`, p99 | 44.1 / 43.1 | 42.9 / 40.7 |
| `world-outage`, median | 8.9 / 8.3 | 12.6 / 11.8 |
| A height in the storm and in the outage, ms | 470, 660 | 530, 780 |
| Runs for a block in each | 48, 61 | 45, 55 |
| The median host and the busiest in the storm, % busy | 55, 88 | 55, 98 |

The slowest wait for the log fell from 4.2 to 2.6 s, and stand-ins were asked sooner. But heights grew by as much: the pause fell by 53 ms, while the vote rose by 35 and the quorum by 99.
Before the first dispute the waits were 2.7 s at the median and 3.8 s at p99. The profile of one host has these shares of its four cores, in percent:

| Idle | Lanes | Signatures of batches | Applying batches | Planning | The rest of the nodes, the tunnels and the profiler |
|---|---|---|---|---|---|
| 35 | 15 | 11 | 8 | 7 | 24 |

A node's loop runs for 142 ms a second, and waits for a core for another 161. Eight or nine validators on four cores all check the same batch at once, and a quorum waits for two-thirds of them.

**The next question** is how much of this is our hosts'. Real validators share no cores. So we run the final code on as many machines with eight cores each, which is about one core for each validator and the most that we could get.
If the waits stay, the product is at fault, and if they fall, the earlier tables overstate them.

## On machines with twice the cores

One run of each at `093b0dff`, on 120 machines of eight cores, with the same seeds. P1 to P7 held, and every bad block was punished. This build also lacks two changes that had lost: [proposing ahead](proposing-ahead.md),
and [idle lanes in every crew](crews-before-seats.md). So the runs do not separate those from the cores, and they compare with no table above as a gain of the product.

| | `8fa6c1a0`, four cores | `093b0dff`, eight | Goal |
|---|---|---|---|
| `world-storm`, p99 disputed / undisputed | 7.6 / 6.4 s | 4.2 / 3.3 s | 5 / 2.5 s |
| A height: pause, travel, vote and quorum, ms | 116, 76, 186, 220 | 95, 78, 91, 90 | |
| A loop runs, and lacks a core, ms a second | 142, 161 | 182, 27 | |
| The median host and the busiest, % busy | 55, 98 | 35, 66 | Under 60 |
| `world-outage`, p99 | 42.9 / 40.7 s | 32.8 / 24.7 s | 8 / 6 s |

**In the storm, most of what was left was the wait for a core.** A median host that is 55% busy is already too busy, since its validators all work at the same moment. **The outage is the product's.**

### The storm

Disputed blocks, 42 traced: waits of 2.93 / 4.22 s, limits of 0.77 / 2.08 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.46 / 0.90 | 0.54 / 1.14 | 0.67 / 1.26 |
| It is asked to run it | 992 | 0.88 / 1.57 | 0.92 / 1.64 | 1.08 / 2.43 |
| It has the data | 992 | 1.04 / 1.72 | 1.14 / 1.84 | 1.32 / 2.61 |
| A lane begins | 990 | 1.05 / 1.73 | 1.19 / 2.32 | 2.14 / 3.37 |
| The lane answers | 974 | 1.33 / 2.18 | 1.72 / 2.88 | 2.77 / 4.77 |
| It sees its answer in the log | 667 | 1.88 / 2.96 | 2.17 / 3.44 | 2.46 / 4.26 |
| It sees the class | 993 | 1.74 / 3.00 | 1.87 / 3.08 | 1.94 / 3.53 |
| It sees the dispute | 993 | 1.74 / 3.00 | 1.87 / 3.08 | 1.94 / 3.53 |
| It reports | 971 | 1.43 / 2.22 | 1.88 / 2.95 | 2.77 / 4.77 |
| It sees its report in the log | 669 | 1.89 / 3.00 | 2.38 / 3.43 | 2.50 / 4.26 |
| It sees the verdict in the log | 993 | 2.68 / 3.76 | 2.72 / 3.83 | 2.94 / 4.54 |
| The client has the verdict | | | | 2.93 / 4.22 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.49 | 0.49 |
| Waiting to be asked | 0.43 | 0.44 |
| Fetching data | 0.15 | 0.17 |
| Waiting for a lane | 0.01 | 0.09 |
| Running, or sharing its lane | 0.37 | 0.83 |
| Waiting to be allowed to report, or running on | 0.10 | 0.14 |
| Done, and waiting for others | 0.44 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.95 | 1.73 |

Undisputed blocks, 188 traced: waits of 1.95 / 3.52 s, limits of 0.70 / 1.23 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.50 / 1.19 | 0.56 / 1.29 | 0.70 / 1.57 |
| It is asked to run it | 41 | 0.51 / 1.20 | 0.57 / 1.68 | 0.68 / 1.84 |
| It has the data | 41 | 0.66 / 1.39 | 0.78 / 1.87 | 0.89 / 2.04 |
| A lane begins | 41 | 0.66 / 1.39 | 0.80 / 1.71 | 0.96 / 2.04 |
| The lane answers | 41 | 0.74 / 1.43 | 0.93 / 1.83 | 1.19 / 2.44 |
| It sees its answer in the log | 36 | 1.17 / 2.25 | 1.32 / 2.31 | 1.37 / 2.54 |
| It sees the verdict in the log | 993 | 1.65 / 2.78 | 1.71 / 2.83 | 1.85 / 3.56 |
| The client has the verdict | | | | 1.95 / 3.52 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.53 | 0.54 |
| Waiting to be asked | 0.01 | 0.11 |
| Fetching data | 0.15 | 0.20 |
| Waiting for a lane | 0.01 | 0.06 |
| Running, or sharing its lane | 0.08 | 0.22 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 0.20 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.93 | 1.67 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 44.8 | 67.7 | 79.9 |
| A core, beside the lanes | 19.5 | 21.8 | 28.1 |
| The uplink sending | 3.1 | 5.5 | 7.8 |
| The disk syncing | 2.2 | 3.9 | 9.1 |

A dispute's p99 is twice its limit, and an ordinary block's 2.7 times. The ordinary median block spends 0.5 s on its way into the log, 0.4 s on data and runs, 0.7 s until its answers have closed it, and 0.3 s until it is final at the client.
So three-quarters are heights of 340 ms, of which distance is about half. The last tenth of its machines are last mainly because they are 1.7 times as slow.

### The outage

Undisputed blocks, 195 traced: waits of 8.08 / 26.00 s, limits of 0.69 / 1.16 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 1.74 / 20.21 | 2.12 / 20.75 | 2.99 / 27.69 |
| It is asked to run it | 57 | 1.80 / 20.06 | 3.05 / 21.63 | 4.69 / 26.31 |
| It has the data | 57 | 1.98 / 20.26 | 3.29 / 21.73 | 4.91 / 26.40 |
| A lane begins | 53 | 3.17 / 21.53 | 5.42 / 23.88 | 7.11 / 26.42 |
| The lane answers | 52 | 3.33 / 21.60 | 5.64 / 23.77 | 7.34 / 26.54 |
| It sees its answer in the log | 46 | 4.56 / 22.85 | 6.07 / 24.26 | 6.73 / 24.34 |
| It sees the verdict in the log | 993 | 7.32 / 25.15 | 7.91 / 50.14 | 9.57 / 57.08 |
| The client has the verdict | | | | 8.08 / 26.00 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 5.15 | 5.45 |
| Waiting to be asked | 0.17 | 0.27 |
| Fetching data | 0.16 | 0.18 |
| Waiting for a lane | 0.95 | 2.38 |
| Running, or sharing its lane | 0.12 | 0.27 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 1.49 | 0.00 |
| Their median slowness, where 1 is the median machine's | 1.03 | 1.83 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 53.6 | 88.5 | 92.6 |
| A core, beside the lanes | 21.6 | 25.6 | 35.8 |
| The uplink sending | 3.2 | 6.5 | 10.4 |
| The disk syncing | 1.5 | 2.7 | 7.8 |

### What stands in the way

- **Ordinary blocks** need five or six heights. Only running before logging would save some, and it has not been tried. A height's vote still takes 91 ms of checking, applying and waiting for pieces.
- **An outage** leaves 90 to 200 verdicts a second for 30 s, while the mean lane is half idle and the slowest tenth is full. A block's slowest machines wait 2.4 s for a lane. Only a skip list moves work off them, and it [must be 20 terms old](work-that-follows-capacity.md).
  Heights take 540 ms here, so by arithmetic that is 22 s, against the simulator's 15. The backlog then waits at the door, which is most of the p99.

## After the toss and reserve runs

**The question.** A skip list now counts after about 3 s in the simulator, a block no longer waits for its slowest seats, and a batch's signatures are checked on four threads. The simulator missed the last outage by a factor of three,
and 180 validators on one host were too noisy to show a gain. So only the same 120 machines of eight cores and the same seeds can tell whether the list's delay was really the wait, and what is left behind it.

One run of each at `f1788e5b`. **I lost the first host's records:** they were over the limit of a fetch, and I had given the machines back before I saw that. So these waits are of the traced blocks only. Each counts from the same block's submission in the earlier run
to the median machine's verdict, plus 0.3 s for finality. Of the audit only its last figures were seen, for the outage: no wrong verdict, no honest slash, and a longest wait of 23.9 s.

| p99 of traced blocks, disputed / undisputed | `093b0dff` | `f1788e5b` |
|---|---|---|
| `world-storm` | 4.2 / 3.5 s | 4.6 / 3.4 s |
| `world-outage`, undisputed | 26.0 s | 19.5 s |

The storm gained nothing. Its slowest blocks waited 1.7 s to be logged, which neither change touches. In the outage the toss did count: a new block had about 50 seats 10 s after the cut, where it had 66. But 52 to 57 machines still answered each block, against the 44
that it needs, and those over 1.5 times as slow as the median waited 2.5 s for a lane. **So the list's delay was only part of the wait.** After the heal, 60 to 97 machines answered each block for 25 s.

## After the door, windows by queue, and no reserves

**The question.** The reserves are gone, leaders choose windows by the lanes' queues, the door admits what the log carries, and a new leader does not wait. Does the outage's backlog still grow? And are the gaps of 4 s after the heal failed terms? The lost records
would have shown that, and no smaller network has those heights. The machines and seeds are the same.

One run of each at `4a879f53`. P1 to P7 held, and every bad block was punished. These machines lacked AVX-512, which the earlier ones had. The median host was 37% and 40% busy, and the busiest 82% and 91%.

| p99, disputed / undisputed | `093b0dff` | `4a879f53` | Goal |
|---|---|---|---|
| `world-storm` | 4.2 / 3.3 s | 3.7 / 2.9 s | 5 / 2.5 s |
| `world-outage` | 32.8 / 24.7 s | 14.2 / 16.6 s | 8 / 6 s |
| A height in each, ms | 340, 540 | 330, 410 | |

In the outage a new block now had 43 to 49 seats, and still spent 4 to 6 s in the log, since the slowest lanes were 2 s behind. So the backlog still grew, by about a quarter of a second each second. After the heal, 60 to 85 machines answered each block for 30 s.
[Relief on busy lanes](relief-on-busy-lanes.md) and [shorter heights](shorter-heights.md) say what was found in these records.

## The last changes, on new seeds

**The question.** Every run so far used the same two seeds, and the last changes were made from their traces: a backlog goes oldest first, a toss follows a heal, a snapshot comes beside its batches, and far leaders skip their contest. Do the gains hold on other machines' speeds and other blocks?
The simulator is still two to three times too hopeful for the outage, so this takes the same 120 machines.

One run of each at `9d21bb25`, with seeds 9401 and 9402. P1 to P7 held, and all 26 and all 40 bad blocks were punished. The median host was 30% and 37% busy, and the busiest 88% and 84%. The seeds and the machines differ from the last run's, so the two do not separate the last changes from luck.

| Disputed / undisputed | `093b0dff` | `4a879f53` | `9d21bb25`, new seeds | Goal |
|---|---|---|---|---|
| `world-storm`, p99 | 4.2 / 3.3 s | 3.7 / 2.9 s | 4.0 / 3.3 s | 5 / 2.5 s |
| `world-outage`, p99 | 32.8 / 24.7 s | 14.2 / 16.6 s | 10.1 / 10.7 s | 8 / 6 s |
| A height in each, ms | 340, 540 | 330, 410 | 290, 410 | |

**The outage's gain holds, and the storm's does not.** The storm's heights are shorter, and its undisputed p99 is where it began. Its slowest blocks take 1.1 s to be logged, and then wait about a second for their last answers. It had four failed views.

### The storm

Disputed blocks, 42 traced: waits of 2.78 / 3.97 s, limits of 0.79 / 2.08 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.44 / 0.84 | 0.48 / 0.88 | 0.79 / 1.62 |
| It is asked to run it | 992 | 0.91 / 1.52 | 0.94 / 1.97 | 1.30 / 2.53 |
| It has the data | 992 | 1.06 / 1.67 | 1.16 / 2.17 | 1.57 / 2.76 |
| A lane begins | 990 | 1.06 / 1.67 | 1.19 / 2.17 | 2.02 / 3.10 |
| The lane answers | 952 | 1.37 / 2.39 | 1.73 / 3.50 | 2.63 / 4.25 |
| It sees its answer in the log | 143 | 1.61 / 2.70 | 1.96 / 2.93 | 2.13 / 3.09 |
| It sees the class | 993 | 1.80 / 2.82 | 1.82 / 3.01 | 2.13 / 3.46 |
| It sees the dispute | 993 | 1.80 / 2.82 | 1.82 / 3.01 | 2.13 / 3.46 |
| It reports | 951 | 1.39 / 2.55 | 1.73 / 3.51 | 2.63 / 4.13 |
| It sees its report in the log | 667 | 1.87 / 2.83 | 2.11 / 3.38 | 2.35 / 3.76 |
| It sees the verdict in the log | 993 | 2.47 / 3.72 | 2.50 / 3.76 | 2.93 / 4.10 |
| The client has the verdict | | | | 2.78 / 3.97 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.46 | 0.47 |
| Waiting to be asked | 0.45 | 0.48 |
| Fetching data | 0.15 | 0.18 |
| Waiting for a lane | 0.02 | 0.08 |
| Running, or sharing its lane | 0.40 | 0.86 |
| Waiting to be allowed to report, or running on | 0.04 | 0.05 |
| Done, and waiting for others | 0.43 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.94 | 1.74 |

Undisputed blocks, 179 traced: waits of 1.82 / 3.15 s, limits of 0.68 / 1.14 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.44 / 1.11 | 0.50 / 1.25 | 0.79 / 1.76 |
| It is asked to run it | 42 | 0.44 / 1.15 | 0.54 / 1.48 | 0.69 / 2.08 |
| It has the data | 42 | 0.60 / 1.29 | 0.74 / 1.65 | 0.90 / 2.30 |
| A lane begins | 42 | 0.61 / 1.30 | 0.77 / 1.67 | 0.98 / 2.22 |
| The lane answers | 42 | 0.67 / 1.39 | 0.90 / 1.72 | 1.13 / 2.37 |
| It sees its answer in the log | 36 | 1.06 / 1.89 | 1.21 / 2.17 | 1.25 / 2.27 |
| It sees the verdict in the log | 993 | 1.50 / 2.92 | 1.55 / 2.97 | 1.81 / 3.60 |
| The client has the verdict | | | | 1.82 / 3.15 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.48 | 0.51 |
| Waiting to be asked | 0.02 | 0.15 |
| Fetching data | 0.15 | 0.20 |
| Waiting for a lane | 0.01 | 0.09 |
| Running, or sharing its lane | 0.07 | 0.17 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 0.23 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.92 | 1.45 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 45.8 | 63.5 | 74.3 |
| A core, beside the lanes | 15.1 | 18.0 | 22.9 |
| The uplink sending | 3.3 | 5.6 | 11.6 |
| The disk syncing | 2.3 | 3.6 | 25.1 |

### The outage

Disputed blocks, 63 traced: waits of 4.84 / 10.09 s, limits of 0.78 / 2.09 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 748 | 1.14 / 7.01 | 1.21 / 7.52 | 1.41 / 18.40 |
| It is asked to run it | 747 | 1.57 / 8.34 | 1.86 / 8.44 | 2.10 / 18.40 |
| It has the data | 747 | 1.75 / 8.50 | 2.01 / 8.64 | 2.26 / 18.63 |
| A lane begins | 744 | 1.86 / 8.53 | 2.10 / 8.71 | 3.36 / 18.63 |
| The lane answers | 743 | 2.29 / 8.74 | 2.97 / 9.09 | 4.32 / 18.89 |
| It sees its answer in the log | 387 | 3.12 / 9.28 | 3.30 / 9.35 | 3.78 / 9.52 |
| It sees the class | 748 | 3.11 / 9.30 | 3.44 / 9.37 | 3.77 / 18.78 |
| It sees the dispute | 748 | 3.11 / 9.30 | 3.44 / 9.37 | 3.77 / 18.78 |
| It reports | 742 | 2.29 / 8.74 | 3.00 / 9.09 | 4.32 / 18.89 |
| It sees its report in the log | 672 | 3.21 / 9.29 | 3.60 / 9.35 | 4.06 / 9.52 |
| It sees the verdict in the log | 748 | 4.45 / 9.73 | 4.54 / 52.08 | 4.83 / 65.04 |
| The client has the verdict | | | | 4.84 / 10.09 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 1.60 | 1.68 |
| Waiting to be asked | 0.59 | 0.64 |
| Fetching data | 0.16 | 0.19 |
| Waiting for a lane | 0.05 | 0.17 |
| Running, or sharing its lane | 0.48 | 0.84 |
| Waiting to be allowed to report, or running on | 0.06 | 0.19 |
| Done, and waiting for others | 0.54 | 0.00 |
| Their median slowness, where 1 is the median machine's | 1.09 | 1.79 |

Undisputed blocks, 211 traced: waits of 5.78 / 10.60 s, limits of 0.70 / 1.07 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 986 | 1.17 / 6.51 | 1.32 / 11.25 | 1.60 / 19.71 |
| It is asked to run it | 52 | 1.20 / 6.54 | 1.56 / 11.26 | 2.20 / 15.40 |
| It has the data | 52 | 1.39 / 6.70 | 1.79 / 11.48 | 2.35 / 15.50 |
| A lane begins | 49 | 1.98 / 7.55 | 3.63 / 11.03 | 4.58 / 17.21 |
| The lane answers | 49 | 2.15 / 7.69 | 3.90 / 10.75 | 4.86 / 17.31 |
| It sees its answer in the log | 45 | 2.85 / 8.53 | 4.32 / 9.25 | 4.89 / 9.78 |
| It sees the verdict in the log | 986 | 5.37 / 10.20 | 5.51 / 12.61 | 5.72 / 53.43 |
| The client has the verdict | | | | 5.78 / 10.60 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 1.85 | 2.05 |
| Waiting to be asked | 0.11 | 0.26 |
| Fetching data | 0.16 | 0.18 |
| Waiting for a lane | 0.72 | 1.86 |
| Running, or sharing its lane | 0.13 | 0.23 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 1.18 | 0.00 |
| Their median slowness, where 1 is the median machine's | 1.02 | 1.54 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 53.8 | 84.5 | 90.3 |
| A core, beside the lanes | 20.3 | 25.2 | 30.1 |
| The uplink sending | 3.4 | 6.3 | 11.7 |
| The disk syncing | 1.6 | 3.1 | 11.7 |

### What stands in the way now

The median block of the outage waits 1.2 s to be logged and 4.2 s in the log. Its last tenth of machines wait 1.9 s for a lane, while the mean lane is 54% busy over the run. So the slowest lanes are still the bottleneck, at 54 runs a block against the 44 that it needs.

## The busiest hosts are not busy with us

One run of each at `2a8ee064`, whose log and planner are those of `9d21bb25`, on 120 new machines and seeds 9501 and 9502. P1 to P7 held, and all 26 and all 40 bad blocks were punished.

| | `world-storm` | `world-outage` |
|---|---|---|
| p99, disputed / undisputed | 3.8 / 3.2 s | **13.5 / 13.9 s** |
| The median undisputed block | 2.0 s | 9.1 s |
| Runs for each block | 47 | 56 |
| The median host and the busiest, % busy | 32, 84 | 36, 87 |
| Of the busiest host's time, % that the hypervisor took | 59 | 57 |
| Hosts over 60% busy | 12 | 9 |

**The outage's 10.1 / 10.7 s was the better of two draws.** The same planner took 3 s longer on another seed and other machines.

We had always taken the busiest hosts for those with slow processors or with leaders. Their `/proc/stat` shows that our processes use about 30% on all of them, and that the rest is stolen time. More machines would not have cured that.
So a tenth of the validators are slow at random, in a way that their probes do not show, and most blocks have a seat on one of them.

## Candidates for the release

**The question.** Three changes were made from those traces: a leader's ticket comes in time, blocks get reserves for stragglers, and the planner's change for the outage. The simulator has no stolen time, and one host cannot carry this load. Does each gain by itself, on the same machines and seed as a run without it?

**None did, and none was kept.** These are single runs in the order shown, on 120 machines. Each program is the others' control. P1 to P7 held in all.

| Scenario and seed | The change | Disputed / undisputed p99, s | Undisputed median, s | Runs a block | Median host, % busy | Bad blocks punished |
|---|---|---|---|---|---|---|
| `world-outage`, 9502 | The planner learns each validator's pace | 13.0 / 13.3 | 6.6 | 53.5 | 42 | **39 of 40** |
| | [Tickets come in time](contests-that-ended-late.patch) | 12.2 / 11.4 | 7.1 | 54.1 | 40 | 40 of 40 |
| `world-storm` for 50 s, 9501 | The planner learns each validator's pace | 4.7 / 3.5 | 2.2 | 46.8 | 41 | 20 of 20 |
| | That, and four reserves a block | 4.5 / 3.6 | 2.0 | 48.5 | 32 | 20 of 20 |
| | Tickets come in time | 4.2 / 3.6 | 2.0 | 45.0 | 37 | 20 of 20 |

The simulator, given the traces' stolen time, had promised 47 runs and 8 s for the first. The stolen time changes from one run to the next, so single runs cannot show a gain of under about a fifth.
In the outage the median wait jumps to 5 or 6 s in the cut's first five seconds, and then grows by about a tenth of a second each second, until 5 to 10 s after the heal. So the survivors carry about 230 of the 250 blocks a second.

## The release, on machines that keep their time

**The question.** The goals are for hosts that are under 60% busy, and no run has had that. What do `world-storm`, `world-outage` and `large-site-cut` take on such hosts, and does the release [survive the power cuts](power-cuts-for-0.7.0.md) without the collapse?
The same machines lose the most time in each run. So we borrow 150, load them all for 15 s, give back the 30 that lost the most, and only then run anything.

**The choice of machines did not work.** Under that load the median machine lost 14% of its time, and the worst that we kept lost 30%. These are single runs at `883c6a98`. P1 to P7 held in all three.

| Scenario and seed | Disputed / undisputed p99, s | Goal | Hosts, % busy: median, busiest | Hosts over 60% | Runs a block | Bad blocks punished |
|---|---|---|---|---|---|---|
| `world-storm`, 9701 | 4.7 / **4.8** | 5 / 2.5 | 35, 90 | 8 | 46.6 | 26 of 26 |
| `world-outage`, 9702 | **14.4 / 15.2** | 8 / 6 | 40, 79 | 13 | 55.5 | 40 of 40 |
| `large-site-cut` for 150 s, 9705 | **17.2 / 11.5** | 14 / 10 | 22, 61 | 2 | 50.9 | **42 of 43** |

Both `world` runs are the worst of the last five of each. We cannot tell whether the machines, the seeds or the last mends made them so.
The storm's slowest blocks all came in its first 15 s. From then on, the p99 of each 5 s was 2.5 to 3.1 s. We do not know why one bad block went unpunished, since that run's records were copied while they were being written.
A mistake also cost ten minutes of these machines: we started the runs while the power cut's first host still held its port, and did not look.

### The storm

Disputed blocks, 40 traced: waits of 2.83 / 4.70 s, limits of 0.76 / 2.08 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.47 / 1.22 | 0.53 / 1.30 | 1.14 / 6.78 |
| It is asked to run it | 990 | 0.83 / 1.69 | 0.90 / 1.76 | 1.53 / 6.78 |
| It has the data | 990 | 0.98 / 1.84 | 1.11 / 1.97 | 1.73 / 6.98 |
| A lane begins | 989 | 0.99 / 1.85 | 1.12 / 2.11 | 2.34 / 7.11 |
| The lane answers | 968 | 1.35 / 2.66 | 1.75 / 3.67 | 2.93 / 7.22 |
| It sees its answer in the log | 178 | 1.71 / 2.91 | 2.01 / 3.27 | 2.21 / 3.50 |
| It sees the class | 993 | 1.72 / 3.26 | 1.79 / 3.34 | 2.50 / 6.78 |
| It sees the dispute | 993 | 1.72 / 3.26 | 1.79 / 3.34 | 2.50 / 6.78 |
| It reports | 968 | 1.36 / 2.74 | 1.78 / 3.74 | 3.05 / 7.22 |
| It sees its report in the log | 665 | 1.87 / 3.26 | 2.23 / 3.65 | 2.39 / 3.99 |
| It sees the verdict in the log | 993 | 2.59 / 4.22 | 2.62 / 4.30 | 3.19 / 7.80 |
| The client has the verdict | | | | 2.83 / 4.70 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.51 | 0.53 |
| Waiting to be asked | 0.39 | 0.41 |
| Fetching data | 0.15 | 0.18 |
| Waiting for a lane | 0.01 | 0.06 |
| Running, or sharing its lane | 0.41 | 0.89 |
| Waiting to be allowed to report, or running on | 0.04 | 0.06 |
| Done, and waiting for others | 0.43 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.96 | 1.77 |

Undisputed blocks, 198 traced: waits of 1.99 / 5.16 s, limits of 0.68 / 1.10 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 993 | 0.47 / 2.12 | 0.54 / 2.25 | 1.21 / 6.86 |
| It is asked to run it | 45 | 0.47 / 2.13 | 0.58 / 2.53 | 0.86 / 4.08 |
| It has the data | 45 | 0.64 / 2.30 | 0.77 / 2.65 | 1.05 / 4.30 |
| A lane begins | 44 | 0.65 / 2.57 | 0.84 / 3.28 | 1.11 / 4.82 |
| The lane answers | 44 | 0.73 / 2.66 | 0.99 / 3.44 | 1.34 / 4.91 |
| It sees its answer in the log | 35 | 1.16 / 3.20 | 1.32 / 4.13 | 1.37 / 4.17 |
| It sees the verdict in the log | 993 | 1.64 / 4.65 | 1.72 / 4.72 | 2.32 / 17.72 |
| The client has the verdict | | | | 1.99 / 5.16 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 0.53 | 0.56 |
| Waiting to be asked | 0.02 | 0.16 |
| Fetching data | 0.15 | 0.19 |
| Waiting for a lane | 0.03 | 0.14 |
| Running, or sharing its lane | 0.09 | 0.20 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 0.28 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.88 | 1.42 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 48.2 | 64.6 | 78.8 |
| A core, beside the lanes | 16.3 | 19.4 | 36.8 |
| The uplink sending | 3.2 | 5.5 | 8.0 |
| The disk syncing | 2.7 | 6.4 | 17.1 |

### The outage

Disputed blocks, 71 traced: waits of 9.14 / 14.38 s, limits of 0.75 / 2.09 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 748 | 4.54 / 9.88 | 4.89 / 12.95 | 5.30 / 19.29 |
| It is asked to run it | 747 | 5.47 / 11.20 | 5.68 / 12.95 | 6.87 / 19.30 |
| It has the data | 747 | 5.65 / 11.36 | 5.86 / 13.03 | 7.09 / 19.36 |
| A lane begins | 745 | 5.82 / 11.38 | 6.09 / 13.06 | 8.03 / 19.36 |
| The lane answers | 744 | 6.55 / 11.50 | 7.17 / 13.02 | 9.01 / 19.82 |
| It sees its answer in the log | 434 | 7.08 / 12.28 | 7.71 / 12.89 | 8.04 / 13.40 |
| It sees the class | 748 | 7.59 / 12.87 | 7.69 / 12.99 | 8.21 / 20.31 |
| It sees the dispute | 748 | 7.59 / 12.87 | 7.69 / 12.99 | 8.21 / 20.31 |
| It reports | 744 | 6.68 / 11.57 | 7.23 / 13.31 | 9.01 / 19.82 |
| It sees its report in the log | 662 | 7.71 / 12.88 | 7.93 / 13.50 | 8.37 / 13.91 |
| It sees the verdict in the log | 748 | 8.65 / 14.06 | 8.92 / 50.34 | 9.70 / 57.33 |
| The client has the verdict | | | | 9.14 / 14.38 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 4.50 | 4.61 |
| Waiting to be asked | 0.68 | 0.90 |
| Fetching data | 0.16 | 0.18 |
| Waiting for a lane | 0.13 | 0.32 |
| Running, or sharing its lane | 0.49 | 0.84 |
| Waiting to be allowed to report, or running on | 0.07 | 0.20 |
| Done, and waiting for others | 0.66 | 0.00 |
| Their median slowness, where 1 is the median machine's | 1.07 | 1.69 |

Undisputed blocks, 184 traced: waits of 9.97 / 16.78 s, limits of 0.68 / 1.15 s.

| A machine's step, s from submission | Machines | Half | 90% | The last |
|---|---|---|---|---|
| It sees the block in the log | 992 | 4.46 / 14.66 | 4.57 / 14.78 | 5.03 / 21.45 |
| It is asked to run it | 57 | 4.66 / 14.70 | 5.79 / 15.82 | 6.65 / 21.25 |
| It has the data | 57 | 4.81 / 14.88 | 5.91 / 16.06 | 6.86 / 21.29 |
| A lane begins | 52 | 5.48 / 13.62 | 7.86 / 16.21 | 9.00 / 21.29 |
| The lane answers | 52 | 5.55 / 13.80 | 8.21 / 16.25 | 9.24 / 21.67 |
| It sees its answer in the log | 47 | 6.77 / 15.68 | 8.55 / 15.89 | 9.25 / 16.17 |
| It sees the verdict in the log | 992 | 9.47 / 16.45 | 10.18 / 49.64 | 10.79 / 56.63 |
| The client has the verdict | | | | 9.97 / 16.78 |

| A machine's mean time, s | All, until 90% had answered | The last tenth, until theirs |
|---|---|---|
| Waiting for the log to bring the block | 4.98 | 5.23 |
| Waiting to be asked | 0.15 | 0.40 |
| Fetching data | 0.16 | 0.18 |
| Waiting for a lane | 0.72 | 1.83 |
| Running, or sharing its lane | 0.12 | 0.23 |
| Waiting to be allowed to report, or running on | 0.00 | 0.00 |
| Done, and waiting for others | 1.27 | 0.00 |
| Their median slowness, where 1 is the median machine's | 0.99 | 1.53 |

| Busy, % of the run | The mean machine | The 90th percentile | The busiest |
|---|---|---|---|
| Lanes running blocks | 52.8 | 82.3 | 88.7 |
| A core, beside the lanes | 20.0 | 25.3 | 41.7 |
| The uplink sending | 3.2 | 5.8 | 9.2 |
| The disk syncing | 1.9 | 3.8 | 9.1 |

Most of the outage's wait is now at the door, which holds back what the surviving lanes cannot carry. [A fluid model](waits-on-full-lanes.md) gives those lanes 265 blocks a second at 44 runs a block, and 229 at 51.
