//! Checks what a worker says of a run against what its node can see.

use super::{
    Cause,
    process::{CallTime, Death, LOOK},
};
use std::time::Duration;

/// A run may hold its lane for so many times the work that it reports, which leaves room for probes and
/// for a crowded machine. Besides, it may have so many of the longest sleeps.
const HELD_PER_WORK: u32 = 8;
const SLEEPS: u32 = 4;
/// A worker's clocks are read at different moments, so its sums can be a little over the kernel's.
const SLACK: Duration = Duration::from_millis(100);

pub struct Account {
    /// The worker's CPU time as the run began.
    cpu_before: Duration,
    claimed: Duration,
    held: Duration,
    /// The data and the code that it was handed, which count as the worker's memory.
    pub handed_bytes: u64,
}

impl Account {
    pub fn new(cpu_before: Duration, handed_bytes: u64) -> Self {
        Self { cpu_before, claimed: Duration::ZERO, held: Duration::ZERO, handed_bytes }
    }

    /// `cpu` is the worker's CPU time so far.
    pub fn note_claim(&mut self, time_us: u64, cpu: Duration) -> Result<(), Death> {
        self.claimed += Duration::from_micros(time_us);
        let had = cpu.saturating_sub(self.cpu_before);
        if self.claimed <= 2 * had + SLACK {
            return Ok(());
        }
        Err(Death::by_crash(format!(
            "its worker claimed {:.1?} of the {had:.1?} that it had",
            self.claimed
        )))
    }

    /// Beyond its first look, a call counts only for what the looks have seen, and so not for a pause.
    pub fn note_call(
        &mut self,
        wall: Duration,
        seen: CallTime,
        limits: CallTime,
    ) -> Result<(), Death> {
        self.held += wall.min(LOOK) + seen.computing + seen.asleep;
        if self.held <= HELD_PER_WORK * self.claimed + SLEEPS * limits.asleep {
            return Ok(());
        }
        let detail = format!("a run took {:.1?} for {:.1?} of work", self.held, self.claimed);
        Err(Death::by_stall(Cause::Hang, detail))
    }
}
