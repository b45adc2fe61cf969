//! Verdicts that no upstream has.

use crate::{
    mock::{Mock, SEED},
    rig::{Running, Validator, genesis, hinted, verdict, verdicts},
};
use futures::future::join_all;
use lattice_api::{
    Source,
    following::UpstreamState,
    wire::{ErrorCode, Outcome},
};
use lattice_protocol::{Block, Secret, Verdict};
use lattice_store::{DataFile, Disk, MemoryDisk};
use std::{ops::Range, sync::Arc};

/// It has lost those of `all`. With it comes what gives them back.
async fn lacking(all: &[Verdict], lost: Range<u64>) -> (Validator, impl FnOnce() + use<>) {
    let disk = Arc::new(MemoryDisk::new());
    let mock = Mock::new(&genesis(), disk.clone());
    let [start, end, _] = [lost.start as usize, lost.end as usize, all.len()].map(|count| {
        mock.grow(&all[..count]);
        mock.archive.flush().unwrap();
        mock.rotate(count as u16);
        disk.len(DataFile::Verdicts).unwrap()
    });
    let mut bytes = vec![0; (end - start) as usize];
    disk.read_at(DataFile::Verdicts, start, &mut bytes).unwrap();
    disk.write_at(DataFile::Verdicts, start, &vec![0; bytes.len()]).unwrap();
    (Validator::of(&mock).await, move || disk.write_at(DataFile::Verdicts, start, &bytes).unwrap())
}

/// Those that it cannot find by their slots, or not prove. Only a few proofs are checked.
fn unserved(follower: &Running, count: u64) -> Vec<u64> {
    let ours = follower.latest();
    let handovers = ours.carried(&ours.header(), None).unwrap();
    let serve = |sequence| {
        let expected = verdict(sequence);
        assert_eq!(ours.find(expected.shard, expected.slot).ok()?, Some(expected.clone()));
        let proof = ours.proof(&expected, handovers.clone()).ok()?;
        if sequence == 0 || sequence == count - 1 {
            proof.verify(&genesis(), &expected).unwrap();
        }
        Some(())
    };
    (0..count).filter(|&sequence| serve(sequence).is_none()).collect()
}

