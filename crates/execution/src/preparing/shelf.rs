//! Which prepared code is kept. Each is kept once, whoever names it, and one cap holds for memory and for the disk.

use super::{Key, LARGEST_PART, Need, Prepared};
use lattice_protocol::Content;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

/// The present code, the next, and room for a producer's mistakes.
const CODES_PER_SHARD: usize = 4;
/// So many for each of the most shards, and as many again that open blocks name.
const MOST_CODES: usize = 8192;

/// A lane by its index, or `None` for the log's open blocks.
pub(crate) type Asker = Option<usize>;

#[derive(Clone, Debug)]
pub(super) enum Item {
    /// Only on the disk.
    Stored,
    Loading,
    /// It keeps a file open.
    Ready(Prepared),
}

struct Entry {
    item: Item,
    bytes: u64,
    is_on_disk: bool,
    /// 0 for what an earlier start has left, until a shard names it.
    used: u64,
}

impl Entry {
    fn is_open(&self) -> bool {
        !matches!(self.item, Item::Stored)
    }
}

pub(super) struct Shelf {
    most_bytes: u64,
    most_open: usize,
    entries: BTreeMap<Content, Entry>,
    /// The codes that each shard has used last, the latest first.
    latest: BTreeMap<u16, Vec<Content>>,
    claims: BTreeMap<Asker, BTreeMap<Content, Need>>,
    uses: u64,
}

impl Shelf {
    pub fn new(most_bytes: u64, most_open: usize, stored: Vec<(Content, u64)>) -> Self {
        let entry =
            |(code, bytes)| (code, Entry { item: Item::Stored, bytes, is_on_disk: true, used: 0 });
        let (entries, (latest, claims)) = (stored.into_iter().map(entry).collect(), <_>::default());
        Self { most_bytes, most_open, entries, latest, claims, uses: 0 }
    }

    pub fn get(&self, code: &Content) -> Option<&Item> {
        self.entries.get(code).map(|entry| &entry.item)
    }

    /// These take the place of all that the asker has claimed before.
    pub fn claim(&mut self, asker: Asker, wants: impl Iterator<Item = (Key, Need)>) {
        let mut claims = BTreeMap::new();
        for (key, need) in wants {
            claims.entry(key.code).and_modify(|old| *old = need.min(*old)).or_insert(need);
            self.note_use(key);
        }
        self.claims.insert(asker, claims);
    }

    fn note_use(&mut self, Key { shard, code }: Key) {
        let Some(entry) = self.entries.get_mut(&code) else { return };
        self.uses += 1;
        entry.used = self.uses;
        let latest = self.latest.entry(shard).or_default();
        latest.retain(|&other| other != code);
        latest.insert(0, code);
        latest.truncate(CODES_PER_SHARD);
    }

    fn need_of(&self, code: &Content) -> Option<Need> {
        self.claims.values().filter_map(|claims| claims.get(code).copied()).min()
    }

    /// Those that may not give way to this need. Only foresight gives way to a duty.
    fn held_against(&self, need: Need) -> impl Iterator<Item = &Entry> {
        let all = self.claims.values().flatten();
        let codes = all.filter(|&(_, &claim)| claim <= need.max(Need::Duty)).map(|(code, _)| code);
        BTreeSet::from_iter(codes).into_iter().filter_map(|code| self.entries.get(code))
    }

    /// How many more codes can be open for this need.
    pub fn files_for(&self, need: Need) -> usize {
        self.most_open.saturating_sub(self.held_against(need).filter(|it| it.is_open()).count())
    }

    /// How many new codes of the largest size it has room for.
    pub fn room_for(&self, need: Need) -> usize {
        let held: u64 = self.held_against(need).map(|entry| entry.bytes).sum();
        let largest = (self.most_bytes / LARGEST_PART).max(1);
        self.files_for(need).min((self.most_bytes.saturating_sub(held) / largest) as usize)
    }

    pub fn put(&mut self, key: Key, prepared: Prepared) {
        let bytes = prepared.as_ref().map_or(0, |it| it.len() as u64);
        let entry = Entry { item: Item::Ready(prepared), bytes, is_on_disk: false, used: 0 };
        self.entries.entry(key.code).or_insert(entry);
        self.note_use(key);
    }

    pub fn set(&mut self, code: &Content, item: Item) {
        self.entries.get_mut(code).into_iter().for_each(|entry| entry.item = item.clone());
    }

    /// Says whether the file is still wanted.
    pub fn note_written(&mut self, code: &Content) -> bool {
        self.entries.get_mut(code).map(|entry| entry.is_on_disk = true).is_some()
    }

    pub fn remove(&mut self, code: &Content) {
        self.entries.remove(code);
    }

