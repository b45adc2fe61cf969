//! Single files from a backup of another history. Their checksums are sound, so only the other files, or
//! a peer's proof, can show that they would deny verdicts or give the wrong ones.

use super::{
    damage::Part,
    flushed::{Flushed, checkpoint_of},
    tree::{last_leaf, root_mark},
};
use crate::StoreError;
use lattice_protocol::{
    Digest,
    merkle::{Frontier, Subtree},
};

/// Two histories hardly ever end in so many verdicts on the same blocks in the same order.
const COMPARED_LISTINGS: u64 = 4096;

fn first_leaf(subtree: Subtree) -> u64 {
    subtree.index << subtree.level
}

impl Flushed {
    /// `promised` is the journal's tree, which decides between the index and the tree file.
    pub(super) fn drop_foreign_files(&self, promised: &Frontier) -> Result<(), StoreError> {
        let indexed = self.frontier();
        *self.confirmed.lock() = self.confirmed_of(promised);
        let is_tree_proved = self.ends_as(promised) && self.first_contradicted(promised).is_none();
        let is_index_contradicted = self.first_contradicted(&indexed);
        if is_tree_proved {
            // What lies past the journal's may be a torn flush.
            let is_covered = |it: Subtree| last_leaf(it) < promised.size();
            if is_index_contradicted.is_some_and(is_covered)
                || (!self.ends_as(&indexed) && self.denies_listings_before(promised.size()))
            {
                self.damage.note(Part::Index);
                self.replace_index(checkpoint_of(&self.tree, &self.verdicts)?)?;
            }
        } else if !self.ends_as(&indexed) {
            let listed = self.tree.last()?.map_or(0, |last| last.sequence + 1);
            if (is_index_contradicted.is_some() && self.first_contradicted(promised).is_some())
                || self.denies_listings_before(listed)
            {
                self.tree.cut(self.confirmed_of(&indexed).max(*self.confirmed.lock()))?;
            }
        }
        Ok(())
    }

    /// `proved` is the start of this archive's tree. Listings that lead elsewhere count as damage from
    /// here on. Their verdicts stay in the file, and those that are true are taken from there again.
    pub(super) fn drop_foreign_listings(&self, proved: &Frontier) -> Result<(), StoreError> {
        let Some(contradicted) = self.first_contradicted(proved) else { return Ok(()) };
        let foreign = first_leaf(contradicted).max(*self.confirmed.lock())..proved.size();
        if foreign.is_empty() {
            return Ok(());
        }
        self.suspect(foreign.clone())?;
        self.tree.erase(foreign.clone())?;
        self.damage.note(Part::Listing(foreign.start));
        // It may have been made from them.
        let checkpoint = self.checkpoint.lock().clone();
        self.replace_index(checkpoint)
    }

    fn listed_hash(&self, subtree: Subtree) -> Option<Digest> {
        Some(self.tree.listing(last_leaf(subtree))?.hashes[usize::from(subtree.level)])
    }

    fn first_contradicted(&self, tree: &Frontier) -> Option<Subtree> {
        let differs =
            |&(at, hash): &(Subtree, Digest)| self.listed_hash(at).is_some_and(|it| it != hash);
        tree.subtrees().filter(differs).map(|(at, _)| at).min_by_key(|&at| first_leaf(at))
    }

    /// How many of its first verdicts the tree file has the hashes of.
    fn confirmed_of(&self, tree: &Frontier) -> u64 {
        let others = tree.subtrees().filter(|&(at, hash)| self.listed_hash(at) != Some(hash));
        others.map(|(at, _)| first_leaf(at)).min().unwrap_or(tree.size())
    }

    fn ends_as(&self, tree: &Frontier) -> bool {
        let last = tree.size().checked_sub(1).and_then(|last| self.tree.listing(last));
        last.is_some_and(|it| it.root == root_mark(tree))
    }

    /// Whether the index has other blocks than the tree file, among the last verdicts before `end` that it
    /// should have. Their hashes cannot be compared where one of the two ends much sooner.
    fn denies_listings_before(&self, end: u64) -> bool {
        let checkpoint = self.checkpoint.lock().clone();
        let end = end.min(checkpoint.indexed);
        let is_indexed = |at: &u64| {
            !self.is_missing(*at) && !checkpoint.unlisted.iter().any(|gap| gap.contains(at))
        };
        let compared = (end.saturating_sub(COMPARED_LISTINGS)..end).filter(is_indexed);
        let index = self.index.read();
        compared
            .filter_map(|at| self.tree.listing(at))
            .any(|it| index.sequence_of(it.key).is_ok_and(|found| found != Some(it.sequence)))
    }
}
