//! Motions, their approvals, and the heights at which they take effect (G1 to G5, G8, G11).

use super::{SECOND_US, sizing, vacating::RollCall};
use crate::statements::Petition;
use crate::{v2::handover::recode, v4::inheritance as old};
use lattice_protocol::{
    Approval, Arrival, Change, Digest, Motion, Proposal, Release, Rules, SNAPSHOT_HEIGHTS, Seats,
    Signers, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const DAY_US: u64 = 24 * 3600 * SECOND_US;
/// Long enough to gather approvals by hand.
const OPEN_FOR_US: u64 = 30 * DAY_US;
/// Every change lengthens every later proof, so a seat makes only a few alone, and then one a week.
const OWN_MOTIONS_AT_ONCE: u64 = 4;
const OWN_MOTION_EVERY_US: u64 = 7 * DAY_US;
/// So that its height is final, and can be read, before it takes effect.
pub(crate) const NOTICE_HEIGHTS: u64 = 16;
/// Leaders who hold every term from a new key's logging to the era's end know the next era's seed,
/// and can choose a key that wins its terms. This makes that 12 terms, which stall the log anyway.
const KEY_NOTICE_HEIGHTS: u64 = 48;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMotion {
    pub id: Digest,
    pub motion: Arc<Motion>,
    /// With its author's.
    pub approvals: Signers,
    pub expires_us: u64,
    /// The seats whose new operators have answered at their addresses.
    pub arrived: Signers,
    /// At which it first had a quorum's approvals. It needs no more, however the seats change then.
    pub approved_height: Option<u64>,
}

impl OpenMotion {
    fn is_approved(&self) -> bool {
        self.approved_height.is_some()
    }

    /// G12: the first handover that it may have, if it vacates seats and lacks no approval or arrival.
    pub(crate) fn earliest_vacating(&self) -> Option<u64> {
        let is_ready = self.motion.vacates() && self.awaited().next().is_none();
        self.approved_height.filter(|_| is_ready).map(|height| after_notice(&self.motion, height))
    }

    /// The new operators who have yet to answer, with their addresses. None until it has its
    /// approvals, since one that answered weeks ago may be gone.
    pub(crate) fn awaited(&self) -> impl Iterator<Item = (Arrival, &str)> {
        let approved = self.is_approved().then(|| self.motion.arrivals());
        approved.into_iter().flatten().filter(|(it, _)| !self.arrived.contains(it.validator))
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
    next_serial: u32,
    last_motion: Digest,
    /// The log time by which it has earned back all the motions that it made alone.
    rested_us: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Governance {
    pub authors: BTreeMap<ValidatorId, Authorship>,
    /// By author.
    pub open: BTreeMap<ValidatorId, OpenMotion>,
    /// By height, and then in the order in which they passed.
    pub scheduled: Vec<Scheduled>,
    /// The changes with which the last height ended its era.
    pub enacted: Vec<Change>,
    /// The beacons up to the end of the last era. `None` until an era has ended under protocol 3 or later.
    pub ticket_seed: Option<Digest>,
    /// What ends this era at the next snapshot height, unless a motion does.
    pub owed_change: Option<Change>,
    /// The seats that a quorum has given to new keys, which have yet to say that they hold the history.
    pub novices: Signers,
    /// See [`lattice_protocol::StakeChange::revision`]. A seat that is left out has 0.
    pub stake_revisions: BTreeMap<ValidatorId, u32>,
    /// How many changes of stake each seat's operator has had. One that is left out has had none.
    pub stake_changes: BTreeMap<ValidatorId, u32>,
    pub roll_call: RollCall,
    /// The motions that vacate seats and passed in the last height, as they were before that.
    pub vacating: Vec<OpenMotion>,
}

/// The rules and the seats that are in force.
type Present<'a> = (&'a Rules, &'a Seats);

/// G4
fn after_notice(motion: &Motion, now: u64) -> u64 {
    let has_keys = motion.new_identities().next().is_some();
    let notice = if has_keys { KEY_NOTICE_HEIGHTS } else { NOTICE_HEIGHTS };
    (now + notice).next_multiple_of(SNAPSHOT_HEIGHTS)
}

/// G11: whether it could ever take effect after those that have passed, which lead to `coming`.
fn fits_size(motion: &Motion, coming: &(Rules, Seats)) -> bool {
    let (rules, seats) = coming;
    motion.fits(rules, seats).is_ok()
        && sizing::check(&motion.changes, coming).is_ok()
        && seats_given(motion).count() <= rules.after(&motion.changes).faulty()
}

fn seats_vacated(motion: &Motion) -> impl Iterator<Item = ValidatorId> {
    motion.changes.iter().filter_map(Change::vacated)
}

fn seats_given(motion: &Motion) -> impl Iterator<Item = ValidatorId> {
    motion.changes.iter().filter(|change| change.gives_a_seat()).filter_map(Change::validator)
}

fn seats_staked(motion: &Motion) -> impl Iterator<Item = ValidatorId> {
    motion.changes.iter().filter_map(Change::stake).map(|stake| stake.validator)
}

/// New holders may come with an empty disk. An operator who has lost its keys may have lost that too.
fn novices_after<'a>(novices: &Signers, motions: impl IntoIterator<Item = &'a Motion>) -> Signers {
    let mut novices = BTreeSet::from_iter(novices.iter());
    for change in motions.into_iter().filter(|it| !it.is_own()).flat_map(|it| &it.changes) {
        change.unseats().inspect(|seat| _ = novices.remove(seat));
        novices.extend(change.new_identity().map(|(seat, _)| seat));
    }
    novices.into_iter().collect()
}

/// The first seat to which `motion` gives a key that `other` gives too.
fn shared_key(motion: &Motion, other: &Motion) -> Option<ValidatorId> {
    let is_shared = |new| other.new_identities().any(|(_, theirs)| theirs.shares_a_key_with(new));
    motion.new_identities().find(|(_, new)| is_shared(new)).map(|(seat, _)| seat)
}

/// Whether `open` was made for a state that `passed` ends, and could silently undo it. A change of
/// rules names all the rules, and a change to a seat was meant for the operator who had it.
fn is_overtaken(open: &Motion, passed: &Motion) -> bool {
    let is_given = |seat| seats_given(passed).any(|given| given == seat);
    let is_staked = |seat| seats_staked(passed).any(|staked| staked == seat);
    let opens_or_shuts =
        |shard| passed.changes.iter().filter_map(Change::opening).any(|it| it.0 == shard);
    open.new_rules().and(passed.new_rules()).is_some()
        || open.changes.iter().filter_map(Change::shard).any(opens_or_shuts)
        || seats_staked(open).any(|seat| is_given(seat) || is_staked(seat))
        || open.changes.iter().filter_map(Change::validator).any(is_given)
        || shared_key(open, passed).is_some()
        || Release::named_by(&passed.changes)
            .is_some_and(|it| Release::named_by(&open.changes) == Some(it))
}

fn without(seats: &Signers, validator: ValidatorId) -> Signers {
    seats.iter().filter(|&seat| seat != validator).collect()
}

fn revise(revisions: &mut BTreeMap<ValidatorId, u32>, seat: ValidatorId) {
    let revision = revisions.entry(seat).or_default();
    *revision = revision.wrapping_add(1);
}

impl Governance {
    /// No earlier protocol kept novices, or changed stakes or the number of seats.
    pub(crate) fn inherit(old: &old::Governance, rules: &Rules) -> Self {
        type Open = (Digest, Arc<Motion>, Signers, u64, Signers);
        let inherit =
            |(author, (id, motion, approvals, expires_us, arrived)): (ValidatorId, Open)| {
                let approved_height = (approvals.count() >= rules.quorum()).then_some(0);
                (author, OpenMotion { id, motion, approvals, expires_us, arrived, approved_height })
            };
        let (authors, open, scheduled, enacted, ticket_seed, owed_change) = recode(old);
        let open = BTreeMap::into_iter(open).map(inherit).collect();
        Self { authors, open, scheduled, enacted, ticket_seed, owed_change, ..Self::default() }
    }

    pub(crate) fn next_serial(&self, validator: ValidatorId) -> u32 {
        self.authorship(validator).next_serial
    }

    fn authorship(&self, validator: ValidatorId) -> Authorship {
        self.authors.get(&validator).copied().unwrap_or_default()
    }

    pub(crate) fn wants(&self, petition: &Petition, rules: &Rules, now_us: u64) -> bool {
        match petition {
            Petition::Motion(signed) => self.wants_motion(&signed.message, None, rules, now_us),
            Petition::Proposal(signed) => {
                self.wants_motion(&signed.message.motion, Some(&signed.message), rules, now_us)
            }
            Petition::Custody(signed) => self.novices.contains(signed.message.validator),
            Petition::Approval(signed) => self.wants_approval(&signed.message, rules),
            Petition::Arrival(signed) => self.wants_arrival(&signed.message, rules),
        }
    }

    /// G1
    fn wants_motion(
        &self,
        motion: &Motion,
        proposal: Option<&Proposal>,
        rules: &Rules,
        now_us: u64,
    ) -> bool {
        let has_premises = || match proposal {
            Some(proposal) => self.premises_hold(proposal, rules),
            None => motion.own_keys().is_none() && motion.new_rules().is_none(),
        };
        motion.serial == self.next_serial(motion.validator)
            && motion.expiry().is_none_or(|time_us| time_us > now_us)
            && (!motion.is_own() || self.may_change_itself(motion.validator, now_us))
            && has_premises()
            && (!motion.changes.is_empty() || self.open.contains_key(&motion.validator))
            && self.scheduled.iter().all(|passed| shared_key(motion, &passed.motion).is_none())
    }

    fn premises_hold(&self, proposal: &Proposal, rules: &Rules) -> bool {
        let Proposal { motion, replaces, amends, .. } = proposal;
        let open = self.open.get(&motion.validator).filter(|_| !motion.is_own()).map(|it| it.id);
        let coming = self.coming_rules(rules);
        let mut new_rules = motion.changes.iter().filter_map(Change::new_rules);
        let sizes = (coming.after(&motion.changes).validators, coming.shards);
        *replaces == open
            && amends.as_ref() == motion.new_rules().map(|_| &coming)
            && new_rules.all(|new| (new.validators, new.shards) == sizes)
    }

    /// G2
    fn may_change_itself(&self, validator: ValidatorId, now_us: u64) -> bool {
        let rekeys =
            |passed: &Scheduled| passed.motion.new_identities().any(|(id, _)| id == validator);
        let spare_us = (OWN_MOTIONS_AT_ONCE - 1) * OWN_MOTION_EVERY_US;
        !self.scheduled.iter().any(rekeys)
            && self.motion_vacating(validator).is_none()
            && self.authorship(validator).rested_us <= now_us + spare_us
    }

    /// The id of an approved motion that vacates seats, and sends this one's operator away.
    pub(crate) fn motion_vacating(&self, validator: ValidatorId) -> Option<Digest> {
        let mut approved = self.open.values().chain(&self.vacating).filter(|it| it.is_approved());
        let unseats_it = |change: &Change| change.unseats() == Some(validator);
        approved
            .find(|it| it.motion.vacates() && it.motion.changes.iter().any(unseats_it))
            .map(|it| it.id)
    }

    fn find_open(&self, id: &Digest) -> Option<&OpenMotion> {
        self.open.values().find(|open| open.id == *id)
    }

    fn wants_approval(&self, approval: &Approval, rules: &Rules) -> bool {
        let Some(open) = self.find_open(&approval.motion) else { return false };
        // It may have been logged under an earlier protocol, which asked less.
        let mut new_rules = open.motion.changes.iter().filter_map(Change::new_rules);
        new_rules.all(|new| new.validate_v3().is_ok())
            && !open.approvals.contains(approval.validator)
            && Release::named_by(&open.motion.changes).is_none_or(|it| self.are_ready(it, rules))
    }

    /// A validator says that it is ready by having a motion open that names the release.
    fn are_ready(&self, release: Release, rules: &Rules) -> bool {
        let leavers = Signers::from_iter(self.coming_changes().filter_map(Change::unseats));
        let staying = self.open.iter().filter(|&(&author, _)| !leavers.contains(author));
        let ready = staying
            .filter(|(_, it)| Release::named_by(&it.motion.changes) == Some(release))
            .count();
        ready >= Release::ready_needed(rules).max(Release::ready_needed(&self.coming_rules(rules)))
    }

    fn wants_arrival(&self, arrival: &Arrival, rules: &Rules) -> bool {
        self.find_open(&arrival.motion).is_some_and(|open| {
            open.awaited().any(|(awaited, _)| awaited == *arrival)
                && self.novices_in_the_way(&open.motion, rules).is_empty()
        })
    }

    /// G8. The seats that lack the history, or soon will, if the motion's would make them too many.
    /// One that only replaces or vacates such seats never waits.
    pub(crate) fn novices_in_the_way(&self, motion: &Motion, rules: &Rules) -> Vec<ValidatorId> {
        let novices = novices_after(&self.novices, self.scheduled.iter().map(|it| &*it.motion));
        let named = Signers::from_iter(seats_given(motion).chain(seats_vacated(motion)));
        let others = Vec::from_iter(novices.iter().filter(|&seat| !named.contains(seat)));
        let room = self.coming_rules(rules).after(&motion.changes).faulty();
        let fits = named.iter().all(|seat| novices.contains(seat))
            || others.len() + Signers::from_iter(seats_given(motion)).count() <= room;
        if fits { Vec::new() } else { others }
    }

    /// G11
    pub(crate) fn fits_size(&self, motion: &Motion, present: Present) -> bool {
        fits_size(motion, &self.coming(present))
    }

    fn coming(&self, (rules, seats): Present) -> (Rules, Seats) {
        (self.coming_rules(rules), seats.after(self.coming_changes()))
    }

    /// As they will be once all that has passed is in force.
    pub(crate) fn coming_rules(&self, present: &Rules) -> Rules {
        present.after(self.coming_changes())
    }

    /// Those that have passed, in the order in which they will be made.
    pub(crate) fn coming_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.scheduled.iter().flat_map(|passed| &passed.motion.changes)
    }

    /// Takes one that is wanted.
    pub(crate) fn take(
        &mut self,
        petition: &Petition,
        present: Present,
        now @ (height, _): (u64, u64),
    ) {
        match petition {
            Petition::Motion(signed) => self.take_motion(&signed.message, present, now),
            Petition::Proposal(signed) => self.take_motion(&signed.message.motion, present, now),
            Petition::Custody(signed) => {
                self.novices = without(&self.novices, signed.message.validator)
            }
            Petition::Approval(signed) => {
                let Approval { validator, motion } = signed.message;
                self.advance(&motion, present, height, |open| open.approvals.insert(validator))
            }
            Petition::Arrival(signed) => {
                let Arrival { validator, motion, .. } = signed.message;
                self.advance(&motion, present, height, |open| open.arrived.insert(validator))
            }
        }
    }

    fn take_motion(&mut self, motion: &Motion, present: Present, (height, now_us): (u64, u64)) {
        let (id, motion) = (motion.id(), Arc::new(motion.clone()));
        let author = self.authors.entry(motion.validator).or_default();
        (author.next_serial, author.last_motion) = (author.next_serial.wrapping_add(1), id);
        if motion.is_own() {
            author.rested_us = author.rested_us.max(now_us) + OWN_MOTION_EVERY_US;
            return self.schedule(after_notice(&motion, height), motion, present);
        }
        self.open.remove(&motion.validator);
        if !motion.changes.is_empty() {
            let (approvals, expires_us) = (
                Signers::from_iter([motion.validator]),
                motion.expiry().unwrap_or(u64::MAX).min(now_us + OPEN_FOR_US),
            );
            let open = OpenMotion {
                id,
                motion,
                approvals,
                expires_us,
                arrived: <_>::default(),
                approved_height: None,
            };
            self.open.insert(open.motion.validator, open);
        }
    }

    /// G3
    fn advance<T>(
        &mut self,
        id: &Digest,
        present: Present,
        height: u64,
        step: impl FnOnce(&mut OpenMotion) -> T,
    ) {
        let Some((&author, open)) = self.open.iter_mut().find(|(_, open)| open.id == *id) else {
            return;
        };
        step(open);
        if open.approvals.count() >= present.0.quorum() {
            open.approved_height.get_or_insert(height);
        }
        if open.is_approved() && open.awaited().next().is_none() && !open.motion.vacates() {
            let soonest = after_notice(&open.motion, height);
            self.pass(author, present, soonest);
        }
    }

    /// A smaller quorum may have approved a motion already, and has no one left to complete it.
    pub(crate) fn recount(&mut self, present: Present, height: u64) {
        let has_quorum = |open: &&OpenMotion| open.approvals.count() >= present.0.quorum();
        for id in Vec::from_iter(self.open.values().filter(has_quorum).map(|open| open.id)) {
            self.advance(&id, present, height, |_| ());
        }
    }

    /// Whether the motions that are due after this height would be the same if `motion` went before them.
    pub(crate) fn may_overtake(&self, motion: &Motion, height: u64) -> bool {
        let is_named = |seat| motion.changes.iter().any(|it| it.validator() == Some(seat));
        let mut later = self.scheduled.iter().filter(|passed| passed.height > height);
        later.all(|passed| passed.motion.is_own() && !is_named(passed.motion.validator))
    }

    pub(crate) fn pass(&mut self, author: ValidatorId, present: Present, soonest: u64) {
        if let Some(open) = self.open.remove(&author) {
            self.schedule(soonest, open.motion.clone(), present);
            self.vacating.extend(open.motion.vacates().then_some(open));
        }
    }

    /// G4. A motion that vacates seats is open again, since its roll call would be stale by then.
    pub(crate) fn put_off(&mut self, height: u64) {
        self.scheduled.retain(|passed| !passed.motion.vacates());
        for seat in self.vacating.iter().flat_map(|open| seats_staked(&open.motion)) {
            self.stake_revisions.entry(seat).and_modify(|it| *it = it.wrapping_sub(1));
        }
        self.open.extend(self.vacating.drain(..).map(|open| (open.motion.validator, open)));
        for passed in self.scheduled.iter_mut().filter(|passed| passed.height <= height) {
            passed.height += SNAPSHOT_HEIGHTS;
        }
    }

    /// G4
    fn schedule(&mut self, soonest: u64, motion: Arc<Motion>, present: Present) {
        let last = self.scheduled.last().filter(|_| !motion.vacates());
        let height = soonest.max(last.map_or(0, |last| last.height));
        self.open.retain(|_, open| !is_overtaken(&open.motion, &motion));
        seats_staked(&motion).for_each(|seat| revise(&mut self.stake_revisions, seat));
        let moves_limits = motion.changes.iter().any(Change::alters_rules);
        let place = self.scheduled.partition_point(|passed| passed.height <= height);
        self.scheduled.insert(place, Scheduled { height, id: motion.id(), motion });
        if moves_limits {
            let coming = self.coming(present);
            self.open.retain(|_, open| fits_size(&open.motion, &coming));
        }
    }

    /// Whether [`Self::end_height`] would change anything. In most heights it would not.
    pub(crate) fn is_due(&self, height: u64, now_us: u64) -> bool {
        !self.enacted.is_empty()
            || self.scheduled.first().is_some_and(|first| first.height <= height)
            || self.open.values().any(|open| open.expires_us <= now_us)
            || (self.owed_change.is_some() && height.is_multiple_of(SNAPSHOT_HEIGHTS))
    }

    /// G5
    pub(crate) fn end_height(&mut self, (height, now_us): (u64, u64), beacon: Digest) {
        self.open.retain(|_, open| now_us < open.expires_us);
        self.vacating.clear();
        let due: Vec<_> = self.scheduled.extract_if(.., |passed| passed.height <= height).collect();
        self.novices = novices_after(&self.novices, due.iter().map(|passed| &*passed.motion));
        self.enacted = due.iter().flat_map(|passed| passed.motion.changes.clone()).collect();
        let owed = self.owed_change.take_if(|_| height.is_multiple_of(SNAPSHOT_HEIGHTS));
        self.enacted.extend(owed.filter(|_| self.enacted.is_empty()));
        if !self.enacted.is_empty() {
            self.ticket_seed = Some(beacon);
        }
        let loses_keys = |it: &Change| it.new_identity().map(|(seat, _)| seat).or(it.vacated());
        let silenced = Signers::from_iter(self.enacted.iter().filter_map(loses_keys));
        // One that has had its quorum may wait through several handovers for its turn.
        self.open.retain(|&author, open| !silenced.contains(author) || open.is_approved());
        for open in self.open.values_mut().filter(|open| !open.is_approved()) {
            open.approvals =
                open.approvals.iter().filter(|&seat| !silenced.contains(seat)).collect();
        }
        for change in &self.enacted {
            change.stake().inspect(|stake| revise(&mut self.stake_changes, stake.validator));
            let Some(validator) = change.validator().filter(|_| change.gives_a_seat()) else {
                continue;
            };
            self.stake_changes.remove(&validator);
            self.authors.entry(validator).or_default().rested_us = 0;
            revise(&mut self.stake_revisions, validator);
        }
    }
}
