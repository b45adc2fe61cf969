//! The search box, and the page for an address that leads nowhere.

use super::{
    Content, block_path,
    digests::{self, FEWEST_DIGITS},
    frame, shard_path, validator_path,
};
use axum::{
    extract::State,
    http::{HeaderMap, StatusCode, Uri, header::ACCEPT},
    response::{IntoResponse, Redirect, Response},
};
use lattice_api::{
    Api, Query, no_such_path,
    wire::{ErrorBody, ErrorCode},
};
use maud::html;
use serde::Deserialize;
use std::str::FromStr;

/// So many hex digits that match nothing else were probably meant as the beginning of one.
const LIKE_A_DIGEST: usize = 4;

#[derive(Default, Deserialize)]
pub struct Search {
    q: String,
    /// Where a search for a digest goes on.
    before: Option<u64>,
}

#[derive(Debug, PartialEq, Eq)]
enum Wanted {
    Block(u16, u32),
    Shard(u64),
    Validator(u64),
    Verdict(u64),
    /// A shard's, a validator's or a verdict's.
    Number(u64),
}

/// Digits, with or without commas between the thousands.
fn number<T: FromStr>(word: &str) -> Option<T> {
    let mut groups = word.split(',');
    let is_grouped = (1..=3).contains(&groups.next()?.len()) && groups.all(|it| it.len() == 3);
    (is_grouped || !word.contains(',')).then(|| word.replace(',', "").parse().ok())?
}

fn block(words: &[&str]) -> Option<Wanted> {
    let (shard, slot) = match *words {
        ["shard", shard, "slot", slot]
        | ["slot", slot, "shard", shard]
        | ["shard", shard, slot]
        | [shard, "slot" | "/", slot] => (shard, slot),
        _ => return None,
    };
    Some(Wanted::Block(number(shard)?, number(slot)?))
}

/// Every number in the text is part of the answer, since a guess would show another block.
fn parse(text: &str) -> Option<Wanted> {
    const FILLERS: [&str; 7] = ["", "number", "no.", "of", "in", "on", "for"];
    let text = text.to_lowercase().replace('#', " # ").replace('/', " / ");
    let words = text.split_whitespace().map(|word| word.trim_matches(','));
    let words: Vec<_> = words.filter(|word| !FILLERS.contains(word)).collect();
    match words[..] {
        // Plots mark validators with a hash.
        ["validator" | "#", id] | ["validator", "#", id] => number(id).map(Wanted::Validator),
        ["shard", id] | ["shard", "#", id] => number(id).map(Wanted::Shard),
        ["verdict", id] | ["verdict", "#", id] => number(id).map(Wanted::Verdict),
        ["verdict", "block", ref rest @ ..] | ["verdict", ref rest @ ..] => block(rest),
        [word] | ["block", word] if word.contains(',') => {
            // `3,170` could be a block or a verdict.
            let (shard, slot) = word.split_once(',').filter(|_| number::<u64>(word).is_none())?;
            block(&[shard, "/", slot])
        }
        [id] => number(id).map(Wanted::Number),
        [shard, slot] | ["block", shard, slot] => block(&[shard, "/", slot]),
        ["block", ref rest @ ..] | ref rest => block(rest),
    }
}

pub async fn page(State(api): State<Api>, search: Result<Query<Search>, ErrorBody>) -> Response {
    let Search { q: text, before } = search.map(|Query(search)| search).unwrap_or_default();
    if let Some(digits) = digests::parse(&text, FEWEST_DIGITS) {
        return digests::page(&api, &digits, before);
    }
    match places(&api, &text).as_deref() {
        Ok([]) if digests::parse(&text, LIKE_A_DIGEST).is_some() => {
            let why = format!(
                "To find a block by its digest, give at least its first {FEWEST_DIGITS} digits."
            );
            missing(&api, &format!("“{text}” is no shard, validator or verdict. {why}"))
        }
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
    let (shard, validator, sequence) = match parse(text) {
        None => (None, None, None),
        Some(Wanted::Block(shard, slot)) => {
            return Ok(vec![(text.into(), block_path(shard, slot))]);
        }
        Some(Wanted::Shard(number)) => (Some(number), None, None),
        Some(Wanted::Validator(number)) => (None, Some(number), None),
        Some(Wanted::Verdict(number)) => (None, None, Some(number)),
        Some(Wanted::Number(number)) => (Some(number), Some(number), Some(number)),
    };
    let (ledger, mut places) = (history.ledger(), Vec::new());
    if let Some(shard) = shard.filter(|&number| number < ledger.rules().shards.into()) {
        places.push((format!("Shard {shard}"), shard_path(shard as u16)));
    }
    if let Some(validator) = validator.filter(|&number| number < ledger.seats().id_space() as u64) {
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

/// `None` if the shard exists, or if this node cannot tell, since a handover may have added it.
pub fn missing_shard(api: &Api, shard: u16) -> Option<Response> {
    let denial = api.history().ok()?.ensure_shard(shard).err()?;
    (denial.code == ErrorCode::NotFound)
        .then(|| missing(api, &format!("There is no shard {shard}.")))
}

pub fn missing(api: &Api, why: &str) -> Response {
    let ledger = &api.node.settled().ledger;
    let body = html! {
        section #missing {
            h2 { "Not found" }
            p { (why) }
            p {
                "Search for a block by shard and slot, as in " code { "0/17" } ", or by its digest. Or search for "
                code { "shard 0" } ", " code { "validator 2" } " or " code { "verdict 80" } ". Shards run from 0 to "
                (ledger.rules().shards - 1) ", and validators from 0 to "
                (ledger.seats().id_space() - 1) ". The "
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
        for text in ["Shard 1,023", "shard #1023", "shard number 1023"] {
            assert_eq!(parse(text), Some(Wanted::Shard(1023)));
        }
        assert_eq!(parse("7"), Some(Wanted::Number(7)));
        for text in ["", "validator", "-1", "70000/1", "1/2/3", "<b>"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }

    #[test]
    fn no_number_is_dropped_or_split() {
        for text in ["verdict 2/16", "verdict of block 2/16", "verdict shard 2, slot 16", "2,16"] {
            assert_eq!(parse(text), Some(Wanted::Block(2, 16)), "{text}");
        }
        assert_eq!(parse("verdict 1,005"), Some(Wanted::Verdict(1005)));
        assert_eq!(parse("2/1,005"), Some(Wanted::Block(2, 1005)));
        for text in ["1,005", "verdict 1 005", "verdict 2,16", "validator 2/16", "block 16"] {
            assert_eq!(parse(text), None, "{text}");
        }
    }
}
