//! Synced data that changes or vanishes afterwards.

use crate::{
    NETWORK,
    archive::{assert_serves, frontier},
    open, refusal, verdict, verdicts,
};
use lattice_protocol::{Header, Verdict, merkle::Frontier};
use lattice_store::{Archive, DataFile, Disk, Lack, MemoryDisk, Page, Store, StoreError};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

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
fn a_damaged_journal_is_named_and_goes_on_from_what_it_held_earlier() {
    let (disk, all) = (used_disk(), [&[1; 5_000][..], b"second", b"latest"]);
    for offset in (0..3 * PAGE).step_by(37) {
        let disk = flipped(&disk, DataFile::JournalEven, offset);
        let Store { mut journal, records, journal_damage, archive, .. } = open(&disk).unwrap();
        assert!(journal_damage.unwrap().contains("`journal-0` is damaged"), "at {offset}");
        let kept = &all[..usize::from(offset >= 2 * PAGE)];
        assert_eq!((records == kept, archive.len()), (true, 20), "at {offset}");
        journal.append(b"again");
        journal.sync().unwrap();
        let store = open(&Arc::new(disk.crash(offset))).unwrap();
        assert_eq!(
            (store.records == [kept, &[b"again"]].concat(), store.journal_damage),
            (true, None)
        );
    }
}

