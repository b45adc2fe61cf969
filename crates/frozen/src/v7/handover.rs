//! The state that this protocol takes over from an earlier one.

use crate::v7::{Arrears, Ledger, OpenBlock, Phase, Vote, blocks::Blocks, roster::Roster};
use crate::verdict::Claim;
use crate::{
    v2::handover::recode,
    v6::{Ledger as Protocol6, inheritance as old},
};
use lattice_protocol::{Block, Rules, ValidatorId};
use std::collections::BTreeMap;

impl From<Protocol6> for Ledger {
    fn from(old: Protocol6) -> Self {
        let now_us = old.now_us;
        let mut ledger = Self {
            now_us,
            steps_us: old.steps_us,
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            orders: recode(&old.orders),
            tosses: <_>::default(),
            blocks: Blocks {
                shards: recode(&old.blocks.shards),
                producers: recode(&old.blocks.producers),
                open: old.blocks.open.iter().map(|(&slot, it)| (slot, block(it).into())).collect(),
                retired: old.blocks.retired.clone(),
                lapsed: <_>::default(),
                places_for_lanes: 0,
                chains: <_>::default(),
                quotas: <_>::default(),
                used_spare_places: <_>::default(),
            },
            roster: Roster {
                validators: recode(&old.roster.validators),
                arrears: arrears(&old).into(),
                executors: <_>::default(),
            },
            ratios: recode(&old.ratios),
            offences: recode(&old.offences),
            alarms: recode(&old.alarms),
            governance: super::old_motions::inherit(&old.governance).into(),
            legacy: recode(&(&old.legacy, plain_until_us(&old))),
            rules: old.rules,
            seats: old.seats,
        };
        // Those who upgraded first have gone unheard for longest, and the rest return one by one. So all
        // who have ever spoken count as just heard, and open blocks wait for them.
        for validator in &mut ledger.roster.validators {
            validator.heard_us = validator.heard_us.map(|_| now_us);
        }
        for block in ledger.open_references() {
            let rules = ledger.rules_for(&block).clone();
            if ledger.legacy.predates_bands(&ledger.blocks[&block]) {
                drop_uncounted_doubts(ledger.blocks.get_mut(&block), &rules);
            }
            restart_waits(ledger.blocks.get_mut(&block), &rules, now_us);
        }
        ledger
    }
}

fn arrears(old: &Protocol6) -> BTreeMap<ValidatorId, Arrears> {
    let all = old.roster.arrears.iter().map(|(&validator, owed)| {
        let (block, reference) = (recode::<Block>(&owed.block).into(), owed.reference);
        (
            validator,
            Arrears { block, reference, logged_us: owed.logged_us, is_urgent: owed.is_urgent },
        )
    });
    all.collect()
}

/// An operator's counts began with protocol 5, or at its seating.
fn plain_until_us(old: &Protocol6) -> u64 {
    let since_us = |seat| old.roster.validators[usize::from(seat)].service.since_us;
    old.seats.ids().map(since_us).min().unwrap_or(0)
}

/// By protocol 6's encoding. Its `Unable` may only have lacked the data, and so tries again.
const VOTES: [Vote; 8] = {
    use Vote::*;
    [Silent, Refuses, Lacking, Quick, Near, Slow, Long, Bad]
};

fn block(old: &old::OpenBlock) -> OpenBlock {
    // It had a shuffle of its own, and began at the start of that.
    let order = recode(&(&old.order, 0u16));
    OpenBlock {
        backed_us: old.backed_us,
        polled_us: old.polled_us,
        measured_us: old.measured_us,
        classed_us: old.classed_us,
        banded_us: old.banded_us,
        phase: recode(&old.phase),
        class: recode(&old.class),
        band: recode(&old.band),
        has_grown: old.has_grown,
        resized_rules: old.resized_rules.clone(),
        votes: old.votes.iter().map(|it| VOTES[usize::from(recode::<u8>(it))]).collect(),
        readings: old.readings.clone(),
        backers: old.backers.clone(),
        evidence: old.evidence.clone(),
        reported: old.reported.clone(),
        held: old.held.clone(),
        reference_probe: old.reference_probe,
        ..OpenBlock::new(
            recode::<Block>(&old.block).into(),
            order,
            old.backing_margin,
            old.logged_us,
        )
    }
}

/// D5. Only a counted objection forces the rejection. Without one, the votes decide.
fn drop_uncounted_doubts(open: &mut OpenBlock, rules: &Rules) {
    open.held.clear();
    let objects = |report| Claim::from(report).is_objection(rules);
    if open.dispute().is_some() && !open.evidence.iter().any(objects) {
        open.phase = if open.backed_us.is_some() { Phase::Checking } else { Phase::Backing };
        // A dispute makes a block short without the margin that would accept it.
        (open.class, open.classed_us, open.band, open.banded_us) = <_>::default();
    }
}

/// The upgrade has cost the lanes their work on it.
fn restart_waits(open: &mut OpenBlock, rules: &Rules, now_us: u64) {
    open.answered_us = now_us;
    let OpenBlock { polled_us, measured_us, classed_us, banded_us, .. } = open;
    for since_us in [polled_us, measured_us, classed_us, banded_us] {
        *since_us = since_us.map(|_| now_us);
    }
    if let Phase::Disputed(dispute) = &mut open.phase {
        let end_us = now_us + rules.window_us;
        (dispute.due_us, dispute.deadline_us) = (end_us, end_us);
        (dispute.quorum_us, dispute.decided_us) = (dispute.quorum_us.map(|_| now_us), None);
    }
}
