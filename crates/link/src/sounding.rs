//! Finds the uplink's rate with a series of trains.
//!
//! A train leaves at three times the rate in use, and what comes of its tail is what the line
//! carries. To lower the rate of a line with room, liars must be two-thirds of the witnesses.

use crate::{
    DATAGRAM_BYTES,
    queue::with_headers,
    timers::{LONGEST_TRAIN, SHORTEST_FULL_TRAIN, SLOW_BURST, SLOW_BURST_ON_ORDINARY_LINE},
    train::Outcome,
};

/// How many times faster than the rate in use a train leaves.
pub const HASTE: usize = 3;
/// The rest lets the line's queue drain.
const SHARE_USED: f64 = 0.95;
/// In bytes a second. A line is taken to have the envelope's 100 Mbit/s until it has been sounded.
pub const FIRST_RATE: f64 = SHARE_USED * 12.5e6;
/// From here on, a higher rate is not urgent.
pub const AMPLE_RATE: f64 = 0.8 * FIRST_RATE;
pub const LEAST_RATE: f64 = 64e3;
/// A train is then about as fast as one core can tag and send datagrams.
pub const MOST_RATE: f64 = 200e6;

/// In datagrams. Trains grow by steps, since a long one would block a slow line with a long queue.
const FIRST_LENGTH: usize = 48;
const GROWTH: usize = 6;
/// About 21 of its tail come, which gives a rate to a twentieth.
const LEAST_FULL_LENGTH: usize = 96;
/// With fewer of the tail, the rate is only a guess for the next train.
const ENOUGH_ARRIVED: usize = 14;
/// A train may show nothing only because a burst has just filled the queue.
const MOST_VAIN_TRAINS: u32 = 3;
const STEEPEST_FALL: f64 = 16.0;
/// A line has cut a train short if less of it passed, and has carried it whole if more did.
const CUT_BELOW: f64 = 0.5;
const WHOLE_ABOVE: f64 = 0.8;
/// If messages lose no more than this beyond what a whole train does, chance explains it.
const LOSS_MARGIN: f64 = 0.2;

pub struct Sounding {
    /// In bytes a second: the best guess so far.
    pub rate: f64,
    /// Of the present train, in datagrams.
    pub length: usize,
    former_rate: f64,
    /// The largest that the node has lately sent, in bytes. A line that takes it whole is good enough.
    burst: usize,
    /// The largest share of a message that may have been lost.
    suspected_loss: f64,
    /// What the witnesses can tell of.
    most_length: usize,
    vain_trains: u32,
}

impl Sounding {
    pub fn new(rate: f64, burst: usize, suspected_loss: f64, most_length: usize) -> Self {
        Self {
            rate,
            length: FIRST_LENGTH,
            former_rate: rate,
            burst,
            suspected_loss,
            most_length,
            vain_trains: 0,
        }
    }

    /// Takes the present train's outcome. Returns whether another train must follow.
    pub fn goes_on_after(&mut self, outcome: Option<Outcome>) -> bool {
        let Some(outcome) = outcome else {
            self.vain_trains += 1;
            return self.vain_trains < MOST_VAIN_TRAINS;
        };
        let is_full = self.length >= self.full_length();
        let factor = SHARE_USED * HASTE as f64 * outcome.passed;
        let rate_tried = self.rate;
        if rate_tried == LEAST_RATE && outcome.passed < 1.0 / STEEPEST_FALL {
            // Loss that no rate cures is not that of a full line.
            self.rate = self.former_rate;
            return false;
        }
        // A short train may have passed only because the queue had room for it, and one that
        // was held up because the queue drained meanwhile.
        let may_rise = is_full && !outcome.was_held_up;
        let factor = factor.clamp(1.0 / STEEPEST_FALL, if may_rise { f64::MAX } else { 1.0 });
        self.rate = (self.rate * factor).clamp(LEAST_RATE, MOST_RATE);
        if outcome.passed < CUT_BELOW {
            self.length = self.full_length();
            let is_a_guess = outcome.tail_arrived < ENOUGH_ARRIVED && self.rate < rate_tried / 2.0;
            return !is_full || is_a_guess || factor == 1.0 / STEEPEST_FALL;
        }
        let telling_length = 2 * datagrams_in(self.burst as f64);
        let may_overflow =
            self.length < telling_length && self.suspected_loss > outcome.lost + LOSS_MARGIN;
        let goes_on = match is_full {
            true => may_rise && outcome.passed > WHOLE_ABOVE && self.wants_more(),
            false => may_overflow || self.wants_more(),
        };
        // The witnesses' own lines may be thin, so no train is longer than it must be.
        let needed = if self.wants_more() { usize::MAX } else { telling_length };
        self.length = self.full_length().min(self.length * GROWTH).min(needed);
        goes_on && !outcome.was_late
    }

    pub fn has_changed_much(&self) -> bool {
        self.rate.max(self.former_rate) > 1.5 * self.rate.min(self.former_rate)
    }

    fn wants_more(&self) -> bool {
        self.rate < FIRST_RATE / 2.0 || is_slow(self.burst, self.rate)
    }

    /// A train of this length outlasts any queue that the node's own bursts would.
    fn full_length(&self) -> usize {
        let [least, most] = [SHORTEST_FULL_TRAIN, LONGEST_TRAIN]
            .map(|time| HASTE as f64 * self.rate * time.as_secs_f64());
        let length = datagrams_in((2.0 * self.burst as f64).clamp(least, most));
        length.max(LEAST_FULL_LENGTH).min(self.most_length)
    }
}

/// Whether a burst of so many bytes takes long enough to make a higher rate worth looking for.
pub fn is_slow(burst: usize, rate: f64) -> bool {
    let is_ordinary = (AMPLE_RATE..2.0 * FIRST_RATE).contains(&rate);
    let longest = if is_ordinary { SLOW_BURST_ON_ORDINARY_LINE } else { SLOW_BURST };
    rate < MOST_RATE && burst as f64 > rate * longest.as_secs_f64()
}

fn datagrams_in(bytes: f64) -> usize {
    bytes as usize / with_headers(DATAGRAM_BYTES)
}
