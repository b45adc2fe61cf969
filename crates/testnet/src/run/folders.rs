//! Where a run keeps its validators' data and logs.

use crate::records::files;
use anyhow::{Context, Result, bail};
use lattice_protocol::ValidatorId;
use rustix::fs::IFlags;
use std::{
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf, absolute},
};

/// No real validator's folder is likely to be named so, and a run deletes those that are.
const DATA_PREFIX: &str = "test-validator-";

pub struct Folders {
    pub out: PathBuf,
    data: PathBuf,
    /// False for a folder that the user made and gave as `--data`.
    owns_data_folder: bool,
    _locks: Vec<File>,
}

fn create(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    create(to)?;
    for file in fs::read_dir(from).into_iter().flatten() {
        let file = file?;
        let (from, to) = (file.path(), to.join(file.file_name()));
        if from.is_dir() {
            copy_folder(&from, &to)?;
        } else if let Err(error) = fs::copy(&from, to)
            // A chain's own process may work on in the executor's folder.
            && error.kind() != ErrorKind::NotFound
        {
            bail!("cannot copy {}: {error}", from.display());
        }
    }
    Ok(())
}

impl Folders {
    /// Makes both folders, and keeps other runs out of them until it is dropped.
    pub fn lock(out: &Path, data: Option<&Path>, validators: u16) -> Result<Self> {
        let owns_data_folder = data.is_none_or(|data| !data.exists());
        let out = absolute(out)?;
        let data = data.map_or(Ok(out.join("data")), absolute)?;
        let mut locks = vec![files::lock(&out)?];
        create(&data)?;
        if data.canonicalize()? != out.canonicalize()? {
            let lock = File::open(&data)?;
            lock.try_lock().with_context(|| format!("another run is using {}", data.display()))?;
            if owns_data_folder {
                // Otherwise ext4 keeps all validators' inodes together, and one that has no journal looks
                // through every node's deleted stamps for each new one. Other file systems refuse the hint.
                let flags = rustix::fs::ioctl_getflags(&lock);
                _ = flags.and_then(|it| rustix::fs::ioctl_setflags(&lock, it | IFlags::TOPDIR));
            }
            locks.push(lock);
        }
        let folders = Self { out, data, owns_data_folder, _locks: locks };
        folders.refuse_foreign_logs(validators)?;
        Ok(folders)
    }

    /// This run would write to them, and the next would delete them.
    fn refuse_foreign_logs(&self, validators: u16) -> Result<()> {
        let is_ours = self.out.join(files::SCENARIO).exists();
        let mut logs = (0..validators).map(|validator| self.log(validator));
        match logs.find(|log| !is_ours && log.exists()) {
            Some(log) => bail!("no run wrote {}; choose another --out", log.display()),
            None => Ok(()),
        }
    }

    pub fn data(&self, validator: ValidatorId) -> PathBuf {
        self.data.join(format!("{DATA_PREFIX}{validator}"))
    }

    fn logs(&self) -> PathBuf {
        self.out.join("logs")
    }

    pub fn log(&self, validator: ValidatorId) -> PathBuf {
        self.logs().join(format!("validator-{validator}.log"))
    }

    /// The copy that the event with this index will restore.
    fn backup(&self, validator: ValidatorId, event: usize) -> PathBuf {
        self.data(validator).with_extension(format!("old-{event}"))
    }

    /// Removes what an earlier run left.
    pub fn reset(&self) -> Result<()> {
        let earlier = files::read_scenario(&self.out).map_or(0, |run| run.rules.validators);
        (0..earlier).try_for_each(|validator| files::remove(&self.log(validator)))?;
        files::clear(&self.out)?;
        self.delete_data()?;
        create(&self.logs())
    }

    pub fn delete_data(&self) -> Result<()> {
        for entry in fs::read_dir(&self.data).into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DATA_PREFIX) {
                files::remove(&entry.path())?;
            }
        }
        Ok(())
    }

    pub fn back_up(&self, validator: ValidatorId, event: usize) -> Result<()> {
        copy_folder(&self.data(validator), &self.backup(validator, event))
    }

    /// Gives a crashed validator the event's backup, or an empty disk if there is none.
    pub fn replace_disk(&self, validator: ValidatorId, event: usize) -> Result<()> {
        let (data, backup) = (self.data(validator), self.backup(validator, event));
        files::remove(&data)?;
        if backup.exists() {
            fs::rename(backup, data)?;
        }
        Ok(())
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        if self.owns_data_folder {
            // This fails, as it should, if the folder holds anything.
            _ = fs::remove_dir(&self.data);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(out: &Path, data: Option<&Path>) -> String {
        Folders::lock(out, data, 4).err().unwrap().to_string()
    }

    #[test]
    fn two_runs_cannot_share_a_data_folder() {
        let root = tempfile::tempdir().unwrap();
        let [first, second, data] = ["first", "second", "data"].map(|name| root.path().join(name));
        let running = Folders::lock(&first, Some(&data), 4).unwrap();
        running.reset().unwrap();
        assert!(refusal(&second, Some(&data)).contains("another run is using"));
    }

    #[test]
    fn data_may_lie_beside_the_records() {
        let out = tempfile::tempdir().unwrap();
        let folders = Folders::lock(out.path(), Some(&out.path().join(".")), 4).unwrap();
        assert_eq!(folders.data(0).parent(), Some(out.path()));
    }

    #[test]
    fn the_users_own_data_folder_and_logs_stay() {
        let (out, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let folders = Folders::lock(out.path(), Some(data.path()), 4).unwrap();
        folders.reset().unwrap();
        folders.delete_data().unwrap();
        fs::write(folders.log(3), "a real validator's").unwrap();
        drop(folders);
        assert!(data.path().exists());
        assert!(refusal(out.path(), None).contains("validator-3.log"));
    }
}
