//! Which counted reports the scenario made lies. P6 protects all others.
//!
//! A role or a group proves nothing: a liar measures most blocks honestly, and a vouch made up on a
//! branch that lost is counted in another role. So a made-up report must be the planned one, to the
//! microsecond. A guarded report is never a lie, whoever signed it, and nor is any report for an
//! event that lies only in readings.

use super::bands::is_guarded;
use crate::{
    plan::{Plan, PlannedBlock, Truth, marked},
    scenario::{Event, Kind},
};
use lattice_protocol::{Evidence, Finding};

pub fn is_lie(plan: &Plan, block: &PlannedBlock, report: &Evidence) -> bool {
    let events = plan.events_on(report.validator, block).filter(|event| !event.unstaked);
    let claim_us = plan.staked_claim_us(block, report.validator);
    !is_guarded(report) && is_made_up(plan, block, report, claim_us, events)
}

/// The same for a vote, which may be a reading.
pub(super) fn is_false_vote(plan: &Plan, block: &PlannedBlock, vote: &Evidence) -> bool {
    let claim_us = plan.false_claim_us(block, vote.validator);
    is_made_up(plan, block, vote, claim_us, plan.events_on(vote.validator, block))
}

fn is_made_up<'a>(
    plan: &Plan,
    block: &PlannedBlock,
    report: &Evidence,
    claim_us: Option<u64>,
    mut events: impl Iterator<Item = &'a Event>,
) -> bool {
    let (rules, is_good) = (plan.rules(), block.truth == Truth::Good);
    let time_us = |estimate_us| u128::from(estimate_us) * u128::from(report.ratio_ppm) / 1_000_000;
    let says = |finding, time_us| report.finding == finding && time_us == report.time_us.into();
    let says_timeout = says(Finding::Timeout, time_us(rules.check_limit_us));
    let is_its_lie = |event: &Event| match event.kind {
        Kind::FalseTimeouts { .. } => is_good && says_timeout,
        Kind::FalseInvalid { .. } => {
            is_good && says(Finding::Invalid, time_us(block.work.as_micros() as u64))
        }
        // Its measured version is marked, since that too is staked without the guard.
        Kind::Equivocate => {
            says_timeout
                || says(Finding::Valid, time_us(rules.back_limit_us / 2))
                || says(Finding::Valid, marked(report.time_us.into()))
        }
        // It scales whatever it measures. A co-scaler's estimate stays true, so that is no lie.
        Kind::Misreport { factor } => factor != 1.0,
        Kind::RubberStamp => is_good && says(Finding::Valid, marked(time_us(rules.floor_us))),
        _ => false,
    };
    claim_us.is_some_and(|claim_us| says(Finding::Valid, marked(time_us(claim_us))))
        || events.any(is_its_lie)
}
