//! Consecutive verdicts with one proof for all of them, as they travel between archives.

use super::{Archive, Page};
use crate::StoreError;
use lattice_protocol::{Digest, Verdict, merkle::Frontier};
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
        let (mut verdicts, mut bytes) = (Vec::new(), 0);
        for sequence in from..end {
            let verdict = match self.read(sequence) {
                Ok((verdict, _)) => verdict,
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
        let path = self.path(from + verdicts.len() as u64 - 1, size)?;
        Ok(ProvedPage { peaks: self.frontier_at(from)?.peaks().to_vec(), verdicts, path })
    }
}

impl ProvedPage {
    /// `None` unless it is a start of `sequences` in the tree of `size` that has this `root`.
    pub fn check(self, sequences: Range<u64>, size: u64, root: Digest) -> Option<Page> {
        let Self { peaks, verdicts, path } = self;
        let mut peaks = peaks.into_iter();
        let before = Frontier::load(sequences.start, |_| peaks.next().ok_or(())).ok()?;
        let ((last, rest), mut tree) = (verdicts.split_last()?, before.clone());
        rest.iter().for_each(|verdict| tree.push(verdict.leaf(), |_, _| {}));
        let is_proved =
            tree.size() < sequences.end && tree.continues_to(last.leaf(), &path, size, root);
        is_proved.then_some(Page { before, verdicts, path })
    }
}
