//! A long row of large batches, from several peers at once.
//!
//! A batch is asked for by its digest, which only its child's header names. So each run of batches
//! would wait for the one before, and arrive hardly faster than the log grows. The headers alone are
//! short, and name all runs at once (`journal/headers-first.md`).

use super::{
    downloads::Downloads,
    item::{PAGE_BYTES, check_headers},
};
use crate::{Item, chain::Chain};
use lattice_ordering::Batch;
use lattice_protocol::{Digest, Header};
use tokio::time::Instant;

#[derive(Default)]
pub struct Ancestors {
    /// How many batches fill a page, once a run has done so.
    run_length: Option<usize>,
    asked_headers: Option<Item>,
    /// Each with its height, newest first.
    digests: Vec<(Digest, u64)>,
    oldest: Option<Header>,
    /// Those that lack, newest first.
    runs: Vec<Item>,
}

impl Ancestors {
    pub fn note_run(&mut self, batches: &[Batch], bytes: usize) {
        if bytes >= PAGE_BYTES && self.digests.is_empty() {
            self.run_length = Some(batches.len());
        }
    }

    /// Takes the request for all batches that lack, and gives that for the first of them.
    pub fn plan(&mut self, all: Item, chain: &Chain) -> Item {
        let (Item::Batches { newest, above }, Some(length)) = (all, self.run_length) else {
            return all;
        };
        let lacks = |&&(digest, _): &&(Digest, u64)| chain.batch(&digest).is_none();
        let run = |chunk: &[(Digest, u64)]| {
            let (&(newest, _), &(_, last)) =
                (chunk.iter().find(lacks)?, chunk.iter().rfind(lacks)?);
            Some(Item::Batches { newest, above: last.saturating_sub(1) })
        };
        if !self.digests.iter().any(|&(digest, _)| digest == newest) {
            if self.digests.is_empty() {
                self.asked_headers.get_or_insert(Item::Headers { newest, above });
            } else {
                *self = Self::default();
            }
            return all;
        }
        self.runs = self.digests.chunks(length).filter_map(run).collect();
        self.runs.first().copied().unwrap_or(all)
    }

    /// `first` is being fetched already.
    pub fn want(&mut self, first: Item, downloads: &mut Downloads, now: Instant) {
        self.asked_headers.take_if(|item| downloads.seems_gone(item, now));
        if let Some(item) = self.asked_headers {
            downloads.want(item, downloads.fastest_source(), now);
        }
        let newest = |item: &Item| match *item {
            Item::Batches { newest, .. } => Some(newest),
            _ => None,
        };
        for &run in self.runs.iter().filter(|run| newest(run) != newest(&first)) {
            let Some(peer) = downloads.room_for_batches(now) else { break };
            downloads.want(run, peer, now);
        }
    }

    /// The header at which the row ends, once the headers have come.
    pub fn oldest(&self) -> Option<&Header> {
        self.oldest.as_ref()
    }

    pub fn wants(&self, item: &Item) -> bool {
        self.asked_headers == Some(*item) || self.runs.contains(item)
    }

    /// Returns whether the bytes are the headers from `newest` down.
    pub fn add_headers(&mut self, newest: Digest, bytes: &[u8]) -> bool {
        let Some(headers) = check_headers(bytes, newest) else { return false };
        self.digests = headers.iter().map(|header| (header.digest(), header.height)).collect();
        (self.oldest, self.asked_headers) = (headers.last().copied(), None);
        true
    }
}
