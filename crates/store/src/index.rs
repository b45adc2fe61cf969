//! Where each flushed verdict is, its part of the Merkle tree, and whose it is: two redb tables.

use crate::{DataFile, Disk, StoreError};
use lattice_protocol::Digest;
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Index;
const CACHE_BYTES: usize = 512 << 10;

/// An encoded [`Listing`] and its checksum: redb checks its own only during a repair.
const LISTINGS: TableDefinition<u64, (u32, &[u8])> = TableDefinition::new("listings");
const SLOTS: TableDefinition<ShardSlot, u64> = TableDefinition::new("slots");

type ShardSlot = (u16, u32);

#[derive(Serialize, Deserialize)]
pub struct Listing {
    /// The verdict's bytes in [`DataFile::Verdicts`].
    pub place: Range<u64>,
    /// Of the subtrees that end with this verdict, by level.
    pub hashes: Vec<Digest>,
}

pub struct Index(Database);

fn checksum(sequence: u64, listing: &[u8]) -> u32 {
    crc32fast::hash(&[&sequence.to_be_bytes(), listing].concat())
}

fn attempt<T>(action: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StoreError> {
    action().map_err(|error| match error {
        redb::Error::Io(cause) => StoreError::io(FILE)(cause),
        redb::Error::PreviousIo => StoreError::io(FILE)(io::Error::other(error)),
        other => StoreError::corrupt(FILE, other),
    })
}

impl Index {
    /// Discards whatever an interrupted creation left.
    pub fn create(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        if disk.len(FILE).map_err(StoreError::io(FILE))? > 0 {
            disk.set_len(FILE, 0).and_then(|()| disk.sync(FILE)).map_err(StoreError::io(FILE))?;
        }
        let index = Self::over(disk)?;
        index.add([])?;
        Ok(index)
    }

    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        if disk.len(FILE).map_err(StoreError::io(FILE))? == 0 {
            return Err(StoreError::corrupt(FILE, "it is missing or empty"));
        }
        Self::over(disk)
    }

    fn over(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let mut builder = Database::builder();
        builder.set_cache_size(CACHE_BYTES);
        attempt(|| Ok(Self(builder.create_with_backend(Backend(disk))?)))
    }

    /// Durably, and all or none.
    pub fn add(
        &self,
        verdicts: impl IntoIterator<Item = (u64, ShardSlot, Listing)>,
    ) -> Result<(), StoreError> {
        attempt(|| {
            let mut transaction = self.0.begin_write()?;
            // Otherwise opening after a crash walks the whole file.
            transaction.set_quick_repair(true);
            {
                let mut listings = transaction.open_table(LISTINGS)?;
                let mut slots = transaction.open_table(SLOTS)?;
                for (sequence, slot, listing) in verdicts {
                    let encoded = postcard::to_stdvec(&listing).expect("a listing always encodes");
                    listings.insert(sequence, (checksum(sequence, &encoded), &*encoded))?;
                    slots.insert(slot, sequence)?;
                }
            }
            Ok(transaction.commit()?)
        })
    }

    pub fn len(&self) -> Result<u64, StoreError> {
        attempt(|| Ok(self.0.begin_read()?.open_table(LISTINGS)?.len()?))
    }

    pub fn sequence_of(&self, shard: u16, slot: u32) -> Result<Option<u64>, StoreError> {
        attempt(|| {
            let slots = self.0.begin_read()?.open_table(SLOTS)?;
            Ok(slots.get((shard, slot))?.map(|found| found.value()))
        })
    }

    pub fn listing(&self, sequence: u64) -> Result<Listing, StoreError> {
        let listing = attempt(|| {
            let listings = self.0.begin_read()?.open_table(LISTINGS)?;
            Ok(listings.get(sequence)?.and_then(|found| {
                let (stored, encoded) = found.value();
                postcard::from_bytes(encoded).ok().filter(|_| checksum(sequence, encoded) == stored)
            }))
        })?;
        listing.ok_or_else(|| {
            StoreError::corrupt(FILE, format!("the listing of verdict {sequence} is damaged"))
        })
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
