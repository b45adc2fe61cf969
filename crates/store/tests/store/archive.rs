use crate::{open, verdict, verdicts};
use lattice_protocol::{
    Finding, Reading, Report, Verdict,
    merkle::{Frontier, root_from_path},
};
use lattice_store::{Archive, BlockFiles, DataFile, Disk, MemoryDisk, StoreError};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

fn empty() -> Archive {
    open(&Arc::new(MemoryDisk::new())).unwrap().archive
}

pub fn frontier(size: u64) -> Frontier {
    let mut frontier = Frontier::default();
    verdicts(0..size).iter().for_each(|verdict| frontier.push(verdict.leaf(), |_, _| ()));
    frontier
}

pub fn assert_serves(archive: &Archive, sequence: u64, tree: &Frontier) {
    let expected = verdict(sequence);
    assert_eq!(archive.get(sequence).unwrap().as_ref(), Some(&expected));
    assert_eq!(archive.find(expected.shard, expected.slot).unwrap().as_ref(), Some(&expected));
    let path = archive.path(sequence, tree.size()).unwrap();
    assert_eq!(root_from_path(expected.leaf(), sequence, tree.size(), &path), Some(tree.root()));
}

#[test]
fn flushed_and_unflushed_verdicts_are_served_and_proved_alike() {
    let archive = empty();
    archive.append(&verdicts(0..21)).unwrap();
    archive.flush().unwrap();
    archive.append(&verdicts(21..37)).unwrap();
    assert_eq!(archive.frontier(), frontier(37));
    for tree in (1..=37).map(frontier) {
        (0..tree.size()).for_each(|sequence| assert_serves(&archive, sequence, &tree));
    }
    assert_eq!(archive.get(37).unwrap(), None);
    assert_eq!(archive.find(1, 9).unwrap(), None);
    assert!(matches!(archive.path(5, 38), Err(StoreError::OutOfRange { .. })));
    assert!(matches!(archive.path(5, 5), Err(StoreError::OutOfRange { .. })));
}

#[test]
fn a_reopened_archive_continues_from_its_last_flush() {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    archive.append(&verdicts(0..21)).unwrap();
    archive.flush().unwrap();
    archive.append(&verdicts(21..30)).unwrap();
    let archive = open(&Arc::new(disk.crash(0))).unwrap().archive;
    assert_eq!(archive.frontier(), frontier(21));
    archive.append(&verdicts(10..30)).unwrap();
    assert_eq!(archive.frontier(), frontier(30));
}

#[test]
fn a_shards_latest_verdicts_span_a_flush_and_end_at_a_hole() {
    let archive = empty();
    archive.append(&verdicts(0..8)).unwrap();
    archive.skip_to(&frontier(16)).unwrap();
    archive.append(&verdicts(16..24)).unwrap();
    archive.flush().unwrap();
    archive.append(&verdicts(24..32)).unwrap();
    let latest = |shard, sequences, most| {
        let latest = archive.latest_of_shard(shard, sequences, most).unwrap();
        (latest.sequences, latest.is_complete)
    };
    assert_eq!(latest(1, 0..32, 3), (vec![29, 25, 21], true));
    assert_eq!(latest(1, 18..29, 9), (vec![25, 21], true));
    assert_eq!(latest(1, 0..32, 5), (vec![29, 25, 21, 17], false));
    assert_eq!(latest(9, 0..32, 5), (vec![], false));
    crate::holes::fill(&archive, &crate::holes::whole(), 8).unwrap();
    assert_eq!(latest(1, 0..32, 5), (vec![29, 25, 21, 17, 13], true));
    assert_eq!(latest(9, 0..32, 5), (vec![], true));
}

#[test]
fn a_gap_is_refused() {
    let archive = empty();
    archive.append(&verdicts(0..3)).unwrap();
    let appended = archive.append(&verdicts(4..6));
    assert!(matches!(appended, Err(StoreError::Gap { offered: 4, held: 3 })));
    assert_eq!(archive.len(), 3);
}

#[test]
fn a_page_respects_both_limits_but_is_never_starved() {
    let archive = empty();
    archive.append(&verdicts(0..30)).unwrap();
    assert_eq!(archive.page(2, 5, usize::MAX).unwrap(), verdicts(2..7));
    assert_eq!(archive.page(2, 100, 2_000).unwrap(), verdicts(2..9));
    assert_eq!(archive.page(9, 100, 10).unwrap(), verdicts(9..10));
    assert_eq!(archive.page(28, 100, usize::MAX).unwrap(), verdicts(28..30));
    assert_eq!(archive.page(u64::MAX, 100, usize::MAX).unwrap(), []);
    assert_eq!(archive.page(0, 0, usize::MAX).unwrap(), []);
}

