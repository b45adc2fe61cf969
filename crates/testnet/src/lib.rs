//! Scenarios, liars, supervisor, audit and simulator for Lattice.

pub mod plan;
pub mod scenario;
