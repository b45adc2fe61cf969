# A node dropped the proof that had ended its wait for a release

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code), on four real nodes.

**How it showed.** All went back to snapshots of 0.4.0, and started with `--previous`. While they listened, a client gave each its proof once, and got `news: true`. They took their files because of it, and replaced its verdict after the hold, in 2 of 5 runs.

**Cause.** The proof was only in the `Census`, which `Upgrade::choose` drops.

**Fix.** The upgrade keeps what clients have proved during its last wait, and gives it to the node as a client would. A key without a seat gets it while it seeks one.
What peers showed is not passed on, since they repeat it, and the census does not judge it against the node's own history.

**Test.** `a_proof_that_ends_the_wait_for_a_release_reaches_the_node`. No test covers the key without a seat.
