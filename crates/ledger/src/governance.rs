//! Motions, their approvals, and the heights at which they take effect (G1 to G5, G8, G11).
//!
//! - **G1** A motion has at most 16 changes. It has its seat's next serial number, so none counts
//!   twice. It states which open motion it replaces and which rules it amends, and counts only
//!   while these *premises* are true. A new key must never have been a validator's, and a seat that
//!   changes its own keys must prove that it has them. A seat can have one open motion that states
//!   an expiry, as a roster's do, and one that does not.
//! - **G2** A motion that changes only its author's keys and address passes at once. It is refused
//!   while those keys are already changing, or the seat is to be vacated. Every change lengthens
//!   all later proofs, so a seat may make four such motions, and earns one back each week.
//! - **G3** Any other motion is *approved* by `q` seats, and stays so however the seats change. It
//!   passes once each new operator's node has signed its *arrival*. It is dropped after 30 days or
//!   at an earlier expiry that it names, when its author withdraws or replaces it, or when another
//!   motion leaves it outside G11.
//!   - It is also dropped when a motion passes that changes anything that it changes: the rules, a
//!     shard, or a seat's keys, address or stake. A change of a seat's operator drops every motion
//!     about that seat.
//!   - From the passing of such a change until its handover, a new motion about that seat is
//!     refused.
//!   - A *rescue* takes a seat from its present key. It outlives that seat's own rotations and
//!     moves, or a thief could shake it off. `approve` and `pending` then say that the keys have
//!     changed, so ask the operator before you sign.
//! - **G4** A motion that has passed takes effect after the next height that is a multiple of 64
//!   and at least 16 away, or 48 with new keys. Motions keep their order. If that height falls in a
//!   hold, they wait another 64, and those that vacate seats must pass again.
//! - **G5** That height ends the era. A key that loses its seat also loses its open motion and its
//!   approvals, except where the motion is already approved. The seat's next operator can neither
//!   withdraw nor replace such a motion.
//! - **G8** A seat that a quorum gives to new keys is a novice until it signs that it has the
//!   history. An arrival waits while it would make over `f` seats novices, unless it only replaces
//!   novices. So `q` seats have the history, but for lost disks and `--keys`, which never waits. A
//!   leaver is released only by `q` who hold its history now.
//! - **G9** An added shard has the next number, or is a retired one. A retired shard takes no new
//!   block and no new producer.
//! - **G10** A change of stake adds or subtracts an amount, down to zero. It names its seat's
//!   *revision*, which rises with each such change and each new operator. So it counts only once,
//!   and never reaches the next operator. A roster marks its motions as a *payroll*, and only those
//!   use up its numbers.
//! - **G11** A motion takes seats from at most `f` operators, brings at most `f` of the resulting
//!   set, and does not both add and vacate seats. A new size must not break a limit on `backers`
//!   and `checkers` that held before, nor let liars fill a sample. A network that is within all the
//!   limits on the rules must stay so. A change of rules never changes the number of validators or
//!   shards.
//! - **G13** A motion that names a release has no other change. It takes approvals only while `q +
//!   f ÷ 2` seats have such a motion open, and the others are dropped when one passes.

mod election;
mod enactments;

pub(crate) use election::CALL_HEIGHTS;
use election::Slate;
pub(crate) use enactments::Enactments;

