//! What a follower says of each shard.

use crate::rig::{Running, Validator, genesis, verdict};
use lattice_protocol::Verdict;
use std::ops::Range;

/// Each has waited for as many microseconds as its sequence says.
fn ever_slower(sequences: Range<u64>) -> Vec<Verdict> {
    sequences.map(|sequence| Verdict { closed_us: 2 * sequence, ..verdict(sequence) }).collect()
}

#[tokio::test]
async fn it_ranks_shards_by_their_last_twelve_verdicts_and_claims_nothing_of_the_ledger() {
    let validator = Validator::with(&genesis(), &ever_slower(0..42)).await;
    let follower = Running::behind(&[&validator.url]).await;
    let ranking = async |count| {
        validator.run_until(|| follower.is_ready_with(count)).await;
        let shards = follower.client.shards().await.unwrap().shards;
        assert!(shards.iter().all(|it| it.complete && it.state.is_none()));
        Vec::from_iter(
            shards.iter().map(|it| (it.shard, it.recent_verdicts, it.median_wait_us.unwrap())),
        )
    };
    assert_eq!(ranking(42).await, [(1, 11, 21), (0, 11, 20), (3, 10, 23), (2, 10, 22)]);
    validator.grow(&ever_slower(42..63));
    assert_eq!(ranking(63).await, [(2, 12, 42), (1, 12, 41), (0, 12, 40), (3, 12, 39)]);

    let detail = follower.client.shard(2).await.unwrap();
    let slots = Vec::from_iter(detail.verdicts.iter().map(|it| it.slot));
    assert_eq!((slots, detail.blocks, detail.alarms), ((4..16).rev().collect(), None, None));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = http.get(format!("{}/metrics", follower.client.url())).send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    assert!(
        metrics.contains("lattice_shard_longest_wait_seconds{shard=\"2\"} 0.000062\n"),
        "{metrics}"
    );
    assert!(!metrics.contains("lattice_shard_open_blocks"), "{metrics}");
}
