//! A validator's HTTP API (`docs/api.md`). [`client`] is the Rust client, and [`wire`] holds what
//! the two exchange. Routes from other crates read the node through [`Api`].

pub mod client;
mod disputes;
mod error;
mod feed;
#[cfg(test)]
mod fixtures;
mod history;
pub mod limits;
mod margin;
mod metrics;
mod overload;
mod pauses;
mod producer_keys;
mod progress;
mod recent;
mod routes;
mod server;
mod state;
pub mod wire;

pub use disputes::{DisputeQuery, Found};
pub use history::History;
pub use lattice_node::Attendance;
pub use recent::{Recent, VERDICTS_PER_SHARD};
pub use routes::{
    extract::{Path, Query},
    no_such_path, openapi, router,
};
pub use server::serve;
pub use state::Api;
