# A cut-off node said that the network had lost its history

Date: 2027-01-08 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). A node lacked one batch when its link failed, and the others went on. Its `status` said "the network waits for a node that holds the history", and pointed to `lattice trust`.

**Cause.** A node reports that wait after 5 s with a gap, whoever is in reach, and a known wait replaced the warning about reach.

**Fix.** While fewer than a quorum are in reach, the warning says so, and names the link. Only with a quorum in reach does it speak for the network.

Dropping the wait lost: the node does lack that history, and if the others are down it must say which to start. For that reason `lattice_waiting_for_history` stays 1.

**Test.** `a_node_that_is_cut_off_does_not_say_that_the_network_has_lost_its_history`, which failed before.

The node's log and its 503 use the wait's own words, which now name the link too: `the_log_of_a_cut_off_node_names_its_link`.

**Cost.** None.
