//! When each machine of a run was there. A validator that is silent on a machine that is there has
//! hung or starved by itself, and that must not excuse the delay that it causes.

use crate::records::Silence;
use std::{collections::BTreeMap, ops::Range};

/// A supervisor asks for the notice every second, and gives up on a request after another.
const LONGEST_PAUSE_S: f64 = 4.0;

/// For each host, the spans of the scenario's time in which its supervisor was heard.
#[derive(Clone, Default)]
pub struct Attendance(BTreeMap<usize, Vec<Range<f64>>>);

impl Attendance {
    pub fn hear(&mut self, host: usize, span: Range<f64>) {
        let spans = self.0.entry(host).or_default();
        match spans.last_mut().filter(|last| span.start <= last.end + LONGEST_PAUSE_S) {
            Some(last) => last.end = span.end,
            None => spans.push(span),
        }
    }

    /// The parts of a silence in which this host was away. `now_s` is later than all that was heard.
    pub fn excused(&self, host: usize, silence: Silence, now_s: f64) -> Vec<Silence> {
        let present = self.0.get(&host).map_or(&[][..], Vec::as_slice);
        let starts = [f64::MIN].into_iter().chain(present.iter().map(|span| span.end));
        let ends = present.iter().map(|span| span.start).chain([now_s]);
        let away = starts.zip(ends).filter(|(from_s, until_s)| until_s - from_s > LONGEST_PAUSE_S);
        let clip = |(from_s, until_s): (f64, f64)| Silence {
            from_s: from_s.max(silence.from_s),
            until_s: until_s.min(silence.until_s),
            ..silence
        };
        away.map(clip).filter(|part| part.from_s <= part.until_s).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_that_is_away_excuses_its_validators_silence() {
        let mut attendance = Attendance::default();
        for at_s in (0..=20).chain(40..=60).map(f64::from) {
            attendance.hear(1, at_s..at_s);
        }
        let excused = |from_s, until_s, now_s| {
            let parts = attendance.excused(1, Silence { validator: 7, from_s, until_s }, now_s);
            parts.iter().map(|part| (part.from_s, part.until_s)).collect::<Vec<_>>()
        };
        assert_eq!(excused(5.0, 15.0, 61.0), []);
        assert_eq!(excused(10.0, 61.0, 61.0), [(20.0, 40.0)]);
        assert_eq!(excused(70.0, 70.0, 90.0), [(70.0, 70.0)]);
    }
}
