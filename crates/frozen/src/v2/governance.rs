//! Motions, their approvals, and the heights at which they take effect (G1 to G5).

use super::SECOND_US;
use crate::wire::{Approval, Motion, Petition};
use lattice_protocol::{
    Change, Digest, Identity, Rules, SNAPSHOT_HEIGHTS, Signed, Signers, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

const DAY_US: u64 = 24 * 3600 * SECOND_US;
/// Long enough to gather approvals by hand.
const OPEN_FOR_US: u64 = 30 * DAY_US;
/// Every change lengthens every later proof, so a seat makes only a few alone, and then one a week.
const OWN_MOTIONS_AT_ONCE: u64 = 4;
const OWN_MOTION_EVERY_US: u64 = 7 * DAY_US;
/// So that its height is final, and can be read, before it takes effect.
const NOTICE_HEIGHTS: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMotion {
    pub id: Digest,
    pub motion: Arc<Motion>,
    /// With its author's.
    pub approvals: Signers,
    pub expires_us: u64,
}

/// A motion that has passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scheduled {
    /// The last height before it is in force.
    pub height: u64,
    pub id: Digest,
    pub motion: Arc<Motion>,
}

/// What the log has taken from one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorship {
    pub next_serial: u32,
    pub last_motion: Digest,
    /// The log time by which it has earned back all the motions that it made alone.
    pub rested_us: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Governance {
    pub authors: BTreeMap<ValidatorId, Authorship>,
    /// By author.
    pub open: BTreeMap<ValidatorId, OpenMotion>,
    /// In the order in which they passed, which is that of their heights.
    pub scheduled: Vec<Scheduled>,
    /// The changes with which the last height ended its era.
    pub enacted: Vec<Change>,
}

fn identities(motion: &Motion) -> impl Iterator<Item = (ValidatorId, &Identity)> {
    motion.changes.iter().filter_map(Change::new_identity)
}

fn changes_rules(motion: &Motion) -> bool {
    motion.changes.iter().any(|change| change.new_rules().is_some())
}

fn seats_given(motion: &Motion) -> usize {
    motion.changes.iter().filter(|change| change.gives_a_seat()).count()
}

impl Governance {
    fn authorship(&self, validator: ValidatorId) -> Authorship {
        self.authors.get(&validator).copied().unwrap_or_default()
    }

    /// The quorum that logged it has checked its signer and that its changes fit the rules.
    pub(crate) fn wants(&self, petition: &Petition, now_us: u64) -> bool {
        match petition {
            Petition::Motion(signed) => self.wants_motion(&signed.message, now_us),
            Petition::Approval(Signed { message: Approval { validator, motion }, .. }) => {
                let open = self.open.values().find(|open| open.id == *motion);
                open.is_some_and(|open| !open.approvals.contains(*validator))
            }
        }
    }

    /// G1
    fn wants_motion(&self, motion: &Motion, now_us: u64) -> bool {
        let is_replaced =
            |open: &OpenMotion| open.motion.validator == motion.validator && !motion.is_own();
        let open = self.open.values().filter(|open| !is_replaced(open)).map(|open| &open.motion);
        let others = open.chain(self.scheduled.iter().map(|passed| &passed.motion));
        let mut taken = others.flat_map(|other| identities(other));
        motion.serial == self.authorship(motion.validator).next_serial
            && (!motion.is_own() || self.may_change_itself(motion.validator, now_us))
            && !taken
                .any(|(_, other)| identities(motion).any(|(_, new)| new.shares_a_key_with(other)))
    }

    /// G2
    fn may_change_itself(&self, validator: ValidatorId, now_us: u64) -> bool {
        let rekeys = |passed: &Scheduled| identities(&passed.motion).any(|(id, _)| id == validator);
        let spare_us = (OWN_MOTIONS_AT_ONCE - 1) * OWN_MOTION_EVERY_US;
        !self.scheduled.iter().any(rekeys)
            && self.authorship(validator).rested_us <= now_us + spare_us
    }

    /// Takes one that is wanted.
    pub(crate) fn take(
        &mut self,
        petition: &Petition,
        rules: &Rules,
        (height, now_us): (u64, u64),
    ) {
        let passed = match petition {
            Petition::Motion(signed) => self.take_motion(&signed.message, now_us),
            Petition::Approval(signed) => self.take_approval(&signed.message, rules),
        };
        passed.into_iter().for_each(|motion| self.schedule(motion, rules, height));
    }

    /// Returns it if it needs no approval.
    fn take_motion(&mut self, motion: &Motion, now_us: u64) -> Option<Arc<Motion>> {
        let (id, motion) = (motion.id(), Arc::new(motion.clone()));
        let author = self.authors.entry(motion.validator).or_default();
        (author.next_serial, author.last_motion) = (author.next_serial.wrapping_add(1), id);
        if motion.is_own() {
            author.rested_us = author.rested_us.max(now_us) + OWN_MOTION_EVERY_US;
            return Some(motion);
        }
        self.open.remove(&motion.validator);
        if !motion.changes.is_empty() {
            let (approvals, expires_us) =
                (Signers::from_iter([motion.validator]), now_us + OPEN_FOR_US);
            self.open.insert(motion.validator, OpenMotion { id, motion, approvals, expires_us });
        }
        None
    }

    /// G3. Returns the motion if this completes its quorum.
    fn take_approval(&mut self, approval: &Approval, rules: &Rules) -> Option<Arc<Motion>> {
        let (&author, open) = self.open.iter_mut().find(|(_, open)| open.id == approval.motion)?;
        open.approvals.insert(approval.validator);
        let has_passed = open.approvals.count() >= rules.quorum();
        has_passed.then(|| self.open.remove(&author))?.map(|open| open.motion)
    }

    /// G4
    fn schedule(&mut self, motion: Arc<Motion>, rules: &Rules, now: u64) {
        let soonest = (now + NOTICE_HEIGHTS).next_multiple_of(SNAPSHOT_HEIGHTS);
        let mut height = soonest.max(self.scheduled.last().map_or(0, |last| last.height));
        let together = self.scheduled.iter().filter(|passed| passed.height == height);
        let given: usize = together.map(|passed| seats_given(&passed.motion)).sum();
        if given + seats_given(&motion) > usize::from(rules.validators) - rules.quorum() {
            height += SNAPSHOT_HEIGHTS;
        }
        // Each names all the rules, so it would silently undo this one.
        if changes_rules(&motion) {
            self.open.retain(|_, open| !changes_rules(&open.motion));
        }
        self.scheduled.push(Scheduled { height, id: motion.id(), motion });
    }

    /// Whether [`Self::end_height`] would change anything. In most heights it would not.
    pub(crate) fn is_due(&self, height: u64, now_us: u64) -> bool {
        !self.enacted.is_empty()
            || self.scheduled.first().is_some_and(|first| first.height <= height)
            || self.open.values().any(|open| open.expires_us <= now_us)
    }

    /// G5
    pub(crate) fn end_height(&mut self, height: u64, now_us: u64) {
        self.open.retain(|_, open| now_us < open.expires_us);
        let due = self.scheduled.extract_if(.., |passed| passed.height <= height);
        self.enacted = due.flat_map(|passed| passed.motion.changes.clone()).collect();
        for change in &self.enacted {
            let Some((validator, _)) = change.new_identity() else { continue };
            self.open.remove(&validator);
            for open in self.open.values_mut() {
                open.approvals = open.approvals.iter().filter(|&id| id != validator).collect();
            }
            if change.gives_a_seat() {
                self.authors.entry(validator).or_default().rested_us = 0;
            }
        }
    }
}
