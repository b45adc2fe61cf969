//! The API of a small real network, as clients see it.

mod accounts;
mod block_bytes;
mod chains;
mod changes;
mod events;
mod lagging;
mod limits;
mod network;
mod public;
mod refusals;
mod space;
mod verdicts;
