//! Old verdicts that every node has lost, and backups that have some of them.

use crate::{
    ancestors::continue_from,
    cluster::{Cluster, handovers, pass},
};
use lattice_node::{Message, Node, Tap, Wait, anchor_in};
use lattice_protocol::{Change, Proof, ValidatorId, era_of};
use lattice_store::{DataFile, Disk};
use std::{ops::Range, sync::Arc};

const BOTH: &[DataFile] = &[DataFile::Verdicts, DataFile::Tree];

/// Node 0 starts on a backup, after all have lost so many tenths of what the backup has of these files.
/// Returns the verdicts that are newer than the backup, too.
async fn restored_from_a_backup(
    files: &[DataFile],
    tenths: u64,
    rounds: u32,
) -> (Cluster, Range<u64>) {
    restored_with(files, tenths, rounds, None).await
}

/// The same with a tap on node 0.
async fn restored_with(
    files: &[DataFile],
    tenths: u64,
    rounds: u32,
    mut tap: Option<Box<dyn Tap>>,
) -> (Cluster, Range<u64>) {
    let mut cluster = Cluster::started(4);
    cluster.produce(rounds).await;
    pass(50).await;
    let (backup, count) = (cluster.machines[0].disk.copy(), cluster.node(0).archive().len());
    // Some backups are of an earlier era.
    if rounds.is_multiple_of(2) {
        cluster
            .propose(1, vec![Change::Address { validator: 1, address: "unused:1".into() }])
            .await;
    }
    cluster.produce(5).await;
    pass(50).await;
    let newer = count..cluster.node(0).archive().len();
    (0..4).for_each(|node| cluster.kill(node));
    for (machine, &file) in
        cluster.machines.iter().flat_map(|it| [it].into_iter().cycle().zip(files))
    {
        let lost = (backup.len(file).unwrap() * tenths / 10).min(machine.disk.len(file).unwrap());
        machine.disk.write_at(file, 0, &vec![0; lost as usize]).unwrap();
    }
    cluster.machines[0].disk = backup.into();
    (0..4).for_each(|node| cluster.start(node, tap.take()));
    pass(90).await;
    (cluster, newer)
}

