# A follower behind a node without a seat was no witness

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes. A follower's only upstream was an added
validator. All went back to before it had its seat, and the follower's verdict was replaced.

**Cause.** Only a node that takes part in the log passed a client's proof on. One that waited for its seat served no HTTP.
We looked for the same elsewhere: one that lacks its key took the finalization and dropped it. That forked in the simulation.

**Fix.** A waiting node serves the few routes that a follower needs, as one does before a switch of release, and hands what
is proved to its courier. A courier shows a client's finalization with its calls, for as long as its node follows no log.

**Tests.** `a_node_that_waits_for_its_seat_hears_its_followers`, which had been expected to fail and now plays the whole
story, and `a_node_without_its_key_passes_on_a_clients_proof`, which forked before. The tester's script and its control end rightly.

**Cost.** A waiting node's port is open. `/health` answers 503 there, where the connection was refused.
