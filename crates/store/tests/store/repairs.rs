//! Repairs that are cut short, and writes that a disk confirmed and lost.

use crate::{
    archive::{assert_serves, frontier},
    damage::{HELD, archived_disk, page_for, resumed},
    holes::{fill, whole},
    open, verdict, verdicts,
};
use lattice_protocol::Verdict;
use lattice_store::{Archive, DataFile, Disk, MemoryDisk, Store, StoreError};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, sync::Arc};

const LOSSES: [&[DataFile]; 5] = [
    &[DataFile::Verdicts],
    &[DataFile::Tree],
    &[DataFile::Verdicts, DataFile::Tree],
    &[DataFile::Verdicts, DataFile::Index],
    &[DataFile::Verdicts, DataFile::Tree, DataFile::Index],
];

fn served(archive: &Archive) -> BTreeSet<u64> {
    (0..archive.len()).filter(|&at| archive.get(at).is_ok()).collect()
}

/// What a copy of the disk serves, since reading tells an archive of its damage.
fn held(disk: &MemoryDisk) -> BTreeSet<u64> {
    served(&open(&Arc::new(disk.copy())).unwrap().archive)
}

/// One step, with a peer that supplies up to `page` verdicts.
fn step(archive: &Archive, page: u64) -> Result<(), StoreError> {
    let Some(lack) = archive.repair()? else { return Ok(()) };
    archive.restore(page_for(&lack, page))
}

fn grow(archive: &Archive, count: u64) -> Result<(), StoreError> {
    archive.append(&verdicts(archive.len()..archive.len() + count))?;
    archive.flush()
}

/// Repairs beside new verdicts, with no reader's help, until the archive says that it is sound.
fn mend(disk: &MemoryDisk, archive: &Archive, page: u64, case: &str) {
    for _ in 0..60 {
        let before = held(disk);
        if archive.damage().is_none() {
            let lacked = archive.len() - served(archive).len() as u64;
            return assert_eq!(lacked, 0, "{case}: it names no damage, and lacks verdicts");
        }
        step(archive, page).and_then(|()| grow(archive, 1)).unwrap();
        assert!(held(disk).is_superset(&before), "{case}: the repair destroyed a sound verdict");
    }
    panic!("{case}: the repair does not end");
}

