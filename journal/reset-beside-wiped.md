# Wiped nodes began the log again beside nodes that were reset

Date: 2027-01-07 · Kind: bug · Crate: ordering · Status: stands

**Found by** a tester (a model that wrote none of the code). Two of four lost their disks, two ran `reset`, and all started on the old genesis. Within 4 s they answered 404 for a final verdict, and a rival passed `lattice verify`. `reset` had said that the node would wait.

**Cause.** A reset node knew that the network was not new, and kept that to itself: it answered as any node in doubt. The wiped ones heard all four, none with a height, and began the log. The reset ones then followed them.

**Fix.** A reset node's answer says so, and no node takes a network for new beside such an answer. It is one more value in the messages of 0.4.0, which is why their pinned digest moved.

**Test.** `nor_do_wiped_nodes_beside_one_that_was_reset`, which failed before.

**Cost.** A liar can hold up a new network's first start with that answer, as it can by silence, until operators run `trust`.
