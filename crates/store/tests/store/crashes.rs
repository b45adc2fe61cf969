//! Seeded workloads, cut short at every disk operation in turn.

use crate::{open, verdicts};
use lattice_store::{MemoryDisk, Store, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

/// What the store has confirmed, and what it was writing when it failed.
#[derive(Default)]
struct Promised {
    records: Vec<Vec<u8>>,
    in_flight: Option<Vec<Vec<u8>>>,
    verdicts: u64,
}

fn random_records(rng: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
    let count = rng.random_range(0..4);
    let record = |_| {
        let longest = [1, 100, 5_000, 20_000, 300_000][rng.random_range(0..5u8) as usize];
        let pattern: [u8; 7] = rng.random();
        pattern.repeat(rng.random_range(0..longest) / 7)
    };
    (0..count).map(record).collect()
}

impl Promised {
    fn recover(&mut self, disk: &Arc<MemoryDisk>) -> Result<Store, StoreError> {
        let store = open(disk)?;
        let is_in_flight = self.in_flight.take().is_some_and(|records| records == store.records);
        assert!(is_in_flight || store.records == self.records, "the journal changed");
        assert_eq!(store.journal_damage, None, "a torn write was taken for damage");
        assert_eq!(store.archive.damage_found(), 0, "a torn flush was taken for damage");
        assert!(store.archive.len() >= self.verdicts, "flushed verdicts are gone");
        let all = store.archive.page(0, usize::MAX, usize::MAX)?;
        assert_eq!(all, verdicts(0..store.archive.len()));
        (self.records, self.verdicts) = (store.records.clone(), store.archive.len());
        Ok(store)
    }

    fn work(&mut self, disk: &Arc<MemoryDisk>, seed: u64) -> Result<(), StoreError> {
        let Store { mut journal, archive, .. } = self.recover(disk)?;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..12 {
            let records = random_records(&mut rng);
            match rng.random_range(0..5) {
                0 => {
                    archive.append(&verdicts(archive.len()..archive.len() + 13))?;
                    archive.flush()?;
                    self.verdicts = archive.len();
                    continue;
                }
                1 => journal.restart(self.in_flight.insert(records))?,
                _ => {
                    records.iter().for_each(|record| journal.append(record));
                    self.in_flight = Some([self.records.clone(), records].concat());
                    journal.sync()?;
                }
            }
            self.records = self.in_flight.take().unwrap();
        }
        Ok(())
    }

    fn work_until_full(&mut self, disk: &Arc<MemoryDisk>, seed: u64, operations: u64) {
        disk.fail_after(operations);
        if let Err(error) = self.work(disk, seed) {
            assert!(error.to_string().contains("the disk failed"), "{error}");
        }
    }
}

#[test]
fn a_power_cut_at_any_operation_loses_nothing_confirmed() {
    for seed in 0..8 {
        let whole = Arc::new(MemoryDisk::new());
        Promised::default().work(&whole, seed).unwrap();
        for cut in 0..=whole.operations() {
            let mut rng = ChaCha8Rng::seed_from_u64(seed << 32 | cut);
            let (mut disk, mut promised) = (Arc::new(MemoryDisk::new()), Promised::default());
            promised.work_until_full(&disk, seed, cut);
            // Later lives write over what the first left torn, and some follow a mere kill.
            for _ in 0..2 {
                disk = Arc::new(if rng.random() { disk.crash(rng.random()) } else { disk.copy() });
                promised.work_until_full(&disk, rng.random(), rng.random_range(0..25));
            }
            let recovered = promised.recover(&Arc::new(disk.crash(rng.random())));
            recovered.unwrap_or_else(|error| panic!("seed {seed}, cut {cut}: {error}"));
        }
    }
}

#[test]
fn a_batch_that_is_recovered_after_its_sync_failed_outlasts_a_power_cut() {
    let disk = Arc::new(MemoryDisk::new());
    let mut journal = open(&disk).unwrap().journal;
    journal.append(b"vote");
    disk.fail_after(1);
    journal.sync().unwrap_err();
    let restarted = Arc::new(disk.copy());
    assert_eq!(open(&restarted).unwrap().records, [b"vote"]);
    for seed in 0..8 {
        assert_eq!(open(&Arc::new(restarted.crash(seed))).unwrap().records, [b"vote"]);
    }
}

#[test]
fn a_journal_that_failed_once_confirms_nothing_more() {
    let disk = Arc::new(MemoryDisk::new());
    let mut journal = open(&disk).unwrap().journal;
    disk.fail_after(0);
    journal.append(b"vote");
    assert!(matches!(journal.sync(), Err(StoreError::Io { .. })));
    disk.fail_after(100);
    assert!(matches!(journal.sync(), Err(StoreError::Poisoned)));
    assert!(matches!(journal.restart(&[]), Err(StoreError::Poisoned)));
}

#[test]
fn a_clean_journal_and_archive_leave_the_disk_alone() {
    let disk = Arc::new(MemoryDisk::new());
    let Store { mut journal, archive, .. } = open(&disk).unwrap();
    let before = disk.operations();
    journal.sync().unwrap();
    archive.flush().unwrap();
    archive.append(&verdicts(0..50)).unwrap();
    assert_eq!(disk.operations(), before);
}

/// Each sync is a second or two on a slow disk, while the network may be waiting for this node.
#[test]
fn reopening_writes_and_syncs_the_journal_and_the_index_only_once() {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    archive.append(&verdicts(0..100)).unwrap();
    archive.flush().unwrap();
    let disk = Arc::new(disk.copy());
    let (before, store) = (disk.operations(), open(&disk).unwrap());
    assert!(disk.operations() - before <= 5, "{} operations", disk.operations() - before);
    assert_eq!(store.archive.page(0, usize::MAX, usize::MAX).unwrap(), verdicts(0..100));
}
