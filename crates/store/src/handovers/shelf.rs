//! The file of handovers, its copy beside the signing record, and an index by era, by seat and by key.
//! Each handover is written to the same place in both files.

use crate::{DataFile, Disk, StoreError, database::Database};
use lattice_protocol::{Change, Committee, Digest, Handover, KeyRegister, KeyUse, ValidatorId};
use parking_lot::{Mutex, RwLock};
use redb::{ReadTransaction, ReadableTable, TableDefinition};
use serde::{Serialize, de::DeserializeOwned};
use std::{io, ops::Range, sync::Arc};

const FILE: DataFile = DataFile::Handovers;
const INDEX: DataFile = DataFile::HandoverIndex;
/// A length and a checksum.
const HEAD_BYTES: u64 = 8;
/// No handover is longer, so a damaged length cannot fill the memory.
const MAX_RECORD_BYTES: u64 = 16 << 20;
const COPIED_AT_ONCE: usize = 1 << 20;

/// By era, where its handover begins.
const PLACES: TableDefinition<u64, u64> = TableDefinition::new("places");
/// The seat and the era of each handover that changed a seat's keys.
const TENURES: TableDefinition<(ValidatorId, u64), ()> = TableDefinition::new("tenures");
/// By half its digest, the seat of each new key and the era whose handover brought it.
const KEYS: TableDefinition<u128, (ValidatorId, u64)> = TableDefinition::new("keys");

/// The seat that has other keys after this change, or none.
pub fn rekeyed_by(change: &Change) -> Option<ValidatorId> {
    change.new_identity().map(|(seat, _)| seat).or(change.unseats())
}

fn half(digest: &Digest) -> u128 {
    u128::from_be_bytes(*digest.0.first_chunk().expect("a digest is longer"))
}

/// With the checksum that it should have.
fn unchecked_record(disk: &dyn Disk, offset: u64) -> Option<(Vec<u8>, u32)> {
    let mut head = [[0; 4]; 2];
    disk.read_at(FILE, offset, head.as_flattened_mut()).ok()?;
    let [len, checksum] = head.map(u32::from_be_bytes);
    let mut record = vec![0; Some(len).filter(|&len| u64::from(len) <= MAX_RECORD_BYTES)? as usize];
    disk.read_at(FILE, offset + HEAD_BYTES, &mut record).ok()?;
    Some((record, checksum))
}

/// Of any network.
pub fn begins_with_handover(disk: &dyn Disk) -> bool {
    unchecked_record(disk, 0)
        .is_some_and(|(record, _)| postcard::from_bytes::<Handover>(&record).is_ok())
}

pub fn begins_with_handover_of(disk: &dyn Disk, network: &Digest) -> bool {
    unchecked_record(disk, 0).is_some_and(|(record, its)| checksum(network, &record) == its)
}

fn checksum(network: &Digest, record: &[u8]) -> u32 {
    crc32fast::hash(&[&network.0, record].concat())
}

/// Where the next record begins in the data folder's file and in the copy. They differ only if one
/// of them came from another node, whose certificates can have other lengths.
pub type Cursor = [u64; 2];

#[derive(Debug)]
pub struct Shelf {
    disk: Arc<dyn Disk>,
    pub copy: Option<Arc<dyn Disk>>,
    pub genesis: Arc<Committee>,
    /// With how many handovers it lists. A network that has had few needs none.
    index: RwLock<Option<(Database, u64)>>,
    /// The most that a forgotten index listed. Readers may rely on that many until the era ends.
    pub most_listed: Mutex<u64>,
    pub damage: Mutex<Option<String>>,
    /// To a handover that the index lacks, and that is therefore still in memory.
    pub unlisted_damage: Mutex<Option<StoreError>>,
}

impl Shelf {
    pub fn new(genesis: Arc<Committee>, disk: Arc<dyn Disk>, copy: Option<Arc<dyn Disk>>) -> Self {
        let (index, most_listed, damage, unlisted_damage) = <_>::default();
        Self { disk, copy, genesis, index, most_listed, damage, unlisted_damage }
    }

