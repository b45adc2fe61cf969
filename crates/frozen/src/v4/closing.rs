//! When a dispute closes (D2, D3).

use super::{
    Answer, BenchCause, Dispute, OpenBlock, PATIENCE_US, SECOND_US, margins, roster::Roster,
};
use crate::{
    v3::sanctions::sanctions,
    verdict::{Bounds, Claim, judge},
};
use lattice_protocol::{Decision, Rules};

/// The age of a block by which P5 wants its verdict.
pub const DUE_AGE_US: u64 = 55 * SECOND_US;
/// The age at which the dead can no longer save a block. Slow heights need the rest of its minute.
const RESCUE_AGE_US: u64 = 28 * SECOND_US;
/// The age at which a sanction alone is not worth a long wait. With heights of 2 to 3 s, logging
/// a block and making its verdict final take more than the 5 s that [`DUE_AGE_US`] leaves.
const SANCTION_AGE_US: u64 = 40 * SECOND_US;
/// How long stragglers get once the outcome is decided, so that lying witnesses are caught too.
const STRAGGLER_WAIT_US: u64 = SECOND_US;

const MINUTE_US: u64 = 60 * SECOND_US;
/// Those that it takes to log a block, to look at its dispute once more, and to serve its verdict.
const HEIGHTS_BESIDE: u64 = 6;
/// An idle validator hears of a dispute, finds company and gets its report logged. On slow heights
/// that takes this long, however short the run.
const LEAST_YOUTH_US: u64 = 7_500_000;

/// D2. A block that is late already gains nothing from haste.
pub(crate) fn due_us(rules: &Rules, logged_us: u64, opened_us: u64) -> u64 {
    let (due_us, window_end_us) = (logged_us + DUE_AGE_US, opened_us + rules.window_us);
    if opened_us < due_us { window_end_us.min(due_us) } else { window_end_us }
}

/// What keeps a dispute open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Quorum,
    /// The missing reports could turn a rejection into an acceptance.
    Rescue,
    /// They could slash a further party, or give the dispute its first sanction.
    Sanction,
    /// They could catch a lying witness.
    Stragglers,
}

pub struct Closing<'a> {
    pub rules: &'a Rules,
    pub roster: &'a Roster,
    pub now_us: u64,
    /// What a height takes at present.
    pub step_us: u64,
    /// No other dispute is open, so stragglers have nothing better to do.
    pub is_alone: bool,
}

