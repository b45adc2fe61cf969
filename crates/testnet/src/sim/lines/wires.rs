//! One message's way: the sender's uplink, the distance, losses, and the link's repairs.

use super::{
    cores::Cores,
    costs::{DATAGRAM_US, MESSAGE_US},
    meter::Meter,
    nth_soonest,
    timetable::Timetable,
};
use crate::{
    plan::{PACKET_HEADER_BYTES, Plan},
    records::Flow,
    sim::{faults::Condition, micros},
};
use lattice_link::{DATAGRAM_BYTES, PAYLOAD_BYTES, timers::TICK, wire_bytes};
use lattice_ordering::ORDINARY_LINE;
use lattice_protocol::ValidatorId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

/// The part of its line that the link uses.
const PACED_SHARE: f64 = 0.95;
/// A receiver asks this often for a message's missing fragments.
const MOST_REPAIRS: usize = 16;
/// A repair of so few fragments has two copies of each.
const MOST_SENT_TWICE: usize = 8;

pub(super) struct Wires {
    pub plan: Arc<Plan>,
    pub conditions: Vec<Condition>,
    pub rng: ChaCha8Rng,
    pub meter: Meter,
    uplinks: Vec<Timetable>,
    cores: Cores,
}

fn datagrams(bytes: usize) -> usize {
    bytes.div_ceil(PAYLOAD_BYTES)
}

fn bytes_on_line(bytes: usize) -> usize {
    bytes + datagrams(bytes) * (DATAGRAM_BYTES - PAYLOAD_BYTES + PACKET_HEADER_BYTES)
}

fn handling_us(bytes: usize) -> u64 {
    MESSAGE_US + DATAGRAM_US * datagrams(bytes) as u64
}

impl Wires {
    pub fn new(plan: Arc<Plan>, cores: Cores) -> Self {
        let validators = plan.rules().validators.into();
        Self {
            conditions: vec![Condition::default(); validators],
            rng: plan.scenario.rng("wires", 0),
            meter: Meter::new(validators),
            uplinks: vec![Timetable::default(); validators],
            cores,
            plan,
        }
    }

    pub fn forget_before(&mut self, now_us: u64) {
        self.uplinks.iter_mut().for_each(|uplink| uplink.forget_before(now_us));
        self.cores.forget_before(now_us);
        self.meter.fold_the_past(now_us);
    }

    /// Returns when a job of the validator's loop is done. One that is away takes no core.
    pub fn work(&mut self, validator: ValidatorId, at_us: u64, cpu_us: u64) -> u64 {
        if !self.is_up(validator) {
            return at_us + cpu_us;
        }
        let cpu_us = self.cores.cost_us(cpu_us);
        self.meter.note_work(validator, cpu_us);
        self.cores.run(validator, at_us, cpu_us)
    }

    pub fn is_up(&self, validator: ValidatorId) -> bool {
        self.conditions[usize::from(validator)].takes_part()
    }

    pub fn everyone(&self) -> std::ops::Range<ValidatorId> {
        0..self.plan.rules().validators
    }

    pub fn has_seat(&self, validator: ValidatorId) -> bool {
        !self.conditions[usize::from(validator)].has_no_seat
    }

    pub fn seated(&self) -> Vec<ValidatorId> {
        self.everyone().filter(|&it| self.has_seat(it)).collect()
    }

    /// Of a datagram that has left the uplink.
    pub fn delay_us(&self, from: ValidatorId, to: ValidatorId) -> u64 {
        micros(self.plan.lines.delay(from, to) + self.conditions[usize::from(from)].delay)
    }

    pub fn round_trip_us(&self, from: ValidatorId, to: ValidatorId) -> u64 {
        self.delay_us(from, to) + self.delay_us(to, from)
    }

    pub fn quorum(&self) -> usize {
        (2 * self.seated().len()).div_ceil(3)
    }

