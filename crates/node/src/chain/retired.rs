//! The protocols that a release can take over from, and cannot execute.
//!
//! From protocol 7 on, a release ends at a snapshot height, and journals its verdicts. So the next one
//! needs only the types of that snapshot, and `crates/frozen` gains no more rules.

use lattice_protocol::{Header, PROTOCOL_VERSION};

/// `crates/frozen` has all before it.
pub const FIRST_UNFROZEN_PROTOCOL: u16 = 7;

/// Whether only a snapshot leads past this batch.
pub fn is_retired(header: &Header) -> bool {
    (FIRST_UNFROZEN_PROTOCOL..=PROTOCOL_VERSION).contains(&header.version)
        && header.version != PROTOCOL_VERSION
}
