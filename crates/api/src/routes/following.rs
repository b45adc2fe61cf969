//! What followers read.

use super::extract::Query;
use crate::{
    following::{Stretch, StretchQuery, Testimony},
    history::Proved,
    limits::{PAGE_BYTES, STRETCH_LOOKUP_VERDICTS, STRETCH_WAIT},
    server::{Peer, Weight},
    source::Desk,
    wire::ErrorBody,
};
use axum::{Extension, extract::State};
use futures::StreamExt;
use lattice_protocol::era_of;
use tokio::time::timeout;

/// The next verdicts and handovers under one certificate, for followers
#[utoipa::path(get, path = "/v1/history", tag = "verdicts", params(StretchQuery),
    responses((status = 200, description = "In postcard, as `crates/api/src/following.rs` gives it", content_type = "application/octet-stream")),
)]
pub async fn get_stretch(
    State(desk): State<Desk>,
    Extension(peer): Extension<Peer>,
    Query(query): Query<StretchQuery>,
) -> Result<Vec<u8>, ErrorBody> {
    let serving = || desk.source.serving(&|it| it.finality().is_some());
    let has_news = |it: &Proved| {
        query.from < it.verdict_count()
            || query.after_view.is_none_or(|view| view < it.header().view)
    };
    if !has_news(&serving()?) {
        let news =
            desk.source.heights().any(|()| std::future::ready(has_news(&desk.source.latest())));
        _ = timeout(STRETCH_WAIT, news).await;
    }
    let (proved, hops) = (serving()?, desk.source.hops());
    let is_near = proved.verdict_count().saturating_sub(query.from) <= STRETCH_LOOKUP_VERDICTS
        && era_of(proved.header().view).saturating_sub(query.known_handovers) <= 1;
    let encode = move || {
        let StretchQuery { from, size, .. } = query;
        let encoded = match query {
            StretchQuery { leaf: Some(true), .. } => {
                postcard::to_stdvec(&size.and_then(|size| proved.leaf(from, size)))
            }
            StretchQuery { peaks: Some(true), .. } => {
                postcard::to_stdvec(&size.and_then(|size| proved.tree(size)))
            }
            StretchQuery { remnant: Some(true), .. } => {
                postcard::to_stdvec(&size.and_then(|size| proved.remnant(query.searched(), size)))
            }
            _ => postcard::to_stdvec(&stretch(&proved, query, hops)?),
        };
        Ok(encoded.expect("it is plain data"))
    };
    desk.read(peer, if is_near { Weight::Lookup } else { Weight::Bulk }, encode).await
}

fn stretch(proved: &Proved, query: StretchQuery, hops: u8) -> Result<Stretch, ErrorBody> {
    let Testimony { handovers, finality, .. } =
        proved.testimony(query.known_handovers, PAGE_BYTES)?;
    let history = *proved.succession().first().history();
    let mut stretch = Stretch { history, hops, handovers, finality, page: None };
    let size = query.size.unwrap_or(stretch.tip().map_or(0, |tip| tip.verdict_count));
    if query.from < size && size <= proved.verdict_count() {
        stretch.page = match query.until {
            Some(_) => proved.first_page(query.searched(), size),
            None => Some(proved.page(query.from, size)?),
        };
    }
    Ok(stretch)
}
