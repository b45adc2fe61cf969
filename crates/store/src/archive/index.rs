//! Verdicts by shard and slot, and how far the archive is flushed: two redb tables. All of it can
//! be rebuilt, so a damaged index is thrown away.

use super::{
    holes::Hole,
    sealed::Sealed,
    tree::{Listing, ShardSlot},
};
use crate::{DataFile, Disk, StoreError};
use lattice_protocol::merkle::Frontier;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};

const FILE: DataFile = DataFile::Index;
const CACHE_BYTES: usize = 512 << 10;

const SLOTS: TableDefinition<ShardSlot, u64> = TableDefinition::new("slots");
const CHECKPOINT: TableDefinition<(), &[u8]> = TableDefinition::new("checkpoint");

/// What a flush commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub frontier: Frontier,
    /// Nothing that is needed lies past this in [`DataFile::Verdicts`].
    pub end: u64,
    /// The slots of all held verdicts before this one are in the index.
    pub indexed: u64,
    /// Oldest first.
    pub holes: Vec<Hole>,
}

impl Checkpoint {
    /// Release 0.2.0 wrote no count of holes, for which the zero stands in.
    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0]].concat()).ok()
    }
}

pub struct Index {
    database: Database,
    file: Sealed,
}

fn attempt<T>(
    file: &Sealed,
    action: impl FnOnce() -> Result<T, redb::Error>,
) -> Result<T, StoreError> {
    action().map_err(|error| match error {
        redb::Error::Io(cause) if file.is_broken() => StoreError::corrupt(FILE, cause),
        redb::Error::Io(cause) if cause.kind() != io::ErrorKind::InvalidData => {
            StoreError::io(FILE)(cause)
        }
        redb::Error::PreviousIo if !file.is_broken() => {
            StoreError::io(FILE)(io::Error::other(error))
        }
        other => StoreError::corrupt(FILE, other),
    })
}

impl Index {
    /// Whether the file is a bare redb database, as release 0.1.0 wrote.
    pub fn is_unsealed(disk: &dyn Disk) -> bool {
        let mut magic = [0; 4];
        disk.read_at(FILE, 0, &mut magic).is_ok() && magic == *b"redb"
    }

    /// Discards whatever the file held.
    pub fn create(disk: Arc<dyn Disk>, checkpoint: &Checkpoint) -> Result<Self, StoreError> {
        if disk.len(FILE).map_err(StoreError::io(FILE))? > 0 {
            disk.set_len(FILE, 0).and_then(|()| disk.sync(FILE)).map_err(StoreError::io(FILE))?;
        }
        let index = Self::over(disk)?;
        index.commit(&[], checkpoint)?;
        Ok(index)
    }

    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, Checkpoint), StoreError> {
        if !Sealed::new(disk.clone()).is_long_enough() {
            return Err(StoreError::corrupt(FILE, "it is cut short"));
        }
        let index = Self::over(disk)?;
        let checkpoint = attempt(&index.file, || {
            let table = index.database.begin_read()?.open_table(CHECKPOINT)?;
            Ok(table.get(())?.and_then(|found| Checkpoint::decode(found.value())))
        })?;
        Ok((index, checkpoint.ok_or_else(|| StoreError::corrupt(FILE, "it has no checkpoint"))?))
    }

    fn over(disk: Arc<dyn Disk>) -> Result<Self, StoreError> {
        let (mut builder, file) = (Database::builder(), Sealed::new(disk));
        builder.set_cache_size(CACHE_BYTES);
        let database = attempt(&file, || Ok(builder.create_with_backend(file.clone())?))?;
        Ok(Self { database, file })
    }

    pub fn condemn(&self) {
        self.file.condemn();
    }

    pub fn is_condemned(&self) -> bool {
        self.file.is_broken()
    }

    /// Durably, and all or none.
    pub fn commit(&self, listings: &[Listing], checkpoint: &Checkpoint) -> Result<(), StoreError> {
        let checkpoint = postcard::to_stdvec(checkpoint).expect("a checkpoint always encodes");
        attempt(&self.file, || {
            let mut transaction = self.database.begin_write()?;
            // Otherwise opening after a crash walks the whole file.
            transaction.set_quick_repair(true);
            {
                let mut slots = transaction.open_table(SLOTS)?;
                for listing in listings {
                    slots.insert(listing.key, listing.sequence)?;
                }
                transaction.open_table(CHECKPOINT)?.insert((), &*checkpoint)?;
            }
            Ok(transaction.commit()?)
        })
    }

    pub fn sequence_of(&self, key: ShardSlot) -> Result<Option<u64>, StoreError> {
        attempt(&self.file, || {
            let slots = self.database.begin_read()?.open_table(SLOTS)?;
            Ok(slots.get(key)?.map(|found| found.value()))
        })
    }
}
