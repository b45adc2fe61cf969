//! Three of four go back to snapshots, and the witness has seen nothing since but their marks.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_protocol::ValidatorId;

const WITNESS: usize = 3;

/// Lets only such messages come in on the link, and none go out.
struct Sieve(fn(&Message) -> bool);

impl Tap for Sieve {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        Some(message).filter(self.0)
    }

    fn outbound(&mut self, _: Vec<ValidatorId>, _: Message) -> Vec<(Vec<ValidatorId>, Message)> {
        Vec::new()
    }
}

/// `tap` is the witness's once they are back.
async fn do_they_go_on(tap: Option<Box<dyn Tap>>) -> bool {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    (0..4).for_each(|node| cluster.kill(node));
    let snapshots = cluster.machines[..3].iter().map(|it| (it.disk.copy(), it.signing.copy()));
    let snapshots = Vec::from_iter(snapshots);
    let is_mark =
        |it: &Message| matches!(it, Message::Ordering(lattice_ordering::Message::Mark(_)));
    cluster.start(WITNESS, Some(Box::new(Sieve(is_mark))));
    (0..3).for_each(|node| cluster.start(node, None));
    pass(45).await;
    cluster.produce(1).await;
    assert_eq!(cluster.served(0).len(), 2);

    (0..4).for_each(|node| cluster.kill(node));
    cluster.start(WITNESS, tap);
    for (node, (disk, signing)) in snapshots.into_iter().enumerate() {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.into(), signing.into());
        cluster.start(node, None);
    }
    pass(90).await;
    (0..3).any(|node| cluster.node(node).is_ready())
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_has_only_their_marks_stops_them() {
    assert!(!do_they_go_on(None).await);
}

/// Only the courier's letters pass between releases, and marks go on the link. So a node whose link
/// passes nothing stands for one of 0.5.0.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they go on without a served verdict")]
async fn known_issue_so_does_one_that_runs_the_last_release() {
    let goes_on = do_they_go_on(Some(Box::new(Sieve(|_| false)))).await;
    assert!(!goes_on, "they go on without a served verdict");
}
