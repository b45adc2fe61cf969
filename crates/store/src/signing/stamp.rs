//! Small files beside the record, which show that old contents were written back into its very file.
//!
//! Each holds a count of saves and its own id, and is made anew rather than changed. So a restore
//! leaves one that is ahead of the record, puts back one that names another file, or deletes it.
//!
//! - The *stamp* is made at every save and never synced, so after a power cut it may be missing.
//! - The *seal* is made once in a run and synced, so it is never missing without a cause.
//!
//! The time of the record's last change would show the same, but `chown` moves it, as containers do
//! at every start.

use super::file::id_of;
use crate::folder::sync_names;
use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

pub const STAMP: &str = "stamp";
pub const SEAL: &str = "seal";
const NEXT_SEAL: &str = "seal.next";
pub const BYTES: u64 = 16;

pub struct Count {
    pub saves: u64,
    /// It is in the file that was made for it, and no copy.
    pub is_original: bool,
}

pub fn paths(record: impl AsRef<Path>) -> [PathBuf; 3] {
    [STAMP, SEAL, NEXT_SEAL].map(|kind| record.as_ref().with_added_extension(kind))
}

pub fn stamp(record: &Path, saves: u64) -> io::Result<File> {
    make(&record.with_added_extension(STAMP), saves)
}

pub fn seal(record: &Path, saves: u64) -> io::Result<()> {
    let next = record.with_added_extension(NEXT_SEAL);
    let made = match make(&next, saves) {
        // The stamp gives up its inode. It may be missing anyway, and the next save makes it anew.
        Err(cause) if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            _ = fs::remove_file(record.with_added_extension(STAMP));
            make(&next, saves)
        }
        made => made,
    };
    made?.sync_all()?;
    fs::rename(next, record.with_added_extension(SEAL))?;
    sync_names(&record.with_file_name("."))
}

fn make(path: &Path, saves: u64) -> io::Result<File> {
    _ = fs::remove_file(path);
    let mut file = File::create_new(path)?;
    // Root may make it for a service. A file system without modes lets anyone read it anyway.
    _ = file.set_permissions(Permissions::from_mode(0o644));
    let id = id_of(&file, &[])?;
    file.write_all([saves.to_be_bytes(), id].as_flattened())?;
    Ok(file)
}

/// `None` if the file of this kind says nothing.
pub fn read(record: &Path, kind: &str) -> Option<Count> {
    let mut file = File::open(record.with_added_extension(kind)).ok()?;
    let mut words = [[0; 8]; 2];
    file.read_exact(words.as_flattened_mut()).ok().filter(|()| words != [[0; 8]; 2])?;
    let is_original = words[1] == id_of(&file, &[]).ok()?;
    Some(Count { saves: u64::from_be_bytes(words[0]), is_original })
}
