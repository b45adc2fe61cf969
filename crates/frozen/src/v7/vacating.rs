//! When an approved motion that vacates seats, or an election, passes (G12, G14).

use crate::v7::{
    Ledger, OpenMotion,
    governance::{CALL_HEIGHTS, NOTICE_HEIGHTS},
};
use lattice_protocol::{Change, Hello, SNAPSHOT_HEIGHTS, Signers, ValidatorId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// So long before the handover, doubtful answers are asked for again. It spans two leaders' terms.
const RECALL_HEIGHTS: u64 = 8;

/// Why an approved motion cannot pass as things stand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    OtherLeavers,
    Novices(Vec<ValidatorId>),
    Absent(Vec<ValidatorId>),
    Staked(ValidatorId),
    Slate,
    OtherHandover,
    Elected(Vec<ValidatorId>),
}

/// Every validator is asked for a sign of life, since skip lists take too long to show the dead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// The log time at which it last called anyone, while it is under way.
    pub since_us: Option<u64>,
    pub answered: Signers,
    /// Those who did not answer the last one.
    pub missed: Signers,
}

impl RollCall {
    /// Whether it had begun by that log time, and the validator has yet to answer.
    pub(crate) fn awaits(&self, validator: ValidatorId, at_us: u64) -> bool {
        self.since_us.is_some_and(|since_us| since_us <= at_us)
            && !self.answered.contains(validator)
    }
}

impl Ledger {
    /// G12: whether a hello of this validator would answer a roll call.
    pub(crate) fn is_called(&self, id: ValidatorId) -> bool {
        self.seats.contains(id) && self.governance.roll_call.awaits(id, self.now_us)
    }

    /// Only a hello shows when its author was alive. Any other entry may be old, or come from a client.
    pub(crate) fn note_answer_to_roll_call(&mut self, hello: &Hello) {
        if self.governance.roll_call.awaits(hello.validator, hello.seen_us) {
            Arc::make_mut(&mut self.governance).roll_call.answered.insert(hello.validator);
        }
    }

    /// The last step of every height.
    pub(crate) fn advance_vacatings(&mut self, height: u64) {
        let handover = height.next_multiple_of(SNAPSHOT_HEIGHTS);
        let RollCall { since_us, missed, .. } = &self.governance.roll_call;
        if height + CALL_HEIGHTS == handover {
            self.call_candidates(handover);
        } else if height + NOTICE_HEIGHTS == handover {
            let call =
                RollCall { since_us: Some(self.now_us), missed: missed.clone(), ..<_>::default() };
            let call = self.ready_to_vacate(handover).next().map(|_| call).unwrap_or_default();
            Arc::make_mut(&mut self.governance).roll_call = call;
        } else if height + RECALL_HEIGHTS == handover && since_us.is_some() {
            self.call_the_newly_skipped();
        } else if height + 1 == handover && since_us.is_some() {
            let missed = self.seats.ids().filter(|&id| self.is_called(id)).collect();
            Arc::make_mut(&mut self.governance).roll_call = RollCall { missed, ..<_>::default() };
            self.count_candidates();
            self.pass_vacatings(handover);
        }
    }

    /// They may have died since their answers. A lying leader's list costs the living only a hello.
    fn call_the_newly_skipped(&mut self) {
        let [now, then] =
            [0, NOTICE_HEIGHTS - RECALL_HEIGHTS].map(|age| self.skip_lists().nth(age as usize));
        let Some((now, then)) = now.zip(then) else { return };
        let answered = &self.governance.roll_call.answered;
        let standing =
            Signers::from_iter(answered.iter().filter(|&id| then.skips(id) || !now.skips(id)));
        if standing.count() < answered.count() {
            let call = &mut Arc::make_mut(&mut self.governance).roll_call;
            (call.since_us, call.answered) = (Some(self.now_us), standing);
        }
    }

    fn ready_to_vacate(&self, handover: u64) -> impl Iterator<Item = &OpenMotion> {
        self.open_motions()
            .filter(move |it| it.earliest_vacating().is_some_and(|at| at <= handover))
    }

    /// Those that have waited longest go first.
    fn pass_vacatings(&mut self, handover: u64) {
        let turn = |open: &OpenMotion| (open.approved_height, open.place());
        let mut turns = Vec::from_iter(self.ready_to_vacate(handover).map(turn));
        turns.sort_unstable();
        for (_, place) in turns {
            // One that has just passed may have dropped it.
            let may_pass = self.governance.open.get(&place).is_some_and(|open| {
                self.governance.may_overtake(&open.whole_motion(), handover)
                    && self.obstacle(open).is_none()
            });
            if may_pass {
                let present = (&self.rules, &self.seats);
                Arc::make_mut(&mut self.governance).pass(place, present, handover);
            }
        }
    }

    /// `None` too if it vacates no seat, or lacks approvals or arrivals.
    pub(crate) fn obstacle(&self, open: &OpenMotion) -> Option<Obstacle> {
        open.earliest_vacating()?;
        if let Some(slate) = &open.slate {
            return self.obstacle_to_election(slate);
        }
        let changes = || self.governance.coming_changes().chain(&open.motion.changes);
        if changes().filter_map(Change::unseats).count() > self.seats.faulty() {
            return Some(Obstacle::OtherLeavers);
        }
        let novices = self.governance.novices_in_the_way(&open.motion, &self.rules);
        if !novices.is_empty() {
            return Some(Obstacle::Novices(novices));
        }
        let staying = self.seats.after(changes());
        // Those that have passed wait for their own leavers.
        if let Some(leaver) = self.bound_leaver(open.motion.changes.iter()) {
            return Some(Obstacle::Staked(leaver));
        }
        let absent = self.absent_at_handover(changes());
        let missed = Vec::from_iter(staying.ids().filter(|&id| absent.contains(id)));
        (missed.len() > staying.faulty()).then_some(Obstacle::Absent(missed))
    }

    /// By the last roll call. A key that is about to lose its seat cannot answer for the next, which may
    /// have no node.
    pub(crate) fn absent_at_handover<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Signers {
        let new_keys = changes.filter_map(Change::new_identity).map(|(seat, _)| seat);
        new_keys.chain(self.governance.roll_call.missed.iter()).collect()
    }
}
