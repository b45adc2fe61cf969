# `move A`, `move B`, `move A` ended at B

Date: 2027-01-07 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code). The third command exited 0 with "moves to A", and logged nothing.

**Cause.** So that a command can be repeated, `propose` reused any pending motion with the same changes, even one that a later motion undoes. Producer keys and rules had the same hole, and so did a node whose list was old.

**Fix.** A motion is reused only if none that passed after it has the same subject, and only once the node has shown new heights. "Only if it is the author's last" would be simpler, but misses another validator's motion on the same seat.

**Test.** `a_pending_motion_serves_again_only_if_no_later_one_undoes_it`.

**Cost.** The third move uses one of the seat's four motions, as it should.
