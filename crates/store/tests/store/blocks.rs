//! What the folder of blocks' bytes keeps, and what it frees.

use crate::{NETWORK, open};
use bytes::Bytes;
use lattice_protocol::{Content, Decision};
use lattice_store::{BlockFolder, Disk, FolderDisk, MemoryDisk, Outlook, Part, Scrub};
use std::sync::Arc;

const KEPT_S: u64 = 1000;
const SECOND: u64 = 1_000_000;

struct Rig {
    disk: Arc<MemoryDisk>,
    folder: Arc<BlockFolder>,
    now_s: u64,
    open: Vec<Part>,
    /// What verdicts keep, and until when.
    kept: Vec<(Part, u64)>,
    unread_us: Option<u64>,
}

fn part(bytes: &'static str) -> Part {
    (0, Content::of(bytes.as_bytes()).unwrap())
}

impl Rig {
    fn holding(all: &[&'static str]) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let folder = open(&disk).unwrap().archive.blocks().clone();
        all.iter().for_each(|&it| folder.write(&part(it), &it.into()).unwrap());
        Self { disk, folder, now_s: 0, open: Vec::new(), kept: Vec::new(), unread_us: None }
    }

    fn decide(&mut self, data: &'static str, decision: Decision) {
        let until_us = (self.now_s + KEPT_S) * SECOND;
        self.kept.extend((decision == Decision::Accept).then_some((part(data), until_us)));
    }

    fn run_until(&mut self, end_s: u64) {
        while self.now_s < end_s {
            self.now_s += 1;
            self.kept.iter().for_each(|(part, until_us)| self.folder.keep(part, *until_us));
            let undecided = &self.open.iter().copied().collect();
            self.folder.tend(&Outlook {
                now_us: self.now_s * SECOND,
                undecided,
                unread_us: self.unread_us,
            });
        }
    }

    fn cut_power(&mut self) {
        self.disk = Arc::new(self.disk.crash(0));
        self.folder = open(&self.disk).unwrap().archive.blocks().clone();
    }

    fn serves(&self, data: &'static str) -> bool {
        self.folder.has(&part(data)) && self.folder.read(&part(data)) == Some(data.into())
    }

    fn files(&self) -> Vec<String> {
        self.disk.block_files().list().unwrap()
    }
}

#[test]
fn accepted_and_open_blocks_keep_their_bytes_and_no_others_do() {
    let mut rig = Rig::holding(&["accepted", "rejected", "parked", "never logged"]);
    rig.open = ["accepted", "rejected", "parked"].map(part).into();
    rig.run_until(10);
    assert_eq!(rig.folder.loose_bytes(0), 4096);
    rig.decide("accepted", Decision::Accept);
    rig.decide("rejected", Decision::Reject);
    rig.open = vec![part("parked")];
    rig.run_until(140);
    assert_eq!((rig.files().len(), rig.folder.loose_bytes(0)), (2, 0));
    rig.run_until(10 + KEPT_S - 1);
    assert!(rig.serves("accepted") && rig.serves("parked"));
    rig.open.clear();
    rig.run_until(rig.now_s + 130);
    assert_eq!((rig.files(), rig.folder.bytes()), <_>::default());
}

#[test]
fn a_power_cut_at_any_moment_neither_shortens_the_time_nor_ends_the_freeing() {
    for cut_s in 2..40 {
        let mut rig = Rig::holding(&["code"]);
        rig.open = vec![part("code")];
        for at_s in 1..=KEPT_S + 29 {
            rig.run_until(at_s);
            if at_s == 5 || at_s == 30 {
                rig.decide("code", Decision::Accept);
                rig.open.clear();
            }
            if at_s % 200 == cut_s {
                rig.cut_power();
            }
        }
        assert!(rig.serves("code"), "{cut_s}");
        rig.run_until(KEPT_S + 100);
        assert_eq!(rig.files(), [""; 0], "{cut_s}");
    }
}

#[test]
fn a_verdict_that_came_while_the_node_was_down_keeps_the_bytes() {
    let mut rig = Rig::holding(&["accepted", "rejected"]);
    rig.run_until(1);
    rig.cut_power();
    rig.now_s = 100;
    rig.decide("accepted", Decision::Accept);
    rig.decide("rejected", Decision::Reject);
    rig.now_s = 500;
    rig.run_until(100 + KEPT_S - 1);
    assert!(rig.serves("accepted"));
    assert_eq!(rig.files().len(), 1);
}

#[test]
fn a_verdict_that_cannot_be_read_keeps_all_that_was_there_before_it_and_nothing_later() {
    let mut rig = Rig::holding(&["unknown"]);
    rig.unread_us = Some(SECOND);
    rig.run_until(5);
    rig.folder.write(&part("later"), &"later".into()).unwrap();
    rig.run_until(KEPT_S);
    assert!(rig.serves("unknown") && rig.files().len() == 1);
    rig.unread_us = None;
    rig.run_until(KEPT_S + 130);
    assert_eq!(rig.files(), [""; 0]);
}

#[test]
fn the_scrub_keeps_its_pace_and_finds_a_file_that_is_gone_at_once() {
    let rig = Rig::holding(&[]);
    for nth in 0..40 {
        let bytes = Bytes::from(vec![nth; 1 << 20]);
        rig.folder.write(&(0, Content::of(&bytes).unwrap()), &bytes).unwrap();
    }
    let (files, mut scrub) = (rig.disk.block_files(), Scrub::default());
    rig.files().iter().for_each(|name| files.write(name, &"other".into()).unwrap());
    files.remove(&rig.files()[39]).unwrap();
    let found = [0, 2, 4, 7, 10].map(|now_s| {
        scrub.go_on(&rig.folder, now_s * SECOND);
        rig.folder.damage_found()
    });
    assert_eq!(found, [2, 10, 18, 30, 40]);
}

#[test]
fn bytes_that_a_lane_has_just_seen_stay_until_its_block_is_final() {
    let mut rig = Rig::holding(&["late"]);
    rig.run_until(61);
    assert!(rig.serves("late"));
    rig.run_until(110);
    assert!(!rig.folder.has(&part("late")));
    rig.open.push(part("late"));
    rig.run_until(500);
    assert!(rig.serves("late"));
}

#[test]
fn a_damaged_file_is_not_served_and_its_replacement_is_kept_as_long() {
    let mut rig = Rig::holding(&["data"]);
    rig.decide("data", Decision::Accept);
    rig.run_until(1);
    rig.disk.block_files().write(&rig.files()[0], &"date".into()).unwrap();
    assert_eq!((rig.folder.read(&part("data")), rig.folder.has(&part("data"))), (None, false));
    rig.folder.write(&part("data"), &"data".into()).unwrap();
    rig.run_until(KEPT_S - 1);
    assert!(rig.serves("data"));

    // Likewise if no read has found the damage yet.
    rig.disk.block_files().write(&rig.files()[0], &"d".into()).unwrap();
    rig.folder.write(&part("data"), &"data".into()).unwrap();
    assert!(rig.serves("data"));
}

#[test]
fn a_real_folder_outlasts_its_process_and_drops_only_its_own_drafts() {
    let home = tempfile::tempdir().unwrap();
    let open = || {
        let disk = Arc::new(FolderDisk::open(home.path()).unwrap());
        lattice_store::open(disk, &NETWORK, 3).unwrap().archive.blocks().clone()
    };
    open().write(&part("data"), &"data".into()).unwrap();
    let [draft, foreign] = ["draft-7", "notes"].map(|name| home.path().join("blocks").join(name));
    [&draft, &foreign].iter().for_each(|file| std::fs::write(file, "half").unwrap());
    assert_eq!(open().read(&part("data")), Some(Bytes::from("data")));
    assert!(!draft.exists() && foreign.exists());
}

#[test]
fn one_file_that_is_found_gone_shows_all_the_others_at_once() {
    let (rig, mut scrub) = (Rig::holding(&["one", "two", "three"]), Scrub::default());
    scrub.go_on(&rig.folder, 0);
    rig.files().iter().for_each(|name| rig.disk.block_files().remove(name).unwrap());
    // That is the time for one more read.
    scrub.go_on(&rig.folder, SECOND / 200);
    assert_eq!(rig.folder.damage_found(), 3);
}
