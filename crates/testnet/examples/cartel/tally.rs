//! What an attack cost the honest and the liars.

use crate::liars::times_off;
use lattice_ledger::{Band, Effects, INITIAL_STAKE, Ledger, OpenBlock, Vote};
use lattice_protocol::{BlockReading, Decision, Finding, ValidatorId};
use lattice_testnet::{
    plan::{Plan, Truth},
    records::Records,
};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Tally {
    ledger: Option<Ledger>,
    disputes: usize,
    /// Disputes that put no liar on the bench, and kept none there.
    free: usize,
    /// Those of them that rejected a good block.
    free_rejections: usize,
    /// Wrong verdicts on blocks about which no more than `f` lied or voted wrongly.
    pub unexplained: usize,
    /// The most honest validators that were suspects at once.
    suspects: usize,
    lengths: usize,
    /// Lengths that are off by more than 1.5 times.
    forged: usize,
    /// Honest approvals of good blocks: all, and those over 1.5, 1.75 and 2 times off.
    approvals: [usize; 4],
    /// How many times off the worst of them is.
    farthest: f64,
    /// How many times the truth lay outside a short band, at the most.
    drag: f64,
    /// The honest validators and the liars that were ever flagged for their votes.
    flagged: [BTreeSet<ValidatorId>; 2],
}

fn is_unexplained(plan: &Plan, open: &OpenBlock, decision: Decision) -> bool {
    let Some(block) = plan.block(open.block.shard, open.block.slot) else { return false };
    let (rules, work_us) = (plan.rules(), block.work.as_micros() as u64);
    let is_wrong: fn(Vote) -> bool = match decision {
        Decision::Accept if work_us >= 4 * rules.back_limit_us => Vote::is_for,
        Decision::Reject if work_us <= rules.back_limit_us * 4 / 5 => Vote::is_against,
        _ => return false,
    };
    let liars = &plan.groups["liars"];
    let is_faulty = |id: &&ValidatorId| liars.contains(id) || is_wrong(open.vote(**id));
    open.order.validators.iter().filter(is_faulty).count() <= rules.faulty()
}

impl Tally {
    pub fn note(&mut self, plan: &Plan, ledger: &Ledger, effects: &Effects) {
        let liars = &plan.groups["liars"];
        for verdict in effects.verdicts.iter().filter(|verdict| verdict.disputed) {
            let has_paid = |id: ValidatorId| {
                let bench = ledger.validator(id).benched;
                liars.contains(&id) && bench.is_some_and(|it| it.since_us == ledger.now_us())
            };
            let is_free = !verdict.reports.iter().any(|it| has_paid(it.validator));
            let is_good =
                plan.block(verdict.shard, verdict.slot).is_some_and(|it| it.truth == Truth::Good);
            self.disputes += 1;
            self.free += usize::from(is_free);
            self.free_rejections +=
                usize::from(is_free && is_good && verdict.decision == Decision::Reject);
        }
        let closed = effects.closed.iter().zip(&effects.verdicts);
        self.unexplained +=
            closed.filter(|(open, it)| is_unexplained(plan, open, it.decision)).count();
        for accepted in &effects.accepted {
            let block = plan.block(accepted.open.block.shard, accepted.open.block.slot);
            let Some((length, block)) = accepted.length.zip(block) else { continue };
            let error = length.scale(1) as f64 / block.work.as_micros() as f64;
            self.lengths += 1;
            self.forged += usize::from(!(1.0 / 1.5..1.5).contains(&error));
        }
        for open in &effects.closed {
            let block = plan.block(open.block.shard, open.block.slot);
            if let Some((Band::Short { low_us, high_us }, block)) = open.band.zip(block) {
                let work_us = plan.rules().floor_us.max(block.work.as_micros() as u64);
                self.drag = self.drag.max(times_off(work_us.clamp(low_us, high_us), work_us));
            }
        }
        for BlockReading { validator, block, reading } in &effects.read {
            let block = plan.block(block.shard, block.slot).filter(|it| it.truth == Truth::Good);
            let is_honest = liars.binary_search(validator).is_err();
            let Some(block) = block.filter(|_| is_honest && reading.finding == Finding::Valid)
            else {
                continue;
            };
            let floored = |us: u64| us.max(plan.rules().floor_us);
            let off =
                times_off(floored(reading.estimate_us()), floored(block.work.as_micros() as u64));
            self.farthest = self.farthest.max(off);
            for (count, least) in self.approvals.iter_mut().zip([0.0, 1.5, 1.75, 2.0]) {
                *count += usize::from(off > least);
            }
        }
        let is_suspect =
            |id: &_| ledger.is_suspected_co_scaler(*id) && liars.binary_search(id).is_err();
        self.suspects = self.suspects.max((0..plan.rules().validators).filter(is_suspect).count());
        for (id, validator) in (0..).zip(ledger.validators()) {
            if validator.conduct.is_flagged(ledger.now_us()) {
                self.flagged[usize::from(liars.contains(&id))].insert(id);
            }
        }
        self.ledger = Some(ledger.clone());
    }

