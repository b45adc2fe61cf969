//! Mends each file from another: the index from the tree, the tree from the verdicts, and the
//! verdicts from peers. Nothing is put back that does not lead to a root that the archive had.

use super::{
    damage::Part,
    flushed::{Flushed, Row},
    index::Checkpoint,
    packing::plain,
    tree::{Listing, root_mark},
    unlisted::LISTINGS_A_STEP,
    verdicts::next_page,
};
use crate::StoreError;
use lattice_protocol::{
    Digest, Verdict,
    merkle::{Frontier, Subtree},
};
use std::ops::Range;

/// Damage to a verdict seldom ends with it, and each fetch costs syncs, so it takes a whole page.
const NEIGHBOURS: u64 = 2000;

/// Verdicts that only a peer can supply, and the tree in which it must prove them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    pub sequences: Range<u64>,
    pub tree_size: u64,
    pub root: Digest,
}

impl Flushed {
    pub fn resume(&self, promised: &Frontier) -> Result<(), StoreError> {
        self.tie_checkpoint_to(promised)?;
        let found = self.checkpoint.lock().clone();
        let unlisted = found.frontier.size()..promised.size();
        if !unlisted.is_empty() {
            // Until their places are known, nothing in the file may be written over.
            let end = found.end.max(self.verdicts.len()?).max(self.tree.end_of(unlisted.clone()));
            *self.checkpoint.lock() = Checkpoint { frontier: promised.clone(), end, ..found };
            if self.is_new_to_tree {
                tracing::info!(verdicts = promised.size(), "indexing the verdicts anew");
                self.rebuild(unlisted.clone())?;
            }
        }
        self.list_anew_if_contradicted()?;
        // A file that was cut short shows at its end, but only until the next flush.
        let last = self.len().checked_sub(1).map(|last| self.read(last));
        let end = self.checkpoint.lock().end;
        if matches!(last, Some(Err(StoreError::Corrupt { .. }))) || self.verdicts.len()? < end {
            self.suspect(0..self.len())?;
        }
        // A crash may have come between a repair and its indexing.
        self.index_relisted(0..self.len())?;
        self.repair_alone()?;
        let later_end = |end: u64, sequence| Some(end.max(self.tree.listing(sequence)?.place.end));
        if !unlisted.is_empty()
            && let Some(end) = unlisted.into_iter().try_fold(found.end, later_end)
        {
            let checkpoint = Checkpoint { end, ..self.checkpoint.lock().clone() };
            self.commit(&[], checkpoint)?;
        }
        Ok(())
    }

    /// As far as it needs no peer.
    pub(super) fn repair_alone(&self) -> Result<(), StoreError> {
        let state = || (self.checkpoint.lock().indexed, self.damage.parts());
        let mut before = None;
        while before.replace(state()) != before {
            self.repair()?;
        }
        Ok(())
    }

    pub fn repair(&self) -> Result<Option<Lack>, StoreError> {
        self.extend_index()?;
        self.index_newly_tied()?;
        if self.damage.span().is_none() {
            self.check_suspects()?;
        }
        let sequences = match self.damage.parts().into_iter().find(|&part| part != Part::Index) {
            Some(Part::Listing(sequence)) => self.repair_listings(sequence)?,
            Some(Part::Verdict(sequence) | Part::Untied(sequence)) => self.lacked_around(sequence),
            _ => None,
        };
        let Some(sequences) = sequences else { return Ok(None) };
        self.suspect(sequences.clone())?;
        self.damage.span().map_or(Ok(()), |span| self.suspect(span))?;
        let tree = self.frontier();
        Ok(Some(Lack { sequences, tree_size: tree.size(), root: tree.root() }))
    }

    fn extend_index(&self) -> Result<(), StoreError> {
        if self.index.read().is_condemned() {
            let checkpoint = self.checkpoint.lock().clone();
            self.replace_index(checkpoint)?;
        }
        let first = self.checkpoint.lock().first_unindexed();
        first.map_or(Ok(()), |first| self.index_from(first))?;
        if self.is_indexed() {
            self.damage.clear(|part| part == Part::Index);
        }
        Ok(())
    }

