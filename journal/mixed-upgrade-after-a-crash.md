# A mixed upgrade halted after one crash

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** Of four nodes of 0.5.0, two had `--previous` and one waited without it. The fourth crashed. Three were up, all on the new program, and no verdict came in 110 s.

**Cause.** The waiter took its files. The other two followed only once over a third had done so, and could see neither each other's flag nor that the old quorum was gone.

**Fix.** [One rule](one-rule-for-the-release.md): they stop their children, hear each other, and take their files. A node whose child was ready skips the hold, as in a switch.

**Test.** `the_last_old_node_of_a_mixed_upgrade_dies`, in `lab/switching/mishaps.py`. The tester's case had a longest wait of 49.2 s with the hold, and this story 20.9 s without.

**Cost.** While a quorum is up and shares no release, nodes with `--previous` serve only their status. And one node without the flag lets an outage move the network to the new release with a bare quorum.
