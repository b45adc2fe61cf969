//! What a validator keeps on disk: a [`Journal`] of what it must not forget in a crash, and an
//! [`Archive`] of every verdict. `crates/store/README.md` gives the formats.

mod archive;
mod blocks;
mod database;
mod disk;
mod error;
mod folder;
mod handovers;
mod journal;
mod memory;
mod note;
mod owner;
mod page;
mod sealed;
mod signing;

pub use archive::{Archive, Lack, Latest, Page, ProvedLeaf, ProvedPage, Remnant};
pub use blocks::{BlockBytes, BlockFiles, BlockFolder, MemoryFiles, Outlook, Part, Room, Scrub};
pub use disk::{Chore, DataFile, Disk, Inodes, Space};
pub use error::StoreError;
pub use folder::{FolderDisk, FolderView, Ownership, label_folder};
pub use handovers::{Known, StoredSuccession};
pub use journal::{Journal, Journaled};
pub use memory::MemoryDisk;
pub use note::Note;
pub use owner::{CANDIDATE, Owner};
pub use signing::{
    FileId, Found, KeptHandovers, MemorySigningDisk, NO_SEAT, SIGNING_BLOCK, SigningDisk,
    SigningFile, SigningStore, forget_kept_handovers,
};

use lattice_protocol::{Digest, ValidatorId};
use std::sync::Arc;

/// Changes whenever one build could not read another's data folder, journal records included.
pub const FORMAT_VERSION: u16 = 1;

pub struct Store {
    pub journal: Journal,
    /// What the journal held, in order.
    pub records: Vec<Vec<u8>>,
    /// Why `records` may be those of an earlier time, as in a folder restored from a backup.
    pub journal_damage: Option<String>,
    pub archive: Archive,
    pub note: Note,
}

/// Recovers this validator's store, or creates one on an empty disk.
pub fn open(
    disk: Arc<dyn Disk>,
    network: &Digest,
    validator: ValidatorId,
) -> Result<Store, StoreError> {
    let owner = Owner { network: *network, validator };
    disk.label().map_or(Ok(()), |found| owner.must_be(found))?;
    let (journal, records, damage) = Journal::recover(disk.clone(), owner)?;
    let journal_damage = damage.map(|damage| damage.to_string());
    journal_damage.iter().for_each(|damage| tracing::error!("{damage}; keeping what came before"));
    let archive = Archive::open(disk.clone())?;
    Ok(Store { journal, records, journal_damage, archive, note: Note(disk, DataFile::Note) })
}
