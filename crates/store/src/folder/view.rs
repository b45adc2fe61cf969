//! A data folder to look at: it takes no lock and changes nothing, so a node may be running on it.

use super::LABEL;
use crate::{
    DataFile, Disk, StoreError, handovers::begins_with_handover, page::MAGIC, sealed::begins_sealed,
};
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// A file that is missing reads as empty, and so does each in a missing folder.
#[derive(Debug)]
pub struct FolderView {
    path: PathBuf,
    files: Vec<Option<File>>,
}

impl FolderView {
    /// Refuses a folder that holds someone else's file under the name of a node's.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref();
        let open = |file: &DataFile| match File::open(path.join(file.name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            opened => opened.map(Some).map_err(StoreError::unusable(path, file.name())),
        };
        let files = DataFile::ALL.iter().map(open).collect::<Result<_, _>>()?;
        let view = Self { path: path.into(), files };
        match DataFile::ALL.into_iter().find(|&file| !view.is_a_node_s() && view.is_foreign(file)) {
            Some(file) => Err(StoreError::Foreign { path: view.path, file }),
            None => Ok(view),
        }
    }

    /// Whether a node has run here. Damage may spoil any file, and earlier releases left no label.
    pub fn is_a_node_s(&self) -> bool {
        let is_journal = |file| {
            let mut start = [0; MAGIC.len()];
            self.read_at(file, 0, &mut start).is_ok() && start == *MAGIC
        };
        let label = self.path.join(LABEL).metadata();
        label.is_ok_and(|label| label.is_file() && label.len() == 0)
            || [DataFile::JournalEven, DataFile::JournalOdd].into_iter().any(is_journal)
            || begins_sealed(self, DataFile::Index)
    }

    /// An empty node may be given another's handovers.
    fn is_foreign(&self, file: DataFile) -> bool {
        let is_given = matches!(file, DataFile::Handovers | DataFile::HandoverIndex);
        self.len(file).is_ok_and(|len| len > 0) && !(is_given && begins_with_handover(self))
    }
}

impl Disk for FolderView {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.files[file as usize].as_ref().map_or(Ok(0), |file| Ok(file.metadata()?.len()))
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.files[file as usize].as_ref().ok_or(io::ErrorKind::UnexpectedEof)?;
        file.read_exact_at(buffer, offset)
    }

    fn write_at(&self, _: DataFile, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn set_len(&self, _: DataFile, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self, _: DataFile) -> io::Result<()> {
        Ok(())
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}