async fn follow_past(lost: Range<u64>) {
    let (count, disk) = (lost.end + 9, Arc::new(MemoryDisk::new()));
    let (validator, give_back) = lacking(&verdicts(0..count - 2), lost.clone()).await;
    let follower = Running::on(&genesis(), &disk, &[&validator.url]).await;
    validator.run_until(|| follower.is_ready_with(count - 2)).await;
    validator.grow(&verdicts(count - 2..count));
    validator.run_until(|| follower.is_ready_with(count)).await;
    assert_eq!(unserved(&follower, count), Vec::from_iter(lost.clone()));
    assert_eq!(follower.status().missing_verdicts, lost.end - lost.start);
    let (salt, result) = <_>::default();
    let block = Block { shard: 0, slot: 9999, units: 1, salt, result };
    let block = Secret::test_producer(SEED, 0).sign(genesis().id(), block);
    let (receipt, ()) = tokio::join!(follower.client.submit_block(&block), async {
        validator.run_until(|| !validator.conduct.lock().blocks.is_empty()).await
    });
    assert_eq!(hinted(receipt.unwrap()), Outcome::Counted);

    follower.task.abort();
    let restarted = Running::on(&genesis(), &disk.crash(count).into(), &[&validator.url]).await;
    validator.run_until(|| restarted.is_ready_with(count)).await;
    assert_eq!(unserved(&restarted, count), Vec::from_iter(lost));
    give_back();
    validator.run_until(|| restarted.status().missing_verdicts == 0).await;
    assert_eq!(unserved(&restarted, count), [0; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_follower_serves_all_but_what_is_lost_everywhere_and_that_once_it_is_back() {
    join_all([0..1, 0..8, 5..6, 7..16, 16..17, 11..4100].map(follow_past)).await;
}

#[tokio::test]
async fn a_gap_hides_no_rival() {
    let (ours, disk) = (Validator::with(&genesis(), &verdicts(0..5)).await, <_>::default());
    let follower = Running::on(&genesis(), &disk, &[&ours.url]).await;
    crate::rig::until(|| follower.status().verdict_count == 5).await;
    follower.task.abort();
    let mut others = verdicts(0..12);
    others[1].closed_us += 1;
    let (rival, _) = lacking(&others, 5..8).await;
    let follower = Running::on(&genesis(), &disk.copy().into(), &[&rival.url]).await;
    rival.run_until(|| follower.state(0) == UpstreamState::Rival).await;
    assert_eq!((follower.status().verdict_count, follower.status().missing_verdicts), (5, 0));
}

/// It has the first 16 of `all` only as hashes of a later tree, and the rest whole.
async fn without_hashes(all: &[Verdict]) -> Validator {
    let lost = Validator::with(&genesis(), &all[..16]).await;
    let mock = Mock::new(&genesis(), Arc::new(MemoryDisk::new()));
    mock.archive.skip_to(&lost.archive.frontier()).unwrap();
    mock.grow(&all[16..]);
    Validator::of(&mock).await
}

/// It has the first five too, on a backup's certificate.
async fn with_a_voucher(count: u64) -> Validator {
    let backup = Validator::with(&genesis(), &verdicts(0..5)).await;
    let validator = without_hashes(&verdicts(0..count)).await;
    let remnant = backup.archive.remnant(0..16, 16, backup.latest().finality().cloned(), 9999);
    let lack = validator.archive.lacking_from(0).unwrap();
    assert!(validator.archive.salvage(remnant.unwrap(), &lack, |_| true).unwrap());
    validator.rotate(0);
    validator
}

#[tokio::test]
async fn a_follower_gets_what_only_an_old_certificate_proves_and_passes_it_on() {
    let follow = async |count| {
        let validator = with_a_voucher(count).await;
        let near = Running::behind(&[&validator.url]).await;
        let far = Running::behind(&[near.client.url()]).await;
        validator
            .run_until(|| far.is_ready_with(count) && far.status().missing_verdicts == 11)
            .await;
        assert_eq!(unserved(&far, count), Vec::from_iter(5..16));
    };
    join_all([16, 20].map(follow)).await;
}

#[tokio::test]
async fn but_not_while_an_upstream_knows_of_a_fork() {
    let validator = with_a_voucher(20).await;
    let witness = Validator::of(&validator).await;
    witness.conduct.lock().knows_of_fork = true;
    let follower = Running::behind(&[&validator.url, &witness.url]).await;
    validator.run_until(|| follower.is_ready_with(20)).await;
    witness.conduct.lock().statuses = 0;
    validator.run_until(|| witness.conduct.lock().statuses > 3).await;
    assert_eq!(unserved(&follower, 20), Vec::from_iter(0..16));
}

/// A follower that was stopped with the first `count` verdicts, and now has this upstream.
async fn back_with(count: u64, upstream: &Validator) -> Running {
    Running::on(&genesis(), &folder_with(count).await, &[&upstream.url]).await
}

async fn folder_with(count: u64) -> Arc<MemoryDisk> {
    let (past, disk) = (Validator::with(&genesis(), &verdicts(0..count)).await, <_>::default());
    let follower = Running::on(&genesis(), &disk, &[&past.url]).await;
    crate::rig::until(|| follower.status().verdict_count == count).await;
    follower.task.abort();
    disk.copy().into()
}

/// It has lost the first nine of `all`, but not their hashes.
async fn without_nine(all: &[Verdict]) -> Validator {
    let disk = Arc::new(MemoryDisk::new());
    let mock = Mock::new(&genesis(), disk.clone());
    mock.grow(&all[..9]);
    mock.archive.flush().unwrap();
    let zeros = vec![0; disk.len(DataFile::Verdicts).unwrap() as usize];
    disk.write_at(DataFile::Verdicts, 0, &zeros).unwrap();
    mock.grow(all);
    Validator::of(&mock).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_passes_a_gap_that_includes_its_own_last_verdict() {
    let pass = async |count| {
        let validator = without_nine(&verdicts(0..14)).await;
        let follower = back_with(count, &validator).await;
        validator.run_until(|| follower.is_ready_with(14)).await;
        assert_eq!(unserved(&follower, 14), Vec::from_iter(count..9));
    };
    join_all((1..=9).map(pass)).await;
}

#[tokio::test]
async fn nor_does_such_a_gap_hide_a_rival() {
    let differ_in = async |sequence: usize| {
        let mut others = verdicts(0..14);
        others[sequence].closed_us += 1;
        let rival = without_nine(&others).await;
        let follower = back_with(3, &rival).await;
        rival.run_until(|| follower.state(0) == UpstreamState::Rival).await;
        assert_eq!(follower.status().verdict_count, 3);
    };
    join_all((0..3).map(differ_in)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upstream_whose_last_verdict_lies_in_the_gap_only_lags() {
    let beside = async |(count, has_era_ended)| {
        let ahead = without_nine(&verdicts(0..14)).await;
        if has_era_ended {
            ahead.rotate(1);
        }
        let laggard = Validator::with(&genesis(), &verdicts(0..count)).await;
        laggard.conduct.lock().refuses_history = Some(ErrorCode::Internal);
        let follower = Running::behind(&[&ahead.url, &laggard.url]).await;
        ahead.run_until(|| follower.is_ready_with(14)).await;
        laggard.conduct.lock().refuses_history = None;
        let has_stopped = || follower.task.is_finished();
        ahead.run_until(|| follower.state(1) == UpstreamState::Lagging || has_stopped()).await;
        assert!(!has_stopped(), "an upstream with {count} verdicts has stopped it");
        ahead.grow(&verdicts(14..15));
        ahead.run_until(|| follower.is_ready_with(15)).await;
    };
    join_all((1..=9).flat_map(|count| [(count, false), (count, true)]).map(beside)).await;
}

#[tokio::test]
async fn a_follower_passes_a_gap_whose_hashes_are_lost_and_keeps_its_own_verdicts() {
    let pass = async |count| {
        let (validator, disk) = (without_hashes(&verdicts(0..count)).await, folder_with(3).await);
        let follower = Running::on(&genesis(), &disk, &[&validator.url]).await;
        validator.run_until(|| follower.is_ready_with(count)).await;
        assert_eq!(unserved(&follower, count), Vec::from_iter(3..16));
        follower.task.abort();
        let restarted = Running::on(&genesis(), &disk.crash(count).into(), &[&validator.url]).await;
        assert_eq!(unserved(&restarted, count), Vec::from_iter(3..16));
    };
    join_all([16, 21].map(pass)).await;
}

#[tokio::test]
async fn a_hash_that_is_left_still_shows_a_rival() {
    let mut others = verdicts(0..21);
    others[1].closed_us += 1;
    let lost = Validator::with(&genesis(), &others[..20]).await;
    let mock = Mock::new(&genesis(), Arc::new(MemoryDisk::new()));
    mock.archive.skip_to(&lost.archive.frontier()).unwrap();
    mock.grow(&others[20..]);
    let rival = Validator::of(&mock).await;
    let follower = back_with(17, &rival).await;
    rival.run_until(|| follower.state(0) == UpstreamState::Rival).await;
    assert_eq!(follower.status().verdict_count, 17);
}

/// The first upstream may be of a rival history, and only pretend to lack the hashes.
#[tokio::test]
async fn nor_does_it_pass_on_one_upstream_s_word_or_beside_a_known_fork() {
    let stay = async |is_silent: bool| {
        let first = without_hashes(&verdicts(0..21)).await;
        let second = Validator::of(&first).await;
        second.conduct.lock().refuses_history = is_silent.then_some(ErrorCode::Internal);
        second.conduct.lock().knows_of_fork = !is_silent;
        let disk = folder_with(3).await;
        let follower = Running::on(&genesis(), &disk, &[&first.url, &second.url]).await;
        let began = std::time::Instant::now();
        first.run_until(|| began.elapsed().as_secs() >= 14).await;
        assert_eq!(follower.status().verdict_count, 3);
        *second.conduct.lock() = <_>::default();
        first.run_until(|| follower.is_ready_with(21)).await;
    };
    join_all([true, false].map(stay)).await;
}
