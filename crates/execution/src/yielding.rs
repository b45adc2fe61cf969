//! Tells a thread that waits by yielding its core from one that is robbed of it.
//!
//! To the kernel both are runnable, and lose the core against their will. But beside busy neighbours
//! a thread has long turns, and beside one that keeps waking it has most of the time. A yielder has neither.
//! Nor has a thread beside very many that keep waking, but it has no more while it runs our own code.

use crate::{procfs, thread_cpu_time};
use rustix::thread::gettid;
use std::time::{Duration, Instant};

const TURNS: u32 = 32;
/// A yielder's take 5 to 20 µs. A neighbour's shortest sleep leaves 60 µs.
const TINY_TURN: Duration = Duration::from_micros(30);
const SMALL_PART: u32 = 3;
/// The CPU of a trial, and the most times that it may lose its core if turns are to prove anything.
const TRIAL: (Duration, u64) = (Duration::from_millis(2), 16);

/// Whether this thread has short turns even while it does not yield.
pub(crate) fn is_being_robbed() -> bool {
    let lost = || procfs::turns(std::process::id(), gettid().as_raw_pid()).map_or(0, |it| it.lost);
    let (before, end) = (lost(), thread_cpu_time() + TRIAL.0);
    while thread_cpu_time() < end {}
    lost() > before + TRIAL.1
}

/// A thread's totals.
#[derive(Clone, Copy)]
pub(crate) struct Turns {
    pub at: Instant,
    pub cpu: Duration,
    pub lost: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Yielding {
    judged: Turns,
    is_yielding: bool,
}

impl Yielding {
    pub fn since(turns: Turns) -> Self {
        Self { judged: turns, is_yielding: false }
    }

    pub fn judge(&mut self, turns: Turns) -> bool {
        let lost = turns.lost.saturating_sub(self.judged.lost);
        let cpu = turns.cpu.saturating_sub(self.judged.cpu);
        if lost >= TURNS.into() || cpu >= TINY_TURN * TURNS {
            let is_yielding = cpu < TINY_TURN.mul_f64(lost as f64)
                && cpu * SMALL_PART < turns.at - self.judged.at;
            *self = Self { judged: turns, is_yielding };
        }
        self.is_yielding
    }
}

#[test]
fn only_tiny_turns_far_apart_are_yielding() {
    let mut total = Turns { at: Instant::now(), cpu: Duration::ZERO, lost: 0 };
    let mut thread = Yielding::since(total);
    for (lost, each_us, apart_us, is_yielding) in [
        (100, 700, 9000, false),
        (20, 10, 3000, false),
        (20, 10, 3000, true),
        (0, 0, 0, true),
        (1, 3000, 9000, false),
        (1000, 10, 15, false),
    ] {
        let [cpu, time] = [each_us, apart_us].map(|us| Duration::from_micros(lost * us));
        total = Turns { at: total.at + time, cpu: total.cpu + cpu, lost: total.lost + lost };
        assert_eq!(thread.judge(total), is_yielding, "{lost} turns of {each_us} µs");
    }
}

/// An honest lane has such turns too, beside a neighbour that keeps waking and others that compute.
#[test]
#[should_panic(expected = "it hides time")]
fn known_issue_so_is_spinning_between_yields() {
    let first = Turns { at: Instant::now(), cpu: Duration::ZERO, lost: 0 };
    let (at, cpu) = (first.at + Duration::from_secs(1), Duration::from_millis(43));
    assert!(Yielding::since(first).judge(Turns { at, cpu, lost: 270 }), "it hides time");
}
