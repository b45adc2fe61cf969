//! Puts fragmented messages together, and says which fragments to ask for again.

use super::{Link, MAX_MESSAGE_BYTES, PAYLOAD_BYTES, frame::Place};
use crate::timers::REPAIR_RETRY;
use bytes::Bytes;
use lattice_protocol::{Signers, ValidatorId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

/// For what goes beyond the peers' own rooms.
const SHARED_BYTES: usize = 4 << 20;
/// What it takes to hold a fragment, beyond its payload.
const BOOKKEEPING_BYTES: usize = 64;
/// Each can draw repair requests of many times its size.
const MAX_PARTIALS_PER_PEER: usize = 48;
/// Requests in a row that bring nothing. At 30% loss, all fail once in 50,000.
const MAX_FRUITLESS: u32 = 16;
/// After so many, a message is the first of its sender's to give up its room.
const FRUITLESS_TO_GIVE_WAY: u32 = 4;

struct Partial {
    count: u16,
    fragments: BTreeMap<u16, Vec<u8>>,
    bytes: usize,
    began: Instant,
    touched: Instant,
    fruitless: u32,
}

impl Partial {
    /// A request that comes too early costs one fragment, so it need not wait a whole round trip.
    fn wait(&self, round_trip: Duration) -> Duration {
        let share = if self.fruitless == 0 { 8 } else { 3 };
        REPAIR_RETRY.after(self.fruitless).max(REPAIR_RETRY.bound(round_trip / share))
    }

    fn room(&self) -> usize {
        self.bytes + self.fragments.len() * BOOKKEEPING_BYTES
    }
}

/// The fragments of message `id` that `peer` should send again.
pub struct Repair {
    pub peer: ValidatorId,
    pub id: u32,
    pub missing: Signers,
}

pub struct Reassembly {
    /// What each peer may hold whatever the others do. A third could otherwise each stay smaller than
    /// an honest message, and together leave it no room.
    own_room: usize,
    /// What all hold beyond that.
    shared: usize,
    partials: BTreeMap<(ValidatorId, u32), Partial>,
    /// The room that each peer takes.
    held: BTreeMap<ValidatorId, usize>,
    /// Each peer's last finished messages. A late copy of a fragment must not begin one anew.
    finished: BTreeMap<ValidatorId, VecDeque<u32>>,
}

impl Reassembly {
    /// Each peer has room for the longest message.
    pub fn for_the_log() -> Self {
        Self::with_own_room(MAX_MESSAGE_BYTES.div_ceil(PAYLOAD_BYTES) as u16)
    }

    /// Each peer has room for two messages, so that one may wait for its repair while the next arrives.
    pub fn for_data() -> Self {
        Self::with_own_room(2 * crate::bulk::most_fragments(0))
    }

    fn with_own_room(fragments: u16) -> Self {
        let (shared, partials, held, finished) = <_>::default();
        let own_room = usize::from(fragments) * (PAYLOAD_BYTES + BOOKKEEPING_BYTES);
        Self { own_room, shared, partials, held, finished }
    }

    /// Returns the message if this fragment completes it.
    pub fn add(
        &mut self,
        peer: ValidatorId,
        place: Place,
        payload: &[u8],
        now: Instant,
    ) -> Option<Bytes> {
        if place.count == 1 {
            return Some(Bytes::copy_from_slice(payload));
        }
        let fragments = self.gather(peer, place, payload, now)?;
        Some(fragments.into_values().collect::<Vec<_>>().concat().into())
    }

    /// Returns the fragments by index, once, when there are as many as their count.
    pub fn gather(
        &mut self,
        peer: ValidatorId,
        place: Place,
        payload: &[u8],
        now: Instant,
    ) -> Option<BTreeMap<u16, Vec<u8>>> {
        self.make_room();
        if !self.partials.contains_key(&(peer, place.id)) {
            if self.finished.get(&peer).is_some_and(|ids| ids.contains(&place.id)) {
                return None;
            }
            self.make_room_for(peer);
        }
        let partial = self.partials.entry((peer, place.id)).or_insert_with(|| Partial {
            count: place.count,
            fragments: BTreeMap::new(),
            bytes: 0,
            began: now,
            touched: now,
            fruitless: 0,
        });
        if place.count != partial.count || partial.fragments.contains_key(&place.index) {
            return None;
        }
        partial.fragments.insert(place.index, payload.to_vec());
        partial.bytes += payload.len();
        (partial.touched, partial.fruitless) = (now, 0);
        let held = self.held.entry(peer).or_default();
        self.shared -= held.saturating_sub(self.own_room);
        *held += payload.len() + BOOKKEEPING_BYTES;
        self.shared += held.saturating_sub(self.own_room);
        let is_too_long = partial.bytes > MAX_MESSAGE_BYTES;
        if partial.fragments.len() < usize::from(partial.count) && !is_too_long {
            return None;
        }
        let finished = self.finished.entry(peer).or_default();
        finished.truncate(MAX_PARTIALS_PER_PEER - 1);
        finished.push_front(place.id);
        let whole = self.remove((peer, place.id)).filter(|_| !is_too_long)?;
        Some(whole.fragments)
    }

    /// What to ask for, of messages that have stopped arriving. Hopeless ones are dropped.
    pub fn repairs(
        &mut self,
        round_trip: impl Fn(ValidatorId) -> Duration,
        now: Instant,
    ) -> Vec<Repair> {
        let (mut repairs, mut hopeless) = (Vec::new(), Vec::new());
        for (&(peer, id), partial) in &mut self.partials {
            if now - partial.touched < partial.wait(round_trip(peer)) {
                continue;
            }
            if partial.fruitless == MAX_FRUITLESS {
                hopeless.push((peer, id));
                continue;
            }
            partial.fruitless += 1;
            partial.touched = now;
            let missing = (0..partial.count).filter(|index| !partial.fragments.contains_key(index));
            repairs.push(Repair { peer, id, missing: missing.collect() });
        }
        hopeless.into_iter().for_each(|key| _ = self.remove(key));
        repairs
    }

    pub fn give_up_on_those_before(&mut self, time: Instant) {
        let old = self.partials.values_mut().filter(|partial| partial.began < time);
        old.for_each(|partial| partial.fruitless = MAX_FRUITLESS);
    }

    fn remove(&mut self, key: (ValidatorId, u32)) -> Option<Partial> {
        let partial = self.partials.remove(&key)?;
        let held = self.held.get_mut(&key.0)?;
        self.shared -= held.saturating_sub(self.own_room);
        *held -= partial.room();
        self.shared += held.saturating_sub(self.own_room);
        if *held == 0 {
            self.held.remove(&key.0);
        }
        Some(partial)
    }

    fn make_room_for(&mut self, peer: ValidatorId) {
        let theirs = self.partials.range((peer, 0)..=(peer, u32::MAX));
        if theirs.clone().count() >= MAX_PARTIALS_PER_PEER
            && let Some((&stalest, _)) = theirs.min_by_key(|(_, partial)| partial.touched)
        {
            self.remove(stalest);
        }
    }

    /// The peer that takes the most of what is shared loses its newest message, so that the older ones end.
    fn make_room(&mut self) {
        while self.shared >= SHARED_BYTES
            && let Some((&greediest, _)) = self.held.iter().max_by_key(|(_, held)| **held)
            && let theirs = self.partials.range((greediest, 0)..=(greediest, u32::MAX))
            && let Some((&key, _)) =
                theirs.max_by_key(|(_, it)| (it.fruitless >= FRUITLESS_TO_GIVE_WAY, it.began))
        {
            self.remove(key);
        }
    }
}

impl Link {
    /// The peers of which a message of blocks' data is partly here, sorted.
    pub fn bulk_senders(&self) -> Vec<ValidatorId> {
        self.freight.reassembly.held.keys().copied().collect()
    }
}
