//! The signing record's file, which lies outside the data folder and so outlives it.
//!
//! It holds two copies, each in a sector of its own, and every save writes both. So a power cut
//! leaves the old record or the new, and damage to one sector loses nothing.

use crate::StoreError;
use lattice_protocol::{Digest, ValidatorId};
use parking_lot::Mutex;
use std::{
    fmt,
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

const SECTOR: usize = 512;
const CHECKSUM: usize = 4;

/// One small file, which is empty at first.
pub trait SigningDisk: fmt::Debug + Send + Sync {
    fn read(&self) -> io::Result<Vec<u8>>;
    /// Overwrites it from the start, and returns once that is durable.
    fn write(&self, bytes: &[u8]) -> io::Result<()>;
}

#[derive(Debug)]
pub struct SigningFile {
    path: PathBuf,
    file: File,
}

impl SigningFile {
    /// Creates the file if need be, and holds it against other processes until dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref().to_path_buf();
        let unusable = |cause| StoreError::SigningFile { path: path.clone(), cause };
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(unusable)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::KeyInUse(path.clone()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        // A new name is durable only once the folder that lists it is synced.
        let folder = File::open(path.with_file_name("."));
        folder.and_then(|folder| folder.sync_all()).map_err(unusable)?;
        Ok(Self { path, file })
    }
}

impl SigningDisk for SigningFile {
    fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.path)
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, 0)?;
        self.file.sync_data()
    }
}

#[derive(Debug, Default)]
pub struct MemorySigningDisk(Mutex<Vec<u8>>);

impl MemorySigningDisk {
    pub fn copy(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl SigningDisk for MemorySigningDisk {
    fn read(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        *self.0.lock() = bytes.to_vec();
        Ok(())
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Saved {
    saves: u64,
    network: Digest,
    validator: ValidatorId,
    record: Vec<u8>,
}

impl Saved {
    fn to_sector(&self) -> [u8; SECTOR] {
        let mut sector = [0; SECTOR];
        let (checksum, payload) = sector.split_at_mut(CHECKSUM);
        postcard::to_slice(self, payload).expect("the largest certificate fits a sector");
        checksum.copy_from_slice(&crc32fast::hash(payload).to_be_bytes());
        sector
    }

    fn from_sector(sector: &[u8]) -> Option<Self> {
        let (checksum, payload) = sector.split_first_chunk()?;
        (*checksum == crc32fast::hash(payload).to_be_bytes())
            .then(|| postcard::from_bytes(payload).ok())?
    }
}

/// What was in the file.
#[derive(Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Record(Vec<u8>),
    /// Neither copy is whole.
    Damage,
}

pub struct SigningStore {
    disk: Arc<dyn SigningDisk>,
    latest: Saved,
}

impl SigningStore {
    pub fn open(
        disk: Arc<dyn SigningDisk>,
        network: &Digest,
        validator: ValidatorId,
    ) -> Result<(Self, Found), StoreError> {
        let bytes = disk.read().map_err(StoreError::Signing)?;
        let copies = bytes.chunks(SECTOR).filter_map(Saved::from_sector);
        let (saves, found) = match copies.max_by_key(|copy| copy.saves) {
            Some(copy) if (copy.network, copy.validator) != (*network, validator) => {
                let Saved { network, validator, .. } = copy;
                return Err(StoreError::OtherSigner { network, validator });
            }
            Some(copy) => (copy.saves, Found::Record(copy.record)),
            None if bytes.iter().all(|&byte| byte == 0) => (0, Found::Nothing),
            None => (0, Found::Damage),
        };
        let latest = Saved { saves, network: *network, validator, record: Vec::new() };
        Ok((Self { disk, latest }, found))
    }

    /// `record` has at most 450 bytes.
    pub fn save(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        self.latest = Saved { saves: self.latest.saves + 1, record, ..self.latest };
        self.disk.write(&self.latest.to_sector().repeat(2)).map_err(StoreError::Signing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(bytes: &[u8], validator: ValidatorId) -> Result<Found, StoreError> {
        let disk = Arc::new(MemorySigningDisk(Mutex::new(bytes.to_vec())));
        SigningStore::open(disk, &Digest::default(), validator).map(|(_, found)| found)
    }

    #[test]
    fn the_newer_whole_copy_is_read_whichever_sector_is_stale_or_damaged() {
        let disk = Arc::new(MemorySigningDisk::default());
        let (mut store, first) = SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap();
        assert_eq!(first, Found::Nothing);
        let [old, new] = [1, 2].map(|byte| {
            store.save(vec![byte; 450]).unwrap();
            disk.read().unwrap()
        });
        let newest = Found::Record(vec![2; 450]);
        for torn in [[&old[..SECTOR], &new[SECTOR..]], [&new[..SECTOR], &old[SECTOR..]]] {
            assert_eq!(found(&torn.concat(), 3).unwrap(), newest);
        }
        for at in 0..new.len() {
            let mut damaged = new.clone();
            damaged[at] ^= 1;
            assert_eq!(found(&damaged, 3).unwrap(), newest);
            damaged[(at + SECTOR) % new.len()] ^= 1;
            assert_eq!(found(&damaged, 3).unwrap(), Found::Damage);
        }
        assert!(matches!(found(&new, 4), Err(StoreError::OtherSigner { validator: 3, .. })));
    }

    #[test]
    fn one_process_at_a_time_signs_with_a_record() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record");
        let first = SigningFile::open(&path).unwrap();
        first.write(b"saved").unwrap();
        assert!(matches!(SigningFile::open(&path), Err(StoreError::KeyInUse(_))));
        drop(first);
        assert_eq!(SigningFile::open(&path).unwrap().read().unwrap(), b"saved");
    }
}
