//! Motions, their approvals, and the heights at which they take effect (G1 to G5).

use crate::{
    SECOND_US,
    wire::{Approval, Arrival, Motion, Petition},
};
use lattice_protocol::{Change, Digest, Identity, Rules, SNAPSHOT_HEIGHTS, Signers, ValidatorId};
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

/// What a motion keeps of its new operators, with the other ways in which the protocols differ.
pub trait Arrivals: Clone + Default {
    const KEY_NOTICE_HEIGHTS: u64;

    fn awaits(&self, seat: ValidatorId) -> bool;
    fn note(&mut self, seat: ValidatorId);
    fn may_approve(rules: &Rules) -> bool;
}

/// Protocol 2 waited for no one.
impl Arrivals for () {
    const KEY_NOTICE_HEIGHTS: u64 = NOTICE_HEIGHTS;

    fn awaits(&self, _: ValidatorId) -> bool {
        false
    }

    fn note(&mut self, _: ValidatorId) {}

    fn may_approve(_: &Rules) -> bool {
        true
    }
}

/// Protocol 3 kept the seats whose new operators had answered.
impl Arrivals for Signers {
    const KEY_NOTICE_HEIGHTS: u64 = 48;

    fn awaits(&self, seat: ValidatorId) -> bool {
        !self.contains(seat)
    }

    fn note(&mut self, seat: ValidatorId) {
        self.insert(seat);
    }

    fn may_approve(rules: &Rules) -> bool {
        rules.validate_v3().is_ok()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMotion<A> {
    pub id: Digest,
    pub motion: Arc<Motion>,
    /// With its author's.
    pub approvals: Signers,
    pub expires_us: u64,
    pub arrived: A,
}

impl<A: Arrivals> OpenMotion<A> {
    fn is_approved(&self, rules: &Rules) -> bool {
        self.approvals.count() >= rules.quorum()
    }

    /// The new operators who have yet to answer.
    fn awaited(&self) -> impl Iterator<Item = Arrival> {
        let seats = self.motion.changes.iter().filter(|change| change.gives_a_seat());
        let awaited = seats.filter_map(Change::new_identity).filter(|it| self.arrived.awaits(it.0));
        awaited.map(|(validator, new)| Arrival {
            validator,
            motion: self.id,
            signing_key: new.signing_key,
        })
    }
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
pub struct Governance<A> {
    pub authors: BTreeMap<ValidatorId, Authorship>,
    /// By author.
    pub open: BTreeMap<ValidatorId, OpenMotion<A>>,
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

impl<A: Arrivals> Governance<A> {
    fn authorship(&self, validator: ValidatorId) -> Authorship {
        self.authors.get(&validator).copied().unwrap_or_default()
    }

    /// The quorum that logged it has checked its signer and that its changes fit the rules.
    pub(crate) fn wants(&self, petition: &Petition, rules: &Rules, now_us: u64) -> bool {
        let find = |id| self.open.values().find(|open| open.id == id);
        match petition {
            Petition::Motion(signed) => self.wants_motion(&signed.message, now_us),
            Petition::Approval(signed) => find(signed.message.motion).is_some_and(|open| {
                !open.approvals.contains(signed.message.validator)
                    && open.motion.changes.iter().filter_map(Change::new_rules).all(A::may_approve)
            }),
            Petition::Arrival(signed) => find(signed.message.motion).is_some_and(|open| {
                open.is_approved(rules) && open.awaited().any(|awaited| awaited == signed.message)
            }),
        }
    }

    /// G1
    fn wants_motion(&self, motion: &Motion, now_us: u64) -> bool {
        let is_replaced =
            |open: &OpenMotion<A>| open.motion.validator == motion.validator && !motion.is_own();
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
            Petition::Approval(signed) => {
                let Approval { validator, motion } = signed.message;
                self.advance(&motion, rules, |open| open.approvals.insert(validator))
            }
            Petition::Arrival(signed) => {
                let Arrival { validator, motion, .. } = signed.message;
                self.advance(&motion, rules, |open| open.arrived.note(validator))
            }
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
            let open = OpenMotion { id, motion, approvals, expires_us, arrived: A::default() };
            self.open.insert(open.motion.validator, open);
        }
        None
    }

    /// G3. Returns the motion if it passes by this step.
    fn advance<T>(
        &mut self,
        id: &Digest,
        rules: &Rules,
        step: impl FnOnce(&mut OpenMotion<A>) -> T,
    ) -> Option<Arc<Motion>> {
        let (&author, open) = self.open.iter_mut().find(|(_, open)| open.id == *id)?;
        step(open);
        let has_passed = open.is_approved(rules) && open.awaited().next().is_none();
        has_passed.then(|| self.open.remove(&author))?.map(|open| open.motion)
    }

    /// G4
    fn schedule(&mut self, motion: Arc<Motion>, rules: &Rules, now: u64) {
        let has_keys = identities(&motion).next().is_some();
        let notice = if has_keys { A::KEY_NOTICE_HEIGHTS } else { NOTICE_HEIGHTS };
        let soonest = (now + notice).next_multiple_of(SNAPSHOT_HEIGHTS);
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
