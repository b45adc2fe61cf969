//! The statistics in a summary.

use crate::{
    audit::is_lie,
    records::{EstimateWindow, Flow, Peaks, Records},
};
use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A median of fewer reports says more about chance than about ratios.
const FEWEST_REPORTS: usize = 10;

pub fn round(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

/// The nearest-rank percentiles, or `None` if there are no values.
fn percentiles<const N: usize>(
    values: impl Iterator<Item = f64>,
    percents: [usize; N],
) -> Option<[f64; N]> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let at = |percent: usize| round(values[(values.len() * percent).div_ceil(100) - 1]);
    (!values.is_empty()).then(|| percents.map(at))
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Waits {
    pub fn of(seconds: impl Iterator<Item = f64>) -> Option<Self> {
        percentiles(seconds, [50, 99, 100]).map(|[p50, p99, max]| Self { p50, p99, max })
    }
}

/// One figure across the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub median: f64,
    pub busiest: f64,
}

impl Spread {
    pub fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        percentiles(values, [50, 100]).map(|[median, busiest]| Self { median, busiest })
    }
}

/// The highest rate over one second, in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ByRole {
    pub leader: f64,
    pub relay: f64,
    pub voter: f64,
}

impl ByRole {
    pub fn of(peaks: Peaks, way: fn(Flow) -> u64) -> Self {
        let mbit = |flow| round(way(flow) as f64 * 8.0 / 1e6);
        Self { leader: mbit(peaks.leader), relay: mbit(peaks.relay), voter: mbit(peaks.voter) }
    }

    pub fn most(self) -> f64 {
        self.leader.max(self.relay)
    }
}

/// How near a report in a dispute came to a slashing bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Headroom {
    /// By how much its estimate could have moved and not been slashed. Below 1 it was.
    pub factor: f64,
    pub validator: ValidatorId,
    pub shard: u16,
    pub slot: u32,
}

pub fn closest_honest_report(records: &Records) -> Option<Headroom> {
    let (plan, mut headrooms) = (&records.plan, Vec::new());
    for (block, verdict) in records.planned_verdicts() {
        let rules = &records.rules_at(verdict.logged_us);
        let Some(bounds) = lattice_rules::judge(rules, &verdict.reports).bounds else {
            continue;
        };
        for report in verdict.reports.iter().filter(|report| !is_lie(plan, block, report)) {
            let span = lattice_rules::Claim::from(report).span(rules);
            headrooms.extend(bounds.headroom(span).map(|(_, factor)| Headroom {
                factor: round(factor),
                validator: report.validator,
                shard: block.shard,
                slot: block.slot,
            }));
        }
    }
    headrooms.into_iter().min_by(|a, b| a.factor.total_cmp(&b.factor))
}

fn telling(windows: &[EstimateWindow]) -> impl Iterator<Item = &EstimateWindow> {
    windows.iter().filter(|window| window.reports >= FEWEST_REPORTS)
}

pub fn seconds_estimated(windows: &[EstimateWindow], duration_s: f64) -> f64 {
    let spans: Vec<_> = telling(windows).map(EstimateWindow::span_s).collect();
    round(seconds_covered(&spans, &(0.0..duration_s)))
}

pub fn estimate_shift(windows: &[EstimateWindow]) -> Option<f64> {
    farthest_from(telling(windows).next()?.median.into(), windows)
}

/// A block's work is its time on the true median machine, so a true estimate ÷ work is 1.
pub fn estimate_bias(windows: &[EstimateWindow]) -> Option<f64> {
    farthest_from(1.0, windows)
}

fn farthest_from(base: f64, windows: &[EstimateWindow]) -> Option<f64> {
    let medians = telling(windows).map(|window| f64::from(window.median));
    medians.map(|median| round((median / base).max(base / median))).reduce(f64::max)
}

/// The seconds of `within` that lie in any of `spans`, which are sorted by their starts.
pub fn seconds_covered(spans: &[Range<f64>], within: &Range<f64>) -> f64 {
    let (mut reached, mut covered) = (within.start, 0.0);
    for span in spans {
        let (start, end) = (span.start.max(reached), span.end.min(within.end));
        if end > start {
            (reached, covered) = (end, covered + end - start);
        }
    }
    covered
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_99th_percentile_of_few_waits_is_the_longest() {
        let waits = |count: u32| Waits::of((1..=count).map(f64::from));
        assert_eq!(waits(0), None);
        assert_eq!(waits(20), Some(Waits { p50: 10.0, p99: 20.0, max: 20.0 }));
        assert_eq!(waits(200), Some(Waits { p50: 100.0, p99: 198.0, max: 200.0 }));
    }

    #[test]
    fn the_shift_is_the_largest_factor_either_way() {
        let window = |(reports, median)| EstimateWindow { from_s: 0, reports, median };
        let windows = [(99, 1.0), (99, 1.2), (99, 0.5), (1, 9.0)].map(window);
        assert_eq!(estimate_shift(&windows), Some(2.0));
        let biased = [(99, 0.625), (99, 0.625)].map(window);
        assert_eq!((estimate_shift(&biased), estimate_bias(&biased)), (Some(1.0), Some(1.6)));
    }

    #[test]
    fn the_shift_covers_no_window_that_is_missing_or_thin() {
        let window = |(from_s, reports)| EstimateWindow { from_s, reports, median: 1.0 };
        let windows = [(0, 99), (30, 1), (90, 99)].map(window);
        assert_eq!(seconds_estimated(&windows, 100.0), 40.0);
    }

    #[test]
    fn overlapping_spans_count_once() {
        assert_eq!(seconds_covered(&[0.0..20.0, 10.0..30.0, 50.0..90.0], &(5.0..60.0)), 35.0);
    }
}
