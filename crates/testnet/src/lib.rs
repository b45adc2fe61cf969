//! Scenarios, liars, supervisor, audit and simulator for Lattice.

pub mod audit;
pub mod availability;
mod client;
pub mod clock;
pub mod commands;
pub mod conduct;
pub mod floor;
pub mod machine;
pub mod outcome;
pub mod plan;
pub mod records;
mod report;
pub mod run;
pub mod scenario;
pub mod sim;
pub mod stalling;
mod steward;
pub mod summary;
pub mod sweep;
pub mod trace;
pub mod validator;

use lattice_wording::tell;
