//! Root runs the commands, and a service the node. `.ci/checks/as-root` runs these.

use crate::{Folder, setup::network};
use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
};

const SERVICE: u32 = 64123;
const INIT: &str = "init --key v0.key --data volume/a/data --signing-record volume/r.signed";

fn volume(owner: u32, mode: u32) -> Folder {
    let folder = network();
    fs::create_dir(folder.path("volume")).unwrap();
    chown(folder.path("volume"), Some(owner), Some(SERVICE)).unwrap();
    fs::set_permissions(folder.path("volume"), PermissionsExt::from_mode(mode)).unwrap();
    folder
}

fn files(folder: &Folder) -> impl Iterator<Item = fs::DirEntry> {
    let folders = ["volume", "volume/a", "volume/a/data"].into_iter();
    folders.flat_map(|it| fs::read_dir(folder.path(it)).unwrap()).flatten()
}

#[test]
#[ignore = "needs root"]
fn as_root_a_repeated_init_gives_away_what_an_interrupted_one_has_left_and_no_more() {
    let folder = volume(SERVICE, 0o700);
    folder.run(INIT, 0);
    files(&folder)
        .filter(|it| it.path().is_file())
        .for_each(|it| chown(it.path(), Some(0), Some(0)).unwrap());
    folder.write("volume/a/data/notes", "");
    fs::hard_link(folder.path("v0.pub"), folder.path("volume/a/data/record.hard")).unwrap();
    symlink(folder.path("v0.key"), folder.path("volume/a/data/record.soft")).unwrap();
    folder.says(INIT, 2, "it was initialised before");
    let roots = files(&folder).filter(|it| it.path().metadata().unwrap().uid() != SERVICE);
    let mut names = Vec::from_iter(roots.map(|it| it.file_name()));
    names.sort();
    assert_eq!(names, ["notes", "record.hard", "record.soft"]);
}

#[test]
#[ignore = "needs root"]
fn as_root_init_leaves_its_files_to_a_group_that_may_write_root_s_volume() {
    let folder = volume(0, 0o770);
    folder.run(INIT, 0);
    for file in files(&folder) {
        let rights = file.metadata().unwrap();
        assert_eq!((rights.gid(), rights.mode() & 0o060), (SERVICE, 0o060), "{file:?}");
    }
}
