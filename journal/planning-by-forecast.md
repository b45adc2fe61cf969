# A planner for a ledger that schedules nothing

Date: 2027-01-06 · Kind: decision · Crate: planner · Status: replaced

## Problem

Protocol 3's ledger draws no seats and keeps no clocks, so everything that protocol 2 hashed about who runs what had to move into the planner, without resting on a block's
declared units. A prototype did that in one file of 714 lines, and was slower in storms than 0.2.0: 42 s on `storm-40` against 19 s.

All figures are simulated, at 900 validators unless stated. A pair is the p99 wait in seconds of the median and the worst seed.

## What was kept from the prototype

- One forecast for seats, disputes, head starts and hedges.
- At most `f` written off, measured against the `f + 1`-th latest. Without the cap the prototype wrote off 600 honest validators, and fell below two blocks a second.
- Lists that leaders name, in place of a score in the ledger. With no lists a stalling third gave waits of 134 s.
- A clock for each shard. Taking a shard's newest blocks first starved others for 268 s.
- One old block in 20 s for everyone. Unrationed, that raised the longest wait from 42 to 163 s.

The crews are 0.2.0's. With one order for a block, checkers start at the logging, which saves a height.

## False lateness was the main enemy

Nearly every bad run traced to honest lanes being written off, which doubles the routine work and makes more of them late. `waits --timeline` showed each case.

| Cause | How it showed | Mend |
|---|---|---|
| A seat that interrupts a long run counted as that run's delay | Some seeds of `storm-40` and `peak-failure` reached the 38 s of a shed dispute, with 3 to 18 escapes | Delay accrues only from lane time that nothing else took |
| Checkers of an overlong block run past any forecast | `cartel-flood` wrote off 300 honest validators, and could then refuse nothing: 68 s | Blame only on blocks that look good. A refusal counts on all but the silent |
| A write-off lasted as long as a habit, which a restarted node lacks | After `peak-failure`'s restart, the two groups' plans each gave up the other's lanes: 180 unreliable, 29 s | A write-off lasts 5 s. Only the naming has a long memory. The simulator now restarts planners |
| Forecasts are rough when a lane has many long runs | 100 runaway blocks a minute on 90 validators: 113 s | Half a second more grace for each dispute: 56 s. 0.15 s gave 90 s, and 0.3 s gave 60 s |

Two mends of mine went wrong first. Letting an overdue task absorb its lane's time kept a silent lane's later seats from ever being overdue, so with 319 missing, blocks waited 207 s;
a debt now counts on every block. And a head start raised the block's forecast, which made its checkers punctual again, so it ended in the next height.

A review then found two ways to stay unnamed for free: passing on good blocks (105 s), and claiming a machine 9.5 times slower and answering on time (338 s).
Both now count as lateness, and the waits are 19 and 35 s.

## What each part gains by itself

Sixteen seeds, with one setting changed from the rest. Differences under a second are noise.

| Without | `realistic` | `storm-40` | `peak-failure` | `third-down` | `silent-third` |
|---|---|---|---|---|---|
| Nothing: disputed | 7.0 / 9.6 | 18.7 / 21.5 | 14.6 / 20.4 | 13.6 / 20.3 | 13.8 / 20.0 |
| The pace that follows the round (a fixed 600 ms) | 7.7 / 10.5 | 20.1 / 22.1 | 15.7 / 23.2 | 14.9 / 27.9 | 14.8 / 26.0 |
| Head starts | 7.2 / 10.4 | 20.0 / 23.7 | 15.7 / 24.2 | 13.9 / 22.0 | 14.8 / 19.1 |
| Hedges | 7.8 / 11.4 | | | | 13.8 / 18.3 |
| The slowest lanes putting disputes first | | The same | The same | 15.9 / 24.1 | |

For undisputed blocks of `realistic` the median seed has 3.5 s, 4.2 s at the fixed pace, and 4.8 s without hedges.

## Options that lost

| Option | Result |
|---|---|
| The slowest twelfth put disputes first, always | `storm-40` 43 s with 336 of 1,176 unpunished, and 27 s undisputed. Others must stand in for their seats, which is dearer than what it saves. It is kept for a ninetieth, and only with no lanes to spare |
| Disputes go before seats from 1 s for each that is open | `peak-failure` 12.7 s, but 8.9 s undisputed, and 10.7 s in `storm-40`. 2.5 s is the compromise |
| Any quick dispute goes first from an age of 15 s | A silent third that objects kept undisputed blocks waiting for 142 s, and eight objectors at a time for 160 s. A sixth of the time holds the minute, and forces about 250 rejections a run where 0.2.0 forced 215 |
| New blocks always overtake a backlog | A minute's backlog took 75 s, since it must also wait for all that comes meanwhile. In order it takes 44 s |
| A backlog waits for all other blocks | A hot shard's overtaken blocks starved on real machines. One is now always under way |
| A door at 5 s of the average lane's work | Lanes of 16 hid the single ones: `boasters` 60 / 73 s. At 2.5 s on the lane a third from the slowest, 42 / 46 s. 1.5 s took a further second off `outage-backlog` |
| No stand-ins for the longest backlogs | `outage-backlog` 51 / 61 s, against 44 / 47 s. Twice as many stand-ins give 52 / 54 s |
| Doubting a validator's lanes after any long delay | Honest machines with four lanes counted as one: 131 of 1,600 escaped in `small-storm-lanes` |
| Leaving hedges out of slow heights | 15% fewer entries in `realistic`. But a hedge that is left out looks overdue, so its author was given up and never needed again: with a censoring third on lossy links, 125 s at 150 validators, against 32 s |
| Seating a call to find a block unavailable | A third's unasked passes raised it on every good block: 186 s. The accepting prefix covers those positions anyway |

## The planner's own CPU

On 900 real processes of a busy host, `objector-flood` collapsed with 248 blocks open. A profile gave the planner a quarter of all CPU, and as much again to copying its plans: every block
had a share for each validator, and every height planned every block. No simulation could show that, since it runs one planner for all nodes. Now a block holds only the shares that
exist, and only the first 140 + `shards` blocks and 20 disputes are planned. Copying and planning take 0.5 ms a height in a calm, and level off at 4 to 5 ms.

## What is left

`storm-40` is not at its target of 15 s. An ideal greedy planner was worked out at 14 s for three backers. Most shards are doubted in such a storm, so a runaway block has five backers on average,
and the highest of more claims needs a deeper run. With that margin switched off the pooled p99 fell from 22.7 to 19.9 s. The rest is a load of over 90%, at which a slow lane's single run
of 4 s cannot be split.

`objectors-2000` keeps the minute, but about 80 of 666 disputes end in `no-quorum`. The lanes are the limit there, not the batch: the objections ask 1.3 times what they can give, for 100 s.
Shutting the door on them would save those blocks, and break P5 when the objectors also stay silent.

The simulator charges each entry to its height (`--entry-cost`), but that figure has not been fitted to real runs.
