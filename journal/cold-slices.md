# Test machines that woke on cold caches

Date: 2027-01-08 · Kind: decision · Crate: testnet · Status: stands

## The problem

[The first run of the target on many machines](the-target-on-machines.md) showed two faults on the `memory` workload. At `--cpu-share 0.001`, estimates were 1.5 times the truth and
205 good blocks were rejected, which breaks P7. At 0.005 the estimates were true, but a block held its lane 1.6 times as long as planned. We had to know whether a real node could do the same.

## Finding the cause

One quiet host had not shown the rejections. It took 21 validators of ten lanes on two cores, beside other work, with blocks near the limit. Estimates were then 1.39 times the truth, and two of 50 good blocks were rejected.

The example `cold_slices` has only the product's stopwatch and the workload. These are its medians of reading ÷ truth, on two cores that 160 resting lanes in 16 processes share:

| Share | A slice's CPU | Reading ÷ truth |
|---|---|---|
| 0.001 | 0.2 ms | 1.38 to 1.45 |
| 0.005 | 1 ms | 1.03 to 1.07 |
| 1, six lanes beside those 160 | 20 ms | 0.89 to 0.94, from 16 blocks |
| 1, on a core without them | 20 ms | 0.97 |

So each slice has a fixed cost of 60 to 80 µs, which the share multiplies. Our explanation is that a lane with a share sleeps after each slice, and wakes to find that others have used its caches. Its block is then always timed cold,
while a probe goes by the quickest of three calls in a row. We did not count cache misses. But a test of the same counted steps without the sleeps stayed within 15% of the truth.

`lattice node` has no share, and its lanes never sleep within a run. The same cost would be 0.4% of its slice, so the fault was the harness's alone.

There was a second fault. The supervisor measured its host twice: once to size the blocks, and once for the reference. Whatever differed between the two went into every estimate.
That is our only explanation for one run at 0.005, on a busy host, whose estimates were 1.40 times the truth.

## Options

| Option | Why or why not |
|---|---|
| Refuse shares below 0.005 | It hides the rejections, and leaves the 1.6 |
| Size blocks by cold slices | The price of a cold step depends on the host and its load, and hosts differ up to twofold. Not built |
| Warm the caches before each slice, untimed | At 0.001 that would burn more than the block does. Not built |
| Follow the mean price of a step, and keep its short-term noise | That noise comes mostly from the sleeps, which no real lane has. Not built |
| **Take steps until the CPU clock shows their price** | Chosen below a share of 1 |

A block still runs its own steps and gives its result, and burns its whole share of CPU. The lane still sees only its clock, and units still do not foretell time.
**What is lost** is the host's own timing noise in runs below a share of 1. They now have only the scenario's `jitter`, `affinity` and `probe_bias`. At a share of 1 the steps are counted as before, and one measurement sizes both blocks and the reference.

## What it changed

The 21 validators on two cores, one run each. The simulator gives 1.07 for this seed, and a p99 of 4.5 s.

| Share | Estimates ÷ truth | Undisputed p99 | P7 |
|---|---|---|---|
| 0.001 | 1.39 → 1.06 | 4.8 s after | Broken → held |
| 0.005 | 1.40 → 1.06 | 14.5 → 5.0 s | Held |

A second change lets a lane make up for a late wake. Its next slice counts from when the last should have ended, but never from before its agenda came, and by at most 200 ms. We did not measure that alone.
With both, on a quiet 32-core host at a share of 0.01, these are the medians of three runs of 900 validators:

| | Undisputed p50, p99 | Longest disputed | Estimates ÷ truth | Protocol cores |
|---|---|---|---|---|
| `realistic` for 40 s, before | 3.0, 4.9 s | 7.0 s | 1.04 | 22.2 |
| After | 2.0, 3.6 s | 5.5 s | 1.02 | 22.9 |
| `wan-900` for 30 s, which is `chain`, before | 2.2, 3.4 s | 4.1 s | 1.12 | 22.9 |
| After | 2.1, 3.7 s | 4.5 s | 1.04 | 23.1 |

**The gain on `realistic` is the harness's, and no node is faster for it.** So waits on the `memory` workload cannot be compared with those that 0.4.0 published.
[This patch](cold-slices-on-0.4.0.patch) gives 0.4.0 the same test machines, for a fair comparison.

## Wrong guesses

- We had guessed a fixed cost for each run. It is for each slice.
- The first version paid for reading the clocks on top of the steps, which made blocks a fifth too long at 0.001. Now a call starts from where the last was due to end.
- That rule also let a probe's first call pay for the untimed gap before it, so probes could read a quarter short. The new test caught it in about half of its runs.
