//! Three validators are reset, and the fourth brings back what it has of the old history.

use crate::cluster::{Cluster, Machine, first_address};
use lattice_protocol::Change;

/// Whether the three still make verdicts once the fourth is back. In virtual time it would never
/// return if a node's loop spun.
async fn goes_on(has_had_a_change: bool, keeps_its_folder: bool) -> bool {
    let mut cluster = Cluster::started(2);
    cluster.produce(20).await;
    if has_had_a_change {
        let address = first_address(0).replace("first", "second");
        cluster.propose(0, vec![Change::Address { validator: 0, address }]).await;
        cluster.await_changes().await;
    }
    (0..4).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.machines[node] = Machine::default();
        cluster.start(node, None);
    }
    cluster.produce(6).await;
    assert!(!cluster.served(0).is_empty());
    if !keeps_its_folder {
        cluster.machines[3].disk = <_>::default();
    }
    cluster.start(3, None);
    cluster.produce(3).await;
    let before = cluster.height(0);
    cluster.produce(6).await;
    cluster.height(0) > before
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old handover halted the new history")]
async fn known_issue_a_handover_from_before_a_reset_halts_nothing() {
    assert!(goes_on(true, true).await, "the old handover halted the new history");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old lock halted the new history")]
async fn known_issue_a_lock_from_before_a_reset_halts_nothing() {
    assert!(goes_on(false, false).await, "the old lock halted the new history");
}
