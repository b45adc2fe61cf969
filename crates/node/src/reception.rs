//! How a new operator shows that validators reach it, before a seat becomes its own (G3).
//!
//! It has no link yet. It *calls* a validator, which sends a *welcome* to the address in the motion,
//! never to where the call came from. It answers with its signed arrival, which goes into the log.
//! It first fetches the handovers, so the seat does not stand empty for longer as a network ages.
//!
//! It answers only once `f + 1` validators of the latest era have welcomed it. One of any quorum is
//! among them, so the seat was not its own before, and it cannot have forgotten a vote. Its record
//! says so first, since it may be down from then until the handover. If it runs on from those
//! welcomes, it is as good as a node that has never been stopped (`docs/recovery.md`, rule S2).
//!
//! One that an election brings also fetches the history first. That is in [`candidate`].

mod candidate;
mod keepers;
mod study;

pub use candidate::Candidate;
pub use keepers::{Keepers, Reminder, Stored, stays_after};

use crate::{Fetch, Fetched, courier::Courier};
use lattice_ledger::{Ledger, OpenMotion};
use lattice_link::{MESSAGES_VERSION, Socket};
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{
    Arrival, Change, Digest, HexBytes, Motion, Petition, Seats, Secret, Signed, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// It begins where a link's datagram has its version. A newcomer must not take a seat among nodes
/// with which it cannot link, so that version follows, behind a byte that 0.3.0 takes for no note.
const MARK: [u8; 5] = {
    let [high, low] = MESSAGES_VERSION.to_be_bytes();
    [0xff, 0xfe, 0x7f, high, low]
};
/// Anyone can send them, and each may cost the check of a signature.
pub const MOST_NOTES: usize = 32;
/// All newcomers of an election may speak at once.
pub const MOST_CANDIDATES_NOTES: usize = lattice_protocol::MAX_VALIDATORS as usize;
/// Once it has been welcomed, a newcomer calls all validators in so many turns.
const TURNS_FOR_ALL: usize = 32;

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// One that follows another history could link with no one, so it is not welcomed.
    Call {
        key: HexBytes<32>,
        history: Digest,
        nonce: Digest,
    },
    Welcome {
        from: ValidatorId,
        era: u64,
        nonce: Digest,
        arrival: Arrival,
        has_arrived: bool,
        is_elected: bool,
    },
    Arrived(Signed<Arrival>),
    Request(Request),
    Answer {
        from: ValidatorId,
        nonce: Digest,
        answer: Answer,
    },
    Stored(Signed<Stored>),
}

/// From an elected newcomer, for pieces of the history or else for the newest certificates.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub key: HexBytes<32>,
    pub nonce: Digest,
    pub token: Digest,
    pub fetch: Option<Fetch>,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// "Ask again with this one."
    Token(Digest),
    /// The newest finalization and notarization.
    Certificates(Box<[Option<CertifiedBallot>; 2]>),
    Fetched(Fetched),
}

impl Note {
    pub fn read(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&MARK)?).ok()
    }

    /// Whether it is about an election's history, and cannot wait until the node is ready.
    pub fn is_a_candidates(&self) -> bool {
        matches!(self, Self::Request(_) | Self::Stored(_))
    }

    /// The socket knows only the genesis file's addresses.
    fn post(&self, to: ValidatorId, courier: &Courier, socket: &mut dyn Socket) {
        for address in courier.succession().current().addresses_to_try(to) {
            socket.send_to(to, address, &self.datagram());
        }
    }

    pub fn datagram(&self) -> Vec<u8> {
        postcard::to_extend(self, MARK.to_vec()).expect("a note is plain data")
    }

    /// At validator `me`. Returns an arrival that the ledger wants, with its signature unchecked.
    pub fn answer(
        self,
        me: ValidatorId,
        ledger: &Ledger,
        courier: &Courier,
        socket: &mut dyn Socket,
    ) -> Option<Petition> {
        match self {
            Self::Call { history, .. } if history != *courier.succession().first().history() => {
                None
            }
            Self::Call { key, nonce, .. } => {
                // One motion may await a key that has already arrived for another.
                let awaited = ledger.awaited_operators().find(|(it, _)| it.signing_key == key);
                // An elected one arrives only when the ledger calls it, which it reads for itself.
                let elected = ledger.elected(&key).map(|(validator, address)| {
                    (Arrival { validator, motion: Digest::default(), signing_key: key }, address)
                });
                let (arrival, address) = awaited.or(elected).or_else(|| arrival_in(ledger, key))?;
                let (has_arrived, is_elected) = (awaited.is_none(), elected.is_some());
                let welcome = Self::Welcome {
                    from: me,
                    era: courier.era(),
                    nonce,
                    arrival,
                    has_arrived,
                    is_elected,
                };
                socket.send_to(arrival.validator, address, &welcome.datagram());
                None
            }
            Self::Arrived(signed) => Some(Petition::Arrival(signed))
                .filter(|arrival| ledger.wants_petition(arrival) == Ok(true)),
            Self::Welcome { .. } | Self::Request(_) | Self::Answer { .. } | Self::Stored(_) => None,
        }
    }
}

