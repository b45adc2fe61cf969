//! The signing record's contents.
//!
//! The file holds three copies, each in a block of its own. A save writes two with one sync, and then
//! mirrors them in the third, which it does not sync. The next save leaves one of the first two alone. So
//! a power cut that garbles all that is on its way to the disk leaves every save that has returned. And
//! such a save is on the disk twice, since one copy that rots would pass for a torn write of it.
//!
//! A record names the file that it was written to, so one that has come back from a backup is known
//! for what it is.

mod file;
mod handovers;
mod stamp;

pub use file::SigningFile;
pub use handovers::{KeptHandovers, forget_kept_handovers};

use crate::{Disk, MemoryDisk, StoreError};
use lattice_protocol::{Digest, ValidatorId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{fmt, io, sync::Arc};

/// The most that a drive is taken to tear at once.
pub const SIGNING_BLOCK: usize = 4096;
const COPIES: usize = 3;
/// A copy fills the first sector of its block, or all of it if it needs more, as in a hold. Up to
/// release 0.4.0 both lay in the first block.
const SECTOR: usize = 512;
const CHECKSUM: usize = 4;

/// In place of a validator, in the record of a new operator that has yet to learn its seat.
pub const NO_SEAT: ValidatorId = ValidatorId::MAX;

/// Tells a file from every copy of it.
pub type FileId = [u8; 8];

/// One small file, which is empty at first.
pub trait SigningDisk: fmt::Debug + Send + Sync {
    fn read(&self) -> io::Result<Vec<u8>>;
    /// Overwrites the blocks at these bytes, and returns once both are durable. `saves` counts such calls.
    fn write(&self, at: [usize; 2], block: &[u8], saves: u64) -> io::Result<()>;
    /// Overwrites the third block, and does not wait for the disk.
    fn mirror(&self, at: usize, block: &[u8]) -> io::Result<()>;
    /// Where the handovers are kept beside the record, as [`crate::DataFile::Handovers`]. `None` if
    /// it has no folder of its own.
    fn handovers(&self) -> io::Result<Option<Arc<dyn Disk>>>;
    fn id(&self) -> FileId;
    /// The same from inside a container and from its host.
    fn portable_id(&self) -> FileId {
        self.id()
    }
    /// Whether [`Self::id`] will be the same after the machine's next boot.
    fn does_id_last(&self) -> bool {
        true
    }
    /// Whether a seal or a stamp has been copied to where it lies.
    fn has_copied_evidence(&self) -> bool {
        false
    }
    /// The most saves that a seal or a stamp has counted.
    fn known_saves(&self) -> u64 {
        0
    }
    /// Whether a seal is there, without which neither of those shows a restore.
    fn is_sealed(&self) -> bool {
        true
    }
    /// Whether a stamp is there, which is all the evidence that release 0.3.0 left.
    fn is_stamped(&self) -> bool {
        true
    }
}

#[derive(Debug, Default)]
pub struct MemorySigningDisk {
    bytes: Mutex<Vec<u8>>,
    generation: u64,
    pub handovers: Arc<MemoryDisk>,
}

impl MemorySigningDisk {
    /// The same file, as a killed process leaves it.
    pub fn copy(&self) -> Self {
        let (bytes, handovers) = (self.bytes.lock().clone(), self.handovers.copy());
        Self { bytes: bytes.into(), generation: self.generation, handovers: handovers.into() }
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

    fn write(&self, at: [usize; 2], block: &[u8], _saves: u64) -> io::Result<()> {
        at.into_iter().try_for_each(|at| self.mirror(at, block))
    }

    fn mirror(&self, at: usize, block: &[u8]) -> io::Result<()> {
        let mut bytes = self.bytes.lock();
        let len = bytes.len().max(at + block.len());
        bytes.resize(len, 0);
        bytes[at..][..block.len()].copy_from_slice(block);
        Ok(())
    }

    fn handovers(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(Some(self.handovers.clone()))
    }

    fn id(&self) -> FileId {
        self.generation.to_be_bytes()
    }
}

#[derive(Serialize, Deserialize)]
enum Origin {
    /// Release 0.2.0 left zeros here.
    Unnamed,
    /// Release 0.3.0 wrote this and the next, and made no seal.
    Unsealed(FileId),
    Doubtful,
    /// What the record says of itself holds for as long as it is in this file.
    File(FileId),
    /// The same, from a command that may have run outside the node's container, or from a machine
    /// with no lasting id.
    Portable(FileId),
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
    fn parse(bytes: &[u8]) -> Result<Self, Found> {
        let places = bytes.chunks(SECTOR).chain(bytes.chunks(SIGNING_BLOCK));
        let newest = places.filter_map(Self::from_place).max_by_key(|it| it.saves);
        let is_blank = bytes.iter().all(|&byte| byte == 0);
        newest.ok_or(if is_blank { Found::Nothing } else { Found::Damage })
    }

    fn is_released(&self) -> bool {
        !matches!(self.origin, Origin::File(_) | Origin::Portable(_))
    }

    fn found_in(self, disk: &dyn SigningDisk) -> Found {
        let is_its_file = match self.origin {
            Origin::Unnamed => true,
            Origin::Unsealed(id) => id == disk.id(),
            Origin::Doubtful => false,
            Origin::File(id) => id == disk.id() && disk.is_sealed(),
            Origin::Portable(id) => id == disk.portable_id() && disk.is_sealed(),
        };
        let is_unproven = match self.origin {
            Origin::Unnamed => true,
            Origin::Unsealed(_) => !disk.is_stamped(),
            _ => false,
        };
        if disk.known_saves() > self.saves {
            Found::Behind(self.record)
        } else if !is_its_file || disk.has_copied_evidence() {
            Found::Doubtful(self.record)
        } else if is_unproven {
            Found::Unproven(self.record)
        } else {
            Found::Record(self.record)
        }
    }

    fn to_block(&self) -> [u8; SIGNING_BLOCK] {
        let mut block = [0; SIGNING_BLOCK];
        let used = postcard::to_slice(self, &mut block[CHECKSUM..]).expect("a record fits a block");
        let place = if CHECKSUM + used.len() <= SECTOR { SECTOR } else { SIGNING_BLOCK };
        let (checksum, payload) = block[..place].split_at_mut(CHECKSUM);
        checksum.copy_from_slice(&crc32fast::hash(payload).to_be_bytes());
        block
    }

    fn from_place(place: &[u8]) -> Option<Self> {
        let (checksum, payload) = place.split_first_chunk()?;
        (*checksum == crc32fast::hash(payload).to_be_bytes())
            .then(|| postcard::from_bytes(payload).ok())?
    }
}

/// What was in the file.
#[derive(Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Record(Vec<u8>),
    /// An earlier release left it, and it may or may not be a copy.
    Unproven(Vec<u8>),
    /// Its votes were cast, and maybe later ones too: it is a copy.
    Doubtful(Vec<u8>),
    /// Later saves are known to have followed it.
    Behind(Vec<u8>),
    /// No copy is whole, or only the seal is left to say that there was a record.
    Damage,
}

pub struct SigningStore {
    disk: Arc<dyn SigningDisk>,
    latest: Saved,
    /// Where the blocks begin. The first has the latest save durably, so the next overwrites it last.
    places: [usize; COPIES],
}

impl SigningStore {
    pub const MOST_BYTES: usize = 4000;

    /// Refuses another signer's record. One that is empty binds no other network.
    pub fn open(
        disk: Arc<dyn SigningDisk>,
        network: &Digest,
        validator: ValidatorId,
    ) -> Result<(Self, Found), StoreError> {
        let bytes = disk.read().map_err(StoreError::Signing)?;
        let (saves, found) = match Saved::parse(&bytes) {
            Ok(saved) if saved.network != *network && saved.record.is_empty() => {
                (saved.saves, Found::Nothing)
            }
            Ok(saved)
                if saved.network != *network
                    || ![validator, NO_SEAT].contains(&saved.validator) =>
            {
                let Saved { network, validator, .. } = saved;
                return Err(StoreError::OtherSigner { network, validator });
            }
            Ok(saved) => (saved.saves, saved.found_in(&*disk)),
            Err(Found::Nothing) if disk.known_saves() > 0 => (0, Found::Damage),
            Err(found) => (0, found),
        };
        let (record, origin) = (Vec::new(), Origin::Doubtful);
        let latest = Saved { saves, network: *network, validator, record, origin };
        let is_latest = |block| Saved::parse(block).is_ok_and(|it| it.saves == saves);
        let mut places = std::array::from_fn(|nth| nth * SIGNING_BLOCK);
        places.rotate_left(bytes.chunks(SIGNING_BLOCK).position(is_latest).unwrap_or(0));
        Ok((Self { disk, latest, places }, found))
    }

    /// `record` has at most [`Self::MOST_BYTES`]. It is next found as [`Found::Record`], unless it is copied.
    pub fn save(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        match self.disk.does_id_last() {
            true => self.save_as(record, Origin::File(self.disk.id())),
            false => self.save_for_node(record),
        }
    }

    /// For a command that acts on a stopped node, perhaps from its container's host.
    pub fn save_for_node(&mut self, record: Vec<u8>) -> Result<(), StoreError> {
        self.save_as(record, Origin::Portable(self.disk.portable_id()))
    }

    fn save_as(&mut self, record: Vec<u8>, origin: Origin) -> Result<(), StoreError> {
        let saves = self.latest.saves + 1;
        self.latest = Saved { saves, record, origin, ..self.latest };
        let block = self.latest.to_block();
        let [kept, spare @ ..] = self.places;
        self.disk.write(spare, &block, saves).map_err(StoreError::Signing)?;
        self.places.reverse();
        self.disk.mirror(kept, &block).map_err(StoreError::Signing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(bytes: &[u8], validator: ValidatorId) -> Result<Found, StoreError> {
        let disk =
            Arc::new(MemorySigningDisk { bytes: Mutex::new(bytes.to_vec()), ..<_>::default() });
        SigningStore::open(disk, &Digest::default(), validator).map(|(_, found)| found)
    }

    #[test]
    fn the_newer_whole_copy_is_read_whichever_block_is_stale_or_damaged() {
        let disk = Arc::new(MemorySigningDisk::default());
        let (mut store, first) = SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap();
        assert_eq!(first, Found::Nothing);
        store.latest.saves = u64::MAX / 2;
        let [old, new] = [1, 2].map(|byte| {
            store.save(vec![byte; 450]).unwrap();
            disk.read().unwrap()
        });
        let newest = Found::Record(vec![2; 450]);
        for (first, second) in [(&old, &new), (&new, &old)] {
            let torn = [&first[..SIGNING_BLOCK], &second[SIGNING_BLOCK..]].concat();
            assert_eq!(found(&torn, 3).unwrap(), newest);
        }
        for at in (0..SECTOR).flat_map(|at| [at, SIGNING_BLOCK + at]) {
            let mut damaged = new.clone();
            damaged[at] ^= 1;
            assert_eq!(found(&damaged, 3).unwrap(), newest);
            damaged[(at + SIGNING_BLOCK) % new.len()] ^= 1;
            assert_eq!(found(&damaged, 3).unwrap(), newest);
            damaged[(at + 2 * SIGNING_BLOCK) % new.len()] ^= 1;
            assert_eq!(found(&damaged, 3).unwrap(), Found::Damage);
        }
        assert!(matches!(found(&new, 4), Err(StoreError::OtherSigner { validator: 3, .. })));
    }

    #[test]
    fn a_long_record_is_read_whole_unless_every_copy_is_damaged_in_some_sector() {
        let disk = Arc::new(MemorySigningDisk::default());
        let mut store = SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap().0;
        store.latest.saves = u64::MAX / 2;
        for len in (440..480).chain([4000, 1, 4000]) {
            store.save(vec![7; len]).unwrap();
            assert_eq!(found(&disk.read().unwrap(), 3).unwrap(), Found::Record(vec![7; len]));
        }
        for at in (9..SIGNING_BLOCK).step_by(SECTOR) {
            let mut damaged = disk.read().unwrap();
            for copy in 0..COPIES {
                assert_eq!(found(&damaged, 3).unwrap(), Found::Record(vec![7; 4000]));
                damaged[copy * SIGNING_BLOCK + at] ^= 1;
            }
            assert_eq!(found(&damaged, 3).unwrap(), Found::Damage);
        }
    }

    #[test]
    fn a_copy_is_doubtful_whoever_saved_it() {
        let open = |disk: &Arc<MemorySigningDisk>| {
            SigningStore::open(disk.clone(), &Digest::default(), 3).unwrap()
        };
        for save in [SigningStore::save, SigningStore::save_for_node] {
            let first = Arc::default();
            save(&mut open(&first).0, vec![1]).unwrap();
            assert_eq!(open(&first).1, Found::Record(vec![1]));
            assert_eq!(open(&Arc::new(first.restored())).1, Found::Doubtful(vec![1]));
        }
    }

    #[test]
    fn a_record_that_names_no_file_is_read_and_may_be_a_copy() {
        let mut sector = [0; SECTOR];
        let released = (7_u64, Digest::default(), 3_u16, vec![1_u8, 2]);
        postcard::to_slice(&released, &mut sector[CHECKSUM..]).unwrap();
        let checksum = crc32fast::hash(&sector[CHECKSUM..]);
        sector[..CHECKSUM].copy_from_slice(&checksum.to_be_bytes());
        assert_eq!(found(&sector.repeat(2), 3).unwrap(), Found::Unproven(vec![1, 2]));
    }
}
