//! Reads through the archive in the background, to find damage while peers still have sound copies.

use lattice_store::Archive;
use std::time::Duration;
use tokio::time::Instant;

const STEPS_APART: Duration = Duration::from_secs(1);

pub struct Scrubber {
    next: u64,
    due: Instant,
}

impl Scrubber {
    /// `first` should be random, or a node that restarts often would never reach the end.
    pub fn new(first: u64, now: Instant) -> Self {
        Self { next: first, due: now }
    }

    pub fn step(&mut self, archive: &Archive, now: Instant) {
        if now >= self.due {
            (self.next, self.due) = (archive.scrub(self.next), now + STEPS_APART);
        }
    }
}
