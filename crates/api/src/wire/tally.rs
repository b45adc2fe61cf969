//! What the validators made of a block, so that its producer can tell a wrong result from a slow run.

use lattice_ledger::near_limit_us;
use lattice_protocol::{
    Finding, Reading, Rules,
    exact::{self, Exact},
};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// Each validator counts once, by its first reading or report, or else by its pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tally {
    /// They found it valid within `back_limit`.
    pub quick: usize,
    /// They found it valid, but it took longer.
    pub slow: usize,
    /// They stopped before its end.
    pub unfinished: usize,
    /// They found it invalid, as when its result is wrong.
    pub invalid: usize,
    /// They could not run it.
    pub unable: usize,
    /// They wait or waited for its data.
    pub no_data: usize,
    /// They have its bytes, and wait or waited for trouble with their executors to end.
    #[serde(default)]
    pub stuck: usize,
    /// Of the estimates that were logged, or null without any. An unfinished run counts as far as it
    /// had got. Of two in the middle, it is the longer.
    #[serde(with = "exact")]
    #[schema(value_type = Option<Exact>)]
    pub median_estimate_us: Option<u64>,
}

impl Tally {
    /// So many have only said in `passes` that their runs have gone past the near limit. Without them, one
    /// liar's vouch would be the median of an endless block.
    pub(crate) fn of(
        rules: &Rules,
        readings: impl Iterator<Item = Reading>,
        passes: usize,
    ) -> Self {
        let mut tally = Self { unfinished: passes, ..Self::default() };
        let mut estimates_us = vec![near_limit_us(rules); passes];
        for reading in readings {
            estimates_us.push(reading.estimate_us());
            *match reading.finding {
                Finding::Valid if reading.estimate_us() <= rules.back_limit_us => &mut tally.quick,
                Finding::Valid => &mut tally.slow,
                Finding::Unfinished | Finding::Timeout => &mut tally.unfinished,
                Finding::Invalid => &mut tally.invalid,
            } += 1;
        }
        estimates_us.sort_unstable();
        Self { median_estimate_us: estimates_us.get(estimates_us.len() / 2).copied(), ..tally }
    }
}

/// Like "1 valid and quick, 3 invalid; the median estimate is 0.300 s".
impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = [
            (self.quick, "valid and quick"),
            (self.slow, "valid but over back_limit"),
            (self.unfinished, "stopped before its end"),
            (self.invalid, "invalid"),
            (self.unable, "unable to run it"),
            (self.no_data, "without its data"),
            (self.stuck, "stuck"),
        ];
        let given = kinds.iter().filter(|(count, _)| *count > 0);
        let given = Vec::from_iter(given.map(|(count, kind)| format!("{count} {kind}")));
        f.write_str(if given.is_empty() { "none" } else { "" })?;
        f.write_str(&given.join(", "))?;
        let seconds = self.median_estimate_us.map(|us| us as f64 / 1e6);
        seconds.map_or(Ok(()), |seconds| write!(f, "; the median estimate is {seconds:.3} s"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_were_stopped_count_toward_the_median() {
        let vouch = Reading {
            finding: Finding::Valid,
            time_us: 200_000,
            ratio_ppm: 1_000_000,
            probe_ns: 1,
        };
        assert_eq!(
            Tally::of(&Rules::default(), [vouch].into_iter(), 3).to_string(),
            "1 valid and quick, 3 stopped before its end; the median estimate is 1.400 s"
        );
    }
}
