# `verify` could not refuse a forged era

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). One verdict of a saved page named an era that never was. `verify` exited 3, which means "try again", and judged nothing. 0.5.0 exited 1.

**Cause.** Fetching the handovers that a proof lacks took every shortfall for the node's lag.

**Fix.** After a shortfall it asks for the node's current status. If that is of the same history and an earlier era, each verdict is judged, and the forged one is not proved.
Without such a node it still exits 3, since a true proof of a late era looks the same. The refusal takes 3 s.

**Test.** `a_proof_of_an_era_that_never_was_is_refused_on_the_word_of_a_current_node` failed first. The lagging node of an older test claimed to be current, and now admits that it is cut off.
