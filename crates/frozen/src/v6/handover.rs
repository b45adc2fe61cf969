//! The state that protocol 6 takes over from protocol 5.

use super::{
    Ledger, OpenBlock, Phase, Validator, baselines::Baselines, blocks::Blocks, lapsing::Lapsing,
    roster::Roster, tempo::Tempos,
};
use crate::{
    v2::handover::recode,
    v5::{self, inheritance as old},
};
use lattice_protocol::{Rules, Seats, ValidatorId, Work};
use std::collections::BTreeMap;

impl From<v5::Ledger> for Ledger {
    fn from(old: v5::Ledger) -> Self {
        let now_us = old.now_us;
        let mut ledger = Self {
            now_us,
            steps_us: old.steps_us,
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            orders: recode(&old.orders),
            blocks: Blocks {
                shards: old
                    .blocks
                    .shards
                    .iter()
                    .map(|it| recode(&(it, Lapsing::default())))
                    .collect(),
                producers: recode(&old.blocks.producers),
                open: old
                    .blocks
                    .open
                    .iter()
                    .map(|(&slot, open)| (slot, block(open, &old.seats).into()))
                    .collect(),
                retired: old.blocks.retired.clone(),
            },
            roster: Roster {
                validators: old.roster.validators.iter().map(validator).collect(),
                arrears: recode(&old.roster.arrears),
            },
            ratios: recode(&(&old.ratios, Baselines::default(), Tempos::default())),
            offences: recode(&old.offences),
            alarms: recode(&old.alarms),
            governance: super::old_motions::inherit(&old).into(),
            legacy: recode(&(&old.legacy, BTreeMap::<ValidatorId, Work>::new())),
            rules: old.rules,
            seats: old.seats,
        };
        // Those who upgraded first have gone unheard for longest, and the rest return one by one. So all
        // who have ever spoken count as just heard, and open blocks wait for them.
        for validator in &mut ledger.roster.validators {
            validator.heard_us = validator.heard_us.map(|_| now_us);
        }
        ledger.hand_over_blocks(&[]);
        for block in ledger.open_references() {
            let rules = ledger.rules_for(&block).clone();
            restart_waits(ledger.blocks.get_mut(&block), &rules, now_us);
        }
        ledger
    }
}

impl Ledger {
    /// Whether it is from before protocol 5, with which the operators' counts began. Lanes signed plain
    /// reports until then.
    pub(crate) fn predates_bands(&self, open: &OpenBlock) -> bool {
        self.seats.ids().all(|id| self.roster.get(id).service.since_us >= open.logged_us.max(1))
    }
}

fn validator(old: &old::Validator) -> Validator {
    let validator: Validator = recode(&(old, 0u64));
    Validator { keyed_us: validator.service.since_us, ..validator }
}

/// It goes back to the seats of its logging, and is then drawn again if those are not the present `seats`.
fn block(old: &old::OpenBlock, seats: &Seats) -> OpenBlock {
    OpenBlock {
        backed_us: old.backed_us,
        polled_us: old.polled_us,
        measured_us: old.measured_us,
        classed_us: old.classed_us,
        phase: recode(&old.phase),
        class: recode(&old.class),
        band: recode(&old.band),
        has_grown: old.vacated.iter().any(|seat| seats.contains(seat)),
        votes: recode(&old.votes),
        readings: old.readings.clone(),
        backers: old.backers.clone(),
        evidence: old.evidence.clone(),
        reported: old.reported.clone(),
        held: old.held.clone(),
        reference_probe: old.reference_probe,
        ..OpenBlock::new(old.block, recode(&old.order), old.backing_margin, old.logged_us)
    }
}

/// The upgrade has cost the lanes their work on it.
fn restart_waits(open: &mut OpenBlock, rules: &Rules, now_us: u64) {
    open.answered_us = now_us;
    for since_us in [&mut open.polled_us, &mut open.measured_us, &mut open.classed_us] {
        *since_us = since_us.map(|_| now_us);
    }
    if let Phase::Disputed(dispute) = &mut open.phase {
        let end_us = now_us + rules.window_us;
        (dispute.due_us, dispute.deadline_us) = (end_us, end_us);
        (dispute.quorum_us, dispute.decided_us) = (dispute.quorum_us.map(|_| now_us), None);
    }
}