    /// The median over its peers, by which it sets its timers.
    pub fn usual_round_trip_us(&self, from: ValidatorId) -> u64 {
        let peers = self.everyone().filter(|&peer| self.is_up(peer));
        let mut trips_us = Vec::from_iter(peers.map(|peer| self.round_trip_us(from, peer)));
        let middle = trips_us.len() / 2 + 1;
        nth_soonest(&mut trips_us, middle).unwrap_or_default()
    }

    /// The bytes a second at which its link sends. It is taken to have measured its line already.
    fn pace(&self, validator: ValidatorId) -> f64 {
        let uplink = self.plan.lines.uplink(validator);
        PACED_SHARE * uplink.map_or(ORDINARY_LINE, |it| it.bytes_per_s.min(ORDINARY_LINE))
    }

    /// What it shapes its proposals for. Only a line of under half the ordinary rate counts as thin.
    pub fn assumed_line(&self, validator: ValidatorId) -> f64 {
        let pace = self.pace(validator);
        if pace < PACED_SHARE * ORDINARY_LINE / 2.0 { pace } else { ORDINARY_LINE }
    }

    /// The share of its datagrams that never arrive.
    pub fn loss(&self, from: ValidatorId) -> f64 {
        1.0 - (1.0 - self.plan.lines.loss) * (1.0 - self.conditions[usize::from(from)].loss)
    }

    /// The link's pace or the CPU sets it, whichever is slower.
    fn sending_us(&self, from: ValidatorId, bytes: usize) -> u64 {
        let paced_us = 1e6 * wire_bytes(bytes) as f64 / self.pace(from);
        (paced_us as u64).max(handling_us(bytes))
    }

    /// Returns when the message is whole at `to`, if ever. The link paces it, so no queue overflows.
    pub fn send(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        bytes: usize,
        at_us: u64,
    ) -> Option<u64> {
        if from == to {
            return Some(at_us);
        }
        let sending_us = self.sending_us(from, bytes);
        let left_us = self.uplinks[usize::from(from)].book(at_us, sending_us);
        let arrives_us = left_us + self.delay_us(from, to);
        self.note(from, |flow| &mut flow.sent, bytes, left_us);
        if !self.is_up(from) || !self.is_up(to) {
            return None;
        }
        self.note(to, |flow| &mut flow.received, bytes, arrives_us);
        match self.lost_of(from, datagrams(bytes)) {
            0 => Some(arrives_us),
            all if all == datagrams(bytes) => None,
            some => self.repair(from, to, some, arrives_us),
        }
    }

    fn note(&mut self, end: ValidatorId, way: fn(&mut Flow) -> &mut u64, bytes: usize, at_us: u64) {
        let header_bytes = datagrams(bytes) * PACKET_HEADER_BYTES;
        self.meter.note(end, way, (bytes_on_line(bytes) - header_bytes, header_bytes), at_us);
        self.work(end, at_us, handling_us(bytes));
    }

    fn lost_of(&mut self, from: ValidatorId, datagrams: usize) -> usize {
        match self.loss(from) {
            0.0 => 0,
            loss => (0..datagrams).filter(|_| self.rng.random_bool(loss)).count(),
        }
    }

    /// The receiver asks for what it lacks on the first tick after one of quiet.
    fn repair(
        &mut self,
        from: ValidatorId,
        to: ValidatorId,
        mut missing: usize,
        mut now_us: u64,
    ) -> Option<u64> {
        for _ in 0..MOST_REPAIRS {
            now_us += self.rng.random_range(micros(TICK)..2 * micros(TICK));
            if self.lost_of(to, 1) == 0 {
                let copies = if missing <= MOST_SENT_TWICE { 2 } else { 1 };
                let bytes = copies * missing * PAYLOAD_BYTES;
                self.note(from, |flow| &mut flow.sent, bytes, now_us);
                now_us += self.round_trip_us(from, to) + self.sending_us(from, bytes);
                for _ in 0..copies {
                    missing = self.lost_of(from, missing);
                }
            }
            if missing == 0 {
                return Some(now_us);
            }
        }
        None
    }
}
