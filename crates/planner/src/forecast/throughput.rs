//! How many answers the log is seen to carry in a height that is not too slow (W10).
//!
//! A height takes longer the more it holds, whether the validators lack CPU or bandwidth. One that takes
//! too long is abandoned with all the work on it, and each block that is open costs every validator time
//! at every height. So a network that takes in more than it carries then carries less.

use crate::settings::Settings;
use lattice_protocol::Rules;

/// Two such heights fit a term. Where even light ones take most of it, up to twice as long is not too slow.
const EASY_HEIGHT_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Throughput {
    /// A moving average, as the forecast's `step_us` is.
    answers: u64,
    /// What heights take that hold little. On slow links a height is slow whatever it holds.
    light_us: u64,
    /// `None` until a full height has been too slow.
    carried: Option<u64>,
}

impl Throughput {
    /// After a height with so many `answers`, which took `last_step_us`. Heights average `step_us`.
    pub fn follow(
        &mut self,
        settings: &Settings,
        rules: &Rules,
        answers: usize,
        (last_step_us, step_us): (u64, u64),
    ) {
        let least = settings.least_entry_limit(rules) as u64;
        self.answers = (2 * self.answers + answers as u64) / 3;
        let is_light = self.answers <= least;
        if is_light || self.carried == Some(least) || step_us < self.light_us {
            self.light_us = step_us;
        }
        let easy_us = (self.light_us * 3 / 2).clamp(EASY_HEIGHT_US, 2 * EASY_HEIGHT_US);
        let seen = (self.answers * easy_us / step_us.max(settings.least_pace_us)).max(least);
        // A quick height shows only that the log can carry at least so much. A slow one may be a leader's fault.
        if last_step_us > easy_us && !is_light {
            let most = seen * 3 / 2;
            self.carried = Some(self.carried.map_or(most, |it| most.min(it * 3 / 4)));
        }
        self.carried = self.carried.map(|carried| carried.max(seen));
    }

    pub fn carried(self) -> Option<u64> {
        self.carried
    }
}
