//! Motions and approvals on their way to the log: at the node that was given them, and at a leader.

use crate::timers::RESEND_RETRY;
use lattice_ledger::{Denial, Ledger};
use lattice_protocol::{
    Committee, Digest, MAX_MOTION_CHANGES, Petition, PetitionError, ValidatorId,
};
use std::collections::BTreeMap;
use tokio::{sync::oneshot, time::Instant};

const MAX_IN_BATCH: usize = 128;
/// One operator may bring every validator's approval.
const MAX_WAITING: usize = 2048;
/// Empty motions could otherwise take all the room.
const MOTIONS_CHOSEN: usize = MAX_MOTION_CHANGES;

pub type Reply = oneshot::Sender<Result<(), Denial>>;

/// What is left of a batch's room for petitions.
#[derive(Clone, Copy)]
struct Room {
    petitions: usize,
    changes: usize,
}

impl Room {
    fn new() -> Self {
        Self { petitions: MAX_IN_BATCH, changes: MAX_MOTION_CHANGES }
    }

    fn take(&mut self, petition: &Petition) -> bool {
        let has_room = self.petitions > 0 && petition.changes().len() <= self.changes;
        if has_room {
            self.petitions -= 1;
            self.changes -= petition.changes().len();
        }
        has_room
    }
}

pub fn fit_a_batch(petitions: &[Petition]) -> bool {
    let mut room = Room::new();
    petitions.iter().all(|petition| room.take(petition))
}

pub fn check(committee: &Committee, petition: &Petition) -> Result<(), Denial> {
    committee.verify_petition(petition).map_err(|error| match error {
        PetitionError::Signature(_) => Denial::ReplacedKey,
        PetitionError::Change(error) => error.into(),
    })
}

/// Those that clients wait for. They are offered to leader after leader.
#[derive(Default)]
pub struct Waiting {
    petitions: Vec<(Petition, Option<Reply>)>,
    /// To whom they last went, and when.
    sent: Option<(ValidatorId, Instant)>,
}

impl Waiting {
    /// When full, it drops `reply`, which tells the client that the node is busy.
    pub fn add(&mut self, petition: Petition, reply: Reply) {
        if self.petitions.len() < MAX_WAITING {
            self.petitions.push((petition, Some(reply)));
        }
    }

    /// One that no client waits for. It is kept until the ledger has no more use for it.
    pub fn add_unasked(&mut self, petition: Petition, committee: &Committee) {
        let is_new = self.petitions.iter().all(|(held, _)| *held != petition);
        if is_new && self.petitions.len() < MAX_WAITING && check(committee, &petition).is_ok() {
            self.petitions.push((petition, None));
        }
    }

    /// Answers and drops those for which `outcome` has an answer.
    fn answer(&mut self, outcome: impl Fn(&Petition) -> Option<Result<(), Denial>>) {
        for (petition, reply) in std::mem::take(&mut self.petitions) {
            match outcome(&petition) {
                Some(outcome) => _ = reply.map(|reply| reply.send(outcome)),
                None if reply.as_ref().is_some_and(Reply::is_closed) => {}
                None => self.petitions.push((petition, reply)),
            }
        }
    }

    /// `tip` is ahead of `settled` but not final.
    pub fn review(&mut self, settled: &Ledger, tip: &Ledger) {
        self.answer(|petition| match settled.wants_petition(petition) {
            Ok(is_wanted) => (!is_wanted).then_some(Ok(())),
            Err(denial) => tip.wants_petition(petition).is_err().then_some(Err(denial)),
        });
    }

    /// A leader would shun this node for passing on what the new committee refuses.
    pub fn enter(&mut self, committee: &Committee) {
        self.answer(|petition| check(committee, petition).err().map(Err));
    }

