//! The archive's durable part: verdicts end to end in a plain file, and an [`Index`] into it.
//! Whatever lies beyond the last indexed verdict is a torn flush, and is written over.

use crate::{
    DataFile, Disk, StoreError,
    index::{Index, Listing},
    page::PAGE,
};
use lattice_protocol::Digest;
use std::{io, sync::Arc};

const FILE: DataFile = DataFile::Verdicts;
const WRITE_BYTES: usize = 256 << 10;

/// A verdict as it waits to be flushed.
pub struct Row {
    pub sequence: u64,
    pub shard: u16,
    pub slot: u32,
    pub encoded: Box<[u8]>,
    /// Of the subtrees that end with this verdict, by level. The first is its leaf.
    pub hashes: Vec<Digest>,
}

impl Row {
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.encoded.len() + self.hashes.capacity() * size_of::<Digest>()
    }
}

pub struct Flushed {
    disk: Arc<dyn Disk>,
    pub index: Index,
}

impl Flushed {
    pub fn create(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        Ok(Self { index: Index::create(disk.clone())?, disk })
    }

    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let flushed = Self { index: Index::open(disk.clone())?, disk };
        if flushed.disk.len(FILE).map_err(StoreError::io(FILE))? < flushed.end()? {
            return Err(StoreError::corrupt(FILE, "it is shorter than its index says"));
        }
        Ok(flushed)
    }

    fn end(&self) -> Result<u64, StoreError> {
        let Some(last) = self.index.len()?.checked_sub(1) else { return Ok(0) };
        Ok(self.index.listing(last)?.place.end)
    }

    pub fn write(&self, rows: &[Arc<Row>]) -> Result<(), StoreError> {
        // A fresh page, so that a torn write cannot reach what is already synced.
        let mut offset = self.end()?.next_multiple_of(PAGE as u64);
        self.write_verdicts(offset, rows).map_err(StoreError::io(FILE))?;
        self.index.add(rows.iter().map(|row| {
            let place = offset..offset + row.encoded.len() as u64;
            offset = place.end;
            (row.sequence, (row.shard, row.slot), Listing { place, hashes: row.hashes.clone() })
        }))
    }

    fn write_verdicts(&self, mut offset: u64, rows: &[Arc<Row>]) -> io::Result<()> {
        let mut buffer = Vec::new();
        for (written, row) in (1..).zip(rows) {
            buffer.extend_from_slice(&row.encoded);
            if buffer.len() >= WRITE_BYTES || written == rows.len() {
                self.disk.write_at(FILE, offset, &buffer)?;
                offset += buffer.len() as u64;
                buffer.clear();
            }
        }
        self.disk.sync(FILE)
    }

    pub fn encoded(&self, sequence: u64) -> Result<Vec<u8>, StoreError> {
        let place = self.index.listing(sequence)?.place;
        let mut encoded = vec![0; (place.end - place.start) as usize];
        self.disk.read_at(FILE, place.start, &mut encoded).map_err(StoreError::io(FILE))?;
        Ok(encoded)
    }

    /// The hash of the subtree of this level that ends with verdict `sequence`.
    pub fn hash(&self, sequence: u64, level: u8) -> Result<Digest, StoreError> {
        Ok(self.index.listing(sequence)?.hashes[usize::from(level)])
    }
}
