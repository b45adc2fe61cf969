//! When a dispute closes (D2, D3).

use crate::v7::{
    Band, Class, DUE_AGE_US, Dispute, OpenBlock, PATIENCE_US, SECOND_US, Vote, Wait,
    roster::Roster, settling::LEAST_UNANSWERED_AGE_US, waits::long_silence_us,
};
use crate::verdict::Bounds;
use crate::verdict::Claim;
use crate::verdict::judge;
use lattice_protocol::{Decision, Rules, ValidatorId};
use std::collections::BTreeSet;

/// The most that stragglers get once the outcome is decided, so that lying witnesses are caught too.
const STRAGGLER_WAIT_US: u64 = SECOND_US;
/// Those that a class and a band take before any lane can report. Slow ones come out of the window.
const HEIGHTS_TO_A_BAND: u64 = 2;
/// An idle validator hears of a dispute, runs the block and gets its report logged. On slow heights
/// that takes this long, however short the run.
const LEAST_YOUTH_US: u64 = 7_500_000;
/// The default window, which has room for any fetch.
const FETCHING_WINDOW_US: u64 = 35 * SECOND_US;

/// D2. A block that is late already gains nothing from haste.
pub(crate) fn due_us(rules: &Rules, submitted_us: u64, opened_us: u64) -> u64 {
    let (due_us, window_end_us) = (submitted_us + DUE_AGE_US, opened_us + rules.window_us);
    if opened_us < due_us { window_end_us.min(due_us) } else { window_end_us }
}

impl OpenBlock {
    /// Whether the seat has a say in the block, and has yet to report on it.
    pub(crate) fn lacks_report_by(&self, validator: ValidatorId) -> bool {
        self.has_say(validator) && !self.has_reported(validator)
    }

    /// No lane can report on a dispute that has opened before the block's class.
    fn hearing_began_us(&self, dispute: &Dispute) -> u64 {
        dispute.opened_us.max(self.classed_us.unwrap_or(0))
    }

    /// D2. Those outside the sample may need as long for the data as the sample did. So a window that is
    /// shorter than the default grows by that time, for as long as the data can still come.
    fn fetched_by_all_us(&self, rules: &Rules, dispute: &Dispute) -> u64 {
        let began_us = self.hearing_began_us(dispute);
        let window_us = (rules.window_us + began_us - self.submitted_us()).min(FETCHING_WINDOW_US);
        (began_us + window_us).min(self.submitted_us() + LEAST_UNANSWERED_AGE_US)
    }

    /// It has run the block, and has only been silent since it can report no sooner than the band.
    fn has_kept_waiting(&self, validator: ValidatorId, now_us: u64) -> bool {
        let is_band_near = match self.band {
            None => self.measured_us.is_some_and(|us| now_us < us + PATIENCE_US),
            Some(_) => self.banded_us.is_some_and(|us| now_us < us + PATIENCE_US),
        };
        is_band_near && self.vote(validator).is_reading()
    }

    fn missing(&self) -> impl Iterator<Item = ValidatorId> {
        self.order.validators.iter().copied().filter(|&id| !self.has_reported(id))
    }
}

/// What keeps a dispute open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    Quorum,
    /// The missing reports could turn a rejection into an acceptance.
    Rescue,
    /// They could slash a party.
    Sanction,
    /// They could catch a lying witness.
    Stragglers,
}

/// D2: what a height's reports have done for older disputes about blocks that may be good.
#[derive(Default)]
pub struct Progress {
    /// One has reached its quorum, or been saved.
    pub has_moved: bool,
    /// Those who approved one that has been saved.
    pub savers: BTreeSet<ValidatorId>,
}

impl Progress {
    /// Whether it shows that lanes are on their way to this dispute. Liars can make up its quorum with
    /// the faster half of the honest, and it then waits for the slower.
    fn renews(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        match dispute.quorum_us {
            None => self.has_moved,
            Some(_) => self.savers.iter().any(|&saver| !open.has_reported(saver)),
        }
    }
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

/// A dispute that has its quorum.
struct Hearing<'a> {
    rules: &'a Rules,
    open: &'a OpenBlock,
    dispute: &'a Dispute,
    quorum_us: u64,
    claims: Vec<Claim>,
}

impl Hearing<'_> {
    /// More reports only draw the bounds in. They are tightest if every further report is extreme,
    /// which lowers each quantile's rank among the present reports by their number.
    fn bounds_after(&self, further: usize) -> Bounds {
        let rank = self.rules.quorum() - further;
        Bounds::at_rank(self.rules, &self.claims, rank).expect("a quorum is in")
    }

    /// Whether so many further reports could turn a short block's rejection into an acceptance.
    fn may_be_rescued_by(&self, further: usize) -> bool {
        let present = self.bounds_after(0);
        let kindest = Bounds { low_us: present.low_us, ..self.bounds_after(further) };
        self.open.class != Some(Class::Bad)
            && present.decide(self.rules, &self.claims, 0) == Decision::Reject
            && kindest.decide(self.rules, &self.claims, further) == Decision::Accept
    }

    fn parties_slashed_after(&self, further: usize) -> usize {
        let bounds = self.bounds_after(further);
        let parties = self.claims.iter().filter(|claim| claim.is_party(self.rules));
        parties.filter(|party| bounds.excludes(party.span(self.rules)).is_some()).count()
    }
}

