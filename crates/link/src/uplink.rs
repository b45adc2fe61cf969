//! When a node sounds its uplink, and the datagrams by which it does.

use crate::{
    Limit, Limiter, Link, Priority, Socket,
    admission::WINDOW,
    allowance::ECHO_ALLOWANCE,
    frame::Control,
    queue::{Destination, Parcel},
    routes::Route,
    sounding::{AMPLE_RATE, FIRST_RATE, HASTE, Sounding, is_slow},
    timers::{
        GAP_BEFORE_QUESTIONS, GRACE, SOUNDINGS_APART, SOUNDINGS_APART_FOR_SPEED,
        SOUNDINGS_APART_IN_A_STALL, STRAINED_SOUNDINGS,
    },
    train::{Part, Train, WITNESSES},
};
use lattice_protocol::{Signers, ValidatorId};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use std::time::Duration;
use tokio::time::Instant;

/// More than these are a sign of a broadcast that was cut short.
const MISSED_CHECKS: Limit = Limit::per_second(3);
/// A witness remembers only so many serials, and other datagrams take some.
const MOST_TO_ONE_WITNESS: usize = WINDOW as usize / 2;
/// A long train is cut into about so many runs, each for one witness and one system call.
const RUNS: usize = 256;

pub struct Uplink {
    rng: StdRng,
    /// Something since the last tick suggests that the rate is wrong.
    is_doubted: bool,
    is_stalled: bool,
    is_strained: bool,
    /// Those under a strain since the rate last changed much.
    vain_soundings: u32,
    /// The largest share of a message that may have been lost since the last sounding.
    suspected_loss: f64,
    /// The peer of the last message that needed a repair.
    last_loser: Option<ValidatorId>,
    missed_checks: Limiter,
    sounding: Option<(Sounding, Train)>,
    /// When the last sounding ended.
    sounded: Option<Instant>,
    /// The largest burst that a sounding has allowed for.
    sounded_burst: usize,
}

impl Uplink {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            is_doubted: false,
            is_stalled: false,
            is_strained: false,
            vain_soundings: 0,
            suspected_loss: 0.0,
            last_loser: None,
            missed_checks: Limiter::default(),
            sounding: None,
            sounded: None,
            sounded_burst: 0,
        }
    }

    /// `share` is what `peer` lacks of a message of ours. Losses to or from only one peer may be its
    /// own line's.
    pub fn note_loss(&mut self, peer: ValidatorId, share: f64) {
        self.suspected_loss = self.suspected_loss.max(share);
        self.is_doubted |= self.last_loser.replace(peer).is_some_and(|last| last != peer);
    }

    /// A peer has answered, but not the first time.
    pub fn note_missed_check(&mut self, now: Instant) {
        if !self.missed_checks.admit(1, MISSED_CHECKS, now) {
            self.doubt();
        }
    }

    pub fn note_stall(&mut self) {
        self.doubt();
        self.is_stalled = true;
    }

    /// Blocks' data takes most of the rate.
    pub fn note_strain(&mut self) {
        self.is_strained = true;
    }

    /// Any share of what it sends may be lost, and no one would ask for a repair.
    fn doubt(&mut self) {
        (self.is_doubted, self.suspected_loss) = (true, 1.0);
    }

    pub fn on_answer(&mut self, peer: ValidatorId, question: u64, arrived: Signers, now: Instant) {
        if let Some((_, train)) = &mut self.sounding {
            train.on_answer(peer, question, arrived, now);
        }
    }

    fn is_due(&self, burst: usize, rate: f64, now: Instant) -> bool {
        let has_rested = |rest| self.sounded.is_none_or(|at| now >= at + rest);
        let is_outdated = |rest| has_rested(rest) || burst > 2 * self.sounded_burst;
        let rest_if_slow =
            if rate < AMPLE_RATE { SOUNDINGS_APART } else { SOUNDINGS_APART_FOR_SPEED };
        (self.is_stalled && has_rested(SOUNDINGS_APART_IN_A_STALL))
            || (self.is_strained
                && is_slow(burst, rate)
                && has_rested(STRAINED_SOUNDINGS.after(self.vain_soundings)))
            || (self.is_doubted && is_outdated(SOUNDINGS_APART))
            || (is_slow(burst, rate) && is_outdated(rest_if_slow))
    }
}

impl Link {
    /// The bytes a second, headers included, at which this node sends to all its peers together.
    pub fn uplink_rate(&self) -> f64 {
        self.pacer.rate
    }

    /// [`Self::uplink_rate`], if that is under half of the envelope's.
    pub fn thin_line_rate(&self) -> Option<f64> {
        Some(self.pacer.rate).filter(|&rate| rate < FIRST_RATE / 2.0)
    }

    /// Call it while terms fail. A short queue can drop all that a burst holds for a peer, which
    /// then asks for no repair. All nodes see a stall at once, so about one of them heeds it in a tick.
    pub fn note_stall(&mut self) {
        if self.uplink.rng.random_ratio(1, self.committee.seats().count() as u32) {
            self.uplink.note_stall();
        }
    }

