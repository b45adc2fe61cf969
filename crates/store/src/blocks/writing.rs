//! How a file gets into the folder of blocks' bytes, and the room that it must leave free.

use super::{BlockFolder, Part};
use crate::{Chore, Space};
use bytes::Bytes;
use std::{
    io,
    mem::take,
    sync::{Arc, mpsc},
};

/// Files leave this much of their volume, or a twentieth if that is less, since a node stops when its
/// journal cannot grow.
const RESERVE_BYTES: u64 = 1 << 30;
/// The same of its inodes, since a start makes a few files.
const RESERVE_INODES: u64 = 10_000;
/// A shard leaves one byte or inode free for every so many that it has. On a disk that is too small for
/// the quotas, the largest shards then run out first.
const TAKEN_FOR_EACH_FREE: u64 = 3;
/// As much as the door and the carrier hold together. More can wait only for a disk that hangs, and
/// for callers that have given up.
const MOST_WAITING_BYTES: u64 = 512 << 20;

type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
pub(super) struct Writes {
    /// The room of those that wait for a thread.
    waiting: u64,
    /// What the file system may not have counted yet.
    begun: Room,
    /// Of the files that it has been given since its opening.
    longest: u64,
    /// They are in place, and their names are not synced.
    placed: Vec<(Part, Done)>,
    is_syncing: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    pub bytes: u64,
    pub inodes: u64,
}

impl Room {
    /// What must be free for these files, of a shard that has `held` so much already.
    fn needs(self, held: Room, space: &Space) -> Room {
        let needs = |new, held, reserve: u64, total: u64| {
            new + held / TAKEN_FOR_EACH_FREE + reserve.min(total / 20)
        };
        let inodes = |total| needs(self.inodes, held.inodes, RESERVE_INODES, total);
        Room {
            bytes: needs(self.bytes, held.bytes, RESERVE_BYTES, space.total_bytes),
            inodes: space.inodes.map_or(0, |it| inodes(it.total)),
        }
    }
}

impl BlockFolder {
    /// Of the file system that holds the folder.
    pub fn space(&self) -> Option<Space> {
        self.disk.blocks_space()
    }

    /// With less free, the largest shard's next file may be refused.
    pub fn needed_free(&self, space: &Space) -> Room {
        let next = Room { bytes: self.writes.lock().longest, inodes: 1 };
        next.needs(self.holdings.lock().most_room(), space)
    }

    /// The caller has checked the bytes. They outlast a power cut once this returns.
    pub fn write(&self, part: &Part, bytes: &Bytes) -> io::Result<()> {
        let (done, outcome) = mpsc::channel();
        self.write_then(*part, bytes, Box::new(move |outcome| _ = done.send(outcome)));
        outcome.recv().expect("a panic ends the process")
    }

    /// [`Self::write`], on another thread.
    pub fn write_in_background(
        self: &Arc<Self>,
        part: Part,
        bytes: Bytes,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let mut writes = self.writes.lock();
        if writes.waiting + part.1.room() > MOST_WAITING_BYTES {
            drop(writes);
            return done(Err(io::Error::other("too many writes are waiting for the disk")));
        }
        writes.waiting += part.1.room();
        drop(writes);
        let folder = self.clone();
        let write = move || {
            folder.writes.lock().waiting -= part.1.room();
            folder.write_then(part, &bytes, Box::new(done));
        };
        self.disk.for_blocks(Chore::Write, Box::new(write));
    }

    fn write_then(&self, part: Part, bytes: &Bytes, done: Done) {
        // Damage shows only in a read.
        if self.renew(&part) && self.read(&part).is_some() {
            return done(Ok(()));
        }
        // Counted before the room is measured, so that of two writes at once one sees the other.
        let begun = {
            let Writes { begun, longest, .. } = &mut *self.writes.lock();
            *longest = part.1.room().max(*longest);
            *begun = Room { bytes: begun.bytes + part.1.room(), inodes: begun.inodes + 1 };
            *begun
        };
        let placed = self.must_have_room(part.0, begun).and_then(|()| self.place(&part, bytes));
        let mut writes = self.writes.lock();
        writes.begun.bytes -= part.1.room();
        writes.begun.inodes -= 1;
        if placed.is_err() {
            drop(writes);
            return done(placed);
        }
        writes.placed.push((part, done));
        if !std::mem::replace(&mut writes.is_syncing, true) {
            drop(writes);
            self.sync_placed();
        }
    }

    /// Whether a write of the part would find room now.
    pub fn has_room_for(&self, (shard, content): &Part) -> bool {
        let Room { bytes, inodes } = self.writes.lock().begun;
        self.must_have_room(*shard, Room { bytes: bytes + content.room(), inodes: inodes + 1 })
            .is_ok()
    }

    fn must_have_room(&self, shard: u16, begun: Room) -> io::Result<()> {
        let Some(space) = self.space() else { return Ok(()) };
        let needed = begun.needs(self.holdings.lock().room_of(shard), &space);
        let short_of =
            |what| io::Error::new(io::ErrorKind::StorageFull, format!("too few {what} are free"));
        if space.free_bytes < needed.bytes {
            return Err(short_of("bytes"));
        }
        match space.inodes {
            Some(inodes) if inodes.free < needed.inodes => Err(short_of("inodes")),
            _ => Ok(()),
        }
    }

    fn place(&self, part: &Part, bytes: &Bytes) -> io::Result<()> {
        let draft = self.holdings.lock().draft_name();
        let placed = self.files.write(&draft, bytes).and_then(|()| {
            let _naming = self.naming.lock();
            let name = self.holdings.lock().expect(part);
            self.files.rename(&draft, &name)
        });
        placed.inspect_err(|_| _ = self.files.remove(&draft))
    }

    /// One sync serves all files that were placed during the last, so the other threads go on meanwhile.
    fn sync_placed(&self) {
        loop {
            let mut writes = self.writes.lock();
            let placed = take(&mut writes.placed);
            writes.is_syncing = !placed.is_empty();
            drop(writes);
            if placed.is_empty() {
                return;
            }
            let synced = self.files.sync_names();
            for (part, done) in placed {
                let synced = synced.as_ref().map(|()| self.holdings.lock().note_written(&part));
                done(synced.map_err(|cause| io::Error::new(cause.kind(), cause.to_string())));
            }
        }
    }
}
