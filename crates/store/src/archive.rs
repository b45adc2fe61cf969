//! Every verdict, with the Merkle tree that proves it. The newest are in memory until a flush;
//! the journal is what makes those durable.

mod cutting;
mod damage;
mod flushed;
mod foreign;
mod holes;
mod index;
mod packing;
mod proved_page;
mod receipts;
mod remnant;
mod repair;
mod salvage;
mod scrub;
mod spare;
mod ties;
mod tree;
mod unlisted;
mod verdicts;
mod vouchers;

pub use flushed::Latest;
pub use holes::Page;
pub use proved_page::{ProvedLeaf, ProvedPage};
pub use remnant::Remnant;
pub use repair::Lack;

use crate::{BlockFolder, DataFile, Disk, Note, Space, StoreError};
use flushed::{Flushed, Row};
use holes::Hole;
use lattice_protocol::{
    Digest, Report, Verdict,
    merkle::{self, Frontier, Subtree},
};
use parking_lot::{Mutex, RwLock};
use std::{ops::Range, sync::Arc};
use tree::last_leaf;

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
    blocks: Arc<BlockFolder>,
}

struct Tail {
    frontier: Frontier,
    unflushed: Vec<Arc<Row>>,
}

impl Tail {
    fn flushed(&self) -> u64 {
        self.frontier.size() - self.unflushed.len() as u64
    }

    fn of_shard(&self, shard: u16, among: &Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        let [start, end] =
            [among.start, among.end].map(|at| at.saturating_sub(self.flushed()) as usize);
        let listings = self.unflushed.iter().take(end).skip(start).map(|row| &row.listing);
        listings.filter(move |listing| listing.key.0 == shard).map(|listing| listing.sequence)
    }

    fn row(&self, sequence: u64) -> Option<Arc<Row>> {
        let index = sequence.checked_sub(self.unflushed.first()?.listing.sequence)?;
        self.unflushed.get(index as usize).cloned()
    }
}

