//! A block's data and code, on their way in at a validator's door and out to a client.

use super::{
    extract::{NoKeys, Path, Query},
    receipts::confirmed,
    submit::{authenticate, life_of, receipt},
};
use crate::{
    download::{BlockPart, Download},
    limits::{FETCH_TIMEOUT, RECEIPT_TIMEOUT, UPLOADED_BYTES},
    parcel::Parcel,
    server::Peer,
    source::{Desk, Source},
    state::Api,
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    Extension,
    extract::{FromRef, State},
    http::HeaderMap,
    response::Response,
};
use lattice_carrier::{Folder, Key, Purpose};
use lattice_ledger::{Admissibility, Ledger, Refusal};
use lattice_protocol::{Entry, Manifest, Signed};
use tokio::time::timeout;

/// Keeps and spreads the bytes that come with a block, if the log has or may take that block.
/// Returns whether it had them already.
pub async fn take(
    api: &Api,
    client: Peer,
    Parcel { block, unread, .. }: Parcel,
) -> Result<bool, ErrorBody> {
    let shard = block.message.shard;
    let Some(unread) = unread else {
        renew(api, block);
        return Ok(false);
    };
    if !confirmed(api, async |_| are_wanted(api, block)).await? {
        return Ok(false);
    }
    let load = unread.receive(&Desk::from_ref(api), client).await?;
    let parts = load.parts(&block.message);
    let were_held = parts.iter().all(|&(it, _)| api.node.archive().blocks().has(&(shard, it)));
    for (content, bytes) in parts {
        let key = Key { shard, content };
        // First, since the block's wait has begun. The bytes hold the client's room until it has them.
        api.node.carrier().spread(key, bytes.clone());
        lattice_node::Keeping::of(api.node.archive()).write(key, bytes).await.map_err(|cause| {
            tracing::error!(shard, %cause, "cannot write a block's bytes to the folder `blocks`");
            ErrorCode::Busy.because("this node cannot store the block's bytes; try another")
        })?;
    }
    Ok(were_held)
}

/// A block may wait at the door for longer than bytes stay that nothing names.
fn renew(api: &Api, signed: Signed<Manifest>) {
    let (block, entry) = (signed.message, Entry::Block(signed));
    let Some(Ok(history)) = block.contents().next().map(|_| api.growing_history()) else { return };
    let (ledger, folder) = (history.ledger(), api.node.archive().blocks());
    if ledger.admissibility(&entry).may_count()
        && folder.loose_bytes(block.shard) <= most_loose_bytes(ledger, true)
        && authenticate(&history, &entry).is_ok()
    {
        block.contents().for_each(|content| _ = folder.renew(&(block.shard, content)));
    }
}

/// Of one shard's bytes that no open or accepted block names. A block that `is_next` has more room than all
/// that wait can take, even at one moment, since they may be waiting for that very block.
fn most_loose_bytes(ledger: &Ledger, is_next: bool) -> u64 {
    let burst = ledger.data_rules().burst_bytes();
    if is_next { 2 * burst + UPLOADED_BYTES.capacity as u64 } else { burst }
}

/// False if the block's receipt does not depend on them.
fn are_wanted(api: &Api, signed: Signed<Manifest>) -> Result<bool, ErrorBody> {
    let (history, entry, block) = (api.growing_history()?, Entry::Block(signed), signed.message);
    let (ledger, Manifest { shard, slot, .. }) = (history.ledger(), block);
    let standing = ledger.admissibility(&entry);
    if standing == Admissibility::Repeat {
        let life_us = life_of(&history, block.reference())?
            .filter(|_| undecided(ledger, shard, slot).is_some());
        let Some(life_us) = life_us else { return Ok(false) };
        // The shard's key may have changed since the block was logged.
        return Ok(authenticate(&history, &entry).is_ok()
            || api.is_by_producer_at(&history, &signed, *life_us.start())?);
    } else if !standing.may_count() && history.find(shard, slot)?.is_some() {
        return Ok(false);
    }
    authenticate(&history, &entry)?;
    let refusal = match standing.may_count() {
        true => ledger.is_over_quota(shard).then(|| Refusal::ShardOverQuota.into()),
        false => Some(standing),
    };
    if refusal.is_some() {
        return receipt(block.reference(), refusal).map(|_| false);
    }
    let most = most_loose_bytes(ledger, standing == Admissibility::Admissible);
    if api.node.archive().blocks().loose_bytes(shard) > most {
        return Err(ErrorCode::Busy.because(format!(
            "this node holds a minute of shard {shard}'s quota in bytes of blocks that were rejected or are not in the log; try again later"
        )));
    }
    Ok(true)
}

