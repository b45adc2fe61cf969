//! What a dispute asks of the lanes: how deep, how long, and how many more reports (W1 to W3).

use super::{
    Ledger, OpenBlock,
    verdict::{Claim, refutes},
};
use lattice_protocol::{Evidence, Finding, Role, Rules};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Depth {
    pub depth_us: u64,
    pub reach_us: u64,
}

impl Depth {
    /// Half as far again is more than honest estimates differ by. So where some lanes stop at the
    /// reach, those that finish refute the backers too.
    fn reaching(rules: &Rules, depth_us: u64) -> Self {
        Self { depth_us, reach_us: (depth_us * 3 / 2).min(rules.check_limit_us) }
    }

    /// W2: for when lanes have no time to spare. A depth of `check_limit` asks for the plain rule.
    pub(crate) fn hurried(rules: &Rules) -> Self {
        if rules.depth_us == rules.check_limit_us {
            return Self::reaching(rules, rules.depth_us);
        }
        Self::reaching(rules, (rules.depth_us * 4 / 5).max(rules.refuting_us()))
    }
}

impl Ledger {
    /// W1: the rules' depth, or enough to refute the highest approval that can be refuted. The
    /// benched are left out, since they may have no stake left to make the work worthwhile.
    pub(crate) fn full_depth(&self, open: &OpenBlock) -> Depth {
        let rules = &self.rules;
        let approvals = open.reports_as(Role::Checker).filter(|r| r.finding == Finding::Valid);
        let refuting = approvals
            .filter(|report| !self.is_benched(report.validator))
            .filter(|report| refutes(rules.check_limit_us, report.estimate_us, rules.slash_factor))
            .map(|report| rules.estimate_refuting(report.estimate_us));
        Depth::reaching(rules, refuting.fold(rules.depth_us, u64::max))
    }
}

/// W3: a median machine's time for one report, going by the median report so far.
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

/// The reports for the backers or against them, whichever are more. A verdict needs a quorum of one.
pub(crate) fn agreeing_reports(rules: &Rules, open: &OpenBlock) -> usize {
    let backed_us = open.backed_estimate_us.max(rules.floor_us);
    let spans = open.evidence.iter().map(|report| Claim::from(report).span(rules));
    let against =
        spans.filter(|span| refutes(span.lower_us, backed_us, rules.slash_factor)).count();
    against.max(open.evidence.len() - against)
}
