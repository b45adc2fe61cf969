//! Adds up the traffic and the CPU time of each simulated validator.

use crate::{
    records::{Flow, Measurements, Peaks},
    sim::START_US,
};
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, BTreeSet};

const SECOND_US: u64 = 1_000_000;
/// Nothing that a view sends is dated earlier than this before its proposal.
const SETTLED_AFTER_S: u64 = 5;

pub(super) struct Meter {
    /// By second of the scenario, then by validator. Those long past are folded into `peaks`.
    flows: BTreeMap<u64, Vec<Flow>>,
    certified: BTreeSet<(ValidatorId, u64)>,
    peaks: Peaks,
    /// By validator, without packet headers, as nodes count.
    totals: Vec<Flow>,
    cpu_us: Vec<u64>,
}

/// `None` before the scenario's start.
fn second_of(at_us: u64) -> Option<u64> {
    Some(at_us.checked_sub(START_US)? / SECOND_US)
}

impl Meter {
    pub fn new(validators: usize) -> Self {
        let (flows, certified, peaks) = <_>::default();
        let (totals, cpu_us) = (vec![Flow::default(); validators], vec![0; validators]);
        Self { flows, certified, peaks, totals, cpu_us }
    }

    /// `way` picks what was sent or what was received.
    pub fn note(
        &mut self,
        validator: ValidatorId,
        way: fn(&mut Flow) -> &mut u64,
        (bytes, header_bytes): (usize, usize),
        at_us: u64,
    ) {
        let (index, Some(second)) = (usize::from(validator), second_of(at_us)) else { return };
        let flows =
            self.flows.entry(second).or_insert_with(|| vec![Flow::default(); self.totals.len()]);
        *way(&mut flows[index]) += (bytes + header_bytes) as u64;
        *way(&mut self.totals[index]) += bytes as u64;
    }

    pub fn note_certificate(&mut self, collector: ValidatorId, at_us: u64) {
        self.certified.extend(second_of(at_us).map(|second| (collector, second)));
    }

    pub fn note_work(&mut self, validator: ValidatorId, cpu_us: u64) {
        self.cpu_us[usize::from(validator)] += cpu_us;
    }

    /// Keeps a long simulation small.
    pub fn fold_the_past(&mut self, now_us: u64) {
        let open_from = second_of(now_us).unwrap_or_default().saturating_sub(SETTLED_AFTER_S);
        let open = self.flows.split_off(&open_from);
        for (second, flows) in std::mem::replace(&mut self.flows, open) {
            let up = (0..).zip(flows).filter(|(_, flow)| *flow != Flow::default());
            self.peaks.add_second(second, up, &self.certified);
        }
        self.certified.retain(|&(_, second)| second + 1 >= open_from);
    }

    pub fn enter(&mut self, measurements: &mut Measurements) {
        self.fold_the_past(u64::MAX);
        measurements.peaks = Some(self.peaks);
        for ((usage, total), &cpu_us) in
            measurements.usage.iter_mut().zip(&self.totals).zip(&self.cpu_us)
        {
            (usage.sent_bytes, usage.received_bytes) = (total.sent, total.received);
            usage.cpu_us = cpu_us;
        }
    }
}
