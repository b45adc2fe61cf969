# The old release ran on a record that the new one had used

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes.

**How it showed.** A network was upgraded by a restart of all, which leaves no switch. Later a quorum went back to snapshots of 0.6.0. The only witness had lost its folder, and still had `--previous`, so it started the old program.
Under 0.5.0 it no longer showed its drafts, and a served verdict was replaced in 3 of 3 runs. 0.4.0 refused the record, so the witness exited, and the verdict was replaced in 2 of 2.

**Cause.** Only a mark in the folder said that the node had been upgraded. `shows_a_missed_upgrade` is false for a node whose own lock is of this release.

**Fix.** A node whose record has a certificate of this protocol, and whose folder has none, acts as if it had no `--previous`. It reads no more files than before.
The folder is part of the condition because tests let this build stand in for the previous release. A real folder with such a certificate has the mark.

**Test.** `no_child_runs_on_a_record_that_this_release_has_used_with_a_lost_folder`.
