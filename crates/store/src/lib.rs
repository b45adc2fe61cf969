//! What a validator keeps on disk: a [`Journal`] of what it must not forget in a crash, and an
//! [`Archive`] of every verdict. `docs/storage.md` gives the formats.

mod archive;
mod disk;
mod error;
mod flushed;
mod folder;
mod index;
mod journal;
mod memory;
mod page;
mod signing;

pub use archive::Archive;
pub use disk::{DataFile, Disk};
pub use error::StoreError;
pub use folder::FolderDisk;
pub use journal::Journal;
pub use memory::MemoryDisk;
pub use signing::{Found, MemorySigningDisk, SigningDisk, SigningFile, SigningStore};

use journal::Owner;
use lattice_protocol::{Digest, ValidatorId};
use std::sync::Arc;

/// Changes whenever one build could not read another's data folder, journal records included.
pub const FORMAT_VERSION: u16 = 1;

pub struct Store {
    pub journal: Journal,
    /// What the journal held, in order.
    pub records: Vec<Vec<u8>>,
    pub archive: Archive,
}

/// Recovers this validator's store, or creates one on an empty disk.
pub fn open(
    disk: Arc<dyn Disk>,
    network: &Digest,
    validator: ValidatorId,
) -> Result<Store, StoreError> {
    let owner = Owner { network: *network, validator };
    if let Some((journal, records)) = Journal::recover(disk.clone(), owner)? {
        return Ok(Store { journal, records, archive: Archive::open(disk)? });
    }
    // The journal comes last, so without one the archive is at most a half-made, empty one.
    if disk.len(DataFile::Verdicts).map_err(StoreError::io(DataFile::Verdicts))? > 0 {
        return Err(StoreError::corrupt(DataFile::JournalOdd, "it is empty, but verdicts exist"));
    }
    let archive = Archive::create(disk.clone())?;
    Ok(Store { journal: Journal::create(disk, owner)?, records: Vec::new(), archive })
}
