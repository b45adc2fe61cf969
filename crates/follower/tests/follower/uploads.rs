//! A producer's blocks get through a follower, with their bytes, whatever else is waiting there.

use crate::{
    block_bytes::behind_routes,
    mock::SEED,
    rig::{Running, genesis},
};
use axum::{
    Router,
    body::{Bytes, to_bytes},
    extract::Request,
    http::StatusCode,
    routing::post,
};
use futures::future::join_all;
use lattice_api::{
    client::{ClientError, once_sure},
    wire::{ErrorBody, ErrorCode, Receipt, WaitsFor},
};
use lattice_protocol::{Block, Content, Manifest, Secret, Signed};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

/// The follower takes key 0 for the shard's.
fn signed_by(key: u16, slot: u32, data: &[u8]) -> Signed<Manifest> {
    let (salt, result) = <_>::default();
    let block = Block { shard: 0, slot, units: 1, salt, result };
    let block = Manifest { data: Content::of(data), ..block.into() };
    Secret::test_producer(SEED, key).sign(genesis().id(), block)
}

fn pending() -> Receipt {
    let (salt, result) = <_>::default();
    Receipt::pending(Block { shard: 0, slot: 1, units: 1, salt, result }.reference())
}

/// It refuses an empty body as a validator does that wants the bytes. `answer` gets them, if any came.
fn door<Answer: Future<Output = Receipt> + Send>(
    answer: impl Fn(Option<Bytes>) -> Answer + Clone + Send + Sync + 'static,
) -> Router {
    let take = move |request: Request| async move {
        let has_bytes = request.headers().contains_key("lattice-block");
        let is_hurried = request.headers().get("prefer").is_some_and(|it| it == "respond-async");
        let body = to_bytes(request.into_body(), usize::MAX).await.unwrap();
        assert!(is_hurried || !has_bytes || body.is_empty(), "a validator would hold its turn");
        match body.is_empty() {
            true => Err(ErrorCode::BadRequest.because("the body is shorter")),
            false => Ok(answer(has_bytes.then_some(body)).await),
        }
    };
    Router::new().route("/v1/blocks", post(take))
}

async fn upload(to: &Running, key: u16, slot: u32, data: &Bytes) -> Result<Receipt, ClientError> {
    to.client.submit_block_with(&signed_by(key, slot, data), Some(data.clone()), None).await
}

#[tokio::test]
async fn bytes_under_a_key_that_only_validators_know_are_passed_on_by_each_follower_of_a_line() {
    let taken = Arc::<Mutex<Vec<Option<Bytes>>>>::default();
    let (validator, near) = behind_routes([taken.clone(), taken.clone()].map(|taken| {
        door(move |bytes| {
            taken.lock().push(bytes);
            async { pending() }
        })
    }))
    .await;
    let far = Running::behind(&[near.client.url()]).await;
    validator.run_until(|| far.is_ready_with(1)).await;
    for (follower, key) in [(&near, 0), (&near, 1), (&far, 1)] {
        validator.grow(&[]);
        let forged = signed_by(key, 1, b"true");
        let refusal =
            once_sure(|| follower.client.submit_block_with(&forged, Some("lies".into()), None));
        assert_eq!(refusal.await.err().and_then(|it| it.code()), Some(ErrorCode::BadRequest));
        let data = Bytes::from("true");
        once_sure(|| upload(follower, key, 1, &data)).await.unwrap();
        let taken = std::mem::take(&mut *taken.lock());
        assert!(
            !taken.is_empty() && taken.iter().all(|it| it.as_ref() == Some(&data)),
            "{taken:?}"
        );
    }
}

#[tokio::test]
async fn bytes_under_a_false_key_are_refused_and_never_passed_on() {
    let refuse = async |request: Request| -> ErrorBody {
        let code = match to_bytes(request.into_body(), 0).await {
            Ok(_) => ErrorCode::BadSignature,
            Err(_) => ErrorCode::Refused,
        };
        code.because("it says so")
    };
    let (_validator, follower) =
        behind_routes([(); 2].map(|()| Router::new().route("/v1/blocks", post(refuse)))).await;
    let data = Bytes::from("true");
    let refusal = once_sure(|| upload(&follower, 1, 1, &data)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::BadSignature));
}

#[tokio::test]
async fn one_upstream_cannot_hide_that_another_lacks_the_bytes() {
    let doors = [false, true]
        .map(|lacks_bytes| door(move |_| async move { Receipt { lacks_bytes, ..pending() } }));
    let (validator, follower) = behind_routes(doors).await;
    // It draws their order by lot.
    for _ in 0..12 {
        validator.grow(&[]);
        assert!(follower.client.submit_block(&signed_by(0, 1, b"true")).await.unwrap().lacks_bytes);
    }
}

