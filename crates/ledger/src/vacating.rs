//! When an approved motion that vacates seats passes (G12).
//!
//! A motion that has passed cannot be taken back, and one that leaves too few would halt the log for
//! good. So these pass only in the height before their handover, on what the log shows then.

use crate::{Ledger, OpenBlock, OpenMotion};
use lattice_protocol::{Change, SNAPSHOT_HEIGHTS, ValidatorId};
use std::sync::Arc;

/// Why an approved motion cannot vacate its seats as things stand.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("other operators are about to leave")]
    OtherLeavers,
    #[error("the new holders of seats {0:?} have yet to fetch the whole history")]
    Novices(Vec<ValidatorId>),
    #[error("no quorum would stay, since validators {0:?} are absent")]
    Absent(Vec<ValidatorId>),
    #[error("seats are being added, or a block from before that is still open")]
    Growth,
}

impl Ledger {
    /// Ends the height before one at which an era can end. The motions that have waited longest go first.
    pub(crate) fn pass_vacatings(&mut self, height: u64) {
        let handover = height + 1;
        if !handover.is_multiple_of(SNAPSHOT_HEIGHTS) {
            return;
        }
        let mut turns = Vec::from_iter(self.open_motions().filter_map(|open| {
            let is_ready = open.earliest_vacating()? <= handover;
            is_ready.then_some((open.approved_height, open.motion.validator))
        }));
        turns.sort_unstable();
        for (_, author) in turns {
            // One that has just passed may have dropped it.
            let may_pass = self.governance.open.get(&author).is_some_and(|open| {
                self.governance.may_overtake(&open.motion, handover)
                    && self.obstacle(open).is_none()
            });
            if may_pass {
                let present = (&self.rules, &self.seats);
                Arc::make_mut(&mut self.governance).pass(author, present, handover);
            }
        }
    }

    /// `None` too if it vacates no seat, or lacks approvals or arrivals.
    pub fn obstacle(&self, open: &OpenMotion) -> Option<Obstacle> {
        open.earliest_vacating()?;
        let changes = || self.governance.coming_changes().chain(&open.motion.changes);
        if changes().filter_map(Change::unseats).count() > self.seats.faulty() {
            return Some(Obstacle::OtherLeavers);
        }
        // An open block would be left with a part of the new set, in which liars may be over a third.
        let lacks_newcomers = |block: &OpenBlock| !self.seats.ids().all(|id| block.has_say(id));
        let oldest = self.blocks.iter().min_by_key(|block| block.logged_us);
        if changes().any(Change::adds_a_seat) || oldest.is_some_and(lacks_newcomers) {
            return Some(Obstacle::Growth);
        }
        let novices = self.governance.novices_in_the_way(&open.motion, &self.rules);
        if !novices.is_empty() {
            return Some(Obstacle::Novices(novices));
        }
        let staying = self.seats.after(changes());
        let absent = Vec::from_iter(staying.ids().filter(|&id| self.is_absent(id)));
        let mut leavers = open.motion.changes.iter().filter_map(Change::unseats);
        let is_harmful = absent.len() > staying.faulty() && leavers.any(|id| !self.is_absent(id));
        is_harmful.then_some(Obstacle::Absent(absent))
    }
}
