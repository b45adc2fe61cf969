//! The threads and the room that blocks' bytes may take.

use crate::NETWORK;
use bytes::Bytes;
use lattice_protocol::Content;
use lattice_store::{BlockFiles, DataFile, Disk, FolderDisk, MemoryDisk, Space};
use std::{
    collections::HashSet,
    io,
    sync::{Arc, RwLock, mpsc},
    thread,
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(60);

fn part(nth: u32, length: usize) -> ((u16, Content), Bytes) {
    let bytes = Bytes::from(nth.to_be_bytes().repeat(length / 4));
    ((0, Content::of(&bytes).unwrap()), bytes)
}

#[test]
fn a_backlog_of_writes_takes_a_few_threads_and_holds_up_no_read_and_no_archive() {
    let home = tempfile::tempdir().unwrap();
    let disk = Arc::new(FolderDisk::open(home.path()).unwrap());
    let archive = lattice_store::open(disk.clone(), &NETWORK, 3).unwrap().archive;
    let (gate, (ended, ends)) = (Arc::new(RwLock::new(())), mpsc::channel());
    let shut = gate.write().unwrap();
    for _ in 0..300 {
        let (gate, ended) = (gate.clone(), ended.clone());
        let hang = move || _ = gate.read().map(|_| ended.send(thread::current().id()));
        disk.for_blocks(lattice_store::Chore::Write, Box::new(hang));
    }
    let (done, outcomes) = mpsc::channel();
    let (read, flushed) = (done.clone(), done.clone());
    archive.blocks().read_in_background(move |_| _ = read.send(true));
    archive.in_background(move |archive| _ = flushed.send(archive.flush().is_ok()));
    assert_eq!([(); 2].map(|()| outcomes.recv_timeout(PATIENCE)), [Ok(true); 2]);

    // Callers that give up leave their bytes behind, so the queue has its own bound.
    let (large, bytes) = part(0, 8 << 20);
    let refusals = Arc::new(RwLock::new(0));
    for _ in 0..70 {
        let (refusals, done) = (refusals.clone(), done.clone());
        let note = move |written: io::Result<()>| match written {
            Ok(()) => _ = done.send(true),
            Err(_) => *refusals.write().unwrap() += 1,
        };
        archive.blocks().write_in_background(large, bytes.clone(), note);
    }
    assert_eq!(*refusals.read().unwrap(), 6);
    drop(shut);
    let threads: HashSet<_> = ends.iter().take(300).collect();
    assert!(threads.len() <= 8, "{}", threads.len());
    (0..64).for_each(|_| assert_eq!(outcomes.recv_timeout(PATIENCE), Ok(true)));
    assert_eq!(archive.blocks().read(&large), Some(bytes));
}

/// The journal's volume is full. That of `blocks` has room for ten files of 1 MiB beside its reserve, and
/// tells so late that all writes have begun by then.
#[derive(Debug)]
struct TwoVolumes(MemoryDisk, std::sync::Barrier);

impl Disk for TwoVolumes {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.0.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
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

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        thread::spawn(job);
    }

    fn block_files(&self) -> Arc<dyn BlockFiles> {
        self.0.block_files()
    }

    fn space(&self) -> Option<Space> {
        Some(Space { free_bytes: 0, total_bytes: 200 << 20, inodes: None })
    }

    fn blocks_space(&self) -> Option<Space> {
        self.1.wait();
        Some(Space { free_bytes: 20 << 20, total_bytes: 200 << 20, inodes: None })
    }
}

#[test]
fn writes_go_by_the_room_of_their_own_volume_and_many_at_once_cannot_take_its_reserve() {
    let disk = Arc::new(TwoVolumes(MemoryDisk::new(), std::sync::Barrier::new(30)));
    let archive = lattice_store::open(disk, &NETWORK, 3).unwrap().archive;
    let (done, outcomes) = mpsc::channel();
    for nth in 0..30 {
        let (((_, content), bytes), done) = (part(nth, 1 << 20), done.clone());
        let part = (nth as u16, content);
        archive.blocks().write_in_background(part, bytes, move |it| _ = done.send(it.is_ok()));
    }
    assert_eq!(outcomes.iter().take(30).filter(|&is_written| is_written).count(), 10);
}

#[test]
fn the_folder_of_blocks_is_measured_where_it_lies() {
    let home = tempfile::tempdir().unwrap();
    let disk = FolderDisk::open(home.path()).unwrap();
    let total = |space: Option<Space>| space.map(|it| it.total_bytes);
    assert_eq!(total(disk.blocks_space()), total(disk.space()));
    // It has no size, unlike any volume that can hold a journal.
    std::os::unix::fs::symlink("/proc", home.path().join("blocks")).unwrap();
    assert!(disk.space().is_some() && disk.blocks_space().is_none());
}
