//! Watches the free space of a data folder, and beside a signing record. A full disk stops the process.

use crate::wire::DiskSpace;
use lattice_store::{Archive, Space};
use std::time::Duration;
use tokio::sync::watch;

const MEASURED_EVERY: Duration = Duration::from_secs(20);
/// Over a week of 40 shards under constant disputes.
const LEAST_RESERVE_BYTES: u64 = 5_000_000_000;

/// The last measurement. A status must not wait for a disk that hangs.
#[derive(Default)]
pub struct SpaceWatch(watch::Sender<Option<DiskSpace>>);

impl SpaceWatch {
    pub fn latest(&self) -> Option<DiskSpace> {
        *self.0.borrow()
    }

    /// Measures on the current runtime, for as long as that runs.
    pub fn start(&self, archive: Archive) {
        tokio::spawn(watch(archive, self.0.clone()));
    }
}

async fn watch(archive: Archive, latest: watch::Sender<Option<DiskSpace>>) {
    // What was free at the last warning. The next comes at half of that.
    let mut warned_at = None;
    loop {
        let archive = archive.clone();
        let measured = tokio::task::spawn_blocking(move || measure(&archive)).await;
        let (space, holds) = measured.ok().flatten().unzip();
        latest.send_replace(space);
        if let Some(space @ DiskSpace { free_bytes, reserve_bytes, .. }) = space {
            match space.warning() {
                Some(warning) if warned_at.is_none_or(|before| free_bytes < before / 2) => {
                    warned_at = Some(free_bytes);
                    tracing::warn!(free_bytes, holds, "{warning}");
                }
                None if warned_at.take_if(|_| free_bytes > reserve_bytes / 4 * 5).is_some() => {
                    tracing::info!(free_bytes, "the disk has room again");
                }
                _ => {}
            }
        }
        tokio::time::sleep(MEASURED_EVERY).await;
    }
}

/// The data folder's disk, unless only the signing record's is short of room. Also says which it is.
fn measure(archive: &Archive) -> Option<(DiskSpace, &'static str)> {
    let data = archive.disk_space().zip(archive.disk_bytes().ok());
    let data = data.map(|(space, bytes)| {
        let (judged, for_blocks) =
            (judge(space, bytes), archive.blocks().needed_free_bytes(space.total_bytes));
        (DiskSpace { reserve_bytes: judged.reserve_bytes.max(for_blocks), ..judged }, "data folder")
    });
    let record = archive.record_space().map(|space| (judge(space, 0), "signing record"));
    [data, record].into_iter().flatten().find(|(space, _)| space.warning().is_some()).or(data)
}

/// A busy network fills a disk sooner, and has a larger folder. So the reserve grows with that.
fn judge(Space { free_bytes, total_bytes }: Space, data_bytes: u64) -> DiskSpace {
    let reserve_bytes = LEAST_RESERVE_BYTES.max(data_bytes / 10).min(total_bytes / 10);
    DiskSpace { free_bytes, total_bytes, reserve_bytes }
}

#[test]
fn the_reserve_suits_a_small_volume_a_shared_disk_and_a_long_history() {
    let reserve_mb = |(total_mb, data_mb): (u64, u64)| {
        let space = Space { free_bytes: 0, total_bytes: total_mb * 1_000_000 };
        judge(space, data_mb * 1_000_000).reserve_bytes / 1_000_000
    };
    let disks = [(1000, 10), (2_000_000, 10), (2_000_000, 1_500_000)];
    assert_eq!(disks.map(reserve_mb), [100, 5000, 150_000]);
}
