//! The parts in memory, and who gives way when there are too many.

use crate::{Key, PART_BYTES, Part};
use bytes::Bytes;
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;
use tokio::time::Instant;

pub const MOST_STOCK_BYTES: usize = 256 << 20;
/// What no block of the log names gives way first while it takes more, however many peers have sent it.
const UNNAMED_BYTES: usize = MOST_STOCK_BYTES / 4;
/// Short parts count for this much, which bounds their number.
const LEAST_PART_BYTES: usize = PART_BYTES / 4;

/// Who pays for an item's room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Payer {
    /// No block of the log names it, so it is here on this peer's word.
    Peer(ValidatorId),
    Shard(u16),
    /// It is of a closed block.
    Clients,
}

pub struct Item {
    parts: BTreeMap<u32, Part>,
    pub whole: Option<Bytes>,
    /// While no open block names it.
    pub payer: Payer,
    pub used: Instant,
    pub holder: Option<ValidatorId>,
    pub spread: Option<Instant>,
    /// It was sought for the folder, which will ask again.
    pub is_owed: bool,
    served: BTreeMap<ValidatorId, Limiter>,
    room: usize,
}

impl Item {
    /// A peer gets the whole three times over, and after that once in ten seconds.
    pub fn admits_serving(&mut self, key: &Key, peer: ValidatorId, now: Instant) -> bool {
        let parts = f64::from(key.parts().max(4));
        let limit = Limit { per_second: parts / 10.0, at_once: 3.0 * parts };
        self.served.entry(peer).or_default().admit(1, limit, now)
    }

    /// The parts then point into the whole, so that it takes no further room.
    fn join(&mut self) {
        let whole = Vec::from_iter(self.parts.values().map(|part| &part.bytes[..])).concat();
        let whole = Bytes::from(whole);
        for (part, bytes) in self.parts.values_mut().zip(whole.chunks(PART_BYTES)) {
            part.bytes = whole.slice_ref(bytes);
        }
        self.whole = Some(whole);
    }
}

#[derive(Default)]
pub struct Stock {
    items: BTreeMap<Key, Item>,
    room: usize,
}

impl Stock {
    pub fn room(&self) -> usize {
        self.room
    }

    pub fn item(&self, key: &Key) -> Option<&Item> {
        self.items.get(key)
    }

    pub fn item_mut(&mut self, key: &Key) -> Option<&mut Item> {
        self.items.get_mut(key)
    }

    pub fn part(&self, key: &Key, index: u32) -> Option<&Part> {
        self.items.get(key)?.parts.get(&index)
    }

    pub fn whole(&self, key: &Key) -> Option<&Bytes> {
        self.items.get(key)?.whole.as_ref()
    }

    /// The parts have been checked. `whole` is what they were cut from, if they are all.
    pub fn add(
        &mut self,
        key: Key,
        (parts, whole): (Vec<Part>, Option<Bytes>),
        payer: Payer,
        now: Instant,
    ) -> &mut Item {
        let item = self.items.entry(key).or_insert_with(|| {
            let (parts, whole, holder, spread, is_owed, served, room) = <_>::default();
            Item { parts, whole, payer, used: now, holder, spread, is_owed, served, room }
        });
        for part in parts {
            let room = part.bytes.len().max(LEAST_PART_BYTES);
            if item.parts.insert(part.index, part).is_none() {
                item.room += room;
                self.room += room;
            }
        }
        (item.used, item.whole) = (now, whole);
        if item.whole.is_none() && item.parts.len() == key.parts() as usize {
            item.join();
        }
        item
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&Key, &Item) -> bool) {
        self.items.retain(|key, item| keeps(key, item));
        self.room = self.items.values().map(|item| item.room).sum();
    }

    /// If it is full, drops items of whoever takes the most room, so a flood displaces only itself.
    /// `standing` gives an item's payer, and whether it is being fetched. Returns those that went.
    /// The `coming` bytes are being read, and have their room already.
    pub fn make_room(
        &mut self,
        coming: usize,
        standing: impl Fn(&Key, &Item) -> (Payer, bool),
    ) -> Vec<Key> {
        if self.room + coming <= MOST_STOCK_BYTES {
            return Vec::new();
        }
        let mut accounts = BTreeMap::<Payer, (usize, Vec<_>)>::new();
        for (key, item) in &self.items {
            let (payer, is_fetched) = standing(key, item);
            let (room, items) = accounts.entry(payer).or_default();
            *room += item.room;
            items.push((is_fetched, item.used, *key));
        }
        accounts.values_mut().for_each(|(_, items)| items.sort_by(|a, b| b.cmp(a)));
        let mut dropped = Vec::new();
        let is_peer = |payer: &Payer| matches!(payer, Payer::Peer(_));
        let of_peers = accounts.iter().filter(|(payer, _)| is_peer(payer));
        let mut unnamed: usize = of_peers.map(|(_, (room, _))| room).sum();
        while self.room + coming > MOST_STOCK_BYTES / 8 * 7
            && let Some((payer, (room, items))) = accounts
                .iter_mut()
                .max_by_key(|(payer, (room, _))| (is_peer(payer) && unnamed > UNNAMED_BYTES, *room))
            && let Some((.., key)) = items.pop()
            && let Some(item) = self.items.remove(&key)
        {
            *room -= item.room;
            unnamed -= if is_peer(payer) { item.room } else { 0 };
            self.room -= item.room;
            dropped.push(key);
        }
        dropped
    }
}

#[test]
fn many_peers_that_each_send_a_little_push_out_no_open_block() {
    let (mut stock, bytes) = (Stock::default(), Bytes::from(vec![0; PART_BYTES]));
    let mut add = |shard, parts, payer| {
        let content = lattice_protocol::Content {
            length: (32 << 20).try_into().unwrap(),
            root: <_>::default(),
        };
        let part = |index| Part { index, path: Vec::new(), bytes: bytes.clone() };
        stock.add(
            Key { shard, content },
            ((0..parts).map(part).collect(), None),
            payer,
            Instant::now(),
        );
        stock.make_room(0, |_, item| (item.payer, false))
    };
    add(0, 128, Payer::Shard(0));
    let dropped = Vec::from_iter((1..300).flat_map(|peer| add(peer, 14, Payer::Peer(peer))));
    assert!(!dropped.is_empty() && dropped.iter().all(|key| key.shard != 0));
}
