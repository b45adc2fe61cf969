# Sampling the speed by the clock

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

**The problem.** On a machine whose speed changes severalfold every 1 to 30 ms, [0.6.0 misread blocks both ways](speeds-that-flicker.md): up to 73 of 200 good
blocks and 3 of 200 overlong ones. Each earlier fix had added a filter, and moved the error.

**The mechanism.** A block's work is the integral of the speed over its time. Any sample of the speed at moments that ignore the speed estimates that without
bias. 0.6.0 broke this three times. Slices ended after a number of units, and most units are done in quick spells. A probe was a number of calls, with the same
fault. And probe and block went through different filters.

**The design.** A sample is due at a drawn moment of the CPU clock. It warms the probe for a set *time*, and counts its calls in a set *time*. Each stretch of
the block counts at the speed of the sample after it, and the stretches are added up. Real lanes no longer use the timesheet, medians, paces, fuel or a discount.

## The alternative: ticks

A prototype had put a loop that touches no memory after each millisecond of the block. On a virtual clock it read 0.97 to 1.19 of the truth, which is tighter
than this design. I did not finish it. Its virtual tests used the executor's probe in place of the tick. A tick cannot feel slow memory, so it failed the
real-clock test of throttling at times. And it still needs the executor's probe, at a cost of 1.25 to 1.75 times a short block's CPU. Those figures are its author's.

## The steps

A virtual machine is five times slower for 10 to 90% of each period, at periods of 0.1 to 300 ms. The table has the worst multiples of the truth over all drawn
profiles. Those were 24,000 in the first row, 3,600 in the next three, and 5,000 at a whole core in the last two.

| Step | 0.8 s, at most | 4 s, at least | What it showed |
|---|---|---|---|
| Windows, the mean of the samples on both sides, and the old discount on steady runs | 1.51 | 0.54 | Means of 0.84 to 1.02 |
| Only the sample after a stretch, and no discount | 1.58 | 0.78 | Means of 0.99 to 1.04. Two old tests still failed |
| Closer samples, and a drawn time of warming | 1.36 | 0.82 | All old tests pass. Short blocks cost 1.12 |
| 40 calls of warming for 30, and gaps of 32 ms for 20 | 1.47 | 0.78 | A virtual block that wipes the caches read 0.84 |
| Warming by the slowest recent calls | 1.39 | 0.81 | That block reads 0.96 or more |
| **Gaps of 48 ms, and flicker only on a jump above the mean speed** | 1.39 | 0.81 | Short blocks cost 1.08 |

A reading is wrong beyond 1.75 or 0.75.

My wrong guesses:

- I expected the mean of two samples to beat one. But a quick sample shortens the gap after it, so it counted for less than a slow one. That explanation is by
  reasoning: I removed the discount in the same step.
- I wanted to keep the discount. A window counts short interrupts already, so a discount takes them out twice.
- I set the time of warming by the *mean* call. Cold calls are dear, so too few fit, and a block that wipes only now and then would keep the mean low.
- Any jump of the probe first meant flicker. One interrupt in a window then bought 2 s of close samples, and one series of short blocks cost 1.59.

## On real hardware

The example `misreading`, in the dev profile, on a shared Xeon with about 50 busy threads on 32 cores. Old and new ran alternately, three times each. A cell has
the range of the three medians, and in brackets the worst single block. Cost is all CPU time over that of the block's own calls.

| 15 blocks of 0.15 s | 0.6.0 reads | Now | 0.6.0 costs | Now |
|---|---|---|---|---|
| `chain` | 0.96 to 0.97 (0.95) | 1.00 to 1.01 (0.80) | 1.02 (1.06) | 1.08 (1.11) |
| `memory` | 0.93 to 0.95 (0.83) | 0.99 to 1.02 (0.90) | 1.08 to 1.12 (1.20) | 1.17 to 1.19 (1.29) |
| Wipes the caches, and the probe reads the same places | 1.05 to 1.10 (0.96) | 1.09 to 1.12 (0.79) | 1.04 (1.09) | 1.08 to 1.10 (1.22) |
| The same, and the probe moves on | 0.90 to 1.02 (0.54) | 1.05 to 1.18 (0.76) | 2.05 to 2.19 (2.37) | 1.51 to 1.87 (2.35) |

So a steady lane pays 4 to 10% more CPU. A short block has only four samples, and single readings scatter more than they did.

For real flicker, a preloaded timer signal took 78% of each step, for 70% of each period. That slows all code in the thread, by 2.2 to 2.8 times on average. The
cells have the least and the most of nine blocks of 0.8 s.