#[test]
fn a_power_cut_while_a_damaged_journal_is_replaced_loses_no_more() {
    let damaged = flipped(&used_disk(), DataFile::JournalEven, 2 * PAGE + 40);
    damaged.sync(DataFile::JournalEven).unwrap();
    for cut in 0..80 {
        let disk = Arc::new(damaged.copy());
        disk.fail_after(cut / 10);
        drop(open(&disk));
        assert!(open(&Arc::new(disk.crash(cut))).unwrap().records == [[1; 5_000]], "cut {cut}");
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
fn another_format_version_is_named_and_told_from_a_flipped_bit() {
    let disk = flipped(&used_disk(), DataFile::JournalEven, 7);
    assert!(open(&Arc::new(disk.copy())).unwrap().journal_damage.is_some());
    // As another build would have written it.
    let mut content = [0; PAGE as usize - 4];
    disk.read_at(DataFile::JournalEven, 0, &mut content).unwrap();
    let checksum = crc32fast::hash(&content).to_be_bytes();
    disk.write_at(DataFile::JournalEven, PAGE - 4, &checksum).unwrap();
    let error = refusal(open(&disk));
    assert!(error.contains("format version 5"), "{error}");
}

#[test]
fn a_lost_journal_is_named_and_the_verdicts_are_kept() {
    let (even, odd) = (DataFile::JournalEven, DataFile::JournalOdd);
    for lost in [&[even][..], &[odd], &[even, odd]] {
        let disk = used_disk();
        lost.iter().for_each(|&file| disk.set_len(file, 0).unwrap());
        let store = open(&disk).unwrap();
        assert!(store.journal_damage.is_some() && store.archive.len() == 20, "{lost:?}");
        assert_eq!(open(&disk).unwrap().journal_damage, None);
    }
}

#[test]
fn a_damaged_verdict_is_never_served() {
    let disk = used_disk();
    let (file, offset) = place_of(&disk, &verdict(9).digest.0);
    for offset in (offset..offset + 100 * 64).step_by(97) {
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

pub const HELD: u64 = 150;
const ARCHIVE_FILES: [DataFile; 3] = [DataFile::Verdicts, DataFile::Tree, DataFile::Index];

pub fn archived_disk() -> MemoryDisk {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    for flush in verdicts(0..HELD).chunks(23) {
        archive.append(flush).and_then(|()| archive.flush()).unwrap();
    }
    disk.copy()
}

pub fn resumed(disk: &Arc<MemoryDisk>, promised: &Frontier) -> Archive {
    let archive = open(disk).unwrap().archive;
    archive.resume(promised).unwrap();
    archive
}

fn garble(disk: &MemoryDisk, file: DataFile, page: u64, rng: &mut ChaCha8Rng) {
    let mut bytes = vec![0; PAGE.min(disk.len(file).unwrap() - page * PAGE) as usize];
    if rng.random_bool(0.8) {
        rng.fill_bytes(&mut bytes);
    }
    disk.write_at(file, page * PAGE, &bytes).unwrap();
}

/// Up to `most` of its first verdicts, as a peer would prove them.
pub fn page_for(lack: &Lack, most: u64) -> Page {
    thread_local!(static PEER: Archive = open(&<_>::default()).unwrap().archive);
    let peer = PEER.with(Archive::clone);
    peer.append(&verdicts(peer.len()..lack.tree_size)).unwrap();
    let Range { start, end } = lack.sequences;
    let page = peer.proved_page(start..end.min(start + most), lack.tree_size, usize::MAX).unwrap();
    page.check(start..end, lack.tree_size, lack.root).unwrap()
}

/// Reads everything as clients would, and repairs until all is served. Returns how many verdicts
/// a peer had to supply.
pub fn heal(archive: &Archive) -> u64 {
    let (mut supplied, tree) = (0, frontier(archive.len()));
    for _ in 0..100 {
        for expected in verdicts(0..archive.len()) {
            match archive.find(expected.shard, expected.slot) {
                Ok(found) => assert_eq!(found, Some(expected), "a verdict was denied or changed"),
                Err(error) => assert!(archive.damage().is_some(), "unnoted: {error}"),
            }
        }
        if archive.damage().is_none() {
            (0..archive.len()).for_each(|sequence| assert_serves(archive, sequence, &tree));
            assert_eq!(archive.find(9, 9).unwrap(), None);
            return supplied;
        }
        if let Some(lack) = archive.repair().unwrap() {
            assert_eq!(lack.root, frontier(lack.tree_size).root());
            let page = page_for(&lack, 40);
            supplied += page.verdicts.len() as u64;
            archive.restore(page).unwrap();
        }
    }
    panic!("still damaged: {:?}", archive.damage());
}

/// Also appends meanwhile, and checks that the repair outlasts a power cut.
fn assert_heals(disk: &Arc<MemoryDisk>, archive: &Archive) -> u64 {
    assert_eq!(archive.frontier(), frontier(HELD));
    archive.append(&verdicts(HELD..HELD + 9)).and_then(|()| archive.flush()).unwrap();
    let supplied = heal(archive);
    ARCHIVE_FILES.iter().for_each(|&file| disk.sync(file).unwrap());
    let again = resumed(&Arc::new(disk.crash(0)), &frontier(HELD + 9));
    assert_eq!(heal(&again), 0);
    supplied
}

#[test]
fn garbage_on_any_page_is_repaired_and_only_verdicts_need_a_peer() {
    let (sound, mut rng) = (archived_disk(), ChaCha8Rng::seed_from_u64(0));
    for file in ARCHIVE_FILES {
        let is_used = |page: &u64| {
            let mut bytes = [0; PAGE as usize];
            sound.read_at(file, page * PAGE, &mut bytes).is_err() || bytes != [0; PAGE as usize]
        };
        for page in (0..sound.len(file).unwrap().div_ceil(PAGE)).filter(is_used) {
            for is_running in [false, true] {
                let disk = Arc::new(sound.copy());
                let running = is_running.then(|| resumed(&disk, &frontier(HELD)));
                garble(&disk, file, page.min((disk.len(file).unwrap() - 1) / PAGE), &mut rng);
                let archive = running.unwrap_or_else(|| resumed(&disk, &frontier(HELD)));
                let supplied = assert_heals(&disk, &archive);
                assert_eq!(supplied > 0, file == DataFile::Verdicts, "{file}, page {page}");
            }
        }
    }
}

#[test]
fn any_mix_of_lost_cut_and_garbled_files_is_repaired() {
    let sound = archived_disk();
    for seed in 0..150 {
        let (disk, mut rng) = (Arc::new(sound.copy()), ChaCha8Rng::seed_from_u64(seed));
        for file in ARCHIVE_FILES {
            let len = disk.len(file).unwrap();
            match rng.random_range(0..5) {
                0 => disk.set_len(file, 0).unwrap(),
                1 => disk.set_len(file, rng.random_range(0..len)).unwrap(),
                2 | 3 => (0..3)
                    .for_each(|_| garble(&disk, file, rng.random_range(0..len / PAGE), &mut rng)),
                _ => {}
            }
        }
        println!("seed {seed}");
        assert_heals(&disk, &resumed(&disk, &frontier(HELD)));
    }
}

#[test]
fn the_tree_and_the_index_are_rebuilt_from_the_verdicts_alone() {
    let disk = Arc::new(archived_disk());
    [DataFile::Tree, DataFile::Index].iter().for_each(|&file| disk.set_len(file, 0).unwrap());
    let archive = resumed(&disk, &frontier(HELD));
    assert_eq!((archive.damage(), archive.damage_found()), (None, 1));
    assert_eq!(assert_heals(&disk, &archive), 0);
}

#[test]
fn a_rebuilt_tree_never_blesses_a_damaged_verdict() {
    let disk = archived_disk();
    let (file, offset) = place_of(&disk, &verdict(50).digest.0);
    let disk = flipped(&disk, file, offset);
    disk.set_len(DataFile::Tree, 0).unwrap();
    let archive = resumed(&disk, &frontier(HELD));
    assert!(matches!(archive.get(50), Err(StoreError::Corrupt { .. })));
    assert_eq!(heal(&archive), 80, "two pages reach the damage, and the rest is at hand");
}

#[test]
fn scrubbing_finds_damage_that_no_one_reads() {
    let disk = archived_disk();
    let (file, offset) = place_of(&disk, &verdict(77).digest.0);
    let archive = resumed(&flipped(&disk, file, offset), &frontier(HELD));
    assert_eq!(archive.damage(), None);
    (0..6).fold(100, |next, _| archive.scrub(next));
    assert!(archive.damage().unwrap().contains("`verdicts` is damaged: verdict 77"));
}

#[test]
fn a_note_outlasts_a_kill_and_is_whole_or_absent() {
    let disk = Arc::new(MemoryDisk::new());
    let note = open(&disk).unwrap().note;
    note.write(b"a longer value").and_then(|()| note.write(b"value")).unwrap();
    assert_eq!(open(&Arc::new(disk.copy())).unwrap().note.read().unwrap(), b"value");
    for offset in 0..13 {
        assert_eq!(open(&flipped(&disk, DataFile::Note, offset)).unwrap().note.read(), None);
    }
}

#[test]
fn verdicts_of_both_protocols_are_found_wherever_a_page_begins_in_them() {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    let routine = |sequence| {
        let penalties = (sequence >= 10_000).then(Vec::new);
        let slashed = vec![1; (sequence * sequence % 7) as usize];
        Verdict { sequence, slot: sequence as u32, slashed, penalties, ..verdict(sequence * 10) }
    };
    let all: Vec<_> = (0..30_000).map(routine).collect();
    for flush in all.chunks(997) {
        archive.append(flush).and_then(|()| archive.flush()).unwrap();
    }
    disk.set_len(DataFile::Tree, 0).unwrap();
    let archive = resumed(&Arc::new(disk.copy()), &archive.frontier());
    assert!(archive.page(0, usize::MAX, usize::MAX).unwrap() == all);
}

/// One sector fails so many reads, or until it is written.
#[derive(Debug)]
struct BadSector {
    disk: MemoryDisk,
    place: (DataFile, u64),
    failures: AtomicU32,
}

impl BadSector {
    fn is_in(&self, file: DataFile, offset: u64, len: usize) -> bool {
        file == self.place.0 && (offset..offset + len as u64).contains(&self.place.1)
    }
}

impl Disk for BadSector {
    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.is_in(file, offset, buffer.len()) && self.failures.load(Relaxed) > 0 {
            self.failures.fetch_sub(1, Relaxed);
            return Err(io::Error::other("a bad sector"));
        }
        self.disk.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_in(file, offset, bytes.len()) {
            self.failures.store(0, Relaxed);
        }
        self.disk.write_at(file, offset, bytes)
    }

    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.disk.len(file)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.disk.set_len(file, len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.disk.sync(file)
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}

#[test]
fn an_unreadable_sector_of_a_journal_is_damage_and_is_written_over() {
    let (sound, all) = (used_disk(), [&[1; 5_000][..], b"second", b"latest"]);
    for file in [DataFile::JournalEven, DataFile::JournalOdd] {
        for page in 0..sound.len(file).unwrap() / PAGE {
            let bad = |failures| {
                let (place, failures) = ((file, page * PAGE + 600), AtomicU32::new(failures));
                Arc::new(BadSector { disk: sound.copy(), place, failures })
            };
            let open =
                |disk: &Arc<BadSector>| lattice_store::open(disk.clone(), &NETWORK, 3).unwrap();
            assert!(open(&bad(1)).records == all, "a passing error lost records");

            let disk = bad(u32::MAX);
            let Store { records, journal_damage, .. } = open(&disk);
            let kept = if file == DataFile::JournalEven { page.clamp(1, 4) - 1 } else { 3 };
            assert!(records == all[..kept as usize], "{file}, page {page}");
            assert!(journal_damage.unwrap().contains("cannot be read"), "{file}, page {page}");
            let again = open(&disk);
            assert!(again.records == records && again.journal_damage.is_none(), "{file}, {page}");
        }
    }
}

fn on_other_blocks(at: u64) -> Verdict {
    Verdict { slot: 1000 + at as u32, ..verdict(at) }
}

fn on_the_same_blocks(at: u64) -> Verdict {
    Verdict { closed_us: verdict(at).closed_us + 1, ..verdict(at) }
}

fn copy(file: DataFile, from: &MemoryDisk, to: &MemoryDisk) {
    let mut bytes = vec![0; from.len(file).unwrap() as usize];
    from.read_at(file, 0, &mut bytes).unwrap();
    to.set_len(file, 0).and_then(|()| to.write_at(file, 0, &bytes)).unwrap();
}

/// With `files` from a history that has the `given_up` verdicts, after the same first ones.
fn with_files_of(
    files: &[DataFile],
    given_up: Range<u64>,
    rival: fn(u64) -> Verdict,
) -> Arc<MemoryDisk> {
    let (disk, other) = (archived_disk(), Arc::new(MemoryDisk::new()));
    let archive = open(&other).unwrap().archive;
    let all = (0..given_up.start).map(verdict).chain(given_up.map(rival));
    archive.append(&Vec::from_iter(all)).unwrap();
    archive.flush().unwrap();
    files.iter().for_each(|&file| copy(file, &other, &disk));
    Arc::new(disk)
}

#[test]
fn the_index_of_another_history_is_rebuilt() {
    for len in [20, 21, 32, 77, HELD - 1, HELD, HELD + 1, 255, 256, 257, 600] {
        let disk = with_files_of(&[DataFile::Index], 20..len, on_other_blocks);
        assert_eq!(assert_heals(&disk, &resumed(&disk, &frontier(HELD))), 0, "of {len}");
    }
}

#[test]
fn the_tree_and_verdicts_of_another_history_are_not_served() {
    let ends = [0, 20, 64, 70, 130]
        .into_iter()
        .flat_map(|start| [21, 32, 77, 128, HELD - 1, HELD, HELD + 1, 256].map(|end| start..end));
    for given_up in ends.filter(|it| !it.is_empty()) {
        for files in [&[DataFile::Tree, DataFile::Verdicts][..], &[DataFile::Tree]] {
            let disk = with_files_of(files, given_up.clone(), on_other_blocks);
            let archive = resumed(&disk, &frontier(HELD));
            let is_wrong = |&at: &u64| archive.get(at).is_ok_and(|it| it != Some(verdict(at)));
            assert_eq!((0..HELD).find(is_wrong), None, "{files:?} with {given_up:?}");
            assert_heals(&disk, &archive);
        }
    }
}

/// No file of the node's own can show these to be foreign.
#[test]
fn those_that_look_like_an_older_backup_go_with_a_peer_s_first_proof() {
    type Rival = fn(u64) -> Verdict;
    let cases: [(&[DataFile], Rival); 2] = [
        (&[DataFile::Tree, DataFile::Verdicts], on_the_same_blocks),
        (&[DataFile::Tree, DataFile::Verdicts, DataFile::Index], on_other_blocks),
    ];
    for (files, rival) in cases {
        for (given_up, restarts) in [0..1, 20..21, 20..77, 70..77, 20..127]
            .into_iter()
            .flat_map(|it| [(it.clone(), false), (it, true)])
        {
            let disk = with_files_of(files, given_up, rival);
            let mut archive = resumed(&disk, &frontier(HELD));
            let lack = archive.repair().unwrap().expect("it lacks the later ones");
            archive.restore(page_for(&lack, 1)).unwrap();
            let disk = if restarts { Arc::new(disk.copy()) } else { disk };
            if restarts {
                archive = resumed(&disk, &frontier(HELD));
            }
            assert_heals(&disk, &archive);
        }
    }
}

/// Each of the three files is the node's own, missing, or from a history that was given up.
#[test]
fn no_mix_of_foreign_and_lost_files_serves_or_denies_a_verdict_wrongly_and_each_is_repaired() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let roots = Vec::from_iter((0..HELD).map(|size| frontier(size).root()));
    for (mix, rival) in
        (1..27).flat_map(|mix| [on_other_blocks, on_the_same_blocks].map(|it| (mix, it)))
    {
        let files_that_are = |kind| {
            let kinds = ARCHIVE_FILES.into_iter().zip([mix % 3, mix / 3 % 3, mix / 9]);
            Vec::from_iter(kinds.filter(|it| it.1 == kind).map(|it| it.0))
        };
        let start = rng.random_range(0..HELD);
        for given_up in [20..21, 20..77, 20..HELD, 20..256, start..rng.random_range(start + 1..300)]
        {
            println!("{:?} with {given_up:?}, and no {:?}", files_that_are(1), files_that_are(2));
            let disk = with_files_of(&files_that_are(1), given_up, rival);
            files_that_are(2).into_iter().for_each(|file| disk.set_len(file, 0).unwrap());
            let archive = resumed(&disk, &frontier(HELD));
            for own in verdicts(0..HELD) {
                let (at, shard) = (own.sequence, own.shard);
                let reads = [archive.get(at), archive.find(shard, own.slot)];
                assert!(reads.into_iter().flatten().all(|it| it.as_ref() == Some(&own)), "{at}");
                assert!(
                    archive.next_of_shard(shard, at..HELD).into_iter().all(|it| it == Some(at))
                );
                assert!(
                    archive.frontier_at(at).into_iter().all(|it| it.root() == roots[at as usize])
                );
            }
            assert_heals(&disk, &archive);
        }
    }
}

#[test]
fn files_that_are_replaced_under_a_running_archive_give_no_wrong_verdict() {
    let disk = Arc::new(archived_disk());
    let archive = resumed(&disk, &frontier(HELD));
    let files = [DataFile::Tree, DataFile::Verdicts];
    let foreign = with_files_of(&files, 20..HELD, on_the_same_blocks);
    assert_eq!(archive.get(30).unwrap(), Some(verdict(30)));
    files.into_iter().for_each(|file| copy(file, &foreign, &disk));
    assert!((20..HELD).all(|at| archive.get(at).is_err()));
    assert_heals(&disk, &archive);
}

#[test]
fn a_foreign_tree_alone_is_listed_anew_from_the_verdicts_without_a_peer() {
    for files in [&[DataFile::Tree][..], &[DataFile::Tree, DataFile::Index]] {
        let disk = with_files_of(files, 20..256, on_other_blocks);
        assert_eq!(assert_heals(&disk, &resumed(&disk, &frontier(HELD))), 0);
    }
}

#[test]
fn a_journal_that_has_gone_back_costs_no_verdict_though_the_hashes_between_are_damaged() {
    let disk = archived_disk();
    for sequence in [63, 127] {
        for bytes in [verdict(sequence).leaf().0, verdict(sequence).digest.0] {
            let (file, offset) = place_of(&disk, &bytes);
            disk.write_at(file, offset, b"rot").unwrap();
        }
    }
    let disk = Arc::new(disk);
    assert_heals(&disk, &resumed(&disk, &frontier(40)));
}

#[test]
fn an_archive_that_is_cut_back_takes_other_verdicts_and_only_under_its_own_root() {
    for count in [0, 1, 64, 77, HELD - 1] {
        let disk = Arc::new(archived_disk());
        let at = |root| Header { verdict_count: count, verdict_root: root, ..Header::default() };
        Archive::cut_back(disk.clone(), &at(frontier(HELD).root())).unwrap();
        let header = at(frontier(count).root());
        assert_eq!(Archive::verdicts_after(disk.clone(), &header), HELD - count);
        Archive::cut_back(disk.clone(), &header).unwrap();
        assert_eq!(Archive::verdicts_after(disk.clone(), &header), 0);

        let archive = resumed(&disk, &frontier(count));
        let later = Vec::from_iter((count..HELD + 9).map(on_other_blocks));
        archive.append(&later).and_then(|()| archive.flush()).unwrap();
        let found = |it: &Verdict| archive.find(it.shard, it.slot).unwrap();
        assert!(verdicts(0..count).iter().chain(&later).all(|it| found(it).as_ref() == Some(it)));
        assert!(verdicts(count..HELD).iter().all(|it| found(it).is_none()));
    }
}
