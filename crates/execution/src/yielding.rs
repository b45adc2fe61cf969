//! Tells a thread that waits by yielding its core from one that is starved of it.
//!
//! To the kernel both are runnable, and lose the core against their will. But a starved thread
//! computes for a millisecond or so each time that it gets one.

use std::time::Duration;

const TURNS: u64 = 32;
/// A thread that loses its core so many times within this much CPU time is giving it away.
const THEIR_CPU: Duration = Duration::from_millis(3);

/// A thread's totals.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turns {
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
        if lost >= TURNS || cpu >= THEIR_CPU {
            let is_yielding = cpu < THEIR_CPU.mul_f64(lost as f64 / TURNS as f64);
            *self = Self { judged: turns, is_yielding };
        }
        self.is_yielding
    }
}

#[test]
fn only_a_run_of_tiny_turns_is_yielding() {
    let (mut total, mut thread) = (Turns::default(), Yielding::since(Turns::default()));
    let after = |(lost, each_us): (u64, u64)| {
        let cpu = total.cpu + Duration::from_micros(lost * each_us);
        total = Turns { cpu, lost: total.lost + lost };
        thread.judge(total)
    };
    let turns = [(100, 700), (20, 10), (20, 10), (0, 0), (1, 3000), (1000, 10)];
    assert_eq!(turns.map(after), [false, false, true, true, false, true]);
}
