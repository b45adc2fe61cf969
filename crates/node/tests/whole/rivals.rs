//! Three validators start afresh, and the fourth comes back with the old history.

use crate::cluster::{Cluster, Machine, pass};

/// The lengths of the two histories are in rounds of ten seconds.
async fn meet(old_rounds: u32, new_rounds: u32) {
    let mut cluster = Cluster::started(2);
    cluster.produce(old_rounds).await;
    // It is killed in the very moment in which it shows a new verdict.
    let mut heights = cluster.node(3).subscribe();
    cluster.submit_round();
    while heights.recv().await.unwrap().effects.verdicts.is_empty() {}
    let served = cluster.served(3);
    (0..4).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.machines[node] = Machine::default();
        cluster.start(node, None);
    }
    cluster.produce(new_rounds).await;
    let others_served = cluster.served(0);
    assert!(!others_served.is_empty());

    for _ in 0..2 {
        cluster.start(3, None);
        let before = cluster.height(0);
        cluster.produce(3).await;
        let (stray, fork) = (cluster.node(3), cluster.node(3).fork().expect("the fork was missed"));
        assert!(fork.is_outrun && !stray.is_ready(), "{fork}");
        assert_eq!(fork.ours, stray.settled().finality);
        assert_eq!(cluster.served(3), served);
        for node in 0..3 {
            assert!(cluster.node(node).is_ready() && cluster.height(node) > before + 10);
            assert!(cluster.served(node).starts_with(&others_served));
        }
        cluster.kill(3);
    }

    (0..3).for_each(|node| cluster.kill(node));
    cluster.start(3, None);
    pass(1).await;
    assert!(cluster.node(3).fork().is_some_and(|fork| fork.is_outrun), "the evidence is gone");
    assert_eq!(cluster.served(3), served);
}

#[tokio::test(start_paused = true)]
async fn a_rival_of_about_the_same_length_replaces_nothing() {
    meet(6, 7).await;
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_is_snapshots_ahead_is_not_installed() {
    meet(6, 30).await;
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_is_snapshots_behind_is_noticed_and_not_harmed() {
    meet(30, 6).await;
}
