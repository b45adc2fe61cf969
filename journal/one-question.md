# A planner that asks one question

Date: 2027-01-08 · Kind: decision · Crate: planner · Status: stands

## The problem

The planner was tuned for 900 single lanes and 40 shards. At 1,023 validators with ten lanes, 341 shards and blocks of 2 s it was slow, and under overload it made work of its own. Six of its files imported each other.

All figures are simulated unless stated. A pair is the p99 wait in seconds of disputed and undisputed blocks. "Before" is protocol 5 with [the earlier planner](one-question/earlier-planner.patch).

Protocol 5 had already removed the hints that made 0.4.0 collapse: 125 blocks a second kept up, as did 43 on one lane. But waiting still made work.

| Before | Longest wait | Runs a block, where 35 to 37 are needed |
|---|---|---|
| 120 shards on three lanes, heights of 4.5 s | 73 | 89, of which 36 were logged |
| 80 shards on two lanes, a third down, heights of 2 s | 25 | 100 |
| 250 blocks a second into a log that carries fewer | 50 | 58 |
| 100 a second on one lane | 144 | 61 |

## The design

Relief of slow seats, hedges that reached further with age, and two rules for urgent lanes became one search (`cover.rs`). It passes over whoever would answer last, and keeps the choice in which the wait plus the price of all runs is least.
The price rises with the share of validators whose lanes are full, and when the log is full. The loan and the share of overdue disputes became one budget. The forecast, lateness and the line at the door were sound, and stayed.
So the crate lost its circle and several cases, but it is no shorter.

| Scenario | Before, one seed without lines | Now, median of five new seeds with lines | Goal |
|---|---|---|---|
| `large-calm` | 11.1 / 5.9, 48 runs and 45 entries | 10.4 / 5.7, 44 and 42 | 10 / 5, 45 and 45 |
| `large-storm` | 14.6 / 7.4 | 11.3 / 6.4 | 13 / 6 |
| `large-peak` | 37 / 30, and 50 / 40 with lines | 34 / 18 | 22 / 12 |
| `large-cartel`, shards with few bad blocks | 40 / 49, longest of all 264 | 11 / 18, longest of all 34 | 30 / 12, and 60 |

All kept P1 to P7, and every disputed bad block was punished. **Most of the goals for waits are missed**; the limits are below.
`large-storm` also kept P5 at twice the rate with blocks of 300 ms (10 / 4.8), with 2,000 validators (10 / 5.6), and with 2 to 16 lanes while 300 machines halve their speed (35 / 16), on one seed each.

| At 900 validators | Before, 6 seeds | Now, the same seeds, before the last changes | Now, 8 or 16 new seeds |
|---|---|---|---|
| `realistic` | 6.3 / 3.2 | 6.7 / 2.9 | 6.1 / 2.9 |
| `third-down` | 27.7 / 9.5 | 27.6 / 9.2 | 22.0 / 8.3 on 32 |
| `silent-third` | 13.9 / 4.7 | 13.4 / 5.1 | 12.9 / 5.1 |
| `storm-40` | 22.9 / 11.2, and 4 of 882 escape | 23.1 / 4.5, and none | 24.5 / 4.3, and none of 2,352 |
| `peak-failure` | 16.1 / 7.1 | 15.6 / 5.8 | 16.0 / 5.9 |
| `cheap-storm` | 7.0 / 3.6 | 6.7 / 3.0 | 6.5 / 3.0 |
| `outage-backlog`, longest | 47.1 | 46.3 | 47.0 |

The first table's first two rows now take 18.5 and 19 s, with 38 and 72 runs. One lane that is offered 100 blocks a second delivers 56 with 47 runs, where a fluid model of the walk allows about 57.
The log carries 237 a second on vote rounds of 300 ms. `tests/capacity.rs` offers twice the capacity of the lanes and of the log.

Both planners ran all 62 earlier scenarios on one new seed, and broke P5 in the same two. Two scenarios got slower for disputes: `silent-objectors` from 192 to 234 s, and `objectors-2000` from 48 to 52 s. I did not trace either.
Planning takes about 1.3 ms a height in `large-calm`, going by a profile of the simulator.

## What each change gained

Many were measured on `large-*` cut to a minute or to 307 validators, and on few seeds. Differences under a tenth are noise.

