//! Which counted reports the scenario made lies. P6 protects all others.
//!
//! A role or a group proves nothing: a liar measures most blocks honestly, and a vouch made up on a
//! branch that lost is counted in another role. So a made-up report must be the planned one, to the
//! microsecond.

use crate::{
    plan::{Plan, PlannedBlock, Truth, marked},
    scenario::{Event, Kind},
};
use lattice_protocol::{Evidence, Finding};

pub fn is_lie(plan: &Plan, block: &PlannedBlock, report: &Evidence) -> bool {
    let (rules, is_good) = (plan.rules(), block.truth == Truth::Good);
    let time_us = |estimate_us| u128::from(estimate_us) * u128::from(report.ratio_ppm) / 1_000_000;
    let says = |finding, time_us| report.finding == finding && time_us == report.time_us.into();
    let says_timeout = says(Finding::Timeout, time_us(rules.check_limit_us));
    let is_its_lie = |event: &Event| match event.kind {
        Kind::FalseTimeouts { .. } => is_good && says_timeout,
        Kind::FalseInvalid { .. } => {
            is_good && says(Finding::Invalid, time_us(block.work.as_micros() as u64))
        }
        Kind::Equivocate => says_timeout || says(Finding::Valid, time_us(rules.back_limit_us / 2)),
        // It scales whatever it measures. A co-scaler's estimate stays true, so that is no lie.
        Kind::Misreport { factor } => factor != 1.0,
        Kind::RubberStamp => is_good && says(Finding::Valid, marked(time_us(rules.floor_us))),
        _ => false,
    };
    let claim_us = plan.false_claim_us(block, report.validator);
    claim_us.is_some_and(|claim_us| says(Finding::Valid, marked(time_us(claim_us))))
        || plan.events_on(report.validator, block).any(is_its_lie)
}
