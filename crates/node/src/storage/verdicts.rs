//! The journal's copy of each executed batch's verdicts.
//!
//! The batches alone would give them again, but only by this protocol's rules. With the copy, a later
//! release can read every verdict of a folder and need not keep those rules.

use super::Storage;
use crate::{
    NodeError,
    chain::{Chain, State, is_retired},
    histories::certificates_in,
    record::Record,
};
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Committee, Digest, Header, Verdict, VoteKind};
use lattice_store::{Archive, Disk, Journaled};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::Instant;

/// The batch may never have become final.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchVerdicts {
    batch: Digest,
    view: u64,
    verdicts: Arc<[Verdict]>,
}

/// Those that the journal holds.
#[derive(Default)]
pub struct JournaledVerdicts {
    by_batch: BTreeMap<Digest, BatchVerdicts>,
    /// The lowest view of those that are not synced.
    pub(super) unsynced_view: Option<u64>,
}

impl JournaledVerdicts {
    pub(super) fn recall(&mut self, journaled: BatchVerdicts) {
        self.by_batch.insert(journaled.batch, journaled);
    }

    /// Those that a finalization among the `certificates` makes final after the settled state, each batch's
    /// only if they lead to its header's root.
    fn proved(&self, chain: &Chain, certificates: &[CertifiedBallot]) -> Vec<Verdict> {
        let (mut last, mut tree) = (chain.settled().digest, chain.settled().verdicts().clone());
        let mut proved = Vec::new();
        // In the journal's order, so that a rival's that came later cannot replace what was served.
        for certified in certificates.iter().filter(|it| it.ballot.kind == VoteKind::Finalize) {
            for (digest, header) in way(chain, last, certified.ballot.header) {
                let verdicts = self.by_batch.get(&digest).map_or(&[][..], |it| &it.verdicts);
                verdicts.iter().for_each(|verdict| tree.push(verdict.leaf(), |_, _| {}));
                if tree.root() != header.verdict_root {
                    return proved;
                }
                proved.extend_from_slice(verdicts);
                last = digest;
            }
        }
        proved
    }
}

/// The final ones since the journal's snapshot. It converts that snapshot, as a release does that takes
/// the folder over, but executes no batch and writes nothing.
pub fn verdicts_in_journal(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
) -> Result<Vec<Verdict>, NodeError> {
    let now = Instant::now();
    let (mut chain, mut verdicts) =
        (Chain::new(State::genesis(genesis, now)), JournaledVerdicts::default());
    for bytes in Journaled::read(&*disk, genesis.id())?.map(|it| it.records).unwrap_or_default() {
        match postcard::from_bytes(&bytes)? {
            Record::Snapshot(snapshot) => chain.install(snapshot, now)?,
            Record::Batch(batch) => _ = chain.hold(batch, now),
            Record::Verdicts(journaled) => verdicts.recall(journaled),
            _ => {}
        }
    }
    Ok(verdicts.proved(&chain, &certificates_in(genesis, disk)?))
}

/// The batches after `from` up to `to`, oldest first. Empty unless all are held.
fn way(chain: &Chain, from: Digest, mut to: Digest) -> Vec<(Digest, Header)> {
    let mut way = Vec::new();
    while to != from {
        let Some(batch) = chain.batch(&to) else { return Vec::new() };
        way.push((to, batch.header));
        to = batch.header.parent;
    }
    way.reverse();
    way
}

impl Storage {
    /// Call it once a batch is executed. No finalize vote for it leaves, and no client sees its verdicts,
    /// before they are synced. Mostly they share the sync before its notarize vote.
    pub fn keep_verdicts(&mut self, state: &State) {
        let (batch, view, verdicts) =
            (state.digest, state.header.view, &state.effects.verdicts[..]);
        if !verdicts.is_empty() && !self.verdicts.by_batch.contains_key(&batch) {
            let journaled = BatchVerdicts { batch, view, verdicts: verdicts.into() };
            self.append(&Record::Verdicts(journaled.clone()));
            self.verdicts.recall(journaled);
            self.verdicts.unsynced_view =
                self.verdicts.unsynced_view.into_iter().chain([view]).min();
        }
    }

    /// For a new journal, which begins with a snapshot of this view.
    pub fn verdicts_after(&mut self, view: u64) -> Vec<Record> {
        self.verdicts.by_batch.retain(|_, it| it.view > view);
        self.verdicts.by_batch.values().cloned().map(Record::Verdicts).collect()
    }

    /// Gives the archive the final verdicts of batches that this release cannot execute.
    pub fn archive_retired_verdicts(
        &self,
        (chain, certificates): (&Chain, &[CertifiedBallot]),
        archive: &Archive,
    ) -> Result<(), NodeError> {
        if chain.batches_since_snapshot().any(|batch| is_retired(&batch.header)) {
            archive.append(&self.verdicts.proved(chain, certificates))?;
            archive.flush()?;
        }
        Ok(())
    }
}
