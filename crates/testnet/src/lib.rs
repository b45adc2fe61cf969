//! Scenarios, liars, supervisor, audit and simulator for Lattice.

pub mod conduct;
pub mod machine;
pub mod plan;
pub mod scenario;
