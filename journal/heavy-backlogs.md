# Backlogs heavier than the envelope's

Date: 2027-01-07 · Kind: decision · Crate: planner · Status: stands

Fault seed 214 missed the minute. It has four validators, one of them lying, and a backlog of 35 noisy blocks of which several are bad. The slowest machine is needed for every block.

## The test asked for too much

Its producers stop after a minute of unlogged blocks, but a shard can hold eight logged ones besides. This backlog spanned about 100 s, and one run of each block took the slowest machine 48 s.
The envelope's backlog gives its slowest lane [30 s](backlogs-and-floods.md#a-minutes-backlog). By arithmetic the seeds can draw over 70 s.

| Option | |
|---|---|
| Smaller backlogs | It would have hidden the fault below |
| The audit's rule: as long as the outage lasted | It also excuses a long backlog of short blocks |
| **60 s × lane time ÷ 30 s, if that is more** | Only for blocks made before verdicts were owed. Lane time comes from the script, not from the nodes |

It errs on the generous side, since it counts blocks that lanes ran before the heal.

## The door was wrong too

With that rule seed 214 still failed, now on a block made after the heal. New blocks overtook a backlog only from 15 waiting slots on, whatever their length, and the eight open ones did not count.
They now overtake from 12 slots, open ones included, if the backlog holds 30 s of work for the slowest needed lane.

| Simulated, 900 validators, one seed each | Before | After |
|---|---|---|
| `outage-backlog` with 0.8 s blocks and an 85 s outage: new blocks late | 246 of 501, up to 76 s | 0, up to 45 s |
| The same: the backlog is done after | 78 s | 119 s |
| `outage-backlog` itself; with heights of 2 s; `long-outage`: longest wait | 37.3; 68.3; 215 s | The same |

Seed 214 then failed a third time, when shards with many refused blocks were made to wait for the others. A block now gets its turn back once over `f` validators support it.

## What lost

- **A limit by the shard's own pace,** for a hot shard whose short backlog is overtaken and then starves. Of 15 runs near that shard's capacity it mended two and broke two.
- **No waiting for quick disputes in small networks,** where one costs little more than a block. In seed 12479 it only made another block late.

## 30 s became 25

A later change altered seed 214's trace, and it failed again: overtaking stopped while new blocks still had most of the backlog ahead. The forecast leaves out repeats, disputes and the time already waited.
The seed passes with 10, 15, 20 and 25 s, and we took the least change. `outage-backlog` has the same longest waits with 25 and 30 s, on two seeds.
