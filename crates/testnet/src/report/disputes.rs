//! The run's disputes, each of which opens into its plot.

use crate::{
    audit::is_lie,
    plan::Truth,
    records::{BlockRecord, Records},
};
use lattice_api::wire::word;
use lattice_pages::{
    Dispute,
    view::{alarm_badge, decision_badge, duration},
};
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
    let unclosed = records.blocks.iter().filter(|block| block.final_s.is_none());
    let unclosed: Vec<_> = unclosed.filter_map(|block| Some((block, block.disputed_s?))).collect();
    html! {
        @if disputes.is_empty() && unclosed.is_empty() { p.muted { "None." } }
        @for &(block, opened_s) in unclosed.iter().take(MOST_SHOWN) {
            p.unclosed {
                b { "Shard " (block.shard) ", slot " (block.slot) } " "
                span.badge.bad { "never closed" } " "
                span.muted { (describe(block)) (format!(" · opened at {opened_s:.0} s")) }
            }
        }
        @if unclosed.len() > MOST_SHOWN {
            p.muted { (unclosed.len() - MOST_SHOWN) " more that never closed are in blocks.jsonl." }
        }
        @if disputes.first().is_some_and(|&(is_wrong, ..)| is_wrong) {
            p.muted { "Those with an alarm, a wrong decision or an honest slash come first." }
        }
        @for (index, &(_, block, verdict)) in disputes.iter().take(MOST_SHOWN).enumerate() {
            details open[index == 0] {
                summary { (heading(block, verdict)) }
                (Dispute::new(&records.rules_of(verdict), verdict, |validator| html! { "#" (validator) }))
            }
        }
        @if disputes.len() > MOST_SHOWN {
            p.muted { "The other " (disputes.len() - MOST_SHOWN) " are in verdicts.jsonl." }
        }
    }
}

fn describe(block: &BlockRecord) -> String {
    let (truth, work) = (word(&block.truth), duration((block.work_ms * 1e3) as u64));
    format!("{truth} block of {work}, due at {:.0} s", block.submitted_s)
}

fn heading(block: &BlockRecord, verdict: &Verdict) -> Markup {
    let wait_s = block.final_s.zip(block.disputed_s).map(|(final_s, opened_s)| final_s - opened_s);
    html! {
        b { "Shard " (block.shard) ", slot " (block.slot) } " "
        (decision_badge(verdict.decision)) " " (alarm_badge(verdict.alarm)) " "
        span.muted {
            (describe(block)) " · "
            (verdict.reports.len()) " reports, " (verdict.slashed.len()) " slashed"
            @if let Some(wait_s) = wait_s { (format!(" · decided in {wait_s:.1} s")) }
        }
    }
}
