//! Synced data that changes or vanishes afterwards.

use crate::{open, refusal, verdict, verdicts};
use lattice_store::{DataFile, Disk, MemoryDisk, Store, StoreError};
use std::sync::Arc;

const PAGE: u64 = 4096;

/// The newer generation is in the even file: a restart on pages 0 and 1, then a batch a page.
fn used_disk() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let Store { mut journal, archive, .. } = open(&disk).unwrap();
    journal.restart(&[vec![1; 5_000]]).unwrap();
    for record in [b"second", b"latest"] {
        journal.append(record);
        journal.sync().unwrap();
    }
    archive.append(&verdicts(0..20)).unwrap();
    archive.flush().unwrap();
    Arc::new(disk.copy())
}

fn flipped(disk: &MemoryDisk, file: DataFile, offset: u64) -> Arc<MemoryDisk> {
    let (disk, mut byte) = (disk.copy(), [0]);
    disk.read_at(file, offset, &mut byte).unwrap();
    disk.write_at(file, offset, &[byte[0] ^ 4]).unwrap();
    Arc::new(disk)
}

fn place_of(disk: &MemoryDisk, bytes: &[u8]) -> (DataFile, u64) {
    let find = |file| {
        let mut content = vec![0; disk.len(file).unwrap() as usize];
        disk.read_at(file, 0, &mut content).unwrap();
        content.windows(bytes.len()).position(|window| window == bytes).map(|at| (file, at as u64))
    };
    DataFile::ALL.into_iter().find_map(find).unwrap()
}

#[test]
fn damage_before_the_last_batch_is_fatal() {
    let disk = used_disk();
    for offset in (0..3 * PAGE).step_by(37) {
        let error = refusal(open(&flipped(&disk, DataFile::JournalEven, offset)));
        assert!(error.contains("`journal-0` is corrupt"), "at {offset}: {error}");
    }
}

#[test]
fn a_broken_last_batch_is_a_torn_tail_and_is_written_over() {
    let disk = flipped(&used_disk(), DataFile::JournalEven, 3 * PAGE + 40);
    let Store { mut journal, records, .. } = open(&disk).unwrap();
    assert_eq!(records, [&[1; 5_000][..], b"second"]);
    journal.append(b"again");
    journal.sync().unwrap();
    let records = open(&Arc::new(disk.crash(0))).unwrap().records;
    assert_eq!(records, [&[1; 5_000][..], b"second", b"again"]);
}

#[test]
fn another_format_version_is_named() {
    let error = refusal(open(&flipped(&used_disk(), DataFile::JournalEven, 7)));
    assert!(error.contains("format version 5"), "{error}");
}

#[test]
fn a_lost_file_is_fatal() {
    let cases = DataFile::ALL.map(|file| vec![file]).into_iter();
    for lost in cases.chain([vec![DataFile::JournalEven, DataFile::JournalOdd]]) {
        let disk = used_disk();
        lost.iter().for_each(|&file| disk.set_len(file, 0).unwrap());
        assert!(matches!(open(&disk), Err(StoreError::Corrupt { .. })), "{lost:?}");
    }
}

#[test]
fn a_damaged_verdict_is_never_served() {
    let disk = used_disk();
    let (file, offset) = place_of(&disk, &verdict(9).digest.0);
    for offset in (offset..offset + 7_000).step_by(97) {
        let archive = open(&flipped(&disk, file, offset)).unwrap().archive;
        assert!(matches!(archive.get(9), Err(StoreError::Corrupt { .. })), "at {offset}");
        assert!(matches!(archive.find(1, 2), Err(StoreError::Corrupt { .. })));
        assert!(matches!(archive.page(0, 20, usize::MAX), Err(StoreError::Corrupt { .. })));
    }
}

#[test]
fn a_damaged_hash_never_enters_a_proof() {
    let disk = used_disk();
    let (file, offset) = place_of(&disk, &verdict(4).leaf().0);
    let archive = open(&flipped(&disk, file, offset)).unwrap().archive;
    assert!(matches!(archive.path(5, 20), Err(StoreError::Corrupt { .. })));
}
