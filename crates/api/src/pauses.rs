//! How long log time stood still in each outage, by this node's clock, so that people can be told
//! real durations. No other node need agree.

use serde::{Deserialize, Serialize};

/// Heights reach a node this much sooner or later without any outage.
const JITTER_US: i64 = 2_000_000;
const KEPT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses {
    /// The wall clock less log time, when heights come promptly.
    offset_us: Option<i64>,
    /// The log time of the height that ended each, and its length. Oldest first.
    known: Vec<(u64, i64)>,
    /// The longest step since a height was last timed, and where it ended. An outage leaves a long one.
    #[serde(skip)]
    longest_step: (u64, u64),
}

impl Pauses {
    /// Takes a final height's step of log time. `wall_us` is `None` while the node catches up, when
    /// it sees heights late. Returns whether there is something new to store.
    pub fn note(&mut self, (from_us, to_us): (u64, u64), wall_us: Option<u64>) -> bool {
        self.longest_step = self.longest_step.max((to_us.saturating_sub(from_us), to_us));
        let Some(seen_us) = wall_us.map(|wall_us| wall_us as i64 - to_us as i64) else {
            return false;
        };
        let (_, ended_us) = std::mem::take(&mut self.longest_step);
        match (self.offset_us.map(|offset_us| seen_us - offset_us), self.known.last_mut()) {
            (Some(lag_us), _) if lag_us.abs() < JITTER_US => return false,
            (Some(lag_us @ 0..), _) => self.known.push((ended_us, lag_us)),
            // This node was late itself, so the last pause was shorter than it seemed.
            (Some(lag_us), Some((_, length_us))) => *length_us += lag_us,
            _ => {}
        }
        self.known.retain(|&(_, length_us)| length_us >= JITTER_US);
        self.known.drain(..self.known.len().saturating_sub(KEPT));
        self.offset_us = Some(seen_us);
        true
    }

    /// The real time between two log times.
    pub fn between(&self, from_us: u64, to_us: u64) -> u64 {
        let within = self.known.iter().filter(|&&(at_us, _)| from_us < at_us && at_us <= to_us);
        to_us.saturating_sub(from_us) + within.map(|&(_, length_us)| length_us as u64).sum::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    /// Each height's log time and the wall clock when it was seen, in seconds.
    fn after(heights: &[(u64, Option<u64>)]) -> Pauses {
        let (mut pauses, mut last) = (Pauses::default(), 0);
        for &(log_s, wall_s) in heights {
            pauses.note((last * SECOND, log_s * SECOND), wall_s.map(|wall_s| wall_s * SECOND));
            last = log_s;
        }
        pauses
    }

    #[test]
    fn an_outage_counts_for_the_spans_that_hold_it_even_if_the_node_slept_through_its_end() {
        let prompt = [(1, Some(101)), (4, Some(184)), (5, Some(185))];
        let late = [(1, Some(101)), (4, None), (5, Some(200)), (6, Some(200)), (7, Some(187))];
        for pauses in [after(&prompt), after(&late)] {
            let spans = [(0, 1), (1, 5), (4, 5)];
            assert_eq!(
                spans.map(|(a, b)| pauses.between(a * SECOND, b * SECOND) / SECOND),
                [1, 84, 1]
            );
        }
    }

    #[test]
    fn a_node_that_was_only_late_itself_makes_up_no_pause_and_forgets_none() {
        let outage = [(1, Some(101)), (4, Some(184))];
        let slept = [(5, Some(245)), (6, Some(245)), (7, Some(187))];
        assert_eq!(after(&[&outage[..], &slept].concat()).between(0, 7 * SECOND), 87 * SECOND);
    }
}
