//! What every live page has around its content.

use super::{attendance::status_line, bench};
use crate::view::document;
use axum::{
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY},
    response::{IntoResponse, Response},
};
use lattice_api::{Api, wire::ErrorBody};
use maud::{Markup, html};

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
                      connect-src 'self'; form-action 'self'; img-src data:";

pub struct Content {
    /// Whether it can still change. It then comes under the state of the network and the node.
    pub is_live: bool,
    pub body: Markup,
}

impl Content {
    pub fn live(body: Markup) -> Self {
        Self { is_live: true, body }
    }

    pub fn fixed(body: Markup) -> Self {
        Self { is_live: false, body }
    }
}

/// A failure becomes a page too, which keeps trying: a block may yet come, or the node catch up.
pub fn frame(api: &Api, title: &str, content: Result<Content, ErrorBody>) -> Response {
    let status = content.as_ref().err().map(|error| error.code.status());
    let Content { is_live, body } = content.unwrap_or_else(|error| {
        Content::live(html! { p.notice { "Nothing to show yet: " (error) "." } })
    });
    let (name, validator) = (&api.node.committee().genesis().name, api.node.validator());
    let head = html! {
        link rel="stylesheet" href="/assets/style.css";
        script type="module" src="/assets/live.js" {}
    };
    let body = html! {
        header {
            h1 { a href="/" { "Lattice" } }
            span.muted { (name) ", as validator " (validator) " sees it" }
            nav {
                a href="/" { "Overview" }
                a href="/shards" { "Shards" }
                a href="/blocks" { "Open blocks" }
                a href="/validators" { "Validators" }
                a href="/disputes" { "Disputes" }
                a href="/history" { "History" }
                a href="/changes" { "Changes" }
                a href="/v1/openapi.json" { "API" }
            }
            form action="/search" role="search" {
                input type="search" name="q" required aria-label="Block, shard, validator or verdict"
                    placeholder="3/17, shard 3, #5, verdict 80";
                button { "Search" }
            }
        }
        p #offline .notice role="alert" hidden {
            "The node is not answering, so this page is stale. It is from " time {} "."
        }
        main data-live[is_live] { @if is_live { (condition(api)) } (body) }
        footer.muted {
            "Ages are by this node's clock, with the outages that it has seen. Time left is in log \
             time, which all nodes share and which nearly stops in an outage."
        }
    };
    let page = document(&format!("{title} · {name} · Lattice"), head, body);
    let headers = [(CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
    (status.unwrap_or_default(), headers, page).into_response()
}

fn condition(api: &Api) -> Markup {
    let mut warnings = api.health().warnings;
    warnings.extend(api.history().ok().and_then(|history| bench::overflow(history.ledger())));
    html! {
        div #condition {
            @for warning in &warnings { p.notice { (sentence(warning)) } }
            (status_line(&api.rules(), api.node.attendance().as_ref(), !warnings.is_empty()))
        }
    }
}

fn sentence(clause: &str) -> String {
    let mut rest = clause.chars();
    let first = rest.next().into_iter().flat_map(char::to_uppercase);
    first.chain(rest).chain(['.']).collect()
}
