//! How long to pause before trying again.

use std::time::Duration;

/// A pause between two bounds. It grows by tries, or its user works it out from what it has measured.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    pub first: Duration,
    pub longest: Duration,
    percent: u32,
    every: u32,
}

impl Retry {
    pub const fn between(first: Duration, longest: Duration) -> Self {
        Self { first, longest, percent: 100, every: u32::MAX }
    }

    /// After `every` so many tries, the pause becomes `percent` of what it was.
    pub const fn growing(self, percent: u32, every: u32) -> Self {
        Self { percent, every, ..self }
    }

    pub fn after(self, tries: u32) -> Duration {
        let (mut pause, mut steps) = (self.first, tries / self.every);
        while steps > 0 && pause < self.longest {
            (pause, steps) = (pause * self.percent / 100, steps - 1);
        }
        self.bound(pause)
    }

    pub fn bound(self, wanted: Duration) -> Duration {
        wanted.clamp(self.first, self.longest)
    }
}

#[test]
fn a_pause_grows_in_steps_up_to_its_bound() {
    let retry = Retry::between(Duration::from_secs(1), Duration::from_secs(5)).growing(200, 3);
    let pauses = [0, 2, 3, 6, 9, u32::MAX].map(|tries| retry.after(tries).as_secs());
    assert_eq!(pauses, [1, 1, 2, 4, 5, 5]);
}
