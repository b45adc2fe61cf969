//! What goes to the journal, and what comes back from it.

use super::Node;
use crate::{NodeError, chain::Chain, record::Record};
use lattice_ordering::{Batch, BlobWrite, Quorum};
use lattice_protocol::Entry;
use tokio::time::Instant;

/// Nodes restart their journals at different heights after a snapshot, so that no height finds
/// many of them busy with it.
const STAGGER_HEIGHTS: u16 = 16;

#[derive(Default)]
pub struct Recovered {
    pub quorums: Vec<Quorum>,
    pub engine_writes: Vec<BlobWrite>,
    pub signed: Vec<Entry>,
}

/// Puts the snapshot and the batches into `chain`, and returns the rest.
pub fn recover(
    records: Vec<Vec<u8>>,
    chain: &mut Chain,
    now: Instant,
) -> Result<Recovered, NodeError> {
    let mut recovered = Recovered::default();
    for record in records {
        match postcard::from_bytes(&record)? {
            Record::Snapshot(snapshot) => chain.install(snapshot, now)?,
            Record::Batch(batch) => _ = chain.hold(batch, now),
            Record::Quorum(quorum) => recovered.quorums.push(quorum),
            Record::Engine(writes) => recovered.engine_writes.extend(writes),
            Record::Signed(entry) => recovered.signed.push(entry),
        }
    }
    Ok(recovered)
}

impl Node {
    /// A batch is journaled as it is taken, so the sync before any vote on it covers it. Its
    /// verdicts follow from the journal alone: that is what makes them durable (P2).
    pub(super) fn hold(&mut self, batch: Batch, now: Instant) {
        if self.chain.hold(batch.clone(), now) {
            self.journal.append(&Record::Batch(batch).encode());
            self.may_advance = true;
        }
    }

    /// Must come between signing anything and sending it. It blocks the loop, which has nothing
    /// to do meanwhile that matters more than the message that waits.
    pub(super) fn sync(&mut self) -> Result<(), NodeError> {
        let writes = self.engine.take_writes();
        if !writes.is_empty() {
            self.journal.append(&Record::Engine(writes).encode());
        }
        let started = Instant::now();
        self.journal.sync()?;
        self.stats.syncs += 1;
        self.stats.sync_us += started.elapsed().as_micros() as u64;
        Ok(())
    }

    /// Prunes: starts a new journal at the latest snapshot.
    pub(super) fn restart_journal_if_due(&mut self) -> Result<(), NodeError> {
        let height = self.chain.snapshot_height();
        let due = height + u64::from(self.me % STAGGER_HEIGHTS);
        if height == self.journal_height || self.chain.settled().header.height < due {
            return Ok(());
        }
        self.restart_journal()
    }

    pub(super) fn restart_journal(&mut self) -> Result<(), NodeError> {
        self.archive.flush()?;
        let records = (self.chain.snapshots().take(1).cloned().map(Record::Snapshot))
            .chain(self.chain.batches_since_snapshot().cloned().map(Record::Batch))
            .chain(self.overlay.proofs().cloned().map(Record::Quorum))
            .chain(self.outbox.own().copied().map(Record::Signed))
            .chain([Record::Engine(self.engine.take_all_writes())]);
        self.journal.restart(&records.map(|record| record.encode()).collect::<Vec<_>>())?;
        self.journal_height = self.chain.snapshot_height();
        Ok(())
    }
}
