//! The live page. The node renders it, and one small script fetches it again every second.

mod block;
mod overview;
mod validators;

use crate::view::STYLE;
use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::get,
};
use lattice_api::{Api, wire::ErrorBody};
use maud::{DOCTYPE, Markup, html};

const SCRIPT: &str = include_str!("../../assets/live.js");
const POLICY: &str =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:";

pub fn routes() -> Router<Api> {
    let asset = |kind: &'static str, text: &'static str| {
        get(move || async move { ([(CONTENT_TYPE, kind)], text) })
    };
    Router::new()
        .route("/", get(overview::page))
        .route("/validators", get(validators::page))
        .route("/blocks/{shard}/{slot}", get(block::page))
        .route("/blocks/{shard}/{slot}/dispute.svg", get(block::picture))
        .route("/assets/style.css", asset("text/css; charset=utf-8", STYLE))
        .route("/assets/live.js", asset("text/javascript; charset=utf-8", SCRIPT))
}

struct Content {
    /// Whether it can still change.
    is_live: bool,
    body: Markup,
}

/// A failure becomes a page too, which keeps trying: a block may yet come, or the node catch up.
fn frame(api: &Api, title: &str, content: Result<Content, ErrorBody>) -> Response {
    let status = content.as_ref().err().map(|error| error.code.status());
    let Content { is_live, body } = content.unwrap_or_else(|error| Content {
        is_live: true,
        body: html! { p.notice { "Nothing to show yet: " (error) "." } },
    });
    let (name, validator) = (&api.node.committee().genesis().name, api.node.validator());
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · " (name) " · Lattice" }
                link rel="icon" href="data:,";
                link rel="stylesheet" href="/assets/style.css";
                script type="module" src="/assets/live.js" {}
            }
            body {
                header {
                    h1 { a href="/" { "Lattice" } }
                    span.muted { (name) ", as validator " (validator) " sees it" }
                    nav {
                        a href="/" { "Overview" }
                        a href="/validators" { "Validators" }
                        a href="/v1/openapi.json" { "API" }
                    }
                }
                p #offline .notice role="alert" hidden {
                    "The node is not answering. This is the last that it said."
                }
                main data-live[is_live] { (body) }
            }
        }
    };
    let headers = [(CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
    (status.unwrap_or_default(), headers, page).into_response()
}

fn block_path(shard: u16, slot: u32) -> String {
    format!("/blocks/{shard}/{slot}")
}

fn block_link(shard: u16, slot: u32) -> Markup {
    html! { a href=(block_path(shard, slot)) { (shard) "/" (slot) } }
}
