//! Verdicts that come back in any order, from archives that are shorter or go on differently.

use crate::{archive::frontier, damage::resumed, open, verdict, verdicts};
use lattice_protocol::{
    Certificate, Finality, Header, HexBytes, Verdict,
    merkle::{Frontier, root_from_path},
};
use lattice_store::{Archive, DataFile, Disk, MemoryDisk, ProvedPage, Remnant};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{ops::Range, sync::Arc};

const HELD: u64 = 110;

fn disk_with(verdicts: &[Verdict]) -> Arc<MemoryDisk> {
    let disk = Arc::<MemoryDisk>::default();
    let archive = open(&disk).unwrap().archive;
    archive.append(verdicts).and_then(|()| archive.flush()).unwrap();
    Arc::new(disk.copy())
}

fn archive_of(verdicts: &[Verdict]) -> Archive {
    open(&disk_with(verdicts)).unwrap().archive
}

fn without_verdicts_or_tree() -> (Arc<MemoryDisk>, Archive) {
    let disk = disk_with(&verdicts(0..HELD));
    [DataFile::Verdicts, DataFile::Tree].into_iter().for_each(|it| disk.set_len(it, 0).unwrap());
    (disk.clone(), resumed(&disk, &frontier(HELD)))
}

fn finality_of(tree: &Frontier) -> Finality {
    let header = Header { verdict_count: tree.size(), verdict_root: tree.root(), ..<_>::default() };
    let certificate = Certificate { signers: <_>::default(), signature: HexBytes([0; 48]) };
    Finality { header, parent_view: 0, certificate }
}

/// Goes once through all that `archive` lacks.
fn salvage(
    archive: &Archive,
    mut source: impl FnMut(Range<u64>, u64) -> Option<Remnant>,
    is_final: bool,
) {
    let mut next = 0;
    while let Some(lack) = archive.lacking_from(next) {
        let remnant = source(lack.sequences.clone(), lack.tree_size);
        if !remnant.is_some_and(|it| archive.salvage(it, &lack, |_| is_final).unwrap()) {
            next = lack.sequences.end;
        }
    }
}

/// Those that it finds by their slots, and proves in `tree`.
fn proved(archive: &Archive, tree: &Frontier) -> Vec<u64> {
    let is_proved = |&at: &u64| {
        let expected = verdict(at);
        let found = archive.find(expected.shard, expected.slot);
        let (Ok(found), Ok(path)) = (found, archive.path(at, tree.size())) else { return false };
        assert_eq!(root_from_path(expected.leaf(), at, tree.size(), &path), Some(tree.root()));
        assert_eq!(found, Some(expected));
        true
    };
    (0..tree.size()).filter(is_proved).collect()
}

#[test]
fn a_shorter_archive_supplies_lost_verdicts_and_hashes_and_cannot_forge_any() {
    let (sound, mut rng) = (disk_with(&verdicts(0..HELD)), ChaCha8Rng::seed_from_u64(0));
    let (size, backup) = (HELD / 2 + 20, archive_of(&verdicts(0..HELD / 2 + 20)));
    for case in 0..40 {
        let disk = Arc::new(sound.copy());
        disk.set_len(DataFile::Verdicts, 0).unwrap();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..disk.len(DataFile::Tree).unwrap() / 2);
            disk.write_at(DataFile::Tree, at, &vec![0; rng.random_range(1..1500)]).unwrap();
        }
        let archive = resumed(&disk, &frontier(HELD));
        let lack = archive.lacking_from(0).unwrap();
        for start in (0..size).rev() {
            let (asked, bytes) =
                (start..rng.random_range(start..size) + 1, rng.random_range(1..3000));
            let remnant = backup.remnant(asked, HELD, None, bytes).unwrap();
            let mut forged = remnant.clone();
            let ProvedPage { peaks, verdicts, .. } = &mut forged.page;
            let nth = rng.random_range(0..peaks.len() + verdicts.len());
            match nth.checked_sub(peaks.len()) {
                None => peaks[nth].0[0] ^= 1,
                Some(nth) => verdicts[nth].slot += 1,
            }
            let is_taken = |it| archive.salvage(it, &lack, |_| true).unwrap();
            assert_eq!([forged, remnant].map(is_taken), [false, true], "case {case}, from {start}");
        }
        assert_eq!(proved(&archive, &frontier(HELD)), Vec::from_iter(0..size), "case {case}");
    }
}

