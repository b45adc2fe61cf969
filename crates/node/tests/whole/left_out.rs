//! Three validators give up their history, and the fourth brings back a handover of it.

use crate::cluster::{Cluster, Machine};
use lattice_protocol::Change;

/// In virtual time this would never end if a node's loop spun.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old handover halted the new history")]
async fn known_issue_a_handover_from_before_a_reset_halts_nothing() {
    let mut cluster = Cluster::started(2);
    cluster.produce(20).await;
    cluster.propose(0, vec![Change::Address { validator: 0, address: "second:1".into() }]).await;
    cluster.await_changes().await;
    (0..4).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.machines[node] = Machine::default();
        cluster.start(node, None);
    }
    cluster.produce(6).await;
    assert!(!cluster.served(0).is_empty());
    cluster.start(3, None);
    cluster.produce(3).await;
    let before = cluster.height(0);
    cluster.produce(6).await;
    assert!(cluster.height(0) > before, "the old handover halted the new history");
}

async fn grows(cluster: &mut Cluster) -> bool {
    let before = cluster.height(0);
    cluster.produce(6).await;
    cluster.height(0) > before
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "two resets and a wipe began a new history")]
async fn known_issue_a_new_history_needs_a_whole_quorum_of_resets() {
    let mut cluster = Cluster::started(2);
    cluster.produce(3).await;
    (0..4).for_each(|node| cluster.kill(node));
    // A genesis validator without a record starts as if it had been reset, and a newcomer as if wiped.
    cluster.machines[..2].fill_with(Machine::default);
    cluster.machines[2] = Machine::default();
    cluster.machines[2].newcomer = Some(lattice_protocol::Secret::test_validator(0, 2));
    (0..3).for_each(|node| cluster.start(node, None));
    crate::cluster::pass(30).await;
    assert_eq!(cluster.height(0), 0, "two resets and a wipe began a new history");
}
