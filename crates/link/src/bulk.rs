//! Blocks' data on the link.
//!
//! It has its own queue, allowance and memory at both ends, so it displaces nothing of the log's. And it
//! comes with spare fragments: a block has about 900 datagrams, and the repair of one takes a round trip.

mod slips;

pub use slips::{Slip, Slips};

use crate::{
    Limit, Limiter, Link, PAYLOAD_BYTES, Priority, Purpose, Socket,
    frame::{Body, Place, payload_bytes},
    kept::{Kept, Sending},
    reassembly::Reassembly,
    timers::{BULK_QUEUED_AHEAD, SLOW_BURST_ON_ORDINARY_LINE},
};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, VecDeque};
use tokio::time::Instant;

pub const MAX_BULK_BYTES: usize = 68 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();
const OUT: usize = 0;
const IN: usize = 1;
/// More of one peer's would take the place of others' on the way to the thread that reads them.
const MESSAGES: Limit = Limit::per_second(1000);
/// Each costs the receiver a fraction of a millisecond, however short its message is.
const RESTORATIONS: Limit = Limit::per_second(200);

pub(crate) const fn most_fragments(relays: usize) -> u16 {
    (MAX_BULK_BYTES + 2 * PAYLOAD_BYTES).div_ceil(payload_bytes(relays)) as u16
}

/// At 0.1% loss, one longest message in two million then needs a repair.
pub(crate) const fn spares_for(count: u16) -> u16 {
    if count == 1 { 0 } else { 2 + count / 32 }
}

/// Makes the 9 MB of tables that every Reed-Solomon code of this process shares. Otherwise all validators
/// would stop for that at once, at the first long proposal (`journal/what-a-first-use-costs.md`).
pub fn prepare_codes() {
    let spares = reed_solomon_simd::encode(1, 1, [[0; 2]]).expect("one fragment of an even length");
    reed_solomon_simd::decode(1, 1, None::<(usize, [u8; 2])>, [(0, &spares[0])])
        .expect("one spare restores one fragment");
}

/// A message that is ready to be sent. Any thread can make it.
#[derive(Clone)]
pub struct Bulk {
    /// Its length and itself, and zeros up to a whole fragment if it has several.
    plain: Bytes,
    spares: Vec<Vec<u8>>,
}

impl Bulk {
    pub fn new(message: &[u8]) -> Self {
        assert!(message.len() <= MAX_BULK_BYTES);
        let count = (LENGTH_BYTES + message.len()).div_ceil(PAYLOAD_BYTES);
        let mut plain = Vec::with_capacity(count * PAYLOAD_BYTES);
        plain.extend((message.len() as u32).to_be_bytes());
        plain.extend_from_slice(message);
        if count == 1 {
            return Self { plain: plain.into(), spares: Vec::new() };
        }
        plain.resize(count * PAYLOAD_BYTES, 0);
        let spares = usize::from(spares_for(count as u16));
        let spares = reed_solomon_simd::encode(count, spares, plain.chunks(PAYLOAD_BYTES))
            .expect("a few fragments of one even length");
        Self { plain: plain.into(), spares }
    }

    /// Such a message asks for data or tells of it, and does not wait behind any.
    pub fn is_short(&self) -> bool {
        self.spares.is_empty()
    }
}

/// Enough fragments of a message. Any thread can put them together.
pub struct Arrival {
    pub from: ValidatorId,
    count: u16,
    fragments: BTreeMap<u16, Vec<u8>>,
}

impl Arrival {
    fn admitted(self, [messages, restorations]: &mut [Limiter; 2], now: Instant) -> Option<Self> {
        let is_plain = self.fragments.keys().all(|&index| index < self.count);
        let is_admitted = messages.admit(1, MESSAGES, now)
            && (is_plain || restorations.admit(1, RESTORATIONS, now));
        is_admitted.then_some(self)
    }