#[test]
fn with_no_hash_left_a_backup_gives_whole_peaks_and_its_certificate_the_rest() {
    for (size, tied) in [(1, 0), (63, 0), (64, 64), (100, 96), (109, 108), (HELD, HELD)] {
        let ((disk, archive), backup) =
            (without_verdicts_or_tree(), archive_of(&verdicts(0..size)));
        archive.append(&verdicts(HELD..140)).and_then(|()| archive.flush()).unwrap();
        let finality = finality_of(&frontier(size));
        let source = |asked, tree| backup.remnant(asked, tree, Some(finality.clone()), 2000);
        salvage(&archive, source, false);
        assert_eq!(proved(&archive, &frontier(140)), Vec::from_iter((0..tied).chain(HELD..140)));
        assert!(archive.vouchers().is_empty() && (tied == HELD || archive.get(tied).is_err()));

        salvage(&archive, source, true);
        let restarted = resumed(&Arc::new(disk.crash(size)), &frontier(140));
        let (_, third) = without_verdicts_or_tree();
        salvage(&third, |asked, tree| restarted.remnant(asked, tree, None, 2000), true);
        for archive in [restarted, third] {
            assert_eq!(proved(&archive, &frontier(size)), Vec::from_iter(0..size));
            let counts =
                Vec::from_iter(archive.vouchers().iter().map(|it| it.header.verdict_count));
            assert_eq!(counts, Vec::from_iter((tied < size).then_some(size)));
        }
    }
}

#[test]
fn a_certificate_that_is_refused_costs_no_later_verdict() {
    let ((_, peer), backup) = (without_verdicts_or_tree(), archive_of(&verdicts(0..40)));
    peer.append(&verdicts(HELD..140)).and_then(|()| peer.flush()).unwrap();
    let finality = finality_of(&frontier(40));
    salvage(&peer, |asked, size| backup.remnant(asked, size, Some(finality.clone()), 2000), true);
    let newcomer = archive_of(&[]);
    newcomer.skip_to(&frontier(140)).unwrap();
    salvage(&newcomer, |asked, size| peer.remnant(asked, size, None, 2000), false);
    assert_eq!(proved(&newcomer, &frontier(140)), Vec::from_iter(HELD..140));
}

#[test]
fn a_history_that_goes_on_differently_gives_only_what_is_shared() {
    for shared in [0, 1, 37, 64, 100] {
        let other = |it: Verdict| Verdict { closed_us: 999, ..it };
        let rival =
            verdicts(0..shared).into_iter().chain(verdicts(shared..HELD).into_iter().map(other));
        let rival = archive_of(&Vec::from_iter(rival));
        let disk = disk_with(&verdicts(0..HELD));
        disk.set_len(DataFile::Verdicts, 0).unwrap();
        let finality = finality_of(&rival.frontier_at(HELD).unwrap());
        let source = |asked, size| {
            Some(Remnant {
                voucher: Some(finality.clone()),
                ..rival.remnant(asked, size, None, 1)?
            })
        };
        let whole_peaks = [0, 64, 96].into_iter().rfind(|&it| it <= shared).unwrap();
        let archives = [resumed(&disk, &frontier(HELD)), without_verdicts_or_tree().1];
        for (archive, count) in archives.into_iter().zip([shared, whole_peaks]) {
            salvage(&archive, source, true);
            assert_eq!(proved(&archive, &frontier(HELD)), Vec::from_iter(0..count));
            assert!((count..HELD).all(|at| archive.get(at).is_err()));
        }
    }
}

