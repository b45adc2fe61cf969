//! The deterministic ledger that turns Lattice's log into verdicts.
