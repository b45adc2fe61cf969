//! How fast to ask one peer for pieces. The rate grows until answers stand in a queue, and then stays
//! a little under what arrives, which leaves the line's room to proposals and votes.
//!
//! Loss alone does not slow it: a lossy line is not a full one. Nor does a delay that stays when it
//! asks for less, as that of a busy host or of a new route does.

use lattice_link::{Limit, Limiter};
use std::time::Duration;
use tokio::time::Instant;

/// Asked of a peer before anything is known of the way to it.
pub const FIRST_PIECES: usize = 32;
/// Pieces a second. The most leaves room for votes in the link's allowance.
const MOST_RATE: f64 = 2500.0;
const LEAST_RATE: f64 = 2.0;
/// Seconds of delay, beyond jitter, that are taken for a queue: alone, and beside loss.
const QUEUE_S: f64 = 0.05;
const FULL_QUEUE_S: f64 = 0.004;
/// What arrives where 30% are lost each way.
const LEAST_USUAL_SHARE: f64 = 0.5;
/// A round is lossy if less than this part of the usual share arrives.
const LOSSY_BELOW: f64 = 0.9;
/// Of what arrived when a queue appeared, and of the rate while that queue drains.
const SHARE_USED: f64 = 0.85;
/// A queue is not the flow's own if so many rounds of halving the rate leave this share of it.
const ROUNDS_TO_DRAIN: i32 = 4;
const UNDRAINED_SHARE: f64 = 0.85;
/// So many of the first pieces, which are sent at once, show the line's speed by how they are spaced.
const TIMED_PIECES: usize = FIRST_PIECES / 2;
/// A flow that takes this share of that speed, or at most this rate, is not the cause of a delay.
const HARMLESS_SHARE: f64 = 0.1;
const MOST_HARMLESS_RATE: f64 = 500.0;
/// A delay that rises makes a round or two look as if they had lost most pieces.
const HARMFUL_OVERFLOWS: u32 = 3;
const SHORTEST_ROUND_S: f64 = 0.2;
/// Fewer say little about a rate, so a round waits up to a second for this many.
const ROUND_PIECES: usize = 12;
/// The answers to one request come at once, and must fit a short queue.
const BURST_S: f64 = 0.02;
const LEAST_BURST: f64 = 3.0;
/// While answers pause, the node wakes this often to go on asking.
pub const REQUESTS_APART: Duration = Duration::from_millis(10);
/// Requests are no more frequent than this.
const REQUEST_GAP_S: f64 = 0.005;

/// Round trips, in seconds.
struct Delay {
    /// Without a queue.
    least: f64,
    smooth: f64,
    last: f64,
    /// Between neighbouring pieces, which a queue delays alike.
    jitter: f64,
}

struct Round {
    began: Instant,
    asked: usize,
    /// Of each piece that has arrived.
    trips: Vec<f64>,
}

impl Round {
    fn new(began: Instant) -> Self {
        Self { began, asked: 0, trips: Vec::new() }
    }

