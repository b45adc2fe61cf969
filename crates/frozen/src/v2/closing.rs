//! When a dispute closes (D2).

use super::{
    BenchCause, Bounds, Claim, Dispute, OpenBlock, SECOND_US, Validator, pace::Pace,
    roster::Roster, sanctions::sanctions,
};
use lattice_protocol::{Decision, Rules};

/// How long stragglers get once the outcome is decided, so that lying witnesses are caught too.
/// While another dispute is open, they have better things to do.
const STRAGGLER_WAIT_US: u64 = SECOND_US;
/// Until its block is this old, a dispute waits even for validators that have gone silent: their
/// return would let it slash.
const WAIT_FOR_SILENT_US: u64 = 28 * SECOND_US;
/// Those who were down in an outage come back one by one, so more are likely to follow.
const WAIT_AFTER_OUTAGE_US: u64 = 34 * SECOND_US;
/// Until the block has this long to live, it waits for them to save the block.
const SAVED_UNTIL_LEFT_US: u64 = 10 * SECOND_US;

pub(crate) struct Closing<'a> {
    pub rules: &'a Rules,
    pub roster: &'a Roster,
    pub now_us: u64,
    pub pace: Pace,
    /// The network has just been without a quorum.
    pub follows_outage: bool,
    /// No other dispute is open.
    pub is_alone: bool,
}

pub(crate) enum Progress {
    Over,
    Open { decided_us: Option<u64> },
}

impl Closing<'_> {
    pub(crate) fn progress(&self, open: &OpenBlock, dispute: &Dispute) -> Progress {
        let all_reported = open.evidence.len() == usize::from(self.rules.validators);
        let decided_us =
            self.is_decided(open, dispute).then(|| dispute.decided_us.unwrap_or(self.now_us));
        let has_time = self.pace.for_the_gone(open, self.now_us + STRAGGLER_WAIT_US) > self.now_us;
        let waited = decided_us.is_some_and(|at_us| {
            self.now_us >= at_us + STRAGGLER_WAIT_US
                || !(self.is_alone && has_time && self.are_stragglers_worth_it(open))
        });
        // With no objection to it, a block is better accepted late than rejected in time.
        let is_late = dispute.opener.is_some()
            && self.now_us >= self.pace.for_answers(open, dispute.opened_us);
        if all_reported || waited || is_late || self.now_us >= dispute.deadline_us {
            return Progress::Over;
        }
        Progress::Open { decided_us }
    }

    /// Whether most have run the block to its end, so that liars who run it too can be caught. If
    /// they have not, only a witness beyond the slashing factor of the median is a sign of more.
    fn are_stragglers_worth_it(&self, open: &OpenBlock) -> bool {
        let rules = self.rules;
        let claims: Vec<Claim> = open.evidence.iter().map(Claim::from).collect();
        let median = Bounds::at_rank(rules, &claims, claims.len() / 2 + 1).expect("a quorum is in");
        let mut witnesses = claims.iter().filter(|claim| !claim.is_party(rules));
        median.high_us.is_some() || witnesses.any(|it| median.excludes(it.span(rules)).is_some())
    }

    /// Whether no missing report could save the block, and no awaited one slash a further party, or
    /// put a price on a dispute that so far has none.
    ///
    /// More reports only draw the bounds in. They are tightest if every further report is extreme,
    /// which lowers each quantile's rank among the present reports by their number.
    fn is_decided(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        let (rules, quorum) = (self.rules, self.rules.quorum());
        if open.evidence.len() < quorum {
            return false;
        }
        let claims: Vec<Claim> = open.evidence.iter().map(Claim::from).collect();
        let bounds_after = |further| {
            Bounds::at_rank(rules, &claims, quorum - further).expect("at most n − q are missing")
        };
        let (present, awaited) = (bounds_after(0), self.awaited_reports(open, dispute));
        let is_old = self.has_waited(open, dispute, open.expires_us - SAVED_UNTIL_LEFT_US);
        let missing = if is_old { awaited } else { usize::from(rules.validators) - claims.len() };
        let kindest = Bounds { low_us: present.low_us, ..bounds_after(missing) };
        if present.decide(rules, &claims, 0) == Decision::Reject
            && kindest.decide(rules, &claims, missing) == Decision::Accept
        {
            return false;
        }
        let opener = dispute.opener;
        let sanctions = sanctions(rules, &claims, Some(present), opener);
        let is_free = sanctions.iter().all(|sanction| sanction.cause == BenchCause::Witness);
        if opener.is_some() && is_free && awaited > 0 {
            return false;
        }
        // Liars can look alive and never report, and censors may have used up the rest of its minute.
        if is_old && self.now_us >= dispute.opened_us + rules.window_us / 4 {
            return true;
        }
        let tightest = bounds_after(awaited);
        let mut parties = claims.iter().filter(|c| c.is_party(rules)).map(|c| c.span(rules));
        parties.all(|span| present.excludes(span).is_some() == tightest.excludes(span).is_some())
    }

    fn has_waited(&self, open: &OpenBlock, dispute: &Dispute, usual_us: u64) -> bool {
        let heard_us = self.pace.answered_us(dispute.opened_us);
        self.now_us >= self.pace.for_the_gone(open, usual_us).max(heard_us.min(usual_us))
    }

    /// In the end, those who have shown no life for half a window are no longer waited for. With
    /// a third down, every dispute would otherwise last its whole window.
    fn awaited_reports(&self, open: &OpenBlock, dispute: &Dispute) -> usize {
        let window_us = self.rules.window_us;
        let wait_us = if self.follows_outage { WAIT_AFTER_OUTAGE_US } else { WAIT_FOR_SILENT_US };
        if !self.has_waited(open, dispute, open.logged_us + wait_us) {
            return usize::from(self.rules.validators) - open.evidence.len();
        }
        let is_live = |validator: &&Validator| validator.seen_us() + window_us / 2 > self.now_us;
        let reporters = open.evidence.iter().map(|report| self.roster.get(report.validator));
        self.roster.validators().iter().filter(is_live).count() - reporters.filter(is_live).count()
    }
}
