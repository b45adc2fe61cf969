//! Guarded reports that come before they can count (N5).

use crate::v7::statements::Entry;
use crate::v7::{Effects, Ledger, OpenBlock, Vote, admission::Action, near_limit_us};
use lattice_protocol::{BlockRef, Evidence, Finding, Reading, Report, Rules, Signed};

/// E4: whether a checker's report of this reading is an objection.
pub(crate) fn objects(rules: &Rules, reading: Reading) -> bool {
    reading.finding.is_objection()
        || (reading.finding == Finding::Unfinished && reading.estimate_us() >= rules.overrun_us)
}

impl OpenBlock {
    /// Whether it has a report that counts or is held. Without one, no dispute is to be expected.
    pub(crate) fn has_stakes(&self) -> bool {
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
    pub(crate) fn of_guarded(rules: &Rules, reading: Reading) -> Option<Self> {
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
