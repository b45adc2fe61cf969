//! How a new operator shows that validators reach it, before a seat becomes its own (G3).
//!
//! It has no link yet. It *calls* a validator, which sends a *welcome* to the address in the motion,
//! never to where the call came from. It answers with its signed arrival, which goes into the log.
//! It first fetches the handovers, so the seat does not stand empty for longer as a network ages.
//!
//! It answers only once `f + 1` validators have welcomed it. One of any quorum is among them, so the
//! seat was not its own before, and it cannot have forgotten a vote. Its record says so first, since
//! no one welcomes it again once it has arrived.

use crate::courier::Courier;
use lattice_ledger::Ledger;
use lattice_link::{MESSAGES_VERSION, Socket};
use lattice_ordering::Answers;
use lattice_protocol::{Arrival, Digest, HexBytes, Petition, Rules, Secret, Signed, ValidatorId};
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
/// Once it has been welcomed, a newcomer calls all validators in so many turns.
const TURNS_FOR_ALL: u16 = 32;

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
    },
    Arrived(Signed<Arrival>),
}

impl Note {
    pub fn read(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&MARK)?).ok()
    }

    /// The socket knows only the genesis file's addresses.
    fn post(&self, to: ValidatorId, courier: &Courier, socket: &mut dyn Socket) {
        for address in courier.succession().current().addresses(to) {
            socket.send_to(to, address, &self.datagram());
        }
    }

    fn datagram(&self) -> Vec<u8> {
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
                let (arrival, address) =
                    ledger.awaited_operators().find(|(awaited, _)| awaited.signing_key == key)?;
                let welcome = Self::Welcome { from: me, era: courier.era(), nonce, arrival };
                socket.send_to(arrival.validator, address, &welcome.datagram());
                None
            }
            Self::Arrived(signed) => Some(Petition::Arrival(signed))
                .filter(|arrival| ledger.wants_petition(arrival) == Ok(true)),
            Self::Welcome { .. } => None,
        }
    }
}

pub struct Newcomer<'a> {
    secret: &'a Secret,
    network: Digest,
    validators: u16,
    called: ValidatorId,
    seed: Digest,
    /// The seat to which each has last welcomed it.
    welcomes: BTreeMap<ValidatorId, ValidatorId>,
    welcomers_needed: usize,
    /// The seat for which its files have been found fit, and its record has been begun.
    pub ready_for: Option<ValidatorId>,
}

impl<'a> Newcomer<'a> {
    /// `seed` is secret, and new with each signing record.
    pub fn new(secret: &'a Secret, network: Digest, rules: &Rules, seed: Digest) -> Self {
        let (validators, welcomers_needed) = (rules.validators, Answers::intact_needed(rules));
        let welcomes = BTreeMap::new();
        Self {
            secret,
            network,
            validators,
            called: 0,
            seed,
            welcomes,
            welcomers_needed,
            ready_for: None,
        }
    }

    /// Keeps strangers from sending a welcome, and one validator from sending another's.
    fn nonce(&self, validator: ValidatorId) -> Digest {
        Digest::of(&[b"lattice-newcomer", &self.seed.0, &validator.to_be_bytes()])
    }

    /// Once there is one, its key is known to have had no seat when it started.
    pub fn awaited_in(&self) -> Option<ValidatorId> {
        let mut counts = BTreeMap::<ValidatorId, usize>::new();
        self.welcomes.values().for_each(|&seat| *counts.entry(seat).or_default() += 1);
        let (seat, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        (count >= self.welcomers_needed).then_some(seat)
    }

    pub fn call_next(&mut self, courier: &Courier, socket: &mut dyn Socket) {
        let is_expected = !self.welcomes.is_empty();
        for _ in 0..if is_expected { self.validators.div_ceil(TURNS_FOR_ALL) } else { 1 } {
            self.called = (self.called + 1) % self.validators;
            let (key, history) =
                (self.secret.signing_key(), *courier.succession().first().history());
            let call = Note::Call { key, history, nonce: self.nonce(self.called) };
            call.post(self.called, courier, socket);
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
        if let Some(Note::Welcome { from, era, nonce, arrival }) = Note::read(datagram)
            && from < self.validators
            && nonce == self.nonce(from)
        {
            self.welcomes.insert(from, arrival.validator);
            if era > courier.era() {
                courier.call(from, now, socket);
            } else if self.ready_for == Some(arrival.validator) {
                let arrived = Note::Arrived(self.secret.sign(&self.network, arrival));
                arrived.post(from, courier, socket);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
