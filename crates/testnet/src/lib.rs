//! Scenarios, liars, supervisor, audit and simulator for Lattice.
