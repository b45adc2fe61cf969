//! How long a starting node listens for a peer that may show its record to be old.
//!
//! A peer that has moved, is far off or is in a later era is heard of long before it can answer.
//! Anyone can fake such a sign, so signs put off the end only for a while.

use super::{Overlay, Standing};
use crate::timers::{HELD_UNNOTICED_FOR, LISTENED_AT_MOST, LISTENED_FOR};
use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

#[derive(Default)]
pub struct Listening {
    /// From the question that a quorum has answered. Before that its own network may have been down.
    since: Option<Instant>,
    /// Those that may know better and have not answered, with the last sign of each.
    awaited: BTreeMap<ValidatorId, Instant>,
    /// When each of that quorum answered, and how long it had taken.
    first_answers: BTreeMap<ValidatorId, (Instant, Duration)>,
    has_said_why: bool,
    pub is_over: bool,
}

impl Listening {
    pub fn awaits_a_peer(&self) -> bool {
        !self.is_over && !self.awaited.is_empty()
    }

    /// A network that is down may hold a question, which then says nothing of when it came up. The
    /// same peer's next answer shows that by being far quicker, and is given some time to come.
    pub fn note_answer(
        &mut self,
        peer: ValidatorId,
        asked_at: Instant,
        lacked_a_quorum: bool,
        now: Instant,
    ) {
        let took = now - asked_at;
        if lacked_a_quorum {
            self.begin_no_sooner_than(now - took.min(LISTENED_FOR - HELD_UNNOTICED_FOR));
            self.first_answers.entry(peer).or_insert((now, took));
        }
        if let Some(&(answered_at, first)) = self.first_answers.get(&peer)
            && first > took + took.max(HELD_UNNOTICED_FOR)
        {
            self.begin_no_sooner_than(answered_at);
        }
    }

    fn begin_no_sooner_than(&mut self, asked_at: Instant) {
        self.since = self.since.map(|since| since.max(asked_at));
    }

    pub fn begin_anew(&mut self) {
        (self.since, self.is_over) = (None, false);
    }
}

impl Overlay {
    /// `peer` seems to be up, and may be further on than this node.
    pub fn listen_for(&mut self, peer: ValidatorId, now: Instant) {
        if self.rejoin.is_in_first_round() && self.rejoin.answer_of(peer).is_none() {
            self.listening.awaited.insert(peer, now);
        }
    }

    /// For as long as there is proof that the network is further on.
    pub fn listen_anew(&mut self) {
        self.listening.begin_anew();
    }

    /// Whether this node puts off vouching for its record.
    pub fn is_listening(&self) -> bool {
        self.rejoin.is_in_first_round() && !self.listening.is_over
    }

    pub(super) fn stop_listening_if_due(&mut self, now: Instant) {
        let Self { listening, rejoin, committee, .. } = self;
        let since = *listening.since.get_or_insert(now);
        let listened = now - if rejoin.lacks_a_quorum(committee.rules()) { now } else { since };
        let awaited = &mut listening.awaited;
        awaited
            .retain(|&peer, &mut at| now - at < LISTENED_FOR && rejoin.answer_of(peer).is_none());
        // In a large network the one that is awaited reaches only a few in time.
        let has_cause = !awaited.is_empty() || rejoin.has_answer(Standing::Wary);
        let is_over = listened >= if has_cause { LISTENED_AT_MOST } else { LISTENED_FOR };
        let is_held_up = !is_over && listened >= LISTENED_FOR && rejoin.is_in_first_round();
        if is_held_up && !std::mem::replace(&mut listening.has_said_why, true) {
            tracing::info!(
                peer = awaited.keys().next(),
                "listening for up to {} s, since a validator that has not answered may be further on",
                LISTENED_AT_MOST.as_secs()
            );
        }
        if !std::mem::replace(&mut listening.is_over, is_over) && is_over {
            self.on_listened(now);
        }
    }
}
