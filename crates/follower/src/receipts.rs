//! Answers to submissions. Only a verdict proves that something is in the log, so until the follower
//! has one, it passes its upstreams' word on as a hint, with 202.

use crate::{
    agreement::{Reply, agreed},
    follower::Follower,
    forwarding::{Among, Route, Via},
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
    NoKeys, Peer, Query, Source, Submission, closed_receipt,
    wire::{ErrorBody, ErrorCode, Outcome, PetitionReceipt, Receipt, WaitsFor},
};
use lattice_protocol::{BlockRef, Digest, Entry, Petition, Signed};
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
    body: &(impl Serialize + Sync),
) -> Result<Reply, ErrorBody> {
    let route = Route::choose(follower, &via, Among::Any)?;
    let place = follower.places.take(client, errand)?;
    agreed(
        &route.ask(Some(place), |upstream| upstream.post(uri.path()).json(body), |_| false).await?,
    )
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

pub fn entry<T>(
    wrap: fn(Signed<T>) -> Entry,
    block_of: fn(&T) -> BlockRef,
) -> MethodRouter<Arc<Follower>>
where
    Signed<T>: Copy + Serialize + DeserializeOwned + Send + Sync + 'static,
{
    post(
        async move |State(follower): State<Arc<Follower>>,
                    sender: Sender,
                    _: Query<NoKeys>,
                    Submission(signed): Submission<Signed<T>>| {
            let entry = wrap(signed);
            let is_signed = follower.held().succession.current().verify_entry(&entry).is_ok();
            if is_signed
                && let Some(receipt) = proved_receipt(&follower, &entry)?.filter(|it| !it.uncertain)
            {
                return Ok(receipt.into_response());
            }
            // Only a validator knows former keys, and the reports that an undisputed verdict leaves out.
            let errand = if is_signed { Errand::of(&entry) } else { Errand::Unsigned };
            let reply = forward(&follower, sender, errand, &signed).await?;
            let (hint, pending) = (reply.word(), Receipt::pending(block_of(&signed.message)));
            if hint.is_none() {
                return Ok(Receipt { waits_for: reply.waits_for, ..pending }.into_response());
            }
            Ok::<_, ErrorBody>(match proved_receipt(&follower, &entry)? {
                Some(receipt) => {
                    Receipt { hint: hint.filter(|_| receipt.uncertain), ..receipt }.into_response()
                }
                None => unproved(Receipt { waits_for: Some(WaitsFor::Proof), hint, ..pending }),
            })
        },
    )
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
            let hint = forward(&follower, sender, errand, &signed).await?.word();
            let (status, motion) = (Outcome::Pending, motion_of(&signed.message));
            Ok::<_, ErrorBody>(unproved(PetitionReceipt { status, motion, hint }))
        },
    )
}