#[test]
fn a_hole_is_filled_around_verdicts_that_no_one_has() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let peer = archive_of(&verdicts(0..HELD));
    for case in 0..30 {
        let (own, disk) = (rng.random_range(0..50), Arc::<MemoryDisk>::default());
        let lost = [own, rng.random_range(own..HELD), rng.random_range(own..HELD)];
        let archive = open(&disk).unwrap().archive;
        archive.append(&verdicts(0..own)).unwrap();
        for size in [rng.random_range(own + 1..HELD), HELD] {
            let leaf = peer.proved_leaf(archive.len(), size).unwrap();
            assert!(leaf.check(archive.len(), size, frontier(size + 1).root()).is_none());
            archive.keep_hashes(&leaf.check(archive.len(), size, frontier(size).root()).unwrap().1);
            archive.skip_to(&frontier(size)).unwrap();
        }
        let source = |mut asked: Range<u64>, size| {
            let (end, start) = (asked.end, asked.find(|at| !lost.contains(at))?);
            peer.remnant(start..asked.find(|at| lost.contains(at)).unwrap_or(end), size, None, 3000)
        };
        salvage(&archive, source, false);
        let restarted = resumed(&Arc::new(disk.crash(case)), &frontier(HELD));
        let expected = Vec::from_iter((0..HELD).filter(|at| !lost.contains(at)));
        assert_eq!(proved(&restarted, &frontier(HELD)), expected, "case {case}");
        while restarted.missing() > 0 {
            crate::holes::fill(&restarted, &peer, 1).unwrap();
        }
        assert_eq!(proved(&restarted, &frontier(HELD)).len() as u64, HELD);
    }
}

/// The source of its remnants. It differs in verdict 37.
fn rival_backup(change: fn(&mut Verdict)) -> impl Fn(Range<u64>, u64) -> Option<Remnant> {
    let mut others = verdicts(0..40);
    change(&mut others[37]);
    let rival = archive_of(&others);
    move |asked, size| rival.remnant(asked, size, Some(finality_of(&rival.frontier())), 2000)
}

#[test]
fn an_index_that_is_left_refuses_a_rival_s_verdict_on_another_block() {
    let (_, archive) = without_verdicts_or_tree();
    salvage(&archive, rival_backup(|it| it.slot += 1000), true);
    assert!(archive.get(37).is_err());
}

#[test]
fn a_rival_s_verdicts_give_way_once_the_hashes_after_them_are_back() {
    let changes: [fn(&mut Verdict); 2] = [|it| it.closed_us = 999, |it| it.slot += 1000];
    for change in changes {
        let (archive, peer) = (archive_of(&[]), archive_of(&verdicts(0..HELD)));
        archive.skip_to(&frontier(HELD)).unwrap();
        salvage(&archive, rival_backup(change), true);
        assert_ne!(archive.get(37).unwrap(), Some(verdict(37)));
        crate::holes::fill(&archive, &peer, HELD).unwrap();
        assert!(archive.get(37).is_err());
        assert!(
            archive.find(verdict(37).shard, verdict(37).slot).into_iter().all(|it| it.is_some())
        );
        crate::damage::heal(&archive);
    }
}

/// The archive is the same whether the backup is its own or a rival's, and a quorum has signed either.
#[test]
#[should_panic(expected = "it serves the other side's")]
fn known_issue_k45_a_rivals_short_backup_gives_no_verdict_though_no_fork_is_known() {
    let (_, archive) = without_verdicts_or_tree();
    salvage(&archive, rival_backup(|it| it.closed_us = 999), true);
    let is_own = archive.get(37).into_iter().all(|it| it == Some(verdict(37)));
    assert!(is_own, "it serves the other side's");
}
