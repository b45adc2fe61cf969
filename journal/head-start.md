# Starting before the dispute opens

Date: 2027-01-05 · Kind: decision · Crate: planner · Status: stands

## The problem

In `steady` with 900 processes, disputes over runaway blocks took 4 to 7.2 s and all others 2 to 2.5 s. So the p99 was
one thing: the 620th fastest lane running 2.5 s of a block. Yet such a dispute opens only when a checker reaches its
timeout, 6 to 8 s after the submission, and until then nine lanes in ten are idle. The log shows 34 silent checkers
from about 2 s after their draw.

## The options

Commit `c8d525b` has them all behind `K_*` variables. `lattice sim`, with `K_KEEP=3 K_T1=1800 K_P1=40 K_P2=40 K_MAX=8`
and the switch named; `steady` for an hour on seeds 1 to 6 (1,614 disputes), `storm` on seeds 1 to 8. Each figure is
the mean of the seeds' p99, from the dispute's opening / from the submission.

| Design | `steady` | `storm` |
|---|---|---|
| Wait for the dispute (`K_MAX=0 K_KEEP=0`) | 6.3 / 16.1 s | 8.8 / 24.9 s |
| Open the dispute at the silence (the same, and `K_OPEN=1`) | 6.4 / **9.8** | 10.9 / **14.2** |
| Head start, oldest suspect first (`K_ROT=0`) | 4.1 / 12.5 | 7.8 / 20.5 |
| Head start, lanes dealt out among neighbouring suspects (`K_ROT=1`) | 3.4 / 12.4 | 7.7 / 20.0 |
| **Head start, each lane's order by a hash** (`K_JITTER=5000 K_ALL=1`) | **3.5** / 12.1 | 7.9 / 20.2 |

**Opening early is the real rival**, and it is better from the submission, by 2.3 s and by 6 s in a storm. It lost for
three reasons. It does nothing for the wait that we are asked to shorten. A wrong guess costs 900 signed reports and
can end in `no-quorum`, which rejects a good block, where a wrong head start costs idle time. And it changes the ledger,
so stored journals would replay differently and every node would have to upgrade at once. The head start only reads the
ledger: 15 released and 15 new nodes ran `small-chaos` together. If the protocol gets a second version, opening on
silence once the head starts are done should get most of both gains. We did not build that.

The hash ties with dealing out and needs no list of suspects, so it stayed.

## Wrong guesses

- **I expected the p99 to fall with the median.** The median went from 4.6 to 2.0 s at once, but the p99 only from 6.1
  to 4.5 s. Every slow case was two runaway blocks within about a second. All lanes took the older first, so it had 900
  readings and the other too few. Dividing the lanes fixed that.
- **Stopping head starts at the hurried depth** when two are suspect helped less than dividing (4.2 to 3.7 s,
  against 3.4), and hurt `storm`. We dropped it without measuring the two together.
- **A cap of 4 on suspects and disputes**, copied from B5, lost the gain in `storm` (25.2 s from the submission, against
  21.3 at 8 and 20.0 with none). With none, `overload`'s p99 rose from 27 to 30 s, and censors in `silent-third` made
  lanes run good blocks: 16% more executions, against 11% at 8.
- **Lanes outside a crew first lost their head start** when the dispute opened, since it gave them no duty: 4.7 against
  4.2 s. Asking all of them gave 4.6 s. Now only those that have begun go on.

The threshold hardly matters: a quarter, two-fifths and half of the checkers gave the same `steady` and `storm`.
Waiting 3 s instead of 1.9 s raised the median from 2.0 to 2.6 s.

## What it must not break

A checker's report is suspect if it claims more time than has passed since the draw (C6). Further checkers are drawn
while a block is silent, so one that reported from its head start would be struck, and in a storm all would be
suspected. Changing C6 would change the ledger. Such a lane begins again instead, which costs 16 head starts in 900.

The reading is sealed with the probe of its own moment, not one taken at the opening. A review found that failed
head starts used up the dispute's four attempts; they no longer do.

## Real processes

[performance.md](../docs/performance.md) has the figures. The price is that a routine check can wait up to 200 ms
for a slice to end. Together with the finer slices of [timing-noise.md](timing-noise.md), the undisputed p99 rose by
0.01 to 0.47 s in three alternating runs.

## Protocol 2: from the backing, with a crew

Disputes now open early, so the head start decides the wait from submission. It began 1.35 s after the draw, and every lane chose its own order.
A head start is now planned like a dispute ([forecast.md](forecast.md)), so two blocks at once get the same split of lanes as two disputes.
Commit `14a7928`, `mixed`, seeds 100 to 111, pooled, at a pace of 450 ms:

| Starts | p50 | p99 | Busy lanes |
|---|---|---|---|
| After `back_limit` + 0.25 s of silence (`K_UNITS=0 K_LATE=100`) | 5.3 s | 8.0 s | 190 |
| Also once a fifth of the checkers are late by the backers' claim, and none has answered (`K_UNITS=0`) | 4.9 s | 7.7 s | 193 |
| **Also at the backing, if the block's units foretell an overlong run** | 4.1 s | 6.4 s | 194 |
| The same, without lanes outside the crew (`K_ESPARE=0`) | 4.4 s | 6.5 s | 178 |

The test workloads' units are truthful, which flatters the third row. A producer that hides a block's length gets the second. Starting when the
block is logged would save another height, but a producer could then make every lane run its block without the help of any lying backer.
