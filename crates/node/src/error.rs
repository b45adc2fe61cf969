use lattice_store::StoreError;
use std::io;

/// Why a node stopped. It never carries on after one of these.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("this key is not a validator's in this genesis")]
    NotAValidator,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the journal holds a record that this build cannot read: {0}")]
    Record(#[from] postcard::Error),
    #[error("the journal's snapshot is not the one that its header names")]
    Snapshot,
    #[error(
        "the data folder has final heights, up to view {view}, that are no part of this genesis \
         file's history. Check that the file is the one that the other operators use, and that \
         `lattice init` has passed on the folder from which it was made. If the network has gone on \
         under the old file since then, keep that file and reset no node. Otherwise they have given those \
         heights up: keep a copy of the folder, and run `lattice reset`, which says how many verdicts that loses"
    )]
    BeyondAnchor { view: u64 },
    #[error(
        "the data folder holds a history that does not lead to the anchor in the genesis file: it \
         had forked from the one that the operators have continued. Move the folder aside, keep the \
         signing record, and start the node again"
    )]
    OffAnchor,
    #[error("{0}")]
    Outdated(crate::Outdated),
    #[error("the validator socket failed: {0}")]
    Socket(#[from] io::Error),
    #[error("the {0} stopped")]
    TaskDied(&'static str),
    #[error("a quorum signed height {0}, but this node computes another result for it")]
    Diverged(u64),
}
