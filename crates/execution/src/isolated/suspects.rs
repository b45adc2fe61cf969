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
    has_hung: bool,
    finding: Option<Fatal>,
}

/// Blocks under which a worker has ended since they last ran to their end, the latest first.
#[derive(Default)]
pub struct Suspects(VecDeque<Suspect>);

impl Suspects {
    /// A block gets a second try, and that with the worker to itself, since the memory may have
    /// gone to other runs, or the signal have come from outside. A hang costs too much to see twice,
    /// unless shorter calls may avoid it.
    pub fn note_death(
        &mut self,
        block: BlockRef,
        cause: Cause,
        was_alone: bool,
        was_too_much_work: bool,
    ) -> Option<Fatal> {
        let has_hung = cause == Cause::Hang || self.has_hung(block);
        let deaths = self.take(block).map_or(1, |suspect| suspect.deaths.saturating_add(1));
        let is_to_blame = match cause {
            Cause::Hang => !was_too_much_work,
            Cause::Panic | Cause::Abort => deaths >= if was_alone { 2 } else { MOST_DEATHS },
        };
        let finding = is_to_blame.then_some(Fatal(cause));
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(Suspect { block, deaths, has_hung, finding });
        finding
    }

    pub fn note_success(&mut self, block: BlockRef) {
        self.take(block);
    }

    pub fn finding_on(&self, block: BlockRef) -> Option<Fatal> {
        self.0.iter().find(|suspect| suspect.block == block)?.finding
    }

    /// Whether it has died again beside other runs, and so is not to be begun beside any more.
    pub fn needs_room(&self, block: BlockRef) -> bool {
        self.0.iter().any(|suspect| suspect.block == block && suspect.deaths >= 2)
    }

    pub fn has_hung(&self, block: BlockRef) -> bool {
        self.0.iter().any(|suspect| suspect.block == block && suspect.has_hung)
    }

    fn take(&mut self, block: BlockRef) -> Option<Suspect> {
        self.0.remove(self.0.iter().position(|suspect| suspect.block == block)?)
    }
}
