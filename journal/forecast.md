# Following the lanes' progress

Date: 2027-01-06 · Kind: decision · Crate: planner · Status: replaced

## Problem

With 40 runaway blocks a minute the p99 wait was 31 s, and with a fifth dead at peak load 25 s. Traces (`--example waits -- storm-40 --slowest 3`)
showed the last 100 reports of a dispute trickling in for 5 s and more. The forecast knew only a lane's first booking and since when it had it.
It did not know the lane's seats or its head starts, and never took a booking back.

## Limits

A lane's speed `s` is log-uniform over 0.45 to 2.24. If disputes ask `x` seconds of the median machine each second, a lane can serve the share
`min(1, s/x)` of them, and each needs 600 lanes. So fast lanes cannot be used fully, and the limit is under the sum of all speeds.

| Up | `x` | Less routine work | Runaway blocks a minute at a depth of 1.83 s (the highest of five claims from 0.5 to 1 s) | At 2 s |
|---|---|---|---|---|
| 900 | 1.56 | 1.43 | 47 | 43 |
| 720 | 1.03 | 0.89 | 29 | 27 |

Spare crew (1.5%) and checkers that run past the depth before the dispute opens (about 1.6%, by arithmetic) come off that.
`peak-failure` asks about 17.5 of the 29, in random arrivals, and more routine work after the crash. Its slow seeds are bursts: the
fastest 300 lanes sit idle while the others have over 10 s of bookings each.

## What was built

Each crew keeps the lane time that each validator is thought to have given its block. In every height the time that has passed goes first to
the lane's seats, then to its bookings in order. A booking that cannot have begun is made anew. Commits `50c7821` and `14a7928` have the rivals
behind `K_*` variables. Figures are the pooled p99 from submission, seeds 100 to 105, at a pace of 450 ms.

| Design | `peak-failure` | `storm-40` |
|---|---|---|
| Before | 25.5 s | 30.9 s, 2 escape |
| Progress and early crews, with bookings kept (`K_FIRM=100000`) | 23.0 s | 29.6 s |
| **Bookings made anew** | 20.3 s | 25.5 s |
| The same, with 40 to spare instead of 20 | 24.3 s | 29.4 s, 2 escape |
| With 8 | 19.3 s | 24.2 s |
| Idle lanes join every long dispute (`K_LSPARE=1`) | 21.2 s | 25.0 s, on 2.5% more lane time |

Spare crew costs more than I expected, since a dispute closes at 600 and the rest of their runs are thrown away. With none, `storm`'s p99 rose from
9.8 to 12.1 s and `storm-40`'s median from 9.9 to 12.8 s. We kept 20 in a calm and 9 in a storm.

## After a crash

**A wrong guess.** I expected the wait to come from dead lanes that hold crew places, and built two ways to find them sooner. This is the load of
`peak-failure` for 80 s with the crash at 20 s, on 18 seeds.

| Design | p50 | p90 | p99 |
|---|---|---|---|
| A stall at 1.25 × the forecast + 1.2 s | 6.7 s | 13.1 s | 18.4 s |
| Also by a silent seat (`K_MUTE=1200`) | 6.6 s | 12.8 s | 18.9 s |
| Also booking one more for each recent stall (`K_OVER=100`) | 6.7 s | 13.1 s | 20.7 s |
| The last 100 reports urgent from 3.5 s, and 4 to spare | 6.9 s | 12.0 s | 16.7 s |
| The same with the old stall, at 2 × + 3 s | 7.4 s | 13.4 s | 20.0 s |

The tighter stall is worth 3 s, and beyond it nothing is: the slow lanes are the limit, and knowing the dead does not free them. Urgency helps by
putting their disputes before their seats. It cost `storm-40` 0.6 s of its undisputed p99, so we took a milder 75 reports from 5 s.
Letting those lanes put off the checks that faster seats would cover gained nothing (p99 18.0 s before, 17.9 and 18.8 s in two versions, not kept).

## Other things tried

- Shedding later, with 4 s of margin where there are 10, punished 664 of `overload`'s 798 where 10 s punished 701, and 13 s 686. The forecast is
  still optimistic under overload, probably because it does not foresee the checkers of runaway blocks yet to come.
- A block's units first had a say in its dispute's cost, to rank a false objection as quick at once. A producer could then get a long dispute past
  shedding by understating them. Taking that out moved `cheap-storm`'s p99 from 7.0 to 7.3 s.
- Logging no optional reports saved 4 of 616 in each dispute of `cheap-storm`. What is left there is the quorum itself.

## A late find: the slowest lanes starve

The final table showed `silent-third` with 558 of 570 punished, where it had been 570. Six seeds had not shown it. With 620 honest, every dispute needs
nearly the slowest lane, and censors leave those with many seats. The forecast then shed a third open dispute, which helped no other. I did not
separate my part in this from that of the new draws, which landed in between. Seeds 5018 to 5047, at a pace of 600 ms:

| While at most 8 disputes are open | Punished, of 570 |
|---|---|
| As before | 560 |
| None is shed, and the last 150 reports are urgent from 10 s (or from 5 s) | 567 |
| None is shed, and the last 300 from 10 s | 570 |

Not shedding was no help alone. The last row fed itself in `peak-failure`, where missed seats draw more seats: the undisputed p99 of six seeds went from 5.9
to 18 s. From 15 s it is 6.4 s, and 912 of 912 were punished on 48 seeds, so we kept that. After a rebase the table's 30 seeds gave 569 of 570.
