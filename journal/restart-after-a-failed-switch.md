# A restart after a failed switch halted the log

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** A switch among four failed, since a ready node had died, and 0.5.0 went on with three. One of them restarted with `--previous`, took its files, and drew a second after it. No verdict came in 130 s.

**Cause.** A node that was needed for the old quorum believed any switch in its folder, in case its files were a snapshot.

**Fix.** A switch in the folder is now only a reason to [count who has come](one-rule-for-the-release.md). If the files are a snapshot, an upgraded witness shows that to the child, in its hold.
0.4.0 has no hold, so with that child a start still refuses to run it beside an upgraded peer, unless the others are a quorum.

**Test.** `a_ready_node_restarts_after_a_failed_switch`, in `lab/switching/mishaps.py`. The tester's case got its verdict after 25 s, and no node took its files.

**Cost.** Such a start listens for 3 s before it starts the child.
