//! Three validators go back to snapshots. The fourth knows better, but has lost a handover or its key.

use crate::cluster::{Cluster, pass};
use lattice_node::Wait;
use lattice_protocol::{Change, Secret, ValidatorId};
use lattice_store::{DataFile, Disk, MemoryDisk, MemorySigningDisk};

type Snapshots = [(MemoryDisk, MemorySigningDisk); 3];

fn new_key(validator: ValidatorId) -> Secret {
    Secret::test_newcomer(0, validator)
}

fn take_snapshots(cluster: &Cluster) -> Snapshots {
    [0, 1, 2].map(|it| &cluster.machines[it]).map(|it| (it.disk.copy(), it.signing.copy()))
}

/// All are stopped. The era ended by the rotation of this key, or else by a new address. Node 2
/// was down afterwards, so every certificate has the votes of the rest.
async fn after_an_era(rotated: Option<ValidatorId>) -> (Cluster, Snapshots) {
    let mut cluster = Cluster::started(2);
    for node in 0..4 {
        cluster.kill(node);
        cluster.machines[node].spare_keys.push(new_key(node as ValidatorId));
        cluster.start(node, None);
    }
    cluster.produce(3).await;
    let snapshots = take_snapshots(&cluster);
    let validator = rotated.unwrap_or(0);
    let change = match rotated {
        Some(_) => Change::Keys { validator, identity: new_key(validator).identity() },
        None => Change::Address { validator, address: "second:1".into() },
    };
    cluster.propose(validator, vec![change]).await;
    cluster.await_changes().await;
    cluster.kill(2);
    cluster.produce(2).await;
    [0, 1, 3].into_iter().for_each(|node| cluster.kill(node));
    (cluster, snapshots)
}

fn restore(cluster: &mut Cluster, snapshots: &[(MemoryDisk, MemorySigningDisk)], is_trusted: bool) {
    for (node, (disk, signing)) in snapshots.iter().enumerate() {
        let machine = &mut cluster.machines[node];
        (machine.disk, machine.signing) = (disk.copy().into(), signing.copy().into());
        if is_trusted {
            cluster.trust(node);
        }
        cluster.start(node, None);
    }
}

