//! Guarded reports that come before they can count (N5).
//!
//! A dispute's class, opening and band would each cost a height if lanes could report only after them.
//! So the ledger keeps such reports, and admits them anew once the block has a band and a dispute. They
//! are no first version until then, so one that a liar brings from a lost batch does no harm.
//!
//! - **N5** A guarded report is admissible only once its block has a band, and only inside it. One
//!   that is refused is neither a first version nor an offence.
//!   - So that a dispute's class, opening and quorum need no heights of their own, the ledger keeps
//!     each validator's first *early* report on a block that has a plain one. It keeps an approval
//!     only if the block has an objection. An early objection replaces a shallower report.
//!   - An early report that is `invalid`, or `unfinished` past 1.4 × `back_limit`, counts as a
//!     pass. No other is a vote.
//!   - An early objection opens a bad block's dispute as soon as the block has its class and
//!     backers. Once a block has both a band and a dispute, its early reports count if they are
//!     admissible then, and are otherwise dropped.

use crate::{Effects, Ledger, OpenBlock, Vote, admission::Action, near_limit_us};
use lattice_protocol::{BlockRef, Entry, Evidence, Finding, Reading, Report, Rules, Signed};

/// E4: whether a checker's report of this reading is an objection.
pub fn objects(rules: &Rules, reading: Reading) -> bool {
    reading.finding.is_objection()
        || (reading.finding == Finding::Unfinished && reading.estimate_us() >= rules.overrun_us)
}

impl OpenBlock {
    /// Whether it has a report that counts or is held. Without one, no dispute is to be expected.
    pub fn has_stakes(&self) -> bool {
        !(self.evidence.is_empty() && self.held.is_empty())
    }

    /// Approvals are of use only against an objection. An objection takes the place of a
    /// shallower report, or a bad block's dispute might find no one to open it.
    pub(crate) fn has_room_for_early(&self, rules: &Rules, report: &Report) -> bool {
        let is_contested = !self.held.is_empty() || self.dispute().is_some();
        let is_deeper = |kept: &Signed<Report>| {
            objects(rules, report.reading) && !objects(rules, kept.message.reading)
        };
        (is_contested || (report.reading.finding != Finding::Valid && self.has_stakes()))
            && !self.held.contains_key(&report.validator)
            && self.early.get(&report.validator).is_none_or(is_deeper)
    }

    pub(crate) fn keep_early(&mut self, rules: &Rules, report: &Signed<Report>, now_us: u64) {
        let Report { validator, reading, .. } = report.message;
        self.early.insert(validator, *report);
        if let Some(vote) = Vote::of_guarded(rules, reading).filter(|&it| it > self.vote(validator))
        {
            (self.votes[usize::from(validator)], self.answered_us) = (vote, now_us);
        }
    }
}

impl Vote {
    /// N1. A guarded approval may have a corrected ratio, and a short `unfinished` may be a run that has
    /// ended, so neither is a vote. Any other says what a pass does.
    pub fn of_guarded(rules: &Rules, reading: Reading) -> Option<Self> {
        let is_against = match reading.finding {
            Finding::Valid => false,
            Finding::Unfinished => reading.estimate_us() > near_limit_us(rules),
            Finding::Invalid | Finding::Timeout => true,
        };
        is_against.then_some(Self::Refuses)
    }
}

impl Ledger {
    /// Those that do not count now are dropped.
    pub(crate) fn take_up_early(&mut self, rules: &Rules, block: &BlockRef, effects: &mut Effects) {
        let open = &self.blocks[block];
        if open.early.is_empty() || open.band.is_none() {
            return;
        }
        let is_objection = |it: &Signed<Report>| objects(rules, it.message.reading);
        let opens = || !open.backers.is_empty() && open.early.values().any(is_objection);
        if open.dispute().is_none() && !opens() {
            return;
        }
        let early = std::mem::take(&mut self.blocks.get_mut(block).early);
        let (objections, others): (Vec<_>, Vec<_>) = early.into_values().partition(is_objection);
        for entry in objections.into_iter().chain(others).map(Entry::Report) {
            if let Action::Count(report, role) = self.admission(&entry).admit(&entry) {
                self.count(*block, Evidence::new(report, role), effects);
            }
        }
    }
}
