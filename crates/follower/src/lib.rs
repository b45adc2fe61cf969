//! A node without a key (`docs/followers.md`). It fetches the history from upstreams that it does
//! not trust, checks and keeps all of it, serves it as a validator does, and forwards submissions.
//!
//! `judge` decides what an upstream's answer proves, `vault` makes that durable, and `polling` runs
//! the two for each upstream. Start reading at [`Follower`].

mod agreement;
mod block_bytes;
mod certified;
mod follower;
mod forwarding;
mod gaps;
mod horizon;
mod judge;
mod lengths;
mod metrics;
mod names;
mod places;
mod polling;
mod receipts;
mod repeats;
mod routes;
mod snapshot;
mod status;
mod timers;
mod upkeep;
mod uploads;
mod upstream;
mod vault;
mod witness;

pub use follower::Follower;
pub use routes::{capacity, router};
pub use vault::OpenError;
