# `verify` and `explain` said that a final verdict did not exist

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). Behind a balancer with one cut-off node, `verify SHARD/SLOT` and `explain VALIDATOR SHARD/SLOT` said at once that a block "has no final verdict", though it had slashed a validator. Both exited 3.

**Cause.** They believed the first 404.

**Fix.** After a 404 they ask for the block's account with `?current=true`. If that is final, they ask for the verdict up to three more times. If no node is sure, they say that the node may lag.

Repeating both requests as a pair lost: a balancer that alternates between two nodes sends every request for the verdict to the same one.

**Test.** `a_verdict_is_called_missing_only_by_a_node_that_is_up_to_date`, which failed before.

**Cost.** None if the node has the verdict. Otherwise one answer of a quorum, or 15 s in a halt.
