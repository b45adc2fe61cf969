//! Emptying a data folder without deleting anything, since it may hold a history's last copy.

use super::{FolderDisk, FolderLabel, FolderView, LABEL, label_folder, sync_names};
use crate::{DataFile, Disk, StoreError};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

const PREFIX: &str = "set-aside-";

/// See [`Disk::set_aside`].
pub(super) fn views_in(path: &Path) -> Vec<Arc<dyn Disk>> {
    let network_of = |folder: &Path| FolderLabel::read(folder).owner().map(|owner| owner.network);
    let view = |entry: fs::DirEntry| {
        let nth: u64 = entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok()?;
        // A reset leaves the outer one without a label.
        let is_ours = network_of(&entry.path()).zip(network_of(path)).is_none_or(|(a, b)| a == b);
        let view = FolderView::open(entry.path()).ok().filter(|_| is_ours)?;
        Some((nth, Arc::new(view) as Arc<dyn Disk>))
    };
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    BTreeMap::from_iter(entries.filter_map(view)).into_values().rev().collect()
}

impl FolderDisk {
    /// Moves the files of this folder, which is at `path`, to a data folder inside it, and returns
    /// that one. It is inside because this one may be a mount point.
    pub fn set_history_aside(&self, path: &Path) -> Result<PathBuf, StoreError> {
        // An interrupted move is thus completed in the folder where it began.
        let has_room = |aside: &PathBuf| {
            let is_free = |file: DataFile| !aside.join(file.name()).exists();
            DataFile::ALL
                .into_iter()
                .all(|it| is_free(it) || self.len(it).is_ok_and(|len| len == 0))
        };
        let mut places = (1u64..).map(|nth| path.join(format!("{PREFIX}{nth}")));
        let aside = places.find(has_room).expect("a folder has only so many names");
        let unusable = |cause| StoreError::Folder { path: aside.clone(), cause };
        fs::create_dir_all(&aside).map_err(unusable)?;
        if !aside.join(LABEL).exists() {
            label_folder(&aside, self.label)?;
        }
        for name in DataFile::ALL.map(DataFile::name) {
            let (from, to) = (path.join(name), aside.join(name));
            let moved = if to.exists() { fs::remove_file(from) } else { fs::rename(from, to) };
            moved.map_err(StoreError::unusable(path, name))?;
        }
        sync_names(&aside).and_then(|()| sync_names(path)).map_err(unusable)?;
        label_folder(path, None)?;
        Ok(aside)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_that_is_interrupted_after_any_file_ends_with_all_in_one_folder() {
        let names = DataFile::ALL.map(DataFile::name);
        for moved in 0..=names.len() {
            let folder = tempfile::tempdir().unwrap();
            let (path, aside) = (folder.path(), folder.path().join("set-aside-1"));
            drop(FolderDisk::open(path).unwrap());
            fs::create_dir(&aside).unwrap();
            for (nth, name) in names.iter().enumerate() {
                fs::write(if nth < moved { &aside } else { path }.join(name), name).unwrap();
            }
            assert_eq!(FolderDisk::open(path).unwrap().set_history_aside(path).unwrap(), aside);
            for name in names {
                assert_eq!(fs::read_to_string(aside.join(name)).unwrap(), name);
                assert!(!path.join(name).exists());
            }
        }
    }
}
