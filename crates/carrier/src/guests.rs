//! The pace of parts for guests. They travel outside the link, so nothing else measures their way or repairs them.
//!
//! A guest acknowledges each part. The rate rises with those that arrive, and falls with those that do not.

use crate::{FIRST_GUEST, Key, PART_BYTES, timers::GUESTS_ANSWER_AWAITED_FOR};
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use std::collections::VecDeque;
use tokio::time::Instant;

/// In bytes a second. Lossy lines and guests that acknowledge nothing cannot bring it lower.
pub const LEAST_RATE: f64 = 4e5;
const MOST_RATE: f64 = 13e6;
const KEPT_AFTER_A_LOSS: f64 = 0.7;
/// Of each part's length, added to the rate: about so much of itself each second.
const FIRST_GROWTH: f64 = 0.7;
const GROWTH: f64 = 0.1;

pub struct GuestsPace {
    pub rate: f64,
    sent: Limiter,
    unanswered: VecDeque<(Instant, (ValidatorId, Key, u32))>,
    /// What was sent before then has had its say.
    lowered: Option<Instant>,
}

impl Default for GuestsPace {
    fn default() -> Self {
        let (sent, unanswered, lowered) = <_>::default();
        Self { rate: LEAST_RATE, sent, unanswered, lowered }
    }
}

impl GuestsPace {
    fn limit(&self) -> Limit {
        Limit { per_second: self.rate, at_once: PART_BYTES as f64 }
    }

    /// Whether a part may go to this peer, who may also be no guest.
    pub fn has_room(&self, to: ValidatorId, now: Instant) -> bool {
        to < FIRST_GUEST || self.sent.room(self.limit(), now) > 0.0
    }

    pub fn note_sent(&mut self, part @ (to, key, index): (ValidatorId, Key, u32), now: Instant) {
        if to < FIRST_GUEST {
            return;
        }
        let is_overdue = |(at, _): &mut (Instant, _)| now >= *at + GUESTS_ANSWER_AWAITED_FOR;
        while let Some((at, _)) = self.unanswered.pop_front_if(is_overdue) {
            if self.lowered.is_none_or(|lowered| at > lowered) {
                (self.rate, self.lowered) =
                    (LEAST_RATE.max(self.rate * KEPT_AFTER_A_LOSS), Some(now));
            }
        }
        self.sent.spend(key.length_of(index) as f64, self.limit(), now);
        self.unanswered.push_back((now, part));
    }

    pub fn note_arrived(&mut self, part @ (_, key, index): (ValidatorId, Key, u32)) {
        if let Some(nth) = self.unanswered.iter().position(|(_, it)| *it == part) {
            self.unanswered.remove(nth);
            let growth = if self.lowered.is_some() { GROWTH } else { FIRST_GROWTH };
            self.rate = MOST_RATE.min(self.rate + growth * key.length_of(index) as f64);
        }
    }
}

#[test]
fn the_rate_settles_near_that_of_the_line() {
    use std::time::Duration;
    let key =
        Key { shard: 0, content: lattice_protocol::Content::of(&vec![0; PART_BYTES]).unwrap() };
    for line in [1e6, 2.5e6, 1e7] {
        let (mut pace, began, mut arrived) = (GuestsPace::default(), Instant::now(), 0.0);
        for now in (0..60_000).map(|ms| began + Duration::from_millis(ms)) {
            if pace.has_room(FIRST_GUEST, now) {
                pace.note_sent((FIRST_GUEST, key, 0), now);
                // Every part loses slips while the line is overrun.
                if pace.rate <= line {
                    pace.note_arrived((FIRST_GUEST, key, 0));
                    arrived += PART_BYTES as f64;
                }
            }
        }
        assert!(arrived > 0.5 * 60.0 * line, "{line}: {arrived}");
    }
}
