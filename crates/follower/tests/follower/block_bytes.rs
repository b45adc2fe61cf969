//! Blocks' bytes on their way through a follower.

use crate::{
    mock::SEED,
    rig::{Running, Validator, genesis, listen, verdict},
};
use axum::{
    Router,
    body::Bytes,
    routing::{get, post},
};
use lattice_api::{
    BlockPart, Parcel,
    following::UpstreamState::Current,
    limits::FETCH_TIMEOUT,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Block, Content, Extension, Manifest, Secret, Verdict};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

fn block(slot: u32) -> Manifest {
    let (salt, result) = <_>::default();
    Manifest {
        data: Content::of(b"true"),
        ..Block { shard: 0, slot, units: 1, salt, result }.into()
    }
}

/// Each upstream gives its answer for any bytes.
async fn behind(answers: [Result<&'static str, ErrorCode>; 2]) -> (Validator, Running) {
    behind_routes(answers.map(|answer| {
        let serve =
            async move || answer.map_err(|code| -> ErrorBody { code.because("it says so") });
        Router::new().route("/v1/blocks/0/0/data", get(serve))
    }))
    .await
}

pub async fn behind_routes(routes: [Router; 2]) -> (Validator, Running) {
    let (digest, extension) = (block(0).reference().digest, Extension::stating(&block(0)));
    let validator =
        Validator::with(&genesis(), &[Verdict { digest, extension, ..verdict(0) }]).await;
    let mut urls = Vec::new();
    for routes in routes {
        let (listener, url) = listen().await;
        tokio::spawn(lattice_api::serve(listener, validator.router(routes)));
        urls.push(url);
    }
    let follower = Running::behind(&[&urls[0], &urls[1]]).await;
    let is_ready =
        || follower.is_ready_with(1) && [0, 1].map(|it| follower.state(it)) == [Current; 2];
    validator.run_until(is_ready).await;
    (validator, follower)
}

#[tokio::test]
async fn one_upstream_can_neither_forge_bytes_nor_say_that_they_are_gone() {
    use ErrorCode::{Busy, NotKept};
    for (answers, expected) in [
        ([Ok("lies"), Ok("true")], Ok("true")),
        ([Err(NotKept), Ok("true")], Ok("true")),
        ([Ok("lies"), Err(NotKept)], Err(Busy)),
        ([Err(NotKept), Err(NotKept)], Err(NotKept)),
    ] {
        let (validator, follower) = behind(answers).await;
        // It draws their order anew each time.
        for _ in 0..6 {
            validator.grow(&[]);
            let served = follower.client.block_bytes(0, 0, BlockPart::Data).await;
            assert_eq!(served.map_err(|it| it.code().unwrap()), expected.map(Bytes::from));
        }
    }
}

#[tokio::test]
async fn a_reader_that_asks_without_a_pause_is_never_turned_away() {
    let (validator, follower) = behind([Ok("true"); 2]).await;
    for _ in 0..10 {
        validator.grow(&[]);
        for _ in 0..40 {
            assert_eq!(follower.client.block_bytes(0, 0, BlockPart::Data).await.unwrap(), "true");
        }
    }
}

#[tokio::test]
async fn a_reader_does_not_wait_for_a_hung_upstream_that_is_still_current() {
    let hung = get(std::future::pending::<&str>);
    let routes =
        [hung, get(async || "true")].map(|it| Router::new().route("/v1/blocks/0/0/data", it));
    let (validator, follower) = behind_routes(routes).await;
    // It draws their order by lot.
    for _ in 0..12 {
        validator.grow(&[]);
        let read = timeout(FETCH_TIMEOUT, follower.client.block_bytes(0, 0, BlockPart::Data));
        assert_eq!(read.await.expect("it has waited for the hung one").unwrap(), "true");
    }
}

#[tokio::test]
async fn a_body_that_the_rules_forbid_is_refused_before_it_is_sent() {
    let rules = [100_000, 100_000].map(|longest| Arc::new(AtomicUsize::new(longest)));
    let (validator, follower) = behind_routes(rules.clone().map(|rule| {
        let take = async move |it: Parcel| -> ErrorBody {
            match it.unread.unwrap().longest_part() > rule.load(Relaxed) {
                true => ErrorCode::TooLarge.because("it is over the rule"),
                false => ErrorCode::BadRequest.because("the body is shorter"),
            }
        };
        Router::new().route("/v1/blocks", post(take))
    }))
    .await;
    let sign = |length| {
        let block = Manifest { data: Content::of(&vec![0; length]), ..block(1) };
        Secret::test_producer(SEED, 0).sign(genesis().id(), block)
    };
    let first_answer = async |length| {
        validator.grow(&[]);
        let block = serde_json::to_string(&sign(length)).unwrap();
        let head = format!(
            "POST /v1/blocks HTTP/1.1\r\nHost: node\r\nLattice-Block: {block}\r\nContent-Length: {length}\r\nExpect: 100-continue\r\n\r\n"
        );
        let address = follower.client.url().trim_start_matches("http://").to_owned();
        let (mut stream, mut status) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.read_exact(&mut status).await.unwrap();
        String::from_utf8(status[9..].to_vec()).unwrap()
    };
    assert_eq!([first_answer(100_001).await, first_answer(100_000).await], ["413", "100"]);

    rules[0].store(200_000, Relaxed);
    assert_eq!(first_answer(200_000).await, "100", "one upstream alone has had it refused");

    // The first block after the rule has fallen is read, and teaches the follower.
    rules.iter().for_each(|rule| rule.store(70_000, Relaxed));
    let (block, data) = (sign(100_000), vec![0; 100_000].into());
    let refusal = follower.client.submit_block_with(&block, Some(data), None).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::TooLarge));
    assert_eq!(first_answer(100_000).await, "413");
}
