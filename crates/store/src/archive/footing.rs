//! Checks verdicts from an archive that is shorter than this one, such as a backup's.
//!
//! That archive cannot prove them in this one's tree. Nor can it catch up, if all its peers have lost
//! the hashes that tie their trees to its own. So it gives the lower part of the proof, and this
//! archive adds the rest.

use super::{Archive, Page, ProvedPage, tree::last_leaf};
use lattice_protocol::{
    Digest,
    merkle::{self, Frontier, Subtree},
};
use std::{collections::BTreeMap, ops::Range};

pub struct Footing {
    /// What to ask for, proved in the tree that ends where they do.
    pub sequences: Range<u64>,
    tree: Frontier,
    /// Those on the way to the root that reach past `sequences`.
    beyond: Vec<(Subtree, Digest)>,
}

impl Archive {
    /// For a start of `lacked`, or for more if the hashes after that are damaged too. `None` if the
    /// archive has never had these verdicts.
    pub fn footing(&self, lacked: Range<u64>) -> Option<Footing> {
        let (tree, start) = (self.frontier(), lacked.start);
        let peak = tree.subtrees().map(|(peak, _)| peak).find(|&it| last_leaf(it) >= start)?;
        let (end, mut beyond) = (lacked.end.min(last_leaf(peak) + 1), Vec::new());
        for level in 0..peak.level {
            let right = Subtree { level, index: end >> level | 1 };
            if right.index << level > start && last_leaf(right) <= last_leaf(peak) {
                match self.hash(right) {
                    Ok(hash) => beyond.push((right, hash)),
                    Err(_) => return self.footing(start..last_leaf(right) + 1),
                }
            }
        }
        Some(Footing { sequences: start..end, tree, beyond })
    }
}

impl Footing {
    /// `None` unless the page is a start of [`Self::sequences`], and leads to the archive's own root.
    pub fn check(&self, page: ProvedPage) -> Option<Page> {
        let Range { start, end } = self.sequences;
        let (leaf, last) = (page.verdicts.last()?.leaf(), start + page.verdicts.len() as u64 - 1);
        let given = (last < end).then(|| merkle::subtrees_on(&page.path, leaf, last, end))?;
        let mut peaks = page.peaks.iter().copied();
        let mut before = Frontier::load(start, |_| peaks.next().ok_or(())).ok()?;
        let earlier = &page.verdicts[..page.verdicts.len() - 1];
        earlier.iter().for_each(|verdict| before.push(verdict.leaf(), |_, _| {}));
        let own = self.tree.subtrees().chain(self.beyond.iter().copied());
        let known = BTreeMap::from_iter(before.subtrees().chain(given).chain(own));
        let path = merkle::path(last, self.tree.size(), |at| known.get(&at).copied().ok_or(()));
        ProvedPage { path: path.ok()?, ..page }.check(
            start..end,
            self.tree.size(),
            self.tree.root(),
        )
    }
}
