//! Three of four go back to snapshots from before the network was continued.

use crate::cluster::{Cluster, pass};
use lattice_node::{anchor_in, begin_log};
use lattice_protocol::{Anchor, Change, Committee, ValidatorId};

const WITNESS: usize = 3;

/// All have stopped. Only the `source` of the anchor keeps its folder.
pub fn continue_from(cluster: &mut Cluster, source: usize, anchor: Anchor) {
    let mut genesis = cluster.committee.genesis().clone();
    genesis.anchors.push(anchor);
    cluster.committee = Committee::new(genesis).unwrap().into();
    for node in 0..4 {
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
    let first = cluster.committee.clone();
    let snapshots = cluster.machines[..3].iter().map(|it| (it.disk.copy(), it.signing.copy()));
    let snapshots = Vec::from_iter(snapshots);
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
    cluster.committee = first;
    (0..3).for_each(|node| cluster.kill(node));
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

/// They have forgotten nothing of their own history, and can read nothing of the new one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the given-up history goes on")]
async fn known_issue_so_it_does_if_their_snapshots_reach_the_anchor() {
    assert!(!do_they_go_on(0, 1, Move::Never).await, "the given-up history goes on");
}

/// The draft has a verdict that the anchor keeps and the snapshots lack.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the given-up history goes on")]
async fn known_issue_so_it_does_if_the_anchor_ends_in_a_draft() {
    let mut cluster = Cluster::started(1);
    cluster.produce(1).await;
    (0..4).for_each(|node| cluster.kill(node));
    (0..4).for_each(|node| cluster.start(node, None));
    pass(5).await;
    assert!(!cluster.node(WITNESS).is_ready(), "there is no hold");
    assert!(!go_on_from(cluster, 15, 1, Move::Never).await, "the given-up history goes on");
}