#[tokio::test]
async fn the_repeats_of_a_long_chain_s_backlog_are_forwarded_only_now_and_then() {
    let backlog = Vec::from_iter((1..=100).map(|slot| signed_by(0, slot, b"")));
    let counts = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let (validator, follower) = behind_routes(counts.clone().map(|count| {
        door(move |_| {
            count.fetch_add(1, Relaxed);
            async { Receipt { waits_for: Some(WaitsFor::Parent), ..pending() } }
        })
    }))
    .await;
    let send = async |block| {
        let receipt = once_sure(|| follower.client.submit_block(block)).await.unwrap();
        assert_eq!(receipt.waits_for, Some(WaitsFor::Parent));
    };
    join_all(backlog.iter().map(send)).await;
    let (began, before) = (Instant::now(), counts[0].load(Relaxed));
    let forwarded = || (counts[0].load(Relaxed) - before) as u64;
    // Its place in line may have been lost, so it must be forwarded in the end.
    while forwarded() < 2 {
        validator.grow(&[]);
        send(&backlog[0]).await;
        sleep(Duration::from_millis(20)).await;
    }
    assert!(began.elapsed() >= Duration::from_secs(1), "each repeat is forwarded");
}

#[tokio::test]
async fn of_a_backlog_of_uploads_an_upstream_gets_only_some_at_once() {
    let [at_once, most] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let counters = (at_once, most.clone());
    let slow = door(move |_| {
        let (at_once, most) = counters.clone();
        async move {
            most.fetch_max(at_once.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(Duration::from_secs(3)).await;
            at_once.fetch_sub(1, Relaxed);
            pending()
        }
    });
    let data = Bytes::from("true");
    let backlog = Vec::from_iter((1..=48).map(|slot| signed_by(0, slot, &data)));
    let (_validator, follower) = behind_routes([slow, Router::new()]).await;
    let send = |block| follower.client.submit_block_with(block, Some(data.clone()), None);
    let receipts = join_all(backlog.iter().map(|it| once_sure(move || send(it)))).await;
    assert!(receipts.iter().all(Result::is_ok));
    assert!(most.load(Relaxed) <= 32, "{most:?}");
}

#[tokio::test]
async fn an_upstream_that_holds_uploads_takes_neither_the_producer_s_time_nor_its_room() {
    let doors = [false, true].map(|hangs| {
        door(move |_| async move {
            if hangs {
                std::future::pending::<()>().await;
            }
            pending()
        })
    });
    let data = Bytes::from(vec![7; 8 << 20]);
    let (validator, follower) = behind_routes(doors).await;
    // One more than an address may have under way for a shard.
    for slot in 1..=5 {
        validator.grow(&[]);
        let sent = timeout(Duration::from_secs(30), upload(&follower, 0, slot, &data)).await;
        let refusal = sent.expect("it has waited for the hung one").err();
        assert_ne!(refusal.and_then(|it| it.code()), Some(ErrorCode::Busy));
    }
}

#[tokio::test]
async fn what_a_proxy_before_the_upstreams_says_is_named_to_the_producer() {
    let proxy =
        || Router::new().route("/v1/blocks", post(async |_: Bytes| StatusCode::PAYLOAD_TOO_LARGE));
    let (_validator, follower) = behind_routes([proxy(), proxy()]).await;
    let refusal = upload(&follower, 0, 1, &"true".into()).await.unwrap_err();
    assert!(refusal.to_string().contains("413"), "{refusal}");
}

/// After a 503 the producer would send the bytes again, beside the copy that is under way.
#[tokio::test]
async fn an_upstream_that_cannot_store_the_bytes_does_not_answer_for_a_slower_one() {
    let full = post(async |_: Bytes| ErrorCode::Busy.because("its disk is full"));
    let slow = door(async |_| {
        sleep(Duration::from_secs(1)).await;
        pending()
    });
    let (validator, follower) =
        behind_routes([Router::new().route("/v1/blocks", full), slow]).await;
    validator.grow(&[]);
    upload(&follower, 0, 1, &"true".into()).await.unwrap();
}

#[tokio::test]
async fn an_upload_that_is_given_up_is_not_kept_and_sent_all_the_same() {
    const UPLOADS: u32 = 11;
    let (reads, may_read) = tokio::sync::watch::channel(false);
    let (tell, mut told) = tokio::sync::mpsc::unbounded_channel();
    let stalled = post(move |request: Request| async move {
        if request.headers().contains_key("prefer") {
            _ = may_read.clone().wait_for(|&it| it).await;
            _ = tell.send(to_bytes(request.into_body(), usize::MAX).await.is_ok());
        }
        ErrorCode::BadRequest.because("the body is shorter")
    });
    let doors = [door(async |_| pending()), Router::new().route("/v1/blocks", stalled)];
    let (validator, follower) = behind_routes(doors).await;
    let data = Bytes::from(vec![7; 8 << 20]);
    for slot in 1..=UPLOADS {
        validator.grow(&[]);
        once_sure(|| upload(&follower, 0, slot, &data)).await.unwrap();
    }
    reads.send_replace(true);
    let mut whole = 0;
    while let Ok(Some(is_whole)) = timeout(Duration::from_secs(2), told.recv()).await {
        whole += usize::from(is_whole);
    }
    assert!(whole <= 8, "it has kept {whole} uploads of 8 MiB, with room for 64 MiB");
}
