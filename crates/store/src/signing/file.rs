//! The signing record on a real file system, where no tool can copy a file's number and birth time.
//!
//! A restore may also write old contents into the very file that the node used. So every save makes
//! a new *stamp* beside it, which holds the count of saves and the stamp's own id. A restore either
//! leaves a stamp that is ahead of the record, or puts back one that names another file. The time of
//! a file's last change would show the same, but `chown` moves it, as containers do at every start.

use super::{FileId, Found, SECTOR, Saved, SigningDisk};
use crate::{StoreError, folder::sync_names};
use lattice_protocol::{Digest, ValidatorId};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

const STAMP_BYTES: u64 = 16;

#[derive(Debug)]
pub struct SigningFile {
    path: PathBuf,
    file: File,
    id: FileId,
}

impl SigningFile {
    /// The network and validator whose record lies at `path`, or `None` if it is missing, blank or
    /// damaged. Any other file is refused as [`io::ErrorKind::InvalidData`]. It changes nothing.
    pub fn signer(path: &Path) -> io::Result<Option<(Digest, ValidatorId)>> {
        let stamp = path.with_added_extension("stamp");
        let has_stamp = read_small(&stamp, STAMP_BYTES)?.is_some();
        let Some(bytes) = read_small(path, 2 * SECTOR as u64)? else { return Ok(None) };
        // Nothing in a damaged record says what it is, so its name or its stamp must.
        let is_marked = has_stamp || path.extension().is_some_and(|it| it == "signed");
        match Saved::parse(&bytes) {
            Ok(saved) => Ok(Some((saved.network, saved.validator))),
            Err(Found::Damage) if !is_marked => Err(foreign(path)),
            Err(_) => Ok(None),
        }
    }

    /// Creates the file if need be, and holds it against other processes until dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StoreError> {
        let path = path.as_ref().to_path_buf();
        let unusable = |cause| StoreError::SigningFile { path: path.clone(), cause };
        Self::signer(&path).map_err(unusable)?;
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(unusable)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::KeyInUse(path.clone()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        sync_names(&path.with_file_name(".")).map_err(unusable)?;
        // A disk's snapshot keeps numbers and times, so it shows only on another machine.
        let machine = fs::read("/etc/machine-id").unwrap_or_default();
        let id = id_of(&file, &machine).map_err(unusable)?;
        Ok(Self { path, file, id })
    }

    pub fn delete(self) -> io::Result<()> {
        _ = fs::remove_file(self.stamp_path());
        fs::remove_file(&self.path)
    }

    fn stamp_path(&self) -> PathBuf {
        self.path.with_added_extension("stamp")
    }

    /// It is not synced: after a power cut an older stamp, or none, accuses no one.
    fn stamp(&self, saves: u64) -> io::Result<()> {
        _ = fs::remove_file(self.stamp_path());
        let mut stamp = File::create_new(self.stamp_path())?;
        let id = id_of(&stamp, &[])?;
        stamp.write_all([saves.to_be_bytes(), id].as_flattened())
    }

    fn is_stamp_against(&self, saves: u64) -> io::Result<bool> {
        let (mut stamp, mut words) = (File::open(self.stamp_path())?, [[0; 8]; 2]);
        stamp.read_exact(words.as_flattened_mut())?;
        let stamped = u64::from_be_bytes(words[0]);
        Ok(stamped > 0 && (stamped > saves || words[1] != id_of(&stamp, &[])?))
    }
}

/// `None` if there is no such file.
fn read_small(path: &Path, most_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    let read = path.metadata().and_then(|file| match file.is_file() && file.len() <= most_bytes {
        true => fs::read(path),
        false => Err(foreign(path)),
    });
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

fn foreign(path: &Path) -> io::Error {
    let cause = format!("{} is no part of a signing record, and was left as it is", path.display());
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Device numbers are left out, since they change from one boot or container to the next.
fn id_of(file: &File, machine: &[u8]) -> io::Result<FileId> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    let born = born.unwrap_or_default().as_nanos().to_be_bytes();
    let digest = Digest::of(&[&metadata.ino().to_be_bytes(), &born, machine]);
    Ok(*digest.0.first_chunk().expect("32 bytes"))
}

impl SigningDisk for SigningFile {
    fn read(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.path)
    }

    fn write(&self, bytes: &[u8], saves: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, 0)?;
        self.file.sync_data()?;
        // The record may be the one writable file in its folder.
        _ = self.stamp(saves);
        Ok(())
    }

    fn id(&self) -> FileId {
        self.id
    }

    fn was_overwritten(&self, saves: u64) -> bool {
        self.is_stamp_against(saves).unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Found, SigningStore};
    use std::{process::Command, sync::Arc, time::Duration};

    /// Whether the record counts as intact after a backup, one more save, and `script`.
    fn is_intact_after(script: &str) -> bool {
        let home = tempfile::tempdir().unwrap();
        let shell = |script: &str| {
            let status = Command::new("sh").args(["-ec", script]).current_dir(&home).status();
            assert!(status.unwrap().success(), "{script}");
            // Birth times move on only with the kernel's tick.
            std::thread::sleep(Duration::from_millis(20));
        };
        let open = || {
            let file = SigningFile::open(home.path().join("live/record")).unwrap();
            SigningStore::open(Arc::new(file), &Digest::default(), 0).unwrap()
        };
        shell("mkdir live");
        let (mut store, _) = open();
        store.save(vec![1], true).unwrap();
        shell("cp -a live backup; tar -cf backup.tar live");
        store.save(vec![2], true).unwrap();
        drop(store);
        shell(script);
        matches!(open().1, Found::Record(_))
    }

    #[test]
    fn only_a_record_is_opened_however_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let opens = |name: &str, length: usize| {
            fs::write(folder.path().join(name), vec![7; length]).unwrap();
            SigningFile::open(folder.path().join(name)).is_ok()
        };
        assert!(!opens("v.key", 80) && !opens("sectors", 1024) && !opens("long.signed", 1025));
        assert!(opens("empty", 0) && opens("cut.signed", 80) && opens("garbled.signed", 1024));
    }

    // One test, since a child of another thread would hold this one's lock until its `exec`.
    #[test]
    fn a_record_has_one_user_and_every_way_of_restoring_it_shows() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("record.signed");
        let first = SigningFile::open(&path).unwrap();
        first.write(b"saved", 1).unwrap();
        assert!(matches!(SigningFile::open(&path), Err(StoreError::KeyInUse(_))));
        assert_eq!(first.read().unwrap(), b"saved");

        for restore in [
            "rm -r live; cp -a backup live",
            "rm -r live; mv backup live",
            "rm -r live; tar -xf backup.tar",
            "tar -xf backup.tar",
            "tar -xf backup.tar --overwrite",
            "cp -a backup/. live",
            "cp backup/record live",
            "rm live/*; cp backup/record live",
        ] {
            assert!(!is_intact_after(restore), "{restore}");
        }
        for harmless in [
            "true",
            "chmod -R g+rw live; chown -R $(id -u) live; touch live/*",
            "mv live moved; mkdir live; mv moved/* live",
            "cp -al live linked",
            ": > live/record.stamp",
        ] {
            assert!(is_intact_after(harmless), "{harmless}");
        }
    }
}
