//! Opaque records, made durable in batches.
//!
//! Each [`Journal::restart`] begins a *generation* at the start of the other of two files. The
//! files are overwritten and never truncated, so a sync seldom has metadata to write.

mod recovery;

pub use recovery::Journaled;

use crate::{
    DataFile, Disk, Owner, StoreError,
    page::{Label, PAGE, PAYLOAD},
};
use std::{io, mem, sync::Arc};

/// The most written in one call, and the step by which a file is prewritten.
const CHUNK_PAGES: usize = 64;

pub struct Journal {
    disk: Arc<dyn Disk>,
    owner: Owner,
    generation: u64,
    next_page: u64,
    unsynced: Vec<u8>,
    /// After a failed sync the kernel may have dropped the data, and a retry would not say so.
    is_poisoned: bool,
}

fn file_of(generation: u64) -> DataFile {
    if generation.is_multiple_of(2) { DataFile::JournalEven } else { DataFile::JournalOdd }
}

impl Journal {
    fn at(disk: Arc<dyn Disk>, owner: Owner, generation: u64, next_page: u64) -> Self {
        Self { disk, owner, generation, next_page, unsynced: Vec::new(), is_poisoned: false }
    }

    /// Starts the generation after `generation` with `records`, and blanks the other file. That
    /// comes first, so that an empty file always means a loss, unless it may hold `records`.
    fn after(
        generation: u64,
        disk: Arc<dyn Disk>,
        owner: Owner,
        records: &[Vec<u8>],
    ) -> Result<Self, StoreError> {
        let (other, mut journal) =
            (file_of(generation), Self::at(disk.clone(), owner, generation, 0));
        let blank = || disk.write_at(other, 0, &[0; PAGE]).and_then(|()| disk.sync(other));
        if records.is_empty() || disk.len(other).map_err(StoreError::io(other))? < PAGE as u64 {
            blank().map_err(StoreError::io(other))?;
            journal.restart(records)?;
        } else {
            journal.restart(records)?;
            blank().map_err(StoreError::io(other))?;
        }
        Ok(journal)
    }

    /// Buffers a record until the next [`Self::sync`].
    pub fn append(&mut self, record: &[u8]) {
        // A record too long for this prefix makes its batch too long for `write`.
        self.unsynced.extend((record.len() as u32).to_be_bytes());
        self.unsynced.extend(record);
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Makes all buffered records durable; a crash meanwhile keeps all of them or none.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        if self.is_poisoned {
            return Err(StoreError::Poisoned);
        }
        if self.unsynced.is_empty() {
            return Ok(());
        }
        let batch = mem::take(&mut self.unsynced);
        let written = self.write(&batch);
        self.is_poisoned = written.is_err();
        written.map_err(StoreError::io(file_of(self.generation)))
    }

    /// Atomically and durably replaces everything, buffered records too, with `records`.
    pub fn restart(&mut self, records: &[Vec<u8>]) -> Result<(), StoreError> {
        (self.generation, self.next_page) = (self.generation + 1, 0);
        self.unsynced.clear();
        self.append(&self.owner.to_bytes());
        self.unsynced.reserve_exact(records.iter().map(|record| 4 + record.len()).sum());
        records.iter().for_each(|record| self.append(record));
        self.sync()
    }

    /// The bytes on disk since the last restart, its records included.
    pub fn synced_bytes(&self) -> u64 {
        self.next_page * PAGE as u64
    }

    fn write(&mut self, batch: &[u8]) -> io::Result<()> {
        let file = file_of(self.generation);
        let label = Label {
            generation: self.generation,
            first_page: self.next_page,
            batch_len: batch.len().try_into().map_err(|_| io::ErrorKind::FileTooLarge)?,
            batch_checksum: crc32fast::hash(batch),
        };
        let old_len = self.disk.len(file)?;
        for chunk in batch.chunks(CHUNK_PAGES * PAYLOAD) {
            let mut pages = Vec::with_capacity(chunk.len().div_ceil(PAYLOAD) * PAGE);
            chunk.chunks(PAYLOAD).for_each(|payload| label.write_page(payload, &mut pages));
            self.disk.write_at(file, self.synced_bytes(), &pages)?;
            self.next_page += (pages.len() / PAGE) as u64;
        }
        if self.synced_bytes() > old_len {
            let spare_pages = CHUNK_PAGES.min(self.next_page as usize);
            self.disk.write_at(file, self.synced_bytes(), &vec![0; spare_pages * PAGE])?;
        }
        self.disk.sync(file)
    }
}
