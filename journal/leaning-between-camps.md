# Forgers who copy an outlier were company for it

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `calibration` and `cartel` simulations. Forging at half the true time slashed an honest validator in 1 of 95 runs, and the cartel came within 1.06 of that in 147.
This continues [forging-third.md](forging-third.md). All figures are simulated, with 900 noisy validators. The commands are in `docs/calibration.md`.

## Causes

A temporary trace printed the front for each approval that was signed over 1.7 times off, with no proof that it was safe. It showed three ways in.

1. **A sample of 96 cannot tell an outlier from an ordinary lane.** With forgers at half the time, an ordinary lane sees about 35% of the voices far away, and one that is twice too low about 63%.
   Those are three deviations either side of a half, so counting voices stops only about 199 wild readings in 200. A run has about four. No stricter count mends that without stalling the fronts that are heavy with liars.
2. **The need fell to 1 while censors kept the honest out,** and 48 voices counted as a split though 32 were forgers.
3. **Censors made the honest look absent.** One traced front had 37 absent, 25 silent and 34 forgers, which gave a company of 14.

## Fix

- Between two camps a lane signs an estimate that is safe from both (L5). That gives it most of a `slash_factor` of 2.5, and changes no rule.
- The need holds for 20 s while half of the front has not answered, and a split takes 64 voices.
- No one in a sample counts as absent while most validators go unheard.
- A witness may not lean, so one that two-fifths contradict waits 8 s for the others' reports.

**Tests.** `crates/execution/tests/execution/camps.rs`, `forgers_beside_a_few_honest_voices_are_no_split`, and the planner's `company.rs`. All that show a mended fault were seen to fail on the old lane.

## Options

Seeds are from 5200000, and `--percent` is what the liars hint. *Tail* counts approvals signed over 1.7 and over 1.8 times off, without proof. The machine was short of CPU, so the counts are small.

| Lane | `--percent` | Runs | Tail | Worst headroom | Median wait | Late, a run of 800 |
|---|---|---|---|---|---|---|
| Before | 30 | 24 | 11, 3 | 1.05 | 17 s | 0.3 |
| | 40 | 24 | 119, 5 | 1.08 | 18 s | 0.1 |
| | 50 | 16 | 43, 4 | 1.04 | 13 s | 0.1 |
| All lean, and leaned reports are voices | 30 | 24 | 2,310, 40 | **0.97** | 28 s | 97 |
| | 50 | 16 | 322, 64 | 1.02 | 46 s | 320 |
| Lanes hint first, and the hint stays the voice; witnesses do not lean | 50 | 16 | 2, 0 | 1.42 | 21 s | 2 |
| | 30 | 11 | 984, 13 | 1.05 | 21 s | 4 |
| A lean stops 1.6× from the other camp, not 1.8×; with no room it needs 6 more company | 30 | 8 | 0, 0 | 1.55 | 20 s | 0.3 |
| | 37 | 8 | 0, 0 | 1.42 | 27 s | 23 |
| **With no room, only its need stops falling** | 30 | 8 | 3, 0 | No dispute | 21 s | 1.5 |
| | 37 | 8 | 1, 0 | 1.60 | 24 s | 9 |

The attack opens a dispute only beside an approval that is 1.75 times off. The old lane gave it 40 in those 64 runs, and the last row 1 in 16.

## What I had wrong

- **A lean feeds on itself.** Leaned reports became voices, so the honest camp seemed to lie at 0.8 of the time, and outliers found ample company there.
- **Leaning witnesses would hand liars a lever.** They could hint high once a victim had signed, and draw the honest median 1.3 times away from it. I saw that by argument, before any run. It is also why networks of under 384 do not lean.
- **Far-apart camps are a mirror.** A lane at 0.7 of the time beside forgers at 0.3 looks just like an outlier at 0.45. Leaning to the middle moved hundreds of ordinary lanes toward danger, to save one.
- An unbounded ratio made 76 honest suspects a run (C6). The lean now stays within the 1.45× that a bias may take.
- Weighting silence threefold where many are absent closed the third way in, but made blocks wait 69 s in place of 45 with a third really down and data withheld.
- Keeping hints as voices in every front cost a backlog 3 s on average, and 27 s on one seed. They now stay only where there are camps.

## Why not a wider `slash_factor`

A checker objects at `overrun`, 3 s, and blocks of 4 s must never pass, so that cannot rise. A false objection there is slashed only if `high × slash_factor` is under 3 s, and a silent third makes `high` the largest honest estimate.
At 2.5 that is 1.2 s, which the largest of 600 noisy readings of a 0.8 s block usually passes. Good blocks would then be rejected with no one slashed. This is by arithmetic, and was not run.
Earlier prototypes also let 57 of `storm-40`'s 1,176 bad blocks' backers escape at 2.5.

## Cost

A lean takes one more round, since the hint must be logged first. On loaded lanes the planner takes that wait for lateness and asks more validators: 76,000 approvals a run in place of 65,000.
So liars who hint where most lanes lean make about 1% of blocks late, by up to 27 s, against 0.01% before. Taking a report's voice from its time and the ledger's ratio would save that round. It was not tried.

The wider hold left `a_minutes_backlog_keeps_its_minute_on_heights_of_two_seconds` no slack, so a lane now puts off its test block while many others agree closely. That scenario is still marginal: one of four further seeds took 61 s.

## What is left

Witnesses have no lean, and forgers who attack from the first block still get about one approval a run signed over 1.9 times under the true time, against seven before. Forged lengths lower the honest median in those runs too, and none was slashed.
Networks of 18 to 383 validators rest on their margin alone. The lane as it stands has had only 27 runs, none with a slash.
[Witnesses now lean too](witnesses-lean.md).

Two further changes were first held back, since each made one seed of `late_blocks.rs` late by 1 to 5 s. Those scenarios had no slack, so any change picked other seeds, and [one now has](unable-against-a-margin.md). Both are in:

- Waiting 6 s before a camp counts as harmless. One traced witness signed at 0.49 of the true time on 67 voices, of which most were forgers'. With the wait, 6 runs had one approval over 1.9 times off, against 12 in 14.
- No extra 20 s for a split in which 48 voices agree and hardly any are far.
