//! A round of votes at its collector, who prods the silent until a quorum has answered.

use super::{
    costs::{CERTIFICATE_US, REQUEST_BYTES, SIGN_VOTE_US, SYNC_US, VOTE_BYTES, certificate_bytes},
    keep_sooner, nth_soonest,
    survey::Survey,
    wires::Wires,
};
use crate::sim::micros;
use lattice_link::timers::TICK;
use lattice_ordering::{MOST_COPIES, is_finalized_directly, timers::PROD_EVERY};
use lattice_protocol::{Signers, ValidatorId, VoteKind};
use rand::{RngExt, seq::IndexedRandom};
use std::ops::Range;

/// As on nodes, a finalization for more peers goes through relays.
const MOST_SENT_DIRECTLY: usize = 256;
/// Likewise, prods wait for some ticks while so many votes come in each.
const FLOWING_VOTES: usize = 8;
const MOST_TICKS_OF_FLOW: usize = 5;
/// Where nothing is lost, only so few peers get copies of a prod.
const FEW_SILENT: usize = 64;

/// A round of votes that made a certificate.
pub(super) struct Certified {
    pub at_us: u64,
    /// By validator: when it had checked the certificate.
    pub known_us: Vec<Option<u64>>,
}

pub(super) struct Collection {
    collector: ValidatorId,
    kind: VoteKind,
    /// By validator: when it cast its vote, and when the collector has that.
    pub cast_us: Vec<Option<u64>>,
    heard_us: Vec<Option<u64>>,
    /// From when each could vote.
    ready_us: Vec<Option<u64>>,
    /// From when each wants to, which for a spare is its first prod.
    willing_us: Vec<Option<u64>>,
    pub has_prodded: bool,
}

impl Collection {
    pub fn new(wires: &Wires, collector: ValidatorId, kind: VoteKind, resting: &Signers) -> Self {
        let none = vec![None; wires.everyone().len()];
        let is_willing = |voter| voter == collector || !resting.contains(voter);
        Self {
            collector,
            kind,
            cast_us: none.clone(),
            heard_us: none.clone(),
            ready_us: none,
            willing_us: wires.everyone().map(|voter| is_willing(voter).then_some(0)).collect(),
            has_prodded: false,
        }
    }

    /// Each validator votes once it is ready, unless it was so before.
    pub fn vote(&mut self, wires: &mut Wires, ready_us: &[Option<u64>]) {
        for (voter, &ready_us) in (0..).zip(ready_us) {
            let known_us = &mut self.ready_us[usize::from(voter)];
            if ready_us.is_some_and(|ready_us| known_us.is_none_or(|known_us| ready_us < known_us))
            {
                *known_us = ready_us;
                self.cast(wires, voter);
            }
        }
    }

    fn cast(&mut self, wires: &mut Wires, voter: ValidatorId) {
        let index = usize::from(voter);
        if let Some((ready_us, willing_us)) = self.ready_us[index].zip(self.willing_us[index]) {
            let cast_us = wires.work(voter, ready_us.max(willing_us), SIGN_VOTE_US) + SYNC_US;
            keep_sooner(&mut self.cast_us[index], Some(cast_us));
            let heard_us = wires.send(voter, self.collector, VOTE_BYTES, cast_us);
            keep_sooner(&mut self.heard_us[index], heard_us);
        }
    }

    /// Prods throughout `span_us`, and says when there is a certificate. After each round of prods, `help` is
    /// told who could not vote and when each was prodded, and when the next round is.
    pub fn collect(
        &mut self,
        wires: &mut Wires,
        span_us: Range<u64>,
        mut help: impl FnMut(&mut Wires, &mut Self, Vec<(ValidatorId, u64)>, u64),
    ) -> Option<u64> {
        let pause_us = micros(PROD_EVERY).max(wires.usual_round_trip_us(self.collector) / 2);
        let mut now_us = span_us.start + pause_us + wires.rng.random_range(0..micros(TICK));
        let mut ticks_of_flow = 0;
        loop {
            if let Some(at_us) = self.quorum_us(wires).filter(|&it| it <= now_us.min(span_us.end)) {
                return Some(at_us);
            }
            if now_us >= span_us.end {
                return None;
            }
            if ticks_of_flow < MOST_TICKS_OF_FLOW && self.is_flowing(wires, now_us) {
                (ticks_of_flow, now_us) = (ticks_of_flow + 1, now_us + micros(TICK));
                continue;
            }
            let unready = self.prod(wires, if self.has_prodded { MOST_COPIES } else { 1 }, now_us);
            now_us += pause_us.next_multiple_of(micros(TICK));
            help(wires, self, unready, now_us);
        }
    }

