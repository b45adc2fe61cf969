//! Mends each file from another: the index from the tree, the tree from the verdicts, and the
//! verdicts from peers. Nothing is put back that does not lead to a root that the archive had.

use super::{
    damage::Part,
    flushed::{Flushed, Row},
    index::Checkpoint,
    packing::plain,
    tree::{Listing, root_mark},
    verdicts::next_page,
};
use crate::StoreError;
use lattice_protocol::{Digest, Verdict, merkle::Frontier};
use std::ops::Range;

/// Keeps one step of indexing to tens of milliseconds.
const LISTINGS_A_STEP: u64 = 8192;
/// Damage to a verdict seldom ends with it, so its neighbours are fetched too.
const NEIGHBOURS: u64 = 128;
const SCRUBBED_VERDICTS: usize = 32;
const SCRUBBED_BYTES: usize = 64 << 10;

/// Verdicts that only a peer can supply, and the tree in which it must prove them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lack {
    pub sequences: Range<u64>,
    pub tree_size: u64,
    pub root: Digest,
}

impl Flushed {
    pub fn resume(&self, promised: &Frontier) -> Result<(), StoreError> {
        let found = self.checkpoint.lock().clone();
        let unlisted = found.frontier.size()..promised.size();
        if !unlisted.is_empty() {
            // Until their places are known, nothing in the file may be written over.
            let end = found.end.max(self.verdicts.len()?);
            *self.checkpoint.lock() = Checkpoint { frontier: promised.clone(), end, ..found };
            if self.is_new_to_tree {
                tracing::info!(verdicts = promised.size(), "indexing the verdicts anew");
                self.rebuild(unlisted.clone())?;
            }
        }
        // A file that was cut short shows at its end.
        _ = self.len().checked_sub(1).map(|last| self.read(last));
        let state = || (self.checkpoint.lock().indexed, self.damage.parts());
        let mut before = None;
        while before.replace(state()) != before {
            self.repair()?;
        }
        let later_end = |end: u64, sequence| Some(end.max(self.tree.listing(sequence)?.place.end));
        if !unlisted.is_empty()
            && let Some(end) = unlisted.into_iter().try_fold(found.end, later_end)
        {
            let checkpoint = Checkpoint { end, ..self.checkpoint.lock().clone() };
            self.commit(&[], checkpoint)?;
        }
        Ok(())
    }

    pub fn scrub(&self, from: u64) -> u64 {
        let held = self.held_from(from.checked_rem(self.len()).unwrap_or(0));
        let (mut next, mut bytes) = (held.start, 0);
        for sequence in held.take(SCRUBBED_VERDICTS) {
            if let Ok((verdict, size)) = self.read(sequence) {
                // One look-up reads a page that many verdicts share, and costs more than the rest.
                if bytes == 0
                    && let Ok(None) = self.find((verdict.shard, verdict.slot))
                {
                    self.index.read().condemn();
                    self.damage.note(Part::Index);
                }
                bytes += size;
            }
            next += 1;
            if bytes >= SCRUBBED_BYTES {
                break;
            }
        }
        next
    }

    pub fn repair(&self) -> Result<Option<Lack>, StoreError> {
        self.extend_index()?;
        let sequences = match self.damage.parts().into_iter().find(|&part| part != Part::Index) {
            Some(Part::Listing(sequence)) => self.repair_listings(sequence)?,
            Some(Part::Verdict(sequence)) => self.lacked_around(sequence),
            _ => None,
        };
        Ok(sequences.map(|sequences| {
            let tree = self.frontier();
            Lack { sequences, tree_size: tree.size(), root: tree.root() }
        }))
    }

    fn extend_index(&self) -> Result<(), StoreError> {
        if self.index.read().is_condemned() {
            let checkpoint = self.checkpoint.lock().clone();
            self.replace_index(checkpoint)?;
        }
        if !self.is_indexed() {
            let checkpoint = self.checkpoint.lock().clone();
            let held = self.held_from(checkpoint.indexed);
            let sequences = held.clone().take(LISTINGS_A_STEP as usize);
            let listings: Vec<_> = sequences.map_while(|at| self.listing(at).ok()).collect();
            let indexed = held.start + listings.len() as u64;
            if indexed > checkpoint.indexed {
                self.commit(&listings, Checkpoint { indexed, ..checkpoint })?;
            }
        }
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
            return Ok(None);
        }
        let held = self.held_around(sequence);
        let start = (held.start..sequence).rfind(is_sound).map_or(held.start, |sound| sound + 1);
        let end = (sequence..held.end).find(is_sound).unwrap_or(held.end);
        self.rebuild(start..end)?;
        Ok(None)
    }

    /// Lists `run` again from the verdicts, if they lead to the root that was recorded after it.
    fn rebuild(&self, run: Range<u64>) -> Result<(), StoreError> {
        // If an earlier listing is damaged, that is now noted and comes first.
        let Ok(before) = Frontier::load(run.start, |at| self.hash(at)) else { return Ok(()) };
        let (mut tree, len) = (before.clone(), self.verdicts.len()?);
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
            self.damage.note(Part::Listing(run.start));
            *self.beyond_rebuilding.lock() = run;
            return Ok(());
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
        Ok(())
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

    pub fn restore(&self, mut tree: Frontier, verdicts: &[Verdict]) -> Result<(), StoreError> {
        let (start, checkpoint) = (tree.size(), self.checkpoint.lock().clone());
        let (len, mut end) = (self.verdicts.len()?, next_page(checkpoint.end));
        let (mut after, mut listings, mut has_mended) = (self.end_before(start), Vec::new(), false);
        for verdict in verdicts.iter().take(self.len().saturating_sub(start) as usize) {
            let Row { mut listing, mut encoded } = Row::new(verdict, &mut tree);
            let found = || self.verdicts.search(listing.sequence, after?, len).map(|found| found.1);
            let place = self.tree.listing(listing.sequence).map(|sound| sound.place).or_else(found);
            if place.as_ref().is_some_and(|place| place.end - place.start != encoded.len() as u64) {
                // An earlier release may have filled the place.
                encoded = plain(verdict).into();
                listing.place = 0..encoded.len() as u64;
            }
            match place.filter(|place| place.end - place.start == encoded.len() as u64) {
                Some(place) => listing.move_to(place.start),
                // Its old place is lost, and a guess could overwrite a sound verdict.
                None => {
                    listing.move_to(end);
                    end = listing.place.end;
                }
            }
            if self.verdicts.bytes(&listing.place).as_deref() != Some(&encoded) {
                self.verdicts.write(listing.place.start, [&*encoded])?;
                has_mended |= listing.place.start < checkpoint.end;
            }
            after = Some(listing.place.end);
            listings.push(listing);
        }
        self.verdicts.sync()?;
        if end > next_page(checkpoint.end) {
            self.commit(&[], Checkpoint { end, ..checkpoint })?;
        }
        self.tree.write(&listings)?;
        self.tree.sync()?;

        let restored = start..tree.size();
        let mut beyond = self.beyond_rebuilding.lock();
        if restored.contains(&beyond.start) {
            // If that was the only wrong verdict, the rest can be listed without a peer.
            *beyond = if has_mended { 0..0 } else { restored.end.min(beyond.end)..beyond.end };
        }
        if restored.end < self.len() {
            _ = self.read(restored.end);
        }
        self.damage.clear(
            |part| matches!(part, Part::Listing(at) | Part::Verdict(at) if restored.contains(&at)),
        );
        Ok(())
    }
}
