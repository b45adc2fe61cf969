//! A disk that fills.

use crate::network::{Network, eventually};
use std::sync::atomic::Ordering;

#[tokio::test]
async fn a_disk_with_gigabytes_left_is_a_warning_everywhere_and_the_node_stays_ready() {
    let network = Network::ready().await;
    let warnings = async || network.client(0).status().await.unwrap().warnings;
    assert_eq!(warnings().await, [""; 0]);
    network.members[0].free_gb.store(4, Ordering::Relaxed);
    let said = "he disk is nearly full, with 4.0 GB of 100.0 GB free";
    let warning = eventually(async || warnings().await.pop()).await;
    assert!(warning.contains(said), "{warning}");
    let series = "\nlattice_disk_free_bytes 4000000000\n";
    for (path, text) in [("/", said), ("/health", said), ("/metrics", series)] {
        let (status, body) = network.ask("GET", path, "").await;
        assert!(status == 200 && body.contains(text), "{path}: {body}");
    }
}

#[tokio::test]
async fn a_disk_with_few_inodes_left_is_a_warning_too_and_takes_no_more_blocks_bytes() {
    let network = Network::ready().await;
    let member = &network.members[0];
    member.free_inodes.store(9000, Ordering::Relaxed);
    let warning =
        eventually(async || network.client(0).status().await.unwrap().warnings.pop()).await;
    assert!(warning.contains("nearly full, with 9000 of 1000000 inodes free"), "{warning}");
    let (_, metrics) = network.ask("GET", "/metrics", "").await;
    assert!(metrics.contains("\nlattice_disk_free_inodes 9000\n"), "{metrics}");
    let part = (0, lattice_protocol::Content::of(b"small").unwrap());
    let refusal = member.handle.archive().blocks().write(&part, &"small".into()).unwrap_err();
    assert_eq!(refusal.to_string(), "too few inodes are free");
}
