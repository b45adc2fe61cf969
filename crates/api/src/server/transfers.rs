//! Bounds the memory that blocks' bytes take on their way from and to clients.

use super::{Lease, Leases, Peer};
use crate::{
    limits::{DOWNLOADED_BYTES, SHARD_UPLOADED_BYTES, SPARE_DOWNLOADED_BYTES, UPLOADED_BYTES},
    wire::{ErrorBody, ErrorCode},
};
use axum::body::Bytes;
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};

/// The lengths of bodies, each for as long as its [`Room`] lasts.
type Shares = Vec<Weak<usize>>;

/// An upload takes its room in steps of this, as its bytes come. So one that sends none holds none.
const STEP_BYTES: usize = 64 << 10;

pub struct Transfers {
    uploads: Leases,
    /// The same bytes, since a producer can have many addresses.
    shards_uploads: Leases<u16>,
    /// By their stated lengths, so that a client with many under way is refused at their start.
    begun: Mutex<HashMap<(Peer, u16), Shares>>,
    /// Apart, so that no reader can keep a producer out.
    downloads: Leases,
    spare_downloads: Leases,
}

/// Gives the room back when dropped.
pub struct Room {
    leases: Vec<(Lease, Option<Lease<u16>>)>,
    _share: Option<Arc<usize>>,
}

struct Covered {
    bytes: Bytes,
    _room: Arc<Room>,
}

impl AsRef<[u8]> for Covered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Room {
    /// The room lasts as long as any copy of the result.
    pub fn cover(self: Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Covered { bytes, _room: self })
    }
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            uploads: Leases::new(UPLOADED_BYTES),
            shards_uploads: Leases::new(UPLOADED_BYTES),
            begun: Mutex::default(),
            downloads: Leases::new(DOWNLOADED_BYTES),
            spare_downloads: Leases::new(SPARE_DOWNLOADED_BYTES),
        }
    }
}

fn crowded() -> ErrorBody {
    ErrorCode::Busy.because("too many blocks' bytes are being received; send fewer at once")
}

impl Transfers {
    /// The room is empty until it is widened.
    pub fn upload(&self, sender: (Peer, u16), length: usize) -> Result<Room, ErrorBody> {
        let mut begun = self.begun.lock().expect("a panic ends the process");
        begun.retain(|_, shares| {
            shares.retain(|it| it.strong_count() > 0);
            !shares.is_empty()
        });
        let shares = begun.entry(sender).or_default();
        if shares.iter().filter_map(Weak::upgrade).map(|it| *it).sum::<usize>()
            >= SHARD_UPLOADED_BYTES
        {
            return Err(crowded());
        }
        let share = Arc::new(length);
        shares.push(Arc::downgrade(&share));
        Ok(Room { leases: Vec::new(), _share: Some(share) })
    }

    /// Makes an upload's room hold so many `bytes` in all.
    pub fn widen(
        &self,
        room: &mut Room,
        (client, shard): (Peer, u16),
        bytes: usize,
    ) -> Result<(), ErrorBody> {
        while room.leases.len() * STEP_BYTES < bytes {
            let of_shard = self.shards_uploads.lease(shard, STEP_BYTES).ok_or_else(crowded)?;
            let of_client = self.uploads.lease(client, STEP_BYTES).ok_or_else(crowded)?;
            room.leases.push((of_client, Some(of_shard)));
        }
        Ok(())
    }

    pub fn download(&self, client: Peer, bytes: usize) -> Result<Room, ErrorBody> {
        let is_short = bytes <= SPARE_DOWNLOADED_BYTES.reserved_share;
        let spare = || is_short.then(|| self.spare_downloads.lease(client, bytes))?;
        let lease = self.downloads.lease(client, bytes).or_else(spare).ok_or_else(|| {
            ErrorCode::Busy.because("too many blocks' bytes are waiting to be read")
        })?;
        Ok(Room { leases: vec![(lease, None)], _share: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::IpAddr;

    const LENGTH: usize = 8 << 20;

    fn send(transfers: &Transfers, host: u8, shard: u16, sent: usize) -> Option<Bytes> {
        let sender = (IpAddr::from([192, 0, 2, host]).into(), shard);
        let mut room = transfers.upload(sender, LENGTH).ok()?;
        transfers.widen(&mut room, sender, sent).ok()?;
        Some(Arc::new(room).cover(vec![0].into()))
    }

    #[test]
    fn a_shard_that_floods_leaves_room_for_another_at_its_address() {
        let transfers = Transfers::default();
        let flood = || Vec::from_iter(std::iter::from_fn(|| send(&transfers, 1, 0, LENGTH)));
        let held = flood();
        assert_eq!(held.len(), SHARD_UPLOADED_BYTES / LENGTH);
        assert!(send(&transfers, 1, 1, LENGTH).is_some() && flood().is_empty());
        drop(held);
        assert!(!flood().is_empty());
    }

    #[test]
    fn so_does_one_with_many_addresses_and_uploads_without_bytes_keep_out_no_one() {
        let transfers = Transfers::default();
        let flood = |shard, sent| {
            Vec::from_iter((0..200).filter_map(|host| send(&transfers, host, shard, sent)))
        };
        let (idle, full) = (flood(1, 0), flood(0, LENGTH));
        assert_eq!((idle.len(), full.len()), (200, 16));
        assert!(send(&transfers, 255, 1, LENGTH).is_some());
    }

    /// Readers that take their time, each at an address of its own.
    fn readers_of(transfers: &Transfers, length: usize) -> Vec<Room> {
        let read = |host| transfers.download(IpAddr::from([192, 0, 2, host]).into(), length).ok();
        (0..200).filter_map(read).collect()
    }

    #[test]
    fn readers_of_long_blocks_leave_room_for_those_of_short_ones() {
        let transfers = Transfers::default();
        let long = readers_of(&transfers, LENGTH);
        assert_eq!((long.len(), readers_of(&transfers, 1 << 20).len()), (16, 32));
    }

    #[test]
    #[should_panic(expected = "a newcomer is shut out")]
    fn known_issue_k135_slow_readers_of_long_blocks_leave_room_for_a_newcomer() {
        let transfers = Transfers::default();
        let _slow = readers_of(&transfers, LENGTH);
        let newcomer = IpAddr::from([192, 0, 2, 255]).into();
        assert!(transfers.download(newcomer, LENGTH).is_ok(), "a newcomer is shut out");
    }
}
