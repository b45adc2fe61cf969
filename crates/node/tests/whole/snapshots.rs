//! A snapshot that takes longer to arrive than peers keep their batches.

use crate::cluster::Cluster;
use lattice_node::{Fetch, Item, Message, Tap};
use lattice_protocol::ValidatorId;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// Lets a piece of a snapshot through only now and then.
struct Throttle {
    transfers: BTreeSet<u32>,
    next: Instant,
}

impl Tap for Throttle {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        if matches!(&message, Message::Fetched(piece) if self.transfers.contains(&piece.transfer)) {
            if Instant::now() < self.next {
                return None;
            }
            self.next = Instant::now() + Duration::from_millis(700);
        }
        Some(message)
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        if let Message::Fetch(Fetch { item: Item::Snapshot { .. }, transfer, .. }) = message {
            self.transfers.insert(transfer);
        }
        vec![(to, message)]
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_goes_on_from_a_snapshot_that_was_superseded_on_its_way() {
    let mut cluster = Cluster::started(256);
    cluster.kill(3);
    cluster.produce(8).await;
    let began_at = cluster.height(0);
    cluster.start(3, Some(Box::new(Throttle { transfers: BTreeSet::new(), next: Instant::now() })));
    for _ in 0..60 {
        if !cluster.node(3).is_ready() {
            cluster.produce(1).await;
        }
    }
    let stats = cluster.node(3).stats();
    assert!(cluster.node(3).is_ready() && stats.snapshots_installed == 1, "{stats:?}");
    assert!(stats.height > began_at + 128, "it came too soon to show anything: {stats:?}");
}
