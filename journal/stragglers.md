# When to stop waiting for reports

Date: 2027-01-05 · Kind: decision · Crate: ledger · Status: stands

## Stragglers against liars caught

Once no missing report can change what happens to a backer or objector, waiting longer only catches witnesses who
lie. We had 60 validators triple their times, and one good block falsely disputed in each of 12 seeds. The wait is
`K_STRAG` at commit `2549fe6`; the last column is `steady`, worst p99 of seeds 1 to 3.

| Wait | Reports counted | Liars slashed, of 720 | That dispute, mean | `steady` |
|---|---|---|---|---|
| 0 | 825 | 530 | 1.0 s | 5.5 s |
| 0.5 s | 879 | 590 | 1.5 s | not run |
| **1 s** | 892 | 604 | 2.0 s | 6.0 s |
| 2 s | 898 | 608 | 2.8 s | not run |
| 3 s | not run | not run | not run | 8.0 s |
| 5 s | 900 | 608 | 3.5 s | not run |

One second catches 99% of those whom waiting for everyone catches. A liar who misses the close has changed nothing.

At first every dispute had that second. On ten new seeds the worst `steady` wait was then 7.5 s, for a runaway block
that two invalid ones overtook. It had 625 reports: idle lanes are held back while other disputes are open, so there
was hardly anyone to wait for. Now only a lone dispute waits, and any second dispute makes the lanes hurry. The same
seeds' worst is 6.5 s.

## A third that is down

With exactly 600 up, the backers are among them, so a runaway block has fewer than 600 reports against it. The missing
300 could always change that, and every dispute lasted its whole window: 35 s in `third-down` (`K_GIVEUP=0`).

A shorter window would have cost every storm its buffer. We stop counting some validators as missing after two-thirds
of the window, and tried two tests for which.

| Not waited for | `third-down`, worst p99 | `silent-third`, punished |
|---|---|---|
| Lanes that missed a forecast badly (commit `83688fa`) | 29.5 s | 189 of 190 |
| **Validators that have answered nothing for half a window** | 26.5 s | 190 of 190 |

Both rows are seeds 101 to 110; the second also punished 570 of 570 on seeds 111 to 140. The first test was wrong in both directions. A dead lane misses a forecast only after it
has been booked, which could take until the window was nearly over. And censoring leaders make honest lanes miss
theirs: one dispute closed at 24.5 s with 609 reports while honest ones were still to come, and its backers escaped.

What is left: leaders who censor the same honest validators for 17.5 s on end can still close a dispute without them,
where it took 35 s before. The block is then rejected as `inconclusive`; no one is wrongly slashed.

## Protocol 2: how long to wait for the dead

Until a block is 40 s old, its dispute waits for any report that could save it, so this wait decides only slashes. With
exactly 600 up, no one can be slashed unless some of the dead return. Disputes also open about 5 s sooner, so the old
two-thirds of a window ended sooner too. Bad blocks punished, on 10 seeds of `third-down` and 100 of `small-third-down`:

| Give up on the silent | `third-down` | `small-third-down` | `third-down`'s p99 from submission, four seeds |
|---|---|---|---|
| Protocol 1 | 137 | 251 | not run |
| Two-thirds of the window, or at a block age of 30 s | 135 | 231 | not run |
| 6 s after the opening, if silent for 12 s (commit `488fda4`) | 124 | 137 | 19 to 29 s |
| **When the block is 34 s old** | 141 | 254 | 35 to 37 s |

Giving up early takes 6 to 16 s off the wait with a third down, and the backers are benched either way. We kept the wait, because
punishing no fewer liars than before comes first. Without the stragglers' second, `mixed` took 8.9 s where it takes 9.6 s, on six seeds.

## Protocol 2: the second only where it can catch someone

The second is 1.35 s once rounded up to heights, and it came on top of the longest disputes, where it catches no one: a lane that stops at the
depth cannot lie by a factor, and those who cover for a block answer at once. `K_STRAG` at commit `14a7928`, at a pace of 450 ms. The slashes
are of 24 seeds in which some validators triple their times and false objectors strike twice a minute; the objectors are included.

| Wait | Slashes, 60 liars | 2 liars | `mixed`, pooled p99 of 12 seeds | Reports a second |
|---|---|---|---|---|
| Never (0) | 441 | 42 | 6.3 s | 300 |
| Always (1) | 1,299 | 66 | 7.5 s | 313 |
| If a witness is beyond the factor of the median (2) | 1,299 | 59 | 6.3 s | 300 |
| **That, or if most have run the block to its end (3)** | 1,299 | 66 | 6.4 s | 303 |

A sign alone misses a few slow liars. The last row loses none, and its wait falls only on short blocks. What it gives up is a liar who calls
an overlong or invalid block good, is the only one to, and reports after the quorum, when it can change nothing.
