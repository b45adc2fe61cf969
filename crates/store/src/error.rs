use crate::{CANDIDATE, DataFile, FORMAT_VERSION, NO_SEAT};
use lattice_protocol::{Digest, ValidatorId};
use std::{
    io,
    path::{Path, PathBuf},
};

/// A node goes on after [`Self::Corrupt`] and [`Self::Missing`], which pass. After any other it must
/// stop: it can no longer tell what it has promised.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot use the data folder {}: {cause}", path.display())]
    Folder { path: PathBuf, cause: io::Error },
    #[error("{} holds a `{file}` that no node wrote, so it is no data folder", path.display())]
    Foreign { path: PathBuf, file: &'static str },
    #[error("the data folder {} is in use by another process", .0.display())]
    Locked(PathBuf),
    #[error("the data folder has format version {0}, and this build reads only {FORMAT_VERSION}")]
    Version(u16),
    #[error("the data folder belongs to network {found}, but the genesis file is for {expected}")]
    OtherNetwork { found: Digest, expected: Digest },
    #[error("the data folder belongs to {}", other_owner(*found, *expected))]
    OtherValidator { found: ValidatorId, expected: ValidatorId },
    #[error("the disk failed on the data folder's file `{file}`: {cause}")]
    Io { file: DataFile, cause: io::Error },
    #[error("cannot use the data folder's `blocks`: {0}")]
    Blocks(io::Error),
    #[error("cannot start the data folder's threads, so check TasksMax and `ulimit -u`: {0}")]
    Threads(io::Error),
    #[error("the journal takes no more writes after one has failed")]
    Poisoned,
    #[error("the data folder's file `{file}` is damaged: {detail}")]
    Corrupt { file: DataFile, detail: String },
    #[error("cannot use the signing record {}: {cause}", path.display())]
    SigningFile { path: PathBuf, cause: io::Error },
    #[error("another process is signing with this key: it holds {}", .0.display())]
    KeyInUse(PathBuf),
    #[error(
        "the signing record belongs to validator {validator} of network or history {network}. If \
         that is this node, and it is to forget those votes, see `lattice reset --help`"
    )]
    OtherSigner { network: Digest, validator: ValidatorId },
    #[error("the disk failed on the signing record: {0}")]
    Signing(io::Error),
    #[error("the node has yet to fetch or index old verdicts that this needs")]
    Missing,
    #[error("verdict {offered} cannot follow the {held} in the archive")]
    Gap { offered: u64, held: u64 },
    #[error("there is no verdict {sequence} in a tree of {tree_size}; the archive holds {held}")]
    OutOfRange { sequence: u64, tree_size: u64, held: u64 },
}

/// A follower's folder is that of [`NO_SEAT`].
fn other_owner(found: ValidatorId, expected: ValidatorId) -> String {
    match (found, expected) {
        (CANDIDATE, _) => "an elected newcomer, and a follower needs a folder of its own".into(),
        (NO_SEAT, _) => "a follower, and a validator needs a folder of its own".into(),
        (_, NO_SEAT) => format!("validator {found}, and a follower needs a folder of its own"),
        _ => format!("validator {found}, but the key is validator {expected}'s"),
    }
}

impl StoreError {
    pub(crate) fn corrupt(file: DataFile, detail: impl ToString) -> Self {
        Self::Corrupt { file, detail: detail.to_string() }
    }

    /// For a file of the folder that cannot be opened.
    pub(crate) fn unusable(folder: &Path, name: &str) -> impl Fn(io::Error) -> Self {
        move |cause| {
            let cause = io::Error::new(cause.kind(), format!("`{name}`: {cause}"));
            Self::Folder { path: folder.into(), cause }
        }
    }

    pub(crate) fn io(file: DataFile) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { file, cause }
    }
}
