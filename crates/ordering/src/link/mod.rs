//! Authenticated messages between validators, of any size up to a limit, over datagrams.
//!
//! Each pair of validators shares a key through the link keys in the genesis file, so there is no
//! handshake and no connection to lose. Nothing is encrypted: the log is public.

mod addresses;
mod frame;
mod reassembly;
mod socket;
#[cfg(test)]
mod tests;

pub use frame::DATAGRAM_BYTES;
pub use socket::{Socket, UdpSocket};

use bytes::Bytes;
use frame::{Key, Origin, PAYLOAD_BYTES, Place};
use lattice_protocol::{Committee, HexBytes, Secret, ValidatorId};
use reassembly::{Reassembly, Repair};
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

const MAX_MESSAGE_BYTES: usize = 512 << 10;
const MAX_FRAGMENTS: u16 = MAX_MESSAGE_BYTES.div_ceil(PAYLOAD_BYTES) as u16;
/// Datagrams that one peer may send, or have sent again, in a second.
const PEER_ALLOWANCE: u32 = 4000;
const KEPT_FOR_REPAIR_BYTES: usize = 2 << 20;
const REMEMBERED_TAGS: usize = 3500;
const SHUNNED_FOR: Duration = Duration::from_secs(600);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Forged, replayed, malformed, foreign, or past their sender's allowance.
    pub datagrams_dropped: u64,
}

#[derive(Default)]
struct Peer {
    /// For what it sends, and for what it is sent. Derived at first use.
    keys: Option<[Key; 2]>,
    /// When its current second began, and how much of the allowance it has spent.
    spent: Option<(Instant, u32)>,
    shunned_until: Option<Instant>,
}

impl Peer {
    fn spend(&mut self, datagrams: u32, now: Instant) -> bool {
        let current = self.spent.filter(|&(since, _)| now - since < SECOND);
        let (since, spent) = current.unwrap_or((now, 0));
        self.spent = Some((since, spent.saturating_add(datagrams)));
        spent < PEER_ALLOWANCE
    }
}

pub struct Link {
    committee: Arc<Committee>,
    secret: Secret,
    origin: Origin,
    peers: Vec<Peer>,
    next_id: u32,
    reassembly: Reassembly,
    /// Recent fragmented messages, newest first.
    sent: VecDeque<(u32, Bytes)>,
    /// Two generations of tags, so that replaying a datagram cannot spend its sender's allowance.
    /// An older replay passes, and is harmless: every message may arrive twice.
    seen: [HashSet<u128>; 2],
    /// The last stranger, and when it was told.
    stranger: Option<(Origin, Instant)>,
    traffic: Traffic,
}

impl Link {
    /// `first_id` must be random, so that a restarted node's datagrams are not taken for replays.
    pub fn new(committee: Arc<Committee>, secret: Secret, me: ValidatorId, first_id: u32) -> Self {
        Self {
            origin: Origin::new(committee.id(), me),
            peers: (0..committee.rules().validators).map(|_| Peer::default()).collect(),
            committee,
            secret,
            next_id: first_id,
            reassembly: Reassembly::default(),
            sent: VecDeque::new(),
            seen: Default::default(),
            stranger: None,
            traffic: Traffic::default(),
        }
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// Why the last peer to be refused within `within` was refused.
    pub fn refusal(&self, within: Duration, now: Instant) -> Option<String> {
        let (theirs, _) = self.stranger.filter(|&(_, at)| now - at < within)?;
        let (ours, sender) = (self.origin, theirs.sender);
        Some(if theirs.version == ours.version {
            let [theirs, ours] = [theirs.network, ours.network].map(HexBytes);
            format!("validator {sender} has another genesis: its id starts {theirs}, ours {ours}")
        } else {
            let (theirs, ours) = (theirs.version, ours.version);
            format!("validator {sender} speaks protocol version {theirs}, and this node {ours}")
        })
    }

    /// Ignores a peer that sent what no honest node would.
    pub fn shun(&mut self, peer: ValidatorId, now: Instant) {
        self.peers[usize::from(peer)].shunned_until = Some(now + SHUNNED_FOR);
    }

    pub fn send(&mut self, to: &[ValidatorId], message: Bytes, socket: &mut dyn Socket) {
        let id = self.take_id();
        for &peer in to {
            self.send_fragments(peer, id, &message, 0..MAX_FRAGMENTS, socket);
        }
        if message.len() > PAYLOAD_BYTES {
            self.sent.push_front((id, message));
            let mut kept_bytes = 0;
            self.sent.retain(|(_, message)| {
                kept_bytes += message.len();
                kept_bytes <= KEPT_FOR_REPAIR_BYTES
            });
        }
    }

    /// Takes any bytes. Returns a message and its true sender once the message is whole.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(ValidatorId, Bytes)> {
        self.traffic.bytes_received += datagram.len() as u64;
        let Some((peer, place, payload)) = self.admit(datagram, now, socket) else {
            self.traffic.datagrams_dropped += 1;
            return None;
        };
        if place.count == 0 {
            self.repair(peer, payload, now, socket);
            return None;
        }
        Some((peer, self.reassembly.add(peer, place, payload, now)?))
    }

