//! The folder of blocks' data and code: one file for each, named by its shard, length and root.
//!
//! A file is synced before it counts as held. [`BlockFolder::tend`] then reads every verdict once, and
//! writes into the name until when the file must be kept. An empty file's name says how far it has
//! read, so a restart takes up the verdicts that it has missed.

mod files;
mod holdings;
mod writing;

pub use files::{BlockFiles, MemoryFiles};
pub use holdings::{BlockBytes, Part};
pub use writing::Room;

pub(crate) use files::FolderFiles;

use crate::{Chore, Disk};
use bytes::Bytes;
use holdings::Holdings;
use lattice_protocol::{Content, Decision, Verdict};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use writing::Writes;

const MARK: &str = "read-";
/// A node that has jumped to a snapshot fetches the verdicts between within seconds.
const LONGEST_GAP_US: u64 = 60_000_000;
const VERDICTS_A_ROUND: u64 = 20_000;
/// The mark costs a sync, and its loss only a second reading.
const MARKS_APART_US: u64 = 10_000_000;

/// The final state, as far as it decides what is kept.
pub struct Outlook<'a> {
    pub now_us: u64,
    pub verdict_count: u64,
    /// What blocks name that are in the log and have no verdict.
    pub undecided: BTreeSet<Part>,
    /// For a block that was accepted at the given time.
    pub kept_until_us: &'a dyn Fn(u64) -> u64,
    /// `None` if it cannot be read now.
    pub verdict: &'a dyn Fn(u64) -> Option<Verdict>,
}

pub struct BlockFolder {
    disk: Arc<dyn Disk>,
    files: Arc<dyn BlockFiles>,
    /// Never held during IO.
    holdings: Mutex<Holdings>,
    /// Held while a name is used or changed, and never during a sync.
    naming: Mutex<()>,
    reading: Mutex<Reading>,
    writes: Mutex<Writes>,
    is_tending: AtomicBool,
    first_unseen: u64,
    owed: Mutex<Option<u64>>,
}

#[derive(Default)]
struct Reading {
    /// The first verdict that has yet to be read. Unknown if the mark is lost.
    next: Option<u64>,
    mark: Option<String>,
    marked_us: u64,
    stuck_since_us: Option<u64>,
}

