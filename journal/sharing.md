# Sharing the work of disputes

Date: 2027-01-05 · Kind: decision · Crate: ledger · Status: stands

## The problem

With the plain rules the simulator punished 1 of 117 runaway blocks in `storm` and 14 of 19 bad blocks in `steady`.
900 processes then gave 1 of 117 and 12 of 19 ([baseline.md](baseline.md)). Every lane ran the oldest dispute for
12 s, and the slower ones never finished anything before its window ended.

## Options

Commit `2549fe6` has every option behind a `K_*` environment switch. These figures are from `lattice sim` there,
seeds 1 to 3, with `K_SB=2 K_SC=4 K_HOLD=2` and the switch named. Waits are the worst seed's p99.

| Design | `steady` wait | `storm` punished, wait | `overload` punished a minute |
|---|---|---|---|
| Stop at 2.5 s, oldest first (`K_SHARE=0 K_HURRY=0`) | 7.0 s | 266 of 351, 35 s | not run |
| Stop at 2 s under a backlog, oldest first (`K_SHARE=0`) | 6.0 s | 317 of 351, 35 s | 23.5 to 25.5 |
| Crews, always 2.5 s (`K_HURRY=0`) | 6.0 s | 351, 15 s | 20.5 to 26.5 |
| Crews, 2 s, nothing shed (`K_SHED=0`) | not run | not run | 24 to 25.5 |
| Crews, 2 s, shed if forecast to end within 2 s of the deadline (`K_MARGIN=2`) | not run | not run | 35 to 36 |
| The same, 5 s | 6.0 s | 351, 10 s | 35 to 39 |
| **The same, 10 s** (`K_MARGIN=10`) | not run | not run | **40.5 to 42** |

The `overload` rate counts blocks submitted during the two minutes of overload, some of which are punished after it.
It is above the sustained rate.

Sharing makes no difference to `steady`, where lanes are mostly idle. We had expected it to decide the p99 there.
In `storm` it is the difference between all and 90%.

Admitting fewer disputes punished more, so the forecast must be optimistic under overload. It takes routine work as a
fixed share of each lane and knows nothing of checkers tied up by runaway blocks.

The number booked beyond the quorum hardly matters: with 0, 20 and 60 the `storm` wait was 13, 10 and 11 s, and
`overload` punished 37 to 38.5, 35 to 39 and 37.5 to 38 a minute. We kept 20.

## Idle lanes that join

Every logged report costs every node a signature check, and with real processes that is the next limit. Holding idle
lanes back for the first 5 s while another dispute is open (`K_HOLD=2` against `K_HOLD=0`, one seed, two minutes of each
scenario) cut the reports in a dispute from 720 to 637 in `cheap-storm` and from 640 to 625 in `storm`. The p99 wait
went from 5 to 5.5 s in the first and from 10 to 8.5 s in the second.

## Exactly a quorum up

In `third-down` the slowest lane is needed for every dispute, just when the draws that replace the dead give it the
most routine work. With routine duties always first (`K_URGENT=0`) the wait reached 35 s and one dispute in 69 had no
quorum. Letting the last 45 reports of an ageing dispute go before routine duties gave 27.5 s and none.

## What we did not build

The plan could be worked out afresh in each height, with no state. The ledger cannot see a lane's progress, so we
expected crews to change under running lanes and waste it. Bookings are therefore kept, and only added to.
