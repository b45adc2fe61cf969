//! How many blocks a validator executes at once, and the statement by which it says so.

use crate::{Statement, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct LaneCount(u8);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a validator has 1 to {most} lanes, one for each spare core, not `{0}`", most = LaneCount::MAX)]
pub struct LaneCountError(String);

impl LaneCount {
    pub const ONE: Self = Self(1);
    pub const MAX: Self = Self(64);

    pub fn get(self) -> usize {
        self.0.into()
    }
}

impl Default for LaneCount {
    fn default() -> Self {
        Self::ONE
    }
}

impl TryFrom<u64> for LaneCount {
    type Error = LaneCountError;

    fn try_from(count: u64) -> Result<Self, LaneCountError> {
        let usable = (1..=Self::MAX.into()).contains(&count);
        usable.then_some(Self(count as u8)).ok_or_else(|| LaneCountError(count.to_string()))
    }
}

impl From<LaneCount> for u64 {
    fn from(count: LaneCount) -> Self {
        count.0.into()
    }
}

impl FromStr for LaneCount {
    type Err = LaneCountError;

    fn from_str(text: &str) -> Result<Self, LaneCountError> {
        text.trim().parse::<u64>().map_err(|_| LaneCountError(text.to_owned()))?.try_into()
    }
}

impl fmt::Display for LaneCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A validator says how many lanes it has. One that never does has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lanes {
    pub validator: ValidatorId,
    /// The log time that the validator had seen, so that an old count cannot be replayed.
    pub seen_us: u64,
    pub count: LaneCount,
}

impl Statement for Lanes {
    const NAMESPACE: &'static [u8] = b"lattice-lanes";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.seen_us.to_be_bytes(), &[self.count.0]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_1_to_64_lanes_parse() {
        assert_eq!((" 1\n".parse(), "64".parse()), (Ok(LaneCount::ONE), Ok(LaneCount::MAX)));
        for text in ["0", "65", "257", "-1", "2.5", "four", ""] {
            assert_eq!(text.parse::<LaneCount>(), Err(LaneCountError(text.to_owned())));
        }
    }
}
