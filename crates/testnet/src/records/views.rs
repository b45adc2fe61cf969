//! Where the time between two heights goes.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What happens in a view. A few voters note the steps from `Heard` to `Voted`, and the leader the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Building,
    Proposed,
    /// The proposal has come, or its first piece.
    Heard,
    /// It is whole, and the voter's loop has come to it.
    Checking,
    Voted,
    Notarized,
    Finalized,
}

/// The scenario's milliseconds at which each step of each view was noted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Views(BTreeMap<u64, BTreeMap<Step, Vec<u64>>>);

/// Means in milliseconds. The first five add up to the time of a height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeightTimes {
    /// From a notarization to the next view's proposal.
    pub pause_ms: f64,
    /// The same where views between them have failed.
    pub failed_ms: f64,
    /// From there until the median voter hears of the proposal.
    pub travel_ms: f64,
    /// From there until it has all pieces, has checked and synced them, and votes.
    pub vote_ms: f64,
    /// From there until the leader has a quorum.
    pub quorum_ms: f64,
    /// From there to the finalization, while the next view goes on.
    pub finality_ms: f64,
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value));
    (sum / f64::max(count, 1.0)).round()
}

impl Views {
    pub fn note(&mut self, view: u64, step: Step, at_ms: u64) {
        self.0.entry(view).or_default().entry(step).or_default().push(at_ms);
    }

    pub fn add(&mut self, other: Self) {
        for (view, steps) in other.0 {
            for (step, times_ms) in steps {
                times_ms.into_iter().for_each(|at_ms| self.note(view, step, at_ms));
            }
        }
    }

    fn median_ms(&self, view: u64, step: Step) -> Option<f64> {
        let mut times_ms = self.0.get(&view)?.get(&step)?.clone();
        times_ms.sort_unstable();
        times_ms.get(times_ms.len().saturating_sub(1) / 2).map(|&at_ms| at_ms as f64)
    }

    /// `None` without two notarizations.
    pub fn times(&self) -> Option<HeightTimes> {
        let is_notarized = |view: &u64| self.0[view].contains_key(&Step::Notarized);
        let notarized = Vec::from_iter(self.0.keys().copied().filter(is_notarized));
        let between = |from, to| {
            let of = |&view: &u64| Some(self.median_ms(view, to)? - self.median_ms(view, from)?);
            mean(notarized.iter().filter_map(of))
        };
        let gap = |has_failed: bool| {
            mean(notarized.windows(2).filter_map(|pair| {
                let gap_ms = self.median_ms(pair[1], Step::Proposed)?
                    - self.median_ms(pair[0], Step::Notarized)?;
                Some(if (pair[1] > pair[0] + 1) == has_failed { gap_ms } else { 0.0 })
            }))
        };
        (notarized.len() > 1).then(|| HeightTimes {
            pause_ms: gap(false),
            failed_ms: gap(true),
            travel_ms: between(Step::Proposed, Step::Heard),
            vote_ms: between(Step::Heard, Step::Voted),
            quorum_ms: between(Step::Voted, Step::Notarized),
            finality_ms: between(Step::Notarized, Step::Finalized),
        })
    }
}

#[test]
fn the_parts_add_up_to_a_height_and_a_failed_view_counts_apart() {
    use Step::*;
    let (mut leaders, mut voters) = (Views::default(), Views::default());
    for (view, at_ms) in [(1, 0), (2, 400), (5, 2700)] {
        for (step, after_ms) in [(Proposed, 0), (Notarized, 300), (Finalized, 450)] {
            leaders.note(view, step, at_ms + after_ms);
        }
        for distance_ms in [10, 100, 900] {
            voters.note(view, Heard, at_ms + distance_ms);
            voters.note(view, Voted, at_ms + distance_ms + 80);
        }
    }
    leaders.note(3, Proposed, 800);
    leaders.add(voters);
    let HeightTimes { pause_ms, failed_ms, travel_ms, vote_ms, quorum_ms, finality_ms } =
        leaders.times().unwrap();
    let parts = [pause_ms, failed_ms, travel_ms, vote_ms, quorum_ms];
    assert_eq!((parts, finality_ms), ([50.0, 1000.0, 100.0, 80.0, 120.0], 150.0));
    assert_eq!(parts.iter().sum::<f64>(), 2700.0 / 2.0);
}
