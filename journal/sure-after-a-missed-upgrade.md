# A lane was sure of itself after an upgrade that it had missed

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `cartel` simulation at `--percent 37`, which no earlier sweep had used at length. At a `slash_factor` of 2 it slashed an honest validator in seeds 5 and 16 of the first 36.
Seed 16's approval was 2.22 times under the honest median, so [the wider default](slack-for-the-honest.md) would not have been enough.

**Cause.** Both lanes signed at once beside liars alone, whose margins were 7 and 12. Their doubts were 3.3 and 5.9, so they needed only 6. Both signed during the upgrades, with learned biases of 0.12 and 0.29 that lowered their estimates.
We take those biases to have been stale, since the probe and the test block can both miss an upgrade, but the trace did not show the machines' history. Doubt counted only the errors that a lane had seen.

**Fix.** With over 96 validators, doubt also allows for a missed change, in one reading of about 400. The learned bias then adds to a new machine's error. By that formula both lanes need more than the liars had.

**Gain.** Slashes are too rare to count, so a trace noted each wild first reading in 37 runs, and we summed the chances that liars have the margin which it needs.

| Readings under this share of the true time | Count | Sum before | Sum after |
|---|---|---|---|
| 0.58 | 883 | 0.90 | 0.31 |
| 0.54 | 217 | 0.13 | 0.05 |
| 0.5 | 49 | 0.013 | 0.010 |
| 0.47 | 17 | 0.004 | 0.004 |

That is a small gain, but the sample held no far-off reading of a lane that was sure of itself, and both slashes were such. The sums also foretell far fewer slashes than two in 36 runs, which we cannot explain.

**Cost.** At `--percent 37`, 1.2% of blocks are late in place of 0.9%, over 23 and 40 runs.

**Not done.** Networks of 18 to 96 validators keep the old doubt. The attack was not run on them, and the change moved a test of exact counts among 60.

**Test.** `a_lane_that_corrects_for_a_large_bias_needs_more_company`.