#[test]
fn a_caller_that_never_flushes_does_not_fill_the_memory() {
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    for sequence in 0..150 {
        let reports = verdict(9).reports.repeat(9);
        archive.append(&[Verdict { reports, ..verdict(sequence) }]).unwrap();
    }
    assert!(open(&Arc::new(disk.crash(0))).unwrap().archive.len() > 50);
}

#[test]
fn a_reader_never_misses_a_verdict_while_it_is_being_flushed() {
    let (archive, trees) = (empty(), (0..=300).map(frontier).collect::<Vec<_>>());
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for batch in verdicts(0..300).chunks(3) {
                archive.append(batch).and_then(|()| archive.flush()).unwrap();
            }
        });
        while !writer.is_finished() {
            let tree = &trees[archive.len() as usize];
            (0..tree.size()).rev().take(4).for_each(|at| assert_serves(&archive, at, tree));
        }
    });
    assert_eq!(archive.frontier(), trees[300]);
}

#[test]
fn the_reports_that_counted_outlast_a_flush_or_a_skip_and_a_power_cut() {
    let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
    let report =
        |sequence, validator| Report { validator, block: verdict(sequence).block(), reading };
    let counted = |archive: &Archive| {
        let all = (0..6).flat_map(|sequence| (0..3).map(move |validator| (sequence, validator)));
        Vec::from_iter(all.filter(|&(at, by)| {
            archive.has_counted(&verdict(at), &report(at, by)).unwrap() == Some(true)
        }))
    };
    for skips in [false, true] {
        let disk = Arc::new(MemoryDisk::new());
        let archive = open(&disk).unwrap().archive;
        archive.append(&verdicts(0..2)).unwrap();
        archive.flush().unwrap();
        assert_eq!(counted(&archive), []);
        let due = [(2, 0), (2, 2), (4, 1)];
        archive.append_with(&verdicts(2..6), Some(&due.map(|(at, by)| report(at, by)))).unwrap();
        assert_eq!(counted(&archive), due);
        if skips { archive.skip_to(&frontier(9)) } else { archive.flush() }.unwrap();
        assert_eq!(counted(&open(&Arc::new(disk.crash(0))).unwrap().archive), due);
    }
}

#[test]
fn a_report_is_denied_only_if_its_verdict_came_with_all_that_counted() {
    let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
    let denied = |archive: &Archive| {
        Vec::from_iter((0..archive.len()).filter(|&at| {
            let report = Report { validator: 0, block: verdict(at).block(), reading };
            archive.has_counted(&verdict(at), &report).unwrap() == Some(false)
        }))
    };
    let disk = Arc::new(MemoryDisk::new());
    let archive = open(&disk).unwrap().archive;
    archive.append(&verdicts(0..2)).unwrap();
    archive.append_with(&verdicts(2..4), Some(&[])).unwrap();
    assert_eq!(denied(&archive), [2, 3]);
    archive.flush().unwrap();
    archive.append_with(&verdicts(4..5), Some(&[])).unwrap();
    archive.skip_to(&frontier(7)).unwrap();
    assert_eq!(denied(&archive), [2, 3, 4]);
    archive.append_with(&verdicts(7..9), Some(&[])).unwrap();
    archive.flush().unwrap();
    let disk = Arc::new(disk.crash(0));
    assert_eq!(denied(&open(&disk).unwrap().archive), [7, 8]);
    disk.set_len(DataFile::Index, 0).unwrap();
    assert_eq!(denied(&open(&disk).unwrap().archive), [0; 0]);
}

/// Counts the bytes that are read of the index.
#[derive(Debug)]
struct Metered(MemoryDisk, AtomicUsize);

impl Disk for Metered {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.0.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if file == DataFile::Index {
            self.1.fetch_add(buffer.len(), Ordering::Relaxed);
        }
        self.0.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.0.set_len(file, len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.0.sync(file)
    }

    fn block_files(&self) -> Arc<dyn BlockFiles> {
        self.0.block_files()
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.0.in_background(job);
    }
}

#[test]
#[should_panic(expected = "a start's reads grow with the history")]
fn known_issue_k157_a_start_reads_about_as_much_of_a_long_history_as_of_a_short_one() {
    let [short, long] = [5_000, 40_000].map(|count| {
        let disk = Arc::new(MemoryDisk::new());
        let archive = open(&disk).unwrap().archive;
        archive.append(&verdicts(0..count)).unwrap();
        archive.flush().unwrap();
        let metered = Arc::new(Metered(disk.copy(), AtomicUsize::new(0)));
        let _store = lattice_store::open(metered.clone(), &crate::NETWORK, 3).unwrap();
        metered.1.load(Ordering::Relaxed)
    });
    assert!(long <= 2 * short, "a start's reads grow with the history: {short} and {long} bytes");
}
