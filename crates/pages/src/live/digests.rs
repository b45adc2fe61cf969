//! The search for a block by its digest. Nothing indexes those, so it reads back from the newest
//! verdict for as long as one request may, and offers to go on.

use super::{Content, block_path, frame, search::missing};
use crate::view::thousands;
use axum::response::{IntoResponse, Redirect, Response};
use lattice_api::{Api, limits::SEARCH_TIME, wire::ErrorBody};
use lattice_protocol::BlockRef;
use maud::html;
use std::time::Instant;

/// Fewer could fit several blocks.
pub const FEWEST_DIGITS: usize = 16;

enum Outcome {
    Found(BlockRef),
    /// So many of the oldest verdicts are left.
    Unsearched(u64),
}

/// The digest, or the beginning of one, that `text` is, if it has at least so many digits.
pub fn parse(text: &str, fewest: usize) -> Option<String> {
    let text = text.trim().to_lowercase();
    let digits = text.trim_start_matches("block").trim_start().trim_start_matches("0x");
    let is_hex = digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    (is_hex && (fewest..=64).contains(&digits.len())).then(|| digits.into())
}

/// Among the open blocks, and the verdicts below `before`.
pub fn page(api: &Api, digits: &str, before: Option<u64>) -> Response {
    match search(api, digits, before.unwrap_or(u64::MAX)) {
        Ok(Outcome::Found(it)) => Redirect::to(&block_path(it.shard, it.slot)).into_response(),
        Ok(Outcome::Unsearched(0)) => {
            missing(api, &format!("No block in the log has a digest that begins with {digits}."))
        }
        Ok(Outcome::Unsearched(left)) => {
            let body = html! {
                section {
                    h2 { "Not found so far" }
                    p { "No open block has the digest " code { (digits) } ", nor has any from verdict " (thousands(left)) " on." }
                    a href={"/search?q=" (digits) "&before=" (left)} { "Search older verdicts" }
                }
            };
            frame(api, "Search", Ok(Content::fixed(body)))
        }
        Err(error) => frame(api, "Search", Err(error)),
    }
}

fn search(api: &Api, digits: &str, before: u64) -> Result<Outcome, ErrorBody> {
    let (history, deadline) = (api.history()?, Instant::now() + SEARCH_TIME);
    let fits = |block: &BlockRef| block.digest.to_string().starts_with(digits);
    let ledger = history.ledger();
    let open = ledger.open_blocks().chain(ledger.waiting_disputes()).map(|open| open.reference);
    if let Some(block) = open.chain(ledger.waiting_blocks().map(|it| it.reference)).find(fits) {
        return Ok(Outcome::Found(block));
    }
    let mut left = before.min(history.verdict_count());
    while left > 0 && Instant::now() < deadline {
        left -= 1;
        let block = history.verdict(left)?.block();
        if fits(&block) {
            return Ok(Outcome::Found(block));
        }
    }
    Ok(Outcome::Unsearched(left))
}
