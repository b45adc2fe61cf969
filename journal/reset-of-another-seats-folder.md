# `reset` deleted another seat's data folder

Date: 2027-01-09 · Kind: decision · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), on real nodes of `9accc8ae`. A newcomer who waited for her seat ran `reset` with her own
key and the leaver's `--data`. Its verdicts and journals were gone. `node --join` wrote into such a folder too, and `init` took one under a
continued genesis file.

**Cause.** Three commands each compared the key's seat with the folder's, and each skipped the comparison if the key had no known seat. That is
just the case in which nothing speaks for the key.

**Fix.** One check, `data_folder::check_seat`, serves `node`, `init`, `trust` and `reset`. A folder that names a seat is used only if a handover, in
the folder or beside the record, gives the key that seat, or a signing record outside the folder is of that seat. Otherwise it takes `--adopt`.

`reset` also deletes nothing any more. It cannot know whether another copy of the history exists, and the runbook sends operators to it exactly when
histories differ. It moves the files to `set-aside-N` inside the data folder, which opens as a data folder itself.

| Option | Why not |
|---|---|
| Refuse every key that no handover names | A node that is restored to before its rotation has such a key, and must only need starting. Its record speaks for it |
| Ask peers whether they have the history, and then delete | The node is stopped, and peers may be about to be reset too |
| Rename the whole folder | It may be a mount point, and may hold the signing record |
| Hard links, so that the copy appears at once | A node that starts after an interrupted reset would write into both |

**Tests.** `a_key_without_a_seat_gets_no_use_of_a_seated_validator_s_folder` and `a_reset_sets_each_history_aside_as_a_folder_that_still_opens` both
failed before. `a_move_that_is_interrupted_after_any_file…` repeats the move from each point. The tester's script and its control passed five times
each, and none of its 40 pairs of a command and a wrong key changed the folder.

**Cost.** The space of a history stays in use until the operator deletes it. A replaced key under a new file name, on a folder that does not know it
yet, needs `--adopt`.

**What is left.** A label names a seat, and not its operator. So a successor can reset its own predecessor's folder, which then is only set aside.
