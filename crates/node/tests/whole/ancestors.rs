//! Three of four go back to snapshots from before the network was continued.

use crate::cluster::{Cluster, pass};
use lattice_node::{
    Continuation, GivenUp, Message, Node, Tap, Testimony, Wait, anchor_in, begin_log,
    check_history, find_seat_beside_clients,
};
use lattice_protocol::{Anchor, Change, Committee, Rules, Secret, ValidatorId, VoteKind};
use lattice_store::{MemoryDisk, MemorySigningDisk};
use std::{ops::Range, sync::Arc};

const WITNESS: usize = 3;

/// All have stopped. Only the `source` of the anchor keeps its folder.
pub fn continue_from(cluster: &mut Cluster, source: usize, anchor: Anchor) {
    begin_after(cluster, anchor, source, 0..4);
}

fn begin_after(cluster: &mut Cluster, anchor: Anchor, source: usize, nodes: Range<usize>) {
    let mut genesis = cluster.committee.genesis().clone();
    genesis.anchors.push(anchor);
    cluster.committee = Committee::new(genesis).unwrap().into();
    for node in nodes {
        let (machine, history) = (&mut cluster.machines[node], cluster.committee.history());
        machine.signing = <_>::default();
        begin_log(machine.signing.clone(), history, node as ValidatorId).unwrap();
        if node != source {
            machine.disk = <_>::default();
        }
        cluster.start(node, None);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Never,
    BeforeTheAnchor,
    AfterIt,
}

async fn move_the_witness(cluster: &mut Cluster) {
    let address = "elsewhere:1";
    cluster.propose(3, vec![Change::Address { validator: 3, address: address.into() }]).await;
    pass(60).await;
    cluster.kill(WITNESS);
    cluster.machines[WITNESS].address = Some(address.into());
    cluster.start(WITNESS, None);
    pass(20).await;
}

/// The snapshots are `seconds` older than the first of so many anchors.
async fn do_they_go_on(seconds: u64, anchors: u8, moves: Move) -> bool {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    go_on_from(cluster, seconds, anchors, moves).await
}

async fn go_on_from(mut cluster: Cluster, seconds: u64, anchors: u8, moves: Move) -> bool {
    let (first, snapshots) = (cluster.committee.clone(), snapshots_of(&cluster));
    if seconds > 0 {
        cluster.submit_round();
        pass(seconds).await;
    }
    if moves == Move::BeforeTheAnchor {
        move_the_witness(&mut cluster).await;
    }
    for salt in 0..anchors {
        (0..4).for_each(|node| cluster.kill(node));
        let folder = cluster.machines[WITNESS].disk.clone();
        let anchor = anchor_in(&cluster.committee, folder, [salt; 32]).unwrap().unwrap();
        continue_from(&mut cluster, WITNESS, anchor);
        pass(45).await;
        cluster.produce(1).await;
    }
    if moves == Move::AfterIt {
        move_the_witness(&mut cluster).await;
    }
    assert!((0..4).all(|node| cluster.node(node).is_ready()));
    (0..3).for_each(|node| cluster.kill(node));
    do_they_go_on_with(&mut cluster, first, snapshots).await
}

fn snapshots_of(cluster: &Cluster) -> Vec<(MemoryDisk, MemorySigningDisk)> {
    cluster.machines[..3].iter().map(|it| (it.disk.copy(), it.signing.copy())).collect()
}

async fn do_they_go_on_with(
    cluster: &mut Cluster,
    genesis: Arc<Committee>,
    snapshots: Vec<(MemoryDisk, MemorySigningDisk)>,
) -> bool {
    cluster.committee = genesis;
    for (node, (disk, signing)) in snapshots.into_iter().enumerate() {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.into(), signing.into());
        cluster.start(node, None);
    }
    pass(90).await;
    (0..3).any(|node| cluster.node(node).is_ready())
}

#[tokio::test(start_paused = true)]
async fn a_witness_in_a_continued_history_stops_them() {
    for moves in [Move::Never, Move::BeforeTheAnchor, Move::AfterIt] {
        for (seconds, anchors) in [(1, 1), (3, 1), (40, 1), (3, 2)] {
            let goes_on = do_they_go_on(seconds, anchors, moves).await;
            assert!(!goes_on, "{seconds} s before {anchors} anchors, {moves:?}");
        }
    }
}

