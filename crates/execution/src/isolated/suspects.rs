//! Which blocks are to blame for the ends of workers.

use super::{Cause, Fatal, RunLost, process::Death};
use crate::{
    LocalError,
    trouble::{Course, Trouble},
};
use lattice_protocol::BlockRef;
use std::{collections::VecDeque, time::Instant};

/// Far more blocks than a lane has open.
const REMEMBERED: usize = 1024;

#[derive(Clone, Default)]
struct Record {
    deaths: u8,
    /// Ends that say nothing of the block.
    stalls: u8,
    has_hung: bool,
    /// It, or a thread beside it, has computed past the limit.
    has_overrun: bool,
    /// When a worker first ended under it, and when one was first replaced for it. Only one that has
    /// started since can show that wear was not the cause.
    first_death: Option<Instant>,
    renewal: Option<Instant>,
    /// The death after which it is not run again.
    last: Option<Death>,
}

fn error_for(death: &Death) -> LocalError {
    match death.trouble {
        Trouble::Crashed | Trouble::Excessive => Fatal(death.cause).into(),
        trouble => trouble.because(death).into(),
    }
}

/// Blocks under which a worker has ended since they last ran to their end, the latest first.
#[derive(Default)]
pub struct Suspects(VecDeque<(BlockRef, Record)>);

impl Suspects {
    /// A block gets a second try, and that with a new worker to itself, since the memory may have
    /// gone to other runs. A hang costs too much to see twice, unless shorter calls may avoid it.
    pub fn note_death(
        &mut self,
        block: BlockRef,
        death: &Death,
        was_alone: bool,
        had_long_calls: bool,
        worker_since: Instant,
    ) -> LocalError {
        if death.trouble.course() == Course::Wait {
            let is_first = self.note_stall(block) == 1 && death.cause != Cause::Hang;
            return if is_first { RunLost.into() } else { error_for(death) };
        }
        let record = self.update(block);
        record.deaths = record.deaths.saturating_add(1);
        record.has_hung |= death.cause == Cause::Hang;
        record.has_overrun |= death.has_computed();
        let was_new = worker_since >= *record.first_death.get_or_insert_with(Instant::now);
        let is_to_blame = match death.cause {
            Cause::Hang => !had_long_calls,
            Cause::Panic | Cause::Abort | Cause::Trespass | Cause::Unconfinable => {
                record.deaths >= 2 && was_alone && was_new
            }
        };
        record.last = is_to_blame.then(|| death.clone());
        match record.deaths {
            _ if is_to_blame => error_for(death),
            2.. if !was_alone => Trouble::Crowded.because(death).into(),
            _ => RunLost.into(),
        }
    }

    /// Gives how many it has had.
    pub fn note_stall(&mut self, block: BlockRef) -> u8 {
        let record = self.update(block);
        record.stalls = record.stalls.saturating_add(1);
        record.stalls
    }

    pub fn note_new_worker(&mut self, block: BlockRef) {
        self.update(block).renewal.get_or_insert_with(Instant::now);
    }

    pub fn note_success(&mut self, block: BlockRef) {
        self.0.retain(|&(other, _)| other != block);
    }

    pub fn finding_on(&self, block: BlockRef) -> Option<LocalError> {
        self.record(block).last.as_ref().map(error_for)
    }

    /// Whether it has died again beside other runs, and so is not to be begun beside any more.
    pub fn needs_room(&self, block: BlockRef) -> bool {
        matches!(self.record(block), Record { deaths: 2.., last: None, .. })
    }

    pub fn has_hung(&self, block: BlockRef) -> bool {
        self.record(block).has_hung
    }

    pub fn has_overrun(&self, block: BlockRef) -> bool {
        self.record(block).has_overrun
    }

    pub fn is_new_for(&self, block: BlockRef, worker_since: Instant) -> bool {
        self.record(block).renewal.is_some_and(|renewal| worker_since >= renewal)
    }

    fn record(&self, block: BlockRef) -> Record {
        self.0.iter().find(|&&(other, _)| other == block).map(|it| it.1.clone()).unwrap_or_default()
    }

    fn update(&mut self, block: BlockRef) -> &mut Record {
        let record = self.record(block);
        self.0.retain(|&(other, _)| other != block);
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front((block, record));
        &mut self.0[0].1
    }
}
