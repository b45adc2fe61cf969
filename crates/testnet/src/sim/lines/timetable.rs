//! When an uplink or a core is busy. A view is worked out message by message, and not in the order of time, so
//! a message may have to fit in before others.

use std::ops::Range;

/// In order, and apart.
#[derive(Clone, Default)]
pub(super) struct Timetable(Vec<Range<u64>>);

impl Timetable {
    /// Takes the first gap from `at_us` on that is long enough. Returns when the message has left.
    pub fn book(&mut self, at_us: u64, length_us: u64) -> u64 {
        let (mut place, mut start_us) = (self.0.partition_point(|busy| busy.end < at_us), at_us);
        while let Some(busy) = self.0.get(place).filter(|it| it.start < start_us + length_us) {
            (place, start_us) = (place + 1, busy.end);
        }
        let end_us = start_us + length_us;
        match self.0[..place].last_mut().filter(|before| before.end == start_us) {
            Some(before) => before.end = end_us,
            None => self.0.insert(place, start_us..end_us),
        }
        end_us
    }

    /// Like [`Self::book`], for a job that can be interrupted, and so uses every gap.
    pub fn book_in_parts(&mut self, at_us: u64, length_us: u64) -> u64 {
        let first = self.0.partition_point(|busy| busy.end < at_us);
        let (mut merged, mut next) = (at_us..at_us + length_us, first);
        while let Some(busy) = self.0.get(next).filter(|busy| busy.start < merged.end) {
            merged = merged.start.min(busy.start)..merged.end + busy.end - busy.start.max(at_us);
            next += 1;
        }
        let end_us = merged.end;
        self.0.splice(first..next, [merged]);
        end_us
    }

    pub fn forget_before(&mut self, now_us: u64) {
        self.0.retain(|busy| busy.end >= now_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_waits_for_those_before_it_but_not_for_one_that_leaves_later() {
        let mut uplink = Timetable::default();
        let messages = [(100, 10), (0, 10), (5, 10), (0, 90), (0, 80)];
        let left_us = messages.map(|(at_us, length_us)| uplink.book(at_us, length_us));
        assert_eq!(left_us, [110, 10, 20, 200, 100]);
    }

    #[test]
    fn a_job_goes_on_in_the_gaps_between_others() {
        let mut core = Timetable::default();
        let jobs = [(10, 5), (30, 5), (100, 5), (0, 40), (20, 10), (55, 45)];
        let done_us = jobs.map(|(at_us, length_us)| core.book_in_parts(at_us, length_us));
        assert_eq!(done_us, [15, 35, 105, 50, 60, 110]);
    }
}
