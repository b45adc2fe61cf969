# A lane signed against the only evidence

Date: 2027-01-07 · Kind: bug · Crate: execution · Status: replaced

**Found by** a tester (a model that wrote none of the code), on seven real nodes of the wasm example.

**How it showed.** A validator with the SHA extensions vouched with 133 ms after a peer had logged 434 ms. One false objection took its whole stake. With four-fifths of its core stolen,
and its peers' data 5 s late, another lost a tenth.

**Cause.** Each second of waiting counted as one voice of company, and a lane that thought itself sure needed none as a backer. But no probe, test block or earlier block shows how one block suits one processor.

**Fix.** Every lane needs company (L3 in `docs/calibration.md`), and hints until it has some. A wait lowers the need, but never under 1. The lean is gone, and with it a second count of company for the leaned value.

Four further rules keep liars from gaining a rejection or a stall by that. Each came from a failure:

| What failed | Mend |
|---|---|
| Liars are over 44 of a front's 96 in about one block of 300, so no honest lane has a margin | A camp of four-ninths signs after a second run (L5) |
| Four noisy validators with one silent: 7 of 4,800 blocks late, up to 285 s. A lane that had refused gave no voice | A refusal is a voice. An outvoted backer passes after 20 s, so that B4 can act |
| That pass, on time alone, had 23 to 30 of 120,000 good blocks refused among four, and 17 among seven with censors. It was the first mistake again | It passes only once a quorum has spoken: 0 of 120,000 in each of six settings. I first blamed B4's 12 s, and a shorter wait alone changed nothing |
| With one of four down, a machine that is three times off is needed for the majority (by argument) | After 20 s it corrects its ratio to the nearest estimate that R3 cannot slash (L6) |

Hints made three more changes necessary:

- The planner blamed a silent seat only once others had *reported*. With a sixth crashed, the undisputed p99 among 60 went from 5.0 to 9.8 s. Hints now count for that, and the need is at most two-thirds of the seats: 5.0 s.
- Later positions hinted only after a wait, which on heights of 4.8 s cost a round of 10 s. Small networks and slow logs now hint at once.
- Hints on blocks of 20 ms swamped 40 validators on thin lines (a wait of 139 s). A tiny reading sends none unless it is opposed.

**Tests.** In `crates/execution/tests/execution/checking.rs`: `however_sure_and_however_long_it_waits_a_lane_only_hints_without_company`, `an_evenly_split_front_delays_a_report_and_does_not_move_it`, and the two on outvoted lanes.

**Cost**, simulated. A quiet network's median wait is the same at 900 validators (2.2 s), and 0.1 to 0.2 s longer at 4 to 30. Quiet blocks now carry hints. The longest of 120,000 waits on quiet machines went from 10 to 17 s among four, and from 5 to 13 s among seven.
Four noisy validators with one silent and blocks of 0.8 s, which is beyond the envelope, had 11 of 120,000 late (79 s), against none (23 s). That was measured before the planner counted hints.

**What is left.** Liars who copy an outlier's hint are company. With up to seven validators the seats are too few to rule that out, and an even split must sign, or two kinds of honest machine would stop a block.
Seating `f + 2` validators in such networks would close the first gap, for a third to a half more work. It was not tried.