    pub(crate) fn tend_uplink(&mut self, socket: &mut dyn Socket) {
        let (burst, rate, now) = (self.pacer.largest_burst, self.pacer.rate, self.now);
        match self.uplink.sounding.take() {
            None if self.uplink.is_due(burst, rate, now) => {
                self.uplink.vain_soundings += u32::from(self.uplink.is_strained);
                self.uplink.sounded_burst = self.uplink.sounded_burst.max(burst);
                let most_length =
                    self.possible_witnesses().len().min(WITNESSES) * MOST_TO_ONE_WITNESS;
                let sounding = Sounding::new(rate, burst, self.uplink.suspected_loss, most_length);
                self.send_train(sounding, socket);
            }
            None => {}
            Some((mut sounding, mut train)) if train.is_over(now) => {
                // Below the envelope's rate, a guess that is too high does less harm than none.
                train.was_held_up =
                    std::mem::take(&mut self.pacer.has_held_up_a_train) && rate >= AMPLE_RATE;
                let goes_on = sounding.goes_on_after(train.outcome());
                self.pacer.rate = sounding.rate;
                if goes_on { self.send_train(sounding, socket) } else { self.end(&sounding) }
            }
            Some((sounding, mut train)) => {
                self.ask_witnesses(&mut train, socket);
                self.uplink.sounding = Some((sounding, train));
            }
        }
        (self.uplink.is_doubted, self.uplink.is_stalled, self.uplink.is_strained) = <_>::default();
    }

    /// Those that answer its checks. If most do not, this node's own line may be dropping them.
    fn possible_witnesses(&self) -> Vec<ValidatorId> {
        let seats = self.committee.seats().ids();
        let (silent, mut peers): (Vec<_>, Vec<_>) = seats
            .filter(|&peer| peer != self.origin.sender)
            .partition(|&peer| self.routes.is_silent(peer));
        if silent.len() > peers.len() {
            peers.extend(silent);
        }
        peers
    }

    fn send_train(&mut self, sounding: Sounding, socket: &mut dyn Socket) {
        let witnesses =
            self.possible_witnesses().into_iter().sample(&mut self.uplink.rng, WITNESSES);
        let (mut train, run_length) = (Train::default(), sounding.length.div_ceil(RUNS));
        for sent in (0..sounding.length).step_by(run_length) {
            let Some(&peer) = witnesses.choose(&mut self.uplink.rng) else { return };
            let part = if sent < sounding.length / 3 { Part::Front } else { Part::Tail };
            let mut run = Vec::new();
            for _ in 0..run_length {
                self.seal_full_ping(peer, 0, &[], &mut run);
                train.sent(peer, self.last_serial(peer), part);
            }
            let parcel = Parcel { haste: HASTE, ..Parcel::new(Destination::Seat(peer), run) };
            self.post(parcel, Priority::Own, None, socket);
        }
        train.leaves_by(self.now + self.backlog());
        self.uplink.sounding = Some((sounding, train));
    }

    fn ask_witnesses(&mut self, train: &mut Train, socket: &mut dyn Socket) {
        let questions = train.questions(patience(self.usual_round_trip()), self.now);
        if !questions.is_empty() {
            self.pacer.pause(GAP_BEFORE_QUESTIONS, self.now);
        }
        for (peer, first, part) in questions {
            let question = self.last_serial(peer) + 1;
            self.say(peer, &Route::default(), Control::WhichCame { first, question }, socket);
            train.sent(peer, question, part);
        }
    }

    fn end(&mut self, sounding: &Sounding) {
        // Its own trains are no burst to allow for.
        (self.uplink.sounded, self.pacer.largest_burst) = (Some(self.now), 0);
        self.uplink.suspected_loss = 0.0;
        if sounding.has_changed_much() {
            self.uplink.vain_soundings = 0;
            let mbit_s = format_args!("{:.1}", sounding.rate * 8e-6);
            tracing::info!(%mbit_s, "measured this node's uplink, and will send at that rate");
        }
    }

    /// Answers a peer that is sounding its own uplink.
    pub(crate) fn bear_witness(
        &mut self,
        peer: ValidatorId,
        first: u64,
        question: u64,
        socket: &mut dyn Socket,
    ) {
        let state = &mut self.peers[usize::from(peer)];
        if state.echoes.admit(1, ECHO_ALLOWANCE, self.now) {
            let asked = (0..WINDOW as u16).zip(first..question);
            let arrived = asked.filter(|&(_, serial)| state.admission.has_seen(serial));
            let arrived = arrived.map(|(offset, _)| offset).collect();
            self.say(peer, &Route::default(), Control::TheseCame { question, arrived }, socket);
        }
    }
}

/// How long an answer is waited for.
fn patience(round_trip: Duration) -> Duration {
    round_trip * 5 / 4 + GRACE
}
