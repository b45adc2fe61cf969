//! Three validators go back to snapshots of one moment, while the fourth runs and knows better.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap};
use lattice_ordering as ordering;
use lattice_protocol::{Approval, Change, Petition, Secret, ValidatorId};
use lattice_store::{MemoryDisk, MemorySigningDisk};
use std::{ops::Range, time::Duration};
use tokio::time::Instant;

type Snapshots = [(MemoryDisk, MemorySigningDisk); 4];

fn take_snapshots(cluster: &Cluster) -> Snapshots {
    cluster.machines.each_ref().map(|it| (it.disk.copy(), it.signing.copy()))
}

async fn assert_restored_nodes_follow(mut cluster: Cluster, snapshots: Snapshots, down_for: u64) {
    let served = cluster.served(0);
    (1..4).for_each(|node| cluster.kill(node));
    pass(down_for).await;
    for (node, (disk, signing)) in snapshots.into_iter().enumerate().skip(1) {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.into(), signing.into());
        cluster.start(node, None);
    }
    for second in 0..40 {
        pass(1).await;
        for node in (1..4).filter(|&node| cluster.node(node).is_ready()) {
            let remembers = cluster.served(node).starts_with(&served);
            assert!(remembers, "down for {down_for} s, node {node} went on after {second} s");
        }
    }
    assert!((1..4).all(|node| cluster.height(node) >= cluster.height(0)), "they did not catch up");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_go_back_to_before_a_move_hear_the_mover_however_soon_they_start() {
    for down_for in [0, 2, 12] {
        let mut cluster = Cluster::started(2);
        cluster.produce(6).await;
        let snapshots = take_snapshots(&cluster);
        cluster.propose(0, vec![Change::Address { validator: 0, address: "new:1".into() }]).await;
        cluster.await_changes().await;
        cluster.kill(0);
        cluster.machines[0].address = Some("new:1".into());
        cluster.start(0, None);
        cluster.produce(7).await;
        assert_restored_nodes_follow(cluster, snapshots, down_for).await;
    }
}

/// Meanwhile the node gets nothing, and only its questions get out.
struct HalfCut(Range<Instant>);

impl Tap for HalfCut {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        Some(message).filter(|_| !self.0.contains(&Instant::now()))
    }

    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let is_question = matches!(message, Message::Ordering(ordering::Message::Ask { .. }));
        Vec::from_iter((is_question || !self.0.contains(&Instant::now())).then_some((to, message)))
    }
}

#[tokio::test(start_paused = true)]
async fn restored_nodes_wait_for_the_answer_of_one_that_is_heard_to_be_ahead() {
    let (mut cluster, start) = (Cluster::started(2), Instant::now());
    let [from, to] = [130, 142].map(|seconds| start + Duration::from_secs(seconds));
    cluster.kill(0);
    cluster.start(0, Some(Box::new(HalfCut(from..to))));
    cluster.produce(6).await;
    let snapshots = take_snapshots(&cluster);
    cluster.produce(7).await;
    assert_restored_nodes_follow(cluster, snapshots, 0).await;
}

/// Every seat answers at once, so they do not listen.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "they went on without the newcomer")]
async fn known_issue_all_that_go_back_to_before_a_handover_hear_its_newcomer() {
    let (mut cluster, newcomer) = (Cluster::started(2), Secret::test_newcomer(0, 0));
    cluster.produce(6).await;
    let snapshots = take_snapshots(&cluster);
    cluster.kill(3);
    let seat =
        Change::Seat { validator: 3, identity: newcomer.identity(), address: "new:1".into() };
    let motion = cluster.propose(0, vec![seat]).await;
    for validator in 1..3 {
        let approval = Approval { validator, motion };
        let approval = Secret::test_validator(0, validator).sign(cluster.committee.id(), approval);
        assert_eq!(cluster.node(1).petition(Petition::Approval(approval)).await, Ok(Ok(())));
    }
    assert_eq!(cluster.seek(3, newcomer, "new:1").await.unwrap(), Some(3));
    cluster.start(3, None);
    cluster.produce(7).await;
    let served = cluster.served(3);
    (0..3).for_each(|node| cluster.kill(node));
    let _still_running = std::mem::take(&mut cluster.machines);
    for (node, (disk, signing)) in snapshots.into_iter().enumerate() {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.into(), signing.into());
        cluster.start(node, None);
    }
    for _ in 0..40 {
        pass(1).await;
        let remembers = !cluster.node(0).is_ready() || cluster.served(0).starts_with(&served);
        assert!(remembers, "they went on without the newcomer");
    }
}
