//! Proved hashes that the tree file lacks or contradicts, and that the checkpoint keeps in its place. Without them, verdicts
//! that are lost would take with them the proofs of those on either side, and of those to come.

use super::{
    flushed::Flushed,
    index::Checkpoint,
    tree::{Tree, last_leaf},
};
use lattice_protocol::{Digest, merkle::Subtree};

impl Checkpoint {
    /// Keeps those that `tree` cannot give, of these and of the ones that it had.
    pub fn keep_spare(&mut self, hashes: impl IntoIterator<Item = (Subtree, Digest)>, tree: &Tree) {
        self.spare.extend(hashes);
        self.spare.retain(|&subtree, hash| {
            self.holes.iter().any(|hole| hole.sequences().contains(&last_leaf(subtree)))
                || tree.hash(subtree) != Some(*hash)
        });
    }
}

impl Flushed {
    pub(super) fn spare_hash(&self, wanted: Subtree) -> Option<Digest> {
        let checkpoint = self.checkpoint.lock();
        let peak = checkpoint.frontier.subtrees().find(|(peak, _)| *peak == wanted);
        peak.map(|(_, hash)| hash).or_else(|| checkpoint.spare.get(&wanted).copied())
    }
}
