//! Indexes past listings that are lost or not tied, so that those neither hide nor deny a verdict.

use super::{damage::Part, flushed::Flushed, index::Checkpoint, tree::Listing};
use crate::StoreError;
use std::ops::Range;

/// Keeps one step of indexing to tens of milliseconds.
pub const LISTINGS_A_STEP: u64 = 8192;

impl Checkpoint {
    /// Of `run`, the index gets only the `listings`.
    fn note_unlisted(&mut self, run: Range<u64>, listings: &[Listing]) {
        let outside =
            |it: &Range<u64>| [it.start..it.end.min(run.start), it.start.max(run.end)..it.end];
        let listed = listings.iter().map(|listing| listing.sequence);
        let starts = [run.start].into_iter().chain(listed.clone().map(|at| at + 1));
        let between = starts.zip(listed.chain([run.end])).map(|(start, end)| start..end);
        let all = self.unlisted.iter().flat_map(outside).chain(between);
        let mut gaps = Vec::from_iter(all.filter(|gap| !gap.is_empty()));
        gaps.sort_by_key(|gap| gap.start);
        self.unlisted.clear();
        for gap in gaps {
            match self.unlisted.last_mut() {
                Some(last) if last.end == gap.start => last.end = gap.end,
                _ => self.unlisted.push(gap),
            }
        }
    }

    /// The lists by shard have every held verdict from `start` up to this one.
    pub fn sharded_until(&self, start: u64) -> u64 {
        let next = self.unlisted.iter().find(|gap| gap.end > start);
        next.map_or(self.sharded, |gap| gap.start.min(self.sharded))
    }
}

impl Flushed {
    fn listings(&self, run: Range<u64>) -> Vec<Listing> {
        run.filter_map(|at| self.tied_listing(at)).collect()
    }

    /// One step, from the verdict `first`.
    pub(super) fn index_from(&self, first: u64) -> Result<(), StoreError> {
        let (held, mut checkpoint) = (self.held_from(first), self.checkpoint.lock().clone());
        let run = held.start..held.end.min(held.start + LISTINGS_A_STEP);
        let listings = self.listings(run.clone());
        checkpoint.note_indexed(first..run.end);
        checkpoint.note_unlisted(run, &listings);
        self.commit(&listings, checkpoint).map(|()| self.report_unlisted())
    }

    /// Indexes those `among` these that were passed over, and have tied listings again.
    pub(super) fn index_relisted(&self, among: Range<u64>) -> Result<(), StoreError> {
        let gaps = self.checkpoint.lock().unlisted.clone();
        for gap in gaps.iter().map(|it| it.start.max(among.start)..it.end.min(among.end)) {
            for start in gap.clone().step_by(LISTINGS_A_STEP as usize) {
                let run = start..gap.end.min(start + LISTINGS_A_STEP);
                let listings = self.listings(run.clone());
                if !listings.is_empty() {
                    let mut checkpoint = self.checkpoint.lock().clone();
                    checkpoint.note_unlisted(run, &listings);
                    self.commit(&listings, checkpoint)?;
                }
            }
        }
        self.report_unlisted();
        Ok(())
    }

    /// One step for the listings that others' hashes have tied since they were noted.
    pub(super) fn index_newly_tied(&self) -> Result<(), StoreError> {
        let is_tied = |at| self.tied_listing(at).is_some();
        let mut tied = self.damage.parts();
        tied.retain(|&part| matches!(part, Part::Untied(at) if is_tied(at)));
        self.damage.clear(|part| tied.contains(&part));
        let gaps = self.checkpoint.lock().unlisted.clone();
        let mut starts = gaps.into_iter().map(|gap| gap.start).filter(|&at| is_tied(at));
        starts.try_for_each(|start| self.index_relisted(start..start + LISTINGS_A_STEP))
    }

    fn report_unlisted(&self) {
        let gaps = self.checkpoint.lock().unlisted.clone();
        for Range { start, .. } in gaps {
            let is_whole = self.tree.listing(start).is_some();
            self.damage.note(if is_whole { Part::Untied(start) } else { Part::Listing(start) });
        }
    }
}
