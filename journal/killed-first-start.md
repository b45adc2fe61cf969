# A first start destroyed the times by which it had judged

Date: 2027-01-08 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Three of four were restored from backups of 0.1.0 that left out the empty `lock`. The first start on each was killed in its first sync of the journal. At the second they denied a final verdict, and signed a rival.
The other way round, three originals whose first start was killed waited for the fourth.

**Cause.** A start rewrites the journal, opens the index, and only then saves the record. File times [are all that tells a copy](backups-without-lock.md), and the first two steps overwrite them.
The mark that was meant to keep the doubt was itself a time: that of `lock`, which counted only 0.5 s after its birth. It was also lost with `lock`, its failure was ignored,
and it was skipped beside a seal, though a seal can outlive its record.

**Fix.** Before its first write, a node without a record of this release syncs its judgement into `lattice-upgrade`. For a copy that file is empty, and a failure to make it stops the start.
For an original it holds a digest of what a start leaves alone: the bytes of the journal in use, and the inode and time of change of the record, the other journal and `verdicts`.
If those have changed, as after a restore or another run of the old release, the times decide again.

| Option | Why not |
|---|---|
| Set the time of a new `lock` a second ahead | Operators delete locks that they take for stale |
| Doubt a journal that was written after `lattice-data` was made | The shortest. But a failed start and a return to the old release would leave an original in doubt for good |
| Give an original a stamp, as a move of its record does | It would vouch for a backup that is restored after a return to the old release |
| Save the record before the store opens | For 0.1.0 the record is made from the journal and the verdicts, so the node would have to recover twice |

**Tests.** `so_does_a_copy_without_its_lock`, `so_does_a_copy_beside_the_seal_of_a_lost_record` and `an_original_stays_one_if_its_first_start_ends…` failed before. `a_kept_judgement_outlasts_a_start_and_not_a_restore` guards the digest.
The tester's script now gets 503, with `lock` and without. Originals of both releases were killed at their first to sixth sync: four networks of four went on without the fourth validator, and before the fix none of two.

**Cost.** One more file and two syncs, at the first start on an earlier release's folder or after the loss of a record.
