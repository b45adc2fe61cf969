//! Three validators give up their history, and the fourth brings it back.

use crate::{
    cluster::{Cluster, Machine, pass},
    piles::Withholding,
};
use lattice_node::Wait;
use lattice_protocol::{Change, Secret, VoteKind};
use lattice_store::{DataFile, Disk, MemoryDisk, MemorySigningDisk, SigningDisk};
use std::time::Duration;

type Backups = [(MemoryDisk, MemorySigningDisk); 4];

async fn grows(cluster: &mut Cluster) -> bool {
    let before = cluster.height(0);
    cluster.produce(6).await;
    cluster.height(0) > before
}

/// Ends an era, and changes no key.
async fn hand_over(cluster: &mut Cluster, address: &str) {
    cluster.propose(0, vec![Change::Address { validator: 0, address: address.into() }]).await;
    cluster.await_changes().await;
}

fn back_up(cluster: &Cluster) -> Backups {
    cluster.machines.each_ref().map(|it| (it.disk.copy(), it.signing.restored()))
}

fn lose_journal(disk: &MemoryDisk) {
    for journal in [DataFile::JournalEven, DataFile::JournalOdd, DataFile::Note] {
        disk.set_len(journal, 0).unwrap();
    }
}

fn restore_and_trust_three(cluster: &mut Cluster, backups: &Backups) {
    for (node, (disk, signing)) in backups.iter().enumerate().take(3) {
        (cluster.machines[node].disk, cluster.machines[node].signing) =
            (disk.copy().into(), signing.copy().into());
        cluster.trust(node);
        cluster.start(node, None);
    }
}

/// Three run, and have made verdicts since their backups. The fourth is down, `eras` ahead of them.
async fn trusted_without(eras: u64) -> Cluster {
    trusted_without_longer(eras, 0).await
}

/// The lost history went on for `later_rounds` after each handover.
async fn trusted_without_longer(eras: u64, later_rounds: u32) -> Cluster {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let backups = back_up(&cluster);
    cluster.produce(20).await;
    for era in 1..=eras {
        hand_over(&mut cluster, &format!("second:{era}")).await;
        cluster.produce(later_rounds).await;
    }
    (0..4).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    assert!(grows(&mut cluster).await);
    cluster
}

/// They keep their genesis, which takes `trust`.
fn reset_and_trust_three(cluster: &mut Cluster) {
    for node in 0..3 {
        cluster.reset(node);
        cluster.trust(node);
        cluster.start(node, None);
    }
}

/// In virtual time this would never end if a node's loop spun.
#[tokio::test(start_paused = true)]
async fn a_handover_from_before_a_reset_halts_nothing() {
    let mut cluster = Cluster::started(2);
    cluster.produce(20).await;
    hand_over(&mut cluster, "second:1").await;
    (0..4).for_each(|node| cluster.kill(node));
    reset_and_trust_three(&mut cluster);
    cluster.produce(6).await;
    assert!(!cluster.served(0).is_empty());
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the old handover halted the new history");
}

/// The fourth has lost its folder, as they had, and its lock is for a later height than theirs.
#[tokio::test(start_paused = true)]
async fn a_record_that_was_left_out_of_a_reset_halts_no_one() {
    let mut cluster = Cluster::started(2);
    cluster.produce(12).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.machines[3].disk = <_>::default();
    reset_and_trust_three(&mut cluster);
    cluster.produce(1).await;
    cluster.start(3, None);
    pass(5).await;
    assert!(grows(&mut cluster).await, "the three wait for a history that no one has");
    assert!(cluster.node(3).is_ready());
}

