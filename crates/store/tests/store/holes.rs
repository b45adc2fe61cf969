//! Verdicts that are skipped, and filled in later.

use crate::{
    archive::{assert_serves, frontier},
    damage::page_for,
    open, verdict, verdicts,
};
use lattice_store::{Archive, DataFile, Disk, MemoryDisk, Page, StoreError};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, sync::Arc};

const ALL: u64 = 120;

pub fn whole() -> Archive {
    let archive = open(&Arc::new(MemoryDisk::new())).unwrap().archive;
    archive.append(&verdicts(0..ALL)).unwrap();
    archive
}

/// As a node does, with the hashes that tie its verdicts to that tree.
fn skip(archive: &Archive, peer: &Archive, size: u64) -> Result<(), StoreError> {
    let (len, tree) = (archive.len(), frontier(size));
    if len < size {
        archive.keep_hashes(&peer.proved_leaf(len, size)?.check(len, size, tree.root()).unwrap().1);
    }
    archive.skip_to(&tree)
}

/// Fills in up to `most` verdicts, as a peer would prove them.
pub fn fill(archive: &Archive, peer: &Archive, most: u64) -> Result<(), StoreError> {
    let Some(hole) = archive.newest_hole() else { return Ok(()) };
    assert_eq!(hole.root, peer.frontier_at(hole.tree_size)?.root());
    let Range { start, end } = hole.sequences;
    let end = end.min(start + most);
    let (before, path) = (peer.frontier_at(start)?, peer.path(end - 1, hole.tree_size)?);
    archive.fill(vec![Page {
        before,
        verdicts: verdicts(start..end),
        tree_size: hole.tree_size,
        path,
    }])
}

/// Each verdict is served or said to be missing, and none is denied. Returns how many are missing.
pub fn count_missing(archive: &Archive) -> u64 {
    let is_missing =
        |expected: &_| match archive.find(verdict(*expected).shard, verdict(*expected).slot) {
            Err(StoreError::Missing) => matches!(archive.get(*expected), Err(StoreError::Missing)),
            found => found.unwrap().map(|found| assert_eq!(found, verdict(*expected))).is_none(),
        };
    (0..archive.len()).filter(is_missing).count() as u64
}

#[test]
fn verdicts_on_both_sides_of_a_hole_are_proved_while_it_fills() {
    let peer = whole();
    for (start, end) in [(0, 1), (0, 64), (0, 77), (1, 2), (5, 100), (32, 64), (37, 38), (63, 97)] {
        let archive = open(&Arc::new(MemoryDisk::new())).unwrap().archive;
        archive.append(&verdicts(0..start)).unwrap();
        skip(&archive, &peer, end).unwrap();
        assert!(matches!(archive.find(9, 9), Err(StoreError::Missing)));
        archive.append(&verdicts(end..ALL)).unwrap();
        let tree = frontier(ALL);
        (end..ALL).for_each(|sequence| assert_serves(&archive, sequence, &tree));
        while archive.missing() > 0 {
            assert_eq!(count_missing(&archive), archive.missing());
            fill(&archive, &peer, 7).unwrap();
            let held = (0..end - archive.missing()).chain(end..ALL);
            held.for_each(|sequence| assert_serves(&archive, sequence, &tree));
        }
        assert_eq!((archive.find(9, 9).unwrap(), archive.damage_found()), (None, 0));
    }
}

#[test]
fn a_page_that_does_not_begin_the_hole_is_refused() {
    let (peer, archive) = (whole(), open(&Arc::new(MemoryDisk::new())).unwrap().archive);
    archive.skip_to(&frontier(9)).unwrap();
    let page = Page {
        before: frontier(1),
        verdicts: verdicts(1..2),
        tree_size: 9,
        path: peer.path(1, 9).unwrap(),
    };
    assert!(matches!(archive.fill(vec![page]), Err(StoreError::Gap { offered: 1, held: 0 })));
    assert_eq!(archive.missing(), 9);
}

/// Appends, skips and fills at random until all is held.
fn work(archive: &Archive, peer: &Archive, rng: &mut ChaCha8Rng) -> Result<(), StoreError> {
    while archive.len() < ALL || archive.missing() > 0 {
        let (len, step) = (archive.len(), rng.random_range(1..30));
        match rng.random_range(0..3) {
            0 => archive.append(&verdicts(len..ALL.min(len + step))).and_then(|()| archive.flush()),
            1 => skip(archive, peer, ALL.min(len + step)),
            _ => fill(archive, peer, step),
        }?;
    }
    Ok(())
}

