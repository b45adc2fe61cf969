//! When a dispute closes (D2).

use super::{
    Dispute, Effects, Ledger, OpenBlock, Phase, SECOND_US, Validator,
    verdict::{Bounds, Claim},
};
use lattice_protocol::BlockRef;

/// How long stragglers get once the outcome is settled, so that lying witnesses are caught too.
/// While another dispute is open, they have better things to do.
const STRAGGLER_WAIT_US: u64 = SECOND_US;

impl Ledger {
    pub(crate) fn advance_dispute(&mut self, block: &BlockRef, effects: &mut Effects) {
        let open = &self.open[&(block.shard, block.slot)];
        let Phase::Disputed(mut dispute) = open.phase else { return };
        let all_reported = open.evidence.len() == usize::from(self.rules.validators);
        let settled_us =
            self.is_settled(open, &dispute).then(|| dispute.settled_us.unwrap_or(self.now_us));
        let wait_us = if self.open_disputes() == 1 { STRAGGLER_WAIT_US } else { 0 };
        let waited = settled_us.is_some_and(|at_us| self.now_us >= at_us + wait_us);
        if all_reported || waited || self.now_us >= dispute.deadline_us {
            self.close_dispute(block, effects);
        } else if settled_us != dispute.settled_us {
            dispute.settled_us = settled_us;
            self.open_mut(block).phase = Phase::Disputed(dispute);
        }
    }

    /// After two-thirds of the window, those who have answered nothing for half a window are no
    /// longer waited for. With a third down, every dispute would otherwise last its whole window.
    fn awaited_reports(&self, open: &OpenBlock, dispute: &Dispute) -> usize {
        let window_us = self.rules.window_us;
        if self.now_us < dispute.opened_us + window_us * 2 / 3 {
            return usize::from(self.rules.validators) - open.evidence.len();
        }
        let is_live = |validator: &&Validator| validator.answered_us + window_us / 2 > self.now_us;
        let reporters = open.evidence.iter().map(|r| &self.validators()[usize::from(r.validator)]);
        self.validators().iter().filter(is_live).count() - reporters.filter(is_live).count()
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
