//! Bounds the pairing checks that bring nothing. Each is charged to a proven address, so a flood
//! keeps out only its own senders.

use crate::{peer::Peer, timers::FORGER_IGNORED_FOR};
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
};
use tokio::time::Instant;

/// So that one forger does not silence the others on its host.
const MOST_OF_ONE_PARTY: usize = 4;
/// For all who hold no seat together. It takes 1,920 hosts to keep this used up.
const STRANGERS: Limit = Limit::per_second(128);

#[derive(Default)]
pub struct Forgers {
    /// Who has lately sent something false or useless, and when, the latest first.
    noted: VecDeque<(Peer, Instant)>,
    strangers: Limiter,
    /// Where each seat's holder has last shown its credential.
    holders: BTreeMap<ValidatorId, SocketAddr>,
}

impl Forgers {
    /// Whoever is at `address` gets the seat's checks from now on, and none of the strangers'.
    pub fn charge_to(&mut self, seat: ValidatorId, address: SocketAddr) {
        self.holders.insert(seat, address);
    }

    fn charged_for(&self, peer: Peer) -> Peer {
        let holder = self.holders.iter().find(|&(_, &at)| Peer::At(at) == peer);
        holder.map_or(peer, |(&seat, _)| seat.into())
    }

    pub fn is_a_stranger(&self, peer: Peer) -> bool {
        self.charged_for(peer).seat().is_none()
    }

    pub fn has_checks_for_strangers(&self, count: usize, now: Instant) -> bool {
        self.strangers.room(STRANGERS, now) >= count as f64
    }

    /// Whether it is a stranger, and others have used up the checks for those, or for its host.
    pub fn is_crowded_out(&self, peer: Peer, now: Instant) -> bool {
        let of_its_party = || self.lately(now).filter(|it| it.party() == peer.party()).count();
        self.is_a_stranger(peer)
            && (!self.has_checks_for_strangers(1, now) || of_its_party() >= MOST_OF_ONE_PARTY)
    }

    pub fn note(&mut self, peer: Peer, now: Instant) {
        let peer = self.charged_for(peer);
        self.noted.truncate(self.lately(now).count());
        self.noted.push_front((peer, now));
        if peer.seat().is_none() {
            self.strangers.spend(1.0, STRANGERS, now);
        }
    }

    pub fn is_worth_a_check(&self, peer: Peer, now: Instant) -> bool {
        let charged = self.charged_for(peer);
        !self.is_crowded_out(peer, now) && self.lately(now).all(|it| it != charged)
    }

    fn lately(&self, now: Instant) -> impl Iterator<Item = Peer> {
        let recent = self.noted.iter().take_while(move |&&(_, at)| now - at < FORGER_IGNORED_FOR);
        recent.map(|&(peer, _)| peer)
    }
}

#[test]
fn a_host_gets_a_few_checks_and_all_strangers_a_bounded_number_and_a_seat_keeps_its_own() {
    let (mut forgers, now) = (Forgers::default(), Instant::now());
    let mut checked = |peers: &mut dyn Iterator<Item = Peer>, now| {
        let forge = |&peer: &Peer| {
            forgers.is_worth_a_check(peer, now).then(|| forgers.note(peer, now)).is_some()
        };
        peers.filter(forge).count()
    };
    let at = |host: u16, port| Peer::At(([0x2001, 0xdb8, host, port, 0, 0, 0, port], port).into());
    assert_eq!(checked(&mut (1..1000).map(|port| at(0, port)), now), MOST_OF_ONE_PARTY);
    let later = now + crate::timers::SECOND;
    assert_eq!(checked(&mut (0..1000).map(|host| at(host, 1)), later), 128);
    assert_eq!(checked(&mut [Peer::Seat(1); 9].into_iter(), later), 1);
    assert_eq!(checked(&mut [at(0, 1); 9].into_iter(), now + FORGER_IGNORED_FOR), 1);
}
