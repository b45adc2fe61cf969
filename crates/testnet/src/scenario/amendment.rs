//! What a `change-rules` event sets.

use super::{Kind, Scenario};
use lattice_protocol::{Factor, Rules};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Blocks and lies are planned by `back_limit`, `check_limit` and `overrun`, so those stay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub slash_factor: Option<Factor>,
    pub depth: Option<Duration>,
    pub floor: Option<Duration>,
    pub window: Option<Duration>,
    pub low_penalty_percent: Option<u8>,
    pub high_penalty_percent: Option<u8>,
}

impl Amendment {
    pub fn apply(self, rules: Rules) -> Rules {
        let micros = |time: Option<Duration>, was| time.map_or(was, |time| time.as_micros() as u64);
        Rules {
            slash_factor: self.slash_factor.unwrap_or(rules.slash_factor),
            depth_us: micros(self.depth, rules.depth_us),
            floor_us: micros(self.floor, rules.floor_us),
            window_us: micros(self.window, rules.window_us),
            low_penalty_percent: self.low_penalty_percent.unwrap_or(rules.low_penalty_percent),
            high_penalty_percent: self.high_penalty_percent.unwrap_or(rules.high_penalty_percent),
            ..rules
        }
    }
}

impl Scenario {
    /// The rules that have been asked for by this time. They come into force later.
    pub fn rules_at(&self, time: Duration) -> Rules {
        let due = self.events.iter().filter(|event| event.at <= time);
        let mut amendments: Vec<_> = due
            .filter_map(|event| match event.kind {
                Kind::ChangeRules(amendment) => Some((event.at, amendment)),
                _ => None,
            })
            .collect();
        amendments.sort_by_key(|(at, _)| *at);
        amendments.iter().fold(self.rules.clone(), |rules, (_, amendment)| amendment.apply(rules))
    }
}
