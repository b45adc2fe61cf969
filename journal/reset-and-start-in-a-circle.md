# The node said to reset, and `reset` said to start the node

Date: 2027-01-09 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in 6 of 7 runs.

**How it showed.** A validator was down on 0.5.0 while the others upgraded and continued the network. Only 0.5.0's `reset` would take its folder, and that deletes the verdicts.

**Cause.** The node refuses a folder past the anchor before it takes it, and `reset` refused any folder that was not taken.

**Fix.** `reset` takes a folder that the genesis file refuses, if this release made the anchor.

**Test.** `an_old_folder_past_the_new_release_s_anchor_can_be_reset` failed without the fix.

**Cost.** Such a node can no longer run 0.5.0.
