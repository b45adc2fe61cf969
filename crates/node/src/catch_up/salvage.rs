//! Holes and damage are mended from their start, by peers that can prove verdicts in our tree. While
//! that is stuck, this goes through all that the archive lacks, and asks for any part of it.

use super::downloads::Downloads;
use crate::{
    Item,
    timers::{SALVAGE_AFTER, SALVAGE_REST_PER_PEER},
};
use lattice_protocol::Finality;
use lattice_store::{Archive, Lack, Remnant, StoreError};
use tokio::time::Instant;

/// Bounds the memory of those that wait for the disk.
const MAX_REMNANTS: usize = 8;

#[derive(Default)]
pub struct Salvage {
    /// Where the search goes on.
    next: u64,
    sought: Option<Lack>,
    /// They are checked in the background, and a peer is not to blame for one that is of no use.
    arrived: Vec<(Remnant, Lack)>,
    /// When to search again. `None` while there is no need.
    due: Option<Instant>,
    is_stuck: bool,
}

/// Work for the archive's writer.
pub struct Step {
    from: u64,
    arrived: Vec<(Remnant, Lack)>,
}

impl Step {
    /// Returns what to seek next.
    pub fn run(
        self,
        archive: &Archive,
        is_final: impl Fn(&Finality) -> bool,
    ) -> Result<Option<Lack>, StoreError> {
        for (remnant, lack) in self.arrived {
            if archive.salvage(remnant, &lack, &is_final)? {
                break;
            }
        }
        Ok(archive.lacking_from(self.from))
    }
}

impl Salvage {
    pub(super) fn item(&self) -> Option<Item> {
        let Lack { sequences, tree_size, .. } = self.sought.as_ref()?;
        Some(Item::Remnant { from: sequences.start, to: sequences.end, size: *tree_size })
    }

    pub(super) fn plan(&mut self, is_stuck: bool, downloads: &mut Downloads, now: Instant) {
        self.is_stuck = is_stuck;
        match self.item() {
            Some(item) if self.arrived.is_empty() && downloads.was_asked_of_all(&item, now) => {
                self.next = self.sought.take().map_or(0, |lack| lack.sequences.end);
                self.due = Some(now + SALVAGE_REST_PER_PEER * downloads.others().count() as u32);
            }
            Some(item) => downloads.want(item, downloads.fastest_source(), now),
            None if is_stuck => _ = self.due.get_or_insert(now + SALVAGE_AFTER),
            None if self.next == 0 => self.due = None,
            None => {}
        }
    }

    pub(super) fn add(&mut self, bytes: &[u8]) {
        let remnant =
            postcard::from_bytes(bytes).ok().filter(|_| self.arrived.len() < MAX_REMNANTS);
        self.arrived.extend(remnant.zip(self.sought.clone()));
    }

    /// Give its outcome to [`Self::note`].
    pub fn take_step(&mut self, now: Instant) -> Option<Step> {
        let is_due =
            self.is_stuck && self.sought.is_none() && self.due.is_some_and(|due| now >= due);
        (is_due || !self.arrived.is_empty())
            .then(|| Step { from: self.next, arrived: std::mem::take(&mut self.arrived) })
    }

    pub fn note(&mut self, lack: Option<Lack>) {
        let Some(lack) = lack else { return *self = Self::default() };
        // If nothing was gained, the request stands, so that it comes to an end.
        if self.sought.as_ref().is_none_or(|sought| sought.sequences != lack.sequences)
            && lack.sequences.start >= self.next
        {
            self.next = lack.sequences.start;
            self.sought = Some(lack).filter(|lack| !lack.sequences.is_empty());
            self.arrived.clear();
        }
    }
}