impl Closing<'_> {
    /// `None` if it is over.
    ///
    /// More reports only draw the bounds in. They are tightest if every further report is extreme,
    /// which lowers each quantile's rank among the present reports by their number.
    pub(crate) fn awaited(&self, open: &OpenBlock, dispute: &Dispute) -> Option<Awaited> {
        let (rules, now_us) = (self.rules, self.now_us);
        let missing = usize::from(rules.validators) - open.evidence.len();
        if missing == 0 || now_us >= dispute.deadline_us {
            return None;
        }
        let Some(quorum_us) = dispute.quorum_us else { return Some(Awaited::Quorum) };
        let claims: Vec<Claim> = open.evidence.iter().map(Claim::from).collect();
        let bounds_after = |further| {
            Bounds::at_rank(rules, &claims, rules.quorum() - further).expect("a quorum is in")
        };
        let present = bounds_after(0);
        // An idle validator is unheard too. But where a quorum had answered already, all were asked.
        let may_be_idle = self.is_young(dispute) && quorum_us > dispute.opened_us;
        let rescuers = match now_us < open.logged_us + RESCUE_AGE_US {
            true => missing,
            false => self.alive_and_missing(open, may_be_idle, margins::LONG_SILENCE_US),
        };
        let kindest = Bounds { low_us: present.low_us, ..bounds_after(rescuers) };
        if present.decide(rules, &claims, 0) == Decision::Reject
            && kindest.decide(rules, &claims, rescuers) == Decision::Accept
        {
            return Some(Awaited::Rescue);
        }
        if now_us >= dispute.due_us || self.is_short_of_heights(open, dispute) {
            return None;
        }
        let is_young = self.is_young(dispute);
        let alive = self.alive_and_missing(open, is_young, PATIENCE_US);
        let sanctions = sanctions(rules, &claims, Some(present), dispute.opener);
        let is_free = sanctions.iter().all(|sanction| sanction.cause == BenchCause::Witness);
        // Liars can look alive and never report.
        let is_patient = now_us < quorum_us + PATIENCE_US || is_young;
        let has_time = is_patient || now_us < open.logged_us + SANCTION_AGE_US;
        let parties = || claims.iter().filter(|c| c.is_party(rules)).map(|c| c.span(rules));
        // A busy or restarting lane is worth a longer wait if no party is slashed without it.
        let awaited = match parties().all(|it| present.excludes(it).is_none()) {
            true if has_time => self.alive_and_missing(open, is_young, margins::LONG_SILENCE_US),
            false if is_patient => alive,
            _ => 0,
        };
        let tightest = bounds_after(awaited);
        if (is_free && alive > 0 && has_time)
            || parties().any(|it| present.excludes(it).is_none() && tightest.excludes(it).is_some())
        {
            return Some(Awaited::Sanction);
        }
        let is_early = now_us < dispute.decided_us.unwrap_or(now_us) + STRAGGLER_WAIT_US;
        (self.is_alone && is_early && alive > 0 && may_catch_a_witness(rules, &claims))
            .then_some(Awaited::Stragglers)
    }

    /// D2. Running out of time rejects a block, so only one that is not good is held to its minute.
    pub(crate) fn with_deadline(
        &self,
        open: &OpenBlock,
        dispute: Dispute,
        is_renewed: bool,
    ) -> Dispute {
        let first_end_us = dispute.opened_us + self.rules.window_us;
        let is_discredited = dispute.is_discredited || margins::is_discredited(self.rules, open);
        let deadline_us = match dispute.deadline_us {
            _ if is_discredited => dispute.due_us,
            _ if is_renewed => self.now_us + self.rules.window_us,
            renewed_us if renewed_us > first_end_us => renewed_us,
            // Lanes that bad blocks flood cannot discredit them all.
            _ if margins::is_sample_against(self.rules, open) => dispute.due_us,
            _ => first_end_us,
        };
        Dispute { deadline_us, is_discredited, ..dispute }
    }

    /// D2: whether this height's reports gave a block that may be good its quorum, or saved it. Liars
    /// can make up a quorum with the faster half of the honest, and the block then waits for the slower.
    pub(crate) fn has_moved_on(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        let is_saved = || judge(self.rules, &open.evidence).decision == Decision::Accept;
        !dispute.is_discredited
            && dispute.quorum_us.is_some_and(|quorum_us| {
                quorum_us == self.now_us || (open.answered_us == self.now_us && is_saved())
            })
    }

    /// On slow heights a block's minute is used up long before it is due.
    fn is_short_of_heights(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        dispute.due_us <= open.logged_us + DUE_AGE_US
            && self.now_us + HEIGHTS_BESIDE * self.step_us >= open.logged_us + MINUTE_US
    }

    /// A slow machine could not have reported yet.
    fn is_young(&self, dispute: &Dispute) -> bool {
        self.now_us < dispute.opened_us + (3 * self.rules.depth_us).max(LEAST_YOUTH_US)
    }

    fn alive_and_missing(&self, open: &OpenBlock, do_all_count: bool, silence_us: u64) -> usize {
        let states = self.roster.validators().iter().zip(&open.answers);
        let missing = states.filter(|&(_, &answer)| answer < Answer::Unable);
        missing
            .filter(|(validator, _)| {
                do_all_count || validator.is_heard_within(silence_us, self.now_us)
            })
            .count()
    }
}

/// Whether most have run the block to its end, so that liars who run it too can be caught. If they
/// have not, only a witness beyond the slashing factor of the median is a sign of more.
fn may_catch_a_witness(rules: &Rules, claims: &[Claim]) -> bool {
    let median = Bounds::at_rank(rules, claims, claims.len() / 2 + 1).expect("a quorum is in");
    let mut witnesses = claims.iter().filter(|claim| !claim.is_party(rules));
    median.high_us.is_some() || witnesses.any(|it| median.excludes(it.span(rules)).is_some())
}