/// With its address, if the log has this key's arrival and its motion is not in force yet.
fn arrival_in(ledger: &Ledger, key: HexBytes<32>) -> Option<(Arrival, &str)> {
    let seat_in = |motion: &Motion| {
        let mut new = motion.changes.iter().filter_map(Change::new_identity);
        new.find(|(_, identity)| identity.signing_key == key).map(|(seat, _)| seat)
    };
    let has_it =
        |open: &&OpenMotion| seat_in(&open.motion).is_some_and(|it| open.arrived.contains(it));
    let open = ledger.open_motions().filter(has_it).map(|open| &open.motion);
    let passed = ledger.scheduled().iter().map(|passed| &passed.motion);
    let motion = open.chain(passed).find(|motion| seat_in(motion).is_some())?;
    motion.arrivals().find(|(arrival, _)| arrival.signing_key == key)
}

pub struct Newcomer<'a> {
    secret: &'a Secret,
    network: Digest,
    calls_made: usize,
    seed: Digest,
    /// The era in which each has last welcomed it, and to which seat.
    welcomes: BTreeMap<ValidatorId, (u64, ValidatorId)>,
    awaited_in: Option<ValidatorId>,
    /// By the last welcome.
    has_arrived: bool,
    /// By any.
    is_elected: bool,
    /// The seat for which its files have been found fit, and its record has been begun.
    pub ready_for: Option<ValidatorId>,
}

impl<'a> Newcomer<'a> {
    /// `seed` is secret, and new with each run.
    pub fn new(secret: &'a Secret, network: Digest, seed: Digest) -> Self {
        let (calls_made, welcomes, awaited_in, has_arrived, is_elected, ready_for) = <_>::default();
        Self {
            secret,
            network,
            calls_made,
            seed,
            welcomes,
            awaited_in,
            has_arrived,
            is_elected,
            ready_for,
        }
    }

    /// Keeps strangers from sending a welcome, and one validator from sending another's.
    fn nonce(&self, validator: ValidatorId) -> Digest {
        Digest::of(&[b"lattice-newcomer", &self.seed.0, &validator.to_be_bytes()])
    }

    /// Once there is one, its key is known to have had no seat when it started.
    pub fn awaited_in(&self) -> Option<ValidatorId> {
        self.awaited_in
    }

    /// The seat that it is ready for, if that may be by an election.
    pub fn elected_to(&self) -> Option<ValidatorId> {
        self.ready_for.filter(|_| self.is_elected)
    }

    /// `seats` are those of `era`. The few of an earlier and smaller set could all be lying by now.
    fn count_welcomes(&mut self, (era, seats): (u64, &Seats), seat: ValidatorId) {
        let has_welcomed = |from: &ValidatorId| self.welcomes.get(from) == Some(&(era, seat));
        if seats.ids().filter(has_welcomed).count() > seats.faulty() {
            self.awaited_in = Some(seat);
        }
    }

    pub fn call_next(&mut self, courier: &Courier, socket: &mut dyn Socket) {
        let is_done = self.has_arrived && self.awaited_in.is_some();
        let is_expected = !self.welcomes.is_empty() && !is_done;
        let committee = courier.succession().current();
        let (key, history) = (self.secret.signing_key(), *committee.history());
        for _ in 0..if is_expected { committee.seats().count().div_ceil(TURNS_FOR_ALL) } else { 1 }
        {
            self.calls_made += 1;
            let seat = committee.seats().at_rank(self.calls_made);
            Note::Call { key, history, nonce: self.nonce(seat) }.post(seat, courier, socket);
        }
    }

    /// Takes any bytes.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        courier: &mut Courier,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        if let Some(Note::Welcome { from, era, nonce, arrival, has_arrived, is_elected }) =
            Note::read(datagram)
            && nonce == self.nonce(from)
        {
            self.welcomes.insert(from, (era, arrival.validator));
            let latest = (courier.era(), courier.succession().current().seats());
            self.count_welcomes(latest, arrival.validator);
            self.has_arrived = has_arrived;
            self.is_elected |= is_elected;
            if era > courier.era() {
                courier.call(from, now, socket);
            } else if !has_arrived && self.ready_for == Some(arrival.validator) {
                let arrived = Note::Arrived(self.secret.sign(&self.network, arrival));
                arrived.post(from, courier, socket);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_over_a_third_of_the_latest_set_can_say_that_a_key_is_new() {
        let (secret, grown) = (Secret::test_newcomer(0, 0), Seats::full(11).without(3));
        let mut newcomer = Newcomer::new(&secret, Digest::default(), Digest::default());
        let mut awaited_after = |from, era| {
            newcomer.welcomes.insert(from, (era, 3));
            newcomer.count_welcomes((5, &grown), 3);
            newcomer.awaited_in()
        };
        // Three founders, a leaver, and one that speaks of an era that has ended.
        for (from, era) in [(0, 5), (1, 5), (2, 5), (3, 5), (4, 4)] {
            assert_eq!(awaited_after(from, era), None);
        }
        assert_eq!(awaited_after(10, 5), Some(3));
    }

    /// A newcomer that took its seat among nodes of another release could link to none of them.
    #[test]
    fn notes_pass_only_between_nodes_that_can_link() {
        let call = Note::Call {
            key: HexBytes([1; 32]),
            history: Digest::default(),
            nonce: Digest::default(),
        };
        let (ours, released) = (call.datagram(), postcard::to_extend(&call, vec![0xff, 0xfe]));
        assert!(Note::read(&ours).is_some());
        assert!(Note::read(&released.unwrap()).is_none(), "it reads a note of 0.3.0");
        assert!(postcard::from_bytes::<Note>(&ours[2..]).is_err(), "0.3.0 reads its note");
    }
}
