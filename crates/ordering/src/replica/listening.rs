//! How long a starting node listens for peers beyond the first quorum (`docs/recovery.md`, rule S3).

use super::{Credence, Replica};
use crate::timers::{AWAY_AFTER, LISTENED_FOR};
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;
use tokio::time::Instant;

#[derive(Default)]
pub struct Listening {
    /// From the question that a quorum has answered. Before that its own network may have been down.
    since: Option<Instant>,
    /// The peers that have their own records.
    present: BTreeMap<ValidatorId, Presence>,
    pub is_over: bool,
}

struct Presence {
    since: Instant,
    /// It is asked again and again, so it is away if it is silent beyond this.
    due: Instant,
}

impl Presence {
    fn lasts(&self, now: Instant) -> bool {
        now <= self.due
    }
}

impl Listening {
    pub fn note_answer(&mut self, peer: ValidatorId, credence: Credence, now: Instant) {
        let stayed = self.present.remove(&peer).filter(|it| it.lasts(now));
        if credence.has_own_record() {
            let due = now + AWAY_AFTER;
            self.present.insert(peer, Presence { since: stayed.map_or(now, |it| it.since), due });
        }
    }

    pub fn is_present(&self, peer: ValidatorId, now: Instant) -> bool {
        self.present.get(&peer).is_some_and(|it| it.lasts(now))
    }

    /// Whether it must answer again soon, or will count as away.
    pub fn is_fading(&self, peer: ValidatorId, now: Instant) -> bool {
        self.present.get(&peer).is_some_and(|it| !it.lasts(now + AWAY_AFTER / 2))
    }

    pub fn forget_answers(&mut self) {
        self.present.clear();
    }

    pub fn begin_no_sooner_than(&mut self, asked_at: Instant) {
        self.since = self.since.map(|since| since.max(asked_at));
    }
}

impl Replica {
    /// For as long as there is proof that the network is further on. No hold ends meanwhile.
    pub fn listen_anew(&mut self) {
        self.listening = Listening::default();
    }

    /// Since when a quorum with their own records has been up, for any witness to find.
    pub(super) fn own_quorum_since(&self, now: Instant) -> Option<Instant> {
        let present = self.listening.present.values().filter(|it| it.lasts(now));
        let mut arrivals = Vec::from_iter(present.map(|it| it.since));
        arrivals.sort_unstable();
        let peers = self.committee.seats().quorum() - usize::from(self.claim.is_own());
        arrivals.get(peers.checked_sub(1)?).copied()
    }

    pub(super) fn stop_listening_if_due(&mut self, now: Instant) {
        let since = *self.listening.since.get_or_insert(now);
        let is_over =
            !self.rejoin.lacks_a_quorum(self.committee.seats()) && now - since >= LISTENED_FOR;
        if !std::mem::replace(&mut self.listening.is_over, is_over) && is_over {
            self.on_listened(now);
        }
    }
}
