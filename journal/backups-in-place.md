# An earlier release's backup passed for the original

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 6 times of 6 on real processes.

**How it showed.** Two of four were restored from a backup of 0.1.0 or 0.2.0 with `cp -r backup/. folder/`, and upgraded beside a laggard. They replaced a verdict. So did a copy of 0.1.0's journal that took over 0.5 s.

**Cause.** Those releases name no file in their record, so [its times decide](released-backups.md): written long after its birth, and not changed since. A write in place leaves just that, and so does a slow copy.

| Option | Why not, or why |
|---|---|
| Delete the test of times, and doubt every such record | The safest and the shortest. But each upgrade with one validator down would need `trust` on a third of all, which is no safer than going on |
| Delete it, and believe every such record | A backup in a tar file forks again |
| Ask validators that still run the old release | Needs their whole link layer, and the witness may be down |
| Compare a journal's age with the log's time | Fails nodes that joined late or were ever moved |
| Ask the rest of the folder (chosen) | Two conditions, on files that every release made |

**Fix.** No release ever writes to `lock`, so one that was written after its birth shows a restore in place. And a node makes its files at once, where a copy makes each in its turn:
a journal must have been written after the last of them was born, by 0.5 s and by twice the time between their births. All of it is now in `signing/released.rs`, to be deleted with support for those releases.

**Tests.** `a_file_that_is_overwritten_in_place_is_no_original` and `a_journal_that_is_copied_slowly_is_no_original`.

**Cost.** An old folder that was ever restored in place upgrades like a copy: with all validators, or `trust`.

A record or journal that is written back alone has [an entry of its own](lone-files.md).
