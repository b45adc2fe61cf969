//! The file beside a signing record that keeps the handovers a second time.

use crate::{DataFile, Disk, SigningDisk, StoreError, folder::sync_names};
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// For a node that is reset. They may be of a rival history, and would lead it back there.
pub fn forget_kept_handovers(signing: &dyn SigningDisk) -> Result<(), StoreError> {
    let Some(kept) = signing.handovers().map_err(StoreError::Signing)? else { return Ok(()) };
    let emptied = kept.set_len(DataFile::Handovers, 0);
    emptied.and_then(|()| kept.sync(DataFile::Handovers)).map_err(StoreError::Signing)
}

/// It has one file, which stands for [`DataFile::Handovers`].
#[derive(Debug)]
pub struct KeptHandovers(File);

impl KeptHandovers {
    fn path(record: &Path) -> PathBuf {
        record.with_added_extension("handovers")
    }

    /// To look at, while a node may be running. `None` if there is none.
    pub fn view(record: &Path) -> Option<Self> {
        File::open(Self::path(&record.canonicalize().ok()?)).ok().map(Self)
    }

    /// `None` if the record's folder takes no further file.
    pub(super) fn open(record: &Path) -> io::Result<Option<Self>> {
        use io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
        let path = Self::path(record);
        match File::options().read(true).write(true).create(true).truncate(false).open(&path) {
            Ok(file) => sync_names(&path.with_file_name(".")).map(|()| Some(Self(file))),
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => Ok(None),
            Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
        }
    }
}

impl Disk for KeptHandovers {
    fn len(&self, _: DataFile) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, _: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, _: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn set_len(&self, _: DataFile, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self, _: DataFile) -> io::Result<()> {
        self.0.sync_data()
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}
