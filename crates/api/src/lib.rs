//! A validator's HTTP API (`docs/api.md`). [`client`] is the Rust client, and [`wire`] holds what
//! the two exchange. Routes from other crates read the node through [`Api`], and a follower
//! serves its history as a [`Source`].

pub mod client;
mod disputes;
mod download;
mod error;
mod feed;
mod first_sent;
#[cfg(test)]
mod fixtures;
pub mod following;
mod hearing;
mod hedging;
mod history;
pub mod limits;
mod margin;
pub mod metrics;
mod overload;
mod parcel;
mod pauses;
mod position;
mod producer_keys;
mod progress;
mod recent;
mod routes;
mod server;
mod shards;
mod source;
mod space;
mod stalls;
mod state;
mod ticker;
pub mod wire;

pub use disputes::{DisputeQuery, Found};
pub use download::{BlockPart, Download};
pub use hearing::hear_followers_without_a_seat;
pub use history::{History, Proved};
pub use lattice_node::Attendance;
pub use parcel::{Load, Parcel, Unread};
pub use routes::{
    CurrentQuery, closed_progress, closed_receipt,
    extract::{NoKeys, Path, Query, Submission},
    no_such_path, openapi, proved_router, router,
};
pub use server::{Lease, Leases, Peer, serve, serve_within};
pub use shards::{Outline, Shards, Window};
pub use source::{Desk, Source};
pub use space::SpaceWatch;
pub use state::Api;
