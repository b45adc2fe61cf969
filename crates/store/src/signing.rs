//! The signing record's contents.
//!
//! The file holds two copies, each in a sector of its own, and every save writes both. So a power
//! cut leaves the old record or the new, and damage to one sector loses nothing. A record names the
//! file that it was written to, so one that has come back from a backup is known for what it is.

mod file;

pub use file::SigningFile;

use crate::StoreError;
use lattice_protocol::{Digest, ValidatorId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{fmt, io, sync::Arc};

const SECTOR: usize = 512;
const CHECKSUM: usize = 4;

/// Tells a file from every copy of it.
pub type FileId = [u8; 8];

/// One small file, which is empty at first.
pub trait SigningDisk: fmt::Debug + Send + Sync {
    fn read(&self) -> io::Result<Vec<u8>>;
    /// Overwrites it from the start, and returns once that is durable. `saves` counts such calls.
    fn write(&self, bytes: &[u8], saves: u64) -> io::Result<()>;
    fn id(&self) -> FileId;
    /// Whether contents of so many saves were put back over later ones.
    fn was_overwritten(&self, _saves: u64) -> bool {
        false
    }
}

#[derive(Debug, Default)]
pub struct MemorySigningDisk {
    bytes: Mutex<Vec<u8>>,
    generation: u64,
}

impl MemorySigningDisk {
    /// The same file, as a killed process leaves it.
    pub fn copy(&self) -> Self {
        Self { bytes: Mutex::new(self.bytes.lock().clone()), generation: self.generation }
    }

    /// Another file with the same contents.
    pub fn restored(&self) -> Self {
        Self { generation: self.generation + 1, ..self.copy() }
    }
}

impl SigningDisk for MemorySigningDisk {
    fn read(&self) -> io::Result<Vec<u8>> {
        Ok(self.bytes.lock().clone())
    }

    fn write(&self, bytes: &[u8], _saves: u64) -> io::Result<()> {
        *self.bytes.lock() = bytes.to_vec();
        Ok(())
    }

    fn id(&self) -> FileId {
        self.generation.to_be_bytes()
    }
}

#[derive(Serialize, Deserialize)]
enum Origin {
    /// Release 0.2.0 left zeros here. All nodes upgrade at once, so its records are believed.
    Unnamed,
    /// The record covers every vote for as long as it is in this file.
    File(FileId),
    /// It may lack votes.
    Doubtful,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    saves: u64,
    network: Digest,
    validator: ValidatorId,
    record: Vec<u8>,
    origin: Origin,
}

impl Saved {
    fn read(disk: &dyn SigningDisk) -> Result<Result<Self, Found>, StoreError> {
        Ok(Self::parse(&disk.read().map_err(StoreError::Signing)?))
    }

    fn parse(bytes: &[u8]) -> Result<Self, Found> {
        let newest = bytes.chunks(SECTOR).filter_map(Self::from_sector).max_by_key(|it| it.saves);
        let is_blank = bytes.iter().all(|&byte| byte == 0);
        newest.ok_or(if is_blank { Found::Nothing } else { Found::Damage })
    }

    fn is_intact_in(&self, disk: &dyn SigningDisk) -> bool {
        let is_its_file = match self.origin {
            Origin::Unnamed => true,
            Origin::File(id) => id == disk.id(),
            Origin::Doubtful => false,
        };
        is_its_file && !disk.was_overwritten(self.saves)
    }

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
    /// Its votes were cast, and maybe later ones too: it is a copy, or was saved as not intact.
    Doubtful(Vec<u8>),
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
        let (saves, found) = match Saved::read(&*disk)? {
            Ok(saved) if (saved.network, saved.validator) != (*network, validator) => {
                let Saved { network, validator, .. } = saved;
                return Err(StoreError::OtherSigner { network, validator });
            }
            Ok(saved) if saved.is_intact_in(&*disk) => (saved.saves, Found::Record(saved.record)),
            Ok(saved) => (saved.saves, Found::Doubtful(saved.record)),
            Err(found) => (0, found),
        };
        let (record, origin) = (Vec::new(), Origin::Doubtful);
        let latest = Saved { saves, network: *network, validator, record, origin };
        Ok((Self { disk, latest }, found))
    }

    /// Marks the record in `disk` as intact, on its operator's word. Returns whether there is one.
    pub fn trust(disk: Arc<dyn SigningDisk>) -> Result<bool, StoreError> {
        let Ok(latest) = Saved::read(&*disk)? else { return Ok(false) };
        let record = latest.record.clone();
        Self { disk, latest }.save(record, true).map(|()| true)
    }

    /// `record` has at most 450 bytes.
    pub fn save(&mut self, record: Vec<u8>, is_intact: bool) -> Result<(), StoreError> {
        let origin = if is_intact { Origin::File(self.disk.id()) } else { Origin::Doubtful };
        let saves = self.latest.saves + 1;
        self.latest = Saved { saves, record, origin, ..self.latest };
        self.disk.write(&self.latest.to_sector().repeat(2), saves).map_err(StoreError::Signing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(bytes: &[u8], validator: ValidatorId) -> Result<Found, StoreError> {
        let disk = Arc::new(MemorySigningDisk { bytes: Mutex::new(bytes.to_vec()), generation: 0 });
        SigningStore::open(disk, &Digest::default(), validator).map(|(_, found)| found)
    }

    #[test]
    fn the_newer_whole_copy_is_read_whichever_sector_is_stale_or_damaged() {
        let disk = Arc::new(MemorySigningDisk::default());
        let (mut store, first) = SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap();
        assert_eq!(first, Found::Nothing);
        store.latest.saves = u64::MAX / 2;
        let [old, new] = [1, 2].map(|byte| {
            store.save(vec![byte; 450], true).unwrap();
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
    fn a_copy_is_doubtful_through_restarts_until_it_is_saved_as_intact() {
        let open = |disk: &Arc<MemorySigningDisk>| {
            SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap()
        };
        let first = Arc::default();
        open(&first).0.save(vec![1], true).unwrap();
        let copy = Arc::new(first.restored());
        let (mut store, found) = open(&copy);
        assert_eq!(found, Found::Doubtful(vec![1]));
        store.save(vec![2], false).unwrap();
        assert_eq!(open(&copy).1, Found::Doubtful(vec![2]));
        assert!(SigningStore::trust(copy.clone()).unwrap());
        assert_eq!(open(&copy).1, Found::Record(vec![2]));
    }

    #[test]
    fn a_record_that_names_no_file_is_believed() {
        let mut sector = [0; SECTOR];
        let released = (7_u64, Digest::default(), 3_u16, vec![1_u8, 2]);
        postcard::to_slice(&released, &mut sector[CHECKSUM..]).unwrap();
        let checksum = crc32fast::hash(&sector[CHECKSUM..]);
        sector[..CHECKSUM].copy_from_slice(&checksum.to_be_bytes());
        assert_eq!(found(&sector.repeat(2), 3).unwrap(), Found::Record(vec![1, 2]));
    }
}
