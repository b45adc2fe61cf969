//! What a node's loop and its clients see and add while a write is under way in the background.

use crate::{
    NETWORK,
    archive::{assert_serves, frontier},
    holes::{count_missing, fill, whole},
    verdicts,
};
use lattice_store::{DataFile, Disk, MemoryDisk};
use std::{
    io,
    sync::{
        Arc, Barrier,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

/// Once armed, it halts before each sync until the test has had its turn.
#[derive(Debug)]
struct Halting {
    disk: MemoryDisk,
    is_armed: AtomicBool,
    turn: Barrier,
}

impl Disk for Halting {
    fn sync(&self, file: DataFile) -> io::Result<()> {
        if self.is_armed.load(SeqCst) {
            self.turn.wait();
            self.turn.wait();
        }
        self.disk.sync(file)
    }

    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.disk.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.disk.set_len(file, len)
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        thread::spawn(job);
    }
}

#[test]
fn reads_and_appends_at_every_sync_of_a_flush_or_a_fill_are_right() {
    let (disk, is_armed, turn) = (MemoryDisk::new(), AtomicBool::new(false), Barrier::new(2));
    let disk = Arc::new(Halting { disk, is_armed, turn });
    let archive = lattice_store::open(disk.clone(), &NETWORK, 3).unwrap().archive;
    archive.skip_to(&frontier(60)).and_then(|()| archive.append(&verdicts(60..70))).unwrap();
    disk.is_armed.store(true, SeqCst);
    let (writer, peer) = (disk.clone(), whole());
    archive.in_background(move |archive| {
        for _ in 0..3 {
            _ = archive.flush().and_then(|()| fill(archive, &peer, 25));
        }
        writer.is_armed.store(false, SeqCst);
        writer.turn.wait();
    });
    let mut turns = 0;
    loop {
        disk.turn.wait();
        if !disk.is_armed.load(SeqCst) {
            break;
        }
        let len = archive.len();
        archive.append(&verdicts(len..len + 1)).unwrap();
        let tree = frontier(len + 1);
        let held = (0..60 - archive.missing()).chain(60..=len);
        held.for_each(|sequence| assert_serves(&archive, sequence, &tree));
        assert_eq!(count_missing(&archive), archive.missing());
        turns += 1;
        disk.turn.wait();
    }
    assert!(turns >= 18, "{turns}");
    assert_eq!((count_missing(&archive), archive.damage_found()), (0, 0));
}
