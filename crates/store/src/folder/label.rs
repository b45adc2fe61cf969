//! The file that says whose folder this is, however damaged the others are.
//!
//! It is a few lines of text for operators to read, with a checksum, so that damage cannot make it name
//! someone else. It is empty until a validator has taken the folder, as every release up to 0.4.0 left it.

use super::sync_names;
use crate::{Owner, StoreError};
use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

pub const LABEL: &str = "lattice-data";
const MOST_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FolderLabel {
    Missing,
    Blank,
    /// Damaged, or someone else's file.
    Unreadable,
    Names(Owner),
}

fn text_of(Owner { network, validator }: Owner) -> String {
    let lines = format!("network {network}\nvalidator {validator}\n");
    format!("{lines}checksum {:08x}\n", crc32fast::hash(lines.as_bytes()))
}

fn owner_in(text: &str) -> Option<Owner> {
    let value = |name: &str| text.lines().find_map(|line| line.strip_prefix(name));
    let (network, validator) = (value("network ")?.parse(), value("validator ")?.parse());
    let owner = Owner { network: network.ok()?, validator: validator.ok()? };
    (text_of(owner) == text).then_some(owner)
}

impl FolderLabel {
    pub fn read(folder: &Path) -> Self {
        let mut text = String::new();
        let file = File::open(folder.join(LABEL));
        match file.and_then(|file| file.take(MOST_BYTES).read_to_string(&mut text)) {
            Ok(0) => Self::Blank,
            Ok(_) => owner_in(&text).map_or(Self::Unreadable, Self::Names),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::Missing,
            Err(_) => Self::Unreadable,
        }
    }

    pub fn owner(self) -> Option<Owner> {
        let Self::Names(owner) = self else { return None };
        Some(owner)
    }
}

/// Names the folder's owner, or frees it for anyone. A crash leaves the old label or the new.
pub fn label_folder(folder: &Path, owner: Option<Owner>) -> Result<(), StoreError> {
    if FolderLabel::read(folder) == owner.map_or(FolderLabel::Blank, FolderLabel::Names) {
        return Ok(());
    }
    let (path, next) = (folder.join(LABEL), folder.join(LABEL).with_added_extension("next"));
    let replace = || {
        _ = fs::remove_file(&next);
        let mut file = File::create_new(&next)?;
        // Root may make it for a service. A file system without modes lets anyone read it anyway.
        _ = file.set_permissions(Permissions::from_mode(0o644));
        file.write_all(owner.map(text_of).unwrap_or_default().as_bytes())?;
        file.sync_all()?;
        fs::rename(&next, &path)?;
        sync_names(folder)
    };
    replace().map_err(StoreError::unusable(folder, LABEL))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::HexBytes;

    #[test]
    fn no_damage_makes_a_label_name_someone_else() {
        let folder = tempfile::tempdir().unwrap();
        let owner = Owner { network: HexBytes([0x17; 32]), validator: 12 };
        label_folder(folder.path(), Some(owner)).unwrap();
        assert_eq!(FolderLabel::read(folder.path()), FolderLabel::Names(owner));
        let whole = text_of(owner).into_bytes();
        for (at, bit) in (0..whole.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut damaged = whole.clone();
            damaged[at] ^= 1 << bit;
            fs::write(folder.path().join(LABEL), damaged).unwrap();
            assert_eq!(FolderLabel::read(folder.path()), FolderLabel::Unreadable);
        }
    }
}
