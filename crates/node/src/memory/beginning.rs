//! The operator's word that a history has yet to begin, which no file can give: a network whose
//! machines have all been wiped looks like a new one. Files can only show that the word is false.

use super::claims::{self, begin_log};
use crate::{NodeError, record::Record};
use lattice_ordering::{Claim, SigningRecord};
use lattice_protocol::{Committee, ValidatorId, VoteKind};
use lattice_store::{DataFile, Disk, Found, Journaled, SigningDisk, SigningStore};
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

/// It writes nothing.
pub fn has_begun_in(disk: &dyn Disk, genesis: &Committee) -> Result<bool, NodeError> {
    let is_height = |record: &Vec<u8>| match postcard::from_bytes(record) {
        Ok(Record::Quorum(quorum)) => quorum.ballot.kind != VoteKind::Nullify,
        Ok(Record::Marks(_)) => false,
        _ => true,
    };
    let journal = Journaled::read(disk, genesis.id())?;
    let files = [DataFile::Verdicts, DataFile::Handovers, DataFile::Note];
    Ok(journal.is_some_and(|journal| journal.records.iter().any(is_height))
        || files.into_iter().any(|file| !disk.len(file).is_ok_and(|len| len == 0)))
}

/// Like [`begin_log`], unless the record shows a past. A node that was started too early leaves a blank one.
pub fn init_record(
    signing: Arc<dyn SigningDisk>,
    genesis: &Committee,
    me: ValidatorId,
) -> Result<Result<(), Begun>, NodeError> {
    let (_, found) = SigningStore::open(signing.clone(), genesis.history(), me)?;
    let (record, claim) = claims::decode(&found)?;
    Ok(Err(match (claim, found) {
        _ if record != SigningRecord::default() => Begun::Voted,
        (Claim::Lost, Found::Nothing | Found::Record(_)) => {
            return begin_log(signing, genesis.history(), me).map(Ok);
        }
        (Claim::First | Claim::Own | Claim::Trusted, _) => Begun::Initialised,
        _ => Begun::Forgotten,
    }))
}
