//! Bounds the pairing checks that bring nothing. Each is charged to a proven address, so a flood
//! keeps out only its own senders.

use crate::{peer::Peer, timers::FORGER_IGNORED_FOR};
use lattice_link::{Limit, Limiter};
use std::collections::VecDeque;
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
}

impl Forgers {
    pub fn note(&mut self, peer: Peer, now: Instant) {
        self.noted.truncate(self.lately(now).count());
        self.noted.push_front((peer, now));
        if peer.seat().is_none() {
            self.strangers.spend(1.0, STRANGERS, now);
        }
    }

    pub fn is_worth_a_check(&self, peer: Peer, now: Instant) -> bool {
        let of_its_party = || self.lately(now).filter(|it| it.party() == peer.party()).count();
        let has_room =
            || self.strangers.room(STRANGERS, now) >= 1.0 && of_its_party() < MOST_OF_ONE_PARTY;
        self.lately(now).all(|it| it != peer) && (peer.seat().is_some() || has_room())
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
