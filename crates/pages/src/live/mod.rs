//! The live pages. The node renders them, and one small script fetches them again every second.

mod alarms;
mod attendance;
mod bench;
mod block;
mod changes;
mod clock;
mod digests;
mod frame;
mod grid;
mod history;
mod judging;
mod overview;
mod progress;
mod search;
mod shard;
mod shards;
mod validator;
pub mod validators;

use crate::view::STYLE;
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use clock::Clock;
use frame::{Content, frame};
use lattice_api::Api;
use lattice_protocol::ValidatorId;
use maud::{Markup, html};

const SCRIPT: &str = include_str!("../../assets/live.js");

pub fn routes() -> Router<Api> {
    let asset = |kind: &'static str, text: &'static str| {
        get(move || async move { ([(CONTENT_TYPE, kind)], text) })
    };
    Router::new()
        .route("/", get(overview::page))
        .route("/validators", get(validators::page))
        .route("/validators/{validator}", get(validator::page))
        .route("/shards", get(shards::page))
        .route("/shards/{shard}", get(shard::page))
        .route("/blocks", get(progress::page))
        .route("/history", get(history::verdicts))
        .route("/disputes", get(history::disputes))
        .route("/changes", get(changes::page))
        .route("/search", get(search::page))
        .route("/blocks/{shard}/{slot}", get(block::page))
        .route("/blocks/{shard}/{slot}/dispute.svg", get(block::picture))
        .route("/assets/style.css", asset("text/css; charset=utf-8", STYLE))
        .route("/assets/live.js", asset("text/javascript; charset=utf-8", SCRIPT))
        .fallback(search::fallback)
}

fn shard_path(shard: u16) -> String {
    format!("/shards/{shard}")
}

fn block_path(shard: u16, slot: u32) -> String {
    format!("/blocks/{shard}/{slot}")
}

fn block_link(shard: u16, slot: u32) -> Markup {
    html! { a href=(block_path(shard, slot)) { (shard) "/" (slot) } }
}

fn validator_path(validator: ValidatorId) -> String {
    format!("/validators/{validator}")
}

fn validator_link(validator: ValidatorId) -> Markup {
    html! { a href=(validator_path(validator)) { (validator) } }
}
