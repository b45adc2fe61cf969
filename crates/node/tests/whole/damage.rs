//! A node whose files rot, while it runs or while it is down.

use crate::cluster::{Cluster, pass};
use lattice_node::{Message, Tap, anchor_in, verdicts_in_journal};
use lattice_protocol::{Change, Digest, ValidatorId, VoteKind};
use lattice_store::{DataFile, Disk, MemoryDisk};
use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

#[tokio::test(start_paused = true)]
async fn a_node_that_is_needed_for_a_quorum_votes_on_and_mends_every_file() {
    let mut cluster = Cluster::started(4);
    cluster.produce(20).await;
    cluster.kill(3);
    let served = cluster.served(1);
    for (file, is_running) in
        DataFile::ALL.into_iter().flat_map(|file| [(file, true), (file, false)])
    {
        if !is_running {
            cluster.kill(1);
        }
        let disk = &cluster.machines[1].disk;
        disk.write_at(file, 0, &vec![0xa5; disk.len(file).unwrap() as usize]).unwrap();
        if !is_running {
            cluster.start(1, None);
        }
        let before = cluster.height(0);
        pass(20).await;
        assert!(cluster.height(0) > before + 5, "{file} stopped the log");
        assert_eq!(cluster.node(1).archive().damage(), None, "{file}");
        assert!(cluster.served(1).starts_with(&served), "{file}");
        if matches!(file, DataFile::Verdicts | DataFile::Tree)
            || !(is_running
                || matches!(
                    file,
                    DataFile::Note
                        | DataFile::Pauses
                        | DataFile::Handovers
                        | DataFile::HandoverIndex
                ))
        {
            assert!(cluster.node(1).stats().damage_found > 0, "{file}");
        }
    }
}

/// Its journal has no snapshot yet, so only the batches that it has served can tell.
#[tokio::test(start_paused = true)]
async fn a_node_serves_its_own_verdicts_beside_the_archive_of_a_longer_history() {
    let mut other = Cluster::started(4);
    pass(8).await;
    other.produce(2).await;
    other.node(1).archive().flush().unwrap();
    (0..4).for_each(|node| other.kill(node));
    let mut cluster = Cluster::started(4);
    pass(5).await;
    cluster.produce(1).await;
    let served = cluster.served(1);
    assert!(!served.is_empty() && cluster.node(1).archive().flushed_len() == 0);
    cluster.kill(1);
    for file in [DataFile::Verdicts, DataFile::Tree, DataFile::Index] {
        let foreign = &other.machines[1].disk;
        let mut bytes = vec![0; foreign.len(file).unwrap() as usize];
        foreign.read_at(file, 0, &mut bytes).unwrap();
        cluster.machines[1].disk.set_len(file, 0).unwrap();
        cluster.machines[1].disk.write_at(file, 0, &bytes).unwrap();
    }
    cluster.start(1, None);
    cluster.produce(1).await;
    assert_eq!(cluster.node(1).fork(), None);
    assert!(cluster.node(1).is_ready() && cluster.served(1).starts_with(&served));
}

