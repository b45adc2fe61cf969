//! The folder of blocks' data and code: one file for each, named by its shard, length and root.
//!
//! A file is synced before it counts as held. Its name says nothing of how long it stays: that follows from
//! the log, and the node tells the folder anew after each start.

mod files;
mod gone;
mod holdings;
mod mark;
mod scrub;
mod writing;

pub use files::{BlockFiles, MemoryFiles};
pub use holdings::{BlockBytes, Part};
pub use scrub::Scrub;
pub use writing::Room;

pub(crate) use files::FolderFiles;

use crate::{Chore, Disk};
use bytes::Bytes;
use holdings::{Health, Holdings};
use lattice_protocol::Content;
use mark::Mark;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};
use writing::Writes;

/// The final state, beside what [`BlockFolder::keep`] has been told of its verdicts.
pub struct Outlook<'a> {
    pub now_us: u64,
    /// What blocks name that are in the log and have no verdict.
    pub undecided: &'a BTreeSet<Part>,
    /// Verdicts up to this time have yet to be read, and may keep any file that was here by then.
    pub unread_us: Option<u64>,
}

pub struct BlockFolder {
    disk: Arc<dyn Disk>,
    files: Arc<dyn BlockFiles>,
    /// Never held during IO.
    holdings: Mutex<Holdings>,
    /// Held while a file is put in place or deleted, and never during a sync.
    naming: Mutex<()>,
    writes: Mutex<Writes>,
    mark: Mutex<Option<Mark>>,
    listed: Mutex<gone::Listed>,
    /// The names of files that could not be deleted, each with the cause.
    stuck: Mutex<BTreeMap<String, String>>,
}

impl BlockFolder {
    pub(crate) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (holdings, naming, writes, mark, listed, stuck) = <_>::default();
        let files = disk.block_files();
        let folder = Self { disk, files, holdings, naming, writes, mark, listed, stuck };
        let names = folder.files.list()?;
        let lacks_some = names.iter().any(|name| name == gone::LIST);
        for name in names {
            let spare = match Mark::named(&name) {
                Some(mark) => folder.find_mark(mark),
                None => folder.holdings.lock().find(name),
            };
            spare.inspect(|name| _ = folder.delete(name));
        }
        if lacks_some {
            folder.recall_the_gone();
        }
        Ok(folder)
    }

    /// For a `job` that reads. It waits for no write.
    pub fn read_in_background(self: &Arc<Self>, job: impl FnOnce(&Self) + Send + 'static) {
        let folder = self.clone();
        self.disk.for_blocks(Chore::Read, Box::new(move || job(&folder)));
    }

    /// For a `job` that calls [`Self::tend`]. The caller awaits its end before it gives another.
    pub fn tend_in_background(self: &Arc<Self>, job: impl FnOnce(&Self) + Send + 'static) {
        let folder = self.clone();
        self.disk.for_blocks(Chore::Tend, Box::new(move || job(&folder)));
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

    /// Whether the part is on the disk, and no verdict has kept it.
    pub fn is_unkept(&self, part: &Part) -> bool {
        self.holdings.lock().is_unkept(part)
    }

    /// Whether the part is on the disk, and its last read has not failed.
    pub fn is_sound(&self, part: &Part) -> bool {
        self.holdings.lock().health(part) == Some(Health::Sound)
    }

    /// The parts whose last read has failed, each with the time until which verdicts keep it.
    pub fn unsound(&self) -> Vec<(Part, u64)> {
        self.holdings.lock().unsound().collect()
    }

    /// How many files have turned out to be damaged since the opening.
    pub fn damage_found(&self) -> u64 {
        self.holdings.lock().damage_found
    }

    /// What an operator should know of its files, if anything.
    pub fn fault(&self) -> Option<String> {
        let holdings = self.holdings.lock();
        let mut names = holdings.unsound().filter_map(|(part, _)| holdings.name(&part));
        let unsound = names.next().map(|name| {
            let count = 1 + names.count();
            format!(
                "{count} of the files in `blocks` are damaged or cannot be read, such as {name}"
            )
        });
        let stuck = self.stuck.lock();
        unsound.or(stuck.first_key_value().map(|(name, cause)| {
            format!(
                "{} of the files in `blocks` cannot be deleted, such as {name}: {cause}",
                stuck.len()
            )
        }))
    }

    pub fn bytes(&self) -> BlockBytes {
        self.holdings.lock().bytes()
    }

    /// A verdict has promised the part. It does nothing if the folder has no such file.
    pub fn keep(&self, part: &Part, until_us: u64) {
        self.holdings.lock().keep(part, until_us);
    }

    /// Gives only bytes that have the part's root. A file that has others, or is gone, is damaged, and is not
    /// held until a read or a write succeeds. Any other failure may pass, so that file is still held.
    pub fn read(&self, part: &Part) -> Option<Bytes> {
        let name = self.holdings.lock().name(part)?;
        let (health, cause) = match self.files.read(&name, part.1.bytes()) {
            Ok(bytes) if Content::of(&bytes) == Some(part.1) => {
                self.holdings.lock().note_read(part, Health::Sound);
                return Some(bytes);
            }
            Ok(_) => (Health::Damaged, "it has other bytes".into()),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                (Health::Damaged, "it is gone".into())
            }
            Err(cause) => (Health::Unreadable, cause.to_string()),
        };
        if self.holdings.lock().note_read(part, health) {
            tracing::error!(name, cause, "cannot read a file in the folder `blocks`");
        }
        None
    }

    /// Frees what nothing keeps, and notes on the disk what is gone.
    pub fn tend(&self, outlook: &Outlook) {
        let due = self.holdings.lock().review(outlook);
        for part in due {
            let _naming = self.naming.lock();
            let name = self.holdings.lock().give_up(&part);
            if let Some(name) = name.filter(|name| !self.delete(name)) {
                // So its turn comes again.
                self.holdings.lock().find(name);
            }
        }
        if let Err(cause) = self.list_the_gone() {
            tracing::warn!(%cause, "cannot note in the folder `blocks` which files are gone");
        }
    }

    /// Returns whether it is gone.
    fn delete(&self, name: &str) -> bool {
        let Err(cause) = self.files.remove(name) else {
            self.stuck.lock().remove(name);
            return true;
        };
        if self.stuck.lock().insert(name.into(), cause.to_string()).is_none() {
            tracing::error!(name, %cause, "cannot delete a file in the folder `blocks`");
        }
        false
    }
}