/// They have forgotten nothing of their own history.
#[tokio::test(start_paused = true)]
async fn so_it_does_if_their_snapshots_reach_the_anchor() {
    for moves in [Move::Never, Move::AfterIt] {
        for anchors in 1..=3 {
            assert!(!do_they_go_on(0, anchors, moves).await, "{anchors} anchors, {moves:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_anchor_names_the_ends_of_eras() {
    let mut cluster = Cluster::started(1);
    move_the_witness(&mut cluster).await;
    cluster.produce(1).await;
    assert!(!go_on_from(cluster, 0, 1, Move::Never).await);
}

async fn in_a_hold() -> Cluster {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    (0..4).for_each(|node| cluster.kill(node));
    (0..4).for_each(|node| cluster.start(node, None));
    pass(5).await;
    assert!(!cluster.node(WITNESS).is_ready(), "there is no hold");
    cluster
}

/// The draft has a verdict that the anchor keeps and the snapshots lack.
#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_anchor_ends_in_a_draft() {
    assert!(!go_on_from(in_a_hold().await, 15, 1, Move::Never).await);
}

/// Only the witness gets the new file, and the others come back on snapshots that are `seconds` older.
async fn do_they_go_on_before_it_has_begun(mut cluster: Cluster, seconds: u64) -> bool {
    let (first, snapshots) = (cluster.committee.clone(), snapshots_of(&cluster));
    if seconds > 0 {
        cluster.submit_round();
        pass(seconds).await;
    }
    (0..4).for_each(|node| cluster.kill(node));
    let folder = cluster.machines[WITNESS].disk.clone();
    let anchor = anchor_in(&first, folder, [0; 32]).unwrap().unwrap();
    begin_after(&mut cluster, anchor, WITNESS, WITNESS..4);
    pass(5).await;
    do_they_go_on_with(&mut cluster, first, snapshots).await
}

#[tokio::test(start_paused = true)]
async fn so_does_that_draft_before_the_new_history_has_begun() {
    assert!(!do_they_go_on_before_it_has_begun(in_a_hold().await, 15).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_file_under_which_no_quorum_has_voted_stops_no_one_who_is_intact() {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    assert!(do_they_go_on_before_it_has_begun(cluster, 0).await);
}

/// With the first committee, and all machines as they were under it.
async fn continued() -> (Cluster, Arc<Committee>, Vec<(MemoryDisk, MemorySigningDisk)>) {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    let (first, snapshots) = (cluster.committee.clone(), snapshots_of(&cluster));
    (0..4).for_each(|node| cluster.kill(node));
    let folder = cluster.machines[WITNESS].disk.clone();
    continue_from(&mut cluster, WITNESS, anchor_in(&first, folder, [0; 32]).unwrap().unwrap());
    pass(45).await;
    (cluster, first, snapshots)
}

/// They had seemed lost, and the new history runs on other machines with their keys.
#[tokio::test(start_paused = true)]
async fn so_does_a_witness_whose_log_goes_on() {
    let (mut cluster, first, snapshots) = continued().await;
    cluster.kill(0);
    cluster.committee = first;
    let (disk, signing) = snapshots.into_iter().next().unwrap();
    (cluster.machines[0].disk, cluster.machines[0].signing) = (disk.into(), signing.into());
    cluster.start(0, None);
    pass(10).await;
    assert_eq!(cluster.node(0).wait(), Some(Wait::Genesis));
    assert!((1..4).all(|node| cluster.node(node).is_ready()));
}

/// The only witness is a client of a new operator's node, which has the old file too.
#[tokio::test(start_paused = true)]
async fn a_node_without_a_seat_passes_a_client_s_proof_on() {
    let (mut cluster, first, snapshots) = continued().await;
    let newest = cluster.node(0).settled().finality.clone();
    let continued = Continuation::after(0, &cluster.node(0).succession(), newest);
    (0..4).for_each(|node| cluster.kill(node));

    cluster.machines[WITNESS].address = Some("newcomer:1".into());
    let (genesis, mut socket) = (first.clone(), cluster.plug_in(WITNESS));
    tokio::spawn(async move {
        let mut proof = Some(Testimony { continued, ..<_>::default() });
        let (disk, signing) = (Arc::new(MemoryDisk::new()), Arc::<MemorySigningDisk>::default());
        let (secret, shown) = (Secret::test_newcomer(0, 0), || proof.take());
        find_seat_beside_clients(
            &genesis,
            &secret,
            disk,
            signing,
            &mut socket,
            (shown, drop),
            [0; 32],
        )
        .await
    });
    assert!(!do_they_go_on_with(&mut cluster, first, snapshots).await);
}

/// The old history goes past the anchor, and so many of the three rotate their keys there. So many further
/// eras follow.
async fn do_they_go_on_with_other_keys(rotations: ValidatorId, eras: u64) -> bool {
    let mut cluster = Cluster::started(1);
    for node in 0..3 {
        cluster.kill(node);
        cluster.machines[node].spare_keys.push(Secret::test_newcomer(0, node as u16));
        cluster.start(node, None);
    }
    pass(40).await;
    cluster.produce(1).await;
    let (first, folder) =
        (cluster.committee.clone(), Arc::new(cluster.machines[WITNESS].disk.copy()));
    for validator in 0..rotations {
        let identity = Secret::test_newcomer(0, validator).identity();
        cluster.propose(validator, vec![Change::Keys { validator, identity }]).await;
    }
    cluster.await_changes().await;
    let last_era = cluster.node(0).succession().current().era() + eras;
    for step in 1.. {
        if cluster.node(0).succession().current().era() >= last_era {
            break;
        }
        let rules = Rules { floor_us: 90_000 + step, ..cluster.committee.rules().clone() };
        cluster.pass_motion(vec![Change::Rules(rules)]).await;
        cluster.await_changes().await;
    }
    let snapshots = snapshots_of(&cluster);
    (0..4).for_each(|node| cluster.kill(node));
    cluster.machines[WITNESS].disk = folder.clone();
    continue_from(&mut cluster, WITNESS, anchor_in(&first, folder, [0; 32]).unwrap().unwrap());
    pass(45).await;
    cluster.produce(1).await;
    (0..3).for_each(|node| cluster.kill(node));
    do_they_go_on_with(&mut cluster, first, snapshots).await
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_they_have_gone_past_the_anchor_and_changed_a_key() {
    assert!(!do_they_go_on_with_other_keys(1, 0).await);
}

#[tokio::test(start_paused = true)]
async fn so_it_does_however_many_eras_they_have_ended_since() {
    assert!(!do_they_go_on_with_other_keys(1, 26).await);
}

/// One liar and the retired keys could have made the same proof (`journal/proof-of-a-continuation.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old history goes on")]
async fn known_issue_k43_so_it_does_if_they_have_changed_most_keys() {
    assert!(!do_they_go_on_with_other_keys(3, 0).await, "the old history goes on");
}

/// As a power cut can leave a node, it has no finalization of the last batches.
struct NoFinality;

impl Tap for NoFinality {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        let ballot = match &message {
            Message::Ordering(lattice_ordering::Message::Vote(it)) => it.ballot,
            Message::Ordering(lattice_ordering::Message::Certified(it)) => it.ballot,
            _ => return Some(message),
        };
        (ballot.kind != VoteKind::Finalize).then_some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn a_verdict_that_is_only_notarized_counts_as_given_up() {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    (0..4).for_each(|node| cluster.kill(node));
    (0..4).for_each(|node| cluster.start(node, Some(Box::new(NoFinality))));
    pass(40).await;
    let folder = |cluster: &Cluster| Arc::new(cluster.machines[0].disk.copy());
    let mut genesis = cluster.committee.genesis().clone();
    genesis.anchors.extend(anchor_in(&cluster.committee, folder(&cluster), [0; 32]).unwrap());
    let continued = Committee::new(genesis).unwrap();
    assert_eq!(Node::verdicts_given_up(&continued, folder(&cluster)).unwrap(), GivenUp::default());

    cluster.produce(1).await;
    assert!(check_history(&continued, folder(&cluster)).is_ok(), "it has a later final height");
    assert_eq!(Node::verdicts_given_up(&continued, folder(&cluster)).unwrap().verdicts, 1);
}

/// The journal gets a finalization only with the next vote's sync.
#[tokio::test(start_paused = true)]
async fn an_anchor_keeps_a_proof_that_its_folder_has_only_just_served() {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    for _ in 0..100 {
        tokio::time::sleep(std::time::Duration::from_millis(37)).await;
        let folder = Arc::new(cluster.machines[0].disk.copy());
        let anchor = anchor_in(&cluster.committee, folder, [0; 32]).unwrap().unwrap();
        assert_eq!(anchor.header, cluster.node(0).settled().finality.as_ref().unwrap().header);
    }
}
