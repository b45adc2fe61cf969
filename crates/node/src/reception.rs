//! How a new operator shows that validators reach it, before a seat becomes its own (G3).
//!
//! It has no link yet. It *calls* a validator, which sends a *welcome* to the address in the motion,
//! never to where the call came from. It answers with its signed arrival, which goes into the log.
//! It first fetches the handovers, so the seat does not stand empty for longer as a network ages.

use crate::courier::Courier;
use lattice_ledger::Ledger;
use lattice_ordering::Socket;
use lattice_protocol::{Arrival, Digest, HexBytes, Petition, Secret, Signed, ValidatorId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Where a link's datagram has its version.
const MARK: [u8; 2] = [0xff, 0xfe];
/// Anyone can send them, and each may cost the check of a signature.
pub const MOST_NOTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub enum Note {
    Call { key: HexBytes<32>, nonce: Digest },
    Welcome { from: ValidatorId, era: u64, nonce: Digest, arrival: Arrival },
    Arrived(Signed<Arrival>),
}

impl Note {
    pub fn read(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&MARK)?).ok()
    }

    fn datagram(&self) -> Vec<u8> {
        postcard::to_extend(self, MARK.to_vec()).expect("a note is plain data")
    }

    /// At validator `me`. Returns an arrival that the ledger wants, with its signature unchecked.
    pub fn answer(
        self,
        me: ValidatorId,
        ledger: &Ledger,
        courier: &mut Courier,
        socket: &mut dyn Socket,
    ) -> Option<Petition> {
        match self {
            Self::Call { key, nonce } => {
                let (arrival, address) =
                    ledger.awaited_operators().find(|(awaited, _)| awaited.signing_key == key)?;
                courier.welcome(arrival.validator, key, address);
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
    /// Keeps strangers from sending a welcome to where it really is.
    nonce: Digest,
}

impl<'a> Newcomer<'a> {
    /// `seed` is secret.
    pub fn new(secret: &'a Secret, network: Digest, validators: u16, seed: &[u8]) -> Self {
        let nonce = Digest::of(&[b"lattice-newcomer", seed]);
        Self { secret, network, validators, called: 0, nonce }
    }

    pub fn call_next(&mut self, socket: &mut dyn Socket) {
        self.called = (self.called + 1) % self.validators;
        let call = Note::Call { key: self.secret.signing_key(), nonce: self.nonce };
        socket.send(self.called, &call.datagram());
    }

    /// Takes any bytes.
    pub fn receive(
        &self,
        datagram: &[u8],
        courier: &mut Courier,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        if let Some(Note::Welcome { from, era, nonce, arrival }) = Note::read(datagram)
            && nonce == self.nonce
            && from < self.validators
        {
            if era > courier.era() {
                return courier.call(from, now, socket);
            }
            socket.send(from, &Note::Arrived(self.secret.sign(&self.network, arrival)).datagram());
        }
    }
}
