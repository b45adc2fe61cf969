//! Which seat a node holds, and with which keys, when the genesis file no longer says.

use crate::{
    Node, NodeError, Outdated,
    courier::{Courier, Testimony, datagrams_by},
    histories::certificates_in,
    reception::{Candidate, Newcomer},
    record::Record,
    storage::{begin_record, record_in},
    timers::{TICK, WAIT_FOR_A_SEAT_TOLD_AFTER},
};
use lattice_link::Socket;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{
    Committee, Digest, Finality, Header, Identity, Secret, ValidatorId, era_of,
};
use lattice_store::{
    CANDIDATE, Disk, Journaled, NO_SEAT, Owner, SigningDisk, SigningStore, StoreError,
    StoredSuccession,
};
use std::sync::Arc;
use tokio::time::Instant;

/// Where a node looks for its seat's keys when they have been rotated.
pub trait Keyring: Send {
    fn find(&mut self, identity: &Identity) -> Option<Secret>;

    /// The present key and the next come first. A node that has lost its handovers cannot name them.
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
            Record::Certified(certified) | Record::Continued(_, certified) => {
                Some(certified.ballot.view)
            }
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

#[derive(Debug)]
pub struct FoundSeat {
    pub succession: StoredSuccession,
    /// Validators have told this very process that the key had yet to get its seat.
    pub(crate) is_new: bool,
    /// The newest that a client has proved meanwhile. It may not come again.
    pub(crate) shown: Option<Finality>,
}

/// Asks the validators for handovers until one gives `secret` a seat, and keeps them for
/// [`crate::start`]. Meanwhile it serves those that it has, signs its arrival if a motion awaits it,
/// and fetches the history if it is elected. It returns at once if the genesis or the stored handovers have the
/// key, and fails if the network switches its release first. `seed` is random, and new at every start.
pub async fn find_seat(
    genesis: &Arc<Committee>,
    secret: &Secret,
    disk: Arc<dyn Disk>,
    signing: Arc<dyn SigningDisk>,
    socket: &mut dyn Socket,
    seed: [u8; 32],
) -> Result<FoundSeat, NodeError> {
    find_seat_beside_clients(genesis, secret, disk, signing, socket, (|| None, drop), seed).await
}

/// [`find_seat`], which also takes what clients have proved, checked as for [`crate::Handle::witness`].
/// It tells them an elected newcomer's last final header, and how many verdicts up to there it lacks.
pub async fn find_seat_beside_clients(
    genesis: &Arc<Committee>,
    secret: &Secret,
    disk: Arc<dyn Disk>,
    signing: Arc<dyn SigningDisk>,
    socket: &mut dyn Socket,
    (mut shown_by_clients, mut tell_clients): (
        impl FnMut() -> Option<Testimony>,
        impl FnMut((Header, u64)),
    ),
    seed: [u8; 32],
) -> Result<FoundSeat, NodeError> {
    let succession = StoredSuccession::open_with_copy(genesis.clone(), disk.clone(), &*signing)?;
    if !succession.has_copy() {
        tracing::warn!(
            "the signing record has no folder of its own that takes a copy of the handovers, so once \
             the data folder is lost this node cannot show restored peers how far the network was: \
             give the record a writable folder"
        );
    }
    let key = secret.signing_key();
    let mut courier = Courier::new(None, succession, seed, Instant::now());
    // Its key may be named only by handovers that it has lost, and its peers too.
    let (own_seat, stored) = match courier.succession().seat_of(&key) {
        Some(seat) => (seat, Vec::new()),
        None => stored_certificates(genesis, disk.clone(), &signing),
    };
    courier.show_lock(&stored, own_seat, || vec![secret.clone()]);
    let mut newcomer = Newcomer::new(secret, *genesis.id(), Digest::of(&[&seed]));
    let mut next_call = Instant::now();
    let mut hint_due = Some(next_call + WAIT_FOR_A_SEAT_TOLD_AFTER);
    let (mut shown, mut candidate) = (None, None);
    loop {
        while let Some(testimony) = shown_by_clients() {
            shown = testimony.finality.clone().or(shown);
            courier.hear(testimony);
        }
        let now = Instant::now();
        // No later release welcomes this one, and its batches cannot be executed here.
        let outdated = courier.succession().last().and_then(Outdated::by_handover);
        let known = courier.settled(now)?;
        if let Some(cause) = outdated.filter(|_| known.is_some_and(|it| it.seat_of(&key).is_none()))
        {
            candidate.map_or(Ok(()), Candidate::finish)?;
            return Err(NodeError::Outdated(cause));
        }
        if let Some(known) = known
            && let Some(me) = known.seat_of(&key)
        {
            candidate.map_or(Ok(()), Candidate::finish)?;
            let is_new = newcomer.awaited_in().is_some();
            if is_new {
                begin_record(signing, genesis.history(), me)?;
            }
            return Ok(FoundSeat { succession: known.clone(), is_new, shown });
        }
        if let Some(seat) = newcomer.awaited_in().filter(|&seat| newcomer.ready_for != Some(seat)) {
            prepare_for(seat, genesis, &*disk, &signing)?;
            newcomer.ready_for = Some(seat);
        }
        if hint_due.take_if(|due| now >= *due).is_some() && newcomer.awaited_in().is_none() {
            tracing::warn!(
                "too few validators have greeted this key. `lattice pending` says whether its \
                 motion still needs approvals, or waits for earlier newcomers to fetch the history. \
                 If neither, check that they can reach this node at the motion's address"
            );
        }
        let candidate = match &mut candidate {
            Some(candidate) => candidate,
            none => none.insert(Candidate::new(secret, genesis, disk.clone(), seed)?),
        };
        if now >= next_call {
            next_call = now + TICK;
            if let Some(study) = candidate.study() {
                let known = stored.iter().chain(study.certificates());
                courier.show_lock(known, own_seat, || vec![secret.clone()]);
                tell_clients(study.held());
            }
            courier.call_the_silent(|_| true, true, now, socket);
            newcomer.call_next(&courier, socket);
            candidate.tick(newcomer.elected_to(), &courier, now, socket)?;
        }
        let due = if outdated.is_none() { candidate.advance(&courier, now, socket)? } else { None };
        let due = due.map_or(next_call, |it| it.min(next_call));
        for (datagram, source) in &datagrams_by(due, socket).await? {
            courier.receive((datagram, *source), Instant::now(), socket);
            newcomer.receive(datagram, &mut courier, Instant::now(), socket);
            candidate.receive(datagram, &courier, Instant::now(), socket)?;
        }
    }
}

/// What makes a witness of a node that cannot start yet, with the seat that it recalls. It writes nothing.
fn stored_certificates(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
    signing: &Arc<dyn SigningDisk>,
) -> (ValidatorId, Vec<CertifiedBallot>) {
    let seat = recalled_seat(genesis, &*disk, signing).unwrap_or(NO_SEAT);
    let mut certificates = certificates_in(genesis, disk).unwrap_or_default();
    let (record, _) = record_in(signing.clone(), genesis.history(), seat).unwrap_or_default();
    certificates.extend(record.proofs().cloned());
    (seat, certificates)
}

/// Whose these files are, which a newcomer's need not be. Their faults are reported once it has a seat.
fn recalled_seat(
    genesis: &Committee,
    disk: &dyn Disk,
    signing: &Arc<dyn SigningDisk>,
) -> Option<ValidatorId> {
    match SigningStore::open(signing.clone(), genesis.history(), NO_SEAT) {
        Err(StoreError::OtherSigner { validator, .. }) => Some(validator),
        _ => {
            Some(Journaled::read(disk, genesis.id()).ok()??.validator).filter(|&it| it != CANDIDATE)
        }
    }
}

/// The arrival puts the seat's holder out, so whatever would keep this node from starting must show first.
fn prepare_for(
    seat: ValidatorId,
    genesis: &Committee,
    disk: &dyn Disk,
    signing: &Arc<dyn SigningDisk>,
) -> Result<(), NodeError> {
    Owner { network: *genesis.id(), validator: seat }.check(disk)?;
    // The motion may lapse, so only the record of the seat's last key is kept under that seat.
    let is_unseated = SigningStore::open(signing.clone(), genesis.history(), NO_SEAT).is_ok();
    begin_record(signing.clone(), genesis.history(), if is_unseated { NO_SEAT } else { seat })
}
