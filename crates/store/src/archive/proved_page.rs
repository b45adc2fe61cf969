//! Consecutive verdicts with one proof for all of them, as they travel between archives.

use super::{Archive, Page};
use crate::StoreError;
use lattice_protocol::{
    Digest, Verdict,
    merkle::{self, Frontier, Subtree},
};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvedPage {
    /// The peaks of the tree before the first verdict.
    pub peaks: Vec<Digest>,
    pub verdicts: Vec<Verdict>,
    /// Of the last verdict.
    pub path: Vec<Digest>,
}

/// A verdict's hash with its proof, which ties two trees even if the verdict is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvedLeaf {
    /// Of the tree before it.
    peaks: Vec<Digest>,
    pub leaf: Digest,
    path: Vec<Digest>,
}

impl Archive {
    /// A start of `sequences`, proved in the tree of `size`. It ends with the verdict that reaches
    /// `most_bytes`, or before one that is damaged or missing, which another archive can supply.
    pub fn proved_page(
        &self,
        sequences: Range<u64>,
        size: u64,
        most_bytes: usize,
    ) -> Result<ProvedPage, StoreError> {
        let (from, end, held) = (sequences.start, sequences.end.min(size), self.len());
        if from >= end || size > held {
            return Err(StoreError::OutOfRange { sequence: from, tree_size: size, held });
        }
        ProvedPage::of(from..end, size, most_bytes, |at| Ok(self.read(at)?.0), |at| self.hash(at))
    }

    /// The same for the first run of `sequences` that it has and can prove.
    pub fn first_proved_page(
        &self,
        sequences: Range<u64>,
        size: u64,
        most_bytes: usize,
    ) -> Option<ProvedPage> {
        let read = |at| self.read(at).and_then(|(it, _)| self.path(at, size).map(|_| it));
        let end = sequences.end.min(size);
        let start = (sequences.start..end).find(|&at| read(at).is_ok())?;
        ProvedPage::of(start..end, size, most_bytes, read, |at| self.hash(at)).ok()
    }

    pub fn proved_leaf(&self, sequence: u64, size: u64) -> Result<ProvedLeaf, StoreError> {
        Ok(ProvedLeaf {
            path: self.path(sequence, size)?,
            peaks: self.frontier_at(sequence)?.peaks().to_vec(),
            leaf: self.hash(Subtree { level: 0, index: sequence })?,
        })
    }
}

impl ProvedLeaf {
    /// If it is that of `sequence` in the tree of `size` that has this `root`: the tree before it, and
    /// the hashes which prove that one's verdicts.
    pub fn check(
        &self,
        sequence: u64,
        size: u64,
        root: Digest,
    ) -> Option<(Frontier, Vec<(Subtree, Digest)>)> {
        let mut peaks = self.peaks.iter().copied();
        let before = Frontier::load(sequence, |_| peaks.next().ok_or(())).ok()?;
        before.continues_to(self.leaf, &self.path, size, root).then(|| {
            let mut onward = merkle::subtrees_on(&self.path, self.leaf, sequence, size);
            onward.push((Subtree { level: 0, index: sequence }, self.leaf));
            (before, onward)
        })
    }
}

impl ProvedPage {
    /// `sequences` is not empty, and within `size`.
    pub(super) fn of<E>(
        sequences: Range<u64>,
        size: u64,
        most_bytes: usize,
        read: impl Fn(u64) -> Result<Verdict, E>,
        hash: impl Fn(Subtree) -> Result<Digest, E>,
    ) -> Result<Self, E> {
        let (from, mut verdicts, mut bytes) = (sequences.start, Vec::new(), 0);
        for sequence in sequences {
            let verdict = match read(sequence) {
                Ok(verdict) => verdict,
                Err(error) if verdicts.is_empty() => return Err(error),
                Err(_) => break,
            };
            bytes += postcard::serialize_with_flavor(&verdict, Size::default())
                .expect("a verdict always encodes");
            verdicts.push(verdict);
            if bytes >= most_bytes {
                break;
            }
        }
        let path = merkle::path(from + verdicts.len() as u64 - 1, size, &hash)?;
        Ok(Self { peaks: Frontier::load(from, hash)?.peaks().to_vec(), verdicts, path })
    }

    /// `None` unless it is a start of `sequences` in the tree of `size` that has this `root`.
    pub fn check(self, sequences: Range<u64>, size: u64, root: Digest) -> Option<Page> {
        let Self { peaks, verdicts, path } = self;
        let mut peaks = peaks.into_iter();
        let before = Frontier::load(sequences.start, |_| peaks.next().ok_or(())).ok()?;
        let ((last, rest), mut tree) = (verdicts.split_last()?, before.clone());
        rest.iter().for_each(|verdict| tree.push(verdict.leaf(), |_, _| {}));
        let is_proved =
            tree.size() < sequences.end && tree.continues_to(last.leaf(), &path, size, root);
        is_proved.then_some(Page { before, verdicts, tree_size: size, path })
    }
}