async fn assert_they_wait(cluster: &Cluster, seconds: u64) {
    for second in 0..seconds {
        pass(1).await;
        let is_ready = |node| cluster.node(node).is_ready();
        assert!(!(0..3).any(is_ready), "they went on without the witness after {second} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_folder_proves_a_later_era_by_its_lock() {
    for is_trusted in [false, true] {
        let (mut cluster, snapshots) = after_an_era(None).await;
        let whole = std::mem::take(&mut cluster.machines[3].disk);
        cluster.start(3, None);
        restore(&mut cluster, &snapshots, is_trusted);
        assert_they_wait(&cluster, 60).await;
        assert!(matches!(cluster.node(0).wait(), Some(Wait::History { .. })));
        cluster.kill(3);
        assert_they_wait(&cluster, 30).await;
        cluster.machines[3].disk = whole;
        cluster.start(3, None);
        let served = cluster.served(3);
        cluster.produce(3).await;
        assert!(cluster.served(0).starts_with(&served));
        // Otherwise their votes in the handover show that they have gone back.
        assert_eq!(cluster.node(0).is_ready(), is_trusted);
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_lost_its_handovers_and_its_record_by_its_journal() {
    let (mut cluster, snapshots) = after_an_era(None).await;
    cluster.machines[3].disk.set_len(DataFile::Handovers, 0).unwrap();
    cluster.machines[3].signing = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, false);
    assert_they_wait(&cluster, 60).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_own_key_only_the_lost_handover_names() {
    for has_record in [true, false] {
        let (mut cluster, snapshots) = after_an_era(Some(3)).await;
        let machine = &mut cluster.machines[3];
        if has_record {
            machine.disk = <_>::default();
        } else {
            machine.disk.set_len(DataFile::Handovers, 0).unwrap();
            machine.signing = <_>::default();
        }
        let _seeking = cluster.seek_on_its_disk(3, new_key(3));
        restore(&mut cluster, &snapshots, false);
        assert_they_wait(&cluster, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_it_starts_with_its_retired_key() {
    let (mut cluster, snapshots) = after_an_era(Some(3)).await;
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, false);
    assert_they_wait(&cluster, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_key_proves_a_later_batch_of_their_own_era() {
    let (mut cluster, _) = after_an_era(Some(3)).await;
    (0..4).for_each(|node| cluster.start(node, None));
    cluster.produce(2).await;
    let snapshots = take_snapshots(&cluster);
    cluster.produce(2).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.machines[3].spare_keys.clear();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, false);
    assert_they_wait(&cluster, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_reset_of_that_node_ends_the_wait() {
    let (mut cluster, snapshots) = after_an_era(None).await;
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, true);
    assert_they_wait(&cluster, 30).await;
    cluster.kill(3);
    cluster.reset(3);
    cluster.start(3, None);
    cluster.produce(3).await;
    assert!((0..4).all(|node| cluster.node(node).is_ready()));
}

#[tokio::test(start_paused = true)]
async fn a_lock_of_a_history_that_trust_has_given_up_holds_up_no_restart() {
    let (mut cluster, snapshots) = after_an_era(None).await;
    restore(&mut cluster, &snapshots, true);
    cluster.produce(3).await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.machines[3].disk = <_>::default();
    (0..4).for_each(|node| cluster.start(node, None));
    cluster.produce(1).await;
    assert!((0..3).all(|node| cluster.node(node).is_ready()));
}

#[tokio::test(start_paused = true)]
async fn their_own_votes_in_the_lock_keep_them_in_doubt_once_the_witness_is_gone() {
    for is_wiped in [false, true] {
        let (mut cluster, snapshots) = after_an_era(None).await;
        cluster.machines[3].disk = <_>::default();
        cluster.start(3, None);
        restore(&mut cluster, &snapshots, false);
        assert_they_wait(&cluster, 10).await;
        cluster.kill(3);
        if is_wiped {
            cluster.reset(3);
            cluster.start(3, None);
        } else {
            (0..3).for_each(|node| cluster.kill(node));
            (0..3).for_each(|node| cluster.start(node, None));
        }
        assert_they_wait(&cluster, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_laggard_that_has_kept_running_passes_the_lock_on() {
    let mut cluster = Cluster::started(2);
    cluster.produce(3).await;
    cluster.cut(&[[2, 0], [2, 1], [2, 3]]);
    let snapshots = take_snapshots(&cluster);
    cluster.propose(0, vec![Change::Address { validator: 0, address: "second:1".into() }]).await;
    cluster.produce(12).await;
    assert_eq!(cluster.node(3).succession().current().era(), 1);
    [0, 1, 3].into_iter().for_each(|node| cluster.kill(node));
    cluster.cut(&[[3, 0], [3, 1]]);
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots[..2], false);
    for _ in 0..60 {
        pass(1).await;
        assert!(!(0..2).any(|node| cluster.node(node).is_ready()), "they went on");
    }
}

/// So many of the three have moved. The witness can give no sign until one of them has got the
/// handovers to it, and for 5 s none can.
async fn assert_they_wait_for_a_witness_that_knows_only_first_addresses(movers: ValidatorId) {
    let mut cluster = Cluster::started(2);
    cluster.produce(1).await;
    for validator in 0..movers {
        let (node, address) = (usize::from(validator), format!("second:{}", validator + 1));
        let change = Change::Address { validator, address: address.clone() };
        cluster.propose(validator, vec![change]).await;
        cluster.await_changes().await;
        cluster.kill(node);
        cluster.machines[node].address = Some(address);
        cluster.start(node, None);
        cluster.produce(2).await;
    }
    let snapshots = take_snapshots(&cluster);
    cluster.produce(2).await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.cut(&[[3, 0], [3, 1], [3, 2]]);
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, false);
    assert_they_wait(&cluster, 5).await;
    cluster.cut(if movers < 3 { &[[3, 2]] } else { &[] });
    assert_they_wait(&cluster, 60).await;
}

#[tokio::test(start_paused = true)]
async fn a_quorum_that_has_moved_waits_for_a_far_witness_that_knows_only_its_first_addresses() {
    assert_they_wait_for_a_witness_that_knows_only_first_addresses(3).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "they went on without the witness")]
async fn known_issue_so_do_two_movers_if_it_is_cut_off_from_the_third() {
    assert_they_wait_for_a_witness_that_knows_only_first_addresses(2).await;
}

/// The three have gone on from their snapshots with no jump, as after 0.3.0's `trust`, and restart.
async fn beside_the_lock_of_a_history_that_was_given_up() -> Cluster {
    let (mut cluster, snapshots) = after_an_era(None).await;
    restore(&mut cluster, &snapshots, false);
    cluster.produce(20).await;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.machines[3].disk = <_>::default();
    (0..4).for_each(|node| cluster.start(node, None));
    cluster.produce(6).await;
    cluster
}

/// Their files are those of three that have gone back to snapshots.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lock holds them up")]
async fn known_issue_a_lock_that_no_jump_has_passed_holds_up_no_restart() {
    let cluster = beside_the_lock_of_a_history_that_was_given_up().await;
    assert!((0..3).all(|node| cluster.node(node).is_ready()), "the lock holds them up");
}

#[tokio::test(start_paused = true)]
async fn a_reset_of_its_owner_and_trust_end_that_wait_and_lose_nothing() {
    let mut cluster = beside_the_lock_of_a_history_that_was_given_up().await;
    let served = cluster.served(0);
    cluster.kill(3);
    cluster.reset(3);
    cluster.start(3, None);
    for node in 0..2 {
        cluster.kill(node);
        cluster.trust(node);
        cluster.start(node, None);
    }
    cluster.produce(3).await;
    assert!(
        (0..4).all(|it| cluster.node(it).is_ready() && cluster.served(it).starts_with(&served))
    );
}

/// Node 0 hears the lock while its log stands still. Its owner is reset before the other two return.
async fn after_a_running_node_has_kept_such_a_lock() -> Cluster {
    let (mut cluster, snapshots) = after_an_era(None).await;
    restore(&mut cluster, &snapshots, false);
    cluster.produce(20).await;
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    (1..3).for_each(|node| cluster.kill(node));
    pass(8).await;
    cluster.kill(3);
    cluster.reset(3);
    (1..3).for_each(|node| cluster.start(node, None));
    cluster.produce(6).await;
    cluster
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lock holds them up")]
async fn known_issue_a_lock_that_no_jump_has_passed_holds_up_no_one_once_its_owner_is_gone() {
    let cluster = after_a_running_node_has_kept_such_a_lock().await;
    assert!((0..3).all(|node| cluster.node(node).is_ready()), "the lock holds them up");
}

#[tokio::test(start_paused = true)]
async fn trust_ends_that_wait_too_if_all_are_stopped_at_once() {
    let mut cluster = after_a_running_node_has_kept_such_a_lock().await;
    let served = cluster.served(0);
    (0..3).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.trust(node));
    (0..3).for_each(|node| cluster.start(node, None));
    cluster.produce(3).await;
    assert!(
        (0..3).all(|it| cluster.node(it).is_ready() && cluster.served(it).starts_with(&served))
    );
}

async fn beside_a_lock_that_no_one_can_check() -> Cluster {
    let (mut cluster, snapshots) = after_an_era(Some(1)).await;
    cluster.machines[3].disk = <_>::default();
    cluster.start(3, None);
    restore(&mut cluster, &snapshots, false);
    cluster
}

/// A liar could have made it up.
#[tokio::test(start_paused = true)]
async fn a_lock_that_no_one_can_check_is_only_a_sign() {
    let mut cluster = beside_a_lock_that_no_one_can_check().await;
    assert_they_wait(&cluster, 19).await;
    cluster.produce(1).await;
    assert!((0..3).all(|node| cluster.node(node).is_ready()));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "they went on without the witness")]
async fn known_issue_a_lock_under_a_key_that_all_have_forgotten_keeps_its_verdicts() {
    assert_they_wait(&beside_a_lock_that_no_one_can_check().await, 60).await;
}
