//! How much the network loses.
//!
//! A liar can skip serials or leave checks unanswered, and so show any loss that it likes. So loss
//! is believed only while more peers have shown some than can lie.

use crate::timers::LOSS_REMEMBERED_FOR;
use lattice_protocol::{Seats, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// The share follows about so many of the latest fragments.
const SAMPLES: f64 = 128.0;

#[derive(Default)]
pub struct Loss {
    share: f64,
    /// When a datagram to or from each peer was last lost.
    losers: BTreeMap<ValidatorId, Instant>,
}

impl Loss {
    pub fn note_fragment(&mut self, peer: ValidatorId, follows_a_gap: bool, now: Instant) {
        self.share += (f64::from(follows_a_gap) - self.share) / SAMPLES;
        if follows_a_gap {
            self.note_loser(peer, now);
        }
    }

    /// Its datagram has come after all, by a longer way.
    pub fn take_back_a_gap(&mut self) {
        self.share = (self.share - 1.0 / SAMPLES).max(0.0);
    }

    pub fn note_loser(&mut self, peer: ValidatorId, now: Instant) {
        self.losers.insert(peer, now);
    }

    pub fn expire(&mut self, now: Instant) {
        self.losers.retain(|_, at| now - *at < LOSS_REMEMBERED_FOR);
    }

    pub fn believed(&self, seats: &Seats) -> f64 {
        // A few honest peers lose a datagram on any network.
        let is_common = self.losers.len() > seats.faulty() + seats.quorum() / 10;
        if is_common { self.share } else { 0.0 }
    }
}
