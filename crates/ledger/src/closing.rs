//! When a dispute closes (D2).

use crate::{Dispute, Effects, Ledger, OpenBlock, Phase};
use lattice_protocol::BlockRef;
use lattice_rules::{Bounds, Claim};

/// How long stragglers get once the outcome is settled, so that lying witnesses are caught too.
const STRAGGLER_WAIT_MS: u64 = 1000;

impl Ledger {
    pub(crate) fn advance_dispute(&mut self, block: &BlockRef, effects: &mut Effects) {
        let open = &self.open[&(block.shard, block.slot)];
        let Phase::Disputed(mut dispute) = open.phase else { return };
        let all_reported = open.evidence.len() == usize::from(self.rules.validators);
        let settled_us = self.is_settled(open, &dispute).then(|| dispute.settled_us.unwrap_or(self.now_us));
        let waited = settled_us.is_some_and(|at_us| self.now_us >= at_us + crate::knob("STRAG",STRAGGLER_WAIT_MS)*1000);
        if all_reported || waited || self.now_us >= dispute.deadline_us {
            self.close_dispute(block, effects);
        } else if settled_us != dispute.settled_us {
            dispute.settled_us = settled_us;
            self.open_mut(block).phase = Phase::Disputed(dispute);
        }
    }

    /// After two-thirds of the window, lanes that have stalled are no longer waited for. With a
    /// third down, every dispute could otherwise still turn on their reports until its very end.
    fn awaited_reports(&self, open: &OpenBlock, dispute: &Dispute) -> usize {
        let validators = self.rules.validators;
        if self.now_us < dispute.opened_us + self.rules.window_us * 2 / 3 || crate::knob("GIVEUP",1)==0 {
            return usize::from(validators) - open.evidence.len();
        }
        let is_live = |validator| !self.workplan.has_stalled(validator);
        let reported = open.evidence.iter().filter(|report| is_live(report.validator)).count();
        (0..validators).filter(|&validator| is_live(validator)).count() - reported
    }

    /// Whether no missing report could change the decision, or the slash of a backer or objector.
    ///
    /// More reports only draw the bounds in. They are tightest if every missing report is extreme,
    /// which lowers each quantile's rank among the present reports by the number missing.
    fn is_settled(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        let (rules, quorum) = (&self.rules, self.rules.quorum());
        if open.evidence.len() < quorum {
            return false;
        }
        let claims: Vec<Claim> = open.evidence.iter().map(Claim::from).collect();
        let missing = self.awaited_reports(open, dispute);
        let bounds = |rank| Bounds::at_rank(rules, &claims, rank);
        bounds(quorum).zip(bounds(quorum - missing)).is_some_and(|(present, tightest)| {
            let mut parties = claims.iter().filter(|c| c.is_party()).map(|c| c.span(rules));
            parties
                .all(|span| present.excludes(span).is_some() == tightest.excludes(span).is_some())
                && present.decide(rules, &claims) == tightest.decide(rules, &claims)
        })
    }
}
