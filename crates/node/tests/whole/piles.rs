//! Of four one is down, and a liar makes up the quorum for all but finalizations.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering::{self as ordering, TERM_VIEWS};
use lattice_protocol::{Change, ValidatorId, VoteKind, era_of};
use std::sync::{Arc, Mutex};

/// Each leaves one batch, and this many fill the pile.
const FAILED_TERMS: u64 = 550;

/// Casts no votes of these kinds in this era.
pub struct Withholding(pub &'static [VoteKind], pub u64);

impl Tap for Withholding {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        match &message {
            Message::Ordering(ordering::Message::Vote(vote))
                if self.0.contains(&vote.ballot.kind) && era_of(vote.ballot.view) == self.1 =>
            {
                Vec::new()
            }
            _ => vec![(to, message)],
        }
    }
}

/// Keeps a handle on each body that a node is sent, which shows whether the node still holds it.
#[derive(Clone, Default)]
struct Bodies(Arc<Mutex<Vec<bytes::Bytes>>>);

impl Tap for Bodies {
    fn inbound(&mut self, _: ValidatorId, mut message: Message) -> Option<Message> {
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &mut message {
            proposal.batch.body = bytes::Bytes::copy_from_slice(&proposal.batch.body);
            self.0.lock().unwrap().push(proposal.batch.body.clone());
        }
        Some(message)
    }
}

impl Bodies {
    fn in_memory(&self) -> Vec<usize> {
        let bodies = self.0.lock().unwrap();
        bodies.iter().filter(|body| !body.is_unique()).map(|body| body.len()).collect()
    }
}

/// The stall begins at once in era 0, and in era 1 before its first batch.
async fn stalled(withheld: &'static [VoteKind], era: u64) -> (Cluster, Bodies) {
    let (mut cluster, bodies) = (Cluster::started(8), Bodies::default());
    cluster.produce(3).await;
    [0, 2].into_iter().for_each(|node| cluster.kill(node));
    cluster.start(0, Some(Box::new(bodies.clone())));
    cluster.start(2, Some(Box::new(Withholding(withheld, era))));
    pass(10).await;
    cluster.submit_round();
    cluster.kill(3);
    if era == 1 {
        cluster.propose(0, vec![Change::Address { validator: 0, address: "new:1".into() }]).await;
    }
    (cluster, bodies)
}

async fn pass_views(cluster: &mut Cluster, views: u64) {
    let until = cluster.node(0).stats().view + views;
    // Terms that keep failing come to take nearly a minute each.
    for _ in 0..8 * views / TERM_VIEWS {
        if cluster.node(0).stats().view >= until {
            return;
        }
        cluster.produce(1).await;
    }
    panic!("the views have stopped");
}

async fn assert_recovers(mut cluster: Cluster, bodies: &Bodies) {
    let before = cluster.served(0);
    cluster.kill(1);
    [1, 3].into_iter().for_each(|node| cluster.start(node, None));
    cluster.produce(6).await;
    pass(20).await;
    let served = cluster.served(0);
    assert!(served.starts_with(&before) && served.len() > before.len());
    for node in [0, 1, 3] {
        assert!(cluster.node(node).is_ready() && cluster.node(node).fork().is_none(), "{node}");
        let theirs = cluster.served(node);
        assert!(theirs.len() > before.len() && theirs.iter().zip(&served).all(|(a, b)| a == b));
    }
    assert!(bodies.in_memory().len() < 200, "what was passed over is still held");
}

async fn assert_bounded(withheld: &'static [VoteKind], views_to_fill: u64) {
    let (mut cluster, bodies) = stalled(withheld, 0).await;
    pass_views(&mut cluster, views_to_fill).await;
    let (held, height) = (bodies.in_memory().len(), cluster.height(0));
    pass_views(&mut cluster, 100).await;
    assert_eq!(cluster.height(0), height);
    // Those of the last few views are held in any case.
    assert!(bodies.in_memory().len() < held + 10, "every batch that is not final is in memory");
    assert_recovers(cluster, &bodies).await;
}

#[tokio::test(start_paused = true)]
async fn batches_do_not_pile_up_while_none_is_final() {
    assert_bounded(&[VoteKind::Finalize], 700).await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_none_is_notarized() {
    assert_bounded(&[VoteKind::Finalize, VoteKind::Notarize], FAILED_TERMS * TERM_VIEWS).await;
}

#[tokio::test(start_paused = true)]
async fn before_an_eras_first_batch_only_empty_ones_do() {
    let (mut cluster, bodies) = stalled(&[VoteKind::Finalize, VoteKind::Notarize], 1).await;
    while cluster.node(0).succession().current().era() == 0 {
        cluster.produce(1).await;
    }
    pass(1).await;
    pass_views(&mut cluster, FAILED_TERMS * TERM_VIEWS).await;
    let with_entries = || bodies.in_memory().iter().filter(|&&bytes| bytes > 512).count();
    let held = with_entries();
    pass_views(&mut cluster, 100).await;
    assert!(held > 0 && with_entries() <= held, "{held} {}", with_entries());
    assert_recovers(cluster, &bodies).await;
}
