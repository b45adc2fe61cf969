# A forging third could still get an honest validator slashed

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** the `calibration` and `cartel` simulations. This continues [witnesses-lean.md](witnesses-lean.md). All figures are simulated, with 900 noisy validators. The commands are in `docs/calibration.md`.

## Causes

A temporary trace printed the front at each step of a lane.

| Seed | What the lane saw | Cause |
|---|---|---|
| `forge ×0.5`, 8410062: slashed at 374 ms of 770 | 25 forgers at 385 ms, 34 honest voices around 700, and 15 liars at 1,231 | It looked only at the outermost fifth, found that too far to lean to, and stayed put. The liars beyond the honest camp hid it |
| The cartel, 8502035: benched at 168 ms of 306 | It read 219 ms. 23 liars hinted 100 ms, and censors let 12 honest voices through | It leaned toward the liars. The fifth that should have held it back reached only to the low end of the honest. The bench takes no stake, so no promise broke |
| The cartel at `--percent 37`, 5: slashed at 215 ms of 446 | 28 liars at 159 ms, seven of them at the head of the order, and no one else | The lane was sure of itself, and needed a margin of 6. That has [its own entry](sure-after-a-missed-upgrade.md) |

The last was new, and came in the first eight seeds of an attack that had not been swept. Seeds 8400525 and 8400529 still slash no one.

## Fix

- A lane leans to the outermost camp that is within its reach, and stays near the median of the voices that are not in that camp.
- The default `slash_factor` is 2.2, and lanes still aim at 2 (`crates/execution/src/aim.rs`).

## Options

The *tail* counts honest approvals that were signed with no proof of safety, and lie over 1.7, 1.8, 1.9 and 2 times from the honest median. Each row is 40 or 41 seeds of `forge ×0.5` from 8420000, with or without 8410062.

| Lane | Tail | Slashes in 8410062 |
|---|---|---|
| Before | 329, 34, 4, 1 | 1 |
| **A camp within reach** | 324, 33, 3, 0 | 0 |
| A wait does not lower the need of a lane that most voices contradict | 421, 42, 5, 0 | 0 |
| The first, and no such lane signs once 64 have spoken | 385, 32, 2, 0 | |
| The first two, and a second run in a contested front | 410, 41, 2, 0 | |
| The first, and a second run for any lane in great doubt | 400, 38, 3, 0 | |

I expected the stricter rules to cut the tail, and none did. What is left is fronts in which liars are 40 of 96, and lucky orders. But the tail falls about eightfold with each tenth, so a factor of 2.2 should mean some 60 times fewer slashes in this attack.

| `slash_factor` | `storm-40`, 588 bad blocks: backers who escape | Its disputed p99 | Good blocks lost to an objection at `overrun` |
|---|---|---|---|
| 2 | 0 | 24.7 s | 0 of 181 |
| 2.1 | 0 | 27.5 s | 0 of 183 |
| **2.2** | 0 | 30.4 s | 0 of 180 |
| 2.25 | 2 | 32.1 s | Not run |
| 2.45 | 20 | 38.1 s | 0 of 180 |

The last column is blocks of 0.7 and 0.8 s, on quiet and noisy machines, with a third silent. Two earlier entries rejected a wider factor because arithmetic said that these would be lost. At 2.9, three of five were.
The likely reason for the difference is that a lane which is 1.5 times from the majority runs again, so `high` stays near 1.2 s.

**Tests.** `liars_beyond_the_honest_camp_do_not_hide_it`, `liars_who_are_most_of_those_heard_cannot_draw_it_away_from_the_rest`, `the_default_factor_spares_a_machine_that_is_just_over_twice_off` and `a_lane_does_not_use_up_that_slack`.
A genesis or a case that leaves the factor out still means 2: `a_genesis_that_leaves_out_the_slash_factor_keeps_its_id`.

## Cost

- A dispute on an overlong block takes a tenth more lane time, so storms reach their limit sooner.
- Liars may be 2.2 times off. Those who forge at half the time mostly keep their stakes, and so get 0.8 good blocks a run rejected in place of 5.4. At 0.45 it is 5.9.
- A running network keeps its factor until a motion raises it.

Two tests of exact counts failed at the new default, and now assert those counts at 2 and the promises at both:

| Test | At 2.2 | Over more seeds, at 2 and at 2.2 |
|---|---|---|
| `a_sixth_that_fails_or_lies_changes_no_outcome` | A block drew 11 liars beside 10 who were silent, so P1 spared them | 10 and 7 of 400 blocks' backers escape |
| `a_third_that_lies_about_its_lanes_lets_no_backer_escape` | 9 blocks were refused before their backers were heard, and it allows 3 | 23 and 40 of 1,260 are, and 0 and 2 escape |

## What stays open

**Liars who lead an order** are company for a machine that is over 2.2 times off. The lane sees just what it sees on an ordinary block.

**An approval that is not yet logged.** Witnesses lean by up to 1.3, which exposes an approval that is over 1.7 times off. A limit of 1.1 would spare all within 2, but would leave a witness that is itself over 2.4 times off unprotected.
Witnesses are most of all readings, and the other case needs liars to be company for the approval and a far camp in the same front. So the lean stays. This is by argument.

**A lure among seven** moves readings 4.6 times apart, which no usable factor covers.
