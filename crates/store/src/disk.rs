//! The few file operations that the store needs, so that a simulation can stand in for them.

use crate::{BlockFiles, MemoryFiles, Owner};
use std::{fmt, io, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataFile {
    JournalEven,
    JournalOdd,
    Verdicts,
    Tree,
    Index,
    Note,
    Pauses,
    Handovers,
    HandoverIndex,
}

impl DataFile {
    pub const ALL: [Self; 9] = [
        Self::JournalEven,
        Self::JournalOdd,
        Self::Verdicts,
        Self::Tree,
        Self::Index,
        Self::Note,
        Self::Pauses,
        Self::Handovers,
        Self::HandoverIndex,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::JournalEven => "journal-0",
            Self::JournalOdd => "journal-1",
            Self::Verdicts => "verdicts",
            Self::Tree => "tree",
            Self::Note => "last-final",
            Self::Pauses => "pauses",
            Self::Handovers => "handovers",
            Self::HandoverIndex => "handovers.redb",
            Self::Index => "index.redb",
        }
    }
}

impl fmt::Display for DataFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// Without what is reserved for root.
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// If the file system has a limit on them.
    pub inodes: Option<Inodes>,
}

/// Each file takes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inodes {
    pub free: u64,
    pub total: u64,
}

/// Work on the folder of blocks' bytes. No write holds up the other kinds, and none the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Read,
    Write,
    Tend,
}

/// Every [`DataFile`] exists, and is empty at first. Until a file is synced, a power cut may keep
/// any subset of the 512-byte sectors written to it. After a failed sync they may stay readable
/// and never reach the disk, whatever later syncs say.
pub trait Disk: fmt::Debug + Send + Sync {
    fn len(&self, file: DataFile) -> io::Result<u64>;
    /// Fills `buffer`, or fails.
    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, growing the file if need be.
    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()>;
    fn sync(&self, file: DataFile) -> io::Result<()>;
    /// Runs a job of the archive's so that its syncs do not hold up the caller.
    fn in_background(&self, job: Box<dyn FnOnce() + Send>);
    /// The same for a job on blocks' bytes.
    fn for_blocks(&self, _chore: Chore, job: Box<dyn FnOnce() + Send>) {
        self.in_background(job);
    }
    /// Where blocks' data and code lie. A disk that no node runs on has no need to keep any.
    fn block_files(&self) -> Arc<dyn BlockFiles> {
        Arc::new(MemoryFiles::default())
    }
    /// Whom the folder's label named when it was opened.
    fn label(&self) -> Option<Owner> {
        None
    }
    /// The histories of this network that `reset` has set aside here, to be read only. The latest is first.
    fn set_aside(&self) -> Vec<Arc<dyn Disk>> {
        Vec::new()
    }
    /// Of the file system that holds the files, if one does.
    fn space(&self) -> Option<Space> {
        None
    }
    /// The same of the one that holds blocks' bytes, which may be a volume of their own.
    fn blocks_space(&self) -> Option<Space> {
        self.space()
    }
    /// The same of the file system that holds the node's signing record.
    fn record_space(&self) -> Option<Space> {
        None
    }
}
