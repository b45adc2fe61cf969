//! What a node may claim of the signing record that it finds, and what its operator may.

use crate::NodeError;
use lattice_ordering::{Claim, SigningRecord};
use lattice_protocol::{Digest, ValidatorId};
use lattice_store::{Found, SigningDisk, SigningStore};
use std::sync::Arc;

pub fn encode(record: &SigningRecord, claim: Claim, life: u32) -> Vec<u8> {
    postcard::to_stdvec(&(record, claim, life)).expect("a signing record is plain data")
}

fn read(found: &Found) -> Result<(SigningRecord, Claim, u32), NodeError> {
    let (Found::Record(bytes) | Found::Unproven(bytes) | Found::Doubtful(bytes)) = found else {
        return Ok(<_>::default());
    };
    let (record, rest) = postcard::take_from_bytes(bytes)?;
    // Up to release 0.3.0 nothing followed.
    let (claim, rest) =
        if rest.is_empty() { (Claim::Own, rest) } else { postcard::take_from_bytes(rest)? };
    Ok((record, claim, if rest.is_empty() { 0 } else { postcard::from_bytes(rest)? }))
}

pub fn decode(found: &Found) -> Result<(SigningRecord, Claim), NodeError> {
    let (record, saved, _) = read(found)?;
    let claim = match found {
        Found::Record(_) => saved,
        Found::Unproven(_) => Claim::Inherited,
        _ => Claim::Lost,
    };
    Ok((record, claim))
}

pub fn life(found: &Found) -> Result<u32, NodeError> {
    Ok(read(found)?.2)
}

/// Makes a stopped node's record count as intact, on its operator's word.
pub fn trust(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, found) = SigningStore::open(signing, network, me)?;
    let (record, _, life) = read(&found)?;
    Ok(store.save_for_node(encode(&record, Claim::Trusted, life))?)
}

/// Empties a stopped node's record, and lets it begin the log without hearing from all. It is in
/// doubt again as soon as anyone shows it a height.
pub fn begin_log(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, _) = SigningStore::open(signing, network, me)?;
    Ok(store.save_for_node(encode(&SigningRecord::default(), Claim::First, 0))?)
}

/// The same, and the node then learns nothing from peers that are still in the history that it had.
pub fn reset(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, found) = SigningStore::open(signing, network, me)?;
    let (_, claim, life) = read(&found)?;
    let is_repeated = claim == Claim::First && life > 0;
    let life = if is_repeated { life } else { life.saturating_add(1) };
    Ok(store.save_for_node(encode(&SigningRecord::default(), Claim::First, life))?)
}

/// For a key that is known never to have had a seat.
pub fn begin_record(
    signing: Arc<dyn SigningDisk>,
    network: &Digest,
    me: ValidatorId,
) -> Result<(), NodeError> {
    let (mut store, found) = SigningStore::open(signing, network, me)?;
    let (record, _, life) = read(&found)?;
    Ok(store.save(encode(&record, Claim::Own, life))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_store::MemorySigningDisk;

    #[test]
    fn a_copy_stays_in_doubt_through_saves_and_restarts_until_it_is_trusted() {
        let (disk, network) = (Arc::<MemorySigningDisk>::default(), Digest::default());
        let copy = Found::Doubtful(encode(&SigningRecord { voted: 7, lock: None }, Claim::Own, 0));
        let reopen = || SigningStore::open(disk.clone(), &network, 0).unwrap();
        let mut kept = decode(&copy).unwrap();
        for _ in 0..2 {
            reopen().0.save(encode(&kept.0, kept.1, 0)).unwrap();
            kept = decode(&reopen().1).unwrap();
            assert_eq!((kept.0.voted, kept.1), (7, Claim::Lost));
        }
        trust(disk.clone(), &network, 0).unwrap();
        assert_eq!(decode(&reopen().1).unwrap().1, Claim::Trusted);
    }
}
