//! A node whose files rot, while it runs or while it is down.

use crate::cluster::{Cluster, pass};
use lattice_store::{DataFile, Disk};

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
