# Checks that had been loosened after they failed

Date: 2027-01-09 · Kind: review · Crate: ci · Status: stands

A reviewer listed them. The [pages' tests](counted-report-told-late.md) and [two seeds](stories-of-two-seeds.md) have their own entries.

| Check | Now | Result |
|---|---|---|
| The censors' seed 0 could go 96 s without a verdict | It has the others' 60 s, in `known_issue_censors_who_win_every_term_of_a_minute_leave_it_a_verdict`. Another test keeps its verdicts right and within 96 s | **Fails, as expected.** Its keys give the censors six terms of 12 s. Not mended, and not bisected |
| `resizing` no longer floods after a missed vacating | That mend of the generator stays, since a real run misses a height only by chance. `known_issue_a_flood_across_a_vacating…` sends four falsely backed blocks a second for a minute in the simulation | The seats are vacated and all 248 verdicts are right, but the longest wait is **139 s** |
| The upgrade drill spared open blocks, and always paused a node of 0.5.0 | It lies about every block again. `--pause` is a flag | From 0.5.0 it passed with and without. From 0.4.0 it passed with the pause. Without, the only dispute ended as it opened, and the drill failed for want of one before it upgraded. One run each |
| `links-900` missed a test by its filter | The filter takes all four | Not run here |
| Fewer lies near a run's end, and from leavers | Unchanged | By reading, each removes only lies that would make over a third faulty |
| Expected lateness could hide a halt | Unchanged | By reading, `assert_not_late` plays on, and fails otherwise on a halt |

A restart of all is already bounded beside the hold, by 9.5 s.

| Check | Now |
|---|---|
| A mover's budget, from 20 to 30 s | That test went with the pushes. Its successors allow no time at all over 400 eras, and a second under a flood |
| Noise in runs below a CPU share of 1 | A third run has `host_noise`, on the usual workload. The other runs still have only their scenario's |
| The time that short calls add, in `a_block_whose_cheap_opening…` | It asserted a doubt that slices no longer have. `cheap_units_do_not_make_a_call…` now bounds that time by 10 µs a call |
| Upgrades from 0.1.0 and 0.2.0 with a validator down | The strict test is there, and **expected to fail** (`known_issue_an_original_of_the_second_release…`) |

## Four known issues that had no test

| Issue | Test |
|---|---|
| A bad block went unpunished in a storm | `known_issue_backers_who_are_far_down_a_new_order…`. It shows the [likeliest cause](backers-who-went-free.md). That run's records are lost |
| The old program starts on snapshots from before a switch | `python -m lab.switching.relapse`. With the real 0.5.0 a served verdict was replaced, beside a running witness |
| Validators die as seats are vacated | `known_issue_a_death_just_after_the_roll_call…` |
| An old change of rules undoes newer ones | Mended, with tests in `old_motions.rs` |
