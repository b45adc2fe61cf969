# Root's `reset` kept a file that had taken an old file's number

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** the check `as-root`, which had passed in every earlier run.

**How it showed.** After root ran `reset` on a service user's files, the record's stamp belonged to root.

**Cause.** `src/lending.rs` gives away the files that are new after the command, and knew a file by its path and inode number. The stamp is
deleted and made again, and ext4 hands out the lowest free number, which is often the one just freed. On a busy disk others take it first. So the
test passed on a crowded machine and failed on a quiet one.

**Fix.** The old files are held open while the command runs, so no new one can have their numbers. A birth time would do as well, but not every file
system has one. The two other uses of inode numbers are sound: the record's id includes the birth time, and the seals that are compared both exist.

**Test.** `as_root_init_and_reset_leave_their_files…`, unchanged. On a quiet disk it failed 12 of 15 runs before the fix, and none of 15 after.
