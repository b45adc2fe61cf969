//! The search box, and the page for an address that leads nowhere.

use super::{Content, block_path, frame, validator_path};
use axum::{
    extract::State,
    http::{HeaderMap, StatusCode, Uri, header::ACCEPT},
    response::{IntoResponse, Redirect, Response},
};
use lattice_api::{Api, Query, no_such_path, wire::ErrorBody};
use maud::html;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Search {
    q: String,
}

#[derive(Debug, PartialEq, Eq)]
enum Wanted {
    Block(u16, u32),
    Validator(u64),
    Verdict(u64),
    /// A validator's or a verdict's.
    Number(u64),
}

fn parse(text: &str) -> Option<Wanted> {
    let text = text.to_lowercase().replace('#', " # ");
    let words = text.split(|c: char| c.is_whitespace() || "/,".contains(c));
    let words: Vec<_> = words.filter(|word| !["", "block"].contains(word)).collect();
    Some(match words[..] {
        // Plots mark validators with a hash.
        ["validator", .., number] | ["#", number] => Wanted::Validator(number.parse().ok()?),
        ["verdict", .., number] => Wanted::Verdict(number.parse().ok()?),
        ["shard", shard, "slot", slot]
        | ["slot", slot, "of" | "in", "shard", shard]
        | ["slot", slot, "shard", shard]
        | ["shard", shard, slot]
        | [shard, "slot", slot]
        | [shard, slot] => Wanted::Block(shard.parse().ok()?, slot.parse().ok()?),
        [number] => Wanted::Number(number.parse().ok()?),
        _ => return None,
    })
}

pub async fn page(State(api): State<Api>, search: Result<Query<Search>, ErrorBody>) -> Response {
    let text = search.map(|Query(search)| search.q).unwrap_or_default();
    match places(&api, &text).as_deref() {
        Ok([]) => missing(&api, &format!("Nothing matches “{text}”.")),
        Ok([(_, path)]) => Redirect::to(path).into_response(),
        Ok(places) => {
            let body = html! {
                section {
                    h2 { "Which do you mean?" }
                    @for (name, path) in places { p { a href=(path) { (name) } } }
                }
            };
            frame(&api, "Search", Ok(Content::fixed(body)))
        }
        Err(error) => frame(&api, "Search", Err(error.clone())),
    }
}

/// The name and the path of all that `text` can mean.
fn places(api: &Api, text: &str) -> Result<Vec<(String, String)>, ErrorBody> {
    let history = api.history()?;
    let (validator, sequence) = match parse(text) {
        None => (None, None),
        Some(Wanted::Block(shard, slot)) => {
            return Ok(vec![(text.into(), block_path(shard, slot))]);
        }
        Some(Wanted::Validator(number)) => (Some(number), None),
        Some(Wanted::Verdict(number)) => (None, Some(number)),
        Some(Wanted::Number(number)) => (Some(number), Some(number)),
    };
    let mut places = Vec::new();
    if let Some(validator) = validator.filter(|&number| number < api.rules().validators.into()) {
        places.push((format!("Validator {validator}"), validator_path(validator as u16)));
    }
    if let Some(sequence) = sequence.filter(|&number| number < history.verdict_count()) {
        let verdict = history.verdict(sequence)?;
        places.push((format!("Verdict {sequence}"), block_path(verdict.shard, verdict.slot)));
    }
    Ok(places)
}

/// People get a page, and programs the API's error.
pub async fn fallback(State(api): State<Api>, uri: Uri, headers: HeaderMap) -> Response {
    let accepted = headers.get(ACCEPT).and_then(|value| value.to_str().ok());
    if accepted.is_some_and(|kinds| kinds.contains("text/html")) && !uri.path().starts_with("/v1/")
    {
        return no_page(&api, &uri);
    }
    no_such_path(&uri).into_response()
}

pub fn no_page(api: &Api, uri: &Uri) -> Response {
    missing(api, &format!("There is no page at {uri}."))
}

pub fn missing(api: &Api, why: &str) -> Response {
    let rules = api.rules();
    let body = html! {
        section #missing {
            h2 { "Not found" }
            p { (why) }
            p {
                "Search for a block by shard and slot, as in " code { "0/17" } ", or for "
                code { "validator 2" } " or " code { "verdict 80" } ". Shards run from 0 to "
                (rules.shards - 1) ", and validators from 0 to " (rules.validators - 1) ". The "
                a href="/history" { "history" } " lists every verdict."
            }
        }
    };
    (StatusCode::NOT_FOUND, frame(api, "Not found", Ok(Content::fixed(body)))).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_the_pages_print_can_be_pasted_into_the_box() {
        for text in ["3/17", " 3 17 ", "Shard 3, slot 17", "block 3/17", "slot 17 shard 3"] {
            assert_eq!(parse(text), Some(Wanted::Block(3, 17)), "{text}");
        }
        for text in ["Validator #5", "#5"] {
            assert_eq!(parse(text), Some(Wanted::Validator(5)));
        }
        for text in ["verdict #80", "Verdict number 80"] {
            assert_eq!(parse(text), Some(Wanted::Verdict(80)));
        }
        assert_eq!(parse("7"), Some(Wanted::Number(7)));
        for text in ["", "validator", "-1", "70000/1", "1/2/3", "<b>"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
