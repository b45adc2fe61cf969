//! What the last minute or so brought, for views that the ledger and the archive cannot give.

use crate::{
    limits::PAGE_REPORTS,
    margin::Margins,
    progress::Trace,
    wire::{CountedReading, CountedReport, ReportPage},
};
use lattice_ledger::Effects;
use lattice_protocol::{BlockReading, BlockRef, Evidence};
use std::collections::VecDeque;

/// Of reports and of readings, 512 KiB each: a minute of 40 shards, or 18 disputes among 900 validators.
const REPORTS: usize = 16_384;
/// Five minutes of 40 shards.
const TRACES: usize = 2048;

#[derive(Default)]
pub struct Recent {
    height: u64,
    /// Every report after this height is held.
    complete_after: u64,
    reports: VecDeque<CountedReport>,
    readings: VecDeque<CountedReading>,
    pub(crate) margins: Margins,
    traces: VecDeque<(BlockRef, Trace)>,
    /// Kept apart, since these are the ones that producers ask about, and good blocks soon push them out.
    traces_of_others: VecDeque<(BlockRef, Trace)>,
}

/// Returns what fell off the front to make room.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, bound: usize) -> Option<T> {
    let dropped = if queue.len() == bound { queue.pop_front() } else { None };
    queue.push_back(item);
    dropped
}

/// The height at which a page that starts after `after` is full.
fn filling<T>(items: &VecDeque<T>, height: fn(&T) -> u64, after: u64) -> Option<u64> {
    items.get(items.partition_point(|it| height(it) <= after) + PAGE_REPORTS - 1).map(height)
}

fn between<T: Copy>(items: &VecDeque<T>, height: fn(&T) -> u64, after: u64, last: u64) -> Vec<T> {
    let end_of = |end| items.partition_point(|it| height(it) <= end);
    items.range(end_of(after)..end_of(last)).copied().collect()
}

impl Recent {
    pub fn record(&mut self, height: u64, effects: &Effects) {
        if height > self.height + 1 {
            self.complete_after = height - 1;
        }
        self.height = height;
        for &(BlockRef { shard, slot, .. }, evidence) in &effects.counted {
            let Evidence { validator, role, finding, estimate_us, ratio_ppm, .. } = evidence;
            let report = CountedReport {
                height,
                shard,
                slot,
                validator,
                role,
                finding,
                estimate_us,
                ratio_ppm,
                guarded: evidence.reading().is_guarded(),
            };
            if let Some(dropped) = push_bounded(&mut self.reports, report, REPORTS) {
                self.complete_after = self.complete_after.max(dropped.height);
            }
        }
        for &BlockReading { validator, block, reading } in &effects.read {
            let counted = CountedReading {
                height,
                shard: block.shard,
                slot: block.slot,
                validator,
                finding: reading.finding,
                estimate_us: reading.estimate_us(),
                ratio_ppm: reading.ratio_ppm,
            };
            if let Some(dropped) = push_bounded(&mut self.readings, counted, REPORTS) {
                self.complete_after = self.complete_after.max(dropped.height);
            }
        }
    }

    pub(crate) fn keep_trace(&mut self, block: BlockRef, trace: Trace) {
        let is_ordinary = trace.is_of_an_ordinary_block();
        let traces = if is_ordinary { &mut self.traces } else { &mut self.traces_of_others };
        push_bounded(traces, (block, trace), TRACES);
    }

    pub(crate) fn trace(&self, block: BlockRef) -> Option<Trace> {
        self.traces
            .iter()
            .chain(&self.traces_of_others)
            .find(|(traced, _)| *traced == block)
            .map(|(_, trace)| trace.clone())
    }

    pub fn reports_after(&self, after: u64) -> ReportPage {
        let (of_report, of_reading) =
            (|it: &CountedReport| it.height, |it: &CountedReading| it.height);
        let fillings =
            [filling(&self.reports, of_report, after), filling(&self.readings, of_reading, after)];
        let next = fillings.into_iter().flatten().min().unwrap_or(self.height.max(after));
        let reports = between(&self.reports, of_report, after, next);
        let readings = between(&self.readings, of_reading, after, next);
        // Before its first height it cannot tell where the log stands.
        let complete = self.height > 0 && after >= self.complete_after;
        ReportPage { reports, readings, next, complete }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{block, valid};
    use lattice_protocol::Role;

    fn recorded(heights: impl IntoIterator<Item = u64>, reports_each: usize) -> Recent {
        let counted = vec![(block(0, 0), valid(0, Role::Checker, 1)); reports_each];
        let (effects, mut recent) = (Effects { counted, ..<_>::default() }, Recent::default());
        heights.into_iter().for_each(|height| recent.record(height, &effects));
        recent
    }

    #[test]
    fn pages_end_on_whole_heights_and_miss_nothing() {
        let recent = recorded(1..=10, 1000);
        let first = recent.reports_after(0);
        assert_eq!((first.reports.len(), first.next, first.complete), (5000, 5, true));
        let second = recent.reports_after(first.next);
        assert_eq!((second.reports.len(), second.next), (5000, 10));
        assert_eq!(recent.reports_after(12).next, 12);
    }

    #[test]
    fn readings_fill_a_page_as_reports_do() {
        let report = valid(0, Role::Checker, 1);
        let read = BlockReading { validator: 0, block: block(0, 0), reading: report.reading() };
        let counted = vec![(block(0, 0), report)];
        let effects = Effects { read: vec![read; 1000], counted, ..<_>::default() };
        let mut recent = Recent::default();
        (1..=10).for_each(|height| recent.record(height, &effects));
        let first = recent.reports_after(0);
        assert_eq!((first.readings.len(), first.reports.len(), first.next), (5000, 5, 5));
    }

    #[test]
    fn a_page_admits_to_heights_that_were_skipped_or_forgotten() {
        assert!(!Recent::default().reports_after(0).complete);
        let skipped = recorded([1, 2, 7], 1);
        assert_eq!([5, 6].map(|after| skipped.reports_after(after).complete), [false, true]);
        let forgetful = recorded(1..=3, REPORTS / 2);
        assert_eq!([0, 1].map(|after| forgetful.reports_after(after).complete), [false, true]);
    }
}
