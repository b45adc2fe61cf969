//! The verdicts that a stopped node's journal gives.

use crate::{
    NodeError,
    chain::{Chain, Lineage, State},
    histories::certificates_in,
    record::Record,
};
use lattice_protocol::{Committee, Verdict, VoteKind};
use lattice_store::{Disk, Journaled};
use std::sync::Arc;
use tokio::time::Instant;

/// The final ones since the journal's snapshot. It executes their batches, as a release does that takes
/// the folder over, but writes nothing.
pub fn verdicts_in_journal(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
) -> Result<Vec<Verdict>, NodeError> {
    let now = Instant::now();
    let (mut chain, mut verdicts) = (Chain::new(State::genesis(genesis, now)), Vec::new());
    for bytes in Journaled::read(&*disk, genesis.id())?.map(|it| it.records).unwrap_or_default() {
        match postcard::from_bytes(&bytes)? {
            Record::Snapshot(snapshot) => chain.install(snapshot, now)?,
            Record::Batch(batch) => _ = chain.hold(batch, now),
            _ => {}
        }
    }
    let certificates = certificates_in(genesis, disk)?;
    for certified in certificates.iter().filter(|it| it.ballot.kind == VoteKind::Finalize) {
        let Lineage::Whole(way) = chain.lineage(certified.ballot.header) else { continue };
        for digest in &way {
            let state = chain.execute_certified(digest)?;
            verdicts.extend_from_slice(&state.effects.verdicts);
            chain.settle(state);
        }
    }
    Ok(verdicts)
}
