//! The part of a core that a lane may use.

use std::{fmt, str::FromStr, time::Duration};

/// Like a container's quota: at 0.01 a lane burns 10 ms of CPU for each second of execution, and
/// is held for the whole second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CpuShare(f64);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a CPU share is a number from 0.001 to 1, not `{0}`")]
pub struct ShareError(String);

impl CpuShare {
    pub const FULL: Self = Self(1.0);

    /// Below a thousandth, a block is too little CPU to time.
    pub fn new(share: f64) -> Result<Self, ShareError> {
        let usable = (0.001..=1.0).contains(&share);
        usable.then_some(Self(share)).ok_or_else(|| ShareError(share.to_string()))
    }

    pub fn get(self) -> f64 {
        self.0
    }

    /// Whether a lane can sample its speed. At a low share that would take far more CPU than its blocks.
    pub fn affords_samples(self) -> bool {
        self.0 >= 0.1
    }

    /// The executor's calls whose time is a probe.
    pub fn probe_calls(self) -> usize {
        if self.affords_samples() { crate::CHUNKS } else { 3 }
    }

    /// The CPU that this much execution burns.
    pub fn cpu_time(self, lane_time: Duration) -> Duration {
        lane_time.mul_f64(self.0)
    }

    /// The execution that this much CPU stands for.
    pub fn lane_time(self, cpu_time: Duration) -> Duration {
        cpu_time.div_f64(self.0)
    }
}

impl FromStr for CpuShare {
    type Err = ShareError;

    fn from_str(text: &str) -> Result<Self, ShareError> {
        Self::new(text.trim().parse().map_err(|_| ShareError(text.to_owned()))?)
    }
}

impl fmt::Display for CpuShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_usable_shares_parse() {
        assert_eq!(" 0.01\r\n".parse(), Ok(CpuShare(0.01)));
        for text in ["0", "1.5", "-1", "NaN", "half"] {
            assert_eq!(text.parse::<CpuShare>(), Err(ShareError(text.to_owned())));
        }
    }
}
