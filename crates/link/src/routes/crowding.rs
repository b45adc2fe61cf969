//! Holding back while a queue that all paths share is full: a host's, a site's or the node's own.
//!
//! To a check, such a queue looks like a cut, and the answer to a cut is more datagrams. If a large
//! network gave that answer, it would keep the queue full for good. What tells the two apart is that
//! echoes still come, but late. A node that sees only such echoes pays for its checks, second copies
//! and repeated questions from a small allowance.

use super::{Errand, Path, Route, Routes, budget::share_of_one, is_within};
use crate::{
    Limit, Limiter,
    frame::Control,
    timers::{
        CROWDED_FOR, CROWDING_TESTED_EVERY, GRACE, LONGEST_PATH, LONGEST_ROUND_TRIP,
        SAVED_IN_A_CROWD, SECOND, SHORT_PATHS_REMEMBERED_FOR, UNCROWDED_FOR,
    },
};
use lattice_protocol::{Signers, ValidatorId};
use rand::seq::IndexedRandom;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// In datagrams: one, and its answer.
pub const EXCHANGE: usize = 2;
/// So many peers in a row must answer late. One or two may be busy or far away.
const WITNESSES: usize = 3;
/// The allowance. Little is learnt through a full queue, and it drains only by what is left out.
const SHARE_OF_THE_BUDGET: f64 = 0.25;
/// Dozens of nodes may begin to collect votes in one second. At this pace each still reaches a quorum
/// of 900 before it gives up.
const NEW_QUESTIONS: Limit = Limit { per_second: 80.0, at_once: 160.0 };

pub struct Crowding {
    /// The usual round trip at its lowest, and when that was. The present one grows with the queue.
    least_usual: Option<(Duration, Instant)>,
    /// The last peers to answer late since any did in time, the latest first, and how long they took.
    late: VecDeque<(ValidatorId, Duration)>,
    suspected_until: Option<Instant>,
    /// The last peer to answer in time, and when it did.
    timely: Option<(ValidatorId, Instant)>,
    allowance: Limit,
    spent: Limiter,
    new_questions: Limiter,
    /// The allowance has run out since the last test.
    is_worth_a_test: bool,
    tested: Option<Instant>,
}

fn allowance(validators: usize) -> Limit {
    let per_second = share_of_one(validators).per_second * SHARE_OF_THE_BUDGET;
    Limit { per_second, at_once: per_second * SAVED_IN_A_CROWD.as_secs_f64() }
}

impl Crowding {
    pub fn new(validators: usize) -> Self {
        Self {
            least_usual: None,
            late: VecDeque::new(),
            suspected_until: None,
            timely: None,
            allowance: allowance(validators),
            spent: Limiter::default(),
            new_questions: Limiter::default(),
            is_worth_a_test: false,
            tested: None,
        }
    }

    pub fn share_among(&mut self, validators: usize) {
        self.allowance = allowance(validators);
    }

    pub fn note_echo(&mut self, peer: ValidatorId, took: Duration, usual: Duration, now: Instant) {
        let is_replaced = |(least, at)| usual <= least || now - at >= SHORT_PATHS_REMEMBERED_FOR;
        if !usual.is_zero() && self.least_usual.is_none_or(is_replaced) {
            self.least_usual = Some((usual, now));
        }
        let least_usual = self.least_usual.map_or(usual, |(least, _)| least);
        if took < (2 * least_usual + 2 * GRACE).min(LONGEST_PATH) {
            self.timely = Some((peer, now));
            return self.late.clear();
        }
        self.late.retain(|&(other, _)| other != peer);
        self.late.truncate(WITNESSES - 1);
        self.late.push_front((peer, took.min(LONGEST_ROUND_TRIP)));
        if self.late.len() == WITNESSES {
            self.suspect(now);
        }
    }

    fn suspect(&mut self, now: Instant) {
        self.suspected_until = Some(now + self.patience() + CROWDED_FOR);
    }

    /// How long an answer may take. The queue may have grown since the last echo joined it.
    fn patience(&self) -> Duration {
        2 * self.late.iter().map(|&(_, took)| took).min().unwrap_or_default()
    }

    /// Whether the node may cause so many datagrams, which it then pays for.
    pub fn allows(&mut self, datagrams: usize, now: Instant) -> bool {
        let is_paid = Some(now) >= self.suspected_until
            || self.spent.admit(datagrams as u32, self.allowance, now);
        self.is_worth_a_test |= !is_paid;
        is_paid || self.refuter(now).is_some()
    }

    /// `unanswered` is when the last question to that peer left.
    fn allows_question(&mut self, unanswered: Option<Instant>, now: Instant) -> bool {
        let is_new = !is_within(unanswered, self.patience(), now);
        (is_new && self.new_questions.admit(1, NEW_QUESTIONS, now)) || self.allows(EXCHANGE, now)
    }

    /// A peer that has just answered in time.
    fn refuter(&self, now: Instant) -> Option<ValidatorId> {
        self.timely.filter(|&(_, at)| now - at < UNCROWDED_FOR).map(|(peer, _)| peer)
    }
}

impl Routes {
    /// Leaves out those whose last question may still stand in a full queue, and those beyond a slow pace.
    pub fn thin_out_questions(&mut self, peers: &mut Vec<ValidatorId>, now: Instant) {
        // In turns, or the dead would take every question.
        let mut asked = peers.clone();
        asked.sort_by_key(|&peer| self.peer(peer).questioned);
        asked.retain(|&peer| {
            let questioned = &mut self.peers[usize::from(peer)].questioned;
            let is_allowed = self.crowding.allows_question(*questioned, now);
            if is_allowed {
                *questioned = Some(now);
            }
            is_allowed
        });
        let asked = Signers::from_iter(asked);
        peers.retain(|&peer| asked.contains(peer));
    }

    pub fn may_add(&mut self, datagrams: usize, now: Instant) -> bool {
        self.crowding.allows(datagrams, now)
    }

    /// Call it when no one seems to answer. If the node still hears others, their echoes are more
    /// likely queued than cut off, and a search of all peers would lengthen that queue the most.
    pub(super) fn wait_for_late_echoes(&mut self, now: Instant) {
        let heard = self.peers.iter().filter(|peer| is_within(peer.heard_directly, SECOND, now));
        if heard.count() >= WITNESSES {
            self.crowding.suspect(now);
        }
    }

    /// Liars can send late echoes unasked, and use up the allowance. So a node that needs more pings
    /// peers of its own choice, and is free for as long as one of them answers in time.
    pub(super) fn test_the_crowding(&mut self, now: Instant) {
        let Crowding { is_worth_a_test, tested, .. } = &mut self.crowding;
        if !is_within(*tested, CROWDING_TESTED_EVERY, now) && std::mem::take(is_worth_a_test) {
            *tested = Some(now);
            let refuter = self.crowding.refuter(now);
            let peer = refuter.or_else(|| self.neighbours().choose(&mut self.rng).copied());
            let route = Route { relays: Path::new(), is_checked: true };
            self.errands.extend(peer.map(|peer| Errand::Say(peer, route, Control::Ping)));
        }
    }
}
