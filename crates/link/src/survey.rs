//! How far away each peer is, for a node that is about to lead.
//!
//! A message that goes to all anyway asks each for an echo, once. Only an echo of that very stamp
//! counts, and this node's clock times it. So a peer can seem farther than it is, but nearer only
//! by guessing the millisecond in which it is asked.

use crate::{
    Link, Priority, Socket,
    routes::Routes,
    timers::{DISTANCE_KEPT_FOR, GRACE, SURVEY_BELIEVED_FOR, SURVEYS_APART},
};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

struct Distance {
    /// A busy loop at either end only ever lengthens a sample.
    least: Duration,
    measured: Instant,
    /// When the last survey that it answered began.
    answered: Instant,
}

#[derive(Default)]
pub struct Survey {
    /// The latest one's stamp and start, and the start of the one before.
    latest: Option<(u32, Instant)>,
    before: Option<Instant>,
    /// For those who have yet to answer it: when their copy had its turn on the uplink.
    awaited: BTreeMap<ValidatorId, Instant>,
    distances: BTreeMap<ValidatorId, Distance>,
}

impl Survey {
    pub fn on_echo(&mut self, peer: ValidatorId, stamp: u32, now: Instant) {
        let Some((_, answered)) = self.latest.filter(|&(latest, _)| latest == stamp) else {
            return;
        };
        let Some(left) = self.awaited.remove(&peer) else { return };
        let mut new = Distance { least: now - left, measured: now, answered };
        if let Some(old) = self.distances.get(&peer)
            && old.least < new.least
            && now - old.measured < DISTANCE_KEPT_FOR
        {
            new = Distance { answered, ..*old };
        }
        self.distances.insert(peer, new);
    }
}

impl Link {
    /// Like [`Self::send_chatter`], and it measures the [`Self::distances`] of those that are reached directly.
    pub fn send_surveying(
        &mut self,
        priority: Priority,
        to: &[ValidatorId],
        message: Bytes,
        socket: &mut dyn Socket,
    ) {
        let (now, before) = (self.now, self.survey.latest.map(|(_, began)| began));
        // If most have not answered the last, their echoes may still wait in a queue.
        let is_unanswered = 2 * self.survey.awaited.len() > to.len();
        let gap = if is_unanswered { SURVEY_BELIEVED_FOR / 2 } else { SURVEYS_APART };
        if before.is_some_and(|began| now - began < gap) {
            return self.send_chatter(priority, to, message, socket);
        }
        (self.survey.latest, self.survey.before) = (Some((self.stamp(), now)), before);
        self.survey.awaited.clear();
        for &peer in to {
            self.send_on(Routes::choose_for_survey, priority, &[peer], message.clone(), socket);
            self.survey.awaited.insert(peer, now + self.backlog());
        }
    }

    /// Two-thirds of the peers that have often answered are no farther than this. `None` while they
    /// are few. [`Self::usual_round_trip`] may be a neighbour's for a second, since a burst's first echo is.
    pub fn distance_of_most(&self) -> Option<Duration> {
        self.routes.distance_of_most()
    }

    /// The round trips of the peers that have just answered a survey, and so are up.
    pub fn distances(&self, now: Instant) -> Vec<(ValidatorId, Duration)> {
        let Survey { latest, before, distances, .. } = &self.survey;
        // An answer to the survey before counts until that to the latest is overdue.
        let is_up = |it: &Distance| {
            latest.is_some_and(|(_, began)| {
                let is_on_its_way = Some(it.answered) == *before && now - began < it.least + GRACE;
                now - it.answered < SURVEY_BELIEVED_FOR && (it.answered == began || is_on_its_way)
            })
        };
        let up = distances.iter().filter(|&(&peer, it)| is_up(it) && self.is_peer(peer));
        up.map(|(&peer, it)| (peer, it.least)).collect()
    }
}
