//! The run's disputes, each of which opens into its plot.

use crate::{
    audit::is_lie,
    plan::Truth,
    records::{BlockRecord, Records},
};
use lattice_api::wire::word;
use lattice_pages::view::{self, alarm_badge, decision_badge, duration};
use lattice_protocol::{Decision, Verdict};
use maud::{Markup, html};

/// A plot of 900 reports is about 40 KB.
const MOST_SHOWN: usize = 100;

fn went_wrong(records: &Records, block: &BlockRecord, verdict: &Verdict) -> bool {
    let planned = records.plan.block(block.shard, block.slot);
    let slashed =
        verdict.reports.iter().filter(|report| verdict.slashed.contains(&report.validator));
    let mut honest =
        slashed.filter(|report| planned.is_none_or(|at| !is_lie(&records.plan, at, report)));
    verdict.alarm.is_some()
        || (block.truth == Truth::Good) != (verdict.decision == Decision::Accept)
        || honest.next().is_some()
}

pub fn list(records: &Records) -> Markup {
    let outcomes = records.outcomes().into_iter();
    let mut disputes: Vec<_> = outcomes
        .filter_map(|(block, verdict)| Some((block, verdict.filter(|verdict| verdict.disputed)?)))
        .map(|(block, verdict)| (went_wrong(records, block, verdict), block, verdict))
        .collect();
    disputes.sort_by_key(|&(is_wrong, _, verdict)| (!is_wrong, verdict.disputed_us));
    html! {
        @if disputes.is_empty() { p.muted { "None." } }
        @if disputes.first().is_some_and(|&(is_wrong, ..)| is_wrong) {
            p.muted { "Those with an alarm, a wrong decision or an honest slash come first." }
        }
        @for (index, &(_, block, verdict)) in disputes.iter().take(MOST_SHOWN).enumerate() {
            details open[index == 0] {
                summary { (heading(block, verdict)) }
                (view::dispute(records.plan.rules(), verdict))
            }
        }
        @if disputes.len() > MOST_SHOWN {
            p.muted { "The other " (disputes.len() - MOST_SHOWN) " are in verdicts.jsonl." }
        }
    }
}

fn heading(block: &BlockRecord, verdict: &Verdict) -> Markup {
    let wait_s = block.final_s.zip(block.disputed_s).map(|(final_s, opened_s)| final_s - opened_s);
    html! {
        b { "Shard " (block.shard) ", slot " (block.slot) } " "
        (decision_badge(verdict.decision)) " " (alarm_badge(verdict.alarm)) " "
        span.muted {
            (word(&block.truth)) " block of " (duration((block.work_ms * 1e3) as u64))
            ", due at " (format!("{:.0}", block.submitted_s)) " s · "
            (verdict.reports.len()) " reports, " (verdict.slashed.len()) " slashed"
            @if let Some(wait_s) = wait_s { (format!(" · decided in {wait_s:.1} s")) }
        }
    }
}