fn undecided(ledger: &Ledger, shard: u16, slot: u32) -> Option<Manifest> {
    ledger.undecided_line(shard, slot).next().copied()
}

/// Whether only the producer can end the block's wait. No one keeps the bytes of one that has lapsed.
pub fn are_lacking(api: &Api, block: &Manifest) -> bool {
    let settled = api.node.settled();
    let open = settled.ledger.open_block(block.shard, block.slot);
    let is_held = |content| api.node.archive().blocks().has(&(block.shard, content));
    let has_lapsed = settled.ledger.lapsed_block(block.shard, block.slot).is_some();
    (has_lapsed || open.is_some_and(|it| it.waits_for_data())) && !block.contents().all(is_held)
}

/// Whether bytes that this node holds may reach no one else. A producer sends them twice because another node
/// has asked for them. If this one called that needless, a proxy could bring them here every time.
pub fn may_be_stuck_here(api: &Api, block: &Manifest) -> bool {
    let settled = api.node.settled();
    let open = settled.ledger.open_block(block.shard, block.slot);
    api.final_age() >= RECEIPT_TIMEOUT || open.is_some_and(|it| it.waits_for_data())
}

/// A block's data or code
///
/// The node gets the bytes from other validators if need be, and checks them. It serves them while the
/// block is open, and for `kept_s` after its acceptance.
#[utoipa::path(get, path = "/v1/blocks/{shard}/{slot}/{part}", tag = "verdicts",
    params(("shard" = u16, Path), ("slot" = u32, Path), ("part" = inline(BlockPart), Path)),
    responses(
        (status = 200, description = "The bytes. `ETag` is their root", body = Vec<u8>, content_type = "application/octet-stream"),
        (status = 304, description = "`If-None-Match` has their root"),
        (status = 404, description = "`not-found`: there is no such block, or it names no such part. From a follower, `not-final` until the verdict", body = ErrorBody),
        (status = 410, description = "`not-kept`: the block was rejected, or its time is over", body = ErrorBody),
    ),
)]
pub async fn get_block_bytes(
    State(api): State<Api>,
    (Extension(client), request): (Extension<Peer>, HeaderMap),
    _: Query<NoKeys>,
    Path((shard, slot, part)): Path<(u16, u32, BlockPart)>,
) -> Result<Response, ErrorBody> {
    let download = find(&api, shard, slot, part)?;
    let key = Key { shard, content: download.content };
    let fetch = async {
        let bytes = timeout(FETCH_TIMEOUT, api.node.carrier().fetch(key, Purpose::Client)).await;
        bytes.ok().flatten().ok_or_else(|| {
            let part = part.name();
            ErrorCode::Busy.because(format!("no validator has given this node the block's {part}"))
        })
    };
    download.answer((&Desk::from_ref(&api), client, &request), fetch).await
}

fn find(api: &Api, shard: u16, slot: u32, part: BlockPart) -> Result<Download, ErrorBody> {
    // A node that has lost its seat may be the last to hold them.
    let history = api.history_that(|it| it.find(shard, slot).is_ok_and(|it| it.is_some()))?;
    let ledger = history.ledger();
    if let Some(block) = undecided(ledger, shard, slot) {
        return Download::of_undecided(block, part);
    }
    let verdict = history.find(shard, slot)?.ok_or_else(|| {
        ErrorCode::NotFound.because(format!("shard {shard}, slot {slot}: no block is in the log"))
    })?;
    let download = Download::of_verdict(&verdict, part)?;
    let until_us = api.node.retention().until_us(ledger, verdict.closed_us);
    // Later blocks may have named the same code.
    let is_kept =
        ledger.now_us() <= until_us || api.node.archive().blocks().has(&(shard, download.content));
    is_kept.then_some(download).ok_or_else(|| {
        let kept_s = (until_us - verdict.closed_us) / 1_000_000;
        ErrorCode::NotKept.because(format!("validators kept this block's bytes for {kept_s} s"))
    })
}
