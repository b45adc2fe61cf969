//! The block figures of one span of a run.

use super::figures::{Waits, round, seconds_covered};
use crate::{plan::Truth, records::BlockRecord};
use lattice_protocol::{Decision, Role, Verdict};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What became of the blocks that were due in a span.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    pub from_s: f64,
    pub until_s: f64,
    pub blocks: usize,
    pub verdicts: usize,
    pub disputes: usize,
    /// Blocks that were due in the span, and verdicts on any blocks that came in it. The time before
    /// the run's first verdict does not count for the second.
    #[serde(default)]
    pub offered_per_s: f64,
    #[serde(default)]
    pub delivered_per_s: f64,
    /// From a dispute's opening to its verdict.
    pub dispute_wait_s: Option<Waits>,
    /// From submission to verdict.
    pub undisputed_wait_s: Option<Waits>,
    pub disputed_wait_s: Option<Waits>,
    pub bad_blocks: usize,
    /// Rejected, with every backer slashed.
    pub bad_punished: usize,
    /// Rejected without a dispute, as when too few vouch for it.
    #[serde(default)]
    pub bad_unbacked: usize,
    pub bad_accepted: usize,
    pub good_rejected: usize,
    /// Good blocks that could not be next in their chains. They are not among `good_rejected`.
    #[serde(default)]
    pub good_orphaned: usize,
    /// Over the part of the span in which bad blocks were made.
    pub punished_per_minute: f64,
}

pub(super) type Outcome<'a> = (&'a BlockRecord, Option<&'a Verdict>);

fn is_punished(verdict: &Verdict) -> bool {
    let mut backers = verdict.reports.iter().filter(|report| report.role == Role::Backer);
    verdict.decision == Decision::Reject
        && !verdict.slashed.is_empty()
        && backers.all(|backer| verdict.slashed.contains(&backer.validator))
}

impl Period {
    pub(super) fn new(outcomes: &[Outcome], attacks: &[Range<f64>], span: Range<f64>) -> Self {
        let due: Vec<_> = outcomes.iter().filter(|(b, _)| span.contains(&b.submitted_s)).collect();
        let judged = || due.iter().filter_map(|&&(block, verdict)| Some((block, verdict?)));
        let count = |is_good: bool, test: fn(&Verdict) -> bool| {
            judged().filter(|(b, v)| (b.truth == Truth::Good) == is_good && test(v)).count()
        };
        let waits = |disputed: bool, since: fn(&BlockRecord) -> Option<f64>| {
            let blocks = judged().filter(|(_, verdict)| verdict.disputed == disputed);
            Waits::of(blocks.filter_map(|(block, _)| Some(block.final_s? - since(block)?)))
        };
        let bad_punished = count(false, is_punished);
        let attack_s = seconds_covered(attacks, &span);
        let finals_s = || outcomes.iter().filter_map(|(block, _)| block.final_s);
        let delivering_s = span.end - finals_s().fold(span.end, f64::min).max(span.start);
        let delivered = finals_s().filter(|final_s| span.contains(final_s)).count();
        Self {
            from_s: span.start,
            until_s: span.end,
            blocks: due.len(),
            verdicts: judged().count(),
            disputes: judged().filter(|(_, verdict)| verdict.disputed).count(),
            offered_per_s: round(due.len() as f64 / (span.end - span.start).max(1.0)),
            delivered_per_s: round(delivered as f64 / delivering_s.max(1.0)),
            dispute_wait_s: waits(true, |block| block.disputed_s),
            undisputed_wait_s: waits(false, |block| Some(block.submitted_s)),
            disputed_wait_s: waits(true, |block| Some(block.submitted_s)),
            bad_blocks: due.iter().filter(|(block, _)| block.truth != Truth::Good).count(),
            bad_punished,
            bad_unbacked: count(false, |v| v.decision == Decision::Reject && !v.disputed),
            bad_accepted: count(false, |verdict| verdict.decision == Decision::Accept),
            good_rejected: count(true, |it| it.decision == Decision::Reject && !it.is_orphan()),
            good_orphaned: count(true, Verdict::is_orphan),
            punished_per_minute: round(bad_punished as f64 * 60.0 / attack_s.max(1.0)),
        }
    }
}