    /// Returns the verdicts that it needs and does not have.
    fn repair_listings(&self, sequence: u64) -> Result<Option<Range<u64>>, StoreError> {
        let known = self.beyond_rebuilding.lock().clone();
        if known.contains(&sequence) {
            return Ok(Some(known));
        }
        let is_sound = |at: &u64| self.tree.listing(*at).is_some();
        if is_sound(&sequence) || sequence >= self.len() {
            self.damage.clear(|part| part == Part::Listing(sequence));
            return self.index_relisted(sequence..sequence + LISTINGS_A_STEP).map(|()| None);
        }
        let held = self.held_around(sequence);
        let start = (held.start..sequence).rfind(is_sound).map_or(held.start, |sound| sound + 1);
        let end = (sequence..held.end).find(is_sound).unwrap_or(held.end);
        self.rebuild(start..end)?;
        Ok(None)
    }

    fn rebuild(&self, run: Range<u64>) -> Result<(), StoreError> {
        // If an earlier listing is damaged, that is now noted and comes first.
        let may_begin = Frontier::load(run.start, |at| self.hash(at)).is_ok();
        if may_begin && !self.list_from_verdicts(run.clone())? {
            self.damage.note(Part::Listing(run.start));
            *self.beyond_rebuilding.lock() = run;
        }
        Ok(())
    }

    /// Lists `run` again, if its verdicts lead to the root that was recorded after it.
    pub(super) fn list_from_verdicts(&self, run: Range<u64>) -> Result<bool, StoreError> {
        let Ok(before) = Frontier::load(run.start, |at| self.hash(at)) else { return Ok(false) };
        let (mut tree, len) = (before.clone(), self.searchable()?);
        self.search(run.clone(), len).for_each(|(verdict, _)| tree.push(verdict.leaf(), |_, _| {}));
        let is_held = run.end < self.held_around(run.start).end;
        let is_proved = match self.tree.listing(run.end).filter(|_| is_held) {
            Some(next) => {
                tree.push(next.hashes[0], |_, _| {});
                root_mark(&tree) == next.root
            }
            None => tree == self.frontier(),
        };
        if !is_proved {
            return Ok(false);
        }
        let mut tree = before;
        let found = self.search(run.clone(), len);
        let mut listings = found.map(|(verdict, place)| Listing::new(&verdict, place, &mut tree));
        for _ in run.clone().step_by(LISTINGS_A_STEP as usize) {
            self.tree
                .write(&listings.by_ref().take(LISTINGS_A_STEP as usize).collect::<Vec<_>>())?;
        }
        self.tree.sync()?;
        self.damage.clear(|part| matches!(part, Part::Listing(at) if run.contains(&at)));
        self.index_relisted(run).map(|()| true)
    }

    /// Whatever lies further in the file is a torn write, which the next one overwrites.
    fn searchable(&self) -> Result<u64, StoreError> {
        Ok(self.verdicts.len()?.min(self.checkpoint.lock().end))
    }

    /// What the file seems to hold for `run`, for as long as it can be followed.
    fn search(&self, run: Range<u64>, len: u64) -> impl Iterator<Item = (Verdict, Range<u64>)> {
        let mut after = self.end_before(run.start);
        run.map_while(move |sequence| {
            let (verdict, place) = self.verdicts.search(sequence, after?, len)?;
            after = Some(place.end);
            Some((verdict, place))
        })
    }

    fn end_before(&self, sequence: u64) -> Option<u64> {
        let Some(previous) = sequence.checked_sub(1) else { return Some(0) };
        Some(self.tree.listing(previous)?.place.end)
    }

    fn lacked_around(&self, sequence: u64) -> Option<Range<u64>> {
        if self.read(sequence).is_ok() {
            self.damage.clear(|part| part == Part::Verdict(sequence));
            return None;
        }
        // The first of a damaged stretch, which reading notes. The next step goes on from there.
        let held = self.held_around(sequence);
        let earlier = (held.start..sequence).rev().take(LISTINGS_A_STEP as usize);
        let start = earlier.take_while(|&at| self.read(at).is_err()).last().unwrap_or(sequence);
        Some(start..held.end.min(sequence + NEIGHBOURS))
    }

