//! A data folder to look at: it takes no lock and changes nothing, so a node may be running on it.

use super::LABEL;
use crate::{
    DataFile, Disk, Journaled, Note, StoreError,
    handovers::{begins_with_handover, begins_with_handover_of},
    page::MAGIC,
    sealed::begins_sealed,
};
use lattice_protocol::Digest;
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

/// A file that is missing reads as empty, and so does each in a missing folder.
#[derive(Debug)]
pub struct FolderView {
    path: PathBuf,
    files: Vec<Option<File>>,
}

/// What a folder shows of its owner, if that is not another network.
pub struct Ownership {
    pub journal: Option<Journaled>,
    /// It holds history, and nothing in it says of which network.
    pub is_in_doubt: bool,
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

    /// Refuses another network's folder. Verdicts name no network, so without a journal it goes by
    /// the last certificate. Handovers can only confirm, since another network's look like damage.
    pub fn ownership(self: &Arc<Self>, network: &Digest) -> Result<Ownership, StoreError> {
        use DataFile::{Handovers, JournalEven, JournalOdd, Tree, Verdicts};
        let journal = Journaled::read(&**self, network)?;
        let noted = || {
            let note = Note(self.clone(), DataFile::Note).read()?;
            postcard::take_from_bytes::<Digest>(&note).ok().map(|(network, _)| network)
        };
        let named = journal.as_ref().map(|_| *network).or_else(noted);
        if let Some(found) = named.filter(|found| found != network) {
            return Err(StoreError::OtherNetwork { found, expected: *network });
        }
        let is_empty = |file| self.len(file).is_ok_and(|len| len == 0);
        let is_in_doubt = named.is_none()
            && !begins_with_handover_of(&**self, network)
            && ![JournalEven, JournalOdd, Verdicts, Tree, Handovers].into_iter().all(is_empty);
        Ok(Ownership { journal, is_in_doubt })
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
