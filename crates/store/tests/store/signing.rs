//! The signing record on a drive that garbles whole blocks when the power goes.

use crate::NETWORK;
use lattice_store::{FileId, Found, MemorySigningDisk, SIGNING_BLOCK, SigningDisk, SigningStore};
use parking_lot::Mutex;
use std::{collections::BTreeSet, io, sync::Arc};

/// Keeps what a power cut could leave after each write.
#[derive(Debug, Default)]
struct TearingDisk {
    file: MemorySigningDisk,
    unsynced: Mutex<BTreeSet<usize>>,
    synced: Mutex<Vec<u8>>,
    cuts: Mutex<Vec<Vec<u8>>>,
}

impl TearingDisk {
    fn holding(bytes: &[u8]) -> Arc<Self> {
        let disk = Self::default();
        disk.file.mirror(0, bytes).unwrap();
        Arc::new(disk)
    }
}

impl SigningDisk for TearingDisk {
    fn read(&self) -> io::Result<Vec<u8>> {
        self.file.read()
    }

    fn write(&self, at: [usize; 2], block: &[u8], _saves: u64) -> io::Result<()> {
        at.into_iter().try_for_each(|at| self.mirror(at, block))?;
        *self.synced.lock() = self.read()?;
        self.unsynced.lock().clear();
        Ok(())
    }

    fn mirror(&self, at: usize, block: &[u8]) -> io::Result<()> {
        self.file.mirror(at, block)?;
        let (mut unsynced, whole) = (self.unsynced.lock(), self.read()?);
        unsynced.extend((at..at + block.len()).map(|byte| byte / SIGNING_BLOCK));
        let mut garbled = whole.clone();
        for (number, block) in garbled.chunks_mut(SIGNING_BLOCK).enumerate() {
            if unsynced.contains(&number) {
                block.fill(0xa5);
            }
        }
        self.cuts.lock().extend([whole, garbled]);
        Ok(())
    }

    fn handovers(&self) -> io::Result<Option<Arc<dyn lattice_store::Disk>>> {
        Ok(None)
    }

    fn id(&self) -> FileId {
        self.file.id()
    }
}

fn open(disk: &Arc<TearingDisk>) -> (SigningStore, u8) {
    match SigningStore::open(disk.clone(), &NETWORK, 3).unwrap() {
        (store, Found::Record(record) | Found::Unproven(record)) => (store, record[0]),
        (_, found) => panic!("a power cut left {found:?}"),
    }
}

/// Saves three more records, and does the same after each power cut that could come meanwhile.
fn assert_no_cut_loses_a_save(bytes: &[u8], cuts_in_a_row: u8) {
    let disk = TearingDisk::holding(bytes);
    let (mut store, first) = open(&disk);
    for saved in first..first + 3 {
        store.save(vec![saved + 1]).unwrap();
        for cut in disk.cuts.lock().drain(..) {
            assert!([saved, saved + 1].contains(&open(&TearingDisk::holding(&cut)).1));
            if cuts_in_a_row > 1 {
                assert_no_cut_loses_a_save(&cut, cuts_in_a_row - 1);
            }
        }
    }
}

fn one_save() -> Vec<u8> {
    let disk = Arc::new(MemorySigningDisk::default());
    SigningStore::open(disk.clone(), &NETWORK, 3).unwrap().0.save(vec![1]).unwrap();
    disk.read().unwrap()
}

#[test]
fn a_garbled_block_loses_no_save_that_has_returned() {
    assert_no_cut_loses_a_save(&one_save(), 3);
}

#[test]
fn nor_does_it_while_an_earlier_release_s_two_sectors_become_blocks() {
    assert_no_cut_loses_a_save(&one_save()[..512].repeat(2), 3);
}

#[test]
fn nor_does_a_block_that_rots_after_a_power_cut_has_lost_all_that_was_not_synced() {
    let disk = TearingDisk::holding(&one_save());
    let (mut store, _) = open(&disk);
    for saved in 2..6 {
        store.save(vec![saved]).unwrap();
        let synced = disk.synced.lock().clone();
        for at in (0..synced.len()).step_by(SIGNING_BLOCK) {
            let mut rotten = synced.clone();
            rotten[at..][..SIGNING_BLOCK].fill(0xa5);
            assert_eq!(open(&TearingDisk::holding(&rotten)).1, saved, "with rot at {at}");
        }
    }
}
