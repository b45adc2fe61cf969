//! Three of four have begun anew, and the fourth comes back with their first and longer history.

use crate::cluster::{Cluster, Machine, pass};
use lattice_node::{Message, Tap};
use lattice_ordering as ordering;
use lattice_protocol::{ValidatorId, VoteKind};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// While it is set, no finalize vote arrives.
#[derive(Clone, Default)]
struct Unfinal(Arc<AtomicBool>);

impl Tap for Unfinal {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        let is_final = matches!(&message, Message::Ordering(ordering::Message::Vote(vote))
            if vote.ballot.kind == VoteKind::Finalize);
        Some(message).filter(|_| !(is_final && self.0.load(Relaxed)))
    }
}

/// They first take it for a history that they lag behind, and begin to fetch its snapshot.
#[tokio::test(start_paused = true)]
async fn a_stray_node_does_not_stop_a_quorum_whose_newest_batch_is_not_final() {
    let (mut cluster, unfinal) = (Cluster::started(4), Unfinal::default());
    cluster.produce(1).await;
    while cluster.height(3) < 160 {
        pass(1).await;
    }
    let strays = cluster.served(3);
    (0..4).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.machines[node] = Machine::default();
        cluster.start(node, Some(Box::new(unfinal.clone())));
    }
    cluster.produce(4).await;
    unfinal.0.store(true, Relaxed);
    pass(1).await;
    cluster.start(3, None);
    pass(10).await;
    assert!((0..3).all(|node| cluster.node(node).fork().is_some()));

    unfinal.0.store(false, Relaxed);
    let before = cluster.served(0);
    cluster.produce(6).await;
    for node in 0..3 {
        let served = cluster.served(node);
        assert!(served.len() > before.len() && served.starts_with(&before), "node {node}");
    }
    assert!(cluster.node(3).fork().is_some_and(|fork| fork.is_outrun));
    assert!(!strays.is_empty() && cluster.served(3) == strays);
}
