# Files of 0.1.0 and 0.2.0 always count as possible copies

Date: 2027-01-08 · Kind: decision · Crate: ordering · Status: stands

**Problem.** Those releases left nothing that tells a node's own files from a restored backup. So that two-thirds could upgrade without the rest, 0.4.0 judged them by birth and
write times, and kept its judgement in `lattice-upgrade`. Testers (models that wrote none of the code) broke that again and again:
[in place](backups-in-place.md), [without the lock](backups-without-lock.md), [after a failed start](failed-first-start.md), [after a killed one](killed-first-start.md).
Each fix added a condition. One way to lose a verdict was still open, by a second restore. And the rule also erred the other way: it took an original for a copy in
0.9% to 2% of stops, and always after [a restart in a pause](restart-in-a-pause.md).

**Why no rule can do.** Two runs leave the same bytes and the same times.

| Run | What happened | The right outcome with one validator down |
|---|---|---|
| X | Three nodes were restarted on the old release while the log paused, and then upgraded | Go on |
| Y | Three were overwritten in place from backups, started on the old release, and then upgraded. Only the fourth holds the later verdicts | Wait |

**Choice.** Always wait, until all validators answer or operators run `trust`. A verdict ranks above a wait. That deletes `signing/released.rs` (251 lines), `lattice-upgrade`, the comparison of
a journal with the archive, and fifteen tests of particular restores, which one test with an original's times now covers.

| Option that lost | Why |
|---|---|
| One more condition, for the second restore | The fifth of its kind, and X would still wait |
| Always taking them for originals | Y replaces a verdict |
| Refusing those folders | Released folders must open whole |

A record of 0.3.0 names its file, and its stamp shows a write in place, so it still counts as the node's own. Without the stamp, which a power cut can lose, times used to decide. It now counts as a possible copy too.

**Cost.** X waits. An upgrade from those two releases needs all validators, or `trust` on over a third.

**Tests.** `a_copy_stays_one_if_a_second_restore_leaves_it_the_times_of_an_original` is Y. `known_issue_an_original_of_the_second_release_goes_on_while_a_validator_is_down` is X, on the same files.