impl Archive {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let blocks = Arc::new(BlockFolder::open(disk.clone()).map_err(StoreError::Blocks)?);
        let flushed = Flushed::open(disk)?;
        let tail = RwLock::new(Tail { frontier: flushed.frontier(), unflushed: Vec::new() });
        Ok(Self(Arc::new(Shared { flushed, tail, flushing: Mutex::new(()), blocks })))
    }

    /// Call it before appending, with the tree that the journal says was flushed. Whatever of it
    /// is missing counts as damage. It repairs all that it can without peers.
    pub fn resume(&self, promised: &Frontier) -> Result<(), StoreError> {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.resume(promised)?;
        self.0.tail.write().frontier = self.0.flushed.frontier();
        Ok(())
    }

    /// The same if the archive's later verdicts are known to be another history's.
    pub fn resume_only(&self, promised: &Frontier) -> Result<(), StoreError> {
        let flushing = self.0.flushing.lock();
        self.0.flushed.disown(promised)?;
        drop(flushing);
        self.resume(promised)
    }

    /// What is known to be damaged now, or is still to be checked after damage.
    pub fn damage(&self) -> Option<String> {
        self.0.flushed.damage.describe().or_else(|| self.0.flushed.describe_unchecked())
    }

    /// How often damage has been found since the opening.
    pub fn damage_found(&self) -> u64 {
        self.0.flushed.damage.found() + self.0.blocks.damage_found()
    }

    /// Reads a few verdicts from `from` as a client would, to find damage before one does. Returns
    /// where to go on.
    pub fn scrub(&self, from: u64) -> u64 {
        self.0.flushed.scrub(from)
    }

    /// Whether [`Self::repair`] has anything to do.
    pub fn needs_repair(&self) -> bool {
        let flushed = &self.0.flushed;
        let is_unindexed = flushed.checkpoint.lock().first_unindexed().is_some();
        self.damage().is_some() || is_unindexed || flushed.index.read().is_condemned()
    }

    /// Does a step of repair from the other files, and says what only a peer can supply.
    pub fn repair(&self) -> Result<Option<Lack>, StoreError> {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.repair()
    }

    /// Puts back verdicts that are proved to be in the tree of a [`Lack`].
    pub fn restore(&self, page: Page) -> Result<(), StoreError> {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.keep_proved(page.before.subtrees().chain(page.hashes_onward()))?;
        self.0.flushed.restore(page.before, &page.verdicts)
    }

    /// Before [`Self::skip_to`]: hashes of that tree which prove the verdicts so far. Else those would
    /// have no proofs until the next is fetched, which may be lost.
    pub fn keep_hashes(&self, hashes: &[(Subtree, Digest)]) {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.checkpoint.lock().spare.extend(hashes.iter().copied());
    }

    /// Goes on from `tree`, which the caller knows to continue this one. The verdicts between are
    /// [`StoreError::Missing`] until they are filled in.
    pub fn skip_to(&self, tree: &Frontier) -> Result<(), StoreError> {
        if tree.size() > self.len() {
            let _flushing = self.0.flushing.lock();
            let (rows, frontier) = self.to_flush();
            self.0.flushed.skip_to((&rows, frontier), tree)?;
            *self.0.tail.write() = Tail { frontier: tree.clone(), unflushed: Vec::new() };
        }
        Ok(())
    }

    /// The latest run of verdicts that were skipped. Until it has begun to fill it hides the proofs
    /// of all before it, so nodes that filled an older one first could wait for each other.
    pub fn newest_hole(&self) -> Option<Lack> {
        self.0.flushed.checkpoint.lock().holes.last().map(Hole::lack)
    }

    /// How many verdicts were skipped, and are not yet filled in.
    pub fn missing(&self) -> u64 {
        let checkpoint = self.0.flushed.checkpoint.lock();
        checkpoint.holes.iter().map(Hole::sequences).map(|hole| hole.end - hole.start).sum()
    }

    /// Durably adds pages that follow each other from the start of [`Self::newest_hole`].
    pub fn fill(&self, pages: Vec<Page>) -> Result<(), StoreError> {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.fill(pages)
    }

    /// Where this node notes how long log time stood still. Its loss does no harm.
    pub fn pauses(&self) -> Note {
        Note(self.0.flushed.tree.0.clone(), DataFile::Pauses)
    }

    /// The bytes that blocks name, as far as this node holds them.
    pub fn blocks(&self) -> &Arc<BlockFolder> {
        &self.0.blocks
    }

    /// The size of the data folder, without [`Self::blocks`].
    pub fn disk_bytes(&self) -> Result<u64, StoreError> {
        let disk = &self.0.flushed.tree.0;
        DataFile::ALL.iter().map(|&file| disk.len(file).map_err(StoreError::io(file))).sum()
    }

    /// Of the file system that holds the data folder.
    pub fn disk_space(&self) -> Option<Space> {
        self.0.flushed.tree.0.space()
    }

    /// Of the one that holds the signing record, if the data folder was told of it.
    pub fn record_space(&self) -> Option<Space> {
        self.0.flushed.tree.0.record_space()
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
        self.append_with(verdicts, None)
    }

    /// The same, with the `reports` that counted on their blocks and that they do not list, if
    /// those are known.
    pub fn append_with(
        &self,
        verdicts: &[Verdict],
        reports: Option<&[Report]>,
    ) -> Result<(), StoreError> {
        if verdicts.is_empty() {
            return Ok(());
        }
        for verdict in verdicts.iter().filter(|verdict| verdict.sequence >= self.len()) {
            let mut frontier = self.frontier();
            if verdict.sequence != frontier.size() {
                return Err(StoreError::Gap { offered: verdict.sequence, held: frontier.size() });
            }
            let receipts = reports.map(|reports| {
                let own = reports.iter().filter(|report| report.block == verdict.block());
                own.map(|report| receipts::receipt(verdict, report)).collect()
            });
            let row = Arc::new(Row { receipts, ..Row::new(verdict, &mut frontier) });
            let mut tail = self.0.tail.write();
            tail.frontier = frontier;
            tail.unflushed.push(row);
        }
        let held: usize = self.0.tail.read().unflushed.iter().map(|row| row.memory_bytes()).sum();
        if held > UNFLUSHED_LIMIT_BYTES { self.flush() } else { Ok(()) }
    }

    /// Makes every appended verdict durable.
    pub fn flush(&self) -> Result<(), StoreError> {
        let _flushing = self.0.flushing.lock();
        let (rows, frontier) = self.to_flush();
        if !rows.is_empty() {
            self.0.flushed.write(&rows, frontier)?;
            self.0.tail.write().unflushed.drain(..rows.len());
        }
        Ok(())
    }

    fn to_flush(&self) -> (Vec<Arc<Row>>, Frontier) {
        let tail = self.0.tail.read();
        (tail.unflushed.clone(), tail.frontier.clone())
    }

    /// How many verdicts are durable, or skipped.
    pub fn flushed_len(&self) -> u64 {
        self.0.flushed.len()
    }

    /// For writes whose syncs the caller cannot wait for.
    pub fn in_background(&self, job: impl FnOnce(&Self) + Send + 'static) {
        let archive = self.clone();
        self.0.flushed.tree.0.in_background(Box::new(move || job(&archive)));
    }

    pub fn get(&self, sequence: u64) -> Result<Option<Verdict>, StoreError> {
        Ok(self.page(sequence, 1, 0)?.pop())
    }

    /// `None` only if no hole could hide it.
    pub fn find(&self, shard: u16, slot: u32) -> Result<Option<Verdict>, StoreError> {
        // Before the look-up, which the filling of the last hole could otherwise overtake.
        let is_whole = self.missing() == 0;
        let unflushed = {
            let tail = self.0.tail.read();
            let row = tail.unflushed.iter().find(|row| row.listing.key == (shard, slot));
            row.map(|row| row.listing.sequence)
        };
        match unflushed {
            Some(sequence) => self.get(sequence),
            None => match self.0.flushed.find((shard, slot))? {
                None if !is_whole => Err(StoreError::Missing),
                found => Ok(found),
            },
        }
    }

    /// The first of `sequences` whose verdict is on a block of `shard`. It passes over no hole.
    pub fn next_of_shard(
        &self,
        shard: u16,
        sequences: Range<u64>,
    ) -> Result<Option<u64>, StoreError> {
        let (flushed, unflushed) = {
            let tail = self.0.tail.read();
            (tail.flushed(), tail.of_shard(shard, &sequences).next())
        };
        let older = sequences.start..sequences.end.min(flushed);
        Ok(self.0.flushed.next_of_shard(shard, older)?.or(unflushed))
    }

    /// The last `most` of `sequences` whose verdicts are on blocks of `shard`. It passes over no hole.
    pub fn latest_of_shard(
        &self,
        shard: u16,
        sequences: Range<u64>,
        most: usize,
    ) -> Result<Latest, StoreError> {
        let (flushed, newer) = {
            let tail = self.0.tail.read();
            (tail.flushed(), Vec::from_iter(tail.of_shard(shard, &sequences).rev().take(most)))
        };
        let older = sequences.start..sequences.end.min(flushed);
        let older = self.0.flushed.latest_of_shard(shard, older, most - newer.len())?;
        Ok(Latest { sequences: [newer, older.sequences].concat(), ..older })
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

    /// The audit path of a verdict in the tree of the first `tree_size`. Its hashes are not checked.
    pub fn path(&self, sequence: u64, tree_size: u64) -> Result<Vec<Digest>, StoreError> {
        let held = self.len();
        if sequence >= tree_size || tree_size > held {
            return Err(StoreError::OutOfRange { sequence, tree_size, held });
        }
        merkle::path(sequence, tree_size, |subtree| self.hash(subtree))
    }

    /// The tree of the first `size` verdicts, of which the archive has at least that many.
    pub fn frontier_at(&self, size: u64) -> Result<Frontier, StoreError> {
        let frontier = self.frontier();
        match frontier.size() {
            held if size > held => {
                Err(StoreError::OutOfRange { sequence: 0, tree_size: size, held })
            }
            held if size == held => Ok(frontier),
            _ => Frontier::load(size, |subtree| self.tied_hash(subtree)),
        }
    }

    /// Whether it is known to have another hash than `tree` for any of that one's peaks.
    pub fn contradicts(&self, tree: &Frontier) -> bool {
        let mut comparable = tree.subtrees().filter(|&(at, _)| last_leaf(at) < self.len());
        comparable.any(|(at, hash)| self.tied_hash(at).is_ok_and(|own| own != hash))
    }

    /// Rows leave memory only once they are flushed, so readers look here first.
    fn unflushed(&self, sequence: u64) -> Option<Arc<Row>> {
        self.0.tail.read().row(sequence)
    }

    fn hash(&self, subtree: Subtree) -> Result<Digest, StoreError> {
        match self.unflushed(last_leaf(subtree)) {
            Some(row) => Ok(row.listing.hashes[usize::from(subtree.level)]),
            None => self.0.flushed.hash(subtree),
        }
    }

    fn tied_hash(&self, subtree: Subtree) -> Result<Digest, StoreError> {
        match self.unflushed(last_leaf(subtree)) {
            Some(_) => self.hash(subtree),
            None => self.0.flushed.tied_hash(subtree),
        }
    }

    /// A verdict whose leaf is tied, and the size of its encoding.
    fn read(&self, sequence: u64) -> Result<(Verdict, usize), StoreError> {
        let Some(row) = self.unflushed(sequence) else { return self.0.flushed.read(sequence) };
        Ok((row.verdict(), row.encoded.len()))
    }
}