impl BlockFolder {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (files, mut holdings) = (disk.block_files(), Holdings::default());
        let mut reading = Reading::default();
        let mut names = files.list()?;
        names.sort();
        for name in names {
            let spare = match name.strip_prefix(MARK).and_then(|next| next.parse::<u64>().ok()) {
                // A backup that was copied while the node ran may have two, and the earlier is safe.
                Some(next) if reading.next.is_none_or(|other| next < other) => {
                    reading.next = Some(next);
                    reading.mark.replace(name)
                }
                Some(_) => Some(name),
                None => holdings.find(name),
            };
            spare.map_or(Ok(()), |name| files.remove(&name))?;
        }
        let first_unseen = reading.next.unwrap_or(0);
        let (holdings, reading) = (Mutex::new(holdings), Mutex::new(reading));
        Ok(Self {
            disk,
            files,
            holdings,
            naming: Mutex::default(),
            reading,
            writes: Mutex::default(),
            is_tending: AtomicBool::new(false),
            first_unseen,
            owed: Mutex::default(),
        })
    }

    /// For a `job` that reads. It waits for no write.
    pub fn read_in_background(self: &Arc<Self>, job: impl FnOnce(&Self) + Send + 'static) {
        let folder = self.clone();
        self.disk.for_blocks(Chore::Read, Box::new(move || job(&folder)));
    }

    /// For a `job` that calls [`Self::tend`]. It is dropped if the last has not ended.
    pub fn tend_in_background(self: &Arc<Self>, job: impl FnOnce(&Self) + Send + 'static) {
        if self.is_tending.swap(true, Relaxed) {
            return;
        }
        let folder = self.clone();
        let tend = move || {
            job(&folder);
            folder.is_tending.store(false, Relaxed);
        };
        self.disk.for_blocks(Chore::Tend, Box::new(tend));
    }

    /// It needs no IO. If a block that names the part is logged within a minute, the part stays.
    pub fn has(&self, part: &Part) -> bool {
        self.holdings.lock().has(part)
    }

    /// [`Self::has`], and gives a part that no block in the log names its whole time again.
    pub fn renew(&self, part: &Part) -> bool {
        self.holdings.lock().renew(part)
    }

    /// Of this shard's parts that no open or accepted block names.
    pub fn loose_bytes(&self, shard: u16) -> u64 {
        self.holdings.lock().loose_bytes(shard)
    }

    /// Whether it has the part, and no verdict has kept that.
    pub fn is_unkept(&self, part: &Part) -> bool {
        self.holdings.lock().is_unkept(part)
    }

    /// All such parts.
    pub fn unkept(&self) -> Vec<Part> {
        self.holdings.lock().unkept().collect()
    }

    pub fn bytes(&self) -> BlockBytes {
        self.holdings.lock().bytes()
    }

    /// The first verdict that it had not read when it was opened.
    pub fn first_unseen(&self) -> u64 {
        self.first_unseen
    }

    /// How many parts the node has yet to fetch for those verdicts, once it has looked.
    pub fn owed(&self) -> Option<u64> {
        *self.owed.lock()
    }

    /// While any are owed the mark stays, so that a restart takes the work up again.
    pub fn note_owed(&self, parts: u64) {
        *self.owed.lock() = Some(parts);
    }

    /// For a part that was written after its verdict had been read.
    pub fn keep(&self, part: &Part, until_us: u64) {
        self.holdings.lock().keep(part, until_us);
    }

    /// Gives only bytes that have the part's root. After a failure the part is not held until it is
    /// written again.
    pub fn read(&self, part: &Part) -> Option<Bytes> {
        let opened = {
            let _naming = self.naming.lock();
            let name = self.holdings.lock().name(part)?;
            self.files.open(&name)
        };
        let cause = match opened.and_then(|read| read(part.1.bytes())) {
            Ok(bytes) if Content::of(&bytes) == Some(part.1) => return Some(bytes),
            Ok(_) => "it has other bytes".into(),
            Err(cause) => cause.to_string(),
        };
        let (shard, root) = (part.0, part.1.root);
        tracing::error!(shard, %root, cause, "a file in the folder `blocks` is damaged");
        self.holdings.lock().note_damage(part);
        None
    }

    /// If it holds nothing, these verdicts need no reading, and it needs no tending. It takes no IO.
    pub fn skip_if_empty(&self, verdict_count: u64) -> bool {
        let is_empty = self.holdings.lock().is_empty();
        if let Some(mut reading) = self.reading.try_lock().filter(|_| is_empty) {
            (reading.next, reading.stuck_since_us) = (Some(verdict_count), None);
        }
        is_empty
    }

    /// Notes what the latest verdicts promise, and frees what nothing keeps.
    pub fn tend(&self, outlook: &Outlook) -> io::Result<()> {
        let Some(mut reading) = self.reading.try_lock() else { return Ok(()) };
        // Before the renaming, which must cover the last that was fetched.
        let is_owed = self.owed().is_some_and(|parts| parts > 0);
        let is_current = self.read_verdicts(&mut reading, outlook);
        let renamed = self.holdings.lock().misnamed();
        for part in renamed {
            let _naming = self.naming.lock();
            let Some((old, new)) = self.holdings.lock().renaming(&part) else { continue };
            match self.files.rename(&old, &new) {
                Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(cause),
                _ => self.holdings.lock().note_renamed(&part),
            }
        }
        // A verdict that is still to be read may keep any of them.
        if is_current {
            let due = self.holdings.lock().review(outlook.now_us, &outlook.undecided);
            for part in due {
                let _naming = self.naming.lock();
                let name = self.holdings.lock().give_up(&part);
                name.map_or(Ok(()), |name| self.files.remove(&name))?;
            }
        }
        if is_owed { Ok(()) } else { self.move_mark(&mut reading, outlook.now_us) }
    }

    /// Says whether it has read them all.
    fn read_verdicts(&self, reading: &mut Reading, outlook: &Outlook) -> bool {
        let Outlook { now_us, verdict_count, kept_until_us, .. } = *outlook;
        let is_given_up = reading.stuck_since_us.is_some_and(|it| now_us > it + LONGEST_GAP_US);
        let next = reading.next.filter(|&next| next <= verdict_count && !is_given_up);
        let mut next = next.unwrap_or_else(|| {
            // Any verdict that it cannot read may have accepted any of them.
            self.holdings.lock().keep_all(kept_until_us(now_us));
            verdict_count
        });
        let first = next;
        for verdict in (next..verdict_count.min(next + VERDICTS_A_ROUND)).map_while(outlook.verdict)
        {
            next += 1;
            let Some(block) = verdict.statement().filter(|_| verdict.decision == Decision::Accept)
            else {
                continue;
            };
            let until_us = kept_until_us(verdict.closed_us);
            block.contents().for_each(|it| self.holdings.lock().keep(&(block.shard, it), until_us));
        }
        let is_stuck = next == first && next < verdict_count;
        reading.stuck_since_us = is_stuck.then(|| reading.stuck_since_us.unwrap_or(now_us));
        reading.next = Some(next);
        next == verdict_count
    }

    fn move_mark(&self, reading: &mut Reading, now_us: u64) -> io::Result<()> {
        let mark = reading.next.map(|next| format!("{MARK}{next}"));
        let is_due = reading.mark.is_none() || now_us.abs_diff(reading.marked_us) >= MARKS_APART_US;
        let is_of_use = is_due && mark != reading.mark && !self.holdings.lock().is_empty();
        let Some(mark) = mark.filter(|_| is_of_use) else { return Ok(()) };
        // The names must hold all that the verdicts before the mark have promised.
        self.files.sync_names()?;
        match reading.mark.take() {
            Some(old) => self.files.rename(&old, &mark)?,
            None => {
                self.files.write(&mark, &Bytes::new()).and_then(|()| self.files.sync_names())?
            }
        }
        (reading.mark, reading.marked_us) = (Some(mark), now_us);
        Ok(())
    }
}
