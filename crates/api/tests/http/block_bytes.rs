//! Blocks that come with their bytes, and clients that ask for those.

use crate::{
    lagging::{await_all_in_force, petition, replace_producer, rotation_of_3},
    network::{Network, SEED, eventually, reading},
};
use axum::body::Bytes;
use lattice_api::{
    BlockPart, Load,
    wire::{ErrorCode, Receipt},
};
use lattice_protocol::{Content, Decision, Finding, Manifest, Parent, Secret, Signed};
use std::sync::atomic::Ordering;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

fn bytes(length: usize, seed: u8) -> Bytes {
    (0..length).map(|at| (at % 251) as u8 ^ seed).collect()
}

fn sign(
    network: &Network,
    (shard, slot): (u16, u32),
    data: &[u8],
    code: &[u8],
) -> Signed<Manifest> {
    let (data, code) = (Content::of(data), Content::of(code));
    let block = Manifest { data, code, ..network.block(shard, slot, 1).message.into() };
    Secret::test_producer(SEED, shard).sign(network.committee.id(), block)
}

fn held(network: &Network, member: usize) -> u64 {
    network.members[member].handle.archive().blocks().bytes().files
}

/// Returns once `member` has the verdict.
async fn accept(network: &Network, block: &Signed<Manifest>, member: u16) -> Decision {
    let (block, valid) = (block.message.reference(), reading(Finding::Valid, 300));
    let [_, checker] = network.back(block, 300).await;
    network.count(checker, block, valid).await;
    network.verdict(member, block).await.verdict.decision
}

#[tokio::test]
async fn bytes_go_to_one_node_and_come_back_from_any() {
    let (network, data, code) = (Network::ready().await, bytes(300_000, 0), bytes(20_000, 1));
    let block = sign(&network, (0, 1), &data, &code);
    let send = network.client(1).submit_block_with(&block, Some(data.clone()), Some(code.clone()));
    let (receipt, decision) = tokio::join!(send, accept(&network, &block, 2));
    assert_eq!((receipt.unwrap().lacks_bytes, decision), (false, Decision::Accept));
    assert_eq!(held(&network, 1), 2);
    eventually(async || (held(&network, 0) == 2).then_some(())).await;

    let get = |slot, part| network.client(2).block_bytes(0, slot, part);
    assert_eq!(get(1, BlockPart::Data).await.unwrap(), data);
    assert_eq!(get(1, BlockPart::Code).await.unwrap(), code);
    assert_eq!(get(2, BlockPart::Data).await.unwrap_err().code(), Some(ErrorCode::NotFound));

    let http = lattice_api::client::pool_for("http:", reqwest::Client::builder()).unwrap();
    let url = format!("{}/v1/blocks/0/1/data", network.client(2).url());
    let headers = http.get(&url).send().await.unwrap().headers().clone();
    assert_eq!(headers["cache-control"], "public, max-age=3600");
    assert_eq!(headers["etag"], format!("\"{}\"", block.message.data.unwrap().root));
    let again = http.get(&url).header("if-none-match", &headers["etag"]).send().await.unwrap();
    assert_eq!(again.status(), 304);
}

#[tokio::test]
async fn a_node_that_has_lost_its_seat_still_serves_what_it_holds() {
    let (network, data) = (Network::ready().await, bytes(50_000, 0));
    let (block, leaver) = (sign(&network, (0, 1), &data, &[]), network.client(3));
    let send = leaver.submit_block_with(&block, Some(data.clone()), None);
    tokio::join!(send, accept(&network, &block, 3)).0.unwrap();
    petition(&network, &rotation_of_3(&network, 3)).await.unwrap();
    await_all_in_force(&network).await;
    eventually(async || {
        network.members[3].handle.wait().filter(|it| matches!(it, lattice_node::Wait::Key { .. }))
    })
    .await;
    assert_eq!(leaver.block_bytes(0, 1, BlockPart::Data).await.unwrap(), data);
}

