# An upgrade in a hold of 0.5.0 still hid two kinds of rollback

Date: 2027-01-09 · Kind: bug · Crate: ordering · Status: stands

**Found by** reading, and left open in [upgraded-in-a-hold](upgraded-in-a-hold.md). Both then forked among whole replicas.

| Case | Cause | Fix |
|---|---|---|
| The witness has only marks | The held votes covered the marks' views | No holder makes a mark, so one that names a view inside a hold is a lost one. 0.5.0 had that rule |
| All but one lose their folders | The hold's notes go with the folder, so a lock exposed only one | A node with a lock of 0.5.0 and without its batch says that its hold may have begun at view 0. It counts with the exposed, and doubts its record if they are `2q − n` together |

Doubting every such record at once is simpler. But one wiped and one dead node of four would then stop a plain upgrade.

**Tests.** `marks_stop_a_restored_quorum_that_was_upgraded…` and `a_lock_stops_such_a_quorum_though_all_but_one…` fork
without the fix. `lost_folders_alone_stop_no_quorum…` is the control. None was run on the real 0.5.0.

The first fix kept that loss only in memory. A node that fetched the held batches and restarted again then looked whole, and
`so_it_does_if_those_fetch…` forked. So the signing record keeps it.

**What stays.** Laggards that 0.5.0 has locked on a rival still wait
(`known_issue_laggards_that_have_held…`). Going on would take dropping a real lock, on which all safety rests.

**Cost.** Wiped nodes and false claims of a rollback that number `2q − n` together make an upgrade wait for `lattice trust`.