| Change | Gain |
|---|---|
| The search, with spans in `back_limit` and a fixed price | `large-storm` 14.6 → 11.2 s disputed, but 7.4 → 8.3 undisputed. `outage-backlog` got worse, 47 → 60 s |
| Guessing a block's length from its shard's, with cheaper runs | Calm undisputed 7.0 → 6.0 s. Stand-ins who start after the first readings are too late for a block of 2 s |
| Reserves for seats that would end just in time | 6.0 → 5.4 s, for two more runs |
| A price that rises as lanes fill | `peak-failure` 60 → 51 runs a block, and `outage-backlog` 84 → 64 |
| Long disputes stay behind seats while there are over three | `storm-40` undisputed 11 → 4.4 s. With a bare quorum it took one seed of `third-down` to 41 s, so there the limit is eight |
| Oldest block first unless the door is shut | A shard at 500 ms was always last, and starved on the slowest lanes. With the price, `large-cartel` undisputed 34 → 23 s |
| Spare places and holds that follow shards and lanes | With the search, `large-cartel`'s longest wait 264 → 46 s. Not measured alone |
| A quicker pace while a skip list ages | The small cartel 14.4 → 13.3 s, beside a deeper door |
| No invitations, and then no hedges, into a full log | 59 → 51 → under 45 runs a block |
| Shedding a dispute 4 s before its deadline, not 10 | `storm-40`: 3 of 588 escaped, then none. `runaway-flood` fell from 35 to 27 punished, so a flood triples the margin, which gives 33 |
| A storm is measured by the lanes of a crew's narrowest, not the median's | A third on one lane and the rest on four: 36 → 18 s |
| Leeway for a run that waits in one of several lanes | `storm-four-lanes` 17.6 → 12.3 s. It was 11.9 before |
| A run that a tie waits for is urgent | Fault seed 614: 63 → 46 s, beside all the rest |
| Everyone runs a block with nine heights of its minute left | `with_long_delays` had gone to 63 s, since hedges no longer grew with age |

## What failed

- **Pricing by queues alone**, as in backpressure. It balances lanes by passing over ever more of them: 58 runs and 14.5 blocks a second on 300 overloaded validators, against 50 and 15.6.
- **A wrong guess: that choices flap**, with all blocks fleeing the same lanes at once. [Carrying each lane's queue through the round](one-question/carried-queues.patch) changed nothing.
- **A wrong guess: that old blocks need more weight.** [A convex cost of waiting](one-question/convex-wait.patch) moved a backlog by 2 s either way.
- **The real cause of slow backlogs** was that a height has only 16 orders. The door let 300 blocks in at once, so 19 of them fell on the same 60 validators. With at most 32 such blocks a height, `outage-backlog` went from 57 to 44 s.
- **One depth for the door.** A short queue is best on slow heights, but took `large-peak` to 44 / 25, since a shut door makes shards take turns. Runs under way on several lanes now count apart.

## Limits

- **`large-peak` and `large-cartel`.** Until a skip list is 20 terms old, which takes about 40 s, every block walks past the missing. That asks 6.4 lanes of a median machine in the cartel, and 14 of the slowest.
  Passing over the slowest lengthens the walk for all, so by a fluid model the network carries at most 89% of its load meanwhile. The simulator gave 88%. Younger lists would help most, but their age is part of the sampling bound.
- **Calm undisputed blocks.** A third of them take about 2 s, and the log adds over a second. On ideal links, 5.2 s took 50 runs a block. So 5 s and 45 runs did not go together.
- **`storm-40`.** A fast machine can run each dispute only once, so the lanes give 613 reports for each where 604 are needed. At 98.5% load a p99 of 15 s takes shallower runs, and so a smaller `slash_factor`.
- **`third-down`.** Its slowest disputes have their quorum after 12 s, and then wait 28 s for validators who have just died (D3). A shorter silence would free backers whenever a validator that decides the slash restarts, so 15 s was not tried.
  Ending that wait when the block is 29 s old, and not 40, took two seeds from over 31 s to under 30. It punished as many blocks in seven scenarios.
  We took that back. On 16 new seeds the longest wait was 32.6 s either way, and a reviewer objected that it spends a sanction on speed. On those seeds 0.4.0 has the same median, 24 s, and at most 31.4 s.
- **100 overlong blocks a minute among 90 validators.** Their classes alone take 77 of 100 lanes. About 48 of 600 are punished, against 30 before and 116 in 0.4.0, which needed no class. The longest wait in 24 runs was 61 s.
- **A third that claims lanes which it lacks** still delays the first disputes of a storm.
- **On machines, `large-calm` missed the minute** ([the run](the-target-on-machines.md)). A run there took 2.4 s where 1.5 s was planned, and the median validator had 7.5 of its ten lanes busy. So blocks waited for lanes: about 12 s, after 3 s at the door.
  The planner made that worse, with 61 to 68 runs a block. Its forecast trusts ratios, and never learns that everyone is slower. Lateness forgives a delay that is common, but hedges and the price of a run do not.
  [That loop has since been closed](slow-lanes.md).
