//! The table of all validators.

use super::{Content, frame, validator_link};
use crate::{
    plot,
    view::{headings, ratio, span, thousands},
};
use axum::{extract::State, response::Response};
use lattice_api::{
    Api,
    wire::{ValidatorEntry, count_executors},
};
use lattice_protocol::{ValidatorId, Work};
use maud::{Markup, html};
use std::{cmp::Reverse, collections::BTreeSet};

pub async fn page(State(api): State<Api>) -> Response {
    let down = api.node.attendance().unwrap_or_default().unreached;
    let body = match api.history() {
        Ok(history) => {
            let ledger = history.ledger();
            roster(&ValidatorEntry::all(ledger), api.node.validator(), &down, ledger.now_us())
        }
        // Who is down matters most when the node lacks a quorum, and needs no ledger.
        Err(error) => html! {
            p.notice { "This node has no current state, so it shows no stakes, ratios or flags: " (error) "." }
            section #validators { h2 { "Validators that are down" } (only_the_down(&down)) }
        },
    };
    frame(&api, "Validators", Ok(Content::live(body)))
}

fn only_the_down(down: &BTreeSet<ValidatorId>) -> Markup {
    html! {
        @if down.is_empty() { p.muted { "None so far." } } @else {
            table { tbody { @for &validator in down {
                tr data-key=(validator) { td { (validator_link(validator)) } td { span.badge.bad { "down" } } }
            } } }
        }
    }
}

/// Every validator, as a plot and a table.
pub fn roster(
    validators: &[ValidatorEntry],
    me: ValidatorId,
    down: &BTreeSet<ValidatorId>,
    now_us: u64,
) -> Markup {
    // A seat that has never had an operator has nothing to show.
    let mut rows: Vec<_> = validators
        .iter()
        .filter(|it| !it.vacant || it.stake > 0 || it.work != Work::default())
        .collect();
    rows.sort_by_key(|entry| {
        (
            entry.vacant,
            !down.contains(&entry.validator),
            entry.slashes == 0,
            flags(entry).next().is_none(),
        )
    });
    let has_versions = validators.iter().any(|it| it.executor.is_named());
    html! {
        @if has_versions { section #executors { h2 { "Executors" } (executors(validators)) } }
        section #ratios { h2 { "Ratios" } (plot::ratios(validators, me)) }
        section #validators {
            h2 { "Validators, those that are down or flagged first" }
            table {
                thead { tr {
                    @for name in ["Validator", "Ratio", "Stake", "Flags"] { th { (name) } }
                    @for name in ["Bench ends", "Readings", "Silent"] { th.wide { (name) } }
                    @if has_versions { th.wide { "Executor" } }
                } }
                tbody { @for entry in rows {
                    tr data-key=(entry.validator) {
                        td { (validator_link(entry.validator)) }
                        td { @if let Some(ppm) = entry.ratio_ppm { (ratio(ppm)) } }
                        td { (thousands(entry.stake)) }
                        td { (badges(entry, down)) }
                        td.wide { @if entry.benched { (bench_end(entry, now_us)) } }
                        td.wide { (thousands(entry.work.readings)) }
                        td.wide { (thousands(entry.work.silent)) }
                        @if has_versions { td.wide { @if !entry.vacant { (entry.executor) } } }
                    }
                } }
            }
        }
    }
}

/// How many validators run each version, the commonest first.
fn executors(validators: &[ValidatorEntry]) -> Markup {
    let mut counts = Vec::from_iter(count_executors(
        validators.iter().filter(|it| !it.vacant).map(|it| it.executor),
    ));
    counts.sort_by_key(|&(_, count)| Reverse(count));
    html! {
        table {
            (headings(&["Version", "Validators"]))
            tbody { @for (version, count) in counts {
                tr data-key=(version) { td { (version) } td { (count) } }
            } }
        }
    }
}

pub(super) fn flags(entry: &ValidatorEntry) -> impl Iterator<Item = &'static str> {
    let is_unexplained = entry.stake == 0 && !entry.vacant && entry.slashes == 0;
    entry.flags().chain(is_unexplained.then_some("no-stake"))
}

pub(super) fn badges(entry: &ValidatorEntry, down: &BTreeSet<ValidatorId>) -> Markup {
    html! {
        @if down.contains(&entry.validator) { span.badge.bad { "down" } " " }
        @if entry.vacant { span.badge { "vacant" } " " }
        @for flag in flags(entry) { span.badge.warn { (flag) } " " }
    }
}

/// `entry` is benched.
pub(super) fn bench_end(entry: &ValidatorEntry, now_us: u64) -> String {
    let wait = |until_us: u64| format!("in {}", span(until_us.saturating_sub(now_us)));
    entry.benched_until_us.map_or("only if the bench is full".into(), wait)
}
