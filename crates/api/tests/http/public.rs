//! What wallets, explorers and supervisors need: one shard's history, other origins, and liveness.

use crate::network::{Network, eventually, reading};
use futures::{StreamExt, TryStreamExt};
use lattice_api::{
    client::{Events, FIRST_EVENT_ID},
    wire::{ErrorCode, Event},
};
use lattice_protocol::Finding;

async fn decide(network: &Network, shard: u16, slot: u32) {
    let block = network.log(&network.block(shard, slot, 1)).await;
    let [_, checker] = network.back(block, 300).await;
    network.count(checker, block, reading(Finding::Valid, 300)).await;
    network.verdict(0, block).await;
}

/// The sequences of the next verdicts, and the last one's id.
async fn take(events: &mut Events, count: usize) -> (Vec<u64>, String) {
    let taken: Vec<_> = events.take(count).try_collect().await.unwrap();
    let sequence = |(_, event): &(String, Event)| match event {
        Event::Verdict(verdict) => verdict.sequence,
        other => panic!("{other:?} is not of this shard"),
    };
    (taken.iter().map(sequence).collect(), taken[count - 1].0.clone())
}

#[tokio::test]
async fn pages_and_events_can_be_of_one_shard() {
    let network = Network::ready().await;
    let client = network.client(0);
    let mut live = client.events_of(Some(1), Some(FIRST_EVENT_ID)).await.unwrap();
    for (slot, shard) in (1..).zip([0, 1, 1, 0, 1, 0]) {
        decide(&network, shard, slot).await;
    }
    let page = async |from, limit| {
        let page = client.proved_verdicts_of(1, from, limit).await.unwrap();
        for each in &page.verdicts {
            assert_eq!(each.proof.verify(&network.committee, &each.verdict), Ok(()));
        }
        (Vec::from_iter(page.verdicts.iter().map(|each| each.verdict.sequence)), page.next)
    };
    assert_eq!(page(0, 2).await, (vec![1, 2], 3));
    assert_eq!(page(3, 2).await, (vec![4], 6));
    assert_eq!(page(5, 2).await, (vec![], 6));
    assert_eq!(page(9, 2).await, (vec![], 9));

    network.dispute(7, 300).await;
    decide(&network, 1, 8).await;
    let last = client.verdict(1, 8).await.unwrap().unwrap().verdict.sequence;
    let (first, id) = take(&mut live, 2).await;
    assert_eq!([first, take(&mut live, 2).await.0], [[1, 2], [4, last]]);
    let mut resumed = network.client(2).events_of(Some(1), Some(&id)).await.unwrap();
    assert_eq!(take(&mut resumed, 2).await.0, [4, last]);

    let refusals = [
        client.events_of(Some(2), None).await.err(),
        client.proved_verdicts_of(2, 0, 1).await.err(),
    ];
    assert_eq!(refusals.map(|it| it.unwrap().code()), [Some(ErrorCode::NotFound); 2]);
}

#[tokio::test]
async fn another_origin_may_read_verdicts_and_events_but_not_the_node_s_state() {
    let network = Network::partly(1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let open = ["/v1/verdicts", "/v1/verdicts/0/1", "/v1/events?shard=1", "/v1/handovers"];
    for path in open.into_iter().chain(["/v1/status", "/v1/genesis", "/v1/reports", "/"]) {
        let url = format!("{}{path}", network.client(0).url());
        let read = http.get(&url).header("accept", "text/event-stream");
        let preflight = http.request(reqwest::Method::OPTIONS, &url);
        let preflight =
            preflight.header("access-control-request-method", "GET").send().await.unwrap();
        assert_eq!(preflight.status().is_success(), open.contains(&path), "{path}");
        for answer in [read.send().await.unwrap(), preflight] {
            let allowed = answer.headers().get("access-control-allow-origin");
            assert_eq!(allowed.is_some_and(|it| it == "*"), open.contains(&path), "{path}");
        }
    }
}

#[tokio::test]
async fn a_node_that_catches_up_is_live_and_one_that_has_frozen_is_not() {
    let network = Network::partly(1).await;
    assert_eq!(network.ask("GET", "/health", "").await.0, 503);
    assert_eq!(network.ask("GET", "/live", "").await, (200, r#"{"status":"live"}"#.into()));
    network.stop(0);
    eventually(async || (network.ask("GET", "/live", "").await.0 == 503).then_some(())).await;
}
