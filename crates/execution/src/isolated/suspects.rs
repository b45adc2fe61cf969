//! Which blocks are to blame for the ends of workers.

use super::{Cause, Fatal};
use lattice_protocol::BlockRef;
use std::collections::VecDeque;

/// Far more blocks than a lane has open.
const REMEMBERED: usize = 1024;
/// Even beside other runs, which may have taken its memory each time.
const MOST_DEATHS: u8 = 4;

struct Suspect {
    block: BlockRef,
    deaths: u8,
    finding: Option<Fatal>,
}

/// Blocks under which a worker has ended since they last ran to their end, the latest first.
#[derive(Default)]
pub struct Suspects(VecDeque<Suspect>);

impl Suspects {
    /// A block gets a second try, and that with the worker to itself, since the memory may have
    /// gone to other runs, or the signal have come from outside. A hang costs too much to see twice.
    pub fn note_death(&mut self, block: BlockRef, cause: Cause, was_alone: bool) -> Option<Fatal> {
        let deaths = self.take(block).map_or(1, |suspect| suspect.deaths.saturating_add(1));
        let is_to_blame = cause == Cause::Hang || deaths >= if was_alone { 2 } else { MOST_DEATHS };
        let finding = is_to_blame.then_some(Fatal(cause));
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(Suspect { block, deaths, finding });
        finding
    }

    pub fn note_success(&mut self, block: BlockRef) {
        self.take(block);
    }

    pub fn finding_on(&self, block: BlockRef) -> Option<Fatal> {
        self.0.iter().find(|suspect| suspect.block == block)?.finding
    }

    fn take(&mut self, block: BlockRef) -> Option<Suspect> {
        self.0.remove(self.0.iter().position(|suspect| suspect.block == block)?)
    }
}
