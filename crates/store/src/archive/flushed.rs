//! The archive's durable part. A flush syncs the verdicts, then their listings, and then commits
//! the index. Whatever lies beyond its checkpoint is a torn flush, and is written over.

use super::{
    damage::{Damage, Part},
    index::{Checkpoint, Index},
    packing::{pack, unpack},
    receipts::Receipt,
    ties::Tied,
    tree::{Listing, ShardSlot, Tree, last_leaf},
    verdicts::{Verdicts, next_page},
};
use crate::{Disk, StoreError};
use lattice_protocol::{
    Digest, Verdict,
    merkle::{Frontier, Subtree},
};
use parking_lot::{Mutex, RwLock};
use std::{ops::Range, sync::Arc};

/// A verdict as it waits to be written, not yet in its place.
pub struct Row {
    pub listing: Listing,
    pub encoded: Box<[u8]>,
    /// `None` if the verdict came without them.
    pub receipts: Option<Box<[Receipt]>>,
}

impl Row {
    /// Adds the verdict to `frontier`.
    pub fn new(verdict: &Verdict, frontier: &mut Frontier) -> Self {
        let encoded = pack(verdict);
        let listing = Listing::new(verdict, 0..encoded.len() as u64, frontier);
        Self { listing, encoded: encoded.into(), receipts: None }
    }

    pub fn verdict(&self) -> Verdict {
        unpack(&self.encoded).expect("it was packed here").0
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.encoded.len()
            + self.receipts.as_deref().map_or(0, size_of_val)
            + self.listing.hashes.capacity() * size_of::<Digest>()
    }
}

/// A shard's last verdicts.
#[derive(Debug, PartialEq, Eq)]
pub struct Latest {
    /// Newest first.
    pub sequences: Vec<u64>,
    /// False if there may be older ones that belong here, and cannot be found yet.
    pub is_complete: bool,
}

/// Any thread may read it, and one at a time may write.
pub struct Flushed {
    pub(super) verdicts: Verdicts,
    pub(super) tree: Tree,
    /// Locked for writing only to be replaced.
    pub(super) index: RwLock<Index>,
    pub(super) checkpoint: Mutex<Checkpoint>,
    pub(super) damage: Damage,
    /// Listings that could not be rebuilt, because their verdicts are damaged too.
    pub(super) beyond_rebuilding: Mutex<Range<u64>>,
    /// Runs of verdicts that were put back in their places since the opening.
    pub(super) mended: Mutex<Vec<Range<u64>>>,
    pub(super) tied: Tied,
    /// The folder was written before there was a tree file.
    pub(super) is_new_to_tree: bool,
}

