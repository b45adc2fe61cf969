//! What clients are told of a block that waits for its parent.

use crate::network::{Network, SEED, eventually, reading};
use futures::future::join_all;
use lattice_api::{
    limits::PARENT_AWAITED_FOR,
    wire::{Outcome, WaitsFor},
};
use lattice_execution::Output;
use lattice_protocol::{Decision, Finding, Manifest, Parent, Secret};
use std::time::Instant;

#[tokio::test]
async fn a_child_waits_visibly_and_is_promised_a_verdict_only_with_its_parent() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let network = Network::ready_with(Some(head)).await;
    let following = |parent: Parent| {
        let block = network.block(0, parent.slot + 1, 1).message;
        let block = Manifest { parent: Some(parent), ..block.into() };
        Secret::test_producer(SEED, 0).sign(network.committee.id(), block)
    };
    let (client, valid) = (network.client(0), reading(Finding::Valid, 300));
    let approve = async |block| {
        let [backer, checker] = network.back(block, 300).await;
        let report = network.report(checker, block, valid);
        _ = client.submit_report(&report).await.unwrap();
        network.report(backer, block, valid)
    };
    let parent = following(head);
    let child = following(parent.message.as_parent());
    let sent = tokio::join!(network.client(1).submit_block(&child), client.submit_block(&parent));
    assert_eq!([sent.0.unwrap().status, sent.1.unwrap().status], [Outcome::Pending; 2]);

    let counted = approve(child.message.reference()).await;
    let progress =
        eventually(async || client.progress(0, 2).await.ok().filter(|it| it.waits_for.is_some()))
            .await;
    assert_eq!(progress.waits_for, Some(WaitsFor::Parent));
    assert!(progress.summary.ends_with("is in slot 1."), "{}", progress.summary);
    let (status, page) = network.ask("GET", "/blocks/0/2", "").await;
    assert!(status == 200 && page.contains("waiting for its parent"), "{page}");
    let listed = client.open_blocks().await.unwrap().blocks;
    assert!(
        listed.iter().map(|it| (it.slot, it.waits_for)).eq([(1, None), (2, progress.waits_for)])
    );
    let (again, report) = tokio::join!(client.submit_block(&child), client.submit_report(&counted));
    let (again, report) = (again.unwrap(), report.unwrap());
    assert_eq!((again.status, again.waits_for), (Outcome::Pending, Some(WaitsFor::Parent)));
    assert_eq!(report.status, Outcome::Pending);

    approve(parent.message.reference()).await;
    let verdict = network.verdict(0, child.message.reference()).await.verdict;
    assert_eq!((verdict.sequence, verdict.decision), (1, Decision::Accept));
    assert_eq!(client.submit_block(&child).await.unwrap().status, Outcome::Repeat);
    assert_eq!(client.submit_report(&counted).await.unwrap().status, Outcome::Repeat);
    let (_, shard) = network.ask("GET", "/v1/shards/0", "").await;
    assert!(shard.contains(&serde_json::to_string(&child.message.as_parent()).unwrap()), "{shard}");
}

#[tokio::test]
#[should_panic(expected = "the shard's page leaves the child out")]
async fn known_issue_k143_a_child_that_waits_is_listed_on_its_shards_page() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let (network, mut parent) = (Network::ready_with(Some(head)).await, head);
    let [first, second] = [1, 2].map(|slot| {
        let block = Manifest { parent: Some(parent), ..network.block(0, slot, 1).message.into() };
        parent = block.as_parent();
        Secret::test_producer(SEED, 0).sign(network.committee.id(), block)
    });
    let (client, child) = (network.client(0), second.message.reference());
    let send = async || loop {
        _ = tokio::join!(client.submit_block(&first), client.submit_block(&second));
    };
    tokio::select! {
        () = send() => {}
        _ = network.order(child) => {}
    }
    for member in &network.members {
        eventually(async || member.handle.settled().ledger.open_block(0, 2).map(drop)).await;
    }
    for member in &network.members {
        member.lane.send(Output::Reading(child, reading(Finding::Valid, 300))).await.unwrap();
    }
    let node = &network.members[0].handle;
    eventually(async || node.settled().ledger.waiting_block(0, 2).map(drop)).await;
    eventually(async || {
        client.progress(0, 2).await.ok()?.waits_for.filter(|&it| it == WaitsFor::Parent)
    })
    .await;
    let (_, page) = network.ask("GET", "/shards/0", "").await;
    assert!(page.contains("href=\"/blocks/0/1\""), "{page}");
    assert!(page.contains("href=\"/blocks/0/2\""), "the shard's page leaves the child out");
}

#[tokio::test]
async fn a_crowd_of_early_children_is_not_held_and_keeps_its_places_in_line() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let (network, mut parent) = (Network::ready_with(Some(head)).await, head);
    let chain = Vec::from_iter((1..=100).map(|slot| {
        let block = Manifest { parent: Some(parent), ..network.block(0, slot, 1).message.into() };
        parent = block.as_parent();
        Secret::test_producer(SEED, 0).sign(network.committee.id(), block)
    }));
    let is_held = async |child| {
        let began = Instant::now();
        let receipt = network.client(0).submit_block(child).await;
        !receipt.is_ok_and(|it| it.waits_for == Some(WaitsFor::Parent))
            || began.elapsed() >= PARENT_AWAITED_FOR
    };
    // The first comes last, when the others have taken the places for waiting.
    let mut crowds = 0;
    while !join_all(chain[1..].iter().rev().map(is_held)).await.contains(&false) {
        crowds += 1;
        assert!(crowds < 8, "every request is held");
    }
    _ = network.client(0).submit_block(&chain[0]).await;
    network.order(chain[1].message.reference()).await;
}

#[tokio::test]
#[should_panic(expected = "it links to a page that does not exist")]
async fn known_issue_k145_a_chains_first_block_links_to_no_missing_parent() {
    let head = Parent { slot: 0, digest: <_>::default(), result: <_>::default() };
    let network = Network::ready_with(Some(head)).await;
    let first = Manifest { parent: Some(head), ..network.block(0, 1, 1).message.into() };
    let signed = Secret::test_producer(SEED, 0).sign(network.committee.id(), first);
    tokio::select! {
        () = async { loop { _ = network.client(0).submit_block(&signed).await } } => {}
        _ = network.order(first.reference()) => {}
    }
    let page = eventually(async || {
        Some(network.ask("GET", "/blocks/0/1", "").await).filter(|it| it.0 == 200)
    })
    .await
    .1;
    let is_missing = async || {
        let status = network.ask("GET", "/blocks/0/0", "").await.0;
        (status != 503).then_some(status == 404)
    };
    let is_dead = page.contains("href=\"/blocks/0/0\"") && eventually(is_missing).await;
    assert!(!is_dead, "it links to a page that does not exist");
}
