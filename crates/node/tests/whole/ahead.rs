//! Heavy traffic among ten far nodes, whose rounds take longer than the pace.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering::Message::Proposal;
use lattice_protocol::{Rules, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

const SHARDS: u16 = 500;
const ROUNDS: usize = 10;

/// Notes the views whose proposals came ahead.
#[derive(Clone, Default)]
struct Watcher(Arc<Mutex<BTreeSet<u64>>>);

impl Tap for Watcher {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Ordering(Proposal { proposal, .. }) = &message
            && proposal.is_ahead()
        {
            self.0.lock().unwrap().insert(proposal.ballot().view);
        }
        Some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn leaders_propose_ahead_only_in_heavy_traffic_and_lose_no_term_by_it() {
    let rules = Rules { validators: 10, shards: SHARDS, backers: 1, checkers: 6, ..<_>::default() };
    let (mut cluster, watcher) = (Cluster::stopped(rules), Watcher::default());
    (cluster.delay, cluster.lane_room) = (Duration::from_millis(110), 1 << 12);
    cluster.machines.iter_mut().for_each(|machine| machine.vouches = true);
    (0..10).for_each(|node| cluster.start(node, Some(Box::new(watcher.clone()))));
    pass(10).await;
    let abandoned = cluster.node(0).stats().terms_abandoned;
    assert!(watcher.0.lock().unwrap().is_empty());
    for round in 0..ROUNDS {
        cluster.submit_round_to(round);
        tokio::time::sleep(Duration::from_millis(550)).await;
    }
    pass(5).await;
    assert!(watcher.0.lock().unwrap().len() >= 3, "{:?}", watcher.0);
    assert_eq!(cluster.node(0).stats().terms_abandoned, abandoned);
    // The door turns a few away, and these clients do not ask again.
    let ledger = cluster.node(0).settled().ledger.clone();
    assert!(ledger.verdict_count() as usize > ROUNDS * usize::from(SHARDS) * 3 / 4);
    assert_eq!(ledger.open_blocks().count(), 0);
}