impl Flushed {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let (verdicts, tree, damage) =
            (Verdicts(disk.clone()), Tree(disk.clone()), Damage::default());
        let is_new_to_tree = Index::is_unsealed(&*disk);
        let (index, mut checkpoint) = match Index::open(disk.clone()) {
            Err(StoreError::Corrupt { .. }) => {
                if !is_new_to_tree && verdicts.len()? > 0 {
                    damage.note(Part::Index);
                }
                let checkpoint = checkpoint_of(&tree, &verdicts)?;
                (Index::create(disk, &checkpoint)?, checkpoint)
            }
            opened => opened?,
        };
        if !checkpoint.holes.is_empty() {
            // A torn fill may have left sound listings in a hole, which a repair would believe.
            checkpoint.end = checkpoint.end.max(verdicts.len()?);
        }
        let (index, checkpoint) = (RwLock::new(index), Mutex::new(checkpoint));
        let (beyond_rebuilding, mended, tied) = <_>::default();
        Ok(Self {
            verdicts,
            tree,
            index,
            checkpoint,
            damage,
            beyond_rebuilding,
            mended,
            tied,
            is_new_to_tree,
        })
    }

    pub fn frontier(&self) -> Frontier {
        self.checkpoint.lock().frontier.clone()
    }

    pub fn len(&self) -> u64 {
        self.checkpoint.lock().frontier.size()
    }

    /// `frontier` is the tree with `rows` in it.
    pub fn write(&self, rows: &[Arc<Row>], frontier: Frontier) -> Result<(), StoreError> {
        let (listings, checkpoint) = self.stage(rows, frontier)?;
        self.commit_rows(rows, &listings, checkpoint)
    }

    /// All of [`Self::write`] but its commit.
    pub(super) fn stage(
        &self,
        rows: &[Arc<Row>],
        frontier: Frontier,
    ) -> Result<(Vec<Listing>, Checkpoint), StoreError> {
        let mut checkpoint = self.checkpoint.lock().clone();
        if rows.is_empty() {
            return Ok((Vec::new(), checkpoint));
        }
        let before = checkpoint.frontier.size();
        self.tree.cut(before)?;
        let listings = self.write_rows(rows.iter().map(|row| &**row), &mut checkpoint.end)?;
        checkpoint.note_indexed(before..frontier.size());
        let earlier = std::mem::replace(&mut checkpoint.frontier, frontier);
        checkpoint.keep_spare(earlier.subtrees(), &self.tree);
        Ok((listings, checkpoint))
    }

    /// Syncs consecutive rows past `end`, which it moves on. They count once they are committed.
    pub(super) fn write_rows<'a>(
        &self,
        rows: impl Iterator<Item = &'a Row> + Clone,
        end: &mut u64,
    ) -> Result<Vec<Listing>, StoreError> {
        // A fresh page, so that a torn write cannot reach what is already synced.
        *end = next_page(*end);
        self.verdicts.write(*end, rows.clone().map(|row| &*row.encoded))?;
        self.verdicts.sync()?;
        let mut listings: Vec<_> = rows.map(|row| row.listing.clone()).collect();
        for listing in &mut listings {
            listing.move_to(*end);
            *end = listing.place.end;
        }
        self.tree.write(&listings)?;
        self.tree.sync()?;
        Ok(listings)
    }

    pub(super) fn commit(
        &self,
        listings: &[Listing],
        checkpoint: Checkpoint,
    ) -> Result<(), StoreError> {
        self.commit_rows(&[], listings, checkpoint)
    }

    /// If the index turns out to be damaged, the checkpoint goes into a new one.
    pub(super) fn commit_rows(
        &self,
        rows: &[Arc<Row>],
        listings: &[Listing],
        mut checkpoint: Checkpoint,
    ) -> Result<(), StoreError> {
        let mut receipts = Vec::new();
        for row in rows {
            if let Some(own) = &row.receipts {
                receipts.extend_from_slice(own);
                checkpoint.note_receipted(row.listing.sequence);
            }
        }
        let committed = self.index.read().commit(listings, &receipts, &checkpoint);
        if let Err(StoreError::Corrupt { .. }) = committed {
            self.damage.note(Part::Index);
            return self.replace_index(checkpoint);
        }
        committed.map(|()| *self.checkpoint.lock() = checkpoint)
    }

    pub(super) fn replace_index(&self, checkpoint: Checkpoint) -> Result<(), StoreError> {
        let (mut index, checkpoint) = (
            self.index.write(),
            Checkpoint {
                indexed: 0,
                sharded: 0,
                unlisted: Vec::new(),
                receipted: 0..0,
                ..checkpoint
            },
        );
        index.condemn();
        *index = Index::create(self.tree.0.clone(), &checkpoint)?;
        *self.checkpoint.lock() = checkpoint;
        Ok(())
    }

    pub(super) fn listing(&self, sequence: u64) -> Result<Listing, StoreError> {
        if self.is_missing(sequence) {
            return Err(StoreError::Missing);
        }
        self.tree.listing(sequence).ok_or_else(|| self.damage.note(Part::Listing(sequence)))
    }

    /// As it is stored, which does not show that it is this history's.
    pub fn hash(&self, subtree: Subtree) -> Result<Digest, StoreError> {
        let listed = || Ok(self.listing(last_leaf(subtree))?.hashes[usize::from(subtree.level)]);
        let spare = self.spare_hash(subtree).map(Ok);
        spare.or_else(|| self.hash_in_hole(subtree)).unwrap_or_else(listed)
    }

    /// A verdict whose leaf is tied, and the size of its encoding.
    pub fn read(&self, index: u64) -> Result<(Verdict, usize), StoreError> {
        let (verdict, size, leaf) = self.read_untied(index)?;
        self.ensure_tied(Subtree { level: 0, index }, leaf).map(|()| (verdict, size))
    }

    /// The same for one that only matches its leaf, which comes last.
    pub fn read_untied(&self, sequence: u64) -> Result<(Verdict, usize, Digest), StoreError> {
        let Listing { place, hashes, .. } = self.listing(sequence)?;
        let read = self.verdicts.bytes(&place).and_then(|encoded| {
            let (verdict, _) = unpack(&encoded).ok()?;
            (verdict.leaf() == hashes[0]).then_some((verdict, encoded.len(), hashes[0]))
        });
        read.ok_or_else(|| self.damage.note(Part::Verdict(sequence)))
    }

    /// `None` only if a whole and sound index lacks the key.
    pub fn find(&self, key: ShardSlot) -> Result<Option<Verdict>, StoreError> {
        let index = self.index.read();
        let is_whole = self.is_indexed();
        let has_gaps = !self.checkpoint.lock().unlisted.is_empty();
        let wrong = || self.condemn(&index);
        match index.sequence_of(key) {
            Ok(None) if is_whole && has_gaps => Err(StoreError::Missing),
            Ok(None) if is_whole => Ok(None),
            Ok(None) => Err(self.damage.note(Part::Index)),
            Ok(Some(sequence)) => match self.read(sequence)? {
                (verdict, _) if (verdict.shard, verdict.slot) == key => Ok(Some(verdict)),
                _ => Err(wrong()),
            },
            Err(StoreError::Corrupt { .. }) => Err(wrong()),
            Err(error) => Err(error),
        }
    }

    /// `None` only if the index covers all of `sequences`.
    pub fn next_of_shard(
        &self,
        shard: u16,
        Range { start, end }: Range<u64>,
    ) -> Result<Option<u64>, StoreError> {
        if start >= end {
            return Ok(None);
        }
        let index = self.index.read();
        let held = self.held_from(start);
        let covered = end.min(held.end).min(self.checkpoint.lock().sharded_until(start));
        if held.start > start || covered <= start {
            return Err(StoreError::Missing);
        }
        match index.first_of(shard, start..covered) {
            Ok(None) if covered < end => Err(StoreError::Missing),
            Err(StoreError::Corrupt { .. }) => Err(self.condemn(&index)),
            found => found,
        }
    }

    /// It looks only after the last verdict that is missing, or not yet in the lists by shard.
    pub fn latest_of_shard(
        &self,
        shard: u16,
        Range { start, end }: Range<u64>,
        most: usize,
    ) -> Result<Latest, StoreError> {
        if start >= end || most == 0 {
            return Ok(Latest { sequences: Vec::new(), is_complete: true });
        }
        let index = self.index.read();
        let covered = self.checkpoint.lock().sharded_from().clamp(start, end)..end;
        let sequences = match index.latest_of(shard, covered.clone(), most) {
            Err(StoreError::Corrupt { .. }) => return Err(self.condemn(&index)),
            found => found?,
        };
        Ok(Latest { is_complete: sequences.len() == most || covered.start == start, sequences })
    }

    pub(super) fn condemn(&self, index: &Index) -> StoreError {
        index.condemn();
        self.damage.note(Part::Index)
    }

    pub(super) fn is_indexed(&self) -> bool {
        let checkpoint = self.checkpoint.lock();
        checkpoint.indexed == checkpoint.frontier.size()
    }
}

/// Stands in for a lost checkpoint. If the tree is damaged too, the journal has the last word. What
/// were holes count as damage from here on.
pub(super) fn checkpoint_of(tree: &Tree, verdicts: &Verdicts) -> Result<Checkpoint, StoreError> {
    let Some(last) = tree.last()? else { return Ok(Checkpoint::default()) };
    let frontier =
        Frontier::load(last.sequence + 1, |at| tree.hash(at).ok_or(())).unwrap_or_default();
    let (end, unchecked) =
        (verdicts.len()?.max(tree.end_of(0..last.sequence + 1)), 0..frontier.size());
    Ok(Checkpoint { frontier, end, unchecked, ..Checkpoint::default() })
}
