//! Power cuts, failing writes and damage.

use crate::rig::{Running, Validator, genesis, until, verdict, verdicts};
use futures::{StreamExt, future::join_all, stream};
use lattice_api::Source;
use lattice_protocol::{Extension, Verdict};
use lattice_store::{DataFile, Disk, MemoryDisk, StoreError};
use std::sync::Arc;

/// Twelve of these are more than the archive keeps in memory, so it flushes.
fn bulky(sequence: u64) -> Verdict {
    Verdict { extension: Extension(vec![7; 800_000]), ..verdict(sequence) }
}

async fn validator() -> Validator {
    let validator = Validator::with(&genesis(), &verdicts(0..4)).await;
    validator.rotate(0);
    validator
}

fn holds_the_same(follower: &Running, validator: &Validator) -> bool {
    let (ours, theirs) = (follower.latest(), validator.latest());
    (0..ours.verdict_count()).all(|sequence| {
        let expected = theirs.verdict(sequence).unwrap();
        let found = ours.find(expected.shard, expected.slot);
        assert!(found.as_ref().map_or(true, |it| it.as_ref() == Some(&expected)), "{sequence}");
        let proof = ours.carried(&ours.header(), None).and_then(|it| ours.proof(&expected, it));
        found.is_ok() && proof.is_ok_and(|proof| proof.verify(&genesis(), &expected).is_ok())
    })
}

/// Returns false if the follower needs no more than `operations` on its disk.
async fn fail_after(operations: u64) -> bool {
    let (validator, disk) = (validator().await, Arc::new(MemoryDisk::new()));
    let mut follower = Running::on(&genesis(), &disk, &[&validator.url]).await;
    disk.fail_after(operations);
    for count in [4, 5, 16, 17] {
        validator.grow(&Vec::from_iter((validator.archive.len()..count).map(bulky)));
        until(|| follower.task.is_finished() || follower.status().verdict_count == count).await;
    }
    let Ok(failure) =
        tokio::time::timeout(std::time::Duration::from_secs(2), &mut follower.task).await
    else {
        return false;
    };
    assert!(matches!(failure, Ok(StoreError::Io { .. })), "{failure:?}");
    let restarted =
        Running::on(&genesis(), &disk.crash(operations).into(), &[&validator.url]).await;
    assert!(restarted.status().height >= follower.status().height, "after {operations}");
    assert!(holds_the_same(&restarted, &validator), "after {operations}");
    until(|| restarted.status().verdict_count == 17).await;
    assert!(holds_the_same(&restarted, &validator), "after {operations}");
    true
}

#[test]
fn a_failed_write_stops_it_and_a_power_cut_then_takes_back_nothing_that_it_has_shown() {
    // Each runtime takes its servers and their memory with it.
    let has_failed = |&operations: &u64| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(fail_after(operations))
    };
    assert!((0..).take_while(has_failed).count() > 40);
}

#[tokio::test]
async fn damage_to_any_file_gives_no_wrong_answer_and_is_repaired() {
    let (validator, disk) = (validator().await, Arc::new(MemoryDisk::new()));
    validator.grow(&Vec::from_iter((4..17).map(bulky)));
    let follower = Running::on(&genesis(), &disk, &[&validator.url]).await;
    let journals = [DataFile::JournalEven, DataFile::JournalOdd];
    let has_pruned = || journals.iter().all(|&file| disk.len(file).unwrap() > 4096);
    until(|| follower.status().verdict_count == 17 && has_pruned()).await;
    follower.task.abort();
    let spoil = async |file, is_lost| {
        let disk = Arc::new(disk.copy());
        match is_lost {
            true => disk.set_len(file, 0).unwrap(),
            false => disk.write_at(file, disk.len(file).unwrap() / 3, &[0x55; 64]).unwrap(),
        }
        let follower =
            Running::on(&genesis(), &disk, &[&Validator::of(&validator).await.url]).await;
        validator
            .run_until(|| holds_the_same(&follower, &validator) && follower.is_ready_with(17))
            .await;
        assert_eq!(follower.status().fork, None);
        follower.task.abort();
    };
    stream::iter(DataFile::ALL)
        .for_each(async |file| {
            drop(join_all([true, false].map(|is_lost| spoil(file, is_lost))).await)
        })
        .await;
}
