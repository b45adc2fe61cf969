# Reserves for a block's stragglers gained nothing on machines

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: undone

## The problem

Among 1,023 real validators, the median ordinary block of `world-storm` took 1.9 s, and **one of under 50 ms took 1.8 s.** So the wait was not for the work. Half of a block's runners had answered 0.74 s after its submission,
90% after 0.93 s, and the last after 1.19 s. A margin of 37 needs the last, which mostly cost one height more.

We had read the same table as two heights from the last answer to the verdict. That was wrong. The verdict is in the log 0.46 s after the last answer, which is what any entry takes to be logged.
The ledger already closes a block in the height that brings its last answer. The row of answers that are seen in the log leaves that height out, since the block is then no longer open.

The last runner is last for reasons that the forecast lacks: it is in Oceania, it has lost a datagram, a dispute has its lanes, or its loop is busy. A walk can pass over anyone for two further answers.
But stand-ins were asked only once a seat was overdue, which is a height too late.

## Options

These are simulated p99s of undisputed blocks, in seconds, with the runs of a block in brackets where we noted them. Each figure is one seed. `world-storm` ran for 40 s, `fast-calm` for 20, `realistic` for 120 and `world-outage` for 60.

| Idle lanes beyond the seats | `world-storm` | `fast-calm` | `realistic` | `world-outage` |
|---|---|---|---|---|
| Only for long runs, as before | 2.43 | 2.59 (38.6) | 3.03 (37.3) | 11.6 (50.8) |
| 4 | 2.28 | 2.42 (42.1) | 2.86 (40.6) | |
| **8** | 2.19 | 2.30 (45.5) | 2.73 (44.5) | 10.3 (55.4) |
| 12 | 2.18 | 2.29 (49.1) | | |

Or the planner could pass over slow machines sooner. It pays no further run for an answer that is forecast within 1.4 × `back_limit`, however short the blocks are.

| That time becomes | Without reserves | With 8 |
|---|---|---|
| Three usual blocks, in `fast-calm`, on a later build | 2.31 and 2.18 (42), against 2.45 and 2.33 (40) | |
| The same in `world-storm` | 2.40 and 2.31 (45), against 2.46 and 2.39 (43) | |
| The same in `world-outage` | 8.6, 6.0, 6.2 and 9.6, against 7.9, 5.8, 6.0 and 8.7 | |
| The same in `fast-2000` | 2.49, 2.45 and 2.51 (48), against 2.52, 2.54 and 2.56 (45) | |
| 35% of it, in `fast-calm` | 2.32 (40.4) | 2.24 (48.3); on a second seed 2.15 against 2.19 |
| 30 or 60% of it, in `world-storm` | 2.38, 2.43 | 2.19 at 60% |
| Twice the usual block, in `world-storm` | | 2.27 and 2.21 (49.8), against 2.23 and 2.20 (48.0) |
| The same in `world-outage` | | 11.4, against 10.4 |

That is the cheaper way where slow machines are all that makes a runner last, as in `fast-calm`. It does nothing about distance, fetches or disputes, and beside reserves it only adds runs.
Alone it would bring `fast-calm` near its goal, and `fast-2000` to it. We left it out, since its gains are only simulated, and it lost more in the outage on all four seeds. `reserves-for-stragglers-prompt.patch` has it, with its switch.

## What was built

`reserves-for-stragglers.patch` has it, on `9c657ff4`. One seat in eight is made up for from the start, which is 8 further runs at a margin of 35 or 37. They have the lowest priority, so a busy lane never begins one. None are asked while the log is full, or while heights take over 550 ms, which may be for want of CPU.

**It costs 18% more runs, fetches and vouches.** A network pays that while it has lanes to spare.

## Real processes

On one host of 32 cores we ran three alternating pairs, with only this change between them. Other tenants took its cores in the first two, for 160 to 1,240 core-seconds a run, so only the third says much.

| Undisputed p50 / p99, s | `world-host`, 25 s: before | After | `realistic`, 45 s: before | After |
|---|---|---|---|---|
| Seed 7310 | 1.73 / 2.80 | 1.48 / 2.08 | 2.20 / 4.89 | 1.61 / 3.17 |
| Seed 7311, whose second run lost most | 1.35 / 2.09 | 2.01 / 2.93 | 2.38 / 4.71 | 4.14 / 7.18 |
| Seed 7312, on a quiet host | 1.25 / 1.74 | 1.22 / 1.80 | 2.00 / 3.51 | 1.75 / 3.37 |

In that pair, CPU beside the lanes went from 13.7 to 14.2 cores, and from 19.6 to 20.1.

**Among 1,023 real validators we saw no gain.** These are single runs of `world-storm` on one seed, with 188 traced blocks each. The second build had other changes too, and its loops lacked a core twice as long.

| | `093b0dff` | `f1788e5b`, with reserves |
|---|---|---|
| The wait: p50, p99, s | 1.95, 3.52 | 1.96, 3.41 |
| From a block's logging to its verdict: p50, p90, ms | 1,118, 1,475 | 1,113, 1,627 |
| Validators asked at once | 40.5 | 49.2 |
| The 37th answer comes so long after the logging, ms | 427 | 402 |
| The 41st; the 43rd | 549; 665, where there were so many | 464; 526 |
| A runner waits for a lane: the mean, and the 90th percentile, ms | 8, 3 | 37, 102 |
| A height, ms | 340 | 380 |

So they were taken out. Slower hosts may have hidden a gain, but three things in the traces limit it.

- An answer must be there about 400 ms after the logging to close the block two heights later, and about 740 ms to close it after three. Most blocks miss the first with or without reserves, and most make the second.
- A walk with a skip list needs 39 or 40 answers and subtracts more for a silence, so eight reserves cover three stragglers and not four.
- Reserves wait for idle lanes, and so are often stragglers themselves.

The simulator's heights are 290 ms, which puts the second limit at 590 ms, among the last answers. So reserves may pay once real heights are that short. Try them again then, on the same hosts in turn.

## Wrong guesses

- I expected real networks to gain more than the simulator, since they have more stragglers. They also have longer heights, which forgive more.
- I landed it on a test run whose build had begun before the edit. Three tests of the planner and three stories had failed from then on, and I mended the first three before I took it out.