impl Closing<'_> {
    pub(crate) fn time_left_us(&self, open: &OpenBlock, wait: Wait) -> u64 {
        wait.time_left_us(self.now_us - open.submitted_us(), self.step_us)
    }

    /// `None` if it is over.
    pub(crate) fn awaited(&self, open: &OpenBlock, dispute: &Dispute) -> Option<Awaited> {
        let rules = self.rules;
        let dispute = &Dispute { deadline_us: self.end_us(open, dispute), ..*dispute };
        if self.now_us >= dispute.deadline_us || open.missing().next().is_none() {
            return None;
        }
        let Some(quorum_us) = dispute.quorum_us else {
            // In a queue, one lane's long silence would otherwise reject every block at once.
            let was_renewed =
                dispute.deadline_us > open.hearing_began_us(dispute) + rules.window_us;
            let is_over = self.now_us >= dispute.due_us
                && !was_renewed
                && !self.may_be_accepted(open, dispute);
            let is_cut =
                dispute.is_discredited && self.is_short_of_heights(open, dispute, Wait::Quorum);
            return (!is_over && !is_cut).then_some(Awaited::Quorum);
        };
        let claims = open.evidence.iter().map(Claim::from).collect();
        let hearing = &Hearing { rules, open, dispute, quorum_us, claims };
        if self.awaits_rescue(hearing) {
            Some(Awaited::Rescue)
        } else if self.now_us >= dispute.due_us
            || self.is_short_of_heights(open, dispute, Wait::Reports)
        {
            None
        } else if self.awaits_first_slash(hearing) || self.awaits_further_slash(hearing) {
            Some(Awaited::Sanction)
        } else {
            self.awaits_stragglers(hearing).then_some(Awaited::Stragglers)
        }
    }

    /// G6: a newcomer that found it without a quorum has a whole window, for as long as it has yet to report.
    fn end_us(&self, open: &OpenBlock, dispute: &Dispute) -> u64 {
        let is_needed = |&seated_us: &u64| {
            !dispute.is_discredited
                && seated_us > dispute.opened_us
                && dispute.quorum_us.is_none_or(|quorum_us| quorum_us > seated_us)
        };
        let seatings_us = open.missing().map(|id| self.roster.get(id).keyed_us).filter(is_needed);
        seatings_us.map(|us| us + self.rules.window_us).fold(dispute.deadline_us, u64::max)
    }

    /// Whether the living could make up the quorum that it takes to slash an objector.
    fn may_be_accepted(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        let approvals = open.evidence.iter().filter(|&it| Claim::from(it).is_in_time(self.rules));
        let living = self.alive_and_missing(
            open,
            self.may_be_idle(open, dispute),
            long_silence_us(self.rules),
        );
        approvals.count() + living >= self.rules.quorum()
    }

    /// The missing reports could turn a short block's rejection into an acceptance.
    fn awaits_rescue(&self, hearing: &Hearing) -> bool {
        let &Hearing { open, dispute, quorum_us, .. } = hearing;
        // Where a quorum had reported already, all were asked.
        let may_be_idle =
            self.may_be_idle(open, dispute) && quorum_us > open.hearing_began_us(dispute);
        let rescuers = match self.time_left_us(open, Wait::Unheard) > 0 {
            true => open.missing().count(),
            false => self.alive_and_missing(open, may_be_idle, long_silence_us(self.rules)),
        };
        let is_out_of_time = self.is_short_of_heights(open, dispute, Wait::Reports)
            && self.now_us + HEIGHTS_TO_A_BAND * self.step_us >= dispute.deadline_us;
        !is_out_of_time && hearing.may_be_rescued_by(rescuers)
    }

    /// A busy or restarting lane is worth a longer wait if no party is slashed without it.
    fn awaits_first_slash(&self, hearing: &Hearing) -> bool {
        let Hearing { open, dispute, .. } = hearing;
        let missing = self.alive_and_missing(
            open,
            self.may_be_idle(open, dispute),
            long_silence_us(self.rules),
        );
        (self.is_patient(hearing) || self.time_left_us(open, Wait::FirstSlash) > 0)
            && hearing.parties_slashed_after(0) == 0
            && hearing.parties_slashed_after(missing) > 0
    }

    /// The living could slash more parties than are slashed now.
    fn awaits_further_slash(&self, hearing: &Hearing) -> bool {
        self.is_patient(hearing)
            && hearing.parties_slashed_after(self.living(hearing))
                > hearing.parties_slashed_after(0)
    }

    /// The living could catch a lying witness, and have nothing better to do.
    fn awaits_stragglers(&self, hearing: &Hearing) -> bool {
        let decided_us = hearing.dispute.decided_us.unwrap_or(self.now_us);
        // A band ends at 1.4 times the median run, so this is about the slowest machine's whole run.
        let wait_us = match hearing.open.band {
            Some(Band::Short { high_us, .. }) => (high_us * 3 / 2).min(STRAGGLER_WAIT_US),
            _ => STRAGGLER_WAIT_US,
        };
        self.is_alone
            && self.now_us < decided_us + wait_us
            && self.living(hearing) > 0
            && may_catch_a_witness(self.rules, &hearing.claims)
    }

    /// Liars can look alive and never report, so patience ends.
    fn is_patient(&self, hearing: &Hearing) -> bool {
        self.now_us < hearing.quorum_us + PATIENCE_US
            || self.is_young(hearing.open, hearing.dispute)
    }

    fn living(&self, hearing: &Hearing) -> usize {
        let Hearing { open, dispute, .. } = hearing;
        self.alive_and_missing(open, self.may_be_idle(open, dispute), PATIENCE_US)
    }

    /// D2. Running out of time rejects a block, so only one that is not good is held to its minute.
    pub(crate) fn with_deadline(
        &self,
        open: &OpenBlock,
        dispute: Dispute,
        older: &Progress,
    ) -> Dispute {
        let is_renewed = older.renews(open, &dispute);
        let is_discredited = dispute.is_discredited || is_discredited(self.rules, open);
        let deadline_us =
            match dispute.deadline_us.max(open.fetched_by_all_us(self.rules, &dispute)) {
                _ if is_discredited => dispute.due_us,
                deadline_us if is_renewed => deadline_us.max(self.now_us + self.rules.window_us),
                deadline_us => deadline_us,
            };
        Dispute { deadline_us, is_discredited, ..dispute }
    }

    /// D2
    pub(crate) fn note_progress(
        &self,
        open: &OpenBlock,
        dispute: &Dispute,
        progress: &mut Progress,
    ) {
        let Some(quorum_us) = dispute.quorum_us.filter(|_| !dispute.is_discredited) else { return };
        let is_saved = open.answered_us == self.now_us
            && judge(self.rules, &open.evidence).decision == Decision::Accept;
        progress.has_moved |= is_saved || quorum_us == self.now_us;
        if is_saved {
            let approvals =
                open.evidence.iter().filter(|&it| Claim::from(it).is_in_time(self.rules));
            progress.savers.extend(approvals.map(|report| report.validator));
        }
    }

    /// On slow heights a block's minute is used up long before it is due.
    fn is_short_of_heights(&self, open: &OpenBlock, dispute: &Dispute, wait: Wait) -> bool {
        dispute.due_us <= open.submitted_us() + DUE_AGE_US && self.time_left_us(open, wait) == 0
    }

    /// An idle validator is unheard too. But all have been asked about a block that was old, and had a
    /// quorum's votes, before its dispute.
    fn may_be_idle(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        let answer_us = Rules::slowest_answer_us(self.rules.check_depth_us()).max(PATIENCE_US);
        let were_all_asked = open.hearing_began_us(dispute) >= open.submitted_us() + answer_us
            && open.polled_us.is_some_and(|polled_us| polled_us <= open.hearing_began_us(dispute));
        self.is_young(open, dispute) && !were_all_asked
    }

    /// A slow machine could not have reported yet.
    fn is_young(&self, open: &OpenBlock, dispute: &Dispute) -> bool {
        self.now_us < open.hearing_began_us(dispute) + (3 * self.rules.depth_us).max(LEAST_YOUTH_US)
    }

    fn alive_and_missing(&self, open: &OpenBlock, do_all_count: bool, silence_us: u64) -> usize {
        let is_alive = |id| {
            do_all_count
                || self.roster.get(id).is_heard_within(silence_us, self.now_us)
                || open.has_kept_waiting(id, self.now_us)
        };
        open.missing().filter(|&id| open.vote(id) != Vote::Unable && is_alive(id)).count()
    }
}

/// D2. Those who abstain leave no quorum if they are over `f`.
fn is_discredited(rules: &Rules, open: &OpenBlock) -> bool {
    let may_correct = open.is_agreed() || open.band.is_none();
    let abstains = |&id: &_| match open.vote(id) {
        _ if open.has_reported(id) => false,
        Vote::Bad => !may_correct,
        vote => vote == Vote::Unable,
    };
    open.class == Some(Class::Bad)
        || open.order.seats.ids().filter(abstains).count() > rules.faulty()
}

/// Whether most have run the block to its end, so that liars who run it too can be caught. If they
/// have not, only a witness beyond the slashing factor of the median is a sign of more.
fn may_catch_a_witness(rules: &Rules, claims: &[Claim]) -> bool {
    let median = Bounds::at_rank(rules, claims, claims.len() / 2 + 1).expect("a quorum is in");
    let mut witnesses = claims.iter().filter(|claim| !claim.is_party(rules));
    median.high_us.is_some() || witnesses.any(|it| median.excludes(it.span(rules)).is_some())
}
