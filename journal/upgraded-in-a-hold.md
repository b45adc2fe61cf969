# An upgrade in a hold of 0.5.0 hid the witness

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** reading, as [the drafts](drafts.md) were built. We then ran it on real processes. Three of four went back to
snapshots on 0.5.0, held for 15 s and were upgraded. The witness had only its record, and started 10 s later. A served
verdict was replaced.

**Cause.** That release notarized in its holds, in the views of the lost history. So the witness's lock was no news, no peer
sent it, and the records seemed to cover it.

**Fix.** Until those batches are final, a node asks its peers from where the hold began, which the old journal says. It is
rolled back if it has signed a batch since then that its journal lacks, since no vote leaves before its batch is there.

We had written that this would need all the deleted code of strays. It does not: an upgrade restarts the nodes, and a restarted
quorum with exposed members cannot join. Going by the journal's batches, and not by the list of held votes, also covers the
view that the records had claimed ahead, in which 0.5.0 itself forks.

**Tests.** `a_lock_stops_a_restored_quorum_that_was_upgraded_in_its_hold`, among 4 to 7, which forks without the fix. Its
set-up now has the notes that 0.5.0 leaves. `but_not_one_that_has_only_passed_that_batch_over` is its control.

**What stays.** A node that also loses its folder has lost those notes, and marks are not checked against them. The old
program has then made a binding rival, as in its own forks.

**Cost.** One small file reads an old release's notes.
