# A restore in place passed when there was no stamp

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code).

**How it showed.** The record was the one writable file in its folder, or a backup lacked the undocumented `.stamp` and came back with `rsync --inplace --delete`. The restored nodes counted as intact, and replaced a verdict.

**Cause.** A failure to write the stamp was dropped, and a missing stamp meant innocence. It had to, since the stamp is not synced and a power cut can take it.

| Option | Why not, or why |
|---|---|
| Sync the stamp | Two more syncs at every height |
| Rename each stamp over the last | ext4 then starts a write at every height, and a power cut can still leave it empty |
| Refuse the layout with one writable file | Stops nodes that run today, and does nothing for `rsync --delete` |
| A second file, the seal, made and synced once in a run (chosen) | A missing seal means doubt. The stamp remains, for backups of a running node |

**Fix.** The seal. It goes into the data folder if the record's folder cannot take it, and the node stops with the reason if neither can.

**Tests.** `a_restore_in_place_shows_though_it_deletes_the_stamp` on real processes, and `a_record_has_one_user_and_every_way_of_restoring_it_shows`.

**Cost.** Two syncs at a start, and four at the first.
