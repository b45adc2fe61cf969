//! Which prepared code is kept. One cap holds for memory and for the disk.

use super::{Key, Prepared};
use std::collections::BTreeMap;

/// The present code, the next, and room for a producer's mistakes.
const CODES_PER_SHARD: usize = 4;

#[derive(Clone, Debug)]
pub(super) enum Item {
    /// An earlier start has left it on the disk.
    Stored,
    Loading,
    Ready(Prepared),
}

struct Entry {
    item: Item,
    bytes: u64,
    used: u64,
}

pub(super) struct Shelf {
    most_bytes: u64,
    entries: BTreeMap<Key, Entry>,
    uses: u64,
}

impl Shelf {
    pub fn new(most_bytes: u64) -> Self {
        Self { most_bytes, entries: BTreeMap::new(), uses: 0 }
    }

    pub fn has(&self, key: &Key) -> bool {
        self.entries.contains_key(key)
    }

    /// It counts as a use.
    pub fn get(&mut self, key: &Key) -> Option<&mut Item> {
        let entry = self.entries.get_mut(key)?;
        self.uses += 1;
        entry.used = self.uses;
        Some(&mut entry.item)
    }

    /// What any shard has ready of this very code.
    pub fn twin(&self, key: &Key) -> Option<Prepared> {
        self.entries.iter().find_map(|(other, entry)| match &entry.item {
            Item::Ready(prepared) if other.code == key.code => Some(prepared.clone()),
            _ => None,
        })
    }

    /// Gives what has had to go. That is always the least recently used code of a shard with too many, or
    /// of the one with the most bytes, so a shard that floods pushes out only its own.
    pub fn put(&mut self, key: Key, item: Item, bytes: u64) -> Vec<Key> {
        self.uses += 1;
        self.entries.insert(key, Entry { item, bytes, used: self.uses });
        let mut gone = Vec::new();
        while let Some(shard) = self.shard_to_trim() {
            let own = self.entries.iter().filter(|(key, _)| key.shard == shard);
            let (&oldest, _) = own.min_by_key(|(_, entry)| entry.used).expect("it has some");
            self.remove(&oldest);
            gone.push(oldest);
        }
        gone
    }

    pub fn remove(&mut self, key: &Key) {
        self.entries.remove(key);
    }

    pub fn bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.bytes).sum()
    }

    fn shard_to_trim(&self) -> Option<u16> {
        let mut shards = BTreeMap::<u16, (bool, u64, usize)>::new();
        for (key, entry) in &self.entries {
            let (has_too_many, bytes, count) = shards.entry(key.shard).or_default();
            (*bytes, *count) = (*bytes + entry.bytes, *count + 1);
            *has_too_many = *count > CODES_PER_SHARD;
        }
        let (shard, (has_too_many, ..)) = shards.into_iter().max_by_key(|&(_, held)| held)?;
        (has_too_many || self.bytes() > self.most_bytes).then_some(shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Content;

    fn key(shard: u16, code: u8) -> Key {
        Key { shard, code: Content::of(&[code]).unwrap() }
    }

    #[test]
    fn a_shard_keeps_the_four_codes_that_it_used_last() {
        let mut shelf = Shelf::new(1000);
        shelf.put(key(1, 0), Item::Stored, 500);
        (0..4).for_each(|code| assert_eq!(shelf.put(key(0, code), Item::Stored, 1), []));
        assert!(shelf.get(&key(0, 0)).is_some());
        assert_eq!(shelf.put(key(0, 4), Item::Stored, 1), [key(0, 1)]);
    }

    #[test]
    fn over_the_cap_only_the_largest_shards_lose_code() {
        let mut shelf = Shelf::new(1600);
        (0..10).for_each(|shard| _ = shelf.put(key(shard, 0), Item::Stored, 20));
        for (shard, code) in (0..20).flat_map(|code| (10..40).map(move |shard| (shard, code))) {
            let gone = shelf.put(key(shard, code), Item::Stored, 100);
            assert!(gone.iter().all(|key| key.shard >= 10) && shelf.bytes() <= 1600);
        }
    }
}