    /// Returns the checkpoint, if an index was made. `count` says how many handovers that covers.
    pub fn open_index<T: DeserializeOwned>(
        &self,
        count: fn(&T) -> u64,
    ) -> Result<Option<T>, StoreError> {
        let decode = |bytes: &[u8]| postcard::from_bytes(bytes).ok();
        let (index, checkpoint) = Database::open_if_made(self.disk.clone(), INDEX, decode)?.unzip();
        *self.index.write() = index.zip(checkpoint.as_ref().map(count));
        Ok(checkpoint)
    }

    pub fn forget_index(&self) {
        if let Some((_, listed)) = self.index.write().take() {
            let mut most = self.most_listed.lock();
            *most = listed.max(*most);
        }
    }

    /// The record that begins at `offset`, and where it ends. `None` if it is torn, damaged, or of
    /// another network or history.
    fn record_in(&self, disk: &dyn Disk, offset: u64) -> Option<(Handover, u64)> {
        let (record, its) = unchecked_record(disk, offset)?;
        let handover = postcard::from_bytes(&record).ok()?;
        let end = offset + HEAD_BYTES + record.len() as u64;
        (self.checksum(&handover, &record) == its).then_some((handover, end))
    }

    /// The handover that ends `era`, from whichever file has it at `cursor`, and the cursor after it.
    pub fn next(&self, era: u64, cursor: Cursor) -> Option<(Handover, Cursor)> {
        let read = |disk: &dyn Disk, offset| {
            let (found, end) = self.record_in(disk, offset)?;
            (found.era() == era).then_some((found, end - offset))
        };
        let own = read(&*self.disk, cursor[0]);
        let copied = self.copy.as_deref().and_then(|copy| read(copy, cursor[1]));
        let copied_len = copied.as_ref().map(|&(_, len)| len);
        let (handover, len) = own.or(copied)?;
        Some((handover, [cursor[0] + len, cursor[1] + copied_len.unwrap_or(len)]))
    }

    /// Whether the record there is sound, and of a history that the genesis file has given up.
    fn is_given_up_in(&self, disk: &dyn Disk, offset: u64) -> bool {
        let is_of_ours = |(record, its): (Vec<u8>, u32)| {
            self.genesis.histories().iter().any(|history| checksum(history, &record) == its)
        };
        unchecked_record(disk, offset).is_some_and(is_of_ours)
            && self.record_in(disk, offset).is_none()
    }

    pub fn is_given_up(&self, offset: u64) -> bool {
        self.is_given_up_in(&*self.disk, offset)
    }

    /// Whether anything of this history may lie in the file past `end`.
    pub fn goes_on_after(&self, end: u64) -> bool {
        self.disk.len(FILE).ok().is_none_or(|len| len > end) && !self.is_given_up(end)
    }

    fn checksum(&self, handover: &Handover, record: &[u8]) -> u32 {
        checksum(self.genesis.history_at(handover.view), record)
    }

    fn put(&self, disk: &dyn Disk, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_given_up_in(disk, offset) {
            disk.set_len(FILE, offset)?;
        }
        disk.write_at(FILE, offset, bytes).and_then(|()| disk.sync(FILE))
    }

    /// Syncs the handovers at `*end`, which it moves on, and returns where each begins.
    pub fn write(&self, handovers: &[Handover], end: &mut u64) -> Result<Vec<u64>, StoreError> {
        // An index that lists given-up handovers would seem to fit those that take their place.
        if self.is_given_up(*end) && self.index.read().is_none() {
            let emptied = self.disk.set_len(INDEX, 0);
            emptied.and_then(|()| self.disk.sync(INDEX)).map_err(StoreError::io(INDEX))?;
        }
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        for handover in handovers {
            let record = postcard::to_stdvec(handover).expect("a handover is plain data");
            places.push(*end + bytes.len() as u64);
            bytes.extend(
                [record.len() as u32, self.checksum(handover, &record)]
                    .map(u32::to_be_bytes)
                    .concat(),
            );
            bytes.extend(record);
        }
        self.put(&*self.disk, *end, &bytes).map_err(StoreError::io(FILE))?;
        if let Some(copy) = &self.copy {
            self.put(&**copy, *end, &bytes).map_err(StoreError::Signing)?;
        }
        *end += bytes.len() as u64;
        Ok(places)
    }

