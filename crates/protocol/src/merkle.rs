//! The append-only Merkle tree of all verdicts, shaped and hashed as in RFC 6962.

use crate::Digest;
use serde::{Deserialize, Serialize};

pub fn leaf(bytes: &[u8]) -> Digest {
    Digest::of(&[&[0], bytes])
}

pub fn parent(left: Digest, right: Digest) -> Digest {
    Digest::of(&[&[1], &left.0, &right.0])
}

/// A perfect subtree: the `2^level` leaves from `index × 2^level`. Its hash never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subtree {
    pub level: u8,
    pub index: u64,
}

/// The fewest perfect subtrees that cover the leaves `start..end`, from the left.
fn cover(mut start: u64, end: u64) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = (end - start).checked_ilog2()?;
        let subtree = Subtree { level: level as u8, index: start >> level };
        start += 1 << level;
        Some(subtree)
    })
}

fn fold(peaks: &[Digest]) -> Digest {
    let root = peaks.iter().rev().copied().reduce(|right, left| parent(left, right));
    root.unwrap_or_else(|| Digest::of(&[]))
}

/// The leaf ranges of the siblings on the way from leaf `index` up to the root.
fn siblings(index: u64, size: u64) -> Vec<(u64, u64)> {
    let (mut start, mut end, mut ranges) = (0, size, Vec::new());
    while end - start > 1 {
        let split = start + (1 << (end - start - 1).ilog2());
        if index < split {
            ranges.push((split, end));
            end = split;
        } else {
            ranges.push((start, split));
            start = split;
        }
    }
    ranges.reverse();
    ranges
}

/// The audit path of leaf `index` in the tree of the first `size` leaves.
pub fn path<E>(
    index: u64,
    size: u64,
    mut stored: impl FnMut(Subtree) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    let hash = |(start, end)| {
        Ok(fold(&cover(start, end).map(&mut stored).collect::<Result<Vec<_>, E>>()?))
    };
    siblings(index, size).into_iter().map(hash).collect()
}

/// The root that an audit path leads to, if the path has the right shape.
pub fn root_from_path(leaf: Digest, index: u64, size: u64, path: &[Digest]) -> Option<Digest> {
    let ranges = siblings(index, size);
    let climb = |hash, (&(start, _), &sibling): (&(u64, u64), &Digest)| {
        if start < index { parent(sibling, hash) } else { parent(hash, sibling) }
    };
    (index < size && ranges.len() == path.len()).then(|| ranges.iter().zip(path).fold(leaf, climb))
}

/// The perfect subtrees that a leaf's audit path reveals, up to the largest that holds the leaf.
pub fn subtrees_on(path: &[Digest], leaf: Digest, index: u64, size: u64) -> Vec<(Subtree, Digest)> {
    let (mut hash, mut known) = (leaf, Vec::new());
    for (level, &sibling) in (0..(size ^ index).ilog2() as u8).zip(path) {
        let index = index >> level;
        hash = if index & 1 == 0 { parent(hash, sibling) } else { parent(sibling, hash) };
        known.push((Subtree { level, index: index ^ 1 }, sibling));
        known.push((Subtree { level: level + 1, index: index >> 1 }, hash));
    }
    known
}

/// The right edge of the tree: enough to append leaves and to compute the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// Rebuilds the edge of the tree of the first `size` leaves.
    pub fn load<E>(size: u64, stored: impl FnMut(Subtree) -> Result<Digest, E>) -> Result<Self, E> {
        Ok(Self { size, peaks: cover(0, size).map(stored).collect::<Result<_, E>>()? })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// The hashes of its largest perfect subtrees, from the left.
    pub fn peaks(&self) -> &[Digest] {
        &self.peaks
    }

    /// [`Self::peaks`], each with its place.
    pub fn subtrees(&self) -> impl Iterator<Item = (Subtree, Digest)> {
        cover(0, self.size).zip(self.peaks.iter().copied())
    }

    pub fn root(&self) -> Digest {
        fold(&self.peaks)
    }

    /// Whether it is the edge of the tree of `size` that has this `root`. One that was decoded may
    /// have any shape.
    pub fn is(&self, size: u64, root: Digest) -> bool {
        (self.size, self.peaks.len(), self.root()) == (size, size.count_ones() as usize, root)
    }

    /// Appends a leaf, and tells `completed` of each perfect subtree that it ends.
    pub fn push(&mut self, leaf: Digest, mut completed: impl FnMut(Subtree, Digest)) {
        let mut hash = leaf;
        completed(Subtree { level: 0, index: self.size }, hash);
        for level in 1..=self.size.trailing_ones() as u8 {
            hash = parent(self.peaks.pop().expect("one peak for each set bit"), hash);
            completed(Subtree { level, index: self.size >> level }, hash);
        }
        self.peaks.push(hash);
        self.size += 1;
    }

    /// Whether these leaves and then `next` begin the tree of `size` leaves with this `root`,
    /// given the audit path of `next`.
    pub fn continues_to(&self, next: Digest, path: &[Digest], size: u64, root: Digest) -> bool {
        let sides = siblings(self.size, size).into_iter().zip(path);
        let left = sides.filter(|((start, _), _)| *start < self.size).map(|(_, hash)| hash);
        root_from_path(next, self.size, size, path) == Some(root)
            && left.eq(self.peaks.iter().rev())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    fn defined_root(leaves: &[Digest]) -> Digest {
        if let [only] = leaves {
            return *only;
        }
        let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
        parent(defined_root(left), defined_root(right))
    }

    #[test]
    fn every_leaf_is_proved_in_every_later_tree_and_nowhere_else() {
        let leaves: Vec<_> = (0..40).map(|n| leaf(&[n])).collect();
        let (mut frontier, mut nodes) = (Frontier::default(), BTreeMap::new());
        for size in 1..=leaves.len() as u64 {
            frontier.push(leaves[size as usize - 1], |at, hash| _ = nodes.insert(at, hash));
            let root = frontier.root();
            assert_eq!(root, defined_root(&leaves[..size as usize]));
            let stored = |at| nodes.get(&at).copied().ok_or(());
            for (index, &own) in (0..size).zip(&leaves) {
                let path = path(index, size, stored).unwrap();
                let revealed = subtrees_on(&path, own, index, size);
                assert!(revealed.into_iter().all(|(at, hash)| stored(at) == Ok(hash)));
                let before = Frontier::load(index, stored).unwrap();
                assert!(before.continues_to(own, &path, size, root));
                assert!(!before.continues_to(leaf(b"other"), &path, size, root));
                assert_ne!(root_from_path(own, index + 1, size, &path), Some(root));
                let forged = Frontier::load(index, |_| Ok::<_, ()>(leaf(b"other"))).unwrap();
                assert_eq!(forged.continues_to(own, &path, size, root), index == 0);
            }
        }
    }
}
