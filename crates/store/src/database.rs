//! A redb database that can be rebuilt from another file, and so is thrown away when damaged.

mod deferred;

use crate::{DataFile, Disk, StoreError, sealed::Sealed};
use deferred::Deferred;
use redb::{ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use std::{io, sync::Arc};

const CACHE_BYTES: usize = 512 << 10;
const CHECKPOINT: TableDefinition<(), &[u8]> = TableDefinition::new("checkpoint");

#[derive(Debug)]
pub struct Database {
    redb: redb::Database,
    sealed: Sealed,
    backend: Deferred,
}

fn attempt<T>(
    sealed: &Sealed,
    action: impl FnOnce() -> Result<T, redb::Error>,
) -> Result<T, StoreError> {
    let file = sealed.file;
    action().map_err(|error| match error {
        redb::Error::Io(cause) if sealed.is_broken() => StoreError::corrupt(file, cause),
        redb::Error::Io(cause) if cause.kind() != io::ErrorKind::InvalidData => {
            StoreError::io(file)(cause)
        }
        redb::Error::PreviousIo if !sealed.is_broken() => {
            StoreError::io(file)(io::Error::other(error))
        }
        other => StoreError::corrupt(file, other),
    })
}

impl Database {
    /// Discards whatever the file held.
    pub fn create(disk: Arc<dyn Disk>, file: DataFile) -> Result<Self, StoreError> {
        if disk.len(file).map_err(StoreError::io(file))? > 0 {
            disk.set_len(file, 0).and_then(|()| disk.sync(file)).map_err(StoreError::io(file))?;
        }
        let sealed = Sealed::new(disk, file);
        Self::over(Deferred::nothing(sealed.clone()), sealed)
    }

    /// With the checkpoint of its last commit.
    pub fn open<T>(
        disk: Arc<dyn Disk>,
        file: DataFile,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<(Self, T), StoreError> {
        let opened = Self::open_if_made(disk, file, decode)?;
        opened.ok_or_else(|| StoreError::corrupt(file, "it is empty"))
    }

    /// The same, but `None` if it has no commit, as when the node was stopped while making it.
    pub fn open_if_made<T>(
        disk: Arc<dyn Disk>,
        file: DataFile,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<Option<(Self, T)>, StoreError> {
        let sealed = Sealed::new(disk, file);
        if sealed.is_blank() {
            return Ok(None);
        }
        if !sealed.is_long_enough() {
            return Err(StoreError::corrupt(file, "it is cut short"));
        }
        let database =
            Self::over(attempt(&sealed, || Ok(Deferred::repair(sealed.clone())?))?, sealed)?;
        if database.read(|tables| Ok(tables.list_tables()?.next().is_none()))? {
            return Ok(None);
        }
        let checkpoint = database.read(|tables| {
            Ok(tables.open_table(CHECKPOINT)?.get(())?.and_then(|found| decode(found.value())))
        })?;
        let checkpoint =
            checkpoint.ok_or_else(|| StoreError::corrupt(file, "it has no checkpoint"))?;
        Ok(Some((database, checkpoint)))
    }

    fn over(backend: Deferred, sealed: Sealed) -> Result<Self, StoreError> {
        let mut builder = redb::Database::builder();
        // A page whose last write was lost has sound sectors. Only its parent's checksum shows it.
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let redb = attempt(&sealed, || Ok(builder.create_with_backend(backend.clone())?))?;
        Ok(Self { redb, sealed, backend })
    }

    /// From now on it cannot reach its file, which another database may then take over.
    pub fn condemn(&self) {
        self.sealed.condemn();
    }

    pub fn is_condemned(&self) -> bool {
        self.sealed.is_broken()
    }

    pub fn read<T>(
        &self,
        read: impl FnOnce(&ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, StoreError> {
        attempt(&self.sealed, || read(&self.redb.begin_read()?))
    }

    /// Durably, and all or none.
    pub fn commit(
        &self,
        checkpoint: &impl serde::Serialize,
        write: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>,
    ) -> Result<(), StoreError> {
        let checkpoint = postcard::to_stdvec(checkpoint).expect("a checkpoint always encodes");
        attempt(&self.sealed, || {
            self.backend.play()?;
            let mut tables = self.redb.begin_write()?;
            // Otherwise a damaged commit passes for a torn one, and is silently rolled back.
            tables.set_two_phase_commit(true);
            write(&tables)?;
            tables.open_table(CHECKPOINT)?.insert((), &*checkpoint)?;
            Ok(tables.commit()?)
        })
    }
}

/// redb writes as it closes, when another database may already have the file. A crash does no harm.
impl Drop for Database {
    fn drop(&mut self) {
        self.condemn();
    }
}
