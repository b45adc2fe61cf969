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
