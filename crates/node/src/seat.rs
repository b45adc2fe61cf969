//! Which seat a node holds, and with which keys, when the genesis file no longer says.

use crate::{
    Node, NodeError,
    courier::{Caller, Courier},
    memory::{begin_record, lock_in},
    reception::Newcomer,
    record::Record,
    timers::TICK,
};
use lattice_ordering::{Quorum, Socket};
use lattice_protocol::{Committee, Digest, Identity, Secret, ValidatorId, era_of};
use lattice_store::{
    Disk, Journaled, NO_SEAT, Owner, SigningDisk, SigningStore, StoreError, StoredSuccession,
};
use std::{future::poll_fn, sync::Arc};
use tokio::time::{Instant, timeout_at};

/// Where a node looks for its seat's keys when they have been rotated.
pub trait Keyring: Send {
    fn find(&mut self, identity: &Identity) -> Option<Secret>;

    /// The few with which the node may last have voted, for when no handover says.
    fn latest(&self) -> Vec<Secret> {
        Vec::new()
    }
}

impl Keyring for Vec<Secret> {
    fn find(&mut self, identity: &Identity) -> Option<Secret> {
        self.iter().find(|secret| secret.signing_key() == identity.signing_key).cloned()
    }

    fn latest(&self) -> Vec<Secret> {
        self.clone()
    }
}

impl Node {
    /// The latest era of which a node's journal holds a batch or a certificate.
    pub fn era_reached(journal: &Journaled) -> u64 {
        let view = |record: &Vec<u8>| match postcard::from_bytes(record).ok()? {
            Record::Batch(batch) => Some(batch.header.view),
            Record::Quorum(quorum) | Record::Continued(_, quorum) => Some(quorum.ballot.view),
            _ => None,
        };
        journal.records.iter().filter_map(view).max().map_or(0, era_of)
    }
}

/// As far as this data folder knows it.
pub fn stored_succession(
    genesis: &Arc<Committee>,
    disk: Arc<dyn Disk>,
) -> Result<StoredSuccession, NodeError> {
    Ok(StoredSuccession::open(genesis.clone(), disk)?)
}

/// Asks the validators for handovers until one gives `secret` a seat, and keeps them in the data
/// folder for [`crate::start`]. Validators answer only at the address of that seat, once it is the
/// key's or awaits only its arrival. Meanwhile it serves the handovers that it has. It returns at
/// once if the genesis or the folder has the key.
pub async fn find_seat(
    genesis: &Arc<Committee>,
    secret: &Secret,
    disk: Arc<dyn Disk>,
    signing: Arc<dyn SigningDisk>,
    socket: &mut dyn Socket,
) -> Result<StoredSuccession, NodeError> {
    let (succession, key) = (stored_succession(genesis, disk.clone())?, secret.signing_key());
    // No one else can work this out, and a simulation repeats.
    let seed = secret.beacon(genesis.id(), 0).seed().0;
    let recalled = || recalled_seat(genesis.id(), &*disk, &signing);
    let seat = succession.seat_of(&key).is_none().then(recalled).flatten();
    let caller = seat.map_or(Caller::Key(key), |seat| Caller::Recalling(key, seat));
    let mut courier = Courier::new(caller, succession, seed, Instant::now());
    if let Some(seat) = seat {
        let certificates = recalled_certificates(seat, genesis.id(), &*disk, &signing);
        courier.recall(certificates.iter(), || vec![secret.clone()]);
    }
    let record_seed = Digest::of(&[&seed, &signing.id()]);
    let mut newcomer = Newcomer::new(secret, *genesis.id(), genesis.rules(), record_seed);
    let mut next_call = Instant::now();
    loop {
        let now = Instant::now();
        if let Some(known) = courier.settled(now)?
            && let Some(me) = known.seat_of(&key)
        {
            if newcomer.awaited_in().is_some() {
                begin_record(signing, genesis.id(), me)?;
            }
            return Ok(known.clone());
        }
        if let Some(seat) = newcomer.awaited_in().filter(|&seat| newcomer.ready_for != Some(seat)) {
            prepare_for(seat, genesis.id(), &*disk, &signing)?;
            newcomer.ready_for = Some(seat);
        }
        if now >= next_call {
            next_call = now + TICK;
            courier.call_anyone(now, socket);
            courier.push(|_| true, false, now, socket);
            newcomer.call_next(&courier, socket);
        }
        let mut datagrams = Vec::new();
        let read = poll_fn(|context| {
            socket.poll_receive(context, &mut |one, _| datagrams.push(one.to_vec()))
        });
        timeout_at(next_call, read).await.unwrap_or(Ok(()))?;
        for datagram in &datagrams {
            courier.receive(datagram, Instant::now(), socket);
            newcomer.receive(datagram, &mut courier, Instant::now(), socket);
        }
    }
}

/// Whose these files are, which a newcomer's need not be. Their faults are reported later.
fn recalled_seat(
    network: &Digest,
    disk: &dyn Disk,
    signing: &Arc<dyn SigningDisk>,
) -> Option<ValidatorId> {
    let journal = Journaled::read(disk, network).ok().flatten();
    let signer = || match SigningStore::open(signing.clone(), network, NO_SEAT) {
        Err(StoreError::OtherSigner { network: its, validator }) if its == *network => {
            Some(validator)
        }
        _ => None,
    };
    journal.map(|journal| journal.validator).or_else(signer)
}

/// The record's lock, and those of the journal.
fn recalled_certificates(
    seat: ValidatorId,
    network: &Digest,
    disk: &dyn Disk,
    signing: &Arc<dyn SigningDisk>,
) -> Vec<Quorum> {
    let journal = Journaled::read(disk, network).ok().flatten();
    let certificate = |record: Vec<u8>| match postcard::from_bytes(&record).ok()? {
        Record::Quorum(quorum) => Some(quorum),
        _ => None,
    };
    let journaled = journal.into_iter().flat_map(|it| it.records).filter_map(certificate);
    journaled.chain(lock_in(signing.clone(), network, seat)).collect()
}

/// The arrival puts the seat's holder out, so whatever would keep this node from starting must show first.
fn prepare_for(
    seat: ValidatorId,
    network: &Digest,
    disk: &dyn Disk,
    signing: &Arc<dyn SigningDisk>,
) -> Result<(), NodeError> {
    Owner { network: *network, validator: seat }.check(disk)?;
    // The motion may lapse, so only the record of the seat's last key is kept under that seat.
    let is_unseated = SigningStore::open(signing.clone(), network, NO_SEAT).is_ok();
    begin_record(signing.clone(), network, if is_unseated { NO_SEAT } else { seat })
}