    pub fn list(
        &self,
        handovers: &[Handover],
        places: &[u64],
        checkpoint: &impl Serialize,
    ) -> Result<(), StoreError> {
        if self.index.read().is_none() {
            *self.index.write() = Some((Database::create(self.disk.clone(), INDEX)?, 0));
        }
        let held = self.index.read();
        let (index, _) = held.as_ref().expect("only the writer forgets it");
        let listed = index.commit(checkpoint, |tables| {
            let (mut by_era, mut keys) = (tables.open_table(PLACES)?, Vec::new());
            let mut tenures = tables.open_table(TENURES)?;
            for (handover, place) in handovers.iter().zip(places) {
                let era = handover.era();
                by_era.insert(era, place)?;
                for seat in handover.changes.iter().filter_map(rekeyed_by) {
                    tenures.insert((seat, era), ())?;
                }
                for (seat, identity) in handover.changes.iter().filter_map(Change::new_identity) {
                    keys.extend(identity.key_digests().map(|key| (half(&key), (seat, era))));
                }
            }
            // Neighbours then share the pages that are in the small cache.
            keys.sort_by_key(|(key, _)| *key);
            let mut by_key = tables.open_table(KEYS)?;
            keys.into_iter().try_for_each(|(key, owner)| Ok(by_key.insert(key, owner).map(drop)?))
        });
        drop(held);
        listed.map_err(|error| self.note(error))?;
        self.index.write().iter_mut().for_each(|(_, count)| *count += handovers.len() as u64);
        Ok(())
    }

    fn note(&self, error: StoreError) -> StoreError {
        if matches!(error, StoreError::Corrupt { .. }) {
            self.damage.lock().get_or_insert(error.to_string());
        }
        error
    }

