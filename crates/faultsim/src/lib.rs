//! Whole nodes under faults, in virtual time (`docs/testing.md`).
//!
//! A seed gives a [`Plan`], and [`run`] plays it on one thread. Each process is an unchanged
//! `lattice_node` on a paused Tokio runtime of its own, so it can be frozen, skewed or killed with
//! all of its tasks. The same seed always gives the same trace.

mod address;
mod ambush;
mod cargo;
mod checks;
mod clients;
mod drive;
mod keys;
mod liar;
mod load;
mod machine;
mod network;
mod operators;
mod plan;
mod process;
mod seeker;
mod shared_queue;
#[cfg(test)]
mod tests;
mod witness;
mod world;

pub use plan::{Plan, Style};
pub use world::{Outcome, Summary, run};

type Rng = rand_chacha::ChaCha8Rng;
/// Virtual time.
type Millis = u64;
