//! How long a starting node listens for peers beyond the first quorum (`docs/recovery.md`, rule S3).

use super::Replica;
use crate::timers::LISTENED_FOR;
use tokio::time::Instant;

#[derive(Default)]
pub struct Listening {
    /// From the question that a quorum has answered. Before that its own network may have been down.
    since: Option<Instant>,
    /// Since when a quorum with their own records has been up, for any witness to find.
    pub own_quorum_since: Option<Instant>,
    pub is_over: bool,
}

impl Listening {
    pub fn note_own_quorum(&mut self, is_up: bool, now: Instant) {
        self.own_quorum_since = is_up.then(|| self.own_quorum_since.unwrap_or(now));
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

    pub(super) fn stop_listening_if_due(&mut self, now: Instant) {
        let since = *self.listening.since.get_or_insert(now);
        let is_over =
            !self.rejoin.lacks_a_quorum(self.committee.seats()) && now - since >= LISTENED_FOR;
        if !std::mem::replace(&mut self.listening.is_over, is_over) && is_over {
            self.on_listened(now);
        }
    }
}
