//! A data folder to look at: it keeps no lock and changes nothing, so a node may be running on it.

use super::{FolderLabel, LABEL, LOCK};
use crate::{
    CANDIDATE, DataFile, Disk, Journaled, Note, Owner, StoreError,
    handovers::{begins_with_handover, begins_with_handover_of},
    page::{MAGIC, PAGE},
    sealed::begins_sealed,
};
use lattice_protocol::{Committee, Digest, ValidatorId};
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
    label: FolderLabel,
}

/// What a folder shows of its owner, if that is not another network.
pub struct Ownership {
    pub journal: Option<Journaled>,
    /// By its journal or its label.
    pub validator: Option<ValidatorId>,
    /// It holds history, and neither says whose.
    pub is_unclaimed: bool,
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
        let view = Self { path: path.into(), files, label: FolderLabel::read(path) };
        let foreign = DataFile::ALL.into_iter().find(|&file| view.is_foreign(file));
        let foreign_label = (view.label == FolderLabel::Unreadable).then_some(LABEL);
        match foreign.map(DataFile::name).or(foreign_label).filter(|_| !view.is_a_node_s()) {
            Some(file) => Err(StoreError::Foreign { path: view.path, file }),
            None => Ok(view),
        }
    }

    /// Whether a process holds the folder now.
    pub fn is_in_use(&self) -> bool {
        File::open(self.path.join(LOCK)).is_ok_and(|lock| lock.try_lock_shared().is_err())
    }

    /// Whether a node has run here. Damage may spoil any file, and earlier releases left no label.
    pub fn is_a_node_s(&self) -> bool {
        let is_journal = |file| {
            let mut start = [0; MAGIC.len()];
            self.read_at(file, 0, &mut start).is_ok() && start == *MAGIC
        };
        matches!(self.label, FolderLabel::Blank | FolderLabel::Names(_))
            || [DataFile::JournalEven, DataFile::JournalOdd].into_iter().any(is_journal)
            || begins_sealed(self, DataFile::Index)
    }

    /// Refuses a folder that its label, its journal or its last certificate gives to another network.
    pub fn ownership(self: &Arc<Self>, genesis: &Committee) -> Result<Ownership, StoreError> {
        let network = genesis.id();
        let journal = Journaled::read(&**self, network)?;
        let validator = journal.as_ref().map(|it| it.validator);
        let validator = validator.or(self.label().map(|label| label.validator));
        let named = self.label().map(|label| label.network);
        let named = named.or(journal.as_ref().map(|_| *network)).or_else(|| self.noted_network());
        if let Some(found) = named.filter(|found| found != network) {
            return Err(StoreError::OtherNetwork { found, expected: *network });
        }
        let is_unclaimed = validator.is_none() && self.needs_an_owner(genesis.histories());
        // An elected newcomer's history is the network's, and as yet no seat's.
        let journal = journal.filter(|it| it.validator != CANDIDATE);
        let validator =
            validator.filter(|&it| it != CANDIDATE).or(self.label().map(|it| it.validator));
        Ok(Ownership { journal, validator, is_unclaimed })
    }

    fn noted_network(self: &Arc<Self>) -> Option<Digest> {
        let note = Note::last_final(self.clone()).read()?;
        postcard::take_from_bytes(&note).ok().map(|(network, _)| network)
    }

    /// This network's handovers are the same for all, and a newcomer has them before it has a seat.
    fn needs_an_owner(&self, histories: &[Digest]) -> bool {
        use DataFile::{Index, JournalEven, JournalOdd, Note, Tree, Verdicts};
        let exceeds = |file, bytes| !self.len(file).is_ok_and(|len| len <= bytes);
        // A journal's first write is one blank page.
        [JournalEven, JournalOdd].into_iter().any(|file| exceeds(file, PAGE as u64))
            || [Verdicts, Tree, Index, Note].into_iter().any(|file| exceeds(file, 0))
            || (begins_with_handover(self)
                && !histories.iter().any(|it| begins_with_handover_of(self, it)))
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

    fn label(&self) -> Option<Owner> {
        self.label.owner()
    }

    fn set_aside(&self) -> Vec<Arc<dyn Disk>> {
        super::aside::views_in(&self.path)
    }
}
