use crate::{NETWORK, refusal, verdicts};
use lattice_protocol::{Digest, HexBytes};
use lattice_store::{FolderDisk, Store, StoreError};
use std::{path::Path, sync::Arc};

fn open(path: &Path, network: Digest, validator: u16) -> Result<Store, StoreError> {
    lattice_store::open(Arc::new(FolderDisk::open(path)?), &network, validator)
}

#[test]
fn a_folder_keeps_large_records_and_verdicts() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("made/on/demand");
    let expected = [vec![1; 5_000_000], Vec::new(), vec![2; 3_000_000]];
    {
        let Store { mut journal, archive, .. } = open(&path, NETWORK, 3).unwrap();
        journal.append(b"dropped by the restart");
        journal.restart(&expected[..2]).unwrap();
        journal.append(&expected[2]);
        journal.sync().unwrap();
        journal.append(b"never synced");
        archive.append(&verdicts(0..20)).and_then(|()| archive.flush()).unwrap();
    }
    let store = open(&path, NETWORK, 3).unwrap();
    assert!(store.records == expected);
    assert_eq!(store.archive.page(0, 100, usize::MAX).unwrap(), verdicts(0..20));
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = open(folder.path(), NETWORK, 3).unwrap();
    assert!(refusal(open(folder.path(), NETWORK, 3)).contains("in use by another process"));
    drop(first);
    assert!(open(folder.path(), NETWORK, 3).is_ok());
}

#[test]
fn someone_elses_folder_is_refused_with_the_reason() {
    let folder = tempfile::tempdir().unwrap();
    drop(open(folder.path(), NETWORK, 3).unwrap());
    assert!(refusal(open(folder.path(), HexBytes([8; 32]), 3)).contains("belongs to network 0707"));
    assert!(refusal(open(folder.path(), NETWORK, 4)).contains("belongs to validator 3"));
}

#[test]
fn a_file_is_not_a_folder() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(refusal(open(file.path(), NETWORK, 3)).contains("cannot use the data folder"));
}
