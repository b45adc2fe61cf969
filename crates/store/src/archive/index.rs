//! Verdicts by shard and slot, each shard's verdicts in order, receipts, and how far the archive is
//! flushed: four redb tables. All but the receipts can be rebuilt, so a damaged index is thrown away.

use super::{
    holes::Hole,
    receipts::Receipt,
    tree::{Listing, ShardSlot},
};
use crate::{DataFile, Disk, StoreError, database::Database};
use lattice_protocol::{
    Digest, Finality,
    merkle::{Frontier, Subtree},
};
use redb::{ReadableTable, TableDefinition, TableError};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Index;
const SLOTS: TableDefinition<ShardSlot, u64> = TableDefinition::new("slots");
/// Its keys are a shard and a sequence.
const SHARDS: TableDefinition<(u16, u64), ()> = TableDefinition::new("shards");
/// It is made with its first key.
const RECEIPTS: TableDefinition<Receipt, ()> = TableDefinition::new("receipts");

/// What a flush commits.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub frontier: Frontier,
    /// Nothing that is needed lies past this in [`DataFile::Verdicts`].
    pub end: u64,
    /// The slots of all held verdicts before this one are in the index, but for `unlisted`.
    pub indexed: u64,
    /// Oldest first.
    pub holes: Vec<Hole>,
    /// Verdicts that damage may have reached, and that have not been read since.
    pub unchecked: Range<u64>,
    /// Like `indexed`, for the lists by shard. Releases up to 0.4.0 kept none, so this can lag.
    pub sharded: u64,
    /// Hashes that the tree file lacks.
    pub spare: BTreeMap<Subtree, Digest>,
    /// See [`super::Archive::vouchers`]. By their counts of verdicts.
    pub vouchers: BTreeMap<u64, Finality>,
    /// Runs that indexing has passed over, since their listings were lost. Oldest first.
    pub unlisted: Vec<Range<u64>>,
    /// The latest run of verdicts whose receipts are all in the index.
    pub receipted: Range<u64>,
}

impl Checkpoint {
    /// Zeros stand in for the fields that earlier releases did not write.
    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0; 9]].concat()).ok()
    }

    /// Notes that the held verdicts of `run` go into the index with this checkpoint.
    pub fn note_indexed(&mut self, run: Range<u64>) {
        for reach in [&mut self.indexed, &mut self.sharded] {
            if run.contains(reach) {
                *reach = run.end;
            }
        }
    }

    pub fn note_receipted(&mut self, sequence: u64) {
        let Range { start, end } = self.receipted;
        self.receipted = if end == sequence { start } else { sequence }..sequence + 1;
    }

    /// The lists by shard have every verdict from this one on.
    pub fn sharded_from(&self) -> u64 {
        match self.sharded < self.frontier.size() {
            true => self.frontier.size(),
            false => {
                let last = [self.holes.last().map(Hole::sequences), self.unlisted.last().cloned()];
                last.into_iter().flatten().map(|gap| gap.end).max().unwrap_or(0)
            }
        }
    }

    /// Where indexing must go on. Slots come first, since every read of one verdict needs them.
    pub fn first_unindexed(&self) -> Option<u64> {
        [self.indexed, self.sharded].into_iter().find(|&reach| reach < self.frontier.size())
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
        index.commit(&[], &[], checkpoint).map(|()| index)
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
    pub fn commit(
        &self,
        listings: &[Listing],
        receipts: &[Receipt],
        checkpoint: &Checkpoint,
    ) -> Result<(), StoreError> {
        self.0.commit(checkpoint, |tables| {
            let (mut slots, mut shards) = (tables.open_table(SLOTS)?, tables.open_table(SHARDS)?);
            for &Listing { key, sequence, .. } in listings {
                slots.insert(key, sequence)?;
                shards.insert((key.0, sequence), ())?;
            }
            if !receipts.is_empty() {
                let mut table = tables.open_table(RECEIPTS)?;
                receipts.iter().try_for_each(|receipt| table.insert(receipt, ()).map(drop))?;
            }
            Ok(())
        })
    }

    pub fn has(&self, receipt: Receipt) -> Result<bool, StoreError> {
        self.0.read(|tables| match tables.open_table(RECEIPTS) {
            Err(TableError::TableDoesNotExist(_)) => Ok(false),
            table => Ok(table?.get(receipt)?.is_some()),
        })
    }

    pub fn first_of(&self, shard: u16, sequences: Range<u64>) -> Result<Option<u64>, StoreError> {
        self.0.read(|tables| {
            let shards = tables.open_table(SHARDS)?;
            let first = shards.range((shard, sequences.start)..(shard, sequences.end))?.next();
            Ok(first.transpose()?.map(|(key, _)| key.value().1))
        })
    }

    /// Newest first.
    pub fn latest_of(
        &self,
        shard: u16,
        sequences: Range<u64>,
        most: usize,
    ) -> Result<Vec<u64>, StoreError> {
        self.0.read(|tables| {
            let shards = tables.open_table(SHARDS)?;
            let rows = shards.range((shard, sequences.start)..(shard, sequences.end))?;
            rows.rev().take(most).map(|row| Ok(row?.0.value().1)).collect()
        })
    }

    pub fn sequence_of(&self, key: ShardSlot) -> Result<Option<u64>, StoreError> {
        self.0.read(|tables| Ok(tables.open_table(SLOTS)?.get(key)?.map(|found| found.value())))
    }
}
