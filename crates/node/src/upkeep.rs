//! Work on the data folder that can wait, done so that votes do not.
//!
//! A write to the archive is about five syncs in a row. On the node's loop they would outlast a
//! term wherever syncs are slow, and every node writes after the same snapshot.

use crate::{
    NodeError,
    timers::{LONGEST_REST, SCRUBS_APART},
};
use lattice_store::{Archive, Lack, Page, StoreError, StoredSuccession};
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::Instant,
};

/// After writing old verdicts, the disk is left to votes for this many times as long.
const REST_AFTER_FILL: u32 = 4;

/// A write that is under way in the background.
struct Write {
    began: Instant,
    ended: oneshot::Receiver<Result<Instant, StoreError>>,
    /// What it will leave of the hole that it fills.
    leaves: Option<Lack>,
}

pub struct Upkeep {
    next_verdict: u64,
    next_handover: u64,
    scrub_due: Instant,
    fill_due: Instant,
    write: Option<Write>,
}

impl Upkeep {
    /// `first` should be random, or a node that restarts often would never scrub to the end.
    pub fn new(first: u64, now: Instant) -> Self {
        Self {
            next_verdict: first,
            next_handover: first,
            scrub_due: now,
            fill_due: now,
            write: None,
        }
    }

    /// Reads a little of both, to find damage while peers still have sound copies.
    pub fn scrub(&mut self, archive: &Archive, succession: &StoredSuccession, now: Instant) {
        if now >= self.scrub_due {
            self.next_verdict = archive.scrub(self.next_verdict);
            self.next_handover = succession.scrub(self.next_handover);
            self.scrub_due = now + SCRUBS_APART;
        }
    }

    /// While it is, any other write to the archive would wait for it.
    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Takes the outcome of the write, if that has ended.
    pub fn collect(&mut self, archive: &Archive) -> Result<(), NodeError> {
        let Some(write) = &mut self.write else { return Ok(()) };
        let ended = match write.ended.try_recv() {
            Ok(ended) => ended?,
            Err(TryRecvError::Empty) => return Ok(()),
            Err(TryRecvError::Closed) => return Err(NodeError::TaskDied("archive's writer")),
        };
        // A later hole owes nothing for a job that is done.
        if write.leaves.is_some() && archive.missing() > 0 {
            self.fill_due = ended + LONGEST_REST.min(REST_AFTER_FILL * (ended - write.began));
        }
        self.write = None;
        Ok(())
    }

    /// The newest, less the pages that are being written.
    pub fn hole(&self, archive: &Archive) -> Option<Lack> {
        let filled = self.write.as_ref().and_then(|write| write.leaves.clone());
        filled.or_else(|| archive.newest_hole())
    }

    pub fn flush(&mut self, archive: &Archive, now: Instant) {
        if !self.is_writing() {
            self.begin(archive, None, now, Archive::flush);
        }
    }

    pub fn fill(
        &mut self,
        archive: &Archive,
        take_pages: impl FnOnce() -> Vec<Page>,
        now: Instant,
    ) {
        let is_due = now >= self.fill_due && !self.is_writing();
        if let Some(pages) = is_due.then(take_pages).filter(|all| !all.is_empty())
            && let Some(mut hole) = archive.newest_hole()
        {
            hole.sequences.start += pages.iter().map(|it| it.verdicts.len() as u64).sum::<u64>();
            self.begin(archive, Some(hole), now, |archive| archive.fill(pages));
        }
    }

    fn begin(
        &mut self,
        archive: &Archive,
        leaves: Option<Lack>,
        began: Instant,
        write: impl FnOnce(&Archive) -> Result<(), StoreError> + Send + 'static,
    ) {
        let (outcome, ended) = oneshot::channel();
        archive.in_background(|archive| _ = outcome.send(write(archive).map(|()| Instant::now())));
        self.write = Some(Write { began, ended, leaves });
    }
}
