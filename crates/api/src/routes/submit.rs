//! Blocks and reports from clients.

use super::{
    block_bytes,
    extract::{NoKeys, Query, Submission},
    receipts::{confirmed, shown},
};
use crate::{
    history::{History, Proved},
    limits::PARENT_AWAITED_FOR,
    overload,
    parcel::{Parcel, WithQuery},
    server::Peer,
    source::Desk,
    state::Api,
    wire::{ErrorBody, ErrorCode, Outcome, Receipt, WaitsFor},
};
use axum::{
    Extension, Json,
    extract::{FromRef, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use lattice_ledger::{Admissibility, Refusal};
use lattice_protocol::{BlockRef, Entry, Evidence, Manifest, Report, Signed, Verdict};
use std::{fmt::Display, ops::RangeInclusive};
use tokio::time::{Instant, timeout_at};

type Answer = Result<Receipt, ErrorBody>;

/// Submit a block, signed by its shard's producer
///
/// To send its bytes with it, put the JSON on one line in the header `Lattice-Block`, and the bytes in the body.
#[utoipa::path(post, path = "/v1/blocks", tag = "submit",
    request_body(content((Signed<Manifest> = "application/json"), (Vec<u8> = "application/octet-stream"))),
    params(WithQuery, ("Lattice-Block" = Option<String>, Header, nullable = false, description = "The signed block, if the body holds its bytes")),
    responses(
        (status = 200, description = "`counted` or `repeat`: it will get a verdict", body = Receipt),
        (status = 202, description = "`pending`: send it again. With `\"waits_for\": \"data\"` it is in the log, but may lapse. With `\"parent\"` it waits for an ancestor", body = Receipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 409, description = "`slot-taken`: another block has this shard and slot", body = ErrorBody),
        (status = 413, description = "`too-large`: the bytes are longer than the block says, or than the rules allow", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_block(
    State(api): State<Api>,
    Extension(client): Extension<Peer>,
    parcel: Parcel,
) -> Result<Receipt, ErrorBody> {
    let Parcel { block, is_hurried, .. } = parcel;
    let is_sent_again = block_bytes::take(&api, client, parcel).await?;
    // Once a lapsed block is in the log again, it looks like a new one.
    let lacked_bytes = block_bytes::are_lacking(&api, &block.message);
    let Manifest { shard, parent, .. } = block.message;
    let is_next = parent.is_none() || parent == api.node.settled().ledger.head(shard);
    let places = Desk::from_ref(&api).shares.waiting_children.clone();
    let place = if is_next || is_hurried { None } else { places.lease(client, 1) };
    let may_wait = (is_next && !is_hurried) || place.is_some();
    let attempt = async |deadline: Instant| {
        if !may_wait && let Some(receipt) = left_in_line(&api, block) {
            return Ok(receipt);
        }
        let receipt = take_block(&api, block, deadline).await?;
        let deadline = if may_wait { deadline } else { Instant::now() };
        // A client sends it again as soon as it has this answer.
        if receipt.waits_for == Some(WaitsFor::Parent) {
            let has_parent = |it: &History| !it.ledger().lacks_parent(&block.message);
            let until = deadline.min(Instant::now() + PARENT_AWAITED_FOR);
            _ = timeout_at(until, shown(&api, has_parent)).await;
        }
        once_sure_of_a_verdict(&api, receipt, deadline).await
    };
    let answer = confirmed(&api, attempt).await;
    if answer.as_ref().is_err_and(|error| error.code == ErrorCode::Busy)
        && !overload::is_own_fault(&api.node.settled().ledger, block.message.shard)
    {
        api.note_turned_away();
    }
    let lacks_bytes = lacked_bytes
        || block_bytes::are_lacking(&api, &block.message)
        || (is_sent_again && block_bytes::may_be_stuck_here(&api, &block.message));
    answer.map(|receipt| Receipt {
        lacks_bytes: lacks_bytes && receipt.status == Outcome::Pending,
        ..receipt
    })
}

/// Submit a report, signed by its validator
#[utoipa::path(post, path = "/v1/reports", tag = "submit", request_body = Signed<Report>,
    responses(
        (status = 200, description = "`counted`, `repeat` or `late`", body = Receipt),
        (status = 202, description = "`pending`: send it again", body = Receipt),
        (status = 403, description = "`bad-signature`", body = ErrorBody),
        (status = 404, description = "`unknown-block`: no such block is in the log", body = ErrorBody),
        (status = 409, description = "`slot-taken`: another block has this shard and slot", body = ErrorBody),
        (status = 422, description = "`refused` by the ledger", body = ErrorBody),
    ),
)]
pub async fn submit_report(
    State(api): State<Api>,
    _: Query<NoKeys>,
    Submission(signed): Submission<Signed<Report>>,
) -> Result<Receipt, ErrorBody> {
    let receipt = confirmed(&api, |deadline| take_report(&api, signed, deadline)).await?;
    if receipt.status != Outcome::Late {
        return Ok(receipt);
    }
    Ok(match History::of(&api.node).has_counted(&signed.message)? {
        Some(true) => Receipt { status: Outcome::Repeat, ..receipt },
        Some(false) => receipt,
        // It will never know, so after a 503 a client would go on repeating the request for good.
        None => Receipt { uncertain: true, ..receipt },
    })
}

/// A block is logged from its place in line, whether or not its client waits.
fn left_in_line(api: &Api, signed: Signed<Manifest>) -> Option<Receipt> {
    let (history, block) = (api.growing_history().ok()?, signed.message);
    let may_count = history.ledger().admissibility(&Entry::Block(signed)).may_count();
    (may_count && api.node.keep_in_line(signed)).then(|| {
        api.note_sent(signed);
        let waits_for = history.ledger().lacks_parent(&block).then_some(WaitsFor::Parent);
        Receipt { waits_for, ..Receipt::pending(block.reference()) }
    })
}

async fn take_block(api: &Api, signed: Signed<Manifest>, deadline: Instant) -> Answer {
    let (entry, block) = (Entry::Block(signed), signed.message.reference());
    let history = api.growing_history().inspect_err(|error| {
        if error.code == ErrorCode::CatchingUp && api.node.keep_in_line(signed) {
            api.note_sent(signed);
        }
    })?;
    if let Err(refusal) = authenticate(&history, &entry) {
        let is_by_its_key = |logged_us| api.is_by_producer_at(&history, &signed, logged_us);
        let is_logged = life_of(&history, block)?.map(|life_us| is_by_its_key(*life_us.start()));
        return match is_logged.transpose()? {
            Some(true) => receipt(block, Some(Admissibility::Repeat)),
            _ => Err(refusal),
        };
    }
    // The ledger forgets old slots, and the archive does not. But none that is free has a verdict.
    let verdict = match history.ledger().admissibility(&entry).may_count() {
        true => None,
        false => history.find(block.shard, block.slot)?,
    };
    let admissibility = match verdict {
        Some(verdict) => Some(standing_of_block(&verdict, block)),
        None => settle(api, history, entry, deadline).await?,
    };
    receipt(block, admissibility)
}

/// B9, H6: a block may lapse until it has a dispute, or it and its ancestors have classes. A 200
/// would promise its verdict.
async fn once_sure_of_a_verdict(api: &Api, receipt: Receipt, deadline: Instant) -> Answer {
    let block @ BlockRef { shard, slot, .. } = receipt.block;
    if receipt.status == Outcome::Pending {
        return Ok(receipt);
    }
    let may_lapse = |it: &History| it.ledger().may_lapse(shard, slot);
    _ = timeout_at(deadline, shown(api, |history| may_lapse(history) != Some(true))).await;
    let history = History::of(&api.node);
    // The node may know of a verdict that it has yet to fetch, but one request more will find that.
    let is_sure = match may_lapse(&history) {
        Some(may_lapse) => !may_lapse,
        None => history.find(shard, slot)?.is_some(),
    };
    let has_lapsed = history.ledger().lapsed_block(shard, slot).is_some();
    let waits_for = match history.ledger().waiting_block(shard, slot) {
        Some(_) => Some(WaitsFor::Parent),
        None => (may_lapse(&history).is_some() || has_lapsed).then_some(WaitsFor::Data),
    };
    Ok(if is_sure { receipt } else { Receipt { waits_for, ..Receipt::pending(block) } })
}

async fn take_report(api: &Api, signed: Signed<Report>, deadline: Instant) -> Answer {
    let (entry, report) = (Entry::Report(signed), signed.message);
    let history = api.growing_history()?;
    let verdict = history.find(report.block.shard, report.block.slot)?;
    let mut admissibility =
        verdict.map(|verdict| admissibility_in_closed_slot(Some(&verdict), &report));
    if let Err(refusal) = authenticate(&history, &entry) {
        return receipt_for_a_former_key(&history, &signed, admissibility)?.ok_or(refusal);
    }
    if admissibility.is_none() {
        admissibility = settle(api, history, entry, deadline).await?;
        // The block closed while this report waited, and a copy of it may have counted first.
        if admissibility == Some(Admissibility::Late) {
            // If it waits for its parent, only its verdict will show whether this report has counted.
            let BlockRef { shard, slot, .. } = report.block;
            let has_ended = |it: &History| it.ledger().waiting_block(shard, slot).is_none();
            if timeout_at(deadline, shown(api, has_ended)).await.is_err() {
                return receipt(report.block, None);
            }
            let verdict = History::of(&api.node).find(shard, slot)?;
            admissibility = Some(admissibility_in_closed_slot(verdict.as_ref(), &report));
        }
    }
    receipt(report.block, admissibility)
}

/// A replaced key gets nothing more counted, but hears what became of its report. `closed` is the
/// report's standing, if its slot has a verdict.
fn receipt_for_a_former_key(
    history: &History,
    signed: &Signed<Report>,
    closed: Option<Admissibility>,
) -> Result<Option<Receipt>, ErrorBody> {
    let (ledger, Report { validator, block, .. }) = (history.ledger(), signed.message);
    let admissibility = closed.unwrap_or_else(|| ledger.admissibility(&Entry::Report(*signed)));
    // Protocol 5 kept an objection for the backing across a change of keys. It has yet to count.
    let is_held = ledger.open_block(block.shard, block.slot).is_some_and(|it| it.holds(signed));
    match life_of(history, block)?.filter(|_| is_held || admissibility.is_over()) {
        Some(life_us) if history.is_by_a_holder(validator, signed, &life_us)? => {
            receipt(block, (!is_held).then_some(admissibility)).map(Some)
        }
        _ => Ok(None),
    }
}

/// What the verdict of an entry's slot proves of it, which needs no ledger. It checks no signature.
pub fn closed_receipt(history: &Proved, entry: &Entry) -> Result<Option<Receipt>, ErrorBody> {
    let (block, report) = match entry {
        Entry::Block(signed) => (signed.message.reference(), None),
        Entry::Report(signed) => (signed.message.block, Some(&signed.message)),
        _ => return Ok(None),
    };
    let Some(verdict) = history.find(block.shard, block.slot)? else { return Ok(None) };
    let admissibility = match report {
        Some(report) => admissibility_in_closed_slot(Some(&verdict), report),
        None => standing_of_block(&verdict, block),
    };
    let uncertain = report.is_some() && !verdict.disputed;
    Ok(Some(Receipt { uncertain, ..receipt(block, Some(admissibility))? }))
}

fn standing_of_block(verdict: &Verdict, block: BlockRef) -> Admissibility {
    if verdict.block() == block { Admissibility::Repeat } else { Refusal::OtherBlock.into() }
}

/// By the keys in force.
pub(super) fn authenticate(history: &Proved, entry: &Entry) -> Result<(), ErrorBody> {
    let checked = history.succession().current().verify_entry(entry);
    checked.map_err(|cause| ErrorCode::BadSignature.because(cause))
}

/// The log times at which the block was open, if it is in the log.
pub(super) fn life_of(
    history: &History,
    block: BlockRef,
) -> Result<Option<RangeInclusive<u64>>, ErrorBody> {
    if let Some(open) = history.ledger().open_block(block.shard, block.slot) {
        return Ok((open.reference == block).then_some(open.logged_us..=u64::MAX));
    }
    if let Some(waiting) = history.ledger().waiting_block(block.shard, block.slot) {
        return Ok((waiting.reference == block).then_some(waiting.logged_us..=u64::MAX));
    }
    let verdict = history.find(block.shard, block.slot)?.filter(|found| found.block() == block);
    Ok(verdict.map(|verdict| verdict.logged_us..=verdict.closed_us))
}

/// The ledger calls a report late in any slot that takes no more blocks, even one that it gave up
/// unused. Only a dispute's verdict says which reports counted.
fn admissibility_in_closed_slot(verdict: Option<&Verdict>, report: &Report) -> Admissibility {
    let Some(verdict) = verdict else { return Admissibility::UnknownBlock };
    let counted = verdict.reports.iter().find(|counted| counted.validator == report.validator);
    match counted.map(Evidence::reading) {
        _ if verdict.block() != report.block => Refusal::OtherBlock.into(),
        Some(reading) if reading == report.reading => Admissibility::Repeat,
        Some(_) => Admissibility::Conflicting,
        None => Admissibility::Late,
    }
}

/// The entry's final standing, or `None` if it has none in time.
async fn settle(
    api: &Api,
    history: History,
    entry: Entry,
    deadline: Instant,
) -> Result<Option<Admissibility>, ErrorBody> {
    // Anyone can replay a signed entry, so what is already settled never reaches the node's thread.
    let admissibility = history.ledger().admissibility(&entry);
    let may_change = admissibility.may_count() || admissibility == Admissibility::UnknownBlock;
    if !may_change && !history.ledger().wants(&entry) {
        return Ok(Some(admissibility));
    }
    drop(history);
    if let Entry::Block(block) = entry {
        api.note_sent(block);
    }
    let answer = timeout_at(deadline, api.node.submit(entry)).await.ok().transpose();
    answer.map_err(|busy| ErrorCode::Busy.because(busy))
}

pub(super) fn receipt(
    block: BlockRef,
    admissibility: Option<Admissibility>,
) -> Result<Receipt, ErrorBody> {
    let fail = |code: ErrorCode, cause: &dyn Display| {
        code.because(format!("shard {}, slot {}: {cause}", block.shard, block.slot))
    };
    let conflicting = admissibility == Some(Admissibility::Conflicting);
    let status = match admissibility {
        None => Outcome::Pending,
        Some(Admissibility::Admissible) => Outcome::Counted,
        Some(Admissibility::Repeat | Admissibility::Conflicting) => Outcome::Repeat,
        Some(Admissibility::Late) => Outcome::Late,
        Some(Admissibility::UnknownBlock) => {
            return Err(fail(ErrorCode::UnknownBlock, &"no block is in the log"));
        }
        Some(Admissibility::Refused(Refusal::ParentUnknown)) => {
            return Ok(Receipt { waits_for: Some(WaitsFor::Parent), ..Receipt::pending(block) });
        }
        Some(Admissibility::Refused(refusal)) => {
            let code = match refusal {
                Refusal::OtherBlock => ErrorCode::SlotTaken,
                Refusal::ChainHeldUp
                | Refusal::ShardBusy
                | Refusal::ShardInDebt
                | Refusal::ShardOverQuota
                | Refusal::ShardLacksData => ErrorCode::Busy,
                Refusal::TooLong(_) => ErrorCode::TooLarge,
                _ => ErrorCode::Refused,
            };
            return Err(fail(code, &refusal));
        }
    };
    Ok(Receipt { status, conflicting, ..Receipt::pending(block) })
}

impl IntoResponse for Receipt {
    fn into_response(self) -> Response {
        let is_pending = self.status == Outcome::Pending;
        (if is_pending { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(self)).into_response()
    }
}

#[cfg(test)]
mod former_keys;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{valid, verdict};
    use lattice_protocol::Role;

    #[test]
    fn a_report_is_late_only_if_its_block_has_a_verdict() {
        let verdict = verdict(0, 0);
        let report = valid(0, Role::Checker, 1).report(verdict.block()).message;
        assert_eq!(admissibility_in_closed_slot(Some(&verdict), &report), Admissibility::Late);
        assert_eq!(admissibility_in_closed_slot(None, &report), Admissibility::UnknownBlock);
    }
}
