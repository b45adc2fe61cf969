//! Watches the free bytes and inodes of each disk that a node writes. A full disk stops the process.

use crate::wire::{DiskInodes, DiskSpace, DiskUse};
use lattice_store::{Archive, Inodes, Room, Space};
use std::time::Duration;
use tokio::sync::watch;

const MEASURED_EVERY: Duration = Duration::from_secs(20);
/// Over a week of 40 shards under constant disputes.
const LEAST_RESERVE_BYTES: u64 = 5_000_000_000;
/// Twice what the folder of blocks' bytes leaves free.
const RESERVE_INODES: u64 = 20_000;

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
    // How much of its reserve was free at the last warning. The next comes at half of that.
    let mut warned_at = None;
    loop {
        let archive = archive.clone();
        let space = tokio::task::spawn_blocking(move || measure(&archive)).await.ok().flatten();
        latest.send_replace(space);
        if let Some(space @ DiskSpace { free_bytes, .. }) = space {
            let left = share_of_the_reserve(space);
            match space.warning() {
                Some(warning) if warned_at.is_none_or(|before| left < before / 2.0) => {
                    warned_at = Some(left);
                    tracing::warn!(free_bytes, "{warning}");
                }
                None if warned_at.take_if(|_| left > 1.25).is_some() => {
                    tracing::info!(free_bytes, "the disk has room again");
                }
                _ => {}
            }
        }
        tokio::time::sleep(MEASURED_EVERY).await;
    }
}

/// What is free, of whichever is scarcer.
fn share_of_the_reserve(space: DiskSpace) -> f64 {
    let share = |free: u64, reserve: u64| free as f64 / reserve.max(1) as f64;
    let inodes = space.inodes.map_or(f64::INFINITY, |it| share(it.free, it.reserve));
    inodes.min(share(space.free_bytes, space.reserve_bytes))
}

/// The data folder's disk, unless only another is short of room.
fn measure(archive: &Archive) -> Option<DiskSpace> {
    let data = archive.disk_space().zip(archive.disk_bytes().ok());
    let data = data.map(|(space, bytes)| judge(space, bytes, Room::default(), DiskUse::DataFolder));
    let folder = archive.blocks();
    let blocks = folder.space().map(|it| judge(it, 0, folder.needed_free(&it), DiskUse::Blocks));
    let record = archive.record_space();
    let record = record.map(|space| judge(space, 0, Room::default(), DiskUse::SigningRecord));
    [data, blocks, record].into_iter().flatten().find(|space| space.warning().is_some()).or(data)
}

/// A busy network fills a disk sooner, and has a larger folder. So the reserve grows with that.
fn judge(space: Space, data_bytes: u64, needed: Room, holds: DiskUse) -> DiskSpace {
    let Space { free_bytes, total_bytes, inodes } = space;
    let reserve_bytes = LEAST_RESERVE_BYTES.max(data_bytes / 10).min(total_bytes / 10);
    let inodes = inodes.map(|Inodes { free, total }| {
        let reserve = RESERVE_INODES.min(total / 10).max(needed.inodes);
        DiskInodes { free, total, reserve }
    });
    let reserve_bytes = reserve_bytes.max(needed.bytes);
    DiskSpace { free_bytes, total_bytes, reserve_bytes, inodes, holds }
}

#[test]
fn the_reserve_suits_a_small_volume_a_shared_disk_and_a_long_history() {
    let reserve_mb = |(total_mb, data_mb): (u64, u64)| {
        let space = Space { free_bytes: 0, total_bytes: total_mb * 1_000_000, inodes: None };
        judge(space, data_mb * 1_000_000, Room::default(), DiskUse::DataFolder).reserve_bytes
            / 1_000_000
    };
    let disks = [(1000, 10), (2_000_000, 10), (2_000_000, 1_500_000)];
    assert_eq!(disks.map(reserve_mb), [100, 5000, 150_000]);
}
