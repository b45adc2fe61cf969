# A plain restart pointed operators to `trust`

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), in the logs of other scripts.

**How it showed.** For up to 3 s after a restart of all, nodes said that too few were intact, and named `trust`. They were only listening. An operator who obeyed would have given up a safeguard for nothing.

**Fix.** That wait is told only after 6 s without a final height. Until then the node is catching up.

**Test.** `a_plain_restart_of_a_bare_quorum_points_no_one_to_trust`.

**Cost.** A true wait is named 6 s later.

The same tester found that the log gave a moved record's old path. It now gives the new one.
