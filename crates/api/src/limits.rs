//! What one client may cost a node. `docs/api.md` states those that a client can meet.

use std::time::Duration;

pub const HEAD_BYTES: usize = 16 << 10;
pub const BODY_BYTES: usize = 4 << 10;
/// Holds the largest motion, however it is laid out.
pub const MOTION_BYTES: usize = 32 << 10;
/// A longer handover is shown without its changes.
pub const TESTIMONY_BYTES: usize = 256 << 10;

/// For a request's head, counted from the previous answer, so it closes idle connections too.
pub const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
pub const BODY_TIMEOUT: Duration = Duration::from_secs(5);
/// A block's bytes may fall behind this pace by [`BODY_TIMEOUT`].
pub const LEAST_BYTES_PER_SECOND: u32 = 128 << 10;
/// For how long a refused block's bytes are taken and thrown away, so that its client gets to the answer.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a client waits for bytes that the node must get from other validators.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
/// For a client whose machine no longer acknowledges what it is sent.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// For a client that has stopped reading. Linux shows that one reads only once it has emptied its
/// buffer of about 128 KiB, so this allows for 1 kB a second.
pub const UNREAD_TIMEOUT: Duration = Duration::from_secs(150);
pub const CLIENT_CHECKED_EVERY: Duration = Duration::from_secs(1);
/// How long a receipt is held back in the hope of a final answer.
pub const RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);
/// Of that, for a parent that the node has given up on. Its request may be waiting for this connection.
pub const PARENT_AWAITED_FOR: Duration = Duration::from_secs(1);
/// How long a scrape waits for what it reads from the data folder. A hung network volume never answers.
pub const MEASURE_TIMEOUT: Duration = Duration::from_secs(1);
pub const EVENT_KEEP_ALIVE: Duration = Duration::from_secs(10);

/// Each address's allowance. Points bound its requests, and the CPU share their work.
pub const POINTS_PER_SECOND: u32 = 2000;
pub const POINTS_BURST: u32 = 4000;
/// A refusal is held back, or a client that ignores it would spin the thread on refusals.
pub const REFUSAL_DELAY: Duration = Duration::from_millis(250);

/// Each address may use this fraction of a core for each weight of request.
pub const CPU_SHARE_DIVISOR: u32 = 4;
/// The CPU time that an address may use ahead of its share.
pub const CPU_BURST: Duration = Duration::from_millis(500);
/// How long a request may wait behind its own address's other work.
pub const TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// An event stream reads this many verdicts at a time. One that is further behind is a bulk read.
pub const EVENT_STEP_VERDICTS: u64 = 32;

pub const PAGE_VERDICTS: usize = 1000;
/// Of JSON. A page's first verdict is sent whatever its size.
pub const PAGE_BYTES: usize = 1 << 20;
/// The handovers and changes that one proof may carry, at under 1 kB each. They grow for as long
/// as the network lives, and no answer may outgrow [`UNSENT_BYTES`].
pub const PROOF_PARTS: usize = 2048;
/// A page of reports ends with the height that reaches this many.
pub const PAGE_REPORTS: usize = 4096;

/// How long a follower's request waits for the next height.
pub const STRETCH_WAIT: Duration = Duration::from_secs(1);
/// A follower that is further behind makes bulk reads.
pub const STRETCH_LOOKUP_VERDICTS: u64 = 256;

/// Something that all clients draw on. An address that has over `reserved_share` must leave as much
/// free as it has, and a quarter at least. So one alone gets half, and a second still a quarter.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub capacity: usize,
    pub reserved_share: usize,
}

impl Allowance {
    /// How much may be in use in all, for an address to get as much as `held`.
    pub(crate) fn ceiling(self, held: usize) -> usize {
        let left = if held <= self.reserved_share { 0 } else { held.max(self.capacity / 4) };
        self.capacity.saturating_sub(left)
    }
}

/// Leaves the node a quarter of the usual 1,024 file descriptors.
pub const CONNECTIONS: Allowance = Allowance { capacity: 768, reserved_share: 16 };
pub const EVENT_STREAMS: Allowance = Allowance { capacity: 128, reserved_share: 4 };
/// Bytes of large answers that their clients have not yet read.
pub const UNSENT_BYTES: Allowance = Allowance { capacity: 16 << 20, reserved_share: PAGE_BYTES };
/// Smaller answers are bounded by the number of connections.
pub const LARGE_ANSWER_BYTES: usize = 8 << 10;

/// Blocks' bytes that are being received, stored or passed on.
pub const UPLOADED_BYTES: Allowance = Allowance { capacity: 256 << 20, reserved_share: 8 << 20 };
/// An address that has so many of one shard's must wait.
pub const SHARD_UPLOADED_BYTES: usize = 32 << 20;
/// Blocks' bytes that are being fetched for clients, or have yet to be read.
pub const DOWNLOADED_BYTES: Allowance = Allowance { capacity: 128 << 20, reserved_share: 8 << 20 };
/// Further room, only for those of up to its reserved share. A few slow readers of long ones can hold all the rest.
pub const SPARE_DOWNLOADED_BYTES: Allowance =
    Allowance { capacity: 32 << 20, reserved_share: 1 << 20 };

/// At [`LEAST_BYTES_PER_SECOND`].
pub fn time_to_send(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / LEAST_BYTES_PER_SECOND
}

/// The limits in which a follower differs from a validator.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub points_per_second: u32,
    pub points_burst: u32,
    pub connections: Allowance,
    pub event_streams: Allowance,
    pub unsent_bytes: Allowance,
}

impl Capacity {
    /// Reads that have found nothing, and wait to hear that the node is current.
    pub(crate) fn waiting_reads(self) -> Allowance {
        Allowance { capacity: self.connections.capacity * 2 / 3, ..self.connections }
    }
}

pub const VALIDATOR: Capacity = Capacity {
    points_per_second: POINTS_PER_SECOND,
    points_burst: POINTS_BURST,
    connections: CONNECTIONS,
    event_streams: EVENT_STREAMS,
    unsent_bytes: UNSENT_BYTES,
};

/// How long one request may search the archive for disputes.
pub const SEARCH_TIME: Duration = Duration::from_millis(150);
/// How many of a validator's penalties are served.
pub const LATEST_PENALTIES: usize = 20;
/// How many of those who have held a seat are served. The handovers name all of them.
pub const LATEST_HOLDERS: usize = 100;
/// How many of a shard's verdicts its figures cover.
pub const LATEST_OF_SHARD: usize = 12;