#[test]
fn power_cuts_among_skips_and_fills_leave_holes_and_never_damage() {
    let (peer, tree) = (whole(), frontier(ALL));
    for seed in 0..60 {
        let (mut disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(seed));
        let mut held = 0;
        let archive = loop {
            let archive = open(&disk).unwrap().archive;
            archive.resume(&archive.frontier()).unwrap();
            assert_eq!(count_missing(&archive), archive.missing(), "seed {seed}");
            assert!(archive.len() - archive.missing() >= held, "seed {seed}");
            assert_eq!(archive.damage_found(), 0, "seed {seed}");
            held = archive.len() - archive.missing();
            disk.fail_after(rng.random_range(0..60));
            if work(&archive, &peer, &mut rng).is_ok() {
                break archive;
            }
            disk = Arc::new(disk.crash(rng.random()));
        };
        (0..ALL).for_each(|sequence| assert_serves(&archive, sequence, &tree));
    }
}

#[test]
fn a_file_that_is_lost_beside_a_hole_denies_no_verdict_and_is_repaired() {
    let (peer, tree) = (whole(), frontier(ALL));
    for file in [DataFile::Verdicts, DataFile::Tree, DataFile::Index] {
        let disk = Arc::new(MemoryDisk::new());
        let archive = open(&disk).unwrap().archive;
        archive.append(&verdicts(0..20)).and_then(|()| archive.skip_to(&frontier(90))).unwrap();
        archive.append(&verdicts(90..ALL)).and_then(|()| archive.flush()).unwrap();
        fill(&archive, &peer, 25).unwrap();
        disk.set_len(file, 0).unwrap();

        let archive = open(&Arc::new(disk.copy())).unwrap().archive;
        archive.resume(&tree).unwrap();
        for _ in 0..30 {
            for expected in verdicts(0..ALL) {
                let found = archive.find(expected.shard, expected.slot);
                assert!(found.into_iter().all(|found| found.as_ref() == Some(&expected)), "{file}");
            }
            if let Some(lack) = archive.repair().unwrap() {
                archive.restore(page_for(&lack, ALL)).unwrap();
            }
            fill(&archive, &peer, 5).unwrap();
        }
        (0..ALL).for_each(|sequence| assert_serves(&archive, sequence, &tree));
        assert_eq!((archive.damage(), archive.missing()), (None, 0), "{file}");
    }
}

/// A node answers no one meanwhile, and on a slow disk each commit takes seconds.
#[test]
fn a_skip_takes_hardly_more_writes_and_syncs_than_its_flush() {
    let operations = |step: fn(&Archive) -> Result<(), StoreError>| {
        let disk = Arc::new(MemoryDisk::new());
        let archive = open(&disk).unwrap().archive;
        archive.append(&verdicts(0..20)).unwrap();
        let before = disk.operations();
        step(&archive).unwrap();
        disk.operations() - before
    };
    let (flush, skip) = (operations(Archive::flush), operations(|it| it.skip_to(&frontier(90))));
    assert!(skip <= flush + 1, "{skip} against {flush}");
}

#[test]
fn the_search_for_a_shard_s_next_verdict_passes_over_no_hole() {
    let (peer, archive) = (whole(), open(&Arc::new(MemoryDisk::new())).unwrap().archive);
    archive.append(&verdicts(0..10)).unwrap();
    archive.skip_to(&frontier(50)).unwrap();
    archive.append(&verdicts(50..80)).unwrap();
    archive.flush().unwrap();
    archive.append(&verdicts(80..ALL)).unwrap();
    assert_eq!(archive.next_of_shard(3, 4..ALL).unwrap(), Some(7));
    assert_eq!(archive.next_of_shard(3, 50..ALL).unwrap(), Some(51));
    for from in 8..50 {
        assert!(matches!(archive.next_of_shard(3, from..ALL), Err(StoreError::Missing)), "{from}");
    }
    fill(&archive, &peer, ALL).unwrap();
    for (shard, from) in (0..5).flat_map(|shard| (0..ALL + 2).map(move |from| (shard, from))) {
        for end in [from + 2, ALL] {
            let expected = (from..end.min(ALL)).find(|&at| verdict(at).shard == shard);
            assert_eq!(archive.next_of_shard(shard, from..end).unwrap(), expected);
        }
    }
}
