//! Gives the files that root's command has made to the node's user, who must be able to write them.

use crate::files;
use anyhow::Context;
use rustix::fs::{Mode, OFlags};
use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::{MetadataExt, lchown},
    path::{self, Path, PathBuf},
};

/// Runs `command`, and then gives away what is new even if it has failed. The node's user is taken to
/// be the owner of the data folder, or of the folder in which that is made.
pub fn for_the_node<T>(
    (data, record): (&Path, &Path),
    command: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let home = path::absolute(data)?.ancestors().find_map(|folder| folder.metadata().ok());
    let Some(home) = home.filter(|it| it.uid() != 0 && rustix::process::geteuid().is_root()) else {
        return command();
    };
    let before = files_of(data, record);
    // A new file often gets the number of one that was just deleted, unless that is still open.
    let open = |(file, _): &(PathBuf, u64)| rustix::fs::open(file, OFlags::PATH, Mode::empty());
    let _open = Vec::from_iter(before.iter().map(open));
    let outcome = command();
    for (file, _) in files_of(data, record).difference(&before) {
        lchown(file, Some(home.uid()), Some(home.gid()))
            .with_context(|| format!("cannot give {} to user {}", file.display(), home.uid()))?;
    }
    outcome
}

/// With their numbers, since some are replaced by renaming.
fn files_of(data: &Path, record: &Path) -> BTreeSet<(PathBuf, u64)> {
    let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
    let record = record.canonicalize().unwrap_or(record.into());
    let name = record.file_name().unwrap_or_default().as_encoded_bytes();
    let beside = list(files::folder_of(&record))
        .filter(|it| it.file_name().as_encoded_bytes().starts_with(name));
    let all = list(data).chain(beside).map(|it| it.path()).chain([data.into()]);
    all.filter_map(|path| path.symlink_metadata().ok().map(|it| (path, it.ino()))).collect()
}
