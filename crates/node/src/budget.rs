//! How much work a node does for others, in pieces of catching up.

use crate::{peer::Peer, timers::SECOND};
use std::collections::BTreeMap;
use tokio::time::Instant;

const PIECES_A_SECOND: usize = 12_000;
const PIECES_A_SECOND_PER_PEER: usize = 3000;

/// Keeps the answering of peers from holding up this node's votes. Anyone can be a stranger, so all
/// of them together get about one validator's share, and use up nothing of the validators'.
pub struct Budget {
    since: Instant,
    spent: BTreeMap<Peer, usize>,
    by_seats: usize,
    by_strangers: usize,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { since: now, spent: BTreeMap::new(), by_seats: 0, by_strangers: 0 }
    }

    pub fn allows(&mut self, peer: impl Into<Peer>, now: Instant) -> bool {
        if now - self.since >= SECOND {
            *self = Self::new(now);
        }
        let party = peer.into().party();
        // A peer's first request comes first, or a few greedy ones could starve the rest.
        match (party, self.spent.get(&party)) {
            (Peer::Seat(_), None) => true,
            (Peer::Seat(_), Some(&spent)) => {
                spent < PIECES_A_SECOND_PER_PEER && self.by_seats < PIECES_A_SECOND
            }
            (Peer::At(_), None) => self.by_strangers < 2 * PIECES_A_SECOND_PER_PEER,
            (Peer::At(_), Some(_)) => self.by_strangers < PIECES_A_SECOND_PER_PEER,
        }
    }

    pub fn spend(&mut self, peer: impl Into<Peer>, pieces: usize) {
        let party = peer.into().party();
        *self.spent.entry(party).or_default() += pieces;
        match party {
            Peer::Seat(_) => self.by_seats += pieces,
            Peer::At(_) => self.by_strangers += pieces,
        }
    }
}

#[test]
fn strangers_are_bounded_whatever_their_number_and_take_nothing_from_a_validator() {
    let now = Instant::now();
    let mut budget = Budget::new(now);
    let mut served = |peers: &mut dyn Iterator<Item = Peer>| {
        let serve =
            |&peer: &Peer| budget.allows(peer, now).then(|| budget.spend(peer, 100)).is_some();
        peers.filter(serve).count()
    };
    assert_eq!(served(&mut (1..1000).map(|port| Peer::At(([10, 0, 0, 1], port).into()))), 30);
    assert_eq!(served(&mut (2..200).map(|host| Peer::At(([10, 0, 0, host], 1).into()))), 30);
    assert_eq!(served(&mut [Peer::Seat(1); 1000].into_iter()), 30);
}