    pub fn bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.bytes).sum()
    }

    /// Keeps to the caps, and gives the codes that have had to go. A shard's present code goes after all
    /// older ones, and the largest first, so large shards push out none of a small one. What a lane waits for never goes.
    pub fn trim(&mut self) -> Vec<Content> {
        let present = BTreeSet::from_iter(self.latest.values().map(|codes| codes[0]));
        let recent = BTreeSet::from_iter(self.latest.values().flatten().copied());
        let worth = |(&code, entry): (&Content, &Entry)| {
            let as_present = present.contains(&code).then_some(Reverse(entry.bytes));
            (self.need_of(&code).map(Reverse), as_present, entry.used, code)
        };
        let mut order = Vec::from_iter(self.entries.iter().map(worth));
        order.retain(|(need, ..)| need.is_none_or(|Reverse(need)| need == Need::Foresight));
        order.sort_unstable();
        let (mut bytes, mut gone) = (self.bytes(), Vec::new());
        let mut open = self.entries.values().filter(|it| it.is_open()).count();
        for (need, _, used, code) in order {
            let is_full = bytes > self.most_bytes || self.entries.len() > MOST_CODES;
            let is_forgotten = need.is_none() && used > 0 && !recent.contains(&code);
            let entry = self.entries.get_mut(&code).expect("it was listed");
            let must_close = entry.is_open() && open > self.most_open;
            if is_full || is_forgotten || (must_close && !entry.is_on_disk) {
                (bytes, open) = (bytes - entry.bytes, open - usize::from(entry.is_open()));
                self.entries.remove(&code);
                gone.push(code);
            } else if must_close {
                (entry.item, open) = (Item::Stored, open - 1);
            }
        }
        gone
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sealed;

    fn code(number: u8) -> Content {
        Content::of(&[number]).unwrap()
    }

    fn key(shard: u16, number: u8) -> Key {
        Key { shard, code: code(number) }
    }

    fn put(shelf: &mut Shelf, key: Key, bytes: usize) -> Vec<Content> {
        shelf.put(key, Some(Sealed::copy_of(&vec![0; bytes]).unwrap()));
        shelf.note_written(&key.code);
        shelf.trim()
    }

    #[test]
    fn a_shard_keeps_the_four_codes_that_it_used_last() {
        let mut shelf = Shelf::new(1000, 99, Vec::new());
        put(&mut shelf, key(1, 9), 500);
        (0..4).for_each(|number| assert_eq!(put(&mut shelf, key(0, number), 1), []));
        shelf.note_use(key(0, 0));
        assert_eq!(put(&mut shelf, key(0, 4), 1), [code(1)]);
    }

    #[test]
    fn over_the_cap_old_code_goes_before_any_shards_present_code() {
        let mut shelf = Shelf::new(1600, 99, Vec::new());
        (0..10).for_each(|shard| _ = put(&mut shelf, key(shard.into(), shard), 20));
        for number in 10..250 {
            put(&mut shelf, key(10 + u16::from(number) % 12, number), 100);
            assert!((0..10).all(|it| shelf.get(&code(it)).is_some()) && shelf.bytes() <= 1600);
        }
    }

    #[test]
    fn over_the_cap_only_the_largest_shards_lose_code() {
        let mut shelf = Shelf::new(1600, 99, Vec::new());
        (0..10).for_each(|shard| _ = put(&mut shelf, key(shard.into(), shard), 20));
        for number in 10..250 {
            put(&mut shelf, key(10 + u16::from(number) % 30, number), 100);
            assert!((0..10).all(|it| shelf.get(&code(it)).is_some()) && shelf.bytes() <= 1600);
        }
    }

    #[test]
    fn code_that_many_shards_name_counts_once() {
        let mut shelf = Shelf::new(1600, 99, Vec::new());
        put(&mut shelf, key(0, 0), 100);
        shelf.claim(None, (0..1024).map(|shard| (key(shard, 0), Need::Duty)));
        assert_eq!((shelf.trim(), shelf.bytes(), shelf.room_for(Need::Duty)), (vec![], 100, 15));
    }

    #[test]
    fn what_open_blocks_name_gives_way_only_to_a_duty_and_that_to_nothing() {
        let mut shelf = Shelf::new(1600, 99, Vec::new());
        shelf.claim(None, (0..16).map(|number| (key(0, number), Need::Foresight)));
        shelf.claim(Some(0), (1..17).map(|number| (key(0, number), Need::Duty)));
        (0..16).for_each(|number| assert_eq!(put(&mut shelf, key(0, number), 100), []));
        assert_eq!([Need::Foresight, Need::Duty].map(|need| shelf.room_for(need)), [0, 1]);
        assert_eq!(put(&mut shelf, key(0, 16), 100), [code(0)]);
        assert_eq!(shelf.room_for(Need::Dispute), 0);
    }

    #[test]
    fn beyond_the_cap_on_files_code_stays_only_on_the_disk() {
        let mut shelf = Shelf::new(1600, 3, Vec::new());
        (0..9).for_each(|it| assert_eq!(put(&mut shelf, key(it.into(), it), 1), []));
        let is_ready = |&number: &u8| matches!(shelf.get(&code(number)), Some(Item::Ready(_)));
        assert_eq!(Vec::from_iter((0..9).filter(is_ready)), [6, 7, 8]);
    }
}
