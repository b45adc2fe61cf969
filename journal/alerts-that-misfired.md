# One alert misfired, and one was missing

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), in 0.5.0, with a real Prometheus. A withdrawal by motion
fired `LatticeSlashed`. A node that could not fetch its old verdicts answered 503 with no alert.

**Cause.** The first rule looked only at the stake. No rule read `lattice_missing_verdicts`.

**Fix.** It now reads the new `lattice_own_slashes_total`, which comes from the ledger and so outlasts a restart.
`LatticeMissingVerdicts` fires when the missing have not become fewer for ten minutes.

**Test.** `monitoring/alerts_test.yml`, which fails in both ways under the old rules. **Cost.** One more series.
