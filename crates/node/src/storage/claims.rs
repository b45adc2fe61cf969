//! What a node may claim of the signing record that it finds, and what its operator may.

use crate::NodeError;
use lattice_ordering::{CertifiedBallot, Claim, SigningRecord};
use lattice_protocol::{Digest, ValidatorId};
use lattice_store::{Found, SigningDisk, SigningStore};
use std::sync::Arc;

pub fn encode(record: &SigningRecord, claim: Claim) -> Vec<u8> {
    postcard::to_stdvec(&(record, claim)).expect("a signing record is plain data")
}

pub fn decode(found: &Found) -> Result<(SigningRecord, Claim), NodeError> {
    let bytes = match found {
        Found::Nothing => return Ok(<_>::default()),
        Found::Record(bytes)
        | Found::Unproven(bytes)
        | Found::Doubtful(bytes)
        | Found::Behind(bytes) => &bytes[..],
        Found::Damage => &[],
    };
    // It was reset or lost, and that is remembered, so that no `init` or `trust` can deny it.
    if bytes.is_empty() {
        return Ok((SigningRecord::default(), Claim::RolledBack));
    }
    let (record, rest) = postcard::take_from_bytes(bytes)?;
    // Up to release 0.3.0 no claim followed.
    let saved = if rest.is_empty() { Claim::Own } else { postcard::from_bytes(rest)? };
    let claim = match (saved, found) {
        (Claim::Released, _) => Claim::RolledBack,
        (Claim::RolledBack | Claim::Strayed | Claim::BesideStrays, _) => saved,
        (_, Found::Behind(_)) => Claim::RolledBack,
        (_, Found::Record(_)) => saved,
        (_, Found::Unproven(_)) => Claim::Inherited,
        _ => Claim::Lost,
    };
    Ok((record, claim))
}

/// `None` too if the record cannot be read.
pub fn lock_in(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Option<CertifiedBallot> {
    decode(&SigningStore::open(signing, network, me).ok()?.1).ok()?.0.lock
}

/// Makes a stopped node's record count as intact, on its operator's word.
pub fn trust(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, found) = SigningStore::open(signing, network, me)?;
    Ok(store.save_for_node(encode(&decode(&found)?.0, Claim::Trusted))?)
}

/// Empties a stopped node's record, and the handovers beside it. It is then in doubt in its network,
/// and free for any other.
pub fn reset(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    SigningStore::open(signing.clone(), network, me)?.0.save_for_node(Vec::new())?;
    Ok(lattice_store::forget_kept_handovers(&*signing)?)
}

/// Lets a node begin the log without hearing from all, in a network that is known never to have had
/// one. It is in doubt as soon as anyone shows it a height.
pub fn begin_log(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, _) = SigningStore::open(signing, network, me)?;
    Ok(store.save_for_node(encode(&SigningRecord::default(), Claim::First))?)
}

/// For a key that is known never to have had a seat.
pub fn begin_record(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, found) = SigningStore::open(signing, network, me)?;
    Ok(store.save(encode(&decode(&found)?.0, Claim::Own))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_store::MemorySigningDisk;

    #[test]
    fn a_copy_stays_in_doubt_through_saves_and_restarts_until_it_is_trusted() {
        let (disk, network) = (Arc::<MemorySigningDisk>::default(), Digest::default());
        let copy = Found::Doubtful(encode(&SigningRecord { voted: 7, lock: None }, Claim::Own));
        let reopen = || SigningStore::open(disk.clone(), &network, 0).unwrap();
        let mut kept = decode(&copy).unwrap();
        for _ in 0..2 {
            reopen().0.save(encode(&kept.0, kept.1)).unwrap();
            kept = decode(&reopen().1).unwrap();
            assert_eq!((kept.0.voted, kept.1), (7, Claim::Lost));
        }
        trust(disk.clone(), &network, 0).unwrap();
        assert_eq!(decode(&reopen().1).unwrap().1, Claim::Trusted);
    }
}
