//! A node that executes a file gives its key and its rights to whoever can write that file.

use anyhow::{Context, ensure};
use rustix::process::geteuid;
use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{self, Path},
};

const WRITABLE_BY_OTHERS: u32 = 0o022;
const STICKY: u32 = 0o1000;

/// Fails unless only root and this process's user can change what `path` leads to.
pub fn check(path: &Path) -> anyhow::Result<()> {
    // Links that form a loop end here.
    path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
    path::absolute(path)?.ancestors().try_for_each(check_step)
}

fn check_step(path: &Path) -> anyhow::Result<()> {
    let name = path.display();
    let found = fs::symlink_metadata(path).with_context(|| format!("cannot read {name}"))?;
    ensure!(
        [0, geteuid().as_raw()].contains(&found.uid()),
        "{name} belongs to user {}, who could run anything with this node's key: give it to root",
        found.uid()
    );
    if found.is_symlink() {
        return check(&path.with_file_name(fs::read_link(path)?));
    }
    // There no one can replace another's file. An ACL's right to write shows as the group's.
    let is_sticky = found.is_dir() && found.mode() & STICKY != 0;
    ensure!(
        is_sticky || found.mode() & WRITABLE_BY_OTHERS == 0,
        "other users can write {name}, and so could run anything with this node's key: run \
         `chmod go-w` on it"
    );
    Ok(())
}

#[test]
fn every_file_folder_and_link_on_the_way_to_a_program_counts() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let top = tempfile::tempdir().unwrap();
    let at = |name| top.path().join(name);
    let set = |name, mode| fs::set_permissions(at(name), PermissionsExt::from_mode(mode)).unwrap();
    let folders = ["", "staged", "between", "store"];
    folders.into_iter().for_each(|name| fs::create_dir_all(at(name)).unwrap());
    fs::write(at("store/program"), "").unwrap();
    symlink("../store/program", at("between/link")).unwrap();
    symlink(at("between/link"), at("staged/next")).unwrap();
    let all = folders.into_iter().chain(["store/program"]);
    all.clone().for_each(|name| set(name, 0o755));
    check(&at("staged/next")).unwrap();
    for (name, mode) in all.flat_map(|name| [(name, 0o775), (name, 0o757)]) {
        set(name, mode);
        assert!(
            check(&at("staged/next")).unwrap_err().to_string().contains("chmod go-w"),
            "{name}"
        );
        set(name, 0o755);
    }
    symlink("loop", at("loop")).unwrap();
    assert!(check(&at("loop")).is_err());
}
