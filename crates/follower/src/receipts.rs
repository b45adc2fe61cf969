//! Answers to submissions. Only a verdict proves that something is in the log, so until the follower
//! has one, it passes its upstreams' word on as a hint, with 202.

use crate::{
    agreement::{Reply, agreed},
    follower::Follower,
    forwarding::{Among, Route, Via},
    lengths,
    places::Errand,
};
use axum::{
    Extension, Json,
    extract::State,
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{MethodRouter, post},
};
use lattice_api::{
    Desk, NoKeys, Parcel, Peer, Query, Source, Submission, Unread, closed_receipt,
    wire::{ErrorBody, ErrorCode, Outcome, PetitionReceipt, Receipt, WaitsFor},
};
use lattice_protocol::{BlockRef, Digest, Entry, Manifest, Petition, Report, Signed};
use reqwest::RequestBuilder;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;

const ADVICE: &str = "a follower answers 200 only once a verdict proves it, and never to a motion or an \
    approval. Take `hint` for the unproved answer, or send this to a validator";

/// A 202, with a word for the author of a program that waits for a 200.
fn unproved(receipt: impl Serialize) -> Response {
    #[derive(Serialize)]
    struct Advised<T> {
        #[serde(flatten)]
        receipt: T,
        advice: &'static str,
    }
    (StatusCode::ACCEPTED, Json(Advised { receipt, advice: ADVICE })).into_response()
}

pub type Sender = (Uri, Via, Extension<Peer>);

async fn forward(
    follower: &Follower,
    (uri, via, Extension(client)): Sender,
    errand: Errand,
    fill: impl Fn(RequestBuilder) -> RequestBuilder,
) -> Result<Reply, ErrorBody> {
    let route = Route::choose(follower, &via, Among::Any)?;
    let place = follower.places.take(client, errand)?;
    agreed(&route.ask(Some(place), |upstream| fill(upstream.post(uri.path())), |_| false).await?)
}

/// `None` unless the follower has a verdict for the entry's slot.
fn proved_receipt(follower: &Follower, entry: &Entry) -> Result<Option<Receipt>, ErrorBody> {
    let proved = follower.latest();
    match proved.ensure_growing().and_then(|()| closed_receipt(&proved, entry)) {
        // A validator's ledger can tell that a slot is not among the verdicts that are lacking.
        Err(error) if matches!(error.code, ErrorCode::CatchingUp | ErrorCode::Forked) => Ok(None),
        receipt => receipt,
    }
}

pub async fn take_block(
    State(follower): State<Arc<Follower>>,
    Extension(desk): Extension<Desk>,
    sender: Sender,
    Parcel { block, unread, .. }: Parcel,
) -> Result<Response, ErrorBody> {
    let (client, reference) = (sender.2.0, block.message.reference());
    let ask = async |errand| {
        let is_signed = matches!(errand, Errand::Entry(_));
        let reply = match unread {
            Some(unread) => {
                upload(&follower, (&sender.1, client, errand), &desk, &block, unread).await?
            }
            None if is_signed && let Some(last) = follower.repeats.answer(reference) => {
                return Ok(last);
            }
            None => forward(&follower, sender, errand, |it| it.json(&block)).await?,
        };
        if is_signed {
            follower.repeats.note(reference, reply);
        }
        Ok(reply)
    };
    let answer = take(&follower, (Entry::Block(block), reference), ask).await;
    match &answer {
        Ok(answer) if answer.status() == StatusCode::OK => follower.repeats.forget(reference),
        Ok(_) => {}
        Err(refusal) => follower.lengths.note_refusal(refusal),
    }
    answer
}

async fn upload(
    follower: &Follower,
    sender @ (via, client, errand): (&Via, Peer, Errand),
    desk: &Desk,
    block: &Signed<Manifest>,
    mut unread: Unread,
) -> Result<Reply, ErrorBody> {
    if let Some(reply) = lengths::answer_without_bytes(follower, sender, block, &mut unread).await?
    {
        return Ok(reply);
    }
    let load = unread.receive(desk, client).await?;
    let route = Route::choose(follower, via, Among::Any)?;
    let _place = follower.places.take(client, errand)?;
    route.upload(block, &load).await
}

pub async fn take_report(
    State(follower): State<Arc<Follower>>,
    sender: Sender,
    _: Query<NoKeys>,
    Submission(report): Submission<Signed<Report>>,
) -> Result<Response, ErrorBody> {
    let ask = async |errand| forward(&follower, sender, errand, |it| it.json(&report)).await;
    take(&follower, (Entry::Report(report), report.message.block), ask).await
}

/// `ask` gives the upstreams' word, and is called only if no verdict settles the entry.
async fn take(
    follower: &Follower,
    (entry, block): (Entry, BlockRef),
    ask: impl AsyncFnOnce(Errand) -> Result<Reply, ErrorBody>,
) -> Result<Response, ErrorBody> {
    let is_signed = follower.held().succession.current().verify_entry(&entry).is_ok();
    if is_signed && let Some(receipt) = proved_receipt(follower, &entry)?.filter(|it| !it.uncertain)
    {
        return Ok(receipt.into_response());
    }
    // Only a validator knows former keys, and the reports that an undisputed verdict leaves out.
    let reply = ask(if is_signed { Errand::of(&entry) } else { Errand::Unsigned }).await?;
    let (hint, pending) = (reply.word(), Receipt::pending(block));
    if hint.is_none() {
        let Reply { waits_for, lacks_bytes, .. } = reply;
        return Ok(Receipt { waits_for, lacks_bytes, ..pending }.into_response());
    }
    Ok(match proved_receipt(follower, &entry)? {
        Some(receipt) => {
            Receipt { hint: hint.filter(|_| receipt.uncertain), ..receipt }.into_response()
        }
        None => unproved(Receipt { waits_for: Some(WaitsFor::Proof), hint, ..pending }),
    })
}

/// No proof shows that one is in the log, so each gets 202.
pub fn petition<T>(
    wrap: fn(Signed<T>) -> Petition,
    motion_of: fn(&T) -> Digest,
) -> MethodRouter<Arc<Follower>>
where
    Signed<T>: Clone + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    post(
        async move |State(follower): State<Arc<Follower>>,
                    sender: Sender,
                    _: Query<NoKeys>,
                    Submission(signed): Submission<Signed<T>>| {
            let committee = follower.held().succession.current().clone();
            // An arrival brings its own key, so anyone can sign one.
            let errand = match wrap(signed.clone()) {
                Petition::Arrival(_) => Errand::Unsigned,
                other => committee
                    .verify_petitioner(&other)
                    .map_or(Errand::Unsigned, |()| Errand::Petition),
            };
            let hint = forward(&follower, sender, errand, |it| it.json(&signed)).await?.word();
            let (status, motion) = (Outcome::Pending, motion_of(&signed.message));
            Ok::<_, ErrorBody>(unproved(PetitionReceipt { status, motion, hint }))
        },
    )
}