    /// The least of its second half. A proposal delays a few pieces, and a full line all of them.
    fn standing_delay(&self) -> f64 {
        self.trips[self.trips.len() / 2..].iter().copied().fold(f64::MAX, f64::min)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Starting,
    /// So many rounds in a row have ended with a queue that was no shorter than before.
    Queued {
        rounds: i32,
        longest_s: f64,
    },
    /// So many have ended without one.
    Clear(usize),
}

pub struct Flow {
    delay: Delay,
    rate: f64,
    /// Delay alone never slows it to less than this.
    harmless_rate: f64,
    /// How many rounds in a row have ended with a queue, and have lost most pieces.
    overflows: u32,
    phase: Phase,
    spent: Limiter,
    round: Round,
    /// Pieces a second that were asked for in the last round, and that arrived in the latest few.
    asked: f64,
    arrived: [f64; 4],
    /// The share that arrives while nothing queues.
    usual_share: f64,
    pub heard: Instant,
}

impl Flow {
    /// `beside` is a flow that already fills the link, if one does. Its queue delays this one too.
    pub fn new(round_trip: Duration, beside: Option<&Self>, now: Instant) -> Self {
        let trip = round_trip.as_secs_f64();
        let least = beside.map_or(trip, |Self { delay, .. }| {
            (trip - (delay.last - delay.least)).max(delay.least).min(trip)
        });
        let harmless_rate = beside.map_or(LEAST_RATE, |flow| flow.harmless_rate);
        let beside = beside.map(|flow| flow.limit().per_second);
        Self {
            delay: Delay { least, smooth: trip, last: trip, jitter: 0.0 },
            rate: beside.unwrap_or(first_rate(trip)),
            phase: beside.map_or(Phase::Starting, |_| Phase::Clear(0)),
            harmless_rate,
            overflows: 0,
            spent: Limiter::default(),
            round: Round::new(now),
            asked: 0.0,
            arrived: [0.0; 4],
            usual_share: 1.0,
            heard: now,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Its rate, if it is in use and has found that the link carries no more.
    pub fn filling_rate(&self, now: Instant) -> Option<f64> {
        let has_settled = self.phase != Phase::Starting && self.rate < MOST_RATE;
        (has_settled && self.is_in_use(now)).then_some(self.rate)
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        now - self.heard < 3 * self.patience()
    }

    /// Whether only another peer could add speed.
    pub fn is_at_limit(&self) -> bool {
        self.rate >= MOST_RATE && self.arrived[0] >= LOSSY_BELOW * self.usual_share * MOST_RATE
    }

    /// After this long a piece is taken to be lost.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f64(1.25 * self.delay.smooth + 4.0 * self.delay.jitter + 0.1)
    }

    /// How many pieces may be asked for now.
    pub fn allowance(&self, now: Instant) -> usize {
        let room = self.spent.room(self.limit(), now);
        if room < self.limit().per_second * REQUEST_GAP_S { 0 } else { room as usize }
    }

    pub fn spend(&mut self, pieces: usize, now: Instant) {
        self.spent.spend(pieces as f64, self.limit(), now);
        self.round.asked += pieces;
    }

    pub fn on_piece(&mut self, round_trip: Duration, is_full: bool, now: Instant) {
        let (trip, delay) = (round_trip.as_secs_f64(), &mut self.delay);
        delay.jitter += ((trip - delay.last).abs() - delay.jitter) / 8.0;
        delay.smooth += (trip - delay.smooth) / 4.0;
        // A thin line carries a short piece sooner, and all others would then seem to have queued.
        if is_full {
            delay.least = delay.least.min(trip);
        }
        (delay.last, self.heard) = (trip, now);
        self.round.trips.push(trip);

        let round_s = (now - self.round.began).as_secs_f64();
        let is_telling = self.round.trips.len() >= ROUND_PIECES || round_s >= 1.0;
        let is_over = is_telling && round_s >= delay.smooth.max(SHORTEST_ROUND_S);
        if self.phase == Phase::Starting {
            self.rate += 1.5 / delay.smooth.max(SHORTEST_ROUND_S / 2.0);
            if self.arrived[0] == 0.0 && self.round.trips.len() == TIMED_PIECES {
                let speed = TIMED_PIECES as f64 / round_s;
                self.harmless_rate = (HARMLESS_SHARE * speed).clamp(LEAST_RATE, MOST_HARMLESS_RATE);
            }
        }
        if is_over || (self.phase == Phase::Starting && self.queue_s() > QUEUE_S) {
            self.end_round(round_s.max(QUEUE_S));
            self.round = Round::new(now);
        }
        self.rate = self.rate.clamp(self.harmless_rate, MOST_RATE);
    }

    fn limit(&self) -> Limit {
        // As with a window of pieces in flight, a queue slows the asking at once, and not a round later.
        let Delay { least, smooth, last, jitter } = self.delay;
        let share = (least + jitter + QUEUE_S) / smooth.min(last);
        let per_second = (self.rate * share.min(1.0)).max(self.harmless_rate);
        Limit { per_second, at_once: (per_second * BURST_S).max(LEAST_BURST) }
    }

    fn queue_s(&self) -> f64 {
        self.round.standing_delay() - self.delay.least - self.delay.jitter
    }

    fn end_round(&mut self, round_s: f64) {
        let [asked, arrived] =
            [self.round.asked, self.round.trips.len()].map(|n| n as f64 / round_s);
        // What arrives in a round's first round trip was asked for in the round before.
        let earlier = (self.delay.smooth / round_s).min(1.0);
        let share = (arrived / (earlier * self.asked + (1.0 - earlier) * asked)).min(1.0);
        if self.round.standing_delay() < self.delay.least + FULL_QUEUE_S {
            // Pieces past an item's end look lost too, but chance loses in every round.
            let weight = if share > self.usual_share { 0.5 } else { 0.125 };
            self.usual_share += weight * (share.max(LEAST_USUAL_SHARE) - self.usual_share);
        }
        let is_lossy = share < LOSSY_BELOW * self.usual_share;
        let queue_s = self.queue_s();
        let is_queued = queue_s > if is_lossy { FULL_QUEUE_S } else { QUEUE_S };
        let is_overflowing = is_queued && share < LEAST_USUAL_SHARE;
        self.overflows = if is_overflowing { self.overflows + 1 } else { 0 };
        if self.overflows >= HARMFUL_OVERFLOWS {
            // A node that was held up reads many pieces at once, however thin its line is.
            self.harmless_rate = (self.harmless_rate / 4.0).max(LEAST_RATE);
        }
        self.arrived.rotate_right(1);
        (self.asked, self.arrived[0]) = (asked, arrived);

        let best = self.arrived.into_iter().fold(0.0, f64::max);
        let newly_queued = Phase::Queued { rounds: 1, longest_s: queue_s };
        (self.rate, self.phase) = match self.phase {
            Phase::Queued { .. } if !is_queued => (self.rate, Phase::Clear(0)),
            Phase::Queued { longest_s, .. } if queue_s < UNDRAINED_SHARE * longest_s => {
                (SHARE_USED * self.rate, newly_queued)
            }
            Phase::Queued { rounds: ROUNDS_TO_DRAIN, .. } => {
                self.delay.least = self.round.standing_delay();
                (
                    (self.rate * 2f64.powi(ROUNDS_TO_DRAIN)).max(first_rate(self.delay.least)),
                    Phase::Starting,
                )
            }
            Phase::Queued { rounds, longest_s } => {
                let longest_s = longest_s.max(queue_s);
                (self.rate / 2.0, Phase::Queued { rounds: rounds + 1, longest_s })
            }
            _ if is_queued => (self.rate.min(SHARE_USED * best / self.usual_share), newly_queued),
            Phase::Starting if asked < 10.0 * best => (self.rate, Phase::Starting),
            // A line that drops without queueing shows only in how little arrives.
            Phase::Starting => (3.0 * best, Phase::Clear(0)),
            Phase::Clear(rounds) => {
                let gain = if rounds < 3 || is_lossy { 1.2 } else { 1.5 };
                ((gain * self.rate).min(3.0 * best), Phase::Clear(rounds + 1))
            }
        };
    }
}

fn first_rate(round_trip_s: f64) -> f64 {
    FIRST_PIECES as f64 / round_trip_s.max(SHORTEST_ROUND_S)
}