#[tokio::test(start_paused = true)]
async fn a_handover_that_was_lost_by_trust_halts_nothing() {
    let mut cluster = trusted_without(1).await;
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the lost history's handover halted the trusted one");
    assert!(cluster.node(0).fork().is_some_and(|fork| !fork.is_outrun));
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_if_it_comes_while_the_trusted_are_stopped() {
    for eras in [0, 1] {
        let mut cluster = trusted_without(eras).await;
        let served = cluster.served(0);
        (0..3).for_each(|node| cluster.kill(node));
        for node in [3, 0, 1, 2] {
            cluster.start(node, None);
            pass(20).await;
        }
        assert!(grows(&mut cluster).await, "the lost history halted the trusted one");
        assert!(cluster.served(0).starts_with(&served));
    }
}

/// Both histories then have a second era, under the same keys.
#[tokio::test(start_paused = true)]
async fn nor_does_the_lost_history_once_the_trusted_one_has_a_handover_of_its_own() {
    for eras in [1, 2] {
        let mut cluster = trusted_without_longer(eras, 20).await;
        if eras == 1 {
            // Only its lock and its handover are left, so nothing shows the conflict.
            lose_journal(&cluster.machines[3].disk);
        }
        cluster.propose(0, vec![Change::Address { validator: 0, address: "third:1".into() }]).await;
        cluster.produce(6).await;
        assert_eq!(cluster.node(0).succession().current().era(), 1);
        cluster.start(3, None);
        cluster.produce(3).await;
        assert!(grows(&mut cluster).await, "the lost history's next era halted the trusted one");
        assert!((0..3).all(|node| cluster.node(node).succession().current().era() == 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_the_trusted_handover_takes_no_lost_one_after_it() {
    let mut cluster = trusted_without(2).await;
    cluster.propose(0, vec![Change::Address { validator: 0, address: "third:1".into() }]).await;
    cluster.produce(6).await;
    (0..3).for_each(|node| cluster.kill(node));
    let disk = cluster.machines[2].disk.clone();
    lose_journal(&disk);
    cluster.reset(2);
    cluster.machines[2].disk = disk;
    [2, 3].into_iter().for_each(|node| cluster.start(node, None));
    pass(30).await;
    assert_eq!(cluster.node(2).succession().current().era(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_was_only_down_during_trust_makes_up_the_quorum() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    cluster.kill(3);
    cluster.produce(3).await;
    let backups = back_up(&cluster);
    (0..3).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    assert!(grows(&mut cluster).await);
    cluster.kill(2);
    cluster.start(3, None);
    assert!(grows(&mut cluster).await);
    assert_eq!((cluster.served(3), cluster.node(3).fork()), (cluster.served(0), None));
}

#[tokio::test(start_paused = true)]
async fn a_kill_of_all_just_after_the_jump_halts_nothing() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let backups = back_up(&cluster);
    (0..4).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    cluster.kill(2);
    cluster.reset(2);
    cluster.start(2, None);
    // The other two save their records next as they join.
    let records = |cluster: &Cluster| [0, 1].map(|it| cluster.machines[it].signing.read().unwrap());
    let at_start = records(&cluster);
    while records(&cluster).iter().zip(&at_start).any(|(now, then)| now == then) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    (0..3).for_each(|node| cluster.kill(node));
    (0..4).for_each(|node| cluster.start(node, None));
    pass(10).await;
    assert!(grows(&mut cluster).await, "their records are ahead of every certificate");
}

#[tokio::test(start_paused = true)]
async fn resets_begin_no_new_history_under_the_old_genesis() {
    for (resets, up) in [(2, 3), (3, 3), (4, 4)] {
        let mut cluster = Cluster::started(2);
        cluster.produce(3).await;
        (0..4).for_each(|node| cluster.kill(node));
        // A newcomer starts as if it were wiped.
        cluster.machines[2] = Machine::default();
        cluster.machines[2].newcomer = Some(Secret::test_validator(0, 2));
        (0..resets).for_each(|node| cluster.reset(node));
        (0..up).for_each(|node| cluster.start(node, None));
        pass(30).await;
        assert_eq!(cluster.height(0), 0, "{resets} resets began a new history");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_do_wiped_nodes_beside_one_that_was_reset() {
    for resets in [1, 2] {
        let mut cluster = Cluster::started(2);
        cluster.produce(3).await;
        (0..4).for_each(|node| cluster.kill(node));
        (0..resets).for_each(|node| cluster.reset(node));
        for wiped in resets..4 {
            cluster.machines[wiped] = Machine::default();
            cluster.machines[wiped].newcomer = Some(Secret::test_validator(0, wiped as u16));
        }
        (0..4).for_each(|node| cluster.start(node, None));
        pass(30).await;
        assert_eq!(cluster.height(3), 0, "the log began again beside {resets} resets");
    }
}

/// Both jump from the same view, so the first is still ahead.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first trusted history halted the second")]
async fn known_issue_a_second_trust_of_the_same_backups_outranks_the_first() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let backups = back_up(&cluster);
    (0..4).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    cluster.start(3, None);
    cluster.produce(20).await;
    hand_over(&mut cluster, "second:1").await;
    (0..4).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    assert!(grows(&mut cluster).await);
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the first trusted history halted the second");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the wiped node followed the lost history")]
async fn known_issue_a_wiped_node_that_meets_a_lost_handover_first_joins_the_trusted() {
    let mut cluster = trusted_without(1).await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.reset(2);
    for node in [3, 2, 1, 0] {
        cluster.start(node, None);
        pass(20).await;
    }
    assert_eq!(
        cluster.node(2).succession().current().era(),
        0,
        "the wiped node followed the lost history"
    );
    // Two that were stopped do not count without it.
    for node in [0, 1] {
        cluster.kill(node);
        cluster.trust(node);
        cluster.start(node, None);
    }
    assert!(grows(&mut cluster).await && cluster.node(2).is_ready());
}

/// It is repeated after the jump, so the next era opens without the lead.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the trusted history has lost its jump")]
async fn known_issue_backups_of_an_eras_last_batch_keep_the_jump() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    cluster.propose(0, vec![Change::Address { validator: 0, address: "second:1".into() }]).await;
    for node in [2, 3] {
        cluster.kill(node);
        cluster.start(node, Some(Box::new(Withholding(&[VoteKind::Finalize], 0))));
    }
    cluster.produce(10).await;
    assert_eq!(cluster.node(0).succession().current().era(), 0);
    let backups = back_up(&cluster);
    for node in [2, 3] {
        cluster.kill(node);
        cluster.start(node, None);
    }
    cluster.produce(20).await;
    hand_over(&mut cluster, "third:1").await;
    (0..4).for_each(|node| cluster.kill(node));
    restore_and_trust_three(&mut cluster, &backups);
    assert!(grows(&mut cluster).await);
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the trusted history has lost its jump");
}

/// The fourth has lost its folder, and its lock is for a later height than the backups hold.
async fn trusted_beside_a_kept_record() -> (Cluster, Backups) {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let backups = back_up(&cluster);
    cluster.produce(3).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore_and_trust_three(&mut cluster, &backups);
    pass(20).await;
    (cluster, backups)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "they wait for a history that no one holds")]
async fn known_issue_trust_ends_the_wait_beside_a_record_whose_folder_is_lost() {
    let (mut cluster, _) = trusted_beside_a_kept_record().await;
    assert!(grows(&mut cluster).await, "they wait for a history that no one holds");
}

#[tokio::test(start_paused = true)]
async fn a_reset_of_that_record_and_a_second_restore_end_it() {
    let (mut cluster, backups) = trusted_beside_a_kept_record().await;
    assert!(matches!(cluster.node(0).wait(), Some(Wait::History { .. })));
    (0..4).for_each(|node| cluster.kill(node));
    cluster.reset(3);
    cluster.start(3, None);
    restore_and_trust_three(&mut cluster, &backups);
    assert!(grows(&mut cluster).await && cluster.node(3).is_ready());
}
