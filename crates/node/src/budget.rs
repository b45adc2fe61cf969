//! How much work a node does for others, in pieces of catching up.

use crate::{peer::Peer, timers::SECOND};
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

const ALL_SEATS: Limit = Limit::per_second(12_000);
const ONE_PEER: Limit = Limit::per_second(3000);

/// Keeps the answering of peers from holding up this node's votes. Anyone can be a stranger, so all
/// of them together get about one validator's share, and use up nothing of the validators'.
pub struct Budget {
    now: Instant,
    /// Who has been served since then, which is at most a second ago.
    served: (Instant, BTreeSet<Peer>),
    by_seat: BTreeMap<ValidatorId, Limiter>,
    by_seats: Limiter,
    by_strangers: Limiter,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        let (by_seat, by_seats, by_strangers) = <_>::default();
        Self { now, served: (now, BTreeSet::new()), by_seat, by_seats, by_strangers }
    }

    pub fn allows(&mut self, peer: impl Into<Peer>, now: Instant) -> bool {
        self.now = now;
        if now - self.served.0 >= SECOND {
            self.served = (now, BTreeSet::new());
        }
        let party = peer.into().party();
        // A peer's first request comes first, or a few greedy ones could starve the rest.
        match (party, !self.served.1.contains(&party)) {
            (Peer::Seat(_), true) => true,
            (Peer::Seat(seat), false) => {
                self.by_seat[&seat].room(ONE_PEER, now).min(self.by_seats.room(ALL_SEATS, now))
                    > 0.0
            }
            (Peer::At(_), true) => self.by_strangers.room(ONE_PEER, now) > -ONE_PEER.at_once,
            (Peer::At(_), false) => self.by_strangers.room(ONE_PEER, now) > 0.0,
        }
    }

    /// Call it after [`Self::allows`], whose time it takes.
    pub fn spend(&mut self, peer: impl Into<Peer>, pieces: usize) {
        let (party, pieces, now) = (peer.into().party(), pieces as f64, self.now);
        self.served.1.insert(party);
        match party {
            Peer::Seat(seat) => {
                self.by_seat.entry(seat).or_default().spend(pieces, ONE_PEER, now);
                self.by_seats.spend(pieces, ALL_SEATS, now);
            }
            Peer::At(_) => self.by_strangers.spend(pieces, ONE_PEER, now),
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

#[test]
fn a_greedy_third_leaves_each_other_validator_an_answer_a_second() {
    let start = Instant::now();
    let (mut budget, mut served) = (Budget::new(start), BTreeMap::<ValidatorId, u32>::new());
    for now in (0..100).map(|tick| start + SECOND / 10 * tick) {
        for seat in 0..300 {
            if budget.allows(Peer::Seat(seat), now) {
                budget.spend(Peer::Seat(seat), 64);
                *served.entry(seat).or_default() += 1;
            }
        }
    }
    assert!(served[&299] >= 10 && served.values().sum::<u32>() < 4000, "{}", served[&299]);
}
