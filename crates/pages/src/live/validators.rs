//! The table of all validators.

use super::{Content, frame};
use crate::{
    plot,
    view::{headings, ratio},
};
use axum::{extract::State, response::Response};
use lattice_api::{Api, wire::ValidatorEntry};
use lattice_ledger::INITIAL_STAKE;
use maud::html;

pub async fn page(State(api): State<Api>) -> Response {
    let content = api.history().map(|history| {
        let mut validators = ValidatorEntry::all(history.ledger());
        let chart = plot::ratios(&validators, api.node.validator());
        validators.sort_by_key(|entry| entry.flags().next().is_none());
        let body = html! {
            section { h2 { "Ratios at height " (history.header().height) } (chart) }
            section {
                h2 { "Validators, flagged ones first" }
                table {
                    (headings(&["Validator", "Ratio", "Stake left", "Flags"]))
                    tbody { @for entry in &validators {
                        tr {
                            td { a href={"/v1/validators/" (entry.validator)} { (entry.validator) } }
                            td { @if let Some(ppm) = entry.ratio_ppm { (ratio(ppm)) } }
                            td { (entry.stake * 100 / INITIAL_STAKE) "%" }
                            td { @for flag in entry.flags() { span.badge.warn { (flag) } " " } }
                        }
                    } }
                }
            }
        };
        // Redrawing a long table every second would get in a reader's way.
        Content { is_live: false, body }
    });
    frame(&api, "Validators", content)
}
