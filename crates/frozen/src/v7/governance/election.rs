//! An election: a motion that changes any number of seats in one handover (G14).

use super::{DAY_US, Denial, Governance, OpenMotion, Place, Present, shared_key};
use crate::v7::{Ledger, Obstacle, sizing};
use lattice_protocol::{
    Arrival, Change, Digest, Election, Motion, Release, Signers, SlatePart, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// So long before a handover, the newcomers are called. They follow the log from outside, and so need
/// longer than the roll call gives. Their word then covers every verdict before the last snapshot.
pub(crate) const CALL_HEIGHTS: u64 = 32;
/// After so many calls, a quorum no longer waits for the other newcomers.
const PATIENCE_CALLS: u8 = 2;

/// What the log has of an approved election.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slate {
    pub changes: Arc<Vec<Change>>,
    /// The digest of those that are yet to be logged.
    pub due: Digest,
    /// What a newcomer's arrival must name, while a call is under way. So no old one can be replayed.
    pub call: Option<Digest>,
    pub arrived: Signers,
    /// The newcomers that answered the last call.
    pub ready: Signers,
    pub calls_made: u8,
    /// A quorum of the elected answered the last call.
    pub had_quorum: bool,
}

impl Slate {
    pub(crate) fn logged(&self) -> &[Change] {
        &self.changes
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.due == Digest::default()
    }

    /// G6. The newcomers may fetch for hours, and until they have, the leavers answer for their reports
    /// as anyone does.
    pub(super) fn is_imminent(&self) -> bool {
        self.had_quorum
    }

    fn awaited(&self) -> impl Iterator<Item = Arrival> {
        let called = self.call.into_iter().flat_map(|call| arrivals(&self.changes, call));
        called.map(|(arrival, _)| arrival).filter(|it| !self.arrived.contains(it.validator))
    }

    /// Its quorum saw only the digest, so this is the first that the ledger can tell.
    fn is_sound(&self, governance: &Governance, present: Present) -> bool {
        let (mut seats, mut keys) = (Signers::default(), BTreeSet::new());
        let is_new = |change: &Change| {
            let its_keys = change.new_identity().into_iter().flat_map(|(_, new)| new.each_key());
            its_keys.map(<[u8]>::to_vec).all(|key| keys.insert(key))
        };
        let is_apt = |change: &Change| match change.validator() {
            Some(seat) => changes_tenure(change) && seats.insert(seat),
            None => change.new_rules().is_some(),
        };
        !self.changes.is_empty()
            && self.changes.iter().all(is_apt)
            && self.changes.iter().all(is_new)
            && sizing::check(&self.changes, &governance.coming(present)).is_ok()
    }

    /// It takes the whole set for granted, and not only the seats that it names.
    pub(super) fn is_outdated_by(slate: Option<&Self>, passed: &Motion) -> bool {
        passed.changes.iter().any(|it| changes_tenure(it) || it.new_rules().is_some())
            || slate.is_some_and(|it| shared_key(&it.changes, passed).is_some())
    }
}

fn changes_tenure(change: &Change) -> bool {
    change.gives_a_seat() || change.unseats().is_some()
}

/// One for each newcomer, with its address.
fn arrivals(changes: &[Change], motion: Digest) -> impl Iterator<Item = (Arrival, &str)> {
    changes.iter().filter(|change| change.gives_a_seat()).filter_map(move |change| {
        let ((validator, identity), (_, address)) =
            change.new_identity().zip(change.new_address())?;
        Some((Arrival { validator, motion, signing_key: identity.signing_key }, address))
    })
}

impl OpenMotion {
    pub(crate) fn election(&self) -> Option<Election> {
        Election::named_by(&self.motion.changes)
    }

    /// With an election's slate, as far as that is logged.
    pub(crate) fn changes(&self) -> impl Iterator<Item = &Change> + Clone {
        self.motion.changes.iter().chain(self.slate.iter().flat_map(Slate::logged))
    }

    /// As it would be scheduled.
    pub(crate) fn whole_motion(&self) -> Arc<Motion> {
        match self.slate {
            Some(_) => Motion { changes: self.changes().cloned().collect(), ..*self.motion }.into(),
            None => self.motion.clone(),
        }
    }
}

impl Governance {
    /// At most one is approved at a time.
    fn slate(&self) -> Option<&Slate> {
        self.open.values().find_map(|open| open.slate.as_ref())
    }

    fn slate_mut(&mut self) -> Option<&mut Slate> {
        self.open.values_mut().find_map(|open| open.slate.as_mut())
    }

