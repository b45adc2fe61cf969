//! What a dispute asks of the lanes: how deep, how long, and how many more reports (W1 to W4).

use crate::{Anchors, Settings};
use lattice_ledger::{Answer, Ledger, OpenBlock, Phase};
use lattice_protocol::{Evidence, Finding, Role, Rules};
use lattice_rules::{Claim, refutes};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Depth {
    pub depth_us: u64,
    pub reach_us: u64,
}

impl Depth {
    pub fn exactly(depth_us: u64) -> Self {
        Self { depth_us, reach_us: depth_us }
    }

    pub fn for_backing(settings: &Settings, rules: &Rules) -> Self {
        let depth_us = rules.back_limit_us;
        Self { depth_us, reach_us: settings.backing_reach.of(depth_us) }
    }

    /// W1 and W2: enough to refute those who have vouched for the block. With time to spare, also
    /// enough for the checkers who have approved it. The benched are left out of that, since they
    /// may have no stake left to make the work worthwhile.
    pub fn of(settings: &Settings, ledger: &Ledger, open: &OpenBlock, is_hurried: bool) -> Self {
        let rules = ledger.rules_of(open);
        let approvals = open.reports_as(Role::Checker).filter(|r| r.finding == Finding::Valid);
        let refuting = approvals
            .filter(|report| !is_hurried && ledger.validator(report.validator).benched.is_none())
            .filter(|report| refutes(rules.check_limit_us, report.estimate_us, rules.slash_factor))
            .map(|report| rules.estimate_refuting(report.estimate_us));
        let depth_us = refuting.fold(refuting_vouches_us(settings, rules, open), u64::max);
        Self { depth_us, reach_us: settings.reach.of(depth_us).min(rules.check_limit_us) }
    }
}

/// Rules that ask for more depth than the default get it. At `check_limit` that is the plain rule.
fn refuting_vouches_us(settings: &Settings, rules: &Rules, open: &OpenBlock) -> u64 {
    if rules.depth_us > settings.usual_depth.of(rules.refuting_us()) {
        return rules.depth_us;
    }
    if open.backers.iter().any(|seat| seat.answer == Answer::Awaited) {
        return rules.refuting_us();
    }
    let vouches = open.evidence.iter().filter(|report| report.reading().is_vouch(rules));
    let refuting = vouches.map(|report| rules.estimate_refuting(report.estimate_us));
    refuting.fold(settings.least_depth.of(rules.back_limit_us).min(rules.refuting_us()), u64::max)
}

/// W3: a median machine's time for one report, going by the median report so far. The block's units
/// have no say, or a producer could get a long dispute past W6 by understating them.
pub(crate) fn work_us(open: &OpenBlock, depth: Depth) -> u64 {
    let cost_us = |report: &Evidence| match report.finding {
        Finding::Valid | Finding::Invalid if report.estimate_us <= depth.reach_us => {
            report.estimate_us
        }
        _ => depth.depth_us,
    };
    let witnesses = open.evidence.iter().filter(|report| report.role != Role::Backer);
    let mut costs: Vec<u64> = witnesses.map(cost_us).collect();
    match costs.len() {
        0 => depth.depth_us,
        count => *costs.select_nth_unstable(count / 2).1,
    }
}

/// A median machine's time for a seat on a block that no one doubts.
pub(crate) fn seat_work_us(rules: &Rules, open: &OpenBlock, anchors: &Anchors) -> u64 {
    match open.phase {
        Phase::Backing => {
            anchors.foretold_us(open).unwrap_or(rules.back_limit_us / 2).min(rules.back_limit_us)
        }
        _ => open.median_vouch_us(),
    }
}

/// W4: how many more reports a dispute needs to have enough, which is a quorum and some spares on
/// one side, for the backers or against them.
pub(crate) fn reports_lacking(settings: &Settings, ledger: &Ledger, open: &OpenBlock) -> usize {
    let rules = ledger.rules_of(open);
    let backed_us = open.backed_estimate_us().max(rules.floor_us);
    let spans = open.evidence.iter().map(|report| Claim::from(report).span(rules));
    let against =
        spans.filter(|span| refutes(span.lower_us, backed_us, rules.slash_factor)).count();
    let enough = rules.quorum() + settings.spare_reports(ledger);
    enough.saturating_sub(against.max(open.evidence.len() - against))
}
