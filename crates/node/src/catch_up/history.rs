//! The pages of verdicts that lead to an anchor. Several are fetched at once, and handed on in order.

use super::{
    downloads::Downloads,
    item::{MAX_PAGE_VERDICTS, Page, check_page},
};
use crate::Item;
use lattice_protocol::{Digest, Header};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// Bounds the memory of pages that wait for an earlier one.
const MAX_PAGES: usize = 64;
const LEAST_VERDICT_BYTES: usize = 64;

#[derive(Default)]
pub struct History {
    /// With the root of its anchor, which a page outlives.
    wanted: BTreeMap<Item, Digest>,
    arrived: BTreeMap<u64, Page>,
    /// Ranges that are still to be asked for.
    unwanted: BTreeMap<u64, u64>,
    /// Every verdict before this is held, or in one of the above.
    planned: u64,
    /// The mean of the last page.
    verdict_bytes: usize,
}

impl History {
    pub fn wants(&self, item: &Item) -> bool {
        self.wanted.contains_key(item)
    }

    pub fn plan(&mut self, anchor: &Header, held: u64, downloads: &mut Downloads, now: Instant) {
        let size = anchor.verdict_count;
        self.planned = self.planned.max(held);
        if self.planned < size {
            self.unwanted.insert(self.planned, size);
            self.planned = size;
        }
        let Some((&from, &end)) = self.unwanted.first_key_value() else { return };
        let has_memory = from == held || self.wanted.len() + self.arrived.len() < MAX_PAGES;
        if has_memory && let Some(peer) = downloads.room(now) {
            let fitting = downloads.page_bytes(now) / self.verdict_bytes.max(LEAST_VERDICT_BYTES);
            let to = end.min(from + (fitting as u64).clamp(1, MAX_PAGE_VERDICTS));
            self.unwanted.remove(&from);
            self.unwanted.extend((to < end).then_some((to, end)));
            let item = Item::Verdicts { from, to, size };
            self.wanted.insert(item, anchor.verdict_root);
            downloads.want(item, peer, now);
        }
    }

    /// Returns whether the bytes are the item's.
    pub fn add(&mut self, item: Item, bytes: &[u8]) -> bool {
        let (Item::Verdicts { from, to, size }, Some(&root)) = (item, self.wanted.get(&item))
        else {
            return false;
        };
        let Some(page) = check_page(bytes, from, to, size, root) else { return false };
        let count = page.verdicts.len() as u64;
        self.verdict_bytes = bytes.len() / page.verdicts.len();
        self.wanted.remove(&item);
        self.arrived.insert(from, page);
        self.unwanted.extend((from + count < to).then_some((from + count, to)));
        true
    }

    /// The page that comes after `held` verdicts, or overlaps them.
    pub fn next_page(&mut self, held: u64) -> Option<Page> {
        self.arrived.first_entry().filter(|first| *first.key() <= held).map(|first| first.remove())
    }
}
