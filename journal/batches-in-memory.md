# Batches pile up in memory while none is final

**Found by** a reviewer (a model), by argument. It is open: `known_issue_batches_pile_up_in_memory_while_none_is_final`.

**How it shows.** Fewer than `q` honest validators are up, and a liar makes up the quorum that notarizes but never votes to finalize. Every height is then held until one is final. Liars and the missing together are over `f` there, so no verdict is owed, but a node should outlast it. At 900 validators and the usual load, about 35 entries of 120 bytes for each of 6.7 blocks a second come to about 100 MB an hour. A lying leader's full batches of 496 KiB fill memory much faster.

**Why it is open.** We worked through these options on paper, and built none.

| Option | Why not |
|---|---|
| Stop notarizing past some depth | Only a newly notarized view can become final, so the log would halt for good once the honest came back |
| Allow only empty batches past some depth | Headers still grow. Worse, log time would run on with no reports, and close good blocks' disputes as `no-quorum` |
| Drop old bodies, and fetch them when needed | Every honest node would drop the same ones |
| Keep old bodies only in the journal | It would work. But the chain is free of IO, and four paths take every batch at once: execution, uploads, the journal's rewrite and its replay. All four are on the way of every vote, and a mistake there loses verdicts, where this bug costs a restart on a larger machine |
| Map the bodies from a scratch file | It needs unsafe code, turns a read error into a crash, and does nothing for the replay |

The fourth is the one to build.
