//! What messages weigh, and what a node's loop spends on them. The times are round figures for
//! one server core with IFMA, and hold for every scenario (`journal/lines-in-the-simulator.md`).

use lattice_protocol::{Entry, Rules};

/// A ballot and its BLS signature.
pub const VOTE_BYTES: usize = 90;
/// A prod, or a request for a proposal.
pub const REQUEST_BYTES: usize = 6;
/// The header, the ticket, the beacon and the signed ballot.
const PROPOSAL_HEADER_BYTES: usize = 450;
/// The ticket, the route and the leader's signature.
pub const PIECE_HEADER_BYTES: usize = 400;

/// A vote's worth, and a bit for each signer.
pub fn certificate_bytes(rules: &Rules) -> usize {
    VOTE_BYTES + usize::from(rules.validators).div_ceil(8)
}

/// It includes the parent's certificate.
pub fn proposal_bytes(rules: &Rules, entries: &[Entry]) -> usize {
    lattice_node::body_bytes(entries) + PROPOSAL_HEADER_BYTES + certificate_bytes(rules)
}

/// Sent by itself, and so with its block's full name.
pub fn entry_bytes(entry: &Entry) -> usize {
    postcard::experimental::serialized_size(entry).expect("an entry is plain data")
}

/// On its way to a leader, with its blocks named by their places.
pub fn sheet_bytes(lines: usize) -> usize {
    84 + 17 * lines
}

/// A system call and a tag, at each end.
pub const MESSAGE_US: u64 = 8;
/// The tag and the copies of a full datagram, at each end.
pub const DATAGRAM_US: u64 = 2;
/// Checking one of a batch's signatures. This and the next three are from `journal/cost-of-a-vouch.md`.
const SIGNATURE_US: u64 = 6;
/// Decoding an entry, hashing it, and applying it to the ledger.
const ENTRY_US: u64 = 2;
/// What its leader spends besides, to read, choose and encode it.
pub const CHOOSING_US: u64 = 1;
/// The plan that follows a batch, for each of its entries. It is made after the vote.
pub const PLANNING_US: u64 = 1;
/// Checking the proof of a coin.
const COIN_US: u64 = 200;
/// What an empty batch costs besides.
pub const BATCH_US: u64 = 500;
/// Checking the leader's signature on a proposal or a piece.
pub const PIECE_US: u64 = 60;
pub const SIGN_VOTE_US: u64 = 250;
/// A pairing check.
pub const CERTIFICATE_US: u64 = 1300;
/// This is spent waiting, and takes no CPU.
pub const SYNC_US: u64 = 1000;

/// On the way to a vote. The vouches come sheet by sheet.
pub fn batch_us(entries: &[Entry]) -> u64 {
    let share_a_sheet = |a: &Entry, b: &Entry| {
        a.is_in_a_sheet() && b.is_in_a_sheet() && a.validator() == b.validator()
    };
    let signatures = entries.chunk_by(share_a_sheet).count() as u64;
    let coins = entries.iter().filter(|entry| matches!(entry, Entry::Coin(_))).count() as u64;
    BATCH_US + SIGNATURE_US * signatures + COIN_US * coins + ENTRY_US * entries.len() as u64
}
