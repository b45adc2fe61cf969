# A repeated `propose` failed, or opened a second motion

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code) for each of two cases.

- `propose --rule … --stake …` exited 2 once it had passed, if that stake had ever changed before. The search for an earlier success compared the
  stake's revision, which a command does not state. It now ignores that. The test is `a_repeated_command_finds_its_motion…`, which was an expected failure.
- `propose --producer` or `--address` opened a second motion once the first was in force, and that held the author's place for 30 days. The search ran
  only after a refusal, and the ledger refuses neither. It now runs first too. `a_change_that_is_in_force_is_not_proposed_again` failed without that.

**Rerun.** What first showed it passed once on real processes after the fix.