    /// What to send `leader` now, given the ledger that it will build on.
    pub fn due(&mut self, leader: ValidatorId, ledger: &Ledger, now: Instant) -> Vec<Petition> {
        if self.sent.is_some_and(|(to, at)| to == leader && now - at < RESEND_RETRY.first) {
            return Vec::new();
        }
        let (mut room, all) = (Room::new(), self.petitions.iter().map(|(petition, _)| petition));
        let wanted = all.filter(|petition| ledger.wants_petition(petition) == Ok(true));
        let due: Vec<_> = wanted.filter(|petition| room.take(petition)).cloned().collect();
        self.sent = (!due.is_empty()).then_some((leader, now));
        due
    }
}

/// What each peer has last offered this node as a leader.
#[derive(Default)]
pub struct Offers(BTreeMap<ValidatorId, Vec<Petition>>);

impl Offers {
    pub fn add(&mut self, from: ValidatorId, petitions: Vec<Petition>) {
        if fit_a_batch(&petitions) {
            self.0.insert(from, petitions);
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Those for the batch of `view`, and the peers that offered a false one. Motions go by how few
    /// their seats have made before, and leave most of the room to approvals, of which each peer's
    /// first comes before anyone's second. So a flood by a third keeps no one out for good.
    pub fn select(
        &mut self,
        ledger: &Ledger,
        committee: &Committee,
        view: u64,
    ) -> (Vec<Petition>, Vec<ValidatorId>) {
        let (mut motions, mut approvals) = (Vec::new(), Vec::new());
        for offered in self.0.values_mut() {
            offered.retain(|petition| ledger.wants_petition(petition) == Ok(true));
        }
        for (&peer, offered) in &self.0 {
            let lot = Digest::of(&[&view.to_be_bytes(), &peer.to_be_bytes()]);
            for (turn, petition) in offered.iter().enumerate() {
                let offer = Offer { peer, petition, place: (turn, lot) };
                match petition.motion() {
                    Some(motion) => motions.push((motion.serial, offer)),
                    None => approvals.push(offer),
                }
            }
        }
        let mut choice =
            Choice { committee, room: Room::new(), chosen: Vec::new(), forgers: Vec::new() };
        motions.sort_by_key(|(serial, offer)| (*serial, offer.place));
        if !choice.take_motions(&motions) {
            // A false motion is never logged, so its serial stays low and would always come first.
            motions.sort_by_key(|(_, offer)| offer.place);
            choice.take_motions(&motions);
        }
        approvals.sort_by_key(|offer| offer.place);
        approvals.iter().for_each(|offer| _ = choice.take(offer));

        let Choice { chosen, forgers, .. } = choice;
        self.0.retain(|peer, offered| !offered.is_empty() && !forgers.contains(peer));
        (chosen, forgers)
    }
}

struct Offer<'a> {
    peer: ValidatorId,
    petition: &'a Petition,
    /// Among its peer's offers, and then by lot.
    place: (usize, Digest),
}

/// One batch's petitions, while they are being chosen.
struct Choice<'a> {
    committee: &'a Committee,
    room: Room,
    chosen: Vec<Petition>,
    forgers: Vec<ValidatorId>,
}

impl Choice<'_> {
    /// Returns false if it stopped at one with a false change, which can take as long to check as
    /// a whole batch's true ones.
    fn take_motions(&mut self, motions: &[(u32, Offer)]) -> bool {
        motions.iter().all(|(_, offer)| {
            self.chosen.len() == MOTIONS_CHOSEN
                || !matches!(self.take(offer), Err(PetitionError::Change(_)))
        })
    }

    fn take(&mut self, &Offer { peer, petition, .. }: &Offer) -> Result<(), PetitionError> {
        let mut room = self.room;
        if room.take(petition) && !self.forgers.contains(&peer) && !self.chosen.contains(petition) {
            self.committee.verify_petition(petition).inspect_err(|_| self.forgers.push(peer))?;
            self.room = room;
            self.chosen.push(petition.clone());
        }
        Ok(())
    }
}
