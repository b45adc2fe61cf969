//! Puts fragmented messages together, and says which fragments to ask for again.

use super::frame::{PAYLOAD_BYTES, Place};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const MAX_FRAGMENTS_HELD: usize = (4 << 20) / PAYLOAD_BYTES;
/// Each can draw repair requests of hundreds of times its size.
const MAX_PARTIALS_PER_PEER: usize = 16;
const MAX_REPAIRS: u8 = 8;
const REPAIR_AFTER: Duration = Duration::from_millis(90);

struct Partial {
    count: u16,
    fragments: BTreeMap<u16, Vec<u8>>,
    touched: Instant,
    repairs: u8,
}

/// The fragments of message `id` that `peer` should send again.
pub struct Repair {
    pub peer: ValidatorId,
    pub id: u32,
    pub missing: Vec<u16>,
}

#[derive(Default)]
pub struct Reassembly {
    partials: BTreeMap<(ValidatorId, u32), Partial>,
    /// Fragments held for each peer.
    held: BTreeMap<ValidatorId, usize>,
}

impl Reassembly {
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
        self.make_room();
        if !self.partials.contains_key(&(peer, place.id)) {
            self.make_room_for(peer);
        }
        let empty =
            || Partial { count: place.count, fragments: BTreeMap::new(), touched: now, repairs: 0 };
        let partial = self.partials.entry((peer, place.id)).or_insert_with(empty);
        if place.count != partial.count || partial.fragments.contains_key(&place.index) {
            return None;
        }
        partial.fragments.insert(place.index, payload.to_vec());
        partial.touched = now;
        *self.held.entry(peer).or_default() += 1;
        if partial.fragments.len() < usize::from(partial.count) {
            return None;
        }
        let whole = self.remove((peer, place.id))?;
        Some(whole.fragments.into_values().collect::<Vec<_>>().concat().into())
    }

    /// What to ask for, of messages that have stopped arriving. Hopeless ones are dropped.
    pub fn repairs(&mut self, now: Instant) -> Vec<Repair> {
        let (mut repairs, mut hopeless) = (Vec::new(), Vec::new());
        for (&(peer, id), partial) in &mut self.partials {
            if now - partial.touched < REPAIR_AFTER {
                continue;
            }
            if partial.repairs == MAX_REPAIRS {
                hopeless.push((peer, id));
                continue;
            }
            partial.repairs += 1;
            partial.touched = now;
            let missing = (0..partial.count).filter(|index| !partial.fragments.contains_key(index));
            repairs.push(Repair { peer, id, missing: missing.collect() });
        }
        hopeless.into_iter().for_each(|key| _ = self.remove(key));
        repairs
    }

    fn remove(&mut self, key: (ValidatorId, u32)) -> Option<Partial> {
        let partial = self.partials.remove(&key)?;
        let held = self.held.get_mut(&key.0)?;
        *held -= partial.fragments.len();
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

    /// The peer that takes the most room loses it, so a flood displaces only itself.
    fn make_room(&mut self) {
        if self.held.values().sum::<usize>() >= MAX_FRAGMENTS_HELD
            && let Some((&greediest, _)) = self.held.iter().max_by_key(|(_, held)| **held)
        {
            self.partials.retain(|(peer, _), _| *peer != greediest);
            self.held.remove(&greediest);
        }
    }
}
