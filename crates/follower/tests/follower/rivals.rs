//! Histories that a quorum has certified, and that conflict with the follower's.

use crate::rig::{Running, Validator, genesis, until, verdict, verdicts};
use futures::future::join_all;
use lattice_api::{
    Source,
    following::UpstreamState::*,
    wire::{ErrorCode, Health},
};
use lattice_follower::{Follower, OpenError};
use lattice_protocol::{Anchor, Committee, Decision, Verdict};
use lattice_store::MemoryDisk;
use std::sync::Arc;

fn rejected(sequence: u64) -> Verdict {
    Verdict { decision: Decision::Reject, ..verdict(sequence) }
}

#[tokio::test]
async fn a_rival_raises_an_alarm_that_lasts_and_replaces_nothing() {
    // Ours has four verdicts, a handover, and four more.
    let rivals: [fn(&Validator); 5] = [
        |it| it.grow(&[rejected(4)]),
        |it| (0..9).for_each(|_| it.grow(&[])),
        |it| (5..8).for_each(|newcomer| it.rotate(newcomer)),
        |it| {
            it.rotate(0);
            it.grow(&[rejected(4)]);
            (5..20).for_each(|sequence| it.grow(&[verdict(sequence)]));
        },
        |it| {
            it.rotate(0);
            (4..20).for_each(|sequence| it.grow(&[rejected(sequence)]));
            it.rotate(1);
        },
    ];
    async fn meet((number, diverge): (usize, fn(&Validator))) {
        let (genesis, disk) = (genesis(), Arc::new(MemoryDisk::new()));
        let ours = Validator::with(&genesis, &verdicts(0..4)).await;
        let rival = Validator::with(&genesis, &verdicts(0..4)).await;
        ours.rotate(0);
        ours.grow(&verdicts(4..8));
        let follower = Running::on(&genesis, &disk, &[&ours.url, &rival.url]).await;
        until(|| follower.status().verdict_count == 8).await;
        assert_eq!(follower.status().fork, None);
        diverge(&rival);
        until(|| matches!(follower.state(1), Rival | Lying)).await;
        assert_eq!((follower.state(1), follower.status().era), (Rival, 1), "rival {number}");
        ours.grow(&verdicts(8..12));
        ours.run_until(|| follower.is_ready_with(12)).await;
        let health = follower.client.health().await.unwrap();
        assert!(matches!(health, Health::Ready { conflict: Some(_) }), "{number}: {health:?}");

        let restarted = Running::on(&genesis, &disk.crash(1).into(), &[&rival.url]).await;
        assert_eq!(restarted.status().fork, follower.status().fork);
        until(|| restarted.state(0) == Rival).await;
        assert_eq!(restarted.served(&genesis).await, verdicts(0..12));
        assert_eq!(
            restarted.client.verdict(0, 4).await.unwrap_err().code(),
            Some(ErrorCode::Forked)
        );
    }
    join_all(rivals.into_iter().enumerate().map(meet)).await;
}

#[tokio::test]
async fn a_folder_goes_on_under_a_continued_genesis_unless_that_gives_up_its_verdicts() {
    let (first, disk) = (genesis(), Arc::new(MemoryDisk::new()));
    let old = Validator::with(&first, &verdicts(0..4)).await;
    let mut file = first.genesis().clone();
    file.anchors.push(Anchor::at(old.latest().finality().unwrap().clone(), [0; 32]));
    let continued = Arc::new(Committee::new(file).unwrap());
    let new = Validator::with(&continued, &verdicts(0..4)).await;
    new.grow(&[rejected(4)]);

    let follower = Running::on(&first, &disk, &[&old.url, &new.url]).await;
    old.rotate(0);
    until(|| follower.status().era == 1 && follower.state(1) == Foreign).await;
    let with_no_more_verdicts = Arc::new(disk.copy());
    old.grow(&verdicts(4..6));
    until(|| follower.status().verdict_count == 6).await;
    let open = |genesis: &Arc<Committee>, disk: &MemoryDisk| {
        Follower::open(genesis.clone(), Arc::new(disk.copy()), &[], || 0).err()
    };
    assert!(matches!(open(&continued, &disk), Some(OpenError::GivenUp { held: 6, kept: 4 })));

    let going_on = Running::on(&continued, &with_no_more_verdicts, &[&new.url]).await;
    until(|| going_on.is_ready_with(5)).await;
    assert_eq!(going_on.served(&continued).await, [verdicts(0..4), vec![rejected(4)]].concat());
    assert_eq!(going_on.status().fork, None);
    assert!(matches!(open(&first, &with_no_more_verdicts), Some(OpenError::OtherHistory(_))));
}
