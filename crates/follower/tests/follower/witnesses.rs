//! Proofs on their way back to validators whose disks have gone back.

use crate::rig::{Running, Validator, genesis, listen, until, verdicts};
use futures::future::join_all;
use lattice_api::{
    Source,
    following::{Ending, Testimony},
    limits::TESTIMONY_BYTES,
    wire::ErrorCode,
};
use lattice_protocol::{Change, Digest, Secret};
use std::sync::Arc;

/// A network as it was after so many handovers, and as its snapshots have it.
async fn lost_and_restored(handovers: u16) -> (Validator, Validator) {
    let lost = Validator::with(&genesis(), &verdicts(0..4)).await;
    (0..handovers).for_each(|newcomer| lost.rotate(newcomer));
    lost.grow(&verdicts(4..8));
    (lost, Validator::with(&genesis(), &verdicts(0..4)).await)
}

async fn is_shown(restored: &Validator, lost: &Validator) {
    let era = restored.latest().succession().current().era();
    let due = lost.latest().testimony(era, TESTIMONY_BYTES).unwrap();
    let is_due = |it: &Testimony| (&it.handovers, &it.finality) == (&due.handovers, &due.finality);
    until(|| restored.conduct.lock().testimonies.iter().any(is_due)).await;
}

#[tokio::test]
async fn a_proof_passes_through_any_line_or_circle_of_followers() {
    async fn pass((between, handovers, is_circle): (usize, u16, bool)) {
        let (lost, restored) = lost_and_restored(handovers).await;
        let places = join_all((0..between).map(|_| listen())).await;
        let last = places[between - 1].1.clone();
        let mut upstreams = vec![restored.url.clone()];
        upstreams.extend(is_circle.then(|| last.clone()));
        let line = Vec::from_iter(places.into_iter().map(|place| {
            let before = std::mem::replace(&mut upstreams, vec![place.1.clone()]);
            let before = Vec::from_iter(before.iter().map(String::as_str));
            Running::at(place, &genesis(), &Arc::default(), &before)
        }));
        Running::behind(&[&lost.url, &last]).await;
        is_shown(&restored, &lost).await;
        until(|| line.iter().all(|it| it.status().verdict_count == 4)).await;
        assert!(line.iter().all(|it| it.status().era == 0), "it serves what it was only told");
    }
    join_all([(1, 0, false), (1, 2, false), (10, 1, false), (3, 1, true)].map(pass)).await;
}

#[tokio::test]
async fn so_does_one_with_more_handovers_than_fit_a_request() {
    let (lost, restored) = lost_and_restored(230).await;
    assert!(lost.latest().testimony(0, TESTIMONY_BYTES).unwrap().finality.is_none());
    let between = Running::behind(&[&restored.url]).await;
    Running::behind(&[&lost.url, between.client.url()]).await;
    is_shown(&restored, &lost).await;
    (0..100).for_each(|newcomer| restored.rotate(newcomer));
    is_shown(&restored, &lost).await;
}

#[tokio::test]
async fn a_handover_that_fits_no_request_is_shown_without_its_changes() {
    let (lost, restored) = lost_and_restored(0).await;
    let key = Secret::test_producer(0, 9).signing_key();
    lost.end_era(vec![Change::Producer { shard: 0, key }; 3000], |_| {});
    let whole = lost.latest().testimony(0, TESTIMONY_BYTES).unwrap().handovers.remove(0);
    assert!(serde_json::to_vec(&whole).unwrap().len() > TESTIMONY_BYTES);
    let (between, ending) = (Running::behind(&[&restored.url]).await, Ending::from(whole));

    let forged = Ending { changes: Digest::of(&[b"others"]), ..ending.clone() };
    let forged = Testimony { ending: Some(forged), ..Testimony::default() };
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("{}/v1/proofs", between.client.url())).json(&forged);
    assert_eq!(request.send().await.unwrap().status(), 403);

    Running::behind(&[&lost.url, between.client.url()]).await;
    let is_due = |it: &Testimony| it.ending.as_ref() == Some(&ending);
    until(|| restored.conduct.lock().testimonies.iter().any(is_due)).await;
}

#[tokio::test]
async fn an_upstream_that_cannot_serve_its_history_is_shown_the_proof_too() {
    async fn refuse(code: ErrorCode) {
        let (lost, restored) = lost_and_restored(1).await;
        restored.conduct.lock().refuses_history = Some(code);
        Running::behind(&[&lost.url, &restored.url]).await;
        is_shown(&restored, &lost).await;
    }
    use ErrorCode::*;
    join_all([CatchingUp, Damaged, Busy, RateLimited, Internal].map(refuse)).await;
}

#[tokio::test]
async fn a_follower_refuses_a_false_proof_and_passes_on_the_true_one_after_it() {
    let (lost, restored) = lost_and_restored(2).await;
    let between = Running::behind(&[&restored.url]).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let tell = async |alter: fn(&mut Testimony)| {
        let mut testimony = lost.latest().testimony(0, TESTIMONY_BYTES).unwrap();
        alter(&mut testimony);
        let request = http.post(format!("{}/v1/proofs", between.client.url())).json(&testimony);
        request.send().await.unwrap().status()
    };
    assert_eq!(tell(|it| it.handovers.clear()).await, 403);
    assert_eq!(tell(|it| it.handovers[1].changes.clear()).await, 403);
    assert_eq!(tell(|it| it.finality.as_mut().unwrap().header.height += 9).await, 403);
    assert_eq!(tell(|_| {}).await, 200);
    is_shown(&restored, &lost).await;
}

#[tokio::test]
async fn an_unknown_key_is_refused_at_any_depth_of_a_proof() {
    let (lost, restored) = lost_and_restored(1).await;
    let url = format!("{}/v1/proofs", Running::behind(&[&restored.url]).await.client.url());
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for place in ["", "/finality", "/finality/header", "/finality/certificate", "/handovers/0"] {
        let mut body = serde_json::json!(lost.latest().testimony(0, TESTIMONY_BYTES).unwrap());
        body.pointer_mut(place).unwrap()["colour"] = 1.into();
        assert_eq!(http.post(&url).json(&body).send().await.unwrap().status(), 400, "{place}");
    }
}