#[tokio::test]
async fn bytes_may_follow_their_block_even_under_a_key_that_has_since_been_replaced() {
    let (network, data) = (Network::ready().await, bytes(50_000, 0));
    let block = sign(&network, (0, 1), &data, &[]);
    tokio::select! {
        () = async { loop { _ = network.client(0).submit_block(&block).await } } => {}
        _ = network.order(block.message.reference()) => {}
    }
    replace_producer(&network).await;
    await_all_in_force(&network).await;
    eventually(async || (network.client(1).status().await.ok()?.era == 1).then_some(())).await;
    let (receipt, served) = tokio::join!(
        network.client(1).submit_block_with(&block, Some(data.clone()), None),
        eventually(async || network.client(3).block_bytes(0, 1, BlockPart::Data).await.ok())
    );
    assert!(receipt.is_ok() && served == data);
}

#[tokio::test]
async fn nothing_is_kept_or_logged_of_a_block_that_is_refused() {
    let (network, data, long) =
        (Network::ready().await, bytes(4 << 20, 0), bytes((8 << 20) + 1, 0));
    let block = sign(&network, (0, 1), &data, &[]);
    let forged = Signed { signature: sign(&network, (1, 1), &data, &[]).signature, ..block };
    for (block, body, code, words) in [
        (forged, &data, ErrorCode::BadSignature, "sign"),
        (block, &bytes(4 << 20, 1), ErrorCode::BadRequest, "has the root"),
        (block, &data.slice(1..), ErrorCode::BadRequest, "shorter"),
        (block, &long, ErrorCode::TooLarge, "longer than the 4194304"),
        (
            sign(&network, (0, 1), &long, &[]),
            &long,
            ErrorCode::TooLarge,
            "8388608 bytes that the rules",
        ),
        // A follower asks so whether a length is allowed.
        (block, &Bytes::new(), ErrorCode::BadRequest, "shorter"),
        (sign(&network, (0, 1), &long, &[]), &Bytes::new(), ErrorCode::TooLarge, "the rules"),
        (sign(&network, (0, 1), &[], &data), &data, ErrorCode::BadRequest, "names no data"),
    ] {
        let sent = network.client(0).submit_block_with(&block, Some(body.clone()), None).await;
        let refusal = sent.unwrap_err();
        assert!(refusal.code() == Some(code) && refusal.to_string().contains(words), "{refusal:?}");
    }
    network.members[0].free_gb.store(1, Ordering::Relaxed);
    let refusal = network.client(0).submit_block_with(&block, Some(data), None).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::Busy));
    assert_eq!(
        (held(&network, 0), network.client(0).open_blocks().await.unwrap().blocks.len()),
        (0, 0)
    );
}

#[tokio::test]
async fn on_a_short_disk_the_largest_shard_runs_out_first() {
    let (network, data) = (Network::partly(1).await, bytes(32 << 20, 0));
    let member = &network.members[0];
    member.free_gb.store(2, Ordering::Relaxed);
    // The folder takes its caller's word for the root, and all files share these bytes.
    let write = |shard, nth: u32| {
        let root = lattice_protocol::Digest::of(&[&nth.to_be_bytes()]);
        let content = Content { length: (32 << 20).try_into().unwrap(), root };
        member.handle.archive().blocks().write(&(shard, content), &data).is_ok()
    };
    let taken = (0..200).take_while(|&nth| write(0, nth)).count();
    assert!((70..90).contains(&taken) && write(1, 0), "{taken}");
    let folder = member.handle.archive().blocks();
    let needed = folder.needed_free(&folder.space().unwrap()).bytes;
    assert!(needed > 2_000_000_000, "the node's warning goes by {needed}");
}

#[tokio::test]
async fn a_refusal_reaches_a_client_that_sends_all_first_and_one_that_waits_to_be_asked() {
    let (network, data) = (Network::ready().await, bytes(8 << 20, 0));
    let block = Signed { signature: <_>::default(), ..sign(&network, (0, 1), &data, &[]) };
    let block = serde_json::to_string(&block).unwrap();
    for (expectation, body) in [("", &data[..]), ("Expect: 100-continue\r\n", &[])] {
        let head = format!(
            "POST /v1/blocks HTTP/1.1\r\nHost: node\r\nLattice-Block: {block}\r\nContent-Length: {}\r\n{expectation}\r\n",
            data.len()
        );
        let mut stream = TcpStream::connect(network.members[0].address).await.unwrap();
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 403");
    }
}