    /// It has just had its quorum, and takes the place of all others. Its author can no longer withdraw it.
    pub(super) fn elect(&mut self, place: Place, present: Present) {
        let open = self.open.remove(&place).expect("it is open");
        self.open.retain(|_, other| other.election().is_none());
        let slate = open.election().map(|it| Slate { due: it.slate, ..Slate::default() });
        // Its own expiry bounds the life of approvals. A quorum can call it off, so the newcomers get longer.
        let expires_us = open.expires_us.saturating_add(DAY_US);
        let open = OpenMotion { slate, is_orphan: true, expires_us, ..open };
        self.open.insert(open.place(), open);
        self.drop_unsound_slate(present);
    }

    /// So an election with an empty slate only calls off the last.
    fn drop_unsound_slate(&mut self, present: Present) {
        if self.slate().is_some_and(|it| it.is_whole() && !it.is_sound(self, present)) {
            self.open.retain(|_, open| open.slate.is_none());
        }
    }

    pub(super) fn wants_part(&self, part: &SlatePart) -> Result<bool, Denial> {
        let is_next = |slate: &Slate| !part.changes.is_empty() && slate.due == part.digest();
        match self.slate().is_some_and(is_next) {
            true => self.check_keys_are_free(&part.changes).map(|()| true),
            false => Ok(false),
        }
    }

    pub(super) fn take_part(&mut self, part: &SlatePart, present: Present) {
        let slate = self.slate_mut().expect("the part is wanted");
        Arc::make_mut(&mut slate.changes).extend_from_slice(&part.changes);
        slate.due = part.rest;
        self.drop_unsound_slate(present);
    }

    /// Whether it names the call that is under way.
    pub(super) fn is_answer(&self, arrival: &Arrival) -> bool {
        self.slate().is_some_and(|it| it.call == Some(arrival.motion))
    }

    pub(super) fn wants_answer(&self, arrival: &Arrival) -> bool {
        self.slate().is_some_and(|it| it.awaited().any(|awaited| awaited == *arrival))
    }

    pub(super) fn take_answer(&mut self, seat: ValidatorId) {
        self.slate_mut().expect("the answer is wanted").arrived.insert(seat);
    }
}

impl Ledger {
    /// The approved one, until it passes.
    pub(crate) fn election(&self) -> Option<(&OpenMotion, &Slate)> {
        self.open_motions().find_map(|open| Some((open, open.slate.as_ref()?)))
    }

    pub(crate) fn call_candidates(&mut self, handover: u64) {
        let Some((open, _)) = self.election().filter(|(_, slate)| slate.is_whole()) else { return };
        if open.earliest_vacating().is_some_and(|earliest| earliest <= handover) {
            let call = Digest::of(&[b"lattice-call", &open.id.0, &handover.to_be_bytes()]);
            let slate = Arc::make_mut(&mut self.governance).slate_mut().expect("it is there");
            (slate.call, slate.arrived) = (Some(call), Signers::default());
        }
    }

    /// After the roll call has ended.
    pub(crate) fn count_candidates(&mut self) {
        let Some(slate) = self.governance.slate().filter(|it| it.call.is_some()) else { return };
        let (ready, calls_made) = (slate.arrived.clone(), slate.calls_made.saturating_add(1));
        let slate = Slate { call: None, ready, calls_made, ..slate.clone() };
        let had_quorum = self.unready(&slate).len() <= self.seats.after(slate.logged()).faulty();
        *Arc::make_mut(&mut self.governance).slate_mut().expect("it is there") =
            Slate { had_quorum, ..slate };
    }

    /// The seats of the elected that have not shown themselves to be up, with the whole history.
    fn unready(&self, slate: &Slate) -> Vec<ValidatorId> {
        let given = Signers::from_iter(super::seats_given(slate.logged()));
        let absent = self.absent_at_handover(self.governance.coming_changes());
        let is_unready = |&seat: &ValidatorId| match given.contains(seat) {
            true => !slate.ready.contains(seat),
            false => absent.contains(seat) || self.is_novice(seat),
        };
        self.seats.after(slate.logged()).ids().filter(is_unready).collect()
    }

    pub(crate) fn obstacle_to_election(&self, slate: &Slate) -> Option<Obstacle> {
        // A newcomer has not said that it is ready for another release.
        let is_in_the_way = |motion: &Motion| {
            motion.changes.iter().any(changes_tenure)
                || Release::named_by(&motion.changes).is_some()
        };
        if !slate.is_whole() {
            return Some(Obstacle::Slate);
        } else if self.scheduled().iter().any(|passed| is_in_the_way(&passed.motion)) {
            return Some(Obstacle::OtherHandover);
        }
        let unready = self.unready(slate);
        let awaits_newcomers = slate.calls_made < PATIENCE_CALLS
            && super::seats_given(slate.logged()).any(|seat| !slate.ready.contains(seat));
        if awaits_newcomers || unready.len() > self.seats.after(slate.logged()).faulty() {
            return Some(Obstacle::Elected(unready));
        }
        self.bound_leaver(slate.changes.iter()).map(Obstacle::Staked)
    }
}
