//! The settings that a file or a command line may give.

use crate::time::Period;
use lattice_protocol::{Factor, Rules};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RulesTable {
    slash_factor: Option<Factor>,
    back_limit: Option<Period>,
    check_limit: Option<Period>,
    overrun: Option<Period>,
    depth: Option<Period>,
    floor: Option<Period>,
    window: Option<Period>,
    low_penalty_percent: Option<u8>,
    high_penalty_percent: Option<u8>,
}

impl RulesTable {
    pub fn amend(self, usual: Rules) -> Rules {
        let micros = |time: Option<Period>, usual| time.map_or(usual, |t| t.0.as_micros() as u64);
        self.rest().apply(Rules {
            back_limit_us: micros(self.back_limit, usual.back_limit_us),
            check_limit_us: micros(self.check_limit, usual.check_limit_us),
            overrun_us: micros(self.overrun, usual.overrun_us),
            ..usual
        })
    }

    /// `None` if it sets a limit that no [`Amendment`] can.
    pub fn amendment(&self) -> Option<Amendment> {
        self.back_limit.or(self.check_limit).or(self.overrun).is_none().then(|| self.rest())
    }

    fn rest(&self) -> Amendment {
        Amendment {
            slash_factor: self.slash_factor,
            depth: self.depth.map(|time| time.0),
            floor: self.floor.map(|time| time.0),
            window: self.window.map(|time| time.0),
            low_penalty_percent: self.low_penalty_percent,
            high_penalty_percent: self.high_penalty_percent,
        }
    }
}

/// A change within a scenario. Its blocks and lies are planned by `back_limit`, `check_limit` and `overrun`, so those stay.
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
