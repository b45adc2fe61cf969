//! Streams and pages that are resumed after the network has been continued.

use crate::rig::{Validator, genesis, verdicts};
use futures::{StreamExt, TryStreamExt};
use lattice_api::{
    Source,
    client::Client,
    wire::{ErrorCode, Event, VerdictPage},
};
use lattice_protocol::{Anchor, Committee};

const KEPT: u64 = 4;

/// A history of 8 verdicts, and one of 12 that keeps the first [`KEPT`].
async fn old_and_new(version: u16, forked: bool) -> [Client; 2] {
    salted(version, forked, [0; 32]).await
}

async fn salted(version: u16, forked: bool, salt: [u8; 32]) -> [Client; 2] {
    let old = Validator::with(&genesis(), &verdicts(0..KEPT)).await;
    old.switch_to(version);
    let mut file = genesis().genesis().clone();
    file.anchors.push(Anchor::at(old.latest().finality().unwrap().clone(), salt));
    file.anchors[0].forked = forked;
    old.grow(&verdicts(KEPT..8));
    let new = Validator::with(&Committee::new(file).unwrap().into(), &verdicts(0..12)).await;
    [old, new].map(|it| Client::new(&it.url))
}

async fn ids(client: &Client, count: usize) -> Vec<String> {
    let events = client.events(Some("0")).await.unwrap();
    events.take(count).map_ok(|(id, _)| id).try_collect().await.unwrap()
}

/// The next verdict's sequence, or the refusal's status.
async fn resume(client: &Client, id: &str) -> Result<u64, u16> {
    let events = client.events(Some(id)).await;
    match events.map_err(|it| it.code().unwrap().status().as_u16())?.next().await {
        Some(Ok((_, Event::Verdict(verdict)))) => Ok(verdict.sequence),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn an_id_resumes_only_if_all_before_it_was_kept() {
    let [old, new] = old_and_new(6, false).await;
    for (seen, id) in (1..).zip(ids(&old, 8).await) {
        assert_eq!(resume(&new, &id).await, if seen <= KEPT { Ok(seen) } else { Err(410) });
    }
    for (seen, id) in (1..).zip(ids(&new, 11).await) {
        assert_eq!(resume(&new, &id).await, Ok(seen));
        assert_eq!(resume(&old, &id).await, Err(410));
    }
    let [old, after_a_fork] = old_and_new(6, true).await;
    assert_eq!(resume(&after_a_fork, &ids(&old, 1).await[0]).await, Err(410));
}

#[tokio::test]
async fn an_id_of_0_5_0_resumes_only_if_all_before_it_was_kept() {
    for version in [5, 6] {
        let [old, new] = old_and_new(version, false).await;
        assert_eq!(resume(&old, "17-0-0").await, Ok(6));
        assert_eq!(resume(&new, "11-0-0").await, Ok(KEPT));
        assert_eq!(resume(&new, "17-0-0").await, Err(410));
    }
}

#[tokio::test]
async fn a_page_follows_another_only_if_all_before_it_was_kept() {
    let [old, new] = old_and_new(6, false).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let page = |of: &Client, from| http.get(format!("{}/v1/verdicts?from={from}", of.url()));
    let history = page(&old, 0).send().await.unwrap().headers()["lattice-history"].clone();
    for from in 0..=8 {
        let next = page(&new, from).header("lattice-history", &history).send().await.unwrap();
        assert_eq!(next.status(), if from <= KEPT { 200 } else { 410 });
    }
    assert_eq!(page(&new, 13).send().await.unwrap().status(), 410);
}

#[tokio::test]
async fn an_id_of_0_5_0_is_not_taken_for_one_of_a_history_that_a_later_release_began() {
    let [_, new] = salted(5, false, Anchor::salt_from([0; 32], 0)).await;
    assert_eq!(resume(&new, "11-0-0").await, Ok(KEPT));
    assert_eq!(resume(&new, "17-0-0").await, Err(410));
}

#[tokio::test]
async fn no_reader_s_restart_or_failover_lets_a_stale_position_pass() {
    for hops in [1, 2] {
        let [old, new] = old_and_new(6, false).await;
        assert_eq!(old.verdicts(0, 100).await.unwrap().next, 8);
        let moved = (0..hops).fold(old, |client, _| client.at(new.url()));
        for from in (0..=8).chain([KEPT, 8]) {
            let refusal = moved.clone().verdicts(from, 100).await.err().and_then(|it| it.code());
            assert_eq!(refusal, (from > KEPT).then_some(ErrorCode::OtherHistory), "from {from}");
        }
    }
}

#[tokio::test]
async fn a_reader_that_saw_nothing_which_was_given_up_pages_on() {
    let [old, new] = old_and_new(6, false).await;
    old.verdicts(0, KEPT as usize).await.unwrap();
    let moved = old.at(new.url());
    for from in KEPT..12 {
        assert_eq!(moved.verdicts(from, 1).await.unwrap().next, from + 1);
    }
}

async fn get(of: &Client, path: &str) -> reqwest::Response {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(format!("{}{path}", of.url())).send().await.unwrap()
}

#[tokio::test]
async fn a_refusal_says_where_to_read_again() {
    for (forked, kept) in [(false, KEPT), (true, 0)] {
        let [old, new] = old_and_new(6, forked).await;
        let refusal = get(&new, &format!("/v1/events?after={}", ids(&old, 8).await[7])).await;
        let place = refusal.json::<serde_json::Value>().await.unwrap()["resume"].take();
        assert_eq!(place["from"], kept);
        assert_eq!(resume(&new, place["after"].as_str().unwrap()).await, Ok(kept));
    }
}

#[tokio::test]
async fn a_position_that_names_no_history_skips_nothing() {
    for (version, forked, kept) in [(5, false, KEPT), (6, false, KEPT), (6, true, 0)] {
        let [_, new] = old_and_new(version, forked).await;
        for from in 0..14 {
            let answer = get(&new, &format!("/v1/verdicts?from={from}")).await;
            if from <= kept {
                let page = answer.json::<VerdictPage>().await.unwrap();
                assert_eq!((page.verdicts, page.next), (verdicts(from..12), 12));
                continue;
            }
            assert_eq!(answer.status(), 410);
            let refusal = answer.json::<serde_json::Value>().await.unwrap();
            assert_eq!(refusal["resume"]["from"], kept);
            assert!(refusal.to_string().contains("Lattice-History"), "{refusal}");
        }
        assert_eq!(resume(&new, "23-0-0").await, Err(410));
    }
}

#[tokio::test]
async fn a_reader_that_has_stored_its_history_s_id_resumes_only_if_all_was_kept() {
    let [old, new] = old_and_new(6, false).await;
    for (source, refusal) in [(&old, Some(ErrorCode::OtherHistory)), (&new, None)] {
        let history = source.genesis().await.unwrap().histories().pop().unwrap();
        let restarted = Client::new(new.url()).in_history(&history);
        assert_eq!(restarted.verdicts(8, 1).await.err().and_then(|it| it.code()), refusal);
    }
}
