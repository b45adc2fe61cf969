//! Submissions among followers that follow each other.

use crate::{
    mock::SEED,
    rig::{Running, Validator, genesis, hinted, listen, verdict},
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use lattice_api::{
    client::once_sure,
    following::UpstreamState::Current,
    wire::{ErrorCode, Outcome},
};
use lattice_protocol::{Block, Finding, Reading, Report, Secret, Signed, Verdict};
use lattice_store::MemoryDisk;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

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
        assert_eq!(hinted(follower.client.submit_block(block).await.unwrap()), Outcome::Counted);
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
    liar.conduct.lock().refuses = Some(ErrorCode::Refused);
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

async fn behind_two() -> (Validator, Validator, Running) {
    let one = Validator::with(&genesis(), &[]).await;
    let other = Validator::of(&one).await;
    let follower = Running::behind(&[&one.url, &other.url]).await;
    let are_current = || [0, 1].map(|it| follower.state(it)) == [Current; 2];
    one.run_until(|| follower.is_ready_with(0) && are_current()).await;
    (one, other, follower)
}

#[tokio::test]
async fn a_refusal_is_not_passed_on_while_a_silent_upstream_may_have_taken_the_block() {
    let (refusing, silent, follower) = behind_two().await;
    refusing.conduct.lock().refuses = Some(ErrorCode::Refused);
    silent.conduct.lock().serves_only_history = true;
    let answer = follower.client.submit_block(&block(1, 1)).await;
    assert_eq!(answer.unwrap_err().code(), Some(ErrorCode::CatchingUp));
}

#[tokio::test]
async fn a_receipt_does_not_wait_until_the_request_to_a_hung_upstream_times_out() {
    let (_, hung, follower) = behind_two().await;
    hung.conduct.lock().hangs = true;
    let sent = Instant::now();
    assert_eq!(hinted(follower.client.submit_block(&block(1, 1)).await.unwrap()), Outcome::Counted);
    assert!(sent.elapsed() < Duration::from_secs(6));
}

#[tokio::test]
async fn requests_that_anyone_can_make_leave_room_for_a_producer_s_block() {
    let (validator, _, follower) = behind_two().await;
    let client = &follower.client;
    let forged = Signed { signature: block(9, 1).signature, ..block(1, 1) };
    let flood = join_all((0..200).map(async |nth| {
        loop {
            match nth % 2 {
                0 => drop(client.submit_block(&forged).await),
                _ => drop(client.current_progress(0, 1).await),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }));
    let produce = async {
        for slot in 2..22 {
            tokio::time::sleep(Duration::from_millis(70)).await;
            let refusal = client.submit_block(&block(slot, 1)).await.err();
            assert_ne!(refusal.and_then(|it| it.code()), Some(ErrorCode::Busy));
        }
    };
    tokio::select! {
        () = produce => {}
        _ = flood => {}
    }
    assert!(validator.conduct.lock().blocks.iter().any(|it| it.slot > 1));
}

#[tokio::test]
async fn clients_share_the_question_how_far_the_log_is() {
    let (validator, _, follower) = behind_two().await;
    validator.conduct.lock().statuses = 0;
    let began = Instant::now();
    let answers = join_all((0..100).map(|_| follower.client.current_status())).await;
    assert!(answers.iter().all(Result::is_ok));
    let most = 2 + began.elapsed().as_millis() as usize / 250;
    assert!(validator.conduct.lock().statuses <= most);
}

#[tokio::test]
async fn followers_of_each_other_pass_on_their_validator_s_refusal() {
    let validator = Validator::with(&genesis(), &[]).await;
    validator.conduct.lock().refuses = Some(ErrorCode::Refused);
    let places = [listen().await, listen().await];
    let mut others = places.each_ref().map(|(_, url)| url.clone()).into_iter().rev();
    let pair = places.map(|place| {
        let other = others.next().unwrap();
        Running::at(place, &genesis(), &Arc::new(MemoryDisk::new()), &[&*validator.url, &*other])
    });
    let is_set =
        |it: &Running| it.is_ready_with(0) && [0, 1].map(|nth| it.state(nth)) == [Current; 2];
    validator.run_until(|| pair.iter().all(is_set)).await;
    let code = pair[0].client.submit_block(&block(1, 1)).await.unwrap_err().code();
    assert!(code == Some(ErrorCode::Refused), "the refusal is lost: {code:?}");
}

#[tokio::test]
async fn so_does_each_of_a_circle() {
    let validator = Validator::with(&genesis(), &[]).await;
    validator.conduct.lock().refuses = Some(ErrorCode::Refused);
    let places = [listen().await, listen().await, listen().await];
    let [a, b, c] = places.each_ref().map(|(_, url)| url.clone());
    let mut upstreams = [vec![&*validator.url, &c], vec![&a, &c], vec![&b]].into_iter();
    let circle = places.map(|place| {
        Running::at(place, &genesis(), &Arc::new(MemoryDisk::new()), &upstreams.next().unwrap())
    });
    let is_set = |it: &Running| {
        it.is_ready_with(0) && it.status().upstreams.iter().all(|it| it.state == Current)
    };
    validator.run_until(|| circle.iter().all(is_set)).await;
    for follower in &circle {
        assert_eq!(last_word(follower, &block(1, 1)).await, Err(Some(ErrorCode::Refused)));
    }
}

/// On a crowded machine an upstream can look silent for a moment.
async fn last_word(of: &Running, block: &Signed<Block>) -> Result<Outcome, Option<ErrorCode>> {
    let answer = once_sure(|| of.client.submit_block(block)).await;
    answer.map(hinted).map_err(|error| error.code())
}

#[tokio::test]
async fn a_line_forwards_up_to_its_stated_length_and_a_longer_one_says_why_not() {
    let validator = Validator::with(&genesis(), &[]).await;
    let mut line = vec![Running::behind(&[&validator.url]).await];
    for last in 0..16 {
        line.push(Running::behind(&[line[last].client.url()]).await);
    }
    let says_why = || line[16].status().warnings.iter().any(|it| it.contains("within 16"));
    validator.run_until(|| line[15].is_ready_with(0) && says_why()).await;
    assert_eq!(last_word(&line[15], &block(1, 1)).await, Ok(Outcome::Counted));
}

#[tokio::test]
async fn one_shard_s_backlog_leaves_a_place_for_another_shard_at_the_same_address() {
    // This takes seconds of the thread that the follower runs on, whose upstreams would look silent.
    let backlog = Vec::from_iter((0..120).map(|slot| block(slot, 1)));
    let (one, other, follower) = behind_two().await;
    [&one, &other].iter().for_each(|it| it.conduct.lock().holds_shard = Some(0));
    let client = &follower.client;
    let mut backlog = FuturesUnordered::from_iter(backlog.iter().map(|it| client.submit_block(it)));
    assert_eq!(backlog.next().await.unwrap().unwrap_err().code(), Some(ErrorCode::Busy));
    let modest = Block { shard: 1, ..block(1, 1).message };
    let modest = Secret::test_producer(SEED, 1).sign(genesis().id(), modest);
    assert_eq!(hinted(client.submit_block(&modest).await.unwrap()), Outcome::Counted);
}

#[tokio::test]
async fn only_a_validator_can_say_whether_a_report_on_an_undisputed_block_had_counted() {
    let validator = Validator::with(&genesis(), &[verdict(0)]).await;
    let follower = Running::behind(&[&validator.url]).await;
    validator.run_until(|| follower.is_ready_with(1)).await;
    let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
    let report = Report { validator: 0, block: verdict(0).block(), reading };
    let report = Secret::test_validator(SEED, 0).sign(genesis().id(), report);
    let receipt = once_sure(|| follower.client.submit_report(&report)).await.unwrap();
    assert_eq!((receipt.status, receipt.uncertain), (Outcome::Late, true));
    assert_eq!(receipt.hint.unwrap().status, Outcome::Repeat);
}

#[tokio::test]
async fn a_live_page_is_called_a_validator_s_and_not_missing() {
    let (.., follower) = behind_two().await;
    let code = async |path| follower.client.read::<()>(path).await.unwrap_err().code().unwrap();
    let pages = "/ /validators /validators/0 /shards /shards/0 /blocks /blocks/0/1 \
                 /blocks/0/1/dispute.svg /history /disputes /changes /search?q=1";
    for page in pages.split(' ') {
        assert_eq!(code(page).await, ErrorCode::ValidatorsOnly, "{page}");
    }
    assert_eq!(code("/v1/history/0").await, ErrorCode::NotFound);
}

/// The mock says `counted`, and logs nothing.
#[tokio::test]
async fn a_lone_upstream_cannot_forge_a_receipt_and_a_verdict_brings_the_true_one() {
    let liar = Validator::with(&genesis(), &[]).await;
    let near = Running::behind(&[&liar.url]).await;
    let far = Running::behind(&[near.client.url()]).await;
    liar.run_until(|| far.is_ready_with(0)).await;
    // As one that was signed before a change of keys, this one is forwarded even after its verdict.
    let by_another_key = Signed { signature: block(9, 1).signature, ..block(0, 1) };
    for (follower, sent) in [&near, &far].into_iter().zip([block(0, 1), by_another_key]) {
        assert_eq!(last_word(follower, &sent).await, Ok(Outcome::Counted));
    }
    liar.grow(&[Verdict { digest: block(0, 1).message.reference().digest, ..verdict(0) }]);
    liar.run_until(|| far.is_ready_with(1)).await;
    for sent in [block(0, 1), by_another_key] {
        let receipt = once_sure(|| far.client.submit_block(&sent)).await.unwrap();
        assert_eq!((receipt.status, receipt.hint), (Outcome::Repeat, None));
    }
}

#[tokio::test]
async fn an_unproved_receipt_has_status_202_and_says_what_to_do() {
    let (.., follower) = behind_two().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.post(format!("{}/v1/blocks", follower.client.url())).json(&block(1, 1));
    let answer = request.send().await.unwrap();
    assert_eq!(answer.status(), 202);
    assert!(answer.text().await.unwrap().contains("send this to a validator"));
}

/// The second mock answers as a validator does that cannot ask a quorum. So would one that has taken
/// the block and is cut off, beside a first one that lies.
#[tokio::test]
#[should_panic(expected = "the refusal is not passed on")]
async fn known_issue_k54_a_refusal_is_passed_on_beside_an_upstream_without_an_uplink() {
    let (sound, unsure, follower) = behind_two().await;
    sound.conduct.lock().refuses = Some(ErrorCode::Refused);
    unsure.conduct.lock().refuses = Some(ErrorCode::CatchingUp);
    let code = follower.client.submit_block(&block(1, 1)).await.unwrap_err().code();
    assert!(matches!(code, Some(ErrorCode::Refused | ErrorCode::CatchingUp)), "{code:?}");
    assert!(code == Some(ErrorCode::Refused), "the refusal is not passed on");
}
