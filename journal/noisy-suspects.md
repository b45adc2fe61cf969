# Noisy machines were flagged as co-scalers

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: stands

**Found by** the calibration sweep at a `jitter` of 0.2 to 0.3, and in a run on real nodes, where six of seven validators had `suspected_co_scaler`.

**Cause.** There were two. Each reset of a profile was a strike, and two probes in a row over 4/3 off are a reset, which noise often brings about.
And a lane that has been outvoted for 20 s corrects its ratio (L6), which the ledger took for a ratio that does not follow from the probe.

**Fix.** A reset is a strike only after a *leap*: two probes over twice off, from a machine whose last eight were usual. Noise shows in lesser steps first. A ratio is held to its probe only within 12 s of the block's logging.
The upgrade drops old strikes.

| Honest suspects of 300, in five simulated runs of 15 minutes | `jitter` 0.2 | 0.3 | 0.5 |
|---|---|---|---|
| Leaps only | 0 | 0 | 159 |
| **And only prompt ratios** | 0 | 0 | 0 |

**Wrong guess.** We first spared the ratios of machines whose probes scatter. Those that correct their ratio log too few probes to show it, and were still flagged.

**Tests.** `noise_makes_no_honest_validator_a_suspect`, `nor_does_noise_that_has_lanes_correct_their_ratios` and `probes_that_scatter_widely_make_no_suspect`. The tests that flag liars are unchanged.

**Cost.** Protocol 4, and a byte of state for each validator. A liar can avoid the flag by small steps or late reports. That gains it little, since [the reference no longer follows a third](reference-walked-by-a-third.md).

## It came back

The second test failed again once lanes among few [met on common ground](company-among-few.md). They do that after 4 s, well within the 12 s for which a ratio was held to its probe, and by any factor.
It was no matter of wild noise alone: at `jitter` 0.12, beside two liars who hint low, four of five honest validators among seven became suspects.

A lane hints before it meets anyone, so a ratio that follows a hint is now no strike. That took the four to none. Making the lane wait out the 12 s would have cost a bare quorum its minute.
A liar can avoid this strike by hinting first, as it could by waiting. A false ratio beside a true probe never moved the reference.
