# `propose` left an old address in the public file

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). Behind a balancer with a node that lagged by 0.4 s, 5 of 10 moves of the proposer's own seat left the `.pub` file as it was.

**Cause.** The file was renewed only if the next list of motions showed the move as passed. [A stale list](stage-before-the-receipt.md) was the tester's case, and its script passes with that fix.
Reading showed a second: a list from after the handover lacks the motion too, as when the node restarts during the command.

**Fix.** The file is renewed unless the motion is still open. The address comes from the seat and the changes that have passed, and not from the motion, which may have been dropped.

**Test.** `propose_renews_the_public_file_after_a_move_that_is_no_longer_listed`, which failed before.

**Cost.** None.
