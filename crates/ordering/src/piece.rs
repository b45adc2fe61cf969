//! A long proposal travels in Reed-Solomon pieces, each signed by the leader together with its route.

use crate::{Proposal, Ticket, term_of};
use bytes::Bytes;
use lattice_protocol::{Committee, Digest, Seats, Signed, Signers, Statement, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// With its header, ticket and parent's certificate.
pub const MAX_PROPOSAL_BYTES: usize = 1 << 20;
pub(crate) const MOST_NEEDED: usize = 64;
/// So many times the needed pieces are made, so that each repair brings some that no one has yet.
const MADE_PER_NEEDED: usize = 4;

/// How one proposal was cut. All its pieces say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub view: u64,
    pub header: Digest,
    /// Of the encoded proposal.
    pub bytes: u32,
    /// Any so many pieces give it back.
    pub needed: u8,
}

impl Cut {
    /// Returns every piece, by index. `needed` is from 1 to 64.
    pub fn make(proposal: &Proposal, needed: usize) -> (Self, Vec<Bytes>) {
        let mut whole = postcard::to_stdvec(proposal).expect("plain data");
        let (view, header) = (proposal.ballot().view, proposal.ballot().header);
        let cut = Self { view, header, bytes: whole.len() as u32, needed: needed as u8 };
        whole.resize(needed * cut.piece_bytes(), 0);
        let whole = Bytes::from(whole);
        let plain = whole.chunks(cut.piece_bytes());
        let coded = reed_solomon_simd::encode(needed, cut.made() - needed, plain.clone())
            .expect("a few pieces of one even length");
        let plain = plain.map(|piece| whole.slice_ref(piece));
        (cut, plain.chain(coded.into_iter().map(Bytes::from)).collect())
    }

    /// `None` if the pieces, by index, are too few or are not of a proposal with this view and header.
    pub(crate) fn join(&self, mut pieces: BTreeMap<usize, Bytes>) -> Option<Proposal> {
        let needed = usize::from(self.needed);
        let coded = pieces.split_off(&needed).into_iter().map(|(index, it)| (index - needed, it));
        let restored =
            reed_solomon_simd::decode(needed, self.made() - needed, pieces.clone(), coded).ok()?;
        pieces.extend(restored.into_iter().map(|(index, piece)| (index, piece.into())));
        let proposal: Proposal =
            postcard::from_bytes(&Vec::from_iter(pieces.into_values()).concat()).ok()?;
        let ballot = proposal.ballot();
        ((ballot.view, ballot.header) == (self.view, self.header)).then_some(proposal)
    }

    fn made(&self) -> usize {
        usize::from(self.needed) * MADE_PER_NEEDED
    }

    /// The code works on pairs of bytes.
    fn piece_bytes(&self) -> usize {
        (self.bytes as usize).div_ceil(self.needed.into()).next_multiple_of(2)
    }
}

/// The leader sends a piece to its carrier, that to the relays, and each of those to its share of the audience.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub carrier: ValidatorId,
    pub relays: Vec<ValidatorId>,
    pub audience: Signers,
}

impl Route {
    /// Routes for `count` pieces, on which each of the `helpers` has a task before any has a second.
    pub fn plan(
        count: usize,
        helpers: &[ValidatorId],
        audience: Signers,
        width: usize,
    ) -> Vec<Self> {
        let mut turns = helpers.iter().copied().cycle();
        let carriers: Vec<_> = turns.by_ref().take(count).collect();
        let shares = audience.count().div_ceil(width).min(helpers.len());
        let route = |carrier| {
            let relays =
                if shares > 1 { turns.by_ref().take(shares).collect() } else { vec![carrier] };
            Self { carrier, relays, audience: audience.clone() }
        };
        carriers.into_iter().map(route).collect()
    }

    /// Those to whom `node` passes the piece on.
    pub fn after(&self, node: ValidatorId) -> Vec<ValidatorId> {
        let mut next = if node == self.carrier { self.relays.clone() } else { Vec::new() };
        if let Some(place) = self.relays.iter().position(|&relay| relay == node) {
            let share = self.audience.iter().skip(place).step_by(self.relays.len());
            next.extend(share.filter(|peer| !self.relays.contains(peer)));
        }
        next.retain(|&peer| peer != node && peer != self.carrier);
        next.sort_unstable();
        next.dedup();
        next
    }

    fn is_among(&self, seats: &Seats) -> bool {
        let mut named = self.relays.iter().copied().chain(self.audience.iter());
        self.relays.len() <= seats.count()
            && self.audience.as_bytes().len() <= seats.id_space().div_ceil(8)
            && named.all(|peer| seats.contains(peer))
    }
}

/// What a leader signs of a piece. Since that covers the route, no one else can give a node work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub cut: Cut,
    /// Counts the pieces sent in this view. They repeat, on new routes, once all have been sent.
    pub serial: u16,
    pub route: Route,
    pub bytes: Bytes,
}

impl Parcel {
    pub(crate) fn index(&self) -> usize {
        usize::from(self.serial) % self.cut.made()
    }
}

impl Statement for Parcel {
    const NAMESPACE: &'static [u8] = b"lattice-piece";

    fn to_bytes(&self) -> Vec<u8> {
        let digest = blake3::hash(&self.bytes);
        postcard::to_stdvec(&(self.cut, self.serial, &self.route, digest.as_bytes()))
            .expect("plain data")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Its holder is the proposer.
    pub ticket: Ticket,
    pub parcel: Signed<Parcel>,
}

impl Piece {
    pub fn leader(&self) -> ValidatorId {
        self.ticket.holder
    }

    /// Whether its parts agree and its leader signed it. The ticket is checked apart.
    pub(crate) fn is_authentic(&self, committee: &Committee) -> bool {
        let Parcel { cut, route, bytes, .. } = &self.parcel.message;
        (1..=MOST_NEEDED).contains(&cut.needed.into())
            && (1..=MAX_PROPOSAL_BYTES).contains(&(cut.bytes as usize))
            && bytes.len() == cut.piece_bytes()
            && self.ticket.term == term_of(cut.view)
            && route.is_among(committee.seats())
            && committee.is_signed_in_history(self.leader(), &self.parcel)
    }
}
