# A mixed upgrade halted beside one moved or wiped node

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** All four restarted on 0.6.0. Three had `--previous`, and one of those was in doubt. Their children waited for intact nodes, the fourth waited for a switch, and no verdict came in 150 s.

**Cause.** The rule for the release counts who is up, and three children were a quorum.

**Fix.** A child's status says that it waits for intact nodes. If that lasts for 8 s, and a peer runs only the new release, the parent stops the child and musters as for a switch. If too few come, the child runs again.
The roll call could not carry a child's doubt, since 0.5.0 answers it.

**Test.** `a_mixed_upgrade_goes_on_beside_a_wiped_node_with_the_flag` had no verdict in 120 s without the fix, and has one after 50 s. The tester's script passes.

**Cost.** A quorum may now take its files while the old release waits for an intact node that comes later. A failed muster stops a waiting child for 10 s, at most once a minute.

## The fix was undone

Another tester showed its cost among seven, in 2 of 2 runs. Six had the new release, but only four of those were intact. They took their files for good, 25 s before an intact node of 0.5.0 came, and no verdict followed.
The muster counted seats, and a roll call cannot tell which are intact. The first halt is the lesser, since a restart without the flag ends it.
`children_in_doubt_wait_for_an_intact_old_node` failed with the muster, and the tester's script has a verdict after 34 s without it. The first story is now expected to fail.

## A forged stranger (open)

[One datagram can make a cold start begin anew](power-cut-with-previous.md), which `a_cold_start_outlasts_a_forged_stranger` now shows. The stop must stay, since a witness that has moved and has only drafts is heard in no other way.
