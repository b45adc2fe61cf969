//! Verdicts by shard and slot, and how far the archive is flushed: two redb tables. All of it can
//! be rebuilt, so a damaged index is thrown away.

use super::{
    holes::Hole,
    tree::{Listing, ShardSlot},
};
use crate::{DataFile, Disk, StoreError, database::Database};
use lattice_protocol::merkle::Frontier;
use redb::{ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Index;
const SLOTS: TableDefinition<ShardSlot, u64> = TableDefinition::new("slots");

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
    /// Verdicts that damage may have reached, and that have not been read since.
    pub unchecked: Range<u64>,
}

impl Checkpoint {
    /// Zeros stand in for the fields that earlier releases did not write.
    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0; 3]].concat()).ok()
    }
}

pub struct Index(Database);

impl Index {
    /// Whether the file is a bare redb database, as release 0.1.0 wrote.
    pub fn is_unsealed(disk: &dyn Disk) -> bool {
        let mut magic = [0; 4];
        disk.read_at(FILE, 0, &mut magic).is_ok() && magic == *b"redb"
    }

    /// Discards whatever the file held.
    pub fn create(disk: Arc<dyn Disk>, checkpoint: &Checkpoint) -> Result<Self, StoreError> {
        let index = Self(Database::create(disk, FILE)?);
        index.commit(&[], checkpoint).map(|()| index)
    }

    pub fn open(disk: Arc<dyn Disk>) -> Result<(Self, Checkpoint), StoreError> {
        let (database, checkpoint) = Database::open(disk, FILE, Checkpoint::decode)?;
        Ok((Self(database), checkpoint))
    }

    pub fn condemn(&self) {
        self.0.condemn();
    }

    pub fn is_condemned(&self) -> bool {
        self.0.is_condemned()
    }

    /// Durably, and all or none.
    pub fn commit(&self, listings: &[Listing], checkpoint: &Checkpoint) -> Result<(), StoreError> {
        self.0.commit(checkpoint, |tables| {
            let mut slots = tables.open_table(SLOTS)?;
            listings
                .iter()
                .try_for_each(|each| Ok(slots.insert(each.key, each.sequence).map(drop)?))
        })
    }

    pub fn sequence_of(&self, key: ShardSlot) -> Result<Option<u64>, StoreError> {
        self.0.read(|tables| Ok(tables.open_table(SLOTS)?.get(key)?.map(|found| found.value())))
    }
}
