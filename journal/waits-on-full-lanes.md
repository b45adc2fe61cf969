# Waits on full lanes: fewer runs in the simulator, and no gain on machines

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: undone

## The problem

At `2a8ee064`, `world-outage` on 1,023 real validators had p99s of 13.5 s disputed and 13.9 s undisputed, in one run on seed 9502. It delivered about 217 of 250 blocks a second in the cut, and a block took 56 runs where 44 would do.
These are the 68 traced undisputed blocks that were logged from 10 to 38 s after the cut.

| A machine's slowness | Machines | Runs of each | Its median wait for a lane, s | Among a block's last three answers |
|---|---|---|---|---|
| Under 0.9 | 192 | 5.7 | 0.3 | 4 |
| 0.9 to 1.25 | 201 | 5.2 to 5.7 | 0.5 to 1.0 | 24 |
| 1.25 to 1.55 | 130 | 5.0 to 5.4 | 1.4 to 1.7 | 77 |
| 1.55 to 1.9 | 126 | 3.7 to 4.1 | 1.5 to 2.3 | 71 |
| Over 1.9 | 103 | 2.8 | 1.2 | 34 |

A block began with 44 to 68 seats, about 51 on average. Each passing over takes 4.3 further runs, so one or two validators were passed over in each. Blocks with many seats had more validators on hosts that lost over 30% of their time to other tenants.
Such a validator answered about a second late, while the block waited 3 to 4 s for slow machines anyway. So I took it that they were being written off for nothing. The traces do not show whom a planner has written off.

## The limit

A fluid model has those machines' speeds, runs of 139 ms, the disputes, the lists and 33 windows (`waits-on-full-lanes-fluid.patch`). These are the blocks a second that it carries with queues of 3 s.

| Leaders spare this much of a machine's excess | Windows by turns | Windows by their queues | And each block passes over whoever is worth it |
|---|---|---|---|
| Twice, as they do | 211 | 258 | |
| Five-fourths | 229 | 264 | 265 to 267 |

**So the lanes carry at most about 265 a second with 44 runs a block,** which is 6% over the load. At 51 runs that is 229, close to what was seen. Passing over gains nothing, since its further runs fall on slow machines too.
And the first 10 s after the cut delivered 1,155 of 2,500 blocks. That backlog is over 5 s of waiting, and 6% to spare takes a minute and a half to work it off. **By that arithmetic, no evening out of the work reaches the goal of 6 s on those machines.**

## What was tried

`waits-on-full-lanes-trials.patch` gives the simulator that run's stolen time: a twentieth of the validators lose 38 to 55%, which delays their answers by up to 1.3 s and slows their lanes. It also has the switches below.
With it, `core_share = 0.97` and `--cores 500`, the simulator takes 53 to 56 runs a block too. These are 1,023 validators for 28 s, cut at 10 s. Cells are the undisputed p99 in seconds and the runs a block. A difference under a second may be chance.

| | Seed 3 | Seed 4 |
|---|---|---|
| No change | 9.1, 53.0 | 10.7, 52.6 |
| **All of the following** | 7.8, 46.9 | 8.0, 47.6 |
| Without: a validator that is heard is late only beyond the usual queue | 8.2, 49.9 | 8.8, 49.1 |
| Without: a hedge waits for that queue too | 8.0, 51.7 | 9.4, 51.5 |
| Without: so does a block before it is overdue | 8.3, 47.3 | 10.6, 48.0 |
| Without: the forecast learns each validator's real pace on full lanes | 10.4, 48.3 | 9.7, 48.0 |
| Without: five-fourths of the relief, in place of twice | 7.8, 47.5 | 8.2, 47.7 |

The first three alone saved runs and no time, since blocks then waited for queues that no forecast saw. The first four are in `waits-on-full-lanes.patch`, with their tests. There the queue counts only beyond one run, so that a calm network hedges as before.
In the plain simulator, on two new seeds of 50 s, they took the undisputed p99 from 5.9 and 5.7 s to 5.0 and 5.1. The disputed one went from 4.0 and 4.4 s to 4.4 and 4.4.

These gained nothing, on one seed each:

- Holding the door until a toss has ended, as [it had not before](tosses.md).
- A quarter of the price for a run on full lanes, and three times as much.
- Calling the lanes busy when a third have long queues, even if the returned are idle (`waits-on-full-lanes-relief.patch`, with the five-fourths). I had guessed that this kept leaders from calling a toss after a heal. With returns spread over 8 s, the simulator drained as quickly without it.

## Real machines showed no gain

These are single runs on the same 120 machines, with seed 9502. The control is not the same commit without the patch: it has a change to the log as well. And the stolen time differed twofold, to the patch's cost.

| | The control | With the patch |
|---|---|---|
| Disputed / undisputed p99, s | 12.2 / 11.4 | **13.0 / 13.3** |
| The undisputed median, s | 7.1 | 6.6 |
| Runs a block | 54.1 | 53.5 |
| Verdicts a second from 10 s after the cut until the heal | 233 | 229 |
| The same for 20 s after the heal | 250 | **214** |
| Bad blocks punished | 40 of 40 | **39 of 40** |
| Validators whose host lost over 35% of its time | 10 | 56 |

So the patch stays out. I did not find why the one block went unpunished, or why the time after the heal was slower.
Blocks still began with 47 to 53 seats, so **my guess at who is passed over was wrong, or is only a part.** The next step is to have a real node count its seats by their cause, as the trials' patch does in the simulator.

[Reserves for stragglers](reserves-for-stragglers.md) were tried again in `world-storm`, with four a block on top of this patch. The undisputed p99 was 3.6 s with them and 3.5 without, in one run each, so they stay out too.

## The slower `peak-failure` is not the planner's doing

[Among 900 processes](the-slow-lanes-of-a-dispute.md#real-processes-gained-nothing), 0.7.0's undisputed p99 was longer than 0.6.0's, on 1.4 more cores. Two networks of 250 then ran side by side once, with that scenario's events. 0.6.0 took 3.16 cores beside its lanes, and `2a8ee064` took 3.28.

| Share of the CPU, % | 0.6.0 | `2a8ee064` |
|---|---|---|
| The planner | 2.0 | 2.1 |
| The ledger | 1.7 | 2.3 |
| Leaders' tickets | 2.5 | 4.0 |
| HTTP and the client | 1.0 | 3.7 |

Nor is it the plan. With heights fixed at 600 ms and rounds of 300 ms, the simulator gives that scenario of 60 s an undisputed p99 of 6.0 s in both releases. That is the median of five seeds from 9501, and the ranges are 5.4 to 7.1 s and 5.7 to 6.6. The disputed p99 fell from 12.8 to 11.7 s.
Such heights also explain much of the gap to the usual simulation's 4.3 s. So the likely cause is that each vote came 50 ms later on a nearly full host, and the likely causes of that are the last two rows. No run among 900 has confirmed it.
