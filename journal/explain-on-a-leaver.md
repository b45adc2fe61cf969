# `explain` and `verify` failed on a node that had lost its seat

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). After a rotation the old node served a verdict, and `lattice explain 0/1` on it exited with 3.

**Cause.** Only the two verdict routes let a leaver serve what it has. The route for a block's progress asked for a node that is up to date, even for a final block.

**Fix.** That route uses the same rule. An open or unknown block still gets a 503, since a leaver cannot know what became of it.

We then wrote that the other routes describe the present, and rightly refuse. That was wrong: a second tester found that `verify` exits with 3 there once the network has had an earlier handover, since the client fetches a proof's handovers by their own route. That route now serves those that the leaver has, and never an empty page.

**Test.** `a_stream_ends_when_its_node_loses_its_seat`, whose new assertions failed before.

**Cost.** None.
