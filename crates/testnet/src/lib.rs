//! Scenarios, liars, supervisor, audit and simulator for Lattice.

pub mod audit;
pub mod availability;
pub mod clock;
pub mod conduct;
pub mod machine;
pub mod outcome;
pub mod plan;
pub mod records;
mod report;
pub mod scenario;
pub mod sim;
pub mod summary;
