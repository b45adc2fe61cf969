//! What operators state because no file can: that a history has yet to begin, and that a copied
//! signing record has all its votes. Files can only show such a statement to be false.
//!
//! - **U1** `lattice init` says that this validator has never voted under this genesis file. A log
//!   begins only when a quorum has said so. The command cannot see that a machine was wiped, so it
//!   belongs in no start script.
//! - **U2** `lattice trust` says that this record has all the validator's votes. It refuses a
//!   record that is blank, or known to lack some.
//! - **U3** `lattice reset` empties the record, and leaves the node in doubt. It deletes no
//!   history, but moves it to `set-aside-N` in the data folder. It keeps a record of a continued
//!   history if the folder holds only an earlier one.
//! - **U4** A data folder names its network and its seat, and every command refuses another's.
//!   `--adopt` says that it is this validator's, if it has lost those names, or if no handover or
//!   separate record ties the key to its seat.
//! - **U5** `lattice node --first-start`, or `LATTICE_FIRST_START=true`, says that no node has run
//!   under this genesis file. The first hold then ends as soon as every validator has answered. In
//!   a start script it would also end that of machines that are back on images from before their
//!   first votes, before a follower or an added validator is heard.

use super::claims::{self, begin_log, reset, trust};
use crate::{NodeError, has_batch_past_anchor, histories::certificates_in, record::Record};
use lattice_ordering::{Claim, SigningRecord};
use lattice_protocol::{Committee, Digest, Secret, Tenure, ValidatorId, VoteKind, era_of};
use lattice_store::{
    DataFile, Disk, Found, Journaled, Known, SigningDisk, SigningStore, StoreError,
};
use std::sync::Arc;

/// Why this validator's part in the history has begun already.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Begun {
    #[error("it was initialised before")]
    Initialised,
    #[error("its signing record holds votes")]
    Voted,
    #[error("it has had a signing record, which has since been lost, damaged, copied or reset")]
    Forgotten,
    #[error("its data folder holds heights")]
    Stored,
}

/// Why a signing record cannot have all its validator's votes.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incomplete {
    #[error("it holds no vote")]
    Blank,
    #[error("it was lost, damaged or reset, or a later vote is known")]
    RolledBack,
}

/// Whether the folder holds any batch of the history in force. It writes nothing.
pub fn has_begun_in(disk: Arc<dyn Disk>, genesis: &Committee) -> Result<bool, NodeError> {
    if genesis.anchored_view() > 0 {
        return has_batch_past_anchor(genesis, disk);
    }
    let is_height = |record: &Vec<u8>| match postcard::from_bytes(record) {
        Ok(Record::Certified(certified)) => certified.ballot.kind != VoteKind::Nullify,
        Ok(record) => matches!(record, Record::Batch(_) | Record::Snapshot(_)),
        Err(_) => true,
    };
    let journal = Journaled::read(&*disk, genesis.id())?;
    let files = [DataFile::Verdicts, DataFile::Handovers, DataFile::Note];
    Ok(journal.is_some_and(|journal| journal.records.iter().any(is_height))
        || files.into_iter().any(|file| !disk.len(file).is_ok_and(|len| len == 0)))
}

/// Whether the folder holds a certificate of this continued history, which is then one of its network's.
pub fn has_followed(disk: &dyn Disk, network: &Digest, history: &Digest) -> bool {
    let is_of_it = |record: &Vec<u8>| matches!(postcard::from_bytes(record), Ok(Record::Continued(its, _)) if its == *history);
    Journaled::read(disk, network).ok().flatten().is_some_and(|it| it.records.iter().any(is_of_it))
}

/// In a continued history every record is locked on the anchor from its start.
fn holds_votes(record: &SigningRecord, genesis: &Committee) -> bool {
    record.voted.max(record.locked_view()) > genesis.anchored_view()
}

