//! A validator's HTTP API (`docs/api.md`), its live page, and the process that runs both it and
//! the node. [`client`] is the Rust client, and [`wire`] holds what the two exchange.

pub mod client;
pub mod wire;
