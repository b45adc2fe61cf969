//! BFT ordering of Lattice's log (`docs/ordering.md`).
//!
//! - [`Engine`] is `commonware-consensus` (Simplex), unpatched. It decides how to vote.
//! - [`Overlay`] carries those votes with linear traffic, and makes certificates of them.
//! - [`Link`] authenticates datagrams and repairs large messages, over any [`Socket`].
//!
//! `Overlay` and `Link` do no IO and are told the time. The node connects the three.

mod engine;
#[cfg(test)]
mod fixtures;
mod link;
mod message;
mod overlay;
mod schedule;
mod verifier;

pub use engine::{BlobWrite, DigestReply, Engine, EngineEvent, EngineInput, Request};
pub use link::{DATAGRAM_BYTES, Link, Socket, Traffic, UdpSocket};
pub use message::{Ballot, Batch, Message, Progress, Proposal, Quorum, Vote};
pub use overlay::{Action, Overlay};
pub use schedule::{Schedule, TERM_VIEWS};
pub use verifier::Verifier;