use crate::{
    SECOND_US,
    payments::Payments,
    premises::{Altered, rescues},
    sizing,
    vacating::RollCall,
};
use lattice_protocol::{
    Approval, Arrival, Change, ChangeError, Digest, Election, Motion, Petition, Proposal, Release,
    Rules, SNAPSHOT_HEIGHTS, Seats, Signers, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const DAY_US: u64 = 24 * 3600 * SECOND_US;
/// Long enough to gather approvals by hand.
pub(crate) const OPEN_FOR_US: u64 = 30 * DAY_US;
/// Every change lengthens every later proof, so a seat makes only a few alone, and then one a week.
const OWN_MOTIONS_AT_ONCE: u64 = 4;
const OWN_MOTION_EVERY_US: u64 = 7 * DAY_US;
/// So that its height is final, and can be read, before it takes effect.
pub(crate) const NOTICE_HEIGHTS: u64 = 16;
/// Leaders who hold every term from a new key's logging to the era's end know the next era's seed,
/// and can choose a key that wins its terms. This makes that 12 terms, which stall the log anyway.
const KEY_NOTICE_HEIGHTS: u64 = 48;

/// Why a motion or an approval does not count.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    #[error(transparent)]
    Change(#[from] ChangeError),
    #[error("it is not signed by the key that holds the seat now")]
    ReplacedKey,
    #[error("the seat's next motion must have the serial {0}")]
    Serial(u32),
    #[error("there is no such open motion: it was never logged, or is withdrawn, expired or done")]
    UnknownMotion,
    #[error("the expiry that it names has passed: log time is {0} µs")]
    Expired(u64),
    #[error("the motion lacks approvals, or does not give seat {0} to this key")]
    Unexpected(ValidatorId),
    #[error("a new key of validator {0} is in a motion that has passed; make new keys")]
    KeyInMotion(ValidatorId),
    #[error(
        "a seat must prove that it holds its new keys: use `lattice rotate` of release 0.5.0 or later, or /v1/proposals"
    )]
    UnprovedKeys,
    #[error(
        "the motion that it would withdraw or replace is not open: it has passed or is dropped"
    )]
    NothingToReplace,
    #[error("this seat has motion {0} open, which this one does not name as replaced")]
    OtherMotion(Digest),
    #[error("other rules have passed since it was made, and it would undo them; make it again")]
    OtherRules,
    #[error(
        "new rules must name those that they were made from, or they could undo others: use `lattice propose` of release 0.5.0 or later, or /v1/proposals"
    )]
    UnfoundedRules,
    #[error("shard {0} is open already, or will be by a motion that has passed")]
    OpenShard(u16),
    #[error("shard {0} is retired, or will be by a motion that has passed")]
    RetiredShard(u16),
    #[error("one motion changes the stake of validator {0} twice")]
    StakedTwice(ValidatorId),
    #[error(
        "seat {0} is about to go to a new operator; once that is in force, see whether this change is still due"
    )]
    SeatIsGiven(ValidatorId),
    #[error(
        "since it was made, another change of validator {0}'s stake has passed, or the seat has changed hands; see whether it is still due"
    )]
    OtherStake(ValidatorId),
    #[error("the motion waits until the newcomers of other seats hold the whole history")]
    TooManyNovices,
    #[error("a switch of release has passed, and the new operator must answer on the new release")]
    SwitchComesFirst,
    #[error(
        "at most {most} of {validators} validators may be new at once; add the rest by a later motion"
    )]
    TooManyNewcomers { most: usize, validators: u16 },
    #[error("only {ready} validators are ready for that release, and a switch needs {needed}")]
    TooFewReady { ready: usize, needed: usize },
    #[error("this seat's keys change after height {0}; until then it cannot change itself")]
    KeysAreChanging(u64),
    #[error("motion {0} is approved and takes away this seat, so it can no longer change itself")]
    Leaving(Digest),
    #[error(
        "this seat has changed itself too often; it can again in {hours} hours, or sooner by another validator's motion"
    )]
    TooOften { hours: u64 },
    #[error("a motion for an election holds that, its expiry and nothing else")]
    ElectionNotAlone,
}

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
    /// The seats that it rescues, and whose holders have rotated their keys since it was logged.
    pub rotated: Signers,
    /// It is approved, and it is an election or its author has lost the seat. No operator has power over it.
    pub is_orphan: bool,
    /// If it is an approved election.
    pub slate: Option<Slate>,
}

impl OpenMotion {
    /// The seat whose present operator made it.
    pub fn author(&self) -> Option<ValidatorId> {
        (!self.is_orphan).then_some(self.motion.validator)
    }

    pub(crate) fn place(&self) -> Place {
        let orphans_serial = self.is_orphan.then_some(self.motion.serial);
        Place { orphans_serial, ..place_of(&self.motion) }
    }

    fn is_approved(&self) -> bool {
        self.approved_height.is_some()
    }

