//! A real data folder.

mod aside;
mod label;
mod threads;
mod view;

pub use label::label_folder;
pub use view::{FolderView, Ownership};

use crate::{
    BlockFiles, Chore, DataFile, Disk, Inodes, Owner, Space, StoreError, blocks::FolderFiles,
};
use label::{FolderLabel, LABEL};
use rustix::fs::{StatVfs, fstatvfs, statvfs};
use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use threads::Threads;

const LOCK: &str = "lock";
const BLOCKS: &str = "blocks";
/// One may be tending the folder, and one reading verdicts for a restocking.
const READERS: usize = 3;
/// One syncs the names for all. With syncs of a second, the others keep up with 40 shards' blocks.
const WRITERS: usize = 8;

#[derive(Debug)]
pub struct FolderDisk {
    path: PathBuf,
    files: Vec<File>,
    label: Option<Owner>,
    record: Option<PathBuf>,
    archivist: Threads,
    readers: Threads,
    writers: Threads,
    /// The kernel releases it however the process ends, so it is never stale.
    _lock: Lock,
}

/// A child that another thread is starting shares the file until it executes, so closing may not unlock it.
#[derive(Debug)]
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl FolderDisk {
    /// Creates the folder if need be, and holds it against other processes until dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref();
        let unusable = |cause| StoreError::Folder { path: path.into(), cause };
        let open = |name: &str| {
            let mut options = File::options();
            let opened = options.read(true).write(true).create(true).open(path.join(name));
            opened.map_err(StoreError::unusable(path, name))
        };
        FolderView::open(path)?;
        fs::create_dir_all(path).map_err(unusable)?;
        let lock = open(LOCK)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked(path.into()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        // A command that root ran may have made it, and it is never written in place.
        if !path.join(LABEL).exists() {
            open(LABEL)?;
        }
        let files = DataFile::ALL.iter().map(|file| open(file.name())).collect::<Result<_, _>>()?;
        for folder in [path, &path.join("..")] {
            sync_names(folder).map_err(unusable)?;
        }
        let label = FolderLabel::read(path).owner();
        let start = |name, count| Threads::start(name, count).map_err(StoreError::Threads);
        Ok(Self {
            path: path.into(),
            files,
            label,
            record: None,
            _lock: Lock(lock),
            archivist: start("archive", 1)?,
            readers: start("blocks-read", READERS)?,
            writers: start("blocks-write", WRITERS)?,
        })
    }

    /// Names the node's signing record, whose volume is then measured too.
    pub fn with_record(self, record: &Path) -> Self {
        Self { record: Some(record.into()), ..self }
    }
}

/// A new name is durable only once the folder that lists it is synced. One that this user may pass
/// through and not list, such as a parent of mode 0711, cannot be, and is someone else's to keep.
/// Nor can one on a file system that is never written, such as EROFS, which has no new names.
pub(crate) fn sync_names(folder: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        Err(error)
            if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        synced => synced,
    }
}

impl Disk for FolderDisk {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        Ok(self.files[file as usize].metadata()?.len())
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.files[file as usize].read_exact_at(buffer, offset)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.files[file as usize].write_all_at(bytes, offset)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.files[file as usize].set_len(len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.files[file as usize].sync_data()
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.archivist.run(job);
    }

    fn for_blocks(&self, chore: Chore, job: Box<dyn FnOnce() + Send>) {
        match chore {
            Chore::Read | Chore::Tend => self.readers.run(job),
            Chore::Write => self.writers.run(job),
        }
    }

    fn block_files(&self) -> Arc<dyn BlockFiles> {
        Arc::new(FolderFiles(self.path.join(BLOCKS)))
    }

    fn label(&self) -> Option<Owner> {
        self.label
    }

    fn set_aside(&self) -> Vec<Arc<dyn Disk>> {
        aside::views_in(&self.path)
    }

    fn space(&self) -> Option<Space> {
        space_of(&fstatvfs(&self.files[DataFile::Verdicts as usize]).ok()?)
    }

    fn blocks_space(&self) -> Option<Space> {
        // The folder is made with its first file.
        statvfs(self.path.join(BLOCKS)).map_or_else(|_| self.space(), |system| space_of(&system))
    }

    fn record_space(&self) -> Option<Space> {
        space_of(&statvfs(self.record.as_ref()?).ok()?)
    }
}

fn space_of(system: &StatVfs) -> Option<Space> {
    let [free_bytes, total_bytes] =
        [system.f_bavail, system.f_blocks].map(|blocks| blocks.saturating_mul(system.f_frsize));
    // One without a limit, such as ramfs, has no size. Btrfs has none on inodes.
    let inodes =
        (system.f_files > 0).then_some(Inodes { free: system.f_favail, total: system.f_files });
    (total_bytes > 0).then_some(Space { free_bytes, total_bytes, inodes })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_file_system_that_cannot_sync_a_folder_is_no_failure() {
        // It answers as EROFS and SquashFS do.
        super::sync_names("/proc".as_ref()).unwrap();
    }
}
