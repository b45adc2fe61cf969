//! Recent fragmented messages, kept so that lost fragments can be sent again.

use crate::{Priority, timers::MESSAGE_KEPT_FOR};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::collections::{BTreeMap, VecDeque};
use tokio::time::Instant;

/// A full proposal for each of a leader's relays at 900 validators. What peers can draw has as much
/// again, so that it cannot push those out.
pub const KEPT_BYTES: usize = 8 << 20;

/// How a message went to one peer.
#[derive(Clone, Copy)]
pub struct Sending {
    /// Of a fragment.
    pub size: usize,
    pub last_serial: u64,
    /// Whether no request for it has been answered yet.
    pub is_fresh: bool,
    /// How many fragments were last sent again, and how often in a row it was as many.
    resent: (usize, u8),
    resent_in_all: usize,
}

impl Sending {
    pub fn new(size: usize, last_serial: u64) -> Self {
        Self { size, last_serial, is_fresh: true, resent: (0, 0), resent_in_all: 0 }
    }

    /// Whether its repairs have cost as much as the message of so many bytes.
    pub fn is_resent_whole(&self, bytes: usize) -> bool {
        self.resent_in_all * self.size >= bytes
    }

    /// How many repairs in a row have brought nothing, if the peer still lacks `missing` fragments.
    pub fn vain_repairs(&self, missing: usize) -> u8 {
        if self.resent.0 == missing { self.resent.1 } else { 0 }
    }

    pub fn probed(self) -> Self {
        Self { is_fresh: false, ..self }
    }

    pub fn resent(self, fragments: usize, last_serial: u64) -> Self {
        let resent = (fragments, self.vain_repairs(fragments).saturating_add(1));
        let resent_in_all = self.resent_in_all + fragments;
        Self { last_serial, is_fresh: false, resent, resent_in_all, ..self }
    }
}

struct Message {
    id: u32,
    bytes: Bytes,
    sendings: BTreeMap<ValidatorId, Sending>,
    wanted: Instant,
}

#[derive(Default)]
struct Shelf {
    /// Oldest first.
    messages: VecDeque<Message>,
    bytes: usize,
}

/// The node's own messages, and all others.
#[derive(Default)]
pub struct Kept([Shelf; 2]);

impl Kept {
    pub fn add(
        &mut self,
        id: u32,
        bytes: Bytes,
        priority: Priority,
        sendings: Vec<(ValidatorId, Sending)>,
        now: Instant,
    ) {
        if !sendings.is_empty() {
            let shelf = &mut self.0[usize::from(priority != Priority::Own)];
            shelf.bytes += bytes.len();
            let sendings = sendings.into_iter().collect();
            shelf.messages.push_back(Message { id, bytes, sendings, wanted: now });
            self.expire(now);
        }
    }

    pub fn expire(&mut self, now: Instant) {
        for shelf in &mut self.0 {
            while let Some(oldest) = shelf.messages.front()
                && (shelf.bytes > KEPT_BYTES || now - oldest.wanted > MESSAGE_KEPT_FOR)
            {
                shelf.bytes -= oldest.bytes.len();
                shelf.messages.pop_front();
            }
        }
    }

    /// `None` unless the message was sent to `peer`.
    pub fn find(&self, id: u32, peer: ValidatorId) -> Option<(Bytes, Sending)> {
        let message = self.0.iter().find_map(|it| it.messages.iter().rfind(|it| it.id == id))?;
        Some((message.bytes.clone(), *message.sendings.get(&peer)?))
    }

    pub fn resent(&mut self, id: u32, peer: ValidatorId, sending: Sending, now: Instant) {
        let mut shelves = self.0.iter_mut();
        if let Some(message) = shelves.find_map(|it| it.messages.iter_mut().rfind(|it| it.id == id))
        {
            message.wanted = now;
            message.sendings.insert(peer, sending);
        }
    }
}
