# The wait from submission

Date: 2027-01-06 · Kind: decision · Crate: testnet · Status: stands

## Problem

Release 0.1.0's headline, 2.8 s, counted from a dispute's opening, on the one block length that suited head starts. On `mixed` a client
waited 18.9 s at p99. The aim is 8 s, with 5 s from the opening, 3.5 s undisputed, and 12 protocol cores for 900 processes.

## Where it stands

On `97d22a9`, one run of six minutes: 5.9, 2.7 and 3.9 s, on 11.1 cores. Only the undisputed target misses. [head-start.md](head-start.md),
[seat-forecasts.md](seat-forecasts.md) and [cost-of-a-height.md](cost-of-a-height.md) have the steps. The rest of this page is from before them.

## The first attempt

`mixed`, 900 processes on one machine, `ad6d511`, one run of six minutes: 9.1, 6.1 and 4.3 s, on 15.9 cores. All four miss.
docs/performance.md has the alternating runs. Each dispute of that run, from submission:

| Kind | Waits |
|---|---|
| False objection to a good block | 3.0 to 4.2 s |
| Invalid block | 3.5 to 4.7 s |
| Overlong block, closed with 612 to 629 reports (no stragglers' second) | 5.7 to 5.9 s, and one of 7.3 s |
| Overlong block, with the stragglers' second | 6.4 to 7.6 s; 8.4 and 9.1 s for two that began within a slot of another |

A lone overlong block, by arithmetic and not by a trace:

| Step | Seconds |
|---|---|
| Logged, backed, checkers drawn: two waits for a height and three spreads | 0.8 |
| The checkers' silence, until idle lanes start: `back_limit` and a grace | 1.8 |
| 2 s on the 605th fastest lane. The first objection comes meanwhile | 2.7 |
| Reports logged | 0.3 |
| Stragglers, rounded up to heights | 1.35 |
| Final, and seen by the client | 0.3 |
| In all | 7.2 |

That matches the middle of the last row. The p99 is two such blocks at once, where the second waits for the same lanes.

## What was tried

- Opening at `overrun`, with the depth that the backers' claims need, is nearly all of the gain.
- Heights every 450 ms, and at once when they open or decide a dispute: [pace-and-terms.md](pace-and-terms.md).

**A wrong guess.** The pace was chosen on six idle 8-core machines, where 400 ms cost 11.8 cores. On one 32-vCPU machine 450 ms costs
15.9, and 19 without AVX-512 IFMA. The likely cause is that all 900 processes wake at once there and share SMT siblings and caches, which
we did not measure. Going back to 650 ms should give about 12 cores and cost 0.6 s of the undisputed p99. It is one constant, `calm_pace_us`.

## The second round

Head starts from the backing ([head-start.md](head-start.md)), crews that follow the lanes ([forecast.md](forecast.md)) and a stragglers' second only where
it can catch someone ([stragglers.md](stragglers.md)) took the simulated p99 of `mixed` from 9.4 to 6.4 s at a pace of 450 ms. It is 7.0 s at 600 ms.
A lone 8 s block, traced at `dd97ccd` (`--example waits -- mixed --seed 5000 --seeds 1 --slowest 12`, the one at 22.8 s):

| Step | Seconds |
|---|---|
| Logged, backed, checkers drawn | 0.90 |
| The lanes see that | 0.15 |
| Up to 2 s on the 600th fastest lane, by arithmetic. The dispute opens meanwhile, at 2.92 s | 2.4 to 2.6 |
| Seats that interrupt those lanes, and the reports' way into the log: the remainder | 0.6 to 0.8 |
| Final, and seen by the client | 0.30 |
| In all | 4.57 |

The p99 is two at once, which need about 4.3 s of the lanes where one needs 3.

## Not tried on real processes

- With exactly a quorum up, a dispute waits until its block is 34 s old for the dead to return, so `third-down` takes 39 s in the
  simulator against an aim of 18. Giving up after 6 s punished 124 liars where waiting punished 141 and 0.1.0 137 (10 seeds), and 137
  against 254 and 251 in `small-third-down` (100 seeds). We kept the wait, since no fewer liars may be punished.
