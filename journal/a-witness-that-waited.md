# A node that waited for a release showed no lock

Date: 2027-01-09 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Three of four went back to snapshots of 0.5.0. The fourth ran 0.6.0 without `--previous`, and waited. The
three replaced a verdict that it had served.

**Cause.** A waiting node passed on its followers' proofs, and read none from its own files.

**Fix.** Whenever a node runs neither release, it reads its journal, its signing record and the handovers beside that, with
the code of a node that waits for its seat. It locks and writes nothing. It shows the result to each caller, and to each old
node that answers its roll call. So [the wiped node's wait](empty-folder-in-an-old-network.md), which was undone for this
reason, is back.

**Tests.** The three stories `…witness_that_waits` in `lab/switching/mishaps.py`, on the real 0.5.0. Without the fix the plain
and the moved witness lose the verdict, and the wiped one does not wait. `a_wiped_node_starts_without_the_flag` now passes.

**Cost.** A waiting node sends one more datagram for each answer of an old node. A wiped node starts up to 3 s later.
