//! Who judges a block that is open at a handover (G6): always the keys of the present era.
//!
//! Only an era's own set is known to have at most `f` faulty. So the block goes to the new set whole,
//! and keeps nothing of a leaver that could count against the right outcome. Every retired key is a
//! leaver, since a thief may have had it.
//!
//! - **G6** An open block is judged by the keys of the present era, with their `n`, `q` and `f`. It
//!   keeps its other rules, its class and band, its reports, and the votes of the keys that stay.
//!   Every retired key is a *leaver*, since a thief may have had it. A seat that only changes keys
//!   keeps its stake, its counts and its place on the bench.
//!   - If seats are added or vacated, it gets a new order, and at least the new rules' margin. If
//!     keys come that can still report, its dispute gets a new window, or at least 12 s more if it
//!     has its quorum. If the handover takes away a quorum that was 12 s old, the new window lasts
//!     beyond those 12 s only while one of them has yet to report. A dispute whose reports accepted
//!     its block, and no longer do, gets a whole window.
//!   - A plain report *binds* its author, and so does a guarded one that is too short to refute a
//!     bad block's backers. A handover waits another 64 heights while a report on an open block
//!     binds one of its leavers. They can make no more such reports on blocks logged since it was
//!     first due, nor in the era's last height, and a plain one is then only a vote. Later
//!     handovers move with it, and no G2 motion joins it. If that block lacks its data, the wait
//!     can last five minutes.
//!   - Except in the era's last height, such reports do count in a dispute that is 12 s old, if
//!     they and its others make a quorum. So a leaver's report gets a 202, and should be sent
//!     again.
//!   - A leaver's other reports stand, since no honest judge's would do more. One in a vacated seat
//!     adds 1 to `n`.

use crate::{Band, Ledger, OpenBlock, PATIENCE_US, Phase, Vote, closing};
use lattice_protocol::{Change, Decision, Reading, Rules, Signers, ValidatorId};
use lattice_rules::{Span, judge, refutes, sampling::Order};
use std::sync::Arc;

impl OpenBlock {
    /// Whether a report must have its verdict before its author leaves. Any other is inside the band,
    /// and refutes a bad block's backers, so it does all that an honest judge's would.
    pub(crate) fn binds_its_author(&self, rules: &Rules, report: Reading) -> bool {
        let backed_us = || self.backed_estimate_us().max(rules.floor_us);
        let is_deep = || refutes(Span::of(rules, report).lower_us, backed_us(), rules.slash_factor);
        !report.is_guarded() || (self.band == Some(Band::Bad) && !is_deep())
    }

    /// Its class, band and backers stand, as do the votes of those who stay.
    fn redraw(&mut self, rules: &Rules, order: Order, now_us: u64) {
        self.has_grown |= order.seats.ids().any(|id| !self.has_say(id));
        self.votes.resize(order.seats.id_space(), Vote::Silent);
        self.reported.resize(order.seats.id_space(), false);
        (self.order, self.polled_us, self.measured_us) = (order, None, None);
        // R2 needs no more reports than `n`. A quorum of the new set still makes up the larger one.
        let vacated = self.evidence.iter().filter(|report| !self.has_say(report.validator)).count();
        let rules = Rules { validators: (self.order.seats.count() + vacated) as u16, ..*rules };
        if let Phase::Disputed(dispute) = &mut self.phase {
            let has_quorum = self.evidence.len() >= rules.quorum();
            dispute.quorum_us = has_quorum.then(|| dispute.quorum_us.unwrap_or(now_us));
        }
        self.resized_rules = Some(rules.into());
    }

    fn is_accepted_by_its_reports(&self, rules: &Rules) -> bool {
        self.dispute().is_some() && judge(rules, &self.evidence).decision == Decision::Accept
    }

    /// Its quorum is so old that all who stay have had their time.
    fn has_long_had_its_quorum(&self, now_us: u64) -> bool {
        self.dispute().and_then(|it| it.quorum_us).is_some_and(|us| now_us >= us + PATIENCE_US)
    }

