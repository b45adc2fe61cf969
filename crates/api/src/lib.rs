//! A validator's HTTP API (`docs/api.md`), its live page, and the [`process`] that runs both and
//! the node. [`client`] is the Rust client, and [`wire`] holds what the two exchange.

pub mod client;
mod error;
mod feed;
#[cfg(test)]
mod fixtures;
mod history;
pub mod limits;
mod margin;
mod metrics;
mod page;
pub mod plot;
pub mod process;
mod recent;
mod routes;
mod server;
mod state;
pub mod view;
pub mod wire;

pub use routes::{openapi, router};
pub use server::serve;