#[tokio::test]
async fn children_that_fill_a_node_leave_room_for_their_parent() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let (network, data) = (Network::ready_with(Some(head)).await, bytes(8 << 20, 0));
    let folder = network.members[0].handle.archive().blocks();
    // Over a minute's quota, as if children had brought it. The folder takes its caller's word for the root.
    for nth in 0..32 {
        let content = Content {
            root: lattice_protocol::Digest::of(&[&[nth]]),
            ..Content::of(&data).unwrap()
        };
        folder.write(&(0, content), &data).unwrap();
    }
    let following = |parent: Parent| {
        let block = sign(&network, (0, parent.slot + 1), b"data", &[]).message;
        let block = Manifest { parent: Some(parent), ..block };
        Secret::test_producer(SEED, 0).sign(network.committee.id(), block)
    };
    let send =
        async |block| network.client(0).submit_block_with(&block, Some("data".into()), None).await;
    let (parent, child) = (following(head), following(following(head).message.as_parent()));
    assert_eq!(send(child).await.unwrap_err().code(), Some(ErrorCode::Busy));
    send(parent).await.unwrap();
    network.order(parent.message.reference()).await;
    send(child).await.unwrap();
}

#[tokio::test]
async fn a_shard_over_its_quota_gets_503_and_another_is_served() {
    let (network, data) = (Network::ready().await, bytes(8 << 20, 0));
    let is_over = || network.members[0].handle.settled().ledger.is_over_quota(0);
    // Statements alone use up the quota. A refill lasts for one more of them.
    let blocks = Vec::from_iter((1..=40).map(|slot| sign(&network, (0, slot), &data, &[])));
    let flood = blocks.iter().map(async |it| {
        loop {
            _ = network.client(1).submit_block(it).await;
            tokio::time::sleep(lattice_api::client::RETRY_GAP).await;
        }
    });
    let block = sign(&network, (0, 99), &data[..9], &[]);
    let refusal = eventually(async || {
        is_over().then_some(())?;
        network.client(0).submit_block_with(&block, Some(data.slice(..9)), None).await.err()
    });
    let refusal = tokio::select! {
        _ = futures::future::join_all(flood) => unreachable!(),
        refusal = refusal => refusal,
    };
    assert!(refusal.code() == Some(ErrorCode::Busy) && refusal.to_string().contains("quota"));
    let other = sign(&network, (1, 1), &data, &[]);
    network.client(0).submit_block_with(&other, Some(data), None).await.unwrap();
    network.order(other.message.reference()).await;
}

/// Behind a proxy, the bytes could otherwise go to this node each time, and the block alone to a sound one.
#[tokio::test]
async fn a_node_that_is_cut_off_does_not_answer_for_bytes_that_come_a_second_time() {
    let (network, data) = (Network::ready().await, bytes(50_000, 0));
    let block = sign(&network, (0, 1), &data, &[]);
    network.cut_off(3, true);
    let send = async || network.client(3).submit_block_with(&block, Some(data.clone()), None).await;
    assert!(!send().await.unwrap().lacks_bytes, "in a halt, all producers would keep uploading");
    assert!(send().await.unwrap().lacks_bytes);
}

#[tokio::test]
async fn a_follower_s_upload_is_answered_before_it_is_logged_and_is_logged_all_the_same() {
    let (network, data) = (Network::ready().await, bytes(50_000, 0));
    let block = sign(&network, (0, 1), &data, &[]);
    let http = lattice_api::client::pool_for("http:", reqwest::Client::builder()).unwrap();
    let request = http.post(format!("{}/v1/blocks", network.client(0).url()));
    let request = Load::of(Some(data), None).unwrap().hand_over(&block, request);
    let receipt: Receipt = request.send().await.unwrap().json().await.unwrap();
    // One that was held would say that the block is logged and waits to be run.
    assert_eq!((receipt, held(&network, 0)), (Receipt::pending(block.message.reference()), 1));
    network.order(block.message.reference()).await;
}
