# What a silent checker weighs

Date: 2027-01-05 · Kind: bug · Crate: testnet · Status: replaced

Leaving the absent out of draws raises a third's share of the pool to as much as a half. A margin of 30
with equal weights then fails about 4% of the time, so silence must weigh more as the pool shrinks.

These are worked figures, not runs. The worst moment for good blocks is just after 300 of 900 crash, when
some are marked absent and the rest still get seats. A seat then gains `r − (1 − r) w` toward the margin,
where `r` is the share of the pool that answers.

| Absent so far | `r` | Whole weights: `w`, seats needed | Sixteenths: `w`, seats needed |
|---|---|---|---|
| 0 | 0.67 | 1, 90 | 1, 90 |
| 46 | 0.70 | 2, 279 | 1.06, 78 |
| 150 | 0.80 | 2, 75 | 1.44, 59 |
| 225 | 0.89 | 2, 45 | 1.94, 45 |

My first plan was a table of whole weights, since it needs no logarithms. Its step from 1 to 2 comes when
few are absent and many are silent, and would draw a third of the network for every block just when lanes
are scarcest. Calibration needs a fixed-point logarithm anyway, so the ledger solves for the least weight
in sixteenths. That is 3.31 with a third absent, where the starting design had 4.

The bound treats draws as independent, and they are not. Rather than argue that drawing without replacement
only helps, a test sums the exact chance over all orders for 100, 900 and 2,000 validators. At 900 it is
1.7 × 10^−9 with a third absent, against a bound of 6.5 × 10^−9.

## A benched checker's seat

The starting design lets a benched validator's open seats lapse. A lapsed seat is silent, so every benching
would hold up the good blocks that validator was checking by a round of further draws. Counting its report
without letting it start a dispute is worse: a block would be accepted over a counted, unslashed objection,
which P3 forbids. So its objection is refused until the block is disputed, and its approval counts. The
bound already assumes that every faulty seat approves.