    /// When the votes that are under way make a certificate, if they do.
    pub fn quorum_us(&self, wires: &Wires) -> Option<u64> {
        let mut heard_us = Vec::from_iter(self.heard_us.iter().flatten().copied());
        Some(nth_soonest(&mut heard_us, wires.quorum())? + CERTIFICATE_US)
    }

    fn is_flowing(&self, wires: &Wires, now_us: u64) -> bool {
        let tick_us = now_us.saturating_sub(micros(TICK))..now_us;
        let new = self.heard_us.iter().flatten().filter(|heard_us| tick_us.contains(heard_us));
        wires.loss(self.collector) == 0.0 && new.count() >= FLOWING_VOTES
    }

    fn has_heard(&self, voter: ValidatorId, now_us: u64) -> bool {
        self.heard_us[usize::from(voter)].is_some_and(|heard_us| heard_us <= now_us)
    }

    pub fn voters(&self, wires: &Wires, now_us: u64) -> Vec<ValidatorId> {
        wires.everyone().filter(|&voter| self.has_heard(voter, now_us)).collect()
    }

    /// Those who have voted send their votes again. Returns the others, and when each is prodded.
    fn prod(&mut self, wires: &mut Wires, copies: usize, now_us: u64) -> Vec<(ValidatorId, u64)> {
        let mut silent = wires.seated();
        silent.retain(|&it| !self.has_heard(it, now_us));
        // While most are silent they are more likely busy, and each gets one prod.
        let is_few = 3 * silent.len() <= 2 * wires.seated().len()
            && (wires.loss(self.collector) > 0.0 || silent.len() <= FEW_SILENT);
        let mut unready = Vec::new();
        self.has_prodded = true;
        for voter in silent.repeat(if is_few { copies } else { 1 }) {
            let prodded_us = wires.send(self.collector, voter, REQUEST_BYTES, now_us);
            let (index, Some(prodded_us)) = (usize::from(voter), prodded_us) else { continue };
            if self.willing_us[index].is_none() {
                self.willing_us[index] = Some(prodded_us);
                self.cast(wires, voter);
            }
            if self.cast_us[index].is_some_and(|cast_us| cast_us <= prodded_us) {
                let again_us = wires.send(voter, self.collector, VOTE_BYTES, prodded_us);
                keep_sooner(&mut self.heard_us[index], again_us);
            } else if self.ready_us[index].is_none_or(|ready_us| prodded_us < ready_us) {
                unready.push((voter, prodded_us));
            }
        }
        unready
    }

    /// Sends the certificate to all. Returns when each has checked it.
    pub fn announce(
        &self,
        wires: &mut Wires,
        (survey, view): (&Survey, u64),
        now_us: u64,
    ) -> Vec<Option<u64>> {
        wires.meter.note_certificate(self.collector, now_us);
        let bytes = certificate_bytes(wires.plan.rules());
        let everyone = survey.farthest_first(wires);
        let is_relayed = self.kind == VoteKind::Finalize && everyone.len() > MOST_SENT_DIRECTLY + 1;
        let (width, voters) = (everyone.len().isqrt() + 1, self.voters(wires, now_us));
        let signers = Signers::from_iter(voters.iter().copied());
        let relays = match is_relayed.then(|| survey.helpers(wires, 0, Some(&signers))) {
            Some(Some(near)) if !is_finalized_directly(view) => {
                near.helpers.into_iter().take(width).collect()
            }
            Some(None) => Vec::from_iter(voters.sample(&mut wires.rng, width).copied()),
            _ => Vec::new(),
        };
        let mut pass = |from, to, at_us: Option<u64>| {
            let arrives_us = wires.send(from, to, bytes, at_us?)?;
            Some(wires.work(to, arrives_us, CERTIFICATE_US))
        };
        let mut known_us = vec![None; everyone.len()];
        for &relay in &relays {
            known_us[usize::from(relay)] = pass(self.collector, relay, Some(now_us));
        }
        let mut turns = relays.iter().cycle();
        for to in everyone.into_iter().filter(|to| !relays.contains(to)) {
            known_us[usize::from(to)] = match turns.next().filter(|_| to != self.collector) {
                Some(&relay) => pass(relay, to, known_us[usize::from(relay)]),
                None => pass(self.collector, to, Some(now_us)),
            };
        }
        known_us
    }
}
