//! A validator's HTTP API (`docs/api.md`). [`client`] is the Rust client, and [`wire`] holds what
//! the two exchange. Routes from other crates read the node through [`Api`].

pub mod client;
mod error;
mod feed;
#[cfg(test)]
mod fixtures;
mod history;
pub mod limits;
mod margin;
mod metrics;
mod recent;
mod routes;
mod server;
mod state;
pub mod wire;

pub use history::History;
pub use recent::{Recent, VERDICTS_PER_SHARD};
pub use routes::{extract::Path, openapi, router};
pub use server::serve;
pub use state::Api;
