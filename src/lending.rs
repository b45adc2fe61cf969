//! Gives the files that root's command has made to the node's user, who must be able to write them.

use crate::files;
use anyhow::Context;
use lattice_store::{DataFile, SigningFile};
use rustix::fs::{Mode, OFlags};
use std::{
    fs::{self, File, Metadata, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{self, Path, PathBuf},
};

const GROUP_WRITES: u32 = 0o020;
const OWN_NAMES: [&str; 2] = ["lock", "lattice-data"];
const OWN_PREFIXES: [&str; 3] = ["lattice-data.", "record.", "set-aside-"];
const BESIDE_RECORD: [&str; 4] = ["stamp", "seal", "seal.next", "handovers"];

/// Runs `command`, and then gives away the node's files even if it has failed, with those that an
/// interrupted one has left. The node's user is taken to be the owner of the data folder, or of the
/// folder in which that is made. If that is root, it is anyone in a group that may write there.
pub fn for_the_node<T>(
    (data, record): (&Path, &Path),
    command: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let home = path::absolute(data)?.ancestors().find_map(|folder| folder.metadata().ok());
    let is_shared =
        |it: &Metadata| it.mode() & GROUP_WRITES != 0 && it.mode() & Mode::SVTX.bits() == 0;
    let home =
        home.filter(|it| rustix::process::geteuid().is_root() && (it.uid() != 0 || is_shared(it)));
    let Some(home) = home else { return command() };
    if !data.exists() {
        make_folder(data, &home).with_context(|| format!("cannot make {}", data.display()))?;
    }
    let outcome = command();
    for file in files_of(data, record) {
        give(&file, &home)
            .with_context(|| format!("cannot give {} to the node's user", file.display()))?;
    }
    outcome
}

/// It is never root's under its name, or the next command would take root for the node's user.
fn make_folder(path: &Path, home: &Metadata) -> io::Result<()> {
    let parent = files::folder_of(path);
    if !parent.exists() {
        make_folder(parent, home)?;
    }
    let draft = tempfile::tempdir_in(parent)?;
    give(draft.path(), home)?;
    fs::rename(draft.keep(), path)
}

/// The node's user can put links here, so none is followed.
fn give(path: &Path, home: &Metadata) -> io::Result<()> {
    let is_root_s =
        |it: &Metadata| it.uid() == 0 && (it.is_dir() || it.is_file() && it.nlink() == 1);
    if !path.symlink_metadata().is_ok_and(|it| is_root_s(&it)) {
        return Ok(());
    }
    let file =
        File::from(rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty())?);
    let Some(mode) = Some(file.metadata()?).filter(is_root_s).map(|it| it.mode()) else {
        return Ok(());
    };
    if home.uid() == 0 {
        file.set_permissions(Permissions::from_mode(mode | (mode & 0o700) >> 3))?;
    }
    fchown(&file, Some(home.uid()), Some(home.gid()))
}

/// By their names, since root may keep files of its own in either folder.
fn files_of(data: &Path, record: &Path) -> Vec<PathBuf> {
    let is_own = |name: &str| {
        DataFile::ALL.map(DataFile::name).into_iter().chain(OWN_NAMES).any(|it| it == name)
            || OWN_PREFIXES.iter().any(|it| name.starts_with(it))
    };
    let in_data = fs::read_dir(data).into_iter().flatten().flatten();
    let in_data = in_data.filter(|it| it.file_name().to_str().is_some_and(is_own));
    let record = record.canonicalize().ok().filter(|it| {
        SigningFile::signer(it).is_ok_and(|signer| signer.is_some() || !record.is_symlink())
    });
    let beside =
        record.iter().flat_map(|it| BESIDE_RECORD.map(|kind| it.with_added_extension(kind)));
    in_data.map(|it| it.path()).chain(beside).chain(record.clone()).collect()
}
