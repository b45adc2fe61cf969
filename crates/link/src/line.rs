//! What a node knows of its own line, and the datagrams by which it finds out.

use super::{
    Link, Socket,
    allowance::Meter,
    frame::{self, Body, Control},
    gauge::Gauge,
    sounding::{ASKED, Part, Sounding},
};
use crate::timers::GRACE;
use lattice_protocol::ValidatorId;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::time::Duration;
use tokio::time::Instant;

/// A sounding is 50 kB. Lost fragments are common, and bursts that seem to be lost are not.
const SOUNDINGS_APART_AFTER_A_LOSS: Duration = Duration::from_secs(120);
const SOUNDINGS_APART_AFTER_A_LOST_BURST: Duration = Duration::from_secs(10);
/// Then a line must show again that it cuts bursts off.
const THIN_FOR: Duration = Duration::from_secs(120);
const MISSED_CHECKS_IN_A_SECOND: u32 = 4;

pub struct Line {
    rng: StdRng,
    /// The peer of the last message that needed a repair.
    last_loser: Option<ValidatorId>,
    missed_checks: Meter,
    is_sounding_wanted: bool,
    sounded: Option<Instant>,
    sounding: Option<Sounding>,
    /// While the last sounding says that the line is thin.
    gauge: Option<Gauge>,
}

impl Line {
    pub fn new(seed: u64) -> Self {
        let (last_loser, missed_checks, is_sounding_wanted, sounded, sounding, gauge) =
            <_>::default();
        let rng = StdRng::seed_from_u64(seed);
        Self { rng, last_loser, missed_checks, is_sounding_wanted, sounded, sounding, gauge }
    }

    /// Losses to or from only one peer may be its own line's.
    pub fn note_loss(&mut self, peer: ValidatorId, now: Instant) {
        if self.last_loser.replace(peer).is_some_and(|last| last != peer) {
            self.doubt(SOUNDINGS_APART_AFTER_A_LOSS, now);
        }
    }

    /// A peer has answered, but not the first time. A broadcast that is cut off does that to many.
    pub fn note_missed_check(&mut self, now: Instant) {
        if self.missed_checks.add(1, now) + 1 >= MISSED_CHECKS_IN_A_SECOND {
            self.doubt(SOUNDINGS_APART_AFTER_A_LOSS, now);
        }
    }

    pub fn note_lost_burst(&mut self, now: Instant) {
        self.doubt(SOUNDINGS_APART_AFTER_A_LOST_BURST, now);
    }

    fn doubt(&mut self, apart: Duration, now: Instant) {
        self.is_sounding_wanted |= self.gauge.is_none() && self.has_rested(apart, now);
    }

    fn has_rested(&self, rest: Duration, now: Instant) -> bool {
        self.sounding.is_none() && self.sounded.is_none_or(|at| now >= at + rest)
    }

    /// Returns whether the echo is for a datagram that tested the line, and not a route.
    pub fn echoed(&mut self, peer: ValidatorId, serial: u64) -> bool {
        self.sounding.as_mut().is_some_and(|sounding| sounding.echoed(peer, serial))
            || self.gauge.as_mut().is_some_and(|gauge| gauge.echoed(peer, serial))
    }

    fn tick(&mut self, patience: Duration, now: Instant) {
        if let Some(sounding) = self.sounding.take_if(|it| it.is_over(patience, now)) {
            let was_thin = self.gauge.is_some();
            let gauge = self.gauge.take().unwrap_or_else(|| Gauge::new(sounding.usual_share()));
            self.gauge = sounding.was_cut_off().then_some(gauge);
            if self.gauge.is_some() && !was_thin {
                tracing::info!("this node's line cuts bursts off, so they are slowed down");
            }
        }
        self.is_sounding_wanted |= self.gauge.is_some() && self.has_rested(THIN_FOR, now);
        self.gauge.iter_mut().for_each(|gauge| gauge.tick(now));
    }
}

impl Link {
    /// The bytes a second that this node's line carries, if it is known to cut bursts off.
    pub fn thin_line_rate(&self) -> Option<f64> {
        self.line.gauge.as_ref().map(Gauge::rate)
    }

    pub(super) fn tend_line(&mut self, socket: &mut dyn Socket) {
        let now = self.now;
        self.line.tick(patience(self.routes.usual_round_trip()), now);
        self.pacer.set_line_rate(self.thin_line_rate());
        if std::mem::take(&mut self.line.is_sounding_wanted) {
            let is_asked = |&peer: &_| peer != self.origin.sender && !self.routes.is_silent(peer);
            let mut peers: Vec<_> = (0..self.peers.len() as ValidatorId).filter(is_asked).collect();
            peers.shuffle(&mut self.line.rng);
            peers.truncate(ASKED);
            (self.line.sounding, self.line.sounded) = (Some(Sounding::new(&peers, now)), Some(now));
        }
        let Some(mut sounding) = self.line.sounding.take() else { return };
        for (peer, part) in sounding.next_pings() {
            let (stamp, mut datagram) = (self.stamp(), Vec::new());
            let write = |out: &mut Vec<u8>| {
                frame::write_delivery(stamp, &[], &Body::Control(Control::Ping), out);
                if part != Part::Lone {
                    frame::fill(out, 0);
                }
            };
            self.seal(peer, write, &mut datagram);
            sounding.sent(peer, self.last_serial(peer), part, now);
            self.traffic.bytes_sent += datagram.len() as u64;
            socket.send(peer, &datagram);
        }
        self.line.sounding = Some(sounding);
    }

    /// Whether the gauge waits for an echo of the next datagram, which follows `unsent` bytes.
    pub(super) fn sample(&mut self, peer: ValidatorId, unsent: usize) -> bool {
        let Some(gauge) = &mut self.line.gauge else { return false };
        let ahead = self.pacer.burst_bytes(self.now) + unsent;
        let is_sampled = !self.routes.is_silent(peer) && gauge.wants_sample(ahead);
        if is_sampled {
            let due = self.now + self.pacer.wait(unsent) + patience(self.routes.round_trip(peer));
            let serial = self.first_serial + self.peers[usize::from(peer)].datagrams_sent;
            gauge.sent(peer, serial, due);
        }
        is_sampled
    }
}

/// How long an echo is waited for.
fn patience(round_trip: Duration) -> Duration {
    round_trip * 5 / 4 + GRACE
}