/// The verdicts that a node cannot find by their slots and prove, under its latest header or an old one.
fn unproved(cluster: &Cluster, node: usize) -> Vec<u64> {
    let (node, archive) = (cluster.node(node), cluster.node(node).archive());
    let latest = node.settled().finality.clone().unwrap();
    let prove = |sequence| {
        let verdict = archive.get(sequence).ok()??;
        assert_eq!(archive.find(verdict.shard, verdict.slot).ok()?, Some(verdict.clone()));
        let mut finalities = [latest.clone()].into_iter().chain(archive.vouchers());
        let (path, finality) = finalities
            .find_map(|it| Some((archive.path(sequence, it.header.verdict_count).ok()?, it)))?;
        let handovers = handovers(node, era_of(finality.header.view));
        Proof { finality, path, handovers }.verify(&cluster.committee, &verdict).unwrap();
        Some(())
    };
    (0..latest.header.verdict_count).filter(|&it| prove(it).is_none()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_backup_gives_back_verdicts_whose_hashes_all_others_have_lost_too() {
    for (tenths, rounds) in [(9, 5), (10, 7)] {
        let (cluster, newer) = restored_from_a_backup(BOTH, tenths, rounds).await;
        for node in 0..4 {
            assert!(cluster.node(node).is_ready(), "node {node}, after {rounds} rounds");
            assert!(cluster.served(node).len() as u64 > newer.start);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_s_node_catches_up_and_gives_back_what_it_has_though_later_verdicts_are_lost_everywhere()
 {
    for rounds in [2, 7] {
        let (cluster, newer) = restored_from_a_backup(&[DataFile::Verdicts], 10_000, rounds).await;
        for node in 0..4 {
            assert!(cluster.node(node).is_ready(), "node {node} stays behind");
            assert_eq!(unproved(&cluster, node), Vec::from_iter(newer.clone()), "node {node}");
        }
    }
}

async fn wipe_the_first_and_go_on(cluster: &mut Cluster) {
    cluster.kill(0);
    cluster.machines[0].disk = <_>::default();
    cluster.start(0, None);
    pass(20).await;
    cluster.produce(6).await;
    pass(50).await;
}

#[tokio::test(start_paused = true)]
async fn a_short_backup_gives_back_what_it_has_though_all_hashes_are_lost_too() {
    let all = &[DataFile::Verdicts, DataFile::Tree, DataFile::Index][..];
    for (files, rounds) in [(BOTH, 7), (all, 10)] {
        let (mut cluster, newer) = restored_from_a_backup(files, 10_000, rounds).await;
        wipe_the_first_and_go_on(&mut cluster).await;
        for node in 0..4 {
            assert_eq!(cluster.node(node).archive().len(), newer.end + 24);
            assert_eq!(unproved(&cluster, node), Vec::from_iter(newer.clone()), "node {node}");
        }
    }
}

/// All four have a short backup's verdicts, some on its certificate alone, and later ones. Returns those
/// between too, which are lost everywhere.
async fn around_a_loss(rounds: u32) -> (Cluster, Vec<u64>) {
    let (mut cluster, newer) = restored_from_a_backup(BOTH, 10_000, rounds).await;
    wipe_the_first_and_go_on(&mut cluster).await;
    assert!(!cluster.node(1).archive().vouchers().is_empty());
    (cluster, newer.collect())
}

#[tokio::test(start_paused = true)]
async fn a_node_that_rebuilds_its_index_serves_all_but_what_is_lost_everywhere() {
    for rounds in [7, 9, 10] {
        let (mut cluster, lost) = around_a_loss(rounds).await;
        // To the first the loss is a hole, and to the second damage.
        for node in [0, 1] {
            cluster.kill(node);
            cluster.machines[node].disk.set_len(DataFile::Index, 0).unwrap();
            cluster.start(node, None);
            pass(60).await;
            assert_eq!(unproved(&cluster, node), lost, "node {node}, after {rounds} rounds");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_backups_verdicts_keep_their_proofs_when_the_network_goes_on_from_a_fork() {
    for rounds in [7, 10] {
        let (mut cluster, lost) = around_a_loss(rounds).await;
        (0..4).for_each(|node| cluster.kill(node));
        let folder = cluster.machines[1].disk.clone();
        let anchor = anchor_in(&cluster.committee, folder.clone(), [0; 32]).unwrap().unwrap();
        continue_from(&mut cluster, 1, Node::anchor_after_fork(folder, anchor));
        pass(120).await;
        for node in 0..4 {
            assert_eq!(unproved(&cluster, node), lost, "node {node}, after {rounds} rounds");
        }
    }
}

/// Damage to the last batch passes for a torn write.
#[tokio::test(start_paused = true)]
async fn no_damaged_page_of_a_journal_lets_a_served_verdict_be_given_up_unnoticed() {
    let mut cluster = Cluster::started(4);
    pass(5).await;
    let mut heights = cluster.node(0).subscribe();
    cluster.submit_round();
    while heights.recv().await.unwrap().header.verdict_count == 0 {}
    let (sound, mut refusals) = (cluster.machines[0].disk.copy(), 0);
    for file in [DataFile::JournalEven, DataFile::JournalOdd] {
        for page in (0..sound.len(file).unwrap()).step_by(4096) {
            let folder = Arc::new(sound.copy());
            folder.write_at(file, page + 100, b"rot").unwrap();
            let anchor = anchor_in(&cluster.committee, folder.clone(), [0; 32]).unwrap();
            if let Some(anchor) = anchor.filter(|it| it.last_header().verdict_count == 0) {
                assert!(
                    Node::batch_lacking(&cluster.committee, folder, &anchor).unwrap().is_some()
                );
                refusals += 1;
            }
        }
    }
    assert!(refusals > 0);
}

/// Stands in for a line that is too full for answers.
struct FetchesInVain;

impl Tap for FetchesInVain {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        Some(message).filter(|it| !matches!(it, Message::Fetched(_)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_takes_the_history_for_lost_only_if_a_peer_lacks_it_too() {
    let mut cluster = Cluster::started(1);
    pass(10).await;
    cluster.kill(0);
    pass(10).await;
    cluster.kill(3);
    cluster.start(0, Some(Box::new(FetchesInVain)));
    pass(30).await;
    assert!(!cluster.node(0).is_ready());
    assert_eq!(cluster.node(0).wait(), None);
    for node in 0..3 {
        cluster.kill(node);
        cluster.machines[node].disk = <_>::default();
    }
    (0..3).for_each(|node| cluster.start(node, None));
    pass(30).await;
    for _ in 0..60 {
        assert!(matches!(cluster.node(0).wait(), Some(Wait::History { .. })));
        pass(1).await;
    }
}

/// Nothing is left that shows the network's tree to begin with the backup's.
#[tokio::test(start_paused = true)]
async fn a_backup_s_node_catches_up_though_all_hashes_after_it_are_lost() {
    for rounds in [2, 7] {
        let (mut cluster, newer) = restored_from_a_backup(BOTH, 10_000, rounds).await;
        assert!(cluster.node(0).is_ready(), "it stays behind, after {rounds} rounds");
        cluster.kill(0);
        cluster.start(0, None);
        cluster.produce(2).await;
        pass(30).await;
        for node in 0..4 {
            assert_eq!(unproved(&cluster, node), Vec::from_iter(newer.clone()), "node {node}");
        }
    }
}

/// Only validator 1 is heard to lack anything.
struct OneRefusal;

impl Tap for OneRefusal {
    fn inbound(&mut self, from: ValidatorId, message: Message) -> Option<Message> {
        let is_refusal = matches!(&message, Message::Fetched(it) if it.piece.is_none());
        Some(message).filter(|_| from == 1 || !is_refusal)
    }
}

/// That one may lie, and the silent may have the hashes that would show a fork.
#[tokio::test(start_paused = true)]
async fn but_not_on_the_word_of_fewer_than_a_quorum() {
    let (cluster, newer) = restored_with(BOTH, 10_000, 2, Some(Box::new(OneRefusal))).await;
    assert!(cluster.node(1).is_ready() && !cluster.node(0).is_ready());
    assert_eq!(cluster.node(0).archive().len(), newer.start);
}

/// They join by their records, and keep ending views in which no one can vote.
#[tokio::test(start_paused = true)]
async fn the_folders_of_nodes_that_wait_for_history_hold_all_the_heights_that_they_show() {
    let mut cluster = Cluster::started(1);
    let mut backups = Vec::new();
    for node in 0..4 {
        pass(3).await;
        backups.push(cluster.machines[node].disk.copy());
    }
    pass(10).await;
    (0..4).for_each(|node| cluster.kill(node));
    for (node, backup) in backups.into_iter().enumerate() {
        cluster.machines[node].disk = backup.into();
        cluster.start(node, None);
    }
    pass(60).await;
    let in_folder = |node: usize| {
        let anchor = anchor_in(&cluster.committee, cluster.machines[node].disk.clone(), [0; 32]);
        anchor.unwrap().unwrap().header.height
    };
    assert_eq!([0, 1, 2, 3].map(in_folder), [cluster.height(3); 4]);
}
