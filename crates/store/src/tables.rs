//! The flushed part of the archive, in redb.

use crate::{DataFile, Disk, StoreError};
use lattice_protocol::{Digest, HexBytes};
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use std::{io, sync::Arc};

const FILE: DataFile = DataFile::Archive;
const CACHE_BYTES: usize = 512 << 10;

const VERDICTS: TableDefinition<u64, &[u8]> = TableDefinition::new("verdicts");
/// A verdict's `hashes` and their checksum: redb checks its own only during a repair.
const TREE: TableDefinition<u64, (&[u8], u32)> = TableDefinition::new("tree");
const SLOTS: TableDefinition<(u16, u32), u64> = TableDefinition::new("slots");

/// A verdict as it is stored.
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

pub struct Tables(Database);

fn checksum(sequence: u64, hashes: &[u8]) -> u32 {
    crc32fast::hash(&[&sequence.to_be_bytes(), hashes].concat())
}

fn attempt<T>(action: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StoreError> {
    action().map_err(|error| match error {
        redb::Error::Io(cause) => StoreError::io(FILE)(cause),
        redb::Error::PreviousIo => StoreError::io(FILE)(io::Error::other(error)),
        other => StoreError::corrupt(FILE, other),
    })
}

impl Tables {
    pub fn create(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        if disk.len(FILE).map_err(StoreError::io(FILE))? > 0 {
            disk.set_len(FILE, 0).and_then(|()| disk.sync(FILE)).map_err(StoreError::io(FILE))?;
        }
        let tables = Self::over(disk)?;
        tables.write(&[])?;
        Ok(tables)
    }

    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        if disk.len(FILE).map_err(StoreError::io(FILE))? == 0 {
            return Err(StoreError::corrupt(FILE, "it is missing or empty"));
        }
        Self::over(disk)
    }

    fn over(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let mut builder = Database::builder();
        attempt(|| {
            Ok(Self(builder.set_cache_size(CACHE_BYTES).create_with_backend(Backend(disk))?))
        })
    }

    pub fn write(&self, rows: &[Arc<Row>]) -> Result<(), StoreError> {
        attempt(|| {
            let mut transaction = self.0.begin_write()?;
            // Otherwise opening after a crash walks the whole file.
            transaction.set_quick_repair(true);
            {
                let mut verdicts = transaction.open_table(VERDICTS)?;
                let mut tree = transaction.open_table(TREE)?;
                let mut slots = transaction.open_table(SLOTS)?;
                for row in rows {
                    let hashes: Vec<u8> = row.hashes.iter().flat_map(|hash| hash.0).collect();
                    verdicts.insert(row.sequence, &*row.encoded)?;
                    tree.insert(row.sequence, (&*hashes, checksum(row.sequence, &hashes)))?;
                    slots.insert((row.shard, row.slot), row.sequence)?;
                }
            }
            Ok(transaction.commit()?)
        })
    }

    pub fn len(&self) -> Result<u64, StoreError> {
        attempt(|| Ok(self.0.begin_read()?.open_table(TREE)?.len()?))
    }

    pub fn sequence_of(&self, shard: u16, slot: u32) -> Result<Option<u64>, StoreError> {
        attempt(|| {
            let slots = self.0.begin_read()?.open_table(SLOTS)?;
            Ok(slots.get((shard, slot))?.map(|found| found.value()))
        })
    }

    pub fn encoded(&self, sequence: u64) -> Result<Vec<u8>, StoreError> {
        attempt(|| {
            let verdicts = self.0.begin_read()?.open_table(VERDICTS)?;
            Ok(verdicts.get(sequence)?.map(|found| found.value().to_vec()).unwrap_or_default())
        })
    }

    /// The hash of the subtree of this level that ends with verdict `sequence`.
    pub fn hash(&self, sequence: u64, level: u8) -> Result<Digest, StoreError> {
        let hash = attempt(|| {
            let tree = self.0.begin_read()?.open_table(TREE)?;
            Ok(tree.get(sequence)?.and_then(|found| {
                let (hashes, stored) = found.value();
                let hash = hashes.as_chunks().0.get(usize::from(level)).copied();
                hash.filter(|_| checksum(sequence, hashes) == stored)
            }))
        })?;
        let damaged = || format!("the hashes of verdict {sequence} are damaged");
        hash.map(HexBytes).ok_or_else(|| StoreError::corrupt(FILE, damaged()))
    }
}

#[derive(Debug)]
struct Backend(Arc<dyn Disk>);

impl redb::StorageBackend for Backend {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.0.len(FILE)?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.read_at(FILE, offset, out)?)
    }

    fn set_len(&self, len: u64) -> Result<(), redb::BackendError> {
        Ok(self.0.set_len(FILE, len)?)
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.0.sync(FILE)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        Ok(self.0.write_at(FILE, offset, data)?)
    }
}
