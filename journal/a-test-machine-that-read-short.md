# A test machine that read short

Date: 2027-01-10 · Kind: bug · Crate: testnet · Status: stands

**Found by** CI. `blocks_of_both_workloads_take_their_planned_time_at_any_share` failed in about a fifth of its runs, on an idle host too. At a CPU share of 0.001 it read a block of 2 s as 1.84 s, where it demands 1.85.

**The cause.** Below a share of 1, a test machine [takes steps until the CPU clock shows their price](cold-slices.md). Each call overshoots by about the cost of reading that clock, and the next call is shorter by as much, so that a block burns no more than its price.
At 0.001 a call takes 12 µs, and the overshoot varies by some tenths of a microsecond. So calls scattered to both sides of their price. But the stopwatch takes the quickest quarter of a slice for the machine's speed, since real noise only adds time. It discounted all the rest.
The block's time and its CPU were right, at 2.02 to 2.09 s. A real node repays nothing, so the fault was the test machine's alone.

**The mend.** The clock that a test machine is timed by no longer shows the gap that its next call will pay for. The call's start already went by that rule, so one function now serves both. The test is unchanged.

These are estimates of a block of 2 s. Each range covers three medians of 41 runs, taken alternately on a full host with a copy of the machine's code.

| Workload | Share | Before | After |
|---|---|---|---|
| `chain` | 0.001 | 1.84 to 1.90 | 1.95 to 1.97 |
| `chain` | 0.005 | 1.92 to 1.95 | 1.95 to 1.97 |
| `chain` | 0.02 | 1.97 | 1.96 to 1.97 |
| `memory` | 0.001 | 1.96 | 1.97 to 1.98 |
| `memory` | 0.005 | 1.95 | 1.97 |
| `memory` | 0.02 | 1.97 | 1.95 to 1.98 |

The 1.5% that is left fits a probe that includes the reading of the clock, once in each 37 µs. We did not test that. Lanes are held as long as before, so waits can still be compared with those of 0.6.0.

**What we did not do.** Without the repayment all noise would add time, but blocks would burn a fifth too much at 0.001, as the first version did.

**A wrong guess.** We first blamed the `memory` workload, whose block has only 500 reads at that share and is rounded down to whole units of up to 32. The test's block loses none by that, and it was `chain` that failed.
