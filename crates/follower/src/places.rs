//! Bounds the requests that are under way for clients, and so their rate.
//!
//! A validator gives one address 384 connections and 2,000 points a second. These take up to 352
//! and 1,600, which leaves the rest for the follower's polls, proofs and questions. Blocks' bytes have
//! 2,000 further points, of which they take 1,600 too.

use crate::timers::{LEAST_FETCH, LEAST_FORWARDING, PLACE_PATIENCE};
use lattice_api::{
    Lease, Leases, Peer,
    limits::Allowance,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Entry, ValidatorId};
use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc};
use tokio::time::{Instant, sleep};

/// A signer that has fewer under way may take a spare place. The one before may yet have to end.
const MODEST: usize = 2;

/// Each has places of its own, so that what anyone can send keeps out nothing that takes a key.
#[derive(Clone, Copy)]
pub enum Errand {
    /// A block or a report, signed by a key in force.
    Entry(Signer),
    /// Likewise. But open ones are public, and anyone can repeat them.
    Petition,
    /// A question, or something whose key is former, coming or false. Only a validator can tell which.
    Unsigned,
    /// A request for a block's data or code.
    Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Signer {
    Producer(u16),
    Validator(ValidatorId),
}

impl Errand {
    /// For an entry that is rightly signed.
    pub fn of(entry: &Entry) -> Self {
        match entry {
            Entry::Block(it) => Self::Entry(Signer::Producer(it.message.shard)),
            Entry::Report(it) => Self::Entry(Signer::Validator(it.message.validator)),
            _ => Self::Unsigned,
        }
    }
}

/// Each of a signer's requests holds a copy, and so does [`Places`].
type Token = Arc<()>;

/// Held until the last upstream has answered, or for an upload until its client has an answer.
pub type Place = Arc<(Lease, Option<Token>)>;

pub struct Places {
    entries: Leases,
    /// Behind a proxy or another follower, a producer shares its address with others' backlogs.
    spare: Leases,
    petitions: Leases,
    unsigned: Leases,
    bytes: Leases,
    signers: Mutex<HashMap<Signer, Token>>,
}

impl Default for Places {
    fn default() -> Self {
        let [entries, spare, petitions, unsigned, bytes] = [224, 48, 32, 32, 16]
            .map(|capacity| Leases::new(Allowance { capacity, reserved_share: 4 }));
        Self { entries, spare, petitions, unsigned, bytes, signers: Mutex::default() }
    }
}

impl Places {
    fn lease(&self, client: Peer, errand: Errand) -> Option<(Lease, Option<Token>)> {
        match errand {
            Errand::Petition => Some((self.petitions.lease(client, 1)?, None)),
            Errand::Unsigned => Some((self.unsigned.lease(client, 1)?, None)),
            Errand::Bytes => Some((self.bytes.lease(client, 1)?, None)),
            Errand::Entry(signer) => {
                let mut signers = self.signers.lock();
                let token = signers.entry(signer).or_default();
                let under_way = Arc::strong_count(token) - 1;
                let spare = || self.spare.lease(client, 1).filter(|_| under_way < MODEST);
                Some((self.entries.lease(client, 1).or_else(spare)?, Some(token.clone())))
            }
        }
    }

    pub fn take(&self, client: Peer, errand: Errand) -> Result<Place, ErrorBody> {
        let place = self.lease(client, errand).map(Arc::new).ok_or_else(|| {
            ErrorCode::Busy.because("this follower is forwarding too many requests of this kind")
        })?;
        let kept = place.clone();
        let least = if matches!(errand, Errand::Bytes) { LEAST_FETCH } else { LEAST_FORWARDING };
        tokio::spawn(async move {
            sleep(least).await;
            drop(kept);
        });
        Ok(place)
    }

    pub async fn await_for_bytes(&self, client: Peer) -> Result<Place, ErrorBody> {
        let deadline = Instant::now() + PLACE_PATIENCE;
        loop {
            match self.take(client, Errand::Bytes) {
                Err(_) if Instant::now() < deadline => sleep(LEAST_FETCH / 4).await,
                taken => return taken,
            }
        }
    }
}
