//! Bounds the memory that blocks' bytes take on their way from and to clients.

use super::{Lease, Leases, Peer};
use crate::{
    limits::{DOWNLOADED_BYTES, SHARD_UPLOADED_BYTES, UPLOADED_BYTES},
    wire::{ErrorBody, ErrorCode},
};
use axum::body::Bytes;
use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};

/// The lengths of bodies, each for as long as its [`Room`] lasts.
type Shares = Vec<Weak<usize>>;

pub struct Transfers {
    uploads: Leases,
    /// Behind a proxy or a follower, many shards share an address.
    by_shard: Mutex<HashMap<(Peer, u16), Shares>>,
    /// Apart, so that no reader can keep a producer out.
    downloads: Leases,
}

/// Gives the room back when dropped.
pub struct Room {
    _lease: Lease,
    _share: Option<Arc<usize>>,
}

struct Covered {
    bytes: Bytes,
    _room: Room,
}

impl AsRef<[u8]> for Covered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Room {
    /// The room lasts as long as any copy of the result.
    pub fn cover(self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Covered { bytes, _room: self })
    }
}

impl Default for Transfers {
    fn default() -> Self {
        let [uploads, downloads] = [UPLOADED_BYTES, DOWNLOADED_BYTES].map(Leases::new);
        Self { uploads, by_shard: Mutex::default(), downloads }
    }
}

impl Transfers {
    pub fn upload(&self, client: Peer, shard: u16, bytes: usize) -> Result<Room, ErrorBody> {
        let mut by_shard = self.by_shard.lock().expect("a panic ends the process");
        by_shard.retain(|_, shares| {
            shares.retain(|it| it.strong_count() > 0);
            !shares.is_empty()
        });
        let shares = by_shard.entry((client, shard)).or_default();
        let used: usize = shares.iter().filter_map(Weak::upgrade).map(|it| *it).sum();
        let lease = self.uploads.lease(client, bytes).filter(|_| used < SHARD_UPLOADED_BYTES);
        let lease = lease.ok_or_else(|| {
            ErrorCode::Busy.because("too many blocks' bytes are being received; send fewer at once")
        })?;
        let share = Arc::new(bytes);
        shares.push(Arc::downgrade(&share));
        Ok(Room { _lease: lease, _share: Some(share) })
    }

    pub fn download(&self, client: Peer, bytes: usize) -> Result<Room, ErrorBody> {
        let lease = self.downloads.lease(client, bytes).ok_or_else(|| {
            ErrorCode::Busy.because("too many blocks' bytes are waiting to be read")
        })?;
        Ok(Room { _lease: lease, _share: None })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::IpAddr;

    #[test]
    fn a_shard_that_floods_leaves_room_for_another_at_its_address() {
        let (transfers, proxy) = (Transfers::default(), IpAddr::from([192, 0, 2, 1]).into());
        let flood =
            || Vec::from_iter(std::iter::from_fn(|| transfers.upload(proxy, 0, 8 << 20).ok()));
        let rooms = flood();
        assert_eq!(rooms.len(), SHARD_UPLOADED_BYTES / (8 << 20));
        assert!(transfers.upload(proxy, 1, 8 << 20).is_ok());
        let copies = Vec::from_iter(rooms.into_iter().map(|it| it.cover(vec![0].into())));
        assert!(flood().is_empty());
        drop(copies);
        assert!(!flood().is_empty());
    }
}
