//! Passing on the pieces of a proposal, and putting them together.
//!
//! What they make must be a proposal that the leader signed, whose header names its body. So a
//! leader that codes badly, or cuts two proposals, only withholds or equivocates by other means.

use super::Replica;
use crate::{Cut, Message, Piece, Proposal, next_term_start};
use bytes::Bytes;
use lattice_link::DATAGRAM_BYTES;
use lattice_protocol::{Signers, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// What a leader can have one node send in a view. An honest one asks for a sixteenth at a time.
const RELAYED_BYTES: usize = 8 << 20;

/// The first cut of a view that its leader has been seen to sign.
pub struct Assembly {
    leader: ValidatorId,
    cut: Cut,
    /// By index, until there are enough.
    pieces: Option<BTreeMap<usize, Bytes>>,
    /// By serial.
    passed_on: Signers,
    relayed_bytes: usize,
}

impl Assembly {
    fn new(leader: ValidatorId, cut: Cut) -> Self {
        let (pieces, passed_on) = (Some(BTreeMap::new()), Signers::default());
        Self { leader, cut, pieces, passed_on, relayed_bytes: 0 }
    }

    /// Whether a piece is not even worth checking.
    fn has_no_use_for(&self, piece: &Piece, is_to_pass_on: bool) -> bool {
        let parcel = &piece.parcel.message;
        let lacks = |pieces: &BTreeMap<_, _>| !pieces.contains_key(&parcel.index());
        let is_of_use = || {
            self.pieces.as_ref().is_some_and(lacks)
                || (is_to_pass_on && !self.passed_on.contains(parcel.serial))
        };
        piece.leader() == self.leader && !(parcel.cut == self.cut && is_of_use())
    }

    fn book_passing_on(&mut self, piece: &Piece, copies: usize) -> bool {
        let parcel = &piece.parcel.message;
        let total = self.relayed_bytes + copies * parcel.bytes.len().max(DATAGRAM_BYTES);
        let is_due = copies > 0 && total <= RELAYED_BYTES && self.passed_on.insert(parcel.serial);
        if is_due {
            self.relayed_bytes = total;
        }
        is_due
    }

    /// Returns all the pieces, once this makes them enough.
    fn add(&mut self, piece: &Piece) -> Option<BTreeMap<usize, Bytes>> {
        let parcel = &piece.parcel.message;
        self.pieces.as_mut()?.insert(parcel.index(), parcel.bytes.clone());
        self.pieces.take_if(|pieces| pieces.len() == usize::from(self.cut.needed))
    }
}

impl Replica {
    /// A piece can overtake the certificate that opens its view, which the proposal then brings. Or
    /// its own notarization can overtake it.
    pub(super) fn on_piece(&mut self, from: ValidatorId, mut piece: Box<Piece>, now: Instant) {
        let (cut, leader) = (piece.parcel.message.cut, piece.leader());
        let current = self.progress().view;
        self.heard_from(from, cut.view, now);
        if leader == self.me || !(current - 1..=next_term_start(current)).contains(&cut.view) {
            return;
        }
        let next = piece.parcel.message.route.after(self.me);
        let known = self.assemblies.get(&cut.view);
        if known.is_some_and(|assembly| assembly.has_no_use_for(&piece, !next.is_empty())) {
            return;
        }
        if !piece.is_authentic(&self.committee) {
            return self.blame(from, "forged a piece of a proposal");
        }
        let Some(ticket) = self.check_proposer(from, piece.ticket) else { return };
        piece.ticket = ticket;

        let assembly = self.assemblies.entry(cut.view).or_insert(Assembly::new(leader, cut));
        if assembly.leader != leader {
            *assembly = Assembly::new(leader, cut);
        }
        let enough = assembly.add(&piece);
        if assembly.book_passing_on(&piece, next.len()) {
            self.send(next, Message::Piece(piece));
        }
        self.allow_for_proposal(cut.view, cut.bytes as usize);
        let Some(pieces) = enough else { return };
        match cut.join(pieces).filter(|proposal| proposal.leader() == leader) {
            Some(Proposal { batch, .. }) if cut.view < current => self.hold_if_notarized(batch),
            // The leader signed every byte of it, and so answers for it.
            Some(proposal) => _ = self.admit(leader, proposal, now),
            None => self.blame(leader, "signed pieces that make no proposal"),
        }
    }
}
