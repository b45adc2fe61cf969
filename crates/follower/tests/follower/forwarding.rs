//! Submissions among followers that follow each other.

use crate::{
    mock::SEED,
    rig::{Running, Validator, genesis, listen, verdict},
};
use lattice_api::{
    following::UpstreamState::Current,
    wire::{ErrorCode, Outcome},
};
use lattice_protocol::{Block, Secret, Signed, Verdict};
use lattice_store::MemoryDisk;
use std::{sync::Arc, time::Duration};

fn block(slot: u32, units: u64) -> Signed<Block> {
    let (salt, result) = <_>::default();
    Secret::test_producer(SEED, 0)
        .sign(genesis().id(), Block { shard: 0, slot, units, salt, result })
}

#[tokio::test]
async fn in_a_circle_a_submission_reaches_the_validator_once_and_no_one_stays_ready_without_it() {
    let validator = Validator::with(&genesis(), &[]).await;
    let places = [listen().await, listen().await, listen().await];
    let [a, b, c] = places.each_ref().map(|(_, url)| url.clone());
    let mut upstreams = [vec![&*validator.url, &c], vec![&a], vec![&b]].into_iter();
    let circle = places.map(|place| {
        Running::at(place, &genesis(), &Arc::new(MemoryDisk::new()), &upstreams.next().unwrap())
    });
    validator
        .run_until(|| circle.iter().all(|it| it.is_ready_with(0)) && circle[0].state(1) == Current)
        .await;
    let blocks = [1, 2, 3].map(|slot| block(slot, 1));
    for (follower, block) in circle.iter().zip(&blocks) {
        assert_eq!(follower.client.submit_block(block).await.unwrap().status, Outcome::Counted);
    }
    assert_eq!(validator.conduct.lock().blocks, blocks.map(|block| block.message));

    validator.conduct.lock().hangs = true;
    let refusal =
        tokio::time::timeout(Duration::from_secs(14), circle[2].client.submit_block(&blocks[0]))
            .await;
    assert_eq!(refusal.unwrap().unwrap_err().code(), Some(ErrorCode::CatchingUp));
    validator.run_until(|| circle.iter().all(|it| !it.status().ready)).await;
}

#[tokio::test]
async fn the_receipt_for_a_slot_that_has_its_verdict_is_the_follower_s_own() {
    let decided = Verdict { digest: block(0, 1).message.reference().digest, ..verdict(0) };
    let validator = Validator::with(&genesis(), &[decided]).await;
    let follower = Running::behind(&[&validator.url]).await;
    validator.run_until(|| follower.is_ready_with(1)).await;
    assert_eq!(follower.client.submit_block(&block(0, 1)).await.unwrap().status, Outcome::Repeat);
    let refusal = follower.client.submit_block(&block(0, 2)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::SlotTaken));
    assert_eq!(validator.conduct.lock().blocks, []);
}

#[tokio::test]
async fn one_of_two_validators_cannot_decide_a_receipt_even_at_the_end_of_a_long_line() {
    let honest = Validator::with(&genesis(), &[]).await;
    let liar = Validator::of(&honest).await;
    liar.conduct.lock().refuses = true;
    let mut line = vec![Running::behind(&[&honest.url, &liar.url]).await];
    for last in 0..4 {
        line.push(Running::behind(&[line[last].client.url()]).await);
    }
    honest
        .run_until(|| {
            line[4].is_ready_with(0) && [0, 1].map(|it| line[0].state(it)) == [Current; 2]
        })
        .await;
    let answer = line[4].client.submit_block(&block(1, 1)).await;
    assert_eq!(answer.unwrap_err().code(), Some(ErrorCode::CatchingUp));
    assert_eq!(honest.conduct.lock().blocks, [block(1, 1).message]);
}
