//! Gets a block's data or code for a client. A follower keeps none, and serves only what a verdict names.

use crate::{
    follower::Follower,
    forwarding::{Among, Route},
    receipts::Sender,
    timers::{FETCH_OVERDUE, OVERTAKEN_FOR},
    upstream::{Failure, bytes},
};
use axum::{Extension, body::Bytes, extract::State, http::HeaderMap, response::Response};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use lattice_api::{
    BlockPart, Desk, Download, NoKeys, Path, Query, Source,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::Content;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

pub async fn get_block_bytes(
    State(follower): State<Arc<Follower>>,
    (Extension(desk), request): (Extension<Desk>, HeaderMap),
    sender: Sender,
    Path((shard, slot, part)): Path<(u16, u32, BlockPart)>,
    _: Query<NoKeys>,
) -> Result<Response, ErrorBody> {
    let client = sender.2.0;
    let find = || follower.latest().find(shard, slot);
    if find()?.is_none() {
        desk.confirmation(client).await?;
    }
    let verdict = find()?.ok_or_else(|| {
        ErrorCode::NotFinal.because(format!(
            "shard {shard}, slot {slot} has no verdict; only a validator serves an open block's bytes"
        ))
    })?;
    let download = Download::of_verdict(&verdict, part)?;
    let fetch = fetch(&follower, sender, download.content);
    download.answer((&desk, client, &request), fetch).await
}

/// One upstream is enough, since the bytes prove themselves. The other is asked once that one has failed or is
/// overdue. No one upstream's word is final.
async fn fetch(
    follower: &Follower,
    (uri, via, Extension(client)): Sender,
    content: Content,
) -> Result<Bytes, ErrorBody> {
    let route = Route::choose(follower, &via, Among::Any)?;
    let _place = follower.places.await_for_bytes(client).await?;
    let mut requests = route.each(|upstream| upstream.get(uri.path()));
    requests.sort_by_cached_key(|(upstream, _)| {
        upstream.overtaken_at.lock().filter(|at| at.elapsed() < OVERTAKEN_FOR)
    });
    let (first, mut awaited) = (requests[0].0, FuturesUnordered::new());
    let overdue = FETCH_OVERDUE + Duration::from_secs(content.bytes() as u64) / (1 << 20);
    let (mut unasked, mut expired, mut has_failed) = (requests.into_iter(), None, false);
    loop {
        if let Some((upstream, request)) = unasked.next() {
            awaited.push(bytes(request, content.bytes()).map(move |answer| (upstream, answer)));
        }
        let Ok(next) = timeout(overdue, awaited.next()).await else { continue };
        let Some((upstream, answer)) = next else { break };
        match answer {
            Ok(bytes) if Content::of(&bytes) == Some(content) => {
                if !std::ptr::eq(upstream, first) {
                    *first.overtaken_at.lock() = Some(Instant::now());
                }
                return Ok(bytes.into());
            }
            Ok(_) | Err(Failure::Garbled) => {
                upstream.warn("has served false bytes", uri.path());
                has_failed = true;
            }
            Err(Failure::Refused(it)) if it.code == ErrorCode::NotKept => expired = Some(it),
            Err(Failure::Refused(it)) if it.code == ErrorCode::DeadEnd => {}
            Err(_) => has_failed = true,
        }
    }
    let unanswered = || ErrorCode::Busy.because("no upstream has given this follower the bytes");
    Err(expired.filter(|_| !has_failed).unwrap_or_else(unanswered))
}