    /// `None` if no [`Bulk`] has such fragments.
    pub fn join(self) -> Option<Bytes> {
        let Self { count, mut fragments, .. } = self;
        let spares = fragments.split_off(&count);
        if !spares.is_empty() {
            let restored = reed_solomon_simd::decode(
                count.into(),
                spares_for(count).into(),
                fragments.iter().map(|(&index, it)| (index.into(), it)),
                spares.iter().map(|(&index, it)| ((index - count).into(), it)),
            );
            fragments.extend(restored.ok()?.into_iter().map(|(index, it)| (index as u16, it)));
        }
        let plain = Bytes::from(Vec::from_iter(fragments.into_values()).concat());
        let (&length, rest) = plain.split_first_chunk()?;
        Some(plain.slice_ref(rest.get(..u32::from_be_bytes(length) as usize)?))
    }
}

pub(crate) struct Freight {
    pub reassembly: Reassembly,
    pub kept: Kept,
    arrived: VecDeque<Arrival>,
    /// Bytes that have gone out and come in.
    moved: [Limiter; 2],
}

impl Default for Freight {
    fn default() -> Self {
        let (kept, arrived, moved) = <_>::default();
        Self { reassembly: Reassembly::for_data(), kept, arrived, moved }
    }
}

impl Link {
    /// Whether more would leave soon. What waits with the caller can still be reordered or dropped.
    pub fn has_room_for_bulk(&self) -> bool {
        self.pacer.delay_of(Priority::Bulk) < BULK_QUEUED_AHEAD
    }

    pub fn send_bulk(&mut self, peer: ValidatorId, bulk: Bulk, socket: &mut dyn Socket) {
        if !self.is_peer(peer) {
            return;
        }
        let route = self.routes.choose(peer, self.now);
        if !bulk.is_short() && !self.relays_have_room_for_bulk(&route.relays) {
            return;
        }
        self.next_id = self.next_id.wrapping_add(1);
        let (id, size) = (self.next_id, payload_bytes(route.relays.len()));
        let count = bulk.plain.len().div_ceil(size) as u16;
        // Nothing shows that a lone fragment was lost, so it goes twice. Spares fit only a direct route.
        let spares = bulk.spares.iter().map(Vec::as_slice).filter(|_| route.relays.is_empty());
        let bodies = (0..)
            .zip(bulk.plain.chunks(size).chain(spares))
            .chain((count == 1).then_some((0, &bulk.plain[..])))
            .map(|(index, payload)| Body::Bulk(Place { id, index, count }, payload));
        let priority = if bulk.is_short() { Priority::Asked } else { Priority::Bulk };
        self.transmit(peer, &route, Purpose::Of(id, priority), bodies, socket);
        if count > 1 {
            let sending = Sending::new(size, self.last_serial(peer));
            self.freight.kept.add(id, bulk.plain, priority, vec![(peer, sending)], self.now);
            self.note_moved(OUT, count);
        }
    }

    /// The caller keeps to the uplink's rate both ways, so no backlog shows that a higher one would be of use.
    fn note_moved(&mut self, way: usize, fragments: u16) {
        self.pacer.note_demand(2 * SLOW_BURST_ON_ORDINARY_LINE);
        let half = self.pacer.rate / 2.0;
        let limit = Limit { per_second: half, at_once: half / 4.0 };
        if !self.freight.moved[way].admit(
            u32::from(fragments) * PAYLOAD_BYTES as u32,
            limit,
            self.now,
        ) {
            self.uplink.note_strain();
        }
    }

    /// Call it after [`Self::receive`], until it gives nothing.
    pub fn take_bulk(&mut self) -> Option<Arrival> {
        self.freight.arrived.pop_front()
    }

    pub(crate) fn on_bulk(&mut self, from: ValidatorId, place: Place, payload: &[u8]) {
        let Some(fragments) = self.freight.reassembly.gather(from, place, payload, self.now) else {
            return;
        };
        if place.count > 1 {
            self.note_moved(IN, place.count);
        }
        let arrival = Arrival { from, count: place.count, fragments };
        self.freight
            .arrived
            .extend(arrival.admitted(&mut self.peers[usize::from(from)].bulks, self.now));
    }
}
