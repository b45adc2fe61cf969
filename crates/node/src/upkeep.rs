//! Work on the data folder that can wait, paced so that votes do not.

use crate::timers::SCRUBS_APART;
use lattice_store::{Archive, Page, StoreError, StoredSuccession};
use tokio::time::Instant;

/// After writing old verdicts, the disk is left to votes for this many times as long.
const REST_AFTER_FILL: u32 = 4;

pub struct Upkeep {
    next_verdict: u64,
    next_handover: u64,
    scrub_due: Instant,
    fill_due: Instant,
}

impl Upkeep {
    /// `first` should be random, or a node that restarts often would never scrub to the end.
    pub fn new(first: u64, now: Instant) -> Self {
        Self { next_verdict: first, next_handover: first, scrub_due: now, fill_due: now }
    }

    /// Reads a little of both, to find damage while peers still have sound copies.
    pub fn scrub(&mut self, archive: &Archive, succession: &StoredSuccession, now: Instant) {
        if now >= self.scrub_due {
            self.next_verdict = archive.scrub(self.next_verdict);
            self.next_handover = succession.scrub(self.next_handover);
            self.scrub_due = now + SCRUBS_APART;
        }
    }

    pub fn fill(
        &mut self,
        archive: &Archive,
        take_pages: impl FnOnce() -> Vec<Page>,
        now: Instant,
    ) -> Result<(), StoreError> {
        if let Some(pages) = (now >= self.fill_due).then(take_pages).filter(|all| !all.is_empty()) {
            archive.fill(pages)?;
            // A later hole owes nothing for a job that is done.
            if archive.missing() > 0 {
                self.fill_due = now + (1 + REST_AFTER_FILL) * now.elapsed();
            }
        }
        Ok(())
    }
}
