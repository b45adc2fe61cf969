# An answer given too soon hid a rollback, and the log forked

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** the fault simulation's check for forks, in seed 10000000, once other fixes had moved its trace. The rule that it broke was new: see [rejoining](rejoining.md).

**How it showed.** Three of four came back on old disks, beside a laggard. Two of them found that out within 80 ms, and yet the laggard and the third went on, and replaced final heights.

**Cause.** A node with its own record answers "doubtful" until it has listened, just as a wiped one does. Whoever asked in those first milliseconds counted that answer toward its quorum,
and saw no rollback among them. So two that merely looked intact were believed.

**Fix.** Such a node now answers "listening". Those who merely look intact are believed only beside a quorum that is done listening. Nodes that have run all along are believed as before.

We first left the listening out of every quorum. That would make each restart in a bare quorum wait 3 s for nothing.

**Test.** Seed 10000000, which CI runs. It forked before the fix. `peers_that_still_listen_make_up_no_quorum_beside_those_that_look_intact` has the rule. A tester (a model that wrote none of the code) showed the same fork on real processes, 5 times of 5, and its script comes out right with the fix. No tester has attacked this change. [A later rule](stopped-quorums.md) counts no doubtful answer toward a stopped quorum, which covers inherited records too and needs no such standing.

**Cost.** After all have stopped, a start can take one more round of asking.