#[tokio::test(start_paused = true)]
async fn a_history_survives_though_every_copy_of_it_is_damaged() {
    let mut cluster = Cluster::started(4);
    cluster.produce(20).await;
    let served = cluster.served(0);
    cluster.kill(3);
    cluster.machines[3].disk = <_>::default();
    for (node, offset) in [20, 90, 160].into_iter().enumerate() {
        cluster.machines[node].disk.write_at(DataFile::Verdicts, offset, b"rot").unwrap();
    }
    cluster.start(3, None);
    pass(10).await;
    for node in 0..4 {
        assert!(cluster.node(node).is_ready() && cluster.served(node).starts_with(&served));
        assert_eq!(cluster.node(node).stats().damage_found > 0, node < 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_alone_keeps_what_its_node_has_just_served_through_a_power_cut() {
    let mut cluster = Cluster::started(4);
    pass(5).await;
    let mut served = 0;
    for step in 0..20_000 {
        if step % 1700 == 0 || step % 2300 == 0 {
            cluster.submit_round();
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
        let count = cluster.node(0).settled().finality.as_ref().unwrap().header.verdict_count;
        for seed in (0..8).filter(|_| count > served) {
            let folder = Arc::new(cluster.machines[0].disk.crash(seed));
            let anchor = anchor_in(&cluster.committee, folder, [0; 32]).unwrap().unwrap();
            assert!(anchor.last_header().verdict_count >= count, "at {step} ms, seed {seed}");
        }
        served = count;
    }
    assert!(served >= 40, "{served}");
}

/// A staged program's trial reads them so. The run passes snapshots, new journals and a restart.
#[tokio::test(start_paused = true)]
async fn what_a_node_has_just_served_can_be_read_from_its_journal_alone() {
    let mut cluster = Cluster::started(4);
    pass(5).await;
    let (mut served, mut before_restart) = (0, 0);
    for step in 0..60_000 {
        if step % 1700 == 0 || step % 2300 == 0 {
            cluster.submit_round();
        }
        if step == 30_000 {
            before_restart = served;
            cluster.kill(0);
            cluster.start(0, None);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
        let count = cluster.node(0).settled().finality.as_ref().map(|it| it.header.verdict_count);
        if count > Some(served) {
            // The journal writes only as it syncs. A power cut can take the note that says what is final.
            let folder = Arc::new(cluster.machines[0].disk.copy());
            let read = verdicts_in_journal(&cluster.committee, folder).unwrap();
            let all = cluster.served(0);
            let first = read.first().expect("the journal has no verdict").sequence;
            assert!(read.starts_with(&all[first as usize..]), "at {step} ms");
        }
        served = count.unwrap_or(served);
    }
    assert!(0 < before_restart && before_restart < served, "{before_restart}, {served}");
    assert!(cluster.height(0) > 128);
}

/// Sends out the folder as it is at each finalize vote, with that vote's header.
struct AtFinalizeVotes(Arc<MemoryDisk>, mpsc::Sender<(Digest, MemoryDisk)>);

impl Tap for AtFinalizeVotes {
    fn outbound(
        &mut self,
        to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        if let Message::Ordering(lattice_ordering::Message::Vote(vote)) = &message
            && vote.ballot.kind == VoteKind::Finalize
        {
            _ = self.1.send((vote.ballot.header, self.0.copy()));
        }
        vec![(to, message)]
    }
}

/// All that is left if the power then fails, and the serving node's folder and every record are lost.
#[tokio::test(start_paused = true)]
async fn a_voter_s_folder_alone_keeps_what_another_node_has_just_served() {
    let (mut cluster, (sender, folders)) = (Cluster::started(4), mpsc::channel());
    for node in 1..4 {
        pass(10).await;
        cluster.kill(node);
        let tap = AtFinalizeVotes(cluster.machines[node].disk.clone(), sender.clone());
        cluster.start(node, Some(Box::new(tap)));
    }
    pass(10).await;
    let mut heights = cluster.node(0).subscribe();
    cluster.submit_round();
    let served = loop {
        let header = heights.recv().await.unwrap().header;
        if header.verdict_count > 0 {
            break header;
        }
    };
    let voters =
        Vec::from_iter(folders.try_iter().filter(|(header, _)| *header == served.digest()));
    assert!(!voters.is_empty());
    for (_, folder) in voters {
        for seed in 0..8 {
            let anchor = anchor_in(&cluster.committee, Arc::new(folder.crash(seed)), [0; 32]);
            assert!(
                anchor.unwrap().unwrap().last_header().verdict_count > 0,
                "the anchor drops it"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bare_quorum_finds_a_node_that_has_moved_before_its_move_is_in_force() {
    for (delay, restarted) in [(0, 1..2), (5, 1..2), (10, 1..2), (0, 0..3), (10, 0..3)] {
        let mut cluster = Cluster::started(1);
        pass(5).await;
        cluster.kill(3);
        cluster.propose(1, vec![Change::Address { validator: 1, address: "moved:1".into() }]).await;
        pass(delay).await;
        restarted.clone().for_each(|node| cluster.kill(node));
        cluster.machines[1].address = Some("moved:1".into());
        restarted.for_each(|node| cluster.start(node, None));
        pass(55).await;
        assert!(cluster.node(1).is_ready(), "the log halts, {delay} s after the motion");
    }
}