    /// Asks again for fragments that are overdue.
    pub fn tick(&mut self, now: Instant, socket: &mut dyn Socket) {
        for Repair { peer, id, missing } in self.reassembly.repairs(now) {
            let indexes = missing.into_iter().flat_map(u16::to_be_bytes);
            let request: Vec<u8> = id.to_be_bytes().into_iter().chain(indexes).collect();
            let place = Place { id: self.take_id(), index: 0, count: 0 };
            self.transmit(peer, [(place, &request[..])], socket);
        }
    }

    fn admit<'a>(
        &mut self,
        datagram: &'a [u8],
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(ValidatorId, Place, &'a [u8])> {
        let origin = Origin::read(datagram)?;
        let sender = origin.sender;
        let peer = self.peers.get(usize::from(sender)).filter(|_| sender != self.origin.sender)?;
        if peer.shunned_until.is_some_and(|until| now < until) {
            return None;
        }
        if (origin.version, origin.network) != (self.origin.version, self.origin.network) {
            self.refuse(origin, Origin::is_all_of(datagram), now, socket);
            return None;
        }
        let (place, payload, tag) = frame::open(&self.keys(sender)[0], datagram)?;
        if self.seen[0].len() == REMEMBERED_TAGS {
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        let is_new = self.seen.iter().all(|tags| !tags.contains(&tag));
        let is_placed = place.count <= MAX_FRAGMENTS && place.index < place.count.max(1);
        let is_admitted = is_new && self.peers[usize::from(sender)].spend(1, now) && is_placed;
        // Only now is it seen: a fragment that is sent again has the same tag.
        (is_admitted && self.seen[0].insert(tag)).then_some((sender, place, payload))
    }

    /// A stranger cannot be authenticated, so it is only told, at most once a second, at the
    /// address that our genesis gives for it.
    fn refuse(&mut self, origin: Origin, is_refusal: bool, now: Instant, socket: &mut dyn Socket) {
        if self.stranger.is_some_and(|(_, at)| now - at < SECOND) {
            return;
        }
        self.stranger = Some((origin, now));
        tracing::warn!("refused: {}", self.refusal(SECOND, now).unwrap_or_default());
        if !is_refusal {
            let mut refusal = Vec::new();
            self.origin.write(&mut refusal);
            socket.send(origin.sender, &refusal);
        }
    }

    fn repair(&mut self, peer: ValidatorId, request: &[u8], now: Instant, socket: &mut dyn Socket) {
        let Some((id, indexes)) = request.split_first_chunk() else { return };
        let (id, (indexes, _)) = (u32::from_be_bytes(*id), indexes.as_chunks());
        let Some((_, message)) = self.sent.iter().find(|(sent, _)| *sent == id).cloned() else {
            return;
        };
        if self.peers[usize::from(peer)].spend(indexes.len() as u32, now) {
            let missing = indexes.iter().map(|index| u16::from_be_bytes(*index));
            self.send_fragments(peer, id, &message, missing, socket);
        }
    }

    fn send_fragments(
        &mut self,
        peer: ValidatorId,
        id: u32,
        message: &[u8],
        indexes: impl Iterator<Item = u16>,
        socket: &mut dyn Socket,
    ) {
        let count = message.len().div_ceil(PAYLOAD_BYTES) as u16;
        let fragments = indexes.map_while(|index| {
            Some((Place { id, index, count }, message.chunks(PAYLOAD_BYTES).nth(index.into())?))
        });
        self.transmit(peer, fragments, socket);
    }

    fn transmit<'a>(
        &mut self,
        peer: ValidatorId,
        fragments: impl IntoIterator<Item = (Place, &'a [u8])>,
        socket: &mut dyn Socket,
    ) {
        let ([_, key], mut datagrams) = (self.keys(peer), Vec::new());
        for (place, payload) in fragments {
            frame::seal(&key, self.origin, place, payload, &mut datagrams);
        }
        self.traffic.bytes_sent += datagrams.len() as u64;
        socket.send(peer, &datagrams);
    }

    fn take_id(&mut self) -> u32 {
        self.next_id = self.next_id.wrapping_add(1);
        self.next_id
    }

    fn keys(&mut self, peer: ValidatorId) -> [Key; 2] {
        *self.peers[usize::from(peer)].keys.get_or_insert_with(|| {
            let theirs = &self.committee.genesis().validators[usize::from(peer)].identity.link_key;
            let shared = self.secret.shared_with(theirs);
            [peer, self.origin.sender].map(|sender| {
                let material = [&shared[..], &self.committee.id().0, &sender.to_be_bytes()];
                blake3::derive_key("lattice link key", &material.concat())
            })
        })
    }
}
