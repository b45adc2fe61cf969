//! What the last minute or so brought, for views that the ledger and the archive cannot give.

use crate::{
    limits::PAGE_REPORTS,
    progress::Trace,
    wire::{CountedReport, ReportPage, VerdictSummary},
};
use lattice_protocol::{BlockRef, Evidence, Verdict};
use std::collections::{BTreeMap, VecDeque};

/// 512 KiB: about a minute of 40 shards, or 18 disputes among 900 validators.
const REPORTS: usize = 16_384;
/// Five minutes of 40 shards.
const TRACES: usize = 2048;
pub const VERDICTS_PER_SHARD: usize = 12;

#[derive(Clone, Default)]
pub struct Recent {
    height: u64,
    /// Every report after this height is held.
    complete_after: u64,
    reports: VecDeque<CountedReport>,
    by_shard: BTreeMap<u16, VecDeque<VerdictSummary>>,
    traces: VecDeque<(BlockRef, Trace)>,
}

/// Returns what fell off the front to make room.
fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, bound: usize) -> Option<T> {
    let dropped = if queue.len() == bound { queue.pop_front() } else { None };
    queue.push_back(item);
    dropped
}

impl Recent {
    pub fn record(&mut self, height: u64, counted: &[(BlockRef, Evidence)], verdicts: &[Verdict]) {
        if height > self.height + 1 {
            self.complete_after = height - 1;
        }
        self.height = height;
        for &(BlockRef { shard, slot, .. }, evidence) in counted {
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
            };
            if let Some(dropped) = push_bounded(&mut self.reports, report, REPORTS) {
                self.complete_after = self.complete_after.max(dropped.height);
            }
        }
        for verdict in verdicts {
            let shard = self.by_shard.entry(verdict.shard).or_default();
            push_bounded(shard, verdict.into(), VERDICTS_PER_SHARD);
        }
    }

    pub(crate) fn keep_trace(&mut self, block: BlockRef, trace: Trace) {
        push_bounded(&mut self.traces, (block, trace), TRACES);
    }

    pub(crate) fn trace(&self, block: BlockRef) -> Option<Trace> {
        self.traces.iter().find(|(traced, _)| *traced == block).map(|(_, trace)| trace.clone())
    }

    /// Oldest first, as are the others.
    pub fn reports(&self) -> VecDeque<CountedReport> {
        self.reports.clone()
    }

    pub fn verdicts_of(&self, shard: u16) -> impl Iterator<Item = &VerdictSummary> {
        self.by_shard.get(&shard).into_iter().flatten()
    }

    pub fn reports_after(&self, after: u64) -> ReportPage {
        let end_of = |height| self.reports.partition_point(|report| report.height <= height);
        let start = end_of(after);
        let filling = self.reports.get(start + PAGE_REPORTS - 1);
        let next = filling.map_or(self.height.max(after), |report| report.height);
        let reports = self.reports.range(start..end_of(next)).copied().collect();
        // Before its first height it cannot tell where the log stands.
        let complete = self.height > 0 && after >= self.complete_after;
        ReportPage { reports, next, complete }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{block, valid};
    use lattice_protocol::Role;

    fn recorded(heights: impl IntoIterator<Item = u64>, reports_each: usize) -> Recent {
        let counted = vec![(block(0, 0), valid(0, Role::Checker, 1)); reports_each];
        let mut recent = Recent::default();
        heights.into_iter().for_each(|height| recent.record(height, &counted, &[]));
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
    fn a_page_admits_to_heights_that_were_skipped_or_forgotten() {
        assert!(!Recent::default().reports_after(0).complete);
        let skipped = recorded([1, 2, 7], 1);
        assert_eq!([5, 6].map(|after| skipped.reports_after(after).complete), [false, true]);
        let forgetful = recorded(1..=3, REPORTS / 2);
        assert_eq!([0, 1].map(|after| forgetful.reports_after(after).complete), [false, true]);
    }
}
