//! One checksummed [`Listing`] for each verdict, at an offset that follows from its sequence. So
//! damage to one hides no other, and it can be written again in its place.

use crate::{DataFile, Disk, StoreError};
use lattice_protocol::{
    Digest, HexBytes, Verdict,
    merkle::{Frontier, Subtree},
};
use std::{ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Tree;
/// All of a listing but its hashes.
const FIXED_BYTES: u64 = 30;
const HASH_BYTES: u64 = 32;

pub type ShardSlot = (u16, u32);
pub type RootMark = [u8; 8];

#[derive(Clone)]
pub struct Listing {
    pub sequence: u64,
    /// The verdict's bytes in [`DataFile::Verdicts`].
    pub place: Range<u64>,
    pub key: ShardSlot,
    /// Of the tree that ends with this verdict. It vouches for earlier listings that are rebuilt.
    pub root: RootMark,
    /// Of the subtrees that end with this verdict, by level. The first is its leaf.
    pub hashes: Vec<Digest>,
}

pub fn root_mark(frontier: &Frontier) -> RootMark {
    *frontier.root().0.first_chunk().expect("a digest is longer")
}

pub fn first_leaf(subtree: Subtree) -> u64 {
    subtree.index << subtree.level
}

/// The verdict with which a subtree is stored: the one that completes it.
pub fn last_leaf(subtree: Subtree) -> u64 {
    ((subtree.index + 1) << subtree.level) - 1
}

fn offset(sequence: u64) -> u64 {
    FIXED_BYTES * sequence + HASH_BYTES * (2 * sequence - u64::from(sequence.count_ones()))
}

fn checksum(sequence: u64, content: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[&sequence.to_be_bytes(), content].concat()).to_be_bytes()
}

impl Listing {
    /// Adds the verdict to `frontier`.
    pub fn new(verdict: &Verdict, place: Range<u64>, frontier: &mut Frontier) -> Self {
        let (sequence, mut hashes) = (frontier.size(), Vec::new());
        frontier.push(verdict.leaf(), |_, hash| hashes.push(hash));
        let key = (verdict.shard, verdict.slot);
        Self { sequence, place, key, root: root_mark(frontier), hashes }
    }

    pub fn move_to(&mut self, start: u64) {
        self.place = start..start + (self.place.end - self.place.start);
    }

    fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(self.place.start.to_be_bytes());
        out.extend(((self.place.end - self.place.start) as u32).to_be_bytes());
        out.extend(self.key.0.to_be_bytes());
        out.extend(self.key.1.to_be_bytes());
        out.extend(self.root);
        out.extend(self.hashes.iter().flat_map(|hash| hash.0));
        out.extend(checksum(self.sequence, &out[start..]));
    }

    fn decode(sequence: u64, bytes: &[u8]) -> Option<Self> {
        let (content, stored) = bytes.split_last_chunk()?;
        let (start, rest) = content.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (shard, rest) = rest.split_first_chunk()?;
        let (slot, rest) = rest.split_first_chunk()?;
        let (root, hashes) = rest.split_first_chunk()?;
        let start = u64::from_be_bytes(*start);
        let listing = Self {
            sequence,
            place: start..start.checked_add(u32::from_be_bytes(*len).into())?,
            key: (u16::from_be_bytes(*shard), u32::from_be_bytes(*slot)),
            root: *root,
            hashes: hashes.as_chunks().0.iter().copied().map(HexBytes).collect(),
        };
        (checksum(sequence, content) == *stored).then_some(listing)
    }
}

pub struct Tree(pub Arc<dyn Disk>);

impl Tree {
    /// `None` if it is damaged, missing or unreadable.
    pub fn listing(&self, sequence: u64) -> Option<Listing> {
        let mut bytes = vec![0; (offset(sequence + 1) - offset(sequence)) as usize];
        self.0.read_at(FILE, offset(sequence), &mut bytes).ok()?;
        Listing::decode(sequence, &bytes)
    }

    pub fn hash(&self, subtree: Subtree) -> Option<Digest> {
        Some(self.listing(last_leaf(subtree))?.hashes[usize::from(subtree.level)])
    }

    pub fn last(&self) -> Result<Option<Listing>, StoreError> {
        let bytes = self.0.len(FILE).map_err(StoreError::io(FILE))?;
        let at_most = (bytes + HASH_BYTES * u64::from(u64::BITS)) / (FIXED_BYTES + 2 * HASH_BYTES);
        Ok((0..at_most).rev().find_map(|sequence| self.listing(sequence)))
    }

    /// Where the last of these verdicts ends. Fetched ones lie out of order, so any may be the last.
    pub fn end_of(&self, sequences: Range<u64>) -> u64 {
        sequences.filter_map(|at| Some(self.listing(at)?.place.end)).max().unwrap_or(0)
    }

    /// The listings are consecutive.
    pub fn write(&self, listings: &[Listing]) -> Result<(), StoreError> {
        let Some(first) = listings.first() else { return Ok(()) };
        let mut bytes = Vec::new();
        listings.iter().for_each(|listing| listing.encode(&mut bytes));
        self.0.write_at(FILE, offset(first.sequence), &bytes).map_err(StoreError::io(FILE))
    }

    /// Drops listings from `count` on, which a torn flush left.
    pub fn cut(&self, count: u64) -> Result<(), StoreError> {
        if self.0.len(FILE).map_err(StoreError::io(FILE))? > offset(count) {
            self.0.set_len(FILE, offset(count)).map_err(StoreError::io(FILE))?;
            self.sync()?;
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        self.0.sync(FILE).map_err(StoreError::io(FILE))
    }
}