| Period, step | `chain`, 0.6.0 | Now | `memory`, 0.6.0 | Now |
|---|---|---|---|---|
| 9 ms, 0.2 ms | 1.03 to 1.16 | 0.65 to 1.10 | 1.27 to 1.72 | 0.84 to 1.21 |
| 21 ms, 0.2 ms | 1.02 to 1.44 | 0.87 to 1.16 | 1.30 to 1.85 | 0.92 to 1.22 |
| 20 ms, 4 ms | 1.92 to 2.04 | 0.83 to 1.06 | 2.85 to 3.36 | 0.70 to 1.30 |

The low readings of 0.65 and 0.70 are of good blocks, where they do no harm, and I did not trace them. Twenty blocks of 4 s, in the first two rows' flicker, read
0.92 to 1.09. Under flicker a block costs 1.4 to 1.7 times its own CPU, against 1.05 to 3.4 before.

## What is left

- The error is statistical. The margin for a block of 4 s is thinnest on a machine that is five times slower for nine tenths of the time: if no sample met a quick
  spell, it would read 0.71. Such a reading is one machine's vote.
- Old networks pinned their reference with a filtered probe. A noisy probe now reads somewhat longer, and a block has lost its discount. I did not measure the sum.
- The simulator and shares under a tenth keep the timesheet, since one interrupt can outlast their blocks. So `timesheet.rs`, `noise.rs` and `fuel` remain for them.

## Stalls of the host

A tester (a model that wrote none of the code) then had good blocks of one unit rejected as `unavailable`, with no fault: lanes passed, since their ratio was over 10.
We printed 2,000 samples on that virtual machine. Nine in ten were within 1.2 of the median, and one in a hundred was over 54 times it, sometimes three in a row. Its CPU
clock counts the 15 to 80 ms in which the host runs another guest. A short block has one sample, and the gauge took that for new hardware.

The same stalls explain the short readings above, of 0.79 and 0.80: one of a block's four stretches counted for nothing. We had blamed the wiped caches. Such samples
also make up for nothing, as they do in flicker, since a sample that falls due during a long stall is only taken after it.

| Change | What it gains alone |
|---|---|
| The gauge follows no slower a probe than the lane's mean speed | No ratio leaves its range, even with ten stalls in a row |
| A sample that is 1.25 times slower than that is taken again until two agree, but only one in six, and none in flicker | With virtual stalls, the least of 200 blocks of 0.15 s reads over 0.96 of the truth, against 0.44 |

One retake was not enough: a stall that covers only part of the second window passed for a speed, and a block read 0.81. Unlimited retakes would drop the slow spells of a
real flicker. With the limit, the table of 5,000 flickering profiles stays on the right side of both limits, though a block of 0.8 s read up to 1.65 of the truth, against 1.39,
and one of 4 s at least 0.85, against 0.81. That table was taken with the first kind of retake.

On four real nodes with the old and the new program side by side, 590 blocks each had 16 passes for the ratio before and none after. The largest logged ratio fell from 4.2 to 1.7.
On that host `misreading` cannot show the worst block, since its own truth meets the same stalls: `chain` read at least 0.70 to 0.91 in three runs before, and 0.89 to 0.95 after. The block that wipes the caches read at least 0.31 to 0.74, and then 0.78 to 0.88.

A stall inside a block's own calls still counts as its time. So a reading errs long, which is one machine's vote.

## The cache wipers on an idle host

The figures above came from busy hosts, so we ran `misreading 150 15` on an idle virtual AMD EPYC, with release builds of 0.6.0 and of 0.7.0 in turn. Each ran three times, as three copies side by side. A cell has the range of the nine medians, and
the least of the 135 blocks in brackets.

| Block of 0.15 s | 0.6.0 reads | 0.7.0 reads | 0.6.0 costs | 0.7.0 costs |
|---|---|---|---|---|
| `chain` | 0.97 to 0.98 (0.96) | 0.99 to 1.00 (0.91) | 1.02 | 1.06 |
| `memory` | 0.93 to 0.98 (0.84) | 0.99 to 1.03 (0.91) | 1.08 to 1.12 | 1.16 to 1.20 |
| Wipes the caches, and the probe reads the same places | 0.76 to 0.88 (0.71) | 0.79 to 1.05 (0.58) | 1.03 to 1.04 | 1.09 to 1.18 |
| The same, and the probe moves on | 0.69 to 0.83 (0.50) | 0.70 to 0.84 (0.44) | 1.13 to 1.80 | 1.28 to 1.83 |

So no median is shorter than under 0.6.0, and **the worst single wiper is**, in both rows. A short block has four samples, and single readings scatter more both ways: the longest wiper read 1.98, against 1.48. We had put the earlier 0.79 down to stalls of the host, and that
was at most a part of it. On this processor both releases read a wiper a fifth short, which the Xeon did not show. The copies share a last-level cache, and we did not run one alone, or blocks of 4 s, where a short reading would matter.