    /// Gives `row` the verdict's old place, if that holds it still or may be written. Returns whether
    /// it did.
    fn put_back(
        &self,
        row: &mut Row,
        verdict: &Verdict,
        place: Range<u64>,
        may_write: bool,
    ) -> bool {
        let fits = |encoded: &[u8]| place.end - place.start == encoded.len() as u64;
        // An earlier release may have filled the place.
        let encoded = if fits(&row.encoded) { row.encoded.clone() } else { plain(verdict).into() };
        let is_usable = fits(&encoded)
            && (may_write || self.verdicts.bytes(&place).as_deref() == Some(&encoded));
        if is_usable {
            (row.listing.place, row.encoded) = (place, encoded);
        }
        is_usable
    }

    /// A place that is spoiled again is on a bad sector, or is also listed as another verdict's.
    fn was_mended(&self, sequence: u64) -> bool {
        self.mended.lock().iter().any(|run| run.contains(&sequence))
    }

    /// Keeps those of these proved hashes that the tree file lacks or contradicts.
    pub(super) fn keep_proved(
        &self,
        hashes: impl IntoIterator<Item = (Subtree, Digest)>,
    ) -> Result<(), StoreError> {
        let mut checkpoint = self.checkpoint.lock().clone();
        checkpoint.keep_spare(hashes, &self.tree);
        if checkpoint.spare != self.checkpoint.lock().spare {
            self.commit(&[], checkpoint)?;
            self.review_vouchers()?;
        }
        Ok(())
    }

    /// The hashes that tie these verdicts are kept already.
    pub(super) fn restore(
        &self,
        mut tree: Frontier,
        verdicts: &[Verdict],
    ) -> Result<(), StoreError> {
        let (start, checkpoint) = (tree.size(), self.checkpoint.lock().clone());
        let (len, mut end) = (self.searchable()?, checkpoint.end);
        let (mut after, mut rows, mut has_mended) = (self.end_before(start), Vec::new(), false);
        for verdict in verdicts.iter().take(self.len().saturating_sub(start) as usize) {
            let (mut row, sequence) = (Row::new(verdict, &mut tree), verdict.sequence);
            let found = || self.verdicts.search(sequence, after?, len).map(|found| found.1);
            let is_own = |it: &Listing| it.hashes[0] == row.listing.hashes[0];
            let listed = self.tree.listing(sequence).filter(is_own).map(|sound| sound.place);
            // What a search finds is a guess, which may reach into a sound verdict.
            let may_write = listed.is_some() && !self.was_mended(sequence);
            let place = listed.or_else(found).filter(|place| place.end <= checkpoint.end);
            after = place.as_ref().map(|place| place.end);
            if !place.is_some_and(|place| self.put_back(&mut row, verdict, place, may_write)) {
                row.listing.move_to(end.max(next_page(checkpoint.end)));
                end = row.listing.place.end;
                has_mended |= after.is_some();
            }
            rows.push(row);
        }
        // New places are taken before they are written, so that no crash leaves them to a flush.
        let old_end = checkpoint.end;
        if end > old_end {
            self.commit(&[], Checkpoint { end, ..checkpoint })?;
        }
        for Row { listing: Listing { place, sequence, .. }, encoded, .. } in &rows {
            if self.verdicts.bytes(place).as_deref() != Some(encoded) {
                self.verdicts.write(place.start, [&**encoded])?;
                if place.start < old_end {
                    self.note_mended(*sequence);
                    has_mended = true;
                }
            }
        }
        self.verdicts.sync()?;
        let listings = Vec::from_iter(rows.into_iter().map(|row| row.listing));
        self.tree.write(&listings)?;
        self.tree.sync()?;
        self.review_vouchers()?;

        let restored = start..tree.size();
        let mut beyond = self.beyond_rebuilding.lock();
        if restored.contains(&beyond.start) {
            // If that was the only wrong verdict, the rest can be listed without a peer.
            *beyond = if has_mended { 0..0 } else { restored.end.min(beyond.end)..beyond.end };
        }
        if restored.end < self.len() {
            _ = self.read(restored.end);
        }
        self.damage.clear(|part| part.sequence().is_some_and(|at| restored.contains(&at)));
        self.index_relisted(restored)
    }

    fn note_mended(&self, sequence: u64) {
        let mut runs = self.mended.lock();
        match runs.last_mut() {
            Some(run) if run.end == sequence => run.end += 1,
            _ => runs.push(sequence..sequence + 1),
        }
    }
}
