//! Validators give up their history, but not all of them.

use crate::cluster::{Cluster, pass};
use lattice_protocol::Change;

async fn with_a_handover() -> Cluster {
    let mut cluster = Cluster::started(2);
    cluster.produce(20).await;
    cluster.propose(0, vec![Change::Address { validator: 0, address: "second:1".into() }]).await;
    cluster.await_changes().await;
    cluster
}

fn reset_three(cluster: &mut Cluster) {
    for node in 0..3 {
        cluster.reset(node);
        cluster.start(node, None);
    }
}

async fn grows(cluster: &mut Cluster) -> bool {
    let before = cluster.height(0);
    cluster.produce(6).await;
    cluster.height(0) > before
}

/// In virtual time this would never end if a node's loop spun.
#[tokio::test(start_paused = true)]
async fn a_handover_from_before_a_reset_halts_nothing() {
    let mut cluster = with_a_handover().await;
    (0..4).for_each(|node| cluster.kill(node));
    reset_three(&mut cluster);
    cluster.produce(6).await;
    assert!(!cluster.served(0).is_empty());
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the old handover halted the new history");
}

/// The fourth has lost its folder, as they had, and its lock is for a later view than theirs.
#[tokio::test(start_paused = true)]
async fn a_record_that_was_left_out_of_a_reset_halts_no_one() {
    let mut cluster = Cluster::started(2);
    cluster.produce(12).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.machines[3].disk = <_>::default();
    reset_three(&mut cluster);
    cluster.produce(1).await;
    cluster.start(3, None);
    pass(5).await;
    assert!(grows(&mut cluster).await, "the three wait for a history that no one has");

    // Once the new history has passed its lock, it has nothing of the old one left.
    cluster.produce(12).await;
    cluster.kill(2);
    assert!(grows(&mut cluster).await, "it takes no part");
}

#[tokio::test(start_paused = true)]
async fn a_reset_quorum_begins_and_restarts_beside_a_validator_that_never_stopped() {
    let mut cluster = with_a_handover().await;
    (0..3).for_each(|node| cluster.kill(node));
    reset_three(&mut cluster);
    assert!(grows(&mut cluster).await);
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.start(node, None));
    pass(10).await;
    assert!(grows(&mut cluster).await && cluster.era(0) == 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_wiped_after_a_reset_or_reset_on_its_own_joins_the_others() {
    for has_handover in [false, true] {
        let mut cluster = Cluster::started(2);
        cluster.produce(1).await;
        (0..4).for_each(|node| cluster.kill(node));
        reset_three(&mut cluster);
        cluster.produce(1).await;
        if has_handover {
            let key = lattice_protocol::Secret::test_producer(1, 1).signing_key();
            cluster.pass_motion(vec![Change::Producer { shard: 1, key }]).await;
            cluster.await_changes().await;
        }
        for forget in [Cluster::wipe, Cluster::reset] {
            cluster.kill(2);
            forget(&mut cluster, 2);
            cluster.start(2, None);
            pass(20).await;
            assert!(grows(&mut cluster).await && cluster.node(2).is_ready());
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lost history's handover halted the trusted one")]
async fn known_issue_a_handover_that_was_lost_by_trust_halts_nothing() {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    let backups = cluster.machines.each_ref().map(|it| (it.disk.copy(), it.signing.restored()));
    cluster.produce(20).await;
    cluster.propose(0, vec![Change::Address { validator: 0, address: "second:1".into() }]).await;
    cluster.await_changes().await;
    (0..4).for_each(|node| cluster.kill(node));
    for (node, (disk, signing)) in backups.into_iter().enumerate().take(3) {
        (cluster.machines[node].disk, cluster.machines[node].signing) =
            (disk.into(), signing.into());
        cluster.trust(node);
        cluster.start(node, None);
    }
    assert!(grows(&mut cluster).await);
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!(grows(&mut cluster).await, "the lost history's handover halted the trusted one");
}
