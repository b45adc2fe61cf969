# The signing record's volume filled with no warning

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0. Two of four nodes kept their records on a second
volume, as the manual advises. It filled, their status stayed clean, and both stopped at the next handover.

**Cause.** Only the data folder's disk was measured.

**Fix.** Both are. If only the record's is short of room, the status, the metrics and so the alert show that one, and
the log says which it is. A full volume still stops the node, which must not act on a handover that it cannot keep.

**Test.** `as_root_a_node_warns…` in `.ci/checks/as-root`. **Cost.** One more `statvfs` every 20 s.
