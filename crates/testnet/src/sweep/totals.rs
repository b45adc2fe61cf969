//! The figures of one or more runs: counts are summed, and the rest are the worst run's.

use crate::{
    audit::Promise,
    summary::{ByRole, Summary},
};
use serde::Serialize;
use std::{collections::BTreeMap, fmt, ops::Add};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(untagged)]
enum Figure {
    Sum(u64),
    Most(Option<f64>),
    Least(Option<f64>),
}

impl Add for Figure {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        match (self, other) {
            (Self::Sum(a), Self::Sum(b)) => Self::Sum(a + b),
            (Self::Most(a), Self::Most(b)) => Self::Most(a.into_iter().chain(b).reduce(f64::max)),
            (Self::Least(a), Self::Least(b)) => {
                Self::Least(a.into_iter().chain(b).reduce(f64::min))
            }
            _ => unreachable!("every run lists the same figures"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Totals {
    pub seeds: u64,
    /// On how many seeds each promise broke, if on any.
    pub broken: BTreeMap<Promise, u64>,
    #[serde(flatten, serialize_with = "as_map")]
    figures: Vec<(&'static str, Figure)>,
}

fn as_map<S: serde::Serializer>(figures: &[(&str, Figure)], to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(figures.iter().copied())
}

impl From<&Summary> for Totals {
    fn from(run: &Summary) -> Self {
        use Figure::{Least, Most, Sum};
        let (whole, count) = (&run.whole, |count: usize| Sum(count as u64));
        let others = run.without_floods();
        let figures = vec![
            ("blocks", count(whole.blocks)),
            ("disputes", count(whole.disputes)),
            ("wrong_verdicts", count(run.wrong_verdicts)),
            ("good_rejected", count(whole.good_rejected)),
            ("forced", count(run.good_rejected_forced)),
            ("past_budget", count(run.good_rejected_past_budget)),
            ("bad_blocks", count(whole.bad_blocks)),
            ("bad_accepted", count(whole.bad_accepted)),
            ("bad_punished", count(whole.bad_punished)),
            ("bad_unbacked", count(whole.bad_unbacked)),
            ("bad_escaped", count(whole.bad_blocks - whole.bad_punished - whole.bad_unbacked)),
            ("false_objections", count(run.false_objections)),
            ("objections_unslashed", count(run.false_objections - run.false_objections_slashed)),
            ("honest_objections", count(run.honest_objections)),
            ("slashes", count(run.slashes)),
            ("slashes_without_stake", count(run.slashes_without_stake)),
            ("honest_slashed", count(run.honest_slashed)),
            ("honest_benched", count(run.honest_benched.unwrap_or(0))),
            ("closest_honest_report", Least(run.closest_honest_report.map(|near| near.factor))),
            ("longest_wait_s", Most(run.longest_wait_s)),
            ("after_heal_s", Most(run.longest_wait_after_heal_s)),
            ("disputed_p99_s", Most(whole.disputed_wait_s.map(|waits| waits.p99))),
            ("dispute_p99_s", Most(whole.dispute_wait_s.map(|waits| waits.p99))),
            ("undisputed_p50_s", Most(whole.undisputed_wait_s.map(|waits| waits.p50))),
            ("undisputed_p99_s", Most(whole.undisputed_wait_s.map(|waits| waits.p99))),
            ("estimate_shift", Most(run.estimate_shift)),
            ("estimate_bias", Most(run.estimate_bias)),
            ("check_percent", Most(Some(run.check_percent))),
            ("entries_per_block", Most(run.entries_per_block)),
            ("executions_per_block", Most(run.executions_per_block)),
            ("executions", Sum(run.executions)),
            ("repeated", Sum(run.executions_repeated)),
            ("withheld", Sum(run.executions_withheld)),
            ("others_disputed_p99_s", Most(others.disputed_wait_s.map(|waits| waits.p99))),
            ("others_undisputed_p99_s", Most(others.undisputed_wait_s.map(|waits| waits.p99))),
            ("offered_per_s", Most(Some(whole.offered_per_s))),
            ("delivered_per_s", Least(Some(whole.delivered_per_s))),
            ("height_s", Most(run.height_s)),
            ("peak_sent_mbit", Most(run.peak_sent_mbit.map(ByRole::most))),
            ("peak_received_mbit", Most(run.peak_received_mbit.map(ByRole::most))),
        ];
        let broken = run.promises.broken().into_iter().map(|promise| (promise, 1)).collect();
        Self { seeds: 1, broken, figures }
    }
}

impl Totals {
    /// P5 excuses a wait for more work than the lanes can carry, and a search for the highest load must not.
    pub fn is_sustained(&self) -> bool {
        let is_late = |(key, figure): &(&str, Figure)| {
            *key == "longest_wait_s" && matches!(figure, Figure::Most(Some(wait)) if *wait > 60.0)
        };
        self.broken.is_empty() && !self.figures.iter().any(is_late)
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        if self.seeds == 0 {
            return other;
        }
        self.seeds += other.seeds;
        for (promise, seeds) in other.broken {
            *self.broken.entry(promise).or_default() += seeds;
        }
        for ((_, own), (_, figure)) in self.figures.iter_mut().zip(other.figures) {
            *own = *own + figure;
        }
        self
    }
}

/// `key=value` pairs on one line, with `-` for a figure that no run has.
impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let broken: Vec<_> =
            self.broken.iter().map(|(p, seeds)| format!("{p:?}:{seeds}")).collect();
        write!(f, "broken={}", if broken.is_empty() { "-".into() } else { broken.join(",") })?;
        self.figures.iter().try_for_each(|(key, figure)| match figure {
            Figure::Sum(count) => write!(f, " {key}={count}"),
            Figure::Most(Some(value)) | Figure::Least(Some(value)) => write!(f, " {key}={value}"),
            Figure::Most(None) | Figure::Least(None) => write!(f, " {key}=-"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        plan::Plan,
        scenario::BuiltIn,
        sim::{Timing, simulate},
    };

    #[test]
    fn a_total_sums_counts_and_keeps_the_worst_of_the_rest() {
        let plan = Plan::new(BuiltIn::find("small").unwrap().scenario());
        let first = Summary::of(&simulate(plan, Timing::default()));
        let mut second = Summary { longest_wait_s: Some(61.0), ..first.clone() };
        second.closest_honest_report.as_mut().unwrap().factor = 0.9;
        second.promises.0[4].held = false;
        let total = [&first, &second, &second]
            .map(Totals::from)
            .into_iter()
            .fold(Totals::default(), Add::add);
        let line = total.to_string();
        for pair in [
            "broken=P5:2",
            "bad_punished=6",
            "longest_wait_s=61",
            "closest_honest_report=0.9",
            "after_heal_s=-",
        ] {
            assert!(line.split(' ').any(|word| word == pair), "{pair} in {line}");
        }
    }
}