/// [`begin_log`], unless the record shows a past. A node that was started too early leaves a blank one.
pub fn init_record(
    signing: Arc<dyn SigningDisk>,
    genesis: &Committee,
    me: ValidatorId,
) -> Result<Result<(), Begun>, NodeError> {
    if genesis.anchored_view() > 0 {
        free_if_unused(&signing, genesis, me)?;
    }
    let (_, found) = SigningStore::open(signing.clone(), genesis.history(), me)?;
    let (record, claim) = claims::decode(&found)?;
    match (claim, found) {
        _ if holds_votes(&record, genesis) => Ok(Err(Begun::Voted)),
        (Claim::Lost, Found::Nothing | Found::Record(_)) => {
            begin_log(signing, genesis.history(), me).map(Ok)
        }
        (Claim::First | Claim::Own | Claim::Trusted | Claim::Inherited, _) => {
            Ok(Err(Begun::Initialised))
        }
        _ => Ok(Err(Begun::Forgotten)),
    }
}

/// Each run of `genesis --continue` makes another history, and operators may first prepare for the wrong one.
fn free_if_unused(
    signing: &Arc<dyn SigningDisk>,
    genesis: &Committee,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let opened = SigningStore::open(signing.clone(), genesis.history(), me);
    let Err(StoreError::OtherSigner { network: other, .. }) = opened else { return Ok(()) };
    let (_, found) = SigningStore::open(signing.clone(), &other, me)?;
    let (record, claim) = claims::decode(&found)?;
    let is_unused = record == SigningRecord::default()
        && matches!(claim, Claim::First | Claim::Inherited | Claim::Lost);
    if is_unused { reset(signing.clone(), &other, me) } else { Ok(()) }
}

/// [`trust`], unless the record is known to lack votes.
pub fn trust_record(
    signing: Arc<dyn SigningDisk>,
    folder: Arc<dyn Disk>,
    genesis: &Committee,
    (me, secrets): (ValidatorId, &[Secret]),
) -> Result<Result<(), Incomplete>, NodeError> {
    let (_, found) = SigningStore::open(signing.clone(), genesis.history(), me)?;
    let (record, claim) = claims::decode(&found)?;
    // An early release kept votes in its journal, which the node adds to such a record.
    let is_partial = claim == Claim::Inherited && matches!(found, Found::Unproven(_));
    match claim {
        Claim::RolledBack => Ok(Err(Incomplete::RolledBack)),
        Claim::Lost | Claim::First if !holds_votes(&record, genesis) => Ok(Err(Incomplete::Blank)),
        _ if !is_partial && has_later_vote(folder, genesis, (me, secrets), &record) => {
            Ok(Err(Incomplete::RolledBack))
        }
        _ => trust(signing, genesis.history(), me).map(Ok),
    }
}

/// The node finds the same at its start, but may not have run since. A damaged folder shows nothing.
fn has_later_vote(
    folder: Arc<dyn Disk>,
    genesis: &Committee,
    (me, secrets): (ValidatorId, &[Secret]),
    record: &SigningRecord,
) -> bool {
    let covered = record.voted.max(record.locked_view()).max(genesis.anchored_view());
    let first_era = first_era_in_seat(folder.clone(), genesis, me, secrets).unwrap_or(0);
    let is_later = |view| view > covered && era_of(view) >= first_era;
    let certificates = certificates_in(genesis, folder).unwrap_or_default();
    certificates.iter().any(|it| is_later(it.ballot.view) && it.certificate.signers.contains(me))
}

/// When a handover gave the seat to the operator of these keys. Its earlier signatures are another's.
fn first_era_in_seat(
    folder: Arc<dyn Disk>,
    genesis: &Committee,
    me: ValidatorId,
    secrets: &[Secret],
) -> Option<u64> {
    let mut handovers = Vec::new();
    Known::read_each(genesis.clone().into(), folder, |mut handover| {
        handover.changes.retain(|change| change.validator() == Some(me));
        handovers.extend(Some(handover).filter(|it| !it.changes.is_empty()));
    });
    let tenures = Tenure::all(genesis.genesis(), me, &handovers);
    let is_held =
        |it: &Tenure| secrets.iter().any(|key| key.signing_key() == it.identity.signing_key);
    // It may have deleted the keys that it has since replaced.
    let first =
        tenures[..=tenures.iter().position(is_held)?].iter().rfind(|it| it.is_new_operator)?;
    Some(era_of(first.after?.view) + 1)
}
