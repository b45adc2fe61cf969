//! How fast to ask one peer for pieces. The rate grows until answers begin to queue, and then stays
//! near what arrives. Loss alone does not slow it: a lossy link is not a full one.

use std::time::Duration;
use tokio::time::Instant;

/// Asked of a peer before anything is known of the way to it.
pub const FIRST_PIECES: usize = 32;
/// Pieces a second. The most leaves room for votes in the link's allowance.
const MOST_RATE: f64 = 2500.0;
const LEAST_RATE: f64 = 2.0;
/// Seconds of delay, beyond jitter, that are taken for a queue.
const QUEUE_S: f64 = 0.05;
const SHORTEST_ROUND_S: f64 = 0.2;
/// Fewer say little about a rate, so a round waits up to a second for this many.
const ROUND_PIECES: f64 = 12.0;
/// Unspent credit covers one tick of the node, and no more.
const BURST_S: f64 = 0.12;
/// Requests are no more frequent than this.
const REQUEST_GAP_S: f64 = 0.01;

/// Round trips, in seconds.
struct Delay {
    least: f64,
    smooth: f64,
    last: f64,
    /// Between neighbouring pieces, which a queue delays alike.
    jitter: f64,
}

pub struct Flow {
    delay: Delay,
    rate: f64,
    credit: f64,
    credited: Instant,
    round_began: Instant,
    round_pieces: f64,
    /// Pieces a second that arrived in the latest rounds.
    arrived: [f64; 4],
    /// Rounds since a queue was seen. `None` while starting.
    clear_rounds: Option<u32>,
    pub heard: Instant,
}

impl Flow {
    /// `beside` is the rate of a flow that already fills the link, if one does.
    pub fn new(round_trip: Duration, beside: Option<f64>, now: Instant) -> Self {
        let trip = round_trip.as_secs_f64();
        Self {
            delay: Delay { least: trip, smooth: trip, last: trip, jitter: 0.0 },
            rate: beside.unwrap_or(FIRST_PIECES as f64 / trip.max(SHORTEST_ROUND_S)),
            credit: 4.0,
            credited: now,
            round_began: now,
            round_pieces: 0.0,
            arrived: [0.0; 4],
            clear_rounds: beside.map(|_| 0),
            heard: now,
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Its rate, if it is in use and has found that the link carries no more.
    pub fn filling_rate(&self, now: Instant) -> Option<f64> {
        let is_filling = self.clear_rounds.is_some() && !self.is_at_limit() && self.is_in_use(now);
        is_filling.then_some(self.rate)
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        now - self.heard < 3 * self.patience()
    }

    /// Whether only another peer could add speed.
    pub fn is_at_limit(&self) -> bool {
        self.rate >= MOST_RATE
    }

    /// After this long a piece is taken to be lost.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f64(1.25 * self.delay.smooth + 4.0 * self.delay.jitter + 0.1)
    }

    /// How many pieces may be asked for now.
    pub fn allowance(&mut self, now: Instant) -> usize {
        let earned = self.rate * (now - self.credited).as_secs_f64();
        self.credit = (self.credit + earned).min((self.rate * BURST_S).max(4.0));
        self.credited = now;
        if self.credit < self.rate * REQUEST_GAP_S { 0 } else { self.credit as usize }
    }

    pub fn spend(&mut self, pieces: usize) {
        self.credit -= pieces as f64;
    }

    pub fn on_piece(&mut self, round_trip: Duration, now: Instant) {
        let (trip, delay) = (round_trip.as_secs_f64(), &mut self.delay);
        delay.jitter += ((trip - delay.last).abs() - delay.jitter) / 8.0;
        delay.smooth += (trip - delay.smooth) / 4.0;
        (delay.least, delay.last) = (delay.least.min(trip), trip);
        let is_queued = delay.smooth > delay.least + QUEUE_S + 2.0 * delay.jitter;
        (self.heard, self.round_pieces) = (now, self.round_pieces + 1.0);

        let is_starting = self.clear_rounds.is_none();
        if is_starting {
            self.rate += 1.5 / delay.smooth.max(SHORTEST_ROUND_S / 2.0);
        }
        let round_s = (now - self.round_began).as_secs_f64();
        let is_telling = self.round_pieces >= ROUND_PIECES || round_s >= 1.0;
        if (is_telling && round_s >= delay.smooth.max(SHORTEST_ROUND_S))
            || (is_starting && is_queued)
        {
            self.arrived.rotate_right(1);
            self.arrived[0] = self.round_pieces / round_s.max(QUEUE_S);
            (self.round_began, self.round_pieces) = (now, 0.0);
            self.end_round(is_queued);
        }
        self.rate = self.rate.clamp(LEAST_RATE, MOST_RATE);
    }

    fn end_round(&mut self, is_queued: bool) {
        let best = self.arrived.into_iter().fold(0.0, f64::max);
        (self.rate, self.clear_rounds) = match self.clear_rounds {
            _ if is_queued => (self.rate.min(0.9 * best), Some(0)),
            None if self.rate < 10.0 * best => (self.rate, None),
            // A link that drops without queueing shows only in how little arrives.
            rounds => {
                let rounds = rounds.unwrap_or(0) + 1;
                let gain = if rounds <= 3 { 1.2 } else { 2.0 };
                ((gain * self.rate).min(3.0 * best), Some(rounds))
            }
        };
    }
}