    /// G12: the first handover that it may have, if it vacates seats or is an election, and lacks no approval or arrival.
    pub fn earliest_vacating(&self) -> Option<u64> {
        let is_ready = passes_last(&self.motion) && self.awaited().next().is_none();
        self.approved_height.filter(|_| is_ready).map(|height| after_notice(&self.motion, height))
    }

    /// The new operators who have yet to answer, with their addresses. None until it has its
    /// approvals, since one that answered weeks ago may be gone.
    pub fn awaited(&self) -> impl Iterator<Item = (Arrival, &str)> {
        let approved = self.is_approved().then(|| self.motion.arrivals());
        approved.into_iter().flatten().filter(|(it, _)| !self.arrived.contains(it.validator))
    }
}

/// Each operator has room for one open motion that states its expiry, as a roster's do, and for one
/// that does not. So a month's vote by hand holds up no election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    author: ValidatorId,
    has_expiry: bool,
    /// An orphan has a place to itself.
    orphans_serial: Option<u32>,
}

fn place_of(motion: &Motion) -> Place {
    Place { author: motion.validator, has_expiry: motion.expiry().is_some(), orphans_serial: None }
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
pub(crate) struct Authorship {
    next_serial: u32,
    last_motion: Digest,
    /// The log time by which it has earned back all the motions that it made alone.
    rested_us: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Governance {
    pub authors: BTreeMap<ValidatorId, Authorship>,
    pub enactments: BTreeMap<ValidatorId, Enactments>,
    pub open: BTreeMap<Place, OpenMotion>,
    /// By height, and then in the order in which they passed.
    pub scheduled: Vec<Scheduled>,
    /// The changes with which the last height ended its era, and their index.
    pub enacted: Vec<Change>,
    /// The beacons up to the end of the last era. `None` until an era has ended under protocol 3 or later.
    pub ticket_seed: Option<Digest>,
    /// What ends this era at the next snapshot height, unless a motion does.
    pub owed_change: Option<Change>,
    /// The seats that a quorum has given to new keys, which have yet to say that they hold the history.
    pub novices: Signers,
    /// See [`lattice_protocol::StakeChange::revision`]. A seat that is left out has 0.
    pub stake_revisions: BTreeMap<ValidatorId, u32>,
    pub payments: Payments,
    pub roll_call: RollCall,
    /// G6: a handover that retires keys is next, or has been put off. Those keys may not bind
    /// themselves on blocks that were logged from this log time on.
    pub leavers_refused_from_us: Option<u64>,
    /// The motions that passed after a roll call, in the last height, as they were before that.
    pub vacating: Vec<OpenMotion>,
}

/// The rules and the seats that are in force.
type Present<'a> = (&'a Rules, &'a Seats);

/// G12, G14: whether it passes only after a roll call, in the height before its handover.
fn passes_last(motion: &Motion) -> bool {
    motion.vacates() || Election::named_by(&motion.changes).is_some()
}

fn is_switch(motion: &Motion) -> bool {
    Release::named_by(&motion.changes).is_some()
}

/// G4
fn after_notice(motion: &Motion, now: u64) -> u64 {
    let has_keys =
        motion.new_identities().next().is_some() || Election::named_by(&motion.changes).is_some();
    let notice = if has_keys { KEY_NOTICE_HEIGHTS } else { NOTICE_HEIGHTS };
    (now + notice).next_multiple_of(SNAPSHOT_HEIGHTS)
}

/// G11: whether it could ever take effect after those that have passed, which lead to `coming`.
fn check_size(motion: &Motion, coming: &(Rules, Seats)) -> Result<(), Denial> {
    let (rules, seats) = coming;
    motion.fits(rules, seats)?;
    sizing::check(&motion.changes, coming)?;
    let after = rules.after(&motion.changes);
    let (most, validators) = (after.faulty(), after.validators);
    (seats_given(&motion.changes).count() <= most)
        .then_some(())
        .ok_or(Denial::TooManyNewcomers { most, validators })
}

fn seats_vacated(motion: &Motion) -> impl Iterator<Item = ValidatorId> {
    motion.changes.iter().filter_map(Change::vacated)
}

fn seats_given(changes: &[Change]) -> impl Iterator<Item = ValidatorId> {
    changes.iter().filter(|change| change.gives_a_seat()).filter_map(Change::validator)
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

/// The first seat to which `changes` give a key that `other` gives too.
fn shared_key(changes: &[Change], other: &Motion) -> Option<ValidatorId> {
    let is_shared = |new| other.new_identities().any(|(_, theirs)| theirs.shares_a_key_with(new));
    changes
        .iter()
        .filter_map(Change::new_identity)
        .find(|(_, new)| is_shared(new))
        .map(|(seat, _)| seat)
}

fn without(seats: &Signers, validator: ValidatorId) -> Signers {
    seats.iter().filter(|&seat| seat != validator).collect()
}

fn revise(revisions: &mut BTreeMap<ValidatorId, u32>, seat: ValidatorId) {
    let revision = revisions.entry(seat).or_default();
    *revision = revision.wrapping_add(1);
}

impl Governance {
    pub fn next_serial(&self, validator: ValidatorId) -> u32 {
        self.authorship(validator).next_serial
    }

    fn authorship(&self, validator: ValidatorId) -> Authorship {
        self.authors.get(&validator).copied().unwrap_or_default()
    }

    /// Whether it would count. False if it has, or is no longer needed.
    pub fn wants(&self, petition: &Petition, rules: &Rules, now_us: u64) -> Result<bool, Denial> {
        match petition {
            Petition::Motion(signed) => self.wants_motion(&signed.message, None, rules, now_us),
            Petition::Proposal(signed) => {
                self.wants_motion(&signed.message.motion, Some(&signed.message), rules, now_us)
            }
            Petition::Custody(signed) => Ok(self.novices.contains(signed.message.validator)),
            Petition::Approval(signed) => self.wants_approval(&signed.message, rules),
            Petition::Arrival(signed) if self.is_answer(&signed.message) => {
                Ok(self.wants_answer(&signed.message))
            }
            Petition::Arrival(signed) => self.wants_arrival(&signed.message, rules),
            Petition::Slate(signed) => self.wants_part(&signed.message),
        }
    }

    /// G1
    fn wants_motion(
        &self,
        motion: &Motion,
        proposal: Option<&Proposal>,
        rules: &Rules,
        now_us: u64,
    ) -> Result<bool, Denial> {
        let author = self.authorship(motion.validator);
        if motion.serial != author.next_serial {
            let is_logged = motion.id() == author.last_motion;
            return if is_logged { Ok(false) } else { Err(Denial::Serial(author.next_serial)) };
        }
        if motion.expiry().is_some_and(|time_us| time_us <= now_us) {
            return Err(Denial::Expired(now_us));
        }
        if motion.is_own() {
            self.check_own(motion.validator, now_us)?;
        }
        match proposal {
            Some(proposal) => self.check_premises(proposal, rules)?,
            None if motion.own_keys().is_some() => return Err(Denial::UnprovedKeys),
            None if motion.new_rules().is_some() => return Err(Denial::UnfoundedRules),
            None => {}
        }
        if motion.changes.is_empty() && self.replaced_by(motion).is_none() {
            return Err(Denial::NothingToReplace);
        }
        let is_alone = matches!(&motion.changes[..], [_, last] if last.expiry().is_some());
        if Election::named_by(&motion.changes).is_some() && !is_alone {
            return Err(Denial::ElectionNotAlone);
        }
        self.check_keys_are_free(&motion.changes).map(|()| true)
    }

    /// An open motion reserves no key, since anyone can copy a public key into one.
    fn check_keys_are_free(&self, changes: &[Change]) -> Result<(), Denial> {
        let taken = self.scheduled.iter().find_map(|passed| shared_key(changes, &passed.motion));
        taken.map_or(Ok(()), |seat| Err(Denial::KeyInMotion(seat)))
    }

    fn open_of(&self, author: ValidatorId) -> impl Iterator<Item = Digest> {
        self.open.values().filter(move |open| open.author() == Some(author)).map(|open| open.id)
    }

    /// The open motion whose place it needs. A withdrawal drops its author's first, unless it names the other.
    pub fn replaced_by(&self, motion: &Motion) -> Option<Digest> {
        match motion.changes.is_empty() {
            true => self.open_of(motion.validator).next(),
            false => self.open.get(&place_of(motion)).filter(|_| !motion.is_own()).map(|it| it.id),
        }
    }

    fn check_premises(&self, proposal: &Proposal, rules: &Rules) -> Result<(), Denial> {
        let Proposal { motion, replaces, amends, .. } = proposal;
        let open = self.replaced_by(motion);
        let needs_no_place = !motion.is_own() && (open.is_none() || motion.changes.is_empty());
        let drops_other =
            needs_no_place && self.open_of(motion.validator).any(|id| Some(id) == *replaces);
        if *replaces != open && !drops_other {
            return Err(open.map_or(Denial::NothingToReplace, Denial::OtherMotion));
        }
        let coming = self.coming_rules(rules);
        if amends.as_ref() != motion.new_rules().map(|_| &coming) {
            return Err(Denial::OtherRules);
        }
        let mut new_rules = motion.changes.iter().filter_map(Change::new_rules);
        let sizes = (coming.after(&motion.changes).validators, coming.shards);
        let keeps_sizes = new_rules.all(|new| (new.validators, new.shards) == sizes);
        keeps_sizes.then_some(()).ok_or(ChangeError::FixedRule.into())
    }

    /// G2. The first rotation to be logged wins, and a seat that a quorum has taken away cannot be
    /// rotated out of its reach.
    fn check_own(&self, validator: ValidatorId, now_us: u64) -> Result<(), Denial> {
        let rekeys =
            |passed: &&Scheduled| passed.motion.new_identities().any(|(id, _)| id == validator);
        if let Some(passed) = self.scheduled.iter().find(rekeys) {
            return Err(Denial::KeysAreChanging(passed.height));
        }
        if let Some(open) = self.motions_vacating(validator).next() {
            return Err(Denial::Leaving(open.id));
        }
        let spare_us = (OWN_MOTIONS_AT_ONCE - 1) * OWN_MOTION_EVERY_US;
        match self.authorship(validator).rested_us.saturating_sub(now_us + spare_us) {
            0 => Ok(()),
            wait_us => Err(Denial::TooOften { hours: wait_us.div_ceil(3600 * SECOND_US) }),
        }
    }

    /// G6, G12: whether a handover would have to wait for a further report by this seat's key, on a
    /// block that was logged then.
    pub fn is_leaving(&self, validator: ValidatorId, logged_us: u64) -> bool {
        self.motions_vacating(validator).any(|it| it.slate.as_ref().is_none_or(Slate::is_imminent))
            || (self.leavers_refused_from_us.is_some_and(|from_us| logged_us >= from_us)
                && self.coming_changes().any(|it| it.retires_keys() == Some(validator)))
    }

    /// Whether the next height's handover retires keys. It can then no longer wait for their reports.
    pub fn are_keys_retired_next(&self) -> bool {
        self.leavers_refused_from_us == Some(0) || !self.vacating.is_empty()
    }

    /// The approved motions that pass after a roll call, and retire this seat's keys.
    fn motions_vacating(&self, validator: ValidatorId) -> impl Iterator<Item = &OpenMotion> {
        let approved = self.open.values().chain(&self.vacating).filter(|it| it.is_approved());
        let retires_it = move |change: &Change| change.retires_keys() == Some(validator);
        approved.filter(move |it| passes_last(&it.motion) && it.changes().any(retires_it))
    }

    /// `None` if it has passed.
    fn find_open(&self, id: &Digest) -> Result<Option<&OpenMotion>, Denial> {
        match self.open.values().find(|open| open.id == *id) {
            None if self.scheduled.iter().all(|it| it.id != *id) => Err(Denial::UnknownMotion),
            open => Ok(open),
        }
    }

    fn wants_approval(&self, approval: &Approval, rules: &Rules) -> Result<bool, Denial> {
        let Some(open) = self.find_open(&approval.motion)? else { return Ok(false) };
        // It may have been logged under an earlier protocol, which asked less.
        let mut new_rules = open.motion.changes.iter().filter_map(Change::new_rules);
        new_rules.try_for_each(Rules::validate_v3).map_err(ChangeError::Rules)?;
        if open.approvals.contains(approval.validator) {
            return Ok(false);
        }
        let release = Release::named_by(&open.motion.changes);
        release.map_or(Ok(()), |release| self.check_readiness(release, rules)).map(|()| true)
    }

    /// A validator says that it is ready by having a motion open that names the release.
    fn check_readiness(&self, release: Release, rules: &Rules) -> Result<(), Denial> {
        let leavers = Signers::from_iter(self.coming_changes().filter_map(Change::unseats));
        let staying = self.open.iter().filter(|(place, _)| !leavers.contains(place.author));
        let ready = staying
            .filter(|(_, it)| Release::named_by(&it.motion.changes) == Some(release))
            .count();
        let needed =
            Release::ready_needed(rules).max(Release::ready_needed(&self.coming_rules(rules)));
        (ready >= needed).then_some(()).ok_or(Denial::TooFewReady { ready, needed })
    }

    fn wants_arrival(&self, arrival: &Arrival, rules: &Rules) -> Result<bool, Denial> {
        let open = self.find_open(&arrival.motion)?;
        match open.filter(|open| !open.arrived.contains(arrival.validator)) {
            Some(open) if open.awaited().all(|(awaited, _)| awaited != *arrival) => {
                Err(Denial::Unexpected(arrival.validator))
            }
            Some(open) if !self.novices_in_the_way(&open.motion, rules).is_empty() => {
                Err(Denial::TooManyNovices)
            }
            Some(_) if self.scheduled.iter().any(|it| is_switch(&it.motion)) => {
                Err(Denial::SwitchComesFirst)
            }
            open => Ok(open.is_some()),
        }
    }

    /// G8. The seats that lack the history, or soon will, if the motion's would make them too many.
    /// One that only replaces or vacates such seats never waits.
    pub fn novices_in_the_way(&self, motion: &Motion, rules: &Rules) -> Vec<ValidatorId> {
        let novices = novices_after(&self.novices, self.scheduled.iter().map(|it| &*it.motion));
        let named = Signers::from_iter(seats_given(&motion.changes).chain(seats_vacated(motion)));
        let others = Vec::from_iter(novices.iter().filter(|&seat| !named.contains(seat)));
        let room = self.coming_rules(rules).after(&motion.changes).faulty();
        let fits = named.iter().all(|seat| novices.contains(seat))
            || others.len() + Signers::from_iter(seats_given(&motion.changes)).count() <= room;
        if fits { Vec::new() } else { others }
    }

    /// G11
    pub fn check_size(&self, motion: &Motion, present: Present) -> Result<(), Denial> {
        check_size(motion, &self.coming(present))
    }

    fn coming(&self, (rules, seats): Present) -> (Rules, Seats) {
        (self.coming_rules(rules), seats.after(self.coming_changes()))
    }

    /// As they will be once all that has passed is in force.
    pub fn coming_rules(&self, present: &Rules) -> Rules {
        present.after(self.coming_changes())
    }

    /// Those that have passed, in the order in which they will be made.
    pub fn coming_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.scheduled.iter().flat_map(|passed| &passed.motion.changes)
    }

    /// Takes one that is wanted.
    pub fn take(&mut self, petition: &Petition, present: Present, now @ (height, _): (u64, u64)) {
        match petition {
            Petition::Motion(signed) => {
                self.take_motion((&signed.message, self.replaced_by(&signed.message)), present, now)
            }
            Petition::Proposal(signed) => {
                self.take_motion((&signed.message.motion, signed.message.replaces), present, now)
            }
            Petition::Custody(signed) => {
                self.novices = without(&self.novices, signed.message.validator)
            }
            Petition::Approval(signed) => {
                let Approval { validator, motion } = signed.message;
                self.advance(&motion, present, height, |open| open.approvals.insert(validator))
            }
            Petition::Slate(signed) => self.take_part(&signed.message, present),
            Petition::Arrival(signed) if self.is_answer(&signed.message) => {
                self.take_answer(signed.message.validator)
            }
            Petition::Arrival(signed) => {
                let Arrival { validator, motion, .. } = signed.message;
                self.advance(&motion, present, height, |open| open.arrived.insert(validator))
            }
        }
    }

    fn take_motion(
        &mut self,
        (motion, replaced): (&Motion, Option<Digest>),
        present: Present,
        (height, now_us): (u64, u64),
    ) {
        let (id, motion) = (motion.id(), Arc::new(motion.clone()));
        let author = self.authors.entry(motion.validator).or_default();
        (author.next_serial, author.last_motion) = (author.next_serial.wrapping_add(1), id);
        if motion.is_own() {
            author.rested_us = author.rested_us.max(now_us) + OWN_MOTION_EVERY_US;
            // Liars who joined a handover that waits could each put it off again.
            let waiting = self.scheduled.first().filter(|_| self.leavers_refused_from_us.is_some());
            let soonest = waiting.map_or(0, |first| first.height + SNAPSHOT_HEIGHTS);
            return self.schedule(
                after_notice(&motion, height).max(soonest),
                (id, motion),
                present,
            );
        }
        self.open.retain(|_, open| Some(open.id) != replaced);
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
                rotated: <_>::default(),
                is_orphan: false,
                slate: None,
            };
            self.open.insert(open.place(), open);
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
        let Some((&place, open)) = self.open.iter_mut().find(|(_, open)| open.id == *id) else {
            return;
        };
        step(open);
        if open.approvals.count() >= present.0.quorum() {
            open.approved_height.get_or_insert(height);
        }
        if open.is_approved() && open.election().is_some() && open.slate.is_none() {
            self.elect(place, present);
        } else if open.is_approved()
            && open.awaited().next().is_none()
            && !passes_last(&open.motion)
        {
            let soonest = after_notice(&open.motion, height);
            self.pass(place, present, soonest);
        }
    }

    /// A smaller quorum may have approved a motion already, and has no one left to complete it.
    pub fn recount(&mut self, present: Present, height: u64) {
        let has_quorum = |open: &&OpenMotion| open.approvals.count() >= present.0.quorum();
        for id in Vec::from_iter(self.open.values().filter(has_quorum).map(|open| open.id)) {
            self.advance(&id, present, height, |_| ());
        }
    }

    /// Whether the motions that are due after this height would be the same if `motion` went before them.
    /// A thief that has put off its own removal must not get a smaller set meanwhile.
    pub fn may_overtake(&self, motion: &Motion, height: u64) -> bool {
        let is_named = |seat| motion.changes.iter().any(|it| it.validator() == Some(seat));
        let mut later = self.scheduled.iter().filter(|passed| passed.height > height);
        let is_put_off = self.leavers_refused_from_us.is_some()
            && self.scheduled.first().is_some_and(|it| it.height > height);
        !is_put_off
            && later.all(|passed| passed.motion.is_own() && !is_named(passed.motion.validator))
    }

    pub fn pass(&mut self, place: Place, present: Present, soonest: u64) {
        if let Some(open) = self.open.remove(&place) {
            self.schedule(soonest, (open.id, open.whole_motion()), present);
            self.vacating.extend(passes_last(&open.motion).then_some(open));
        }
    }

    /// G4. A motion that passed after a roll call is open again, since that would be stale by then.
    pub fn put_off(&mut self, height: u64) {
        self.scheduled.retain(|passed| !passes_last(&passed.motion));
        for seat in self.vacating.iter().flat_map(|open| seats_staked(&open.motion)) {
            self.stake_revisions.entry(seat).and_modify(|it| *it = it.wrapping_sub(1));
        }
        self.open.extend(self.vacating.drain(..).map(|open| (open.place(), open)));
        for passed in self.scheduled.iter_mut().filter(|passed| passed.height <= height) {
            passed.height += SNAPSHOT_HEIGHTS;
        }
    }

    /// G6. Later handovers move too, so that the next gains no leavers to wait for.
    pub fn wait_for_leavers(&mut self) {
        self.scheduled.iter_mut().for_each(|passed| passed.height += SNAPSHOT_HEIGHTS);
    }

    /// G4
    fn schedule(&mut self, soonest: u64, (id, motion): (Digest, Arc<Motion>), present: Present) {
        let last = self.scheduled.last().filter(|_| !passes_last(&motion));
        let height = soonest.max(last.map_or(0, |last| last.height));
        self.drop_outdated(&motion);
        // G13. Nothing shows that those who have arrived have the next release.
        if is_switch(&motion) {
            self.open.values_mut().for_each(|open| open.arrived = Signers::default());
        }
        seats_staked(&motion).for_each(|seat| revise(&mut self.stake_revisions, seat));
        let moves_limits = motion.changes.iter().any(Change::alters_rules);
        let place = self.scheduled.partition_point(|passed| passed.height <= height);
        self.scheduled.insert(place, Scheduled { height, id, motion });
        if moves_limits {
            let coming = self.coming(present);
            self.open.retain(|_, open| check_size(&open.motion, &coming).is_ok());
        }
    }

    /// G3
    fn drop_outdated(&mut self, passed: &Motion) {
        let altered = Altered::by(&passed.changes);
        self.open.retain(|_, open| {
            let is_rescue = passed.is_own() && rescues(&open.motion, passed.validator);
            if is_rescue && passed.own_keys().is_some() {
                open.rotated.insert(passed.validator);
            }
            if open.election().is_some() {
                return !Slate::is_outdated_by(open.slate.as_ref(), passed);
            }
            shared_key(&open.motion.changes, passed).is_none()
                && (is_rescue || !altered.outdates(&open.motion))
        });
    }

    /// G3, for a motion that is logged now.
    pub fn seat_in_doubt(&self, motion: &Motion) -> Option<ValidatorId> {
        Altered::by(self.coming_changes()).seat_in_doubt(motion)
    }

    /// Whether [`Self::end_height`] would change anything. In most heights it would not.
    pub fn is_due(&self, height: u64, now_us: u64) -> bool {
        !self.enacted.is_empty()
            || self.scheduled.first().is_some_and(|first| first.height <= height)
            || self.open.values().any(|open| open.expires_us <= now_us)
            || (self.owed_change.is_some() && height.is_multiple_of(SNAPSHOT_HEIGHTS))
    }

    /// G5
    pub fn end_height(&mut self, (height, now_us): (u64, u64), beacon: Digest) {
        self.open.retain(|_, open| now_us < open.expires_us);
        self.vacating.clear();
        let due: Vec<_> = self.scheduled.extract_if(.., |passed| passed.height <= height).collect();
        self.novices = novices_after(&self.novices, due.iter().map(|passed| &*passed.motion));
        self.enacted = Change::indexed(due.iter().map(|passed| &*passed.motion));
        let owed = self.owed_change.take_if(|_| height.is_multiple_of(SNAPSHOT_HEIGHTS));
        self.enacted.extend(owed.filter(|_| self.enacted.is_empty()));
        if !self.enacted.is_empty() {
            (self.ticket_seed, self.leavers_refused_from_us) = (Some(beacon), None);
        }
        let silenced = Signers::from_iter(self.enacted.iter().filter_map(Change::retires_keys));
        // One that has had its quorum may wait through several handovers for its turn.
        self.open.retain(|place, open| !silenced.contains(place.author) || open.is_approved());
        let leavers = Signers::from_iter(self.enacted.iter().filter_map(Change::unseats));
        let left = self.open.extract_if(.., |place, _| leavers.contains(place.author));
        let orphans = Vec::from_iter(left.map(|(_, open)| OpenMotion { is_orphan: true, ..open }));
        self.open.extend(orphans.into_iter().map(|open| (open.place(), open)));
        for open in self.open.values_mut().filter(|open| !open.is_approved()) {
            open.approvals =
                open.approvals.iter().filter(|&seat| !silenced.contains(seat)).collect();
        }
        for passed in &due {
            self.payments.enact(passed);
            let Motion { validator, serial, .. } = *passed.motion;
            self.enactments.entry(validator).or_default().note(serial, height);
        }
        for validator in due.iter().flat_map(|passed| seats_given(&passed.motion.changes)) {
            self.authors.entry(validator).or_default().rested_us = 0;
            revise(&mut self.stake_revisions, validator);
        }
    }
}
