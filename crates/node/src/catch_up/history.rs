//! The pages of verdicts that fill a hole in the archive. Several are fetched at once, and handed on
//! in order.

use super::{
    downloads::Downloads,
    item::{MAX_PAGE_VERDICTS, check_page},
};
use crate::Item;
use lattice_protocol::Digest;
use lattice_store::{Lack, Page};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

/// Bounds the memory of pages that wait for an earlier one, or for the disk.
const MAX_PAGES: usize = 32;
const LEAST_VERDICT_BYTES: usize = 64;

#[derive(Default)]
pub struct History {
    /// The size and root of the tree that ends with the hole.
    tree: (u64, Digest),
    /// The first verdict that has not been handed on.
    next: u64,
    wanted: BTreeSet<Item>,
    arrived: BTreeMap<u64, Page>,
    /// Ranges that are still to be asked for.
    unwanted: BTreeMap<u64, u64>,
    /// The mean of the last page.
    verdict_bytes: usize,
}

impl History {
    pub fn wants(&self, item: &Item) -> bool {
        self.wanted.contains(item)
    }

    pub fn aim_at(&mut self, hole: Option<Lack>) {
        let Some(Lack { sequences, tree_size, root }) = hole else {
            return *self = Self::default();
        };
        let (tree, next) = ((tree_size, root), sequences.start);
        if (tree, next) != (self.tree, self.next) {
            *self =
                Self { tree, next, unwanted: [(next, sequences.end)].into(), ..Self::default() };
        }
    }

    pub fn plan(&mut self, downloads: &mut Downloads, now: Instant) {
        let Some((&from, &end)) = self.unwanted.first_key_value() else { return };
        let has_memory = from == self.next || self.wanted.len() + self.arrived.len() < MAX_PAGES;
        if has_memory && let Some(peer) = downloads.room(now) {
            let fitting = downloads.page_bytes(now) / self.verdict_bytes.max(LEAST_VERDICT_BYTES);
            let to = end.min(from + (fitting as u64).clamp(1, MAX_PAGE_VERDICTS));
            self.unwanted.remove(&from);
            self.unwanted.extend((to < end).then_some((to, end)));
            let item = Item::Verdicts { from, to, size: self.tree.0 };
            self.wanted.insert(item);
            downloads.want(item, peer, now);
        }
    }

    /// Returns whether the bytes are the item's.
    pub fn add(&mut self, item: Item, bytes: &[u8]) -> bool {
        let (Item::Verdicts { from, to, size }, true) = (item, self.wants(&item)) else {
            return false;
        };
        let Some(page) = check_page(bytes, from, to, size, self.tree.1) else { return false };
        let count = page.verdicts.len() as u64;
        self.verdict_bytes = bytes.len() / page.verdicts.len();
        self.wanted.remove(&item);
        self.arrived.insert(from, page);
        self.unwanted.extend((from + count < to).then_some((from + count, to)));
        true
    }

    /// Whether one more write would end the hole.
    pub fn has_all_arrived(&self) -> bool {
        self.wanted.is_empty() && self.unwanted.is_empty()
    }

    /// Those that have arrived, from the start of the hole on.
    pub fn take_pages(&mut self) -> Vec<Page> {
        let next = || {
            let page = self.arrived.remove(&self.next)?;
            self.next += page.verdicts.len() as u64;
            Some(page)
        };
        std::iter::from_fn(next).collect()
    }
}
