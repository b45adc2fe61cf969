//! Three of four go back to snapshots, and the witness has seen nothing since but their marks.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering::{Claim, SigningRecord};
use lattice_protocol::ValidatorId;
use lattice_store::{Found, SigningStore};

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

/// That release saved nothing after the claim.
fn save_as_0_5_0(cluster: &Cluster, node: usize) {
    let signing = cluster.machines[node].signing.clone();
    let opened = SigningStore::open(signing, cluster.committee.id(), node as ValidatorId).unwrap();
    let (mut store, Found::Record(bytes)) = opened else { panic!("it has no record") };
    let saved: (SigningRecord, Claim) = postcard::from_bytes(&bytes).unwrap();
    store.save(postcard::to_stdvec(&saved).unwrap()).unwrap();
}

/// `tap` is the witness's once they are back.
async fn do_they_go_on(tap: Option<Box<dyn Tap>>, are_records_old: bool) -> bool {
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
        if are_records_old {
            save_as_0_5_0(&cluster, node);
        }
        cluster.start(node, None);
    }
    pass(90).await;
    (0..3).any(|node| cluster.node(node).is_ready())
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_has_only_their_marks_stops_them() {
    assert!(!do_they_go_on(None, false).await);
}

/// Only the courier's letters pass between releases, and marks go on the link. So a node whose link
/// passes nothing stands for one of an earlier release.
fn earlier_release() -> Option<Box<dyn Tap>> {
    Some(Box::new(Sieve(|_| false)))
}

#[tokio::test(start_paused = true)]
async fn files_of_0_5_0_wait_for_a_witness_that_still_runs_that_release() {
    assert!(!do_they_go_on(earlier_release(), true).await);
}

/// Its letters are the same with marks and without, so it looks like an operator who is late with the
/// upgrade (`journal/files-that-are-not-believed-alone.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they go on without a served verdict")]
async fn known_issue_k40_marks_stop_them_though_the_witness_still_runs_0_6_0() {
    assert!(!do_they_go_on(earlier_release(), false).await, "they go on without a served verdict");
}
