//! Where a run keeps its validators' data and logs.

use crate::records::files;
use anyhow::{Context, Result};
use lattice_protocol::ValidatorId;
use std::{fs, path::PathBuf};

/// No real validator's folder is likely to be named so, and a run deletes those that are.
const DATA_PREFIX: &str = "test-validator-";

pub struct Folders {
    pub out: PathBuf,
    pub data: PathBuf,
}

impl Folders {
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

    /// Makes the folders, without what an earlier run left in them.
    pub fn reset(&self) -> Result<()> {
        let earlier = files::read_scenario(&self.out).map_or(0, |run| run.rules.validators);
        (0..earlier).try_for_each(|validator| files::remove(&self.log(validator)))?;
        files::clear(&self.out)?;
        self.delete_data()?;
        for folder in [self.logs(), self.data.clone()] {
            fs::create_dir_all(&folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
        }
        Ok(())
    }

    pub fn delete_data(&self) -> Result<()> {
        for entry in fs::read_dir(&self.data).into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DATA_PREFIX) {
                files::remove(&entry.path())?;
            }
        }
        // This fails, as it should, if the folder holds anything else.
        _ = fs::remove_dir(&self.data);
        Ok(())
    }

    pub fn back_up(&self, validator: ValidatorId, event: usize) -> Result<()> {
        let backup = self.backup(validator, event);
        fs::create_dir_all(&backup)?;
        for file in fs::read_dir(self.data(validator)).into_iter().flatten() {
            let file = file?;
            fs::copy(file.path(), backup.join(file.file_name()))
                .with_context(|| format!("cannot copy {}", file.path().display()))?;
        }
        Ok(())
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
