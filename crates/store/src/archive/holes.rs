//! Verdicts that a node skipped by taking a snapshot, and has yet to fetch. A hole keeps the few
//! hashes of its own that prove the verdicts on either side of it.

use super::{
    flushed::{Flushed, Row},
    index::Checkpoint,
    repair::Lack,
    tree::last_leaf,
};
use crate::StoreError;
use lattice_protocol::{
    Digest, Verdict,
    merkle::{self, Frontier, Subtree},
};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// Verdicts and the tree before them, proved to be in a tree that a quorum certified.
pub struct Page {
    pub before: Frontier,
    pub verdicts: Vec<Verdict>,
    /// Of that tree.
    pub tree_size: u64,
    /// The audit path of the last verdict.
    pub path: Vec<Digest>,
}

impl Page {
    /// What its path reveals of the tree in which it is proved.
    pub fn hashes_onward(&self) -> Vec<(Subtree, Digest)> {
        let on_path = |last: &Verdict| {
            let index = self.before.size() + self.verdicts.len() as u64 - 1;
            merkle::subtrees_on(&self.path, last.leaf(), index, self.tree_size)
        };
        self.verdicts.last().map(on_path).unwrap_or_default()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hole {
    start: u64,
    /// The tree that ends where the hole does.
    end: Frontier,
    /// Of the verdict before `start`, in that tree. Empty until the hole has begun to fill.
    path: Vec<(Subtree, Digest)>,
}

impl Hole {
    pub fn sequences(&self) -> Range<u64> {
        self.start..self.end.size()
    }

    pub fn lack(&self) -> Lack {
        Lack { sequences: self.sequences(), tree_size: self.end.size(), root: self.end.root() }
    }

    pub fn hashes(&self) -> impl Iterator<Item = (Subtree, Digest)> {
        self.end.subtrees().chain(self.path.iter().copied())
    }

    fn hash(&self, wanted: Subtree) -> Option<Digest> {
        self.hashes().find(|(subtree, _)| *subtree == wanted).map(|(_, hash)| hash)
    }
}

impl Flushed {
    fn in_hole<T>(&self, sequence: u64, look: impl FnOnce(&Hole) -> T) -> Option<T> {
        let checkpoint = self.checkpoint.lock();
        checkpoint.holes.iter().find(|hole| hole.sequences().contains(&sequence)).map(look)
    }

    pub(super) fn is_missing(&self, sequence: u64) -> bool {
        self.in_hole(sequence, |_| ()).is_some()
    }

    /// `None` unless the subtree ends in a hole.
    pub(super) fn hash_in_hole(&self, subtree: Subtree) -> Option<Result<Digest, StoreError>> {
        self.in_hole(last_leaf(subtree), |hole| hole.hash(subtree).ok_or(StoreError::Missing))
    }

    /// The verdicts from the first that is not in a hole, at `from` or after, up to the next hole.
    pub(super) fn held_from(&self, from: u64) -> Range<u64> {
        let checkpoint = self.checkpoint.lock();
        let mut held = from..checkpoint.frontier.size();
        for hole in checkpoint.holes.iter().map(Hole::sequences) {
            if hole.start > held.start {
                return held.start..hole.start;
            }
            held.start = held.start.max(hole.end);
        }
        held
    }

    /// The verdicts between the holes on either side of `sequence`, which is in none.
    pub(super) fn held_around(&self, sequence: u64) -> Range<u64> {
        let end = self.held_from(sequence).end;
        let checkpoint = self.checkpoint.lock();
        let mut ends = checkpoint.holes.iter().map(|hole| hole.end.size());
        ends.rfind(|&end| end <= sequence).unwrap_or(0)..end
    }

    /// Also writes `rows`, which give `frontier`. The node waits for this, so it is one commit.
    pub fn skip_to(
        &self,
        (rows, frontier): (&[Arc<Row>], Frontier),
        tree: &Frontier,
    ) -> Result<(), StoreError> {
        let (listings, mut checkpoint) = self.stage(rows, frontier)?;
        let start = checkpoint.frontier.size();
        self.tree.cut(start)?;
        checkpoint.holes.push(Hole { start, end: tree.clone(), path: Vec::new() });
        let earlier = std::mem::replace(&mut checkpoint.frontier, tree.clone());
        checkpoint.keep_spare(earlier.subtrees(), &self.tree);
        checkpoint.note_indexed(start..tree.size());
        self.commit_rows(rows, &listings, checkpoint)
    }

    /// Adds skipped verdicts from anywhere, which may split a hole in two.
    pub(super) fn fill_within(
        &self,
        before: Frontier,
        verdicts: &[Verdict],
    ) -> Result<(), StoreError> {
        let (mut checkpoint, mut tree) = (self.checkpoint.lock().clone(), before.clone());
        let rows = Vec::from_iter(verdicts.iter().map(|verdict| Row::new(verdict, &mut tree)));
        let nth = checkpoint.holes.partition_point(|hole| hole.end.size() <= before.size());
        let hole = checkpoint.holes[nth].clone();
        let parts = [
            Hole { start: hole.start, end: before, path: Vec::new() },
            Hole { start: tree.size(), end: hole.end.clone(), path: Vec::new() },
        ];
        checkpoint.holes.splice(nth..=nth, parts);
        // Holes can adjoin.
        checkpoint.holes[nth + 1..].iter_mut().for_each(|it| it.start = it.start.max(tree.size()));
        checkpoint.holes.retain(|hole| !hole.sequences().is_empty());
        let listings = self.write_rows(rows.iter(), &mut checkpoint.end)?;
        checkpoint.keep_spare(hole.hashes(), &self.tree);
        self.commit(&listings, checkpoint).and_then(|()| self.review_vouchers())
    }

    pub fn fill(&self, pages: Vec<Page>) -> Result<(), StoreError> {
        let mut checkpoint = self.checkpoint.lock().clone();
        let Checkpoint { holes, end, .. } = &mut checkpoint;
        let (Some(hole), mut rows) = (holes.last_mut(), Vec::new()) else { return Ok(()) };
        for Page { before: mut tree, verdicts, path, .. } in pages {
            if tree.size() != hole.start {
                return Err(StoreError::Gap { offered: tree.size(), held: hole.start });
            }
            rows.extend(verdicts.iter().map(|verdict| Row::new(verdict, &mut tree)));
            let Some(Row { listing: last, .. }) = rows.last() else { continue };
            hole.start = tree.size();
            hole.path = merkle::subtrees_on(&path, last.hashes[0], last.sequence, hole.end.size());
        }
        let listings = self.write_rows(rows.iter(), end)?;
        holes.retain(|hole| !hole.sequences().is_empty());
        if holes.is_empty() {
            tracing::info!("fetched the last of the old verdicts");
        }
        self.commit(&listings, checkpoint).and_then(|()| self.review_vouchers())
    }
}
