//! How long log time stood still in each outage, by this node's clock, so that people can be told
//! real durations. No other node need agree.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Heights reach a node this much sooner or later without any outage.
const JITTER_US: i64 = 2_000_000;
/// A node that wakes from a pause of its own has the heights that it missed within this time.
const SETTLING_US: u64 = 10_000_000;
const SHORTLY_US: u64 = 5_000_000;
/// A backlog that outlasts an outage by three times its length, or by this, is an overload.
const LONGEST_BACKLOG_US: u64 = 600_000_000;
const KEPT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses {
    /// The wall clock less log time, when heights come promptly.
    offset_us: Option<i64>,
    /// The log time of the height that ended each, and its length. Oldest first.
    known: Vec<(u64, i64)>,
    /// The spans of log time whose heights it saw only while catching up. Oldest first.
    unwatched: Vec<Range<u64>>,
    /// The length of the step that the last pause is blamed on, and the wall clock until which a
    /// longer one takes the blame. A node that wakes sees a height from before the outage first.
    #[serde(skip)]
    blamed: (u64, u64),
    /// The longest step since a height was last timed, and where it ended. An outage leaves a long one.
    #[serde(skip)]
    longest_step: (u64, u64),
}

impl Pauses {
    /// A zero stands in for `unwatched`, which releases up to 0.4.0 did not write.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0]].concat()).ok()
    }

    /// Takes a final height's step of log time. `wall_us` is `None` while the node catches up, when
    /// it sees heights late. Returns whether there is something new to store.
    pub fn note(&mut self, (from_us, to_us): (u64, u64), wall_us: Option<u64>) -> bool {
        self.longest_step = self.longest_step.max((to_us.saturating_sub(from_us), to_us));
        let Some(wall_us) = wall_us else {
            self.note_unwatched(from_us..to_us);
            return false;
        };
        if self.offset_us.is_none() {
            self.note_unwatched(0..to_us);
        }
        let (step_us, ended_us) = std::mem::take(&mut self.longest_step);
        self.shift_blame(step_us, ended_us, wall_us);
        let seen_us = wall_us as i64 - to_us as i64;
        match (self.offset_us.map(|offset_us| seen_us - offset_us), self.known.last_mut()) {
            (Some(lag_us), _) if lag_us.abs() < JITTER_US => {
                return self.unwatched.last().is_some_and(|span| span.end == from_us);
            }
            (Some(lag_us @ 0..), _) => {
                self.known.push((ended_us, lag_us));
                self.blamed = (step_us, wall_us + SETTLING_US);
            }
            // This node was late itself, so the last pause was shorter than it seemed.
            (Some(lag_us), Some((_, length_us))) => *length_us += lag_us,
            _ => {}
        }
        if self.known.pop_if(|(_, length_us)| *length_us < JITTER_US).is_some() {
            self.blamed = (0, 0);
        }
        self.known.drain(..self.known.len().saturating_sub(KEPT));
        self.offset_us = Some(seen_us);
        true
    }

    fn shift_blame(&mut self, step_us: u64, ended_us: u64, wall_us: u64) {
        let (blamed_us, until_us) = &mut self.blamed;
        if let Some((at_us, _)) = self.known.last_mut()
            && wall_us < *until_us
            && step_us > 2 * *blamed_us
        {
            (*at_us, *blamed_us) = (ended_us, step_us);
        }
    }

    fn note_unwatched(&mut self, span: Range<u64>) {
        match self.unwatched.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if span.start <= last.end => {
                *last = last.start.min(span.start)..last.end.max(span.end);
            }
            _ => self.unwatched.push(span),
        }
        self.unwatched.drain(..self.unwatched.len().saturating_sub(KEPT));
    }

    /// Whether it saw each height between two log times as that became final.
    pub fn has_watched(&self, from_us: u64, to_us: u64) -> bool {
        self.offset_us.is_some()
            && self.unwatched.iter().all(|span| span.end <= from_us || to_us <= span.start)
    }

    /// How long log time had stood still shortly before this time, if it had. A backlog takes a few
    /// heights to be logged.
    pub fn just_before(&self, time_us: u64) -> Option<u64> {
        let from_us = time_us.saturating_sub(SHORTLY_US);
        Some(self.between(from_us, time_us) - (time_us - from_us))
            .filter(|&length_us| length_us > 0)
    }

    /// The length of an outage whose blocks may still be waiting at this log time.
    pub fn behind_backlog(&self, now_us: u64) -> Option<u64> {
        let known = self.known.iter().map(|&(at_us, length_us)| (at_us, length_us as u64));
        let is_felt = |&(at_us, length_us): &(u64, u64)| {
            length_us >= SHORTLY_US && now_us < at_us + LONGEST_BACKLOG_US.min(3 * length_us)
        };
        known.filter(is_felt).map(|(_, length_us)| length_us).max()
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
    fn a_node_that_was_paused_does_not_blame_the_height_that_had_waited_in_its_socket() {
        let woken = [(2, Some(135)), (5, Some(135)), (6, Some(136))];
        let pauses = after(&[&[(1, Some(101))], &woken[..]].concat());
        let spans = [(1, 2), (2, 6)].map(|(a, b)| pauses.between(a * SECOND, b * SECOND) / SECOND);
        assert_eq!(spans, [1, 34]);
    }

    #[test]
    fn a_node_knows_after_a_restart_which_times_it_did_not_watch() {
        let pauses = after(&[(1, None), (2, Some(102)), (3, Some(103)), (5, None), (6, Some(106))]);
        let pauses = Pauses::decode(&postcard::to_stdvec(&pauses).unwrap()).unwrap();
        let spans = [(0, 1), (2, 3), (2, 4), (4, 6), (5, 6)];
        let watched = spans.map(|(a, b)| pauses.has_watched(a * SECOND, b * SECOND));
        assert_eq!(watched, [false, true, false, false, true]);
    }

    #[test]
    fn a_backlog_is_put_down_to_an_outage_only_for_a_while_and_never_to_a_hiccup() {
        let pauses = after(&[(1, Some(101)), (4, Some(134)), (200, Some(333))]);
        let outages = [4, 93, 94, 200].map(|now| pauses.behind_backlog(now * SECOND));
        assert_eq!(outages, [Some(30 * SECOND), Some(30 * SECOND), None, None]);
    }

    #[test]
    fn the_pauses_of_an_earlier_release_are_kept() {
        let stored = postcard::to_stdvec(&(Some(7_i64), vec![(4_u64, 80_i64)])).unwrap();
        assert_eq!(Pauses::decode(&stored).unwrap().between(0, 5), 85);
    }

    #[test]
    fn a_node_that_was_only_late_itself_makes_up_no_pause_and_forgets_none() {
        let outage = [(1, Some(101)), (4, Some(184))];
        let slept = [(5, Some(245)), (6, Some(245)), (7, Some(187))];
        assert_eq!(after(&[&outage[..], &slept].concat()).between(0, 7 * SECOND), 87 * SECOND);
    }
}