#[test]
fn a_repair_that_is_cut_short_at_any_operation_is_finished_and_destroys_nothing() {
    let sound = archived_disk();
    for lost in LOSSES {
        let damaged = sound.copy();
        for &file in lost {
            damaged.set_len(file, damaged.len(file).unwrap() / 5).unwrap();
            damaged.sync(file).unwrap();
        }
        for cut in 0.. {
            let (disk, mut promised) = (Arc::new(damaged.copy()), HELD);
            disk.fail_after(cut);
            let first_life = open(&disk).and_then(|store| {
                store.archive.resume(&frontier(HELD))?;
                grow(&store.archive, 2)?;
                promised += 2;
                (0..4).try_for_each(|_| step(&store.archive, 70))
            });
            for (how, disk) in [("kill", disk.copy()), ("power cut", disk.crash(cut))] {
                let (disk, case) = (Arc::new(disk), format!("{lost:?}, {how} at {cut}"));
                mend(&disk, &resumed(&disk, &frontier(promised)), 45, &case);
            }
            if first_life.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn a_restart_does_not_forget_damage_that_awaits_a_peer() {
    let disk = Arc::new(archived_disk());
    disk.write_at(DataFile::Verdicts, 10, b"rot").unwrap();
    let archive = resumed(&disk, &frontier(HELD));
    assert!(archive.get(0).is_err() && archive.repair().unwrap().is_some());
    let disk = Arc::new(disk.copy());
    mend(&disk, &resumed(&disk, &frontier(HELD)), 45, "restarted");
}

#[test]
fn verdicts_that_filled_a_hole_keep_their_places_when_the_file_and_the_index_are_lost() {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    archive.skip_to(&frontier(90)).and_then(|()| grow(&archive, 30)).unwrap();
    fill(&archive, &whole(), 90).unwrap();
    let disk = Arc::new(disk.copy());
    [DataFile::Verdicts, DataFile::Index].iter().for_each(|&file| disk.set_len(file, 0).unwrap());
    let archive = resumed(&disk, &frontier(120));
    grow(&archive, 30).unwrap();
    mend(&disk, &archive, 45, "filled");
}

/// As release 0.3.0 left a folder, if it was killed in a repair.
#[test]
fn verdicts_that_are_listed_at_the_same_bytes_are_moved_apart() {
    let disk = Arc::new(archived_disk());
    let mut listing = [0; 62];
    disk.read_at(DataFile::Tree, 0, &mut listing).unwrap();
    listing[..8].copy_from_slice(&70_u64.to_be_bytes());
    let checksum = crc32fast::hash(&[&[0; 8], &listing[..58]].concat());
    listing[58..].copy_from_slice(&checksum.to_be_bytes());
    disk.write_at(DataFile::Tree, 0, &listing).unwrap();
    let archive = resumed(&disk, &frontier(HELD));
    for _ in 0..6 {
        served(&archive);
        step(&archive, 1).unwrap();
    }
    assert_eq!(served(&archive).len() as u64, HELD);
}

pub fn content(disk: &MemoryDisk, file: DataFile) -> Vec<u8> {
    let mut bytes = vec![0; disk.len(file).unwrap() as usize];
    disk.read_at(file, 0, &mut bytes).unwrap();
    bytes
}

/// Each block of the file system, and each page of redb, that `old` held otherwise.
pub fn stale_blocks(old: &[u8], new: &[u8]) -> Vec<(u64, Vec<u8>)> {
    let of_size = |size: usize| {
        let pairs = (0..).step_by(size).zip(old.chunks(size).zip(new.chunks(size)));
        let differing = pairs.filter(|(_, (old, new))| old != new && old.iter().any(|&it| it != 0));
        differing.map(|(offset, (old, _))| (offset, old.to_vec()))
    };
    [4096, 4608].into_iter().flat_map(of_size).collect()
}

#[test]
fn a_lost_write_to_the_index_denies_no_verdict_and_is_repaired() {
    const FLUSH: u64 = 150;
    let sound = Arc::new(MemoryDisk::new());
    let archive = open(&sound).unwrap().archive;
    let grown = |_| grow(&archive, FLUSH).map(|()| content(&sound, DataFile::Index)).unwrap();
    let (versions, tree) = (Vec::from_iter((0..6).map(grown)), frontier(6 * FLUSH));
    let blocks = [2, 4].map(|old| stale_blocks(&versions[old], &versions[5])).concat();
    assert!(blocks.len() > 20);
    for (offset, stale) in blocks {
        let disk = Arc::new(sound.copy());
        disk.write_at(DataFile::Index, offset, &stale).unwrap();
        let archive = resumed(&disk, &tree);
        (0..tree.size()).for_each(|sequence| assert_serves(&archive, sequence, &tree));
        grow(&archive, 1).unwrap();
    }
}

/// The index is larger than its cache, so its pages are read again.
#[test]
fn a_write_that_is_lost_while_the_node_runs_denies_no_verdict() {
    const FLUSH: u64 = 20_000;
    let routine = |sequence: u64| Verdict {
        sequence,
        shard: (sequence % 200) as u16,
        slot: (sequence / 200) as u32,
        ..verdict(0)
    };
    let disk = Arc::new(MemoryDisk::new());
    let (archive, mut versions) = (open(&disk).unwrap().archive, Vec::new());
    for flush in Vec::from_iter((0..5 * FLUSH).map(routine)).chunks(FLUSH as usize) {
        archive.append(flush).and_then(|()| archive.flush()).unwrap();
        versions.push(content(&disk, DataFile::Index));
    }
    for (offset, stale) in stale_blocks(&versions[2], &versions[4]) {
        disk.write_at(DataFile::Index, offset, &stale).unwrap();
    }
    for expected in (0..5 * FLUSH).step_by(7).map(routine) {
        let found = archive.find(expected.shard, expected.slot);
        assert!(found.into_iter().all(|found| found.as_ref() == Some(&expected)), "denied");
    }
    assert!(archive.damage().is_some());
}

/// Cuts a file, garbles a part of it, or loses a write to it.
fn spoil(disk: &MemoryDisk, earlier: &MemoryDisk, rng: &mut ChaCha8Rng) {
    let file = [DataFile::Verdicts, DataFile::Tree, DataFile::Index][rng.random_range(0..3)];
    let at = rng.random_range(0..=disk.len(file).unwrap());
    let stale = stale_blocks(&content(earlier, file), &content(disk, file));
    match (rng.random_range(0..4), stale.choose(rng)) {
        (0, _) => disk.set_len(file, 0),
        (1, _) => disk.set_len(file, at),
        (2, Some((offset, block))) => disk.write_at(file, *offset, block),
        _ => disk.write_at(file, at.saturating_sub(300), &[0; 300]),
    }
    .and_then(|()| disk.sync(file))
    .unwrap();
}

#[test]
fn lives_of_damage_holes_and_crashes_deny_no_verdict_and_end_whole() {
    let peer = open(&Arc::new(MemoryDisk::new())).unwrap().archive;
    peer.append(&verdicts(0..2000)).unwrap();
    for seed in 0..300 {
        let (mut disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(seed));
        let mut promised = 0;
        let read_all = |archive: &Archive| {
            let is_served = |expected: &Verdict| {
                let found = archive.find(expected.shard, expected.slot);
                found.map(|found| assert_eq!(found.as_ref(), Some(expected), "seed {seed}")).is_ok()
            };
            verdicts(0..archive.len()).into_iter().filter(is_served).count() as u64
        };
        for _ in 0..5 {
            let earlier = disk.copy();
            disk.fail_after(rng.random_range(0..150));
            _ = open(&disk).and_then(|Store { archive, .. }| {
                archive.resume(&frontier(promised))?;
                (0..8).try_for_each(|_| {
                    let count = rng.random_range(1..25);
                    match rng.random_range(0..7) {
                        0 => archive.skip_to(&frontier(archive.len() + count)),
                        1 => fill(&archive, &peer, count),
                        2 | 3 => grow(&archive, count),
                        4 => Ok(_ = read_all(&archive)),
                        _ => step(&archive, count),
                    }
                    .map(|()| promised = archive.flushed_len())
                })
            });
            disk = Arc::new(if rng.random() { disk.copy() } else { disk.crash(rng.random()) });
            (0..rng.random_range(0..3)).for_each(|_| spoil(&disk, &earlier, &mut rng));
        }
        let archive = resumed(&disk, &frontier(promised));
        let is_whole = (0..200).any(|_| {
            step(&archive, 40).and_then(|()| fill(&archive, &peer, 40)).unwrap();
            grow(&archive, 1).unwrap();
            read_all(&archive) == archive.len() && archive.damage().is_none()
        });
        assert!(is_whole, "seed {seed}: {:?}", archive.damage());
    }
}
