# The status hid that the log waited for the elected

Date: 2027-01-10 · Kind: bug · Crate: node · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes.

**How it showed.** An election's newcomers died just before the handover. All four validators were up, and the status said "check that 3 validators are up and in reach".

**Cause.** The node withheld its finalize vote and published no reason, so the status guessed.

**Fix.** After 5 s the node logs how many more of the elected it needs, and names up to eight, with the newcomers' addresses. The status has that as `awaited_elected`, and as its warning while a quorum of the sitting validators is in reach.

**Options.** The tester suggested a new kind of `wait`. Clients and followers of 0.7.0 refuse a status with a kind that they do not know, and pass over a new key.

**What remains.** `lattice pending` still gives no answer during that wait. We did not look into it.

**Tests.** `a_node_names_the_elected_for_whom_the_log_waits` and `a_wait_for_the_elected_is_named_while_a_quorum_of_the_sitting_is_up`. Both use the new key, so neither was run without the fix.
