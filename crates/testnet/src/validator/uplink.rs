//! A router's queue before a line of a fixed rate: first in, first out, and full at the tail.

use crate::plan::{PACKET_HEADER_BYTES, Uplink};
use std::time::Duration;
use tokio::time::Instant;

pub(super) struct Queue {
    uplink: Uplink,
    /// When the line will have carried all that it has taken.
    free_at: Instant,
}

impl Queue {
    pub fn new(uplink: Uplink, now: Instant) -> Self {
        Self { uplink, free_at: now }
    }

    /// When a datagram of this size will have left. `None` if it is dropped.
    pub fn admit(&mut self, bytes: usize, now: Instant) -> Option<Instant> {
        let sending_s = (bytes + PACKET_HEADER_BYTES) as f64 / self.uplink.bytes_per_s;
        (self.free_at <= now + self.uplink.queue).then(|| {
            self.free_at = self.free_at.max(now) + Duration::from_secs_f64(sending_s);
            self.free_at
        })
    }
}
