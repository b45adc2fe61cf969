//! Every verdict, with the Merkle tree that proves it. The newest are in memory until a flush;
//! the journal is what makes those durable.

use crate::{
    DataFile, Disk, StoreError,
    flushed::{Flushed, Row},
};
use lattice_protocol::{
    Digest, Verdict,
    merkle::{self, Frontier, Subtree},
};
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;

/// [`Archive::append`] flushes by itself beyond this much, which bounds the memory in use.
const UNFLUSHED_LIMIT_BYTES: usize = 8 << 20;

/// Clones share one archive. Readers and the writer wait for each other only to copy pointers.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    flushed: Flushed,
    tail: RwLock<Tail>,
    /// Held through a flush, so that two cannot drain the same rows.
    flushing: Mutex<()>,
}

struct Tail {
    frontier: Frontier,
    unflushed: Vec<Arc<Row>>,
}

impl Tail {
    fn row(&self, sequence: u64) -> Option<Arc<Row>> {
        let index = sequence.checked_sub(self.unflushed.first()?.sequence)?;
        self.unflushed.get(index as usize).cloned()
    }
}

/// The verdict with which a subtree is stored: the one that completes it.
fn last_leaf(subtree: Subtree) -> u64 {
    ((subtree.index + 1) << subtree.level) - 1
}

impl Archive {
    pub(crate) fn create(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        Self::over(Flushed::create(disk)?)
    }

    pub(crate) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        Self::over(Flushed::open(disk)?)
    }

    fn over(flushed: Flushed) -> Result<Self, StoreError> {
        let frontier =
            Frontier::load(flushed.index.len()?, |at| flushed.hash(last_leaf(at), at.level))?;
        let tail = RwLock::new(Tail { frontier, unflushed: Vec::new() });
        Ok(Self(Arc::new(Shared { flushed, tail, flushing: Mutex::new(()) })))
    }

    pub fn len(&self) -> u64 {
        self.0.tail.read().frontier.size()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn frontier(&self) -> Frontier {
        self.0.tail.read().frontier.clone()
    }

    /// Adds final verdicts in order, skipping those it has. They are durable after a flush.
    pub fn append(&self, verdicts: &[Verdict]) -> Result<(), StoreError> {
        if verdicts.is_empty() {
            return Ok(());
        }
        for verdict in verdicts.iter().filter(|verdict| verdict.sequence >= self.len()) {
            let Verdict { sequence, shard, slot, .. } = *verdict;
            let encoded = postcard::to_stdvec(verdict).expect("a verdict always encodes");
            let (leaf, mut hashes) = (verdict.leaf(), Vec::new());
            let mut tail = self.0.tail.write();
            if sequence != tail.frontier.size() {
                return Err(StoreError::Gap { offered: sequence, held: tail.frontier.size() });
            }
            tail.frontier.push(leaf, |_, hash| hashes.push(hash));
            let encoded = encoded.into();
            tail.unflushed.push(Arc::new(Row { sequence, shard, slot, encoded, hashes }));
        }
        let held: usize = self.0.tail.read().unflushed.iter().map(|row| row.memory_bytes()).sum();
        if held > UNFLUSHED_LIMIT_BYTES { self.flush() } else { Ok(()) }
    }

    /// Makes every appended verdict durable.
    pub fn flush(&self) -> Result<(), StoreError> {
        let _flushing = self.0.flushing.lock();
        let rows = self.0.tail.read().unflushed.clone();
        if !rows.is_empty() {
            self.0.flushed.write(&rows)?;
            self.0.tail.write().unflushed.drain(..rows.len());
        }
        Ok(())
    }

    pub fn get(&self, sequence: u64) -> Result<Option<Verdict>, StoreError> {
        Ok(self.page(sequence, 1, 0)?.pop())
    }

    pub fn find(&self, shard: u16, slot: u32) -> Result<Option<Verdict>, StoreError> {
        let unflushed = {
            let tail = self.0.tail.read();
            let row = tail.unflushed.iter().find(|row| (row.shard, row.slot) == (shard, slot));
            row.map(|row| row.sequence)
        };
        let sequence = match unflushed {
            None => self.0.flushed.index.sequence_of(shard, slot)?,
            found => found,
        };
        let Some(sequence) = sequence else { return Ok(None) };
        match self.get(sequence)? {
            Some(verdict) if (verdict.shard, verdict.slot) == (shard, slot) => Ok(Some(verdict)),
            _ => {
                let detail = format!("the entry for shard {shard}, slot {slot} is wrong");
                Err(StoreError::corrupt(DataFile::Index, detail))
            }
        }
    }

    /// Up to `limit` verdicts from sequence `from`, whose binary encodings together fit in
    /// `max_bytes`. The first is given whatever its size, so that a reader always gets on.
    pub fn page(
        &self,
        from: u64,
        limit: usize,
        max_bytes: usize,
    ) -> Result<Vec<Verdict>, StoreError> {
        let (mut verdicts, mut bytes) = (Vec::new(), 0);
        for sequence in (from..self.len()).take(limit) {
            let (verdict, size) = self.read(sequence)?;
            bytes += size;
            if bytes > max_bytes && !verdicts.is_empty() {
                break;
            }
            verdicts.push(verdict);
        }
        Ok(verdicts)
    }

    /// The audit path of a verdict in the tree of the first `tree_size`.
    pub fn path(&self, sequence: u64, tree_size: u64) -> Result<Vec<Digest>, StoreError> {
        let held = self.len();
        if sequence >= tree_size || tree_size > held {
            return Err(StoreError::OutOfRange { sequence, tree_size, held });
        }
        merkle::path(sequence, tree_size, |subtree| self.hash(subtree))
    }

    /// Rows leave memory only once they are flushed, so readers look here first.
    fn unflushed(&self, sequence: u64) -> Option<Arc<Row>> {
        self.0.tail.read().row(sequence)
    }

    fn hash(&self, subtree: Subtree) -> Result<Digest, StoreError> {
        match self.unflushed(last_leaf(subtree)) {
            Some(row) => Ok(row.hashes[usize::from(subtree.level)]),
            None => self.0.flushed.hash(last_leaf(subtree), subtree.level),
        }
    }

    /// A verdict that matches its leaf, and the size of its encoding.
    fn read(&self, sequence: u64) -> Result<(Verdict, usize), StoreError> {
        let encoded = match self.unflushed(sequence) {
            Some(row) => row.encoded.to_vec(),
            None => self.0.flushed.encoded(sequence)?,
        };
        let leaf = self.hash(Subtree { level: 0, index: sequence })?;
        match postcard::from_bytes::<Verdict>(&encoded) {
            Ok(verdict) if verdict.leaf() == leaf => Ok((verdict, encoded.len())),
            _ => {
                let detail = format!("verdict {sequence} does not match its hash");
                Err(StoreError::corrupt(DataFile::Verdicts, detail))
            }
        }
    }
}
