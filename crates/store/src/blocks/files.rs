//! The file operations that the folder of blocks' bytes needs, on a real folder and in memory.

use crate::folder::sync_names;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind::NotFound, Read, Write},
    path::PathBuf,
};

/// A power cut may undo any change of a name since the last [`Self::sync_names`].
pub trait BlockFiles: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// At most one byte more than the `length` that is expected.
    fn read(&self, name: &str, length: usize) -> io::Result<Bytes>;
    /// Makes the file, and syncs its bytes.
    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()>;
    fn rename(&self, old: &str, new: &str) -> io::Result<()>;
    /// It need not exist.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_names(&self) -> io::Result<()>;
}

/// The folder is made with the first file.
pub(crate) struct FolderFiles(pub PathBuf);

impl BlockFiles for FolderFiles {
    fn list(&self) -> io::Result<Vec<String>> {
        match fs::read_dir(&self.0) {
            Err(cause) if cause.kind() == NotFound => Ok(Vec::new()),
            files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect(),
        }
    }

    fn read(&self, name: &str, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(length + 1);
        File::open(self.0.join(name))?.take(length as u64 + 1).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()> {
        let mut file = match File::create(self.0.join(name)) {
            Err(cause) if cause.kind() == NotFound => {
                fs::create_dir_all(&self.0)?;
                sync_names(&self.0.join(".."))?;
                File::create(self.0.join(name))?
            }
            file => file?,
        };
        file.write_all(bytes)?;
        file.sync_data()
    }

    fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        fs::rename(self.0.join(old), self.0.join(new))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.0.join(name)) {
            Err(cause) if cause.kind() == NotFound => Ok(()),
            removed => removed,
        }
    }

    fn sync_names(&self) -> io::Result<()> {
        sync_names(&self.0)
    }
}

#[derive(Clone, Default)]
struct Names {
    visible: BTreeMap<String, Bytes>,
    durable: BTreeMap<String, Bytes>,
}

#[derive(Default)]
pub struct MemoryFiles(Mutex<Names>);

impl MemoryFiles {
    pub(crate) fn copy(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }

    /// After a power cut that undoes every unsynced change.
    pub(crate) fn crash(&self) -> Self {
        let durable = self.0.lock().durable.clone();
        Self(Mutex::new(Names { visible: durable.clone(), durable }))
    }
}

impl BlockFiles for MemoryFiles {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().visible.keys().cloned().collect())
    }

    fn read(&self, name: &str, _: usize) -> io::Result<Bytes> {
        Ok(self.0.lock().visible.get(name).cloned().ok_or(NotFound)?)
    }

    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()> {
        self.0.lock().visible.insert(name.into(), bytes.clone());
        Ok(())
    }

    fn rename(&self, old: &str, new: &str) -> io::Result<()> {
        let visible = &mut self.0.lock().visible;
        let bytes = visible.remove(old).ok_or(NotFound)?;
        visible.insert(new.into(), bytes);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().visible.remove(name);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let Names { visible, durable } = &mut *self.0.lock();
        durable.clone_from(visible);
        Ok(())
    }
}