    /// Fails unless the index lists the first `count` handovers.
    fn look_up<T>(
        &self,
        count: u64,
        read: impl FnOnce(&ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, StoreError> {
        match &*self.index.read() {
            Some((index, listed)) if *listed >= count => index.read(read).map_err(|e| self.note(e)),
            _ => Err(StoreError::corrupt(FILE, "some handovers are being fetched again")),
        }
    }

    fn place_of(&self, era: u64) -> Result<Option<u64>, StoreError> {
        self.look_up(era + 1, |tables| {
            Ok(tables.open_table(PLACES)?.get(era)?.map(|place| place.value()))
        })
    }

    pub fn handover(&self, era: u64) -> Result<Handover, StoreError> {
        self.handover_at(era, self.place_of(era)?).map_err(|error| self.note(error))
    }

    /// Returns whether the copy, if there is one, has the last listed handover in its place. An empty
    /// copy is filled first, which is far quicker than following every handover again.
    pub fn copy_up_to(&self, era: u64, end: u64) -> Result<bool, StoreError> {
        let place = self.place_of(era)?;
        if let Some((copy, last)) = self.copy.as_deref().zip(place)
            && copy.len(FILE).map_err(StoreError::Signing)? == 0
        {
            // The last one vouches for the rest, so it is written only once they are durable.
            [0..last, last..end].into_iter().try_for_each(|bytes| self.copy_bytes(copy, bytes))?;
        }
        Ok(self.check_copy(era, place).is_ok())
    }

    fn copy_bytes(&self, copy: &dyn Disk, bytes: Range<u64>) -> Result<(), StoreError> {
        for start in bytes.clone().step_by(COPIED_AT_ONCE) {
            let mut chunk = vec![0; COPIED_AT_ONCE.min((bytes.end - start) as usize)];
            let unreadable =
                |cause| StoreError::corrupt(FILE, format!("it cannot be read: {cause}"));
            self.disk.read_at(FILE, start, &mut chunk).map_err(unreadable)?;
            copy.write_at(FILE, start, &chunk).map_err(StoreError::Signing)?;
        }
        copy.sync(FILE).map_err(StoreError::Signing)
    }

    /// Notes damage to either file.
    pub fn check_listed(&self, era: u64) {
        if let Ok(place) = self.place_of(era) {
            _ = self.check_both(era, place).map_err(|error| self.note(error));
        }
    }

    pub fn check_unlisted(&self, era: u64, place: u64) {
        if let Err(damage) = self.check_both(era, Some(place)) {
            *self.unlisted_damage.lock() = Some(damage);
        }
    }

    fn check_both(&self, era: u64, place: Option<u64>) -> Result<(), StoreError> {
        self.handover_at(era, place).and_then(|_| self.check_copy(era, place))
    }

    fn check_copy(&self, era: u64, place: Option<u64>) -> Result<(), StoreError> {
        let Some(copy) = self.copy.as_deref() else { return Ok(()) };
        let found = place.and_then(|place| self.record_in(copy, place));
        let damage = format!("the copy of handover {era} beside the signing record is damaged");
        let is_sound = found.is_some_and(|(found, _)| found.era() == era);
        is_sound.then_some(()).ok_or_else(|| StoreError::corrupt(FILE, damage))
    }

    fn handover_at(&self, era: u64, place: Option<u64>) -> Result<Handover, StoreError> {
        let found = place.and_then(|place| self.record_in(&*self.disk, place));
        let damaged = || StoreError::corrupt(FILE, format!("handover {era} fails its checksum"));
        found.map(|(found, _)| found).filter(|found| found.era() == era).ok_or_else(damaged)
    }

    /// Without the index, and so slowly. An honest peer must not be blamed for a key meanwhile.
    fn search_for(&self, key: &Digest, era: u64) -> KeyUse {
        let mut cursor = Cursor::default();
        for ended in 0..era {
            let Some((handover, next)) = self.next(ended, cursor) else { return KeyUse::Unknown };
            let mut new = handover.changes.iter().filter_map(Change::new_identity);
            if let Some((seat, _)) = new.find(|(_, it)| it.key_digests().contains(key)) {
                return KeyUse::Seat(seat);
            }
            cursor = next;
        }
        KeyUse::Never
    }

    /// The latest `most` eras before `era` whose handovers changed the seat's keys, oldest first.
    pub fn new_keys(
        &self,
        seat: ValidatorId,
        era: u64,
        most: usize,
    ) -> Result<Vec<u64>, StoreError> {
        if era == 0 {
            return Ok(Vec::new());
        }
        self.look_up(era, |tables| {
            let table = tables.open_table(TENURES)?;
            let latest = table.range((seat, 0)..(seat, era))?.rev().take(most);
            let eras: Result<Vec<_>, _> =
                latest.map(|row| row.map(|(key, _)| key.value().1)).collect();
            Ok(eras?.into_iter().rev().collect())
        })
    }
}

impl KeyRegister for Shelf {
    fn use_of(&self, key: &Digest, era: u64) -> KeyUse {
        let found = self.look_up(era, |tables| {
            Ok(tables.open_table(KEYS)?.get(half(key))?.map(|owner| owner.value()))
        });
        match (self.genesis.use_of(key), found) {
            (KeyUse::Seat(seat), _) => KeyUse::Seat(seat),
            (_, Ok(Some((seat, brought)))) if brought < era => KeyUse::Seat(seat),
            (_, Ok(_)) => KeyUse::Never,
            (_, Err(_)) => self.search_for(key, era),
        }
    }
}