    /// The first so many shards' `producers` are liars.
    pub fn line(&self, records: &Records, producers: u16) -> String {
        let Self { ledger, disputes, free, free_rejections, suspects, lengths, forged, .. } = self;
        let Self { approvals, farthest, drag, flagged, unexplained, .. } = self;
        let (ledger, liars) = (ledger.as_ref().expect("it ran"), &records.plan.groups["liars"]);
        let (mut waits_s, mut rejected, mut undisputed) = (Vec::new(), 0, 0);
        let (mut theirs, mut accepted, mut longest_s) = (0, 0, 0f64);
        for (block, verdict) in records.outcomes() {
            let end_s = block.final_s.unwrap_or(records.measurements.end_s);
            let is = |decision| verdict.filter(|it| it.decision == decision);
            if block.shard >= producers {
                waits_s.push(end_s - block.submitted_s);
                rejected += is(Decision::Reject).iter().count();
                undisputed += is(Decision::Reject).iter().filter(|it| !it.disputed).count();
            } else if let Some(taken_s) = block.taken_s.filter(|_| block.submitted_s >= 20.0) {
                theirs += 1;
                accepted += is(Decision::Accept).iter().count();
                longest_s = longest_s.max(end_s - taken_s);
            }
        }
        waits_s.sort_by(f64::total_cmp);
        let at = |percent| waits_s.get(waits_s.len().saturating_sub(1) * percent / 100).copied();
        let [median, longest] = [50, 100].map(|percent| at(percent).unwrap_or(0.0));
        let late = waits_s.iter().filter(|&&wait_s| wait_s > 60.0).count();
        let (mut benched, mut stakes, mut trims) = ([0; 2], [0.0; 2], Vec::new());
        for (id, validator) in (0..).zip(ledger.validators()) {
            let side = usize::from(liars.contains(&id));
            benched[side] += usize::from(validator.benchings > 0);
            stakes[side] += 1.0 - validator.stake as f64 / INITIAL_STAKE as f64;
            let trim = ledger.calibration(id).map(|it| it.profile.trim.scale(100));
            trims.extend(trim.filter(|_| side == 0));
        }
        trims.sort_unstable();
        format!(
            "good {} rejected {rejected} (undisputed {undisputed}) unexplained {unexplained} late {late} wait {median:.1}/{longest:.1} s | \
             theirs {theirs} accepted {accepted} longest {longest_s:.0} s | disputes {disputes} free {free} (good rejected {free_rejections}) | \
             liars benched {} stakes {:.1} flagged {} | honest benched {} stakes {:.1} flagged {} suspects {suspects} trim {}% | \
             lengths {lengths} forged {forged} | approvals {approvals:?} farthest {farthest:.2} drag {drag:.2}",
            waits_s.len(),
            benched[1],
            stakes[1],
            flagged[1].len(),
            benched[0],
            stakes[0],
            flagged[0].len(),
            trims[trims.len() / 2],
        )
    }
}
