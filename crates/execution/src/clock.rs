//! The clocks that work is timed by.

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// Half of a probe's chunk, the shortest thing that is timed.
const COARSEST_TICK: Duration = Duration::from_micros(25);
/// The shortest of so many steps is the tick. An interrupt can lengthen any one, and the process's other
/// threads lengthen many in a row while they are busy.
const STEPS: usize = 256;
/// Seconds of reading, after which a clock is taken to stand still.
const MOST_READINGS: usize = 5_000_000;

/// The CPU clocks stand still while their owner is paused or waits for a core.
#[derive(Clone, Copy, Debug)]
pub enum Clock {
    Thread,
    /// For a process that does nothing else. It also counts the threads that an executor starts.
    Process,
    /// For a producer, who has no stake to lose by a wrong reading.
    Wall,
    /// For a machine that runs in virtual time.
    Virtual(fn() -> Duration),
}

impl Clock {
    pub fn now(self) -> Duration {
        let id = match self {
            Self::Thread => ClockId::ThreadCPUTime,
            Self::Process => ClockId::ProcessCPUTime,
            Self::Wall => ClockId::Monotonic,
            Self::Virtual(now) => return now(),
        };
        clock_gettime(id).try_into().expect("these clocks are not negative")
    }
}

pub fn thread_cpu_time() -> Duration {
    Clock::Thread.now()
}

/// The CPU clock is too coarse to time a block by, as in sandboxes that count scheduler ticks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this machine's CPU clock {}, and timing blocks needs steps of {COARSEST_TICK:?} or less: \
     run outside any sandbox that emulates the clock, such as gVisor",
    .tick.map_or("stands still".into(), |tick| format!("moves in steps of {tick:?}"))
)]
pub struct CoarseClock {
    tick: Option<Duration>,
}

pub fn check_cpu_clocks() -> Result<(), CoarseClock> {
    [Clock::Thread, Clock::Process].into_iter().try_for_each(|clock| check(|| clock.now()))
}

fn check(mut read: impl FnMut() -> Duration) -> Result<(), CoarseClock> {
    let mut last = read();
    let steps = (0..MOST_READINGS).map(|_| {
        let before = std::mem::replace(&mut last, read());
        last.saturating_sub(before)
    });
    match steps.filter(|step| !step.is_zero()).take(STEPS).min() {
        Some(tick) if tick <= COARSEST_TICK => Ok(()),
        tick => Err(CoarseClock { tick }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading takes a microsecond, and every third is interrupted for a millisecond.
    fn ticking(tick_us: u64) -> impl FnMut() -> Duration {
        let mut readings = 0;
        move || {
            readings += 1;
            Duration::from_micros((readings + readings / 3 * 1000) / tick_us * tick_us)
        }
    }

    #[test]
    fn a_fine_clock_passes_although_other_threads_are_busy_at_first() {
        let mut readings = 0;
        let read = || {
            readings += 1;
            Duration::from_micros(readings + readings.min(100) * 100)
        };
        assert_eq!(check(read), Ok(()));
    }

    #[test]
    fn a_clock_that_counts_scheduler_ticks_is_named_with_its_tick() {
        assert_eq!(check(ticking(1)), Ok(()));
        let said = check(ticking(10_000)).unwrap_err().to_string();
        assert!(said.contains("CPU clock moves in steps of 10ms"), "{said}");
        let said = check(|| Duration::ZERO).unwrap_err().to_string();
        assert!(said.contains("CPU clock stands still"), "{said}");
    }
}