    /// The newcomers may be needed, and have yet to run it. If `is_theirs_alone`, it awaits no one else
    /// for longer, and [`closing`] gives each of them its window.
    fn await_newcomers(&mut self, rules: &Rules, is_theirs_alone: bool, now_us: u64) {
        self.answered_us = now_us;
        let submitted_us = self.submitted_us();
        if let Phase::Disputed(dispute) = &mut self.phase {
            dispute.decided_us = None;
            if dispute.quorum_us.is_none() {
                dispute.due_us = closing::due_us(rules, submitted_us, now_us);
            }
            if dispute.quorum_us.is_some() || is_theirs_alone {
                // A whole window would also be one more for liars who look alive and never report.
                dispute.deadline_us = dispute.deadline_us.max(now_us + PATIENCE_US);
            } else {
                dispute.deadline_us = now_us + rules.window_us;
            }
        }
    }
}

impl Ledger {
    /// Gives every open block to the seats that have just come into force.
    pub(crate) fn hand_over_blocks(&mut self, newcomers: &[ValidatorId]) {
        let (seats, now_us) = (&self.seats.clone(), self.now_us);
        let windows = self.windows();
        for (nth, block) in self.open_references().iter().enumerate() {
            let rules = &self.rules_for_present_seats(&self.blocks[block]);
            let was_won = self.blocks[block].is_accepted_by_its_reports(self.rules_for(block));
            let have_all_had_time = self.blocks[block].has_long_had_its_quorum(now_us);
            if self.blocks[block].order.seats != *seats {
                self.blocks.get_mut(block).redraw(rules, windows.order(nth), now_us);
            }
            if newcomers.iter().any(|&id| !self.blocks[block].is_done_with(id)) {
                self.blocks.get_mut(block).await_newcomers(rules, have_all_had_time, now_us);
            }
            // A quorum of the larger set may be too few to refute the objectors.
            if was_won
                && !self.blocks[block].is_accepted_by_its_reports(self.rules_for(block))
                && let Phase::Disputed(dispute) = &mut self.blocks.get_mut(block).phase
            {
                dispute.deadline_us = dispute.deadline_us.max(now_us + rules.window_us);
            }
        }
    }

    /// The margin that was beyond a smaller set's liars may not be beyond this one's.
    fn rules_for_present_seats(&self, open: &OpenBlock) -> Rules {
        let own = self.rules_of(open);
        let needed = (self.rules.backers + self.rules.checkers).saturating_sub(own.backers);
        Rules { checkers: own.checkers.max(needed), ..*own }
    }

    /// A seat whose keys these changes retire, and which a report on an open block binds.
    pub(crate) fn bound_leaver<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Option<ValidatorId> {
        let leavers = Signers::from_iter(changes.filter_map(Change::retires_keys));
        self.blocks.iter().find_map(|open| {
            let binds = |id| {
                open.report_by(id)
                    .is_some_and(|it| open.binds_its_author(self.rules_of(open), it.reading()))
            };
            leavers.iter().find(|&id| binds(id) || open.held.contains_key(&id))
        })
    }

    /// A height early, since voters go by its parent to tell whether a height must end the era. From now
    /// on the leavers can make no such reports on new blocks, so they cannot draw the wait out. Blocks
    /// that are open already may need them for a quorum.
    pub(crate) fn detain_leavers(&mut self, height: u64) {
        let due = self.governance.scheduled.iter().filter(|passed| passed.height == height + 1);
        let changes = due.flat_map(|passed| &passed.motion.changes);
        if changes.clone().any(|change| change.retires_keys().is_some()) {
            let (is_bound, now_us) = (self.bound_leaver(changes).is_some(), self.now_us);
            let governance = Arc::make_mut(&mut self.governance);
            if is_bound {
                governance.wait_for_leavers();
                governance.leavers_refused_from_us.get_or_insert(now_us);
            } else {
                governance.leavers_refused_from_us = Some(0);
            }
        }
    }
}
