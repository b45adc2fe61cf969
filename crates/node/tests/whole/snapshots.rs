//! A snapshot that takes longer to arrive than peers keep their batches, or that comes before them.

use crate::cluster::{Cluster, pass};
use lattice_node::{Fetch, Item, Message, Tap};
use lattice_protocol::{Rules, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};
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
    let mut cluster = Cluster::started_with_blocks_of(256, 300_000);
    cluster.kill(3);
    cluster.produce(8).await;
    let open = cluster.node(0).settled().ledger.moving_blocks().count();
    assert!(open >= 512, "a snapshot of {open} blocks is too short");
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

/// Notes the item of each transfer that its node begins.
#[derive(Clone, Default)]
struct Asked(Arc<Mutex<Vec<(u32, Item)>>>);

impl Tap for Asked {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let mut asked = self.0.lock().unwrap();
        if let Message::Fetch(Fetch { item, transfer, .. }) = message
            && !asked.contains(&(transfer, item))
        {
            asked.push((transfer, item));
        }
        vec![(to, message)]
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_fetched_once_and_beside_the_full_batches_above_it() {
    let rules = Rules { validators: 4, shards: 100, backers: 1, checkers: 1, ..Rules::default() };
    let (mut cluster, asked) = (Cluster::stopped(rules), Asked::default());
    cluster.delay = Duration::from_millis(20);
    cluster.machines.iter_mut().for_each(|it| it.vouches = true);
    (0..4).for_each(|node| cluster.start(node, None));
    pass(3).await;
    cluster.kill(3);
    while cluster.height(0) < 110 {
        if cluster.height(0) > 55 {
            cluster.submit_round();
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    cluster.start(3, Some(Box::new(asked.clone())));
    pass(8).await;
    assert_eq!(cluster.node(3).stats().snapshots_installed, 1);
    assert_eq!(cluster.served(3), cluster.served(0));

    let asked = asked.0.lock().unwrap();
    let is_snapshot = |it: &(_, Item)| matches!(it.1, Item::Snapshot { .. });
    let later = &asked[asked.iter().position(is_snapshot).unwrap() + 1..];
    // The last run ends with the snapshot's own batch. Those from 100 on may be newer than the goal.
    let is_above_it = |it: &(_, Item)| matches!(it.1, Item::Batches { above: 63..100, .. });
    assert!(later.iter().any(is_above_it) && !later.iter().any(is_snapshot), "{asked:?}");
}
