//! When an approved motion that vacates seats passes (G12).
//!
//! A motion that has passed cannot be taken back, and one that leaves too few would halt the log for
//! good. So these pass only in the height before their handover, on what the log shows then.

use crate::{Class, Ledger, OpenBlock, OpenMotion};
use lattice_protocol::{Change, SNAPSHOT_HEIGHTS, Signers, ValidatorId};
use lattice_rules::Claim;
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
    #[error("the open block in slot {slot} of shard {shard} needs the leavers for its quorum")]
    Block { shard: u16, slot: u32 },
}

/// What a member of a block's set can do for its quorum, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Help {
    None,
    IfItReturns,
    /// It counts for the turnout, but a quorum of others must refute it.
    Opposes,
    Full,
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
        let others = || self.governance.coming_changes().filter_map(Change::unseats);
        let own = open.motion.changes.iter().filter_map(Change::unseats);
        let leavers = Signers::from_iter(others().chain(own));
        // Leavers are missing from the blocks that are open, and so use up the room for faults.
        if others().next().is_some() && leavers.count() > self.seats.faulty() / 2 {
            return Some(Obstacle::OtherLeavers);
        }
        let novices = self.governance.novices_in_the_way(&open.motion, &self.rules);
        if !novices.is_empty() {
            return Some(Obstacle::Novices(novices));
        }
        let absent = Signers::from_iter(self.seats.ids().filter(|&id| self.is_absent(id)));
        let missed = Vec::from_iter(absent.iter().filter(|&id| !leavers.contains(id)));
        let takes_the_living = leavers.iter().any(|id| !absent.contains(id));
        if takes_the_living && leavers.count() + missed.len() > self.seats.faulty() {
            return Some(Obstacle::Absent(missed));
        }
        let needy = self.blocks.iter().find(|block| self.needs(block, &leavers, &absent))?;
        Some(Obstacle::Block { shard: needy.block.shard, slot: needy.block.slot })
    }

    /// Whether the leavers would take a quorum of any kind from the block.
    fn needs(&self, open: &OpenBlock, leavers: &Signers, absent: &Signers) -> bool {
        let rules = self.rules_of(open);
        let opposes = |claim: Claim| match open.class {
            Some(Class::Bad) => claim.is_in_time(rules),
            _ => claim.is_objection(rules),
        };
        let counted = open.evidence.iter().filter(|&it| opposes(it.into())).map(|it| it.validator);
        let opponents = Signers::from_iter(counted.chain(open.held.keys().copied()));
        let help = |id| match open.has_reported(id) {
            _ if opponents.contains(id) => Help::Opposes,
            false if !open.has_say(id) => Help::None,
            false if absent.contains(id) => Help::IfItReturns,
            _ => Help::Full,
        };
        let all = Vec::from_iter(open.order.seats.ids().map(help));
        let lost = Vec::from_iter(leavers.iter().filter(|&id| !open.has_reported(id)).map(help));
        [Help::IfItReturns, Help::Opposes, Help::Full].into_iter().any(|least| {
            let count = |helps: &[Help]| helps.iter().filter(|&&help| help >= least).count();
            (rules.quorum()..rules.quorum() + count(&lost)).contains(&count(&all))
        })
    }
}
