//! Which of its key files a node goes by, while none of its own files says.
//!
//! A retired key may be a past tenure's, beside the key of an operator who returns. Or it may hold the
//! seat again, since its rotation was given up. Only the peers' handovers tell the two apart.

use lattice_protocol::{Committee, Secret};
use lattice_store::{DataFile, Disk, Known};
use std::{sync::Arc, time::Duration};

/// Peers that are up give the next handovers within a few seconds.
const HANDOVERS_AWAITED_FOR: Duration = Duration::from_secs(15);

/// Returns one of `spares` once it holds a seat, and no more handovers come. Peers that are silent send
/// none either, so [`lattice_node::is_latest_era`] must follow.
pub async fn seated_spare(
    spares: &[Secret],
    genesis: &Arc<Committee>,
    disk: Arc<dyn Disk>,
) -> Secret {
    let length = || disk.len(DataFile::Handovers).ok();
    let mut judged = None;
    loop {
        let before = length();
        tokio::time::sleep(HANDOVERS_AWAITED_FOR).await;
        if spares.is_empty() || length() != before || judged.replace(before) == Some(before) {
            continue;
        }
        let (genesis, disk) = (genesis.clone(), disk.clone());
        let read = tokio::task::spawn_blocking(|| Known::read(genesis, disk).committee);
        let latest = read.await.expect("reading does not panic");
        if let Some(spare) = spares.iter().find(|it| latest.validator_of(it).is_some()) {
            return spare.clone();
        }
    }
}
