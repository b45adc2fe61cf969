//! When an approved motion that vacates seats passes (G12).
//!
//! A motion that has passed cannot be taken back, and one that leaves too few would halt the log for
//! good. So these pass only in the height before their handover, after a roll call.

use super::{Ledger, OpenBlock, OpenMotion, Validator, governance::NOTICE_HEIGHTS};
use lattice_protocol::{Change, SNAPSHOT_HEIGHTS, Signers, ValidatorId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Every validator is asked for a sign of life, since skip lists take too long to show the dead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// The log time at which it began, while it is under way.
    since_us: Option<u64>,
    /// Those who did not answer the last one.
    missed: Signers,
}

impl RollCall {
    /// Whether it had begun by that log time, and the validator has yet to answer.
    pub(crate) fn awaits(&self, validator: &Validator, at_us: u64) -> bool {
        self.since_us.is_some_and(|since_us| since_us <= at_us)
            && validator.heard_us < self.since_us
    }
}

impl Ledger {
    /// G12: whether a hello of this validator would answer a roll call.
    pub(crate) fn is_called(&self, id: ValidatorId) -> bool {
        self.seats.contains(id)
            && self.governance.roll_call.awaits(self.roster.get(id), self.now_us)
    }

    /// The last step of every height.
    pub(crate) fn advance_vacatings(&mut self, height: u64) {
        let handover = height.next_multiple_of(SNAPSHOT_HEIGHTS);
        let RollCall { since_us, missed } = &self.governance.roll_call;
        if height + NOTICE_HEIGHTS == handover {
            let call = RollCall { since_us: Some(self.now_us), missed: missed.clone() };
            let call = self.ready_to_vacate(handover).next().map(|_| call).unwrap_or_default();
            Arc::make_mut(&mut self.governance).roll_call = call;
        } else if height + 1 == handover && since_us.is_some() {
            let missed = self.seats.ids().filter(|&id| self.is_called(id)).collect();
            Arc::make_mut(&mut self.governance).roll_call = RollCall { since_us: None, missed };
            self.pass_vacatings(handover);
        }
    }

    fn ready_to_vacate(&self, handover: u64) -> impl Iterator<Item = &OpenMotion> {
        self.open_motions()
            .filter(move |it| it.earliest_vacating().is_some_and(|at| at <= handover))
    }

    /// Those that have waited longest go first.
    fn pass_vacatings(&mut self, handover: u64) {
        let turn = |open: &OpenMotion| (open.approved_height, open.motion.validator);
        let mut turns = Vec::from_iter(self.ready_to_vacate(handover).map(turn));
        turns.sort_unstable();
        for (_, author) in turns {
            // One that has just passed may have dropped it.
            let may_pass = self.governance.open.get(&author).is_some_and(|open| {
                self.governance.may_overtake(&open.motion, handover) && !self.has_obstacle(open)
            });
            if may_pass {
                let present = (&self.rules, &self.seats);
                Arc::make_mut(&mut self.governance).pass(author, present, handover);
            }
        }
    }

    fn has_obstacle(&self, open: &OpenMotion) -> bool {
        let changes = || self.governance.coming_changes().chain(&open.motion.changes);
        if changes().filter_map(Change::unseats).count() > self.seats.faulty() {
            return true;
        }
        // An open block would be left with a part of the new set, in which liars may be over a third.
        let lacks_newcomers = |block: &OpenBlock| !self.seats.ids().all(|id| block.has_say(id));
        let oldest = self.blocks.iter().min_by_key(|block| block.logged_us);
        if changes().any(Change::adds_a_seat) || oldest.is_some_and(lacks_newcomers) {
            return true;
        }
        let novices = self.governance.novices_in_the_way(&open.motion, &self.rules);
        if !novices.is_empty() {
            return true;
        }
        let staying = self.seats.after(changes());
        // It would stay in the block's set, where it could bring the liars to over a third.
        let leavers = Signers::from_iter(changes().filter_map(Change::unseats));
        let staked_leaver = |block: &OpenBlock| {
            block
                .plain_reporters()
                .find(|&id| leavers.contains(id) || self.legacy.has_left(id, &block.reference))
        };
        if self.blocks.iter().find_map(staked_leaver).is_some() {
            return true;
        }
        let missed = self.governance.roll_call.missed.iter();
        missed.filter(|&id| staying.contains(id)).count() > staying.faulty()
    }
}
