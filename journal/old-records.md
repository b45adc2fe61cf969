# An old signing record came back unchanged, and was believed

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** two testers (models that wrote none of the code).

**How it showed.** Two of four ran for a while on a second record, and then on their first again: a move was called off, or a volume had once been mounted late.
With a laggard they answered 404 for a verdict that they had served, and decided its slot again. A third tester did the same with a key behind a link that each deploy made anew.

**Cause.** The old record was still in its own file, which was all that a node asked. The record also lay beside the link, and not beside the key.

**Fix.** Peers give a starting node its own latest vote or mark. If the record does not cover it, the node is in doubt, and says so to the others, who then doubt those that were stopped with it ([the rule](rejoining.md)).
That also covers a snapshot in a container without a machine id, and copies on a file system without birth times. A new record goes beside the link's target, and one beside the link is moved there or into the data folder, if either is on its file system.

**Tests.** `moves_that_are_called_off_replace_no_verdict` in the fault simulation, whose seeds from 10,000,000 draw such plans; `only_its_own_later_signature_shows_a_node_that_it_was_rolled_back`;
`a_record_beside_a_link_moves_to_the_key_and_outlives_the_deploy`.

**Cost.** See the rule's table. Machines that go back to one moment, with every witness away, still pass for a power cut.
