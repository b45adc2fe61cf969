//! The commands that change a running network's seats, keys and rules (`docs/changes.md`).

pub mod approve;
mod motion_file;
mod network;
mod past;
pub mod pending;
pub mod propose;
mod public_file;
pub mod relocate;
pub mod rotate;
pub mod send;
mod shown;
mod wishes;
