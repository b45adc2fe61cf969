//! Answers peers' requests for pieces.

use super::item::{MAX_ASKED_PIECES, MAX_SNAPSHOT_BYTES, PAGE_BYTES, PIECE_BYTES};
use crate::{Fetch, Fetched, Item, Piece, budget::Budget, peer::Peer, timers::UPLOAD_KEPT_FOR};
use bytes::Bytes;
use std::collections::VecDeque;
use tokio::time::Instant;

const KEPT_SNAPSHOT_BYTES: usize = 2 * MAX_SNAPSHOT_BYTES;
const KEPT_OTHER_BYTES: usize = 8 << 20;
const KEPT_ITEMS: usize = 256;

pub struct Uploads {
    /// The last used comes first.
    kept: VecDeque<(Item, Bytes, Instant)>,
    sending: Budget,
    encoding: Budget,
}

impl Uploads {
    pub fn new(now: Instant) -> Self {
        Self { kept: VecDeque::new(), sending: Budget::new(now), encoding: Budget::new(now) }
    }

    /// A peer that is past its budget gets nothing, and asks again.
    pub fn answer(
        &mut self,
        from: Peer,
        Fetch { item, transfer, stamp, pieces }: Fetch,
        encode: impl FnOnce(&Item) -> Option<Bytes>,
        now: Instant,
    ) -> Vec<Fetched> {
        if !self.sending.allows(from, now) {
            return Vec::new();
        }
        let bytes = match self.kept.iter().position(|(kept, ..)| *kept == item) {
            Some(position) => self.kept.remove(position).map(|(_, bytes, _)| bytes),
            None if !self.encoding.allows(from, now) => return Vec::new(),
            None => encode(&item).inspect(|bytes| {
                if !matches!(item, Item::Snapshot { .. }) {
                    self.encoding.spend(from, bytes.len().div_ceil(PIECE_BYTES));
                }
            }),
        };
        let answer = |piece| Fetched { transfer, stamp, piece };
        let Some(bytes) = bytes else {
            self.sending.spend(from, 1);
            // It takes a search to know that there is none.
            if matches!(item, Item::Remnant { .. }) {
                self.encoding.spend(from, PAGE_BYTES / PIECE_BYTES);
            }
            return vec![answer(None)];
        };
        let count = bytes.len().div_ceil(PIECE_BYTES) as u16;
        let piece = |&index: &u16| {
            let bytes = bytes.slice_ref(bytes.chunks(PIECE_BYTES).nth(index.into())?);
            Some(answer(Some(Piece { index, count, bytes })))
        };
        let answers: Vec<_> = pieces.iter().take(MAX_ASKED_PIECES).filter_map(piece).collect();
        self.sending.spend(from, answers.len().max(1));
        self.kept.push_front((item, bytes, now));
        self.prune(now);
        answers
    }

    pub fn prune(&mut self, now: Instant) {
        let (mut snapshot_bytes, mut other_bytes) = (0, 0);
        self.kept.truncate(KEPT_ITEMS);
        self.kept.retain(|(item, bytes, used)| {
            let (total, most) = match item {
                Item::Snapshot { .. } => (&mut snapshot_bytes, KEPT_SNAPSHOT_BYTES),
                _ => (&mut other_bytes, KEPT_OTHER_BYTES),
            };
            *total += bytes.len();
            *total <= most && now - *used < UPLOAD_KEPT_FOR
        });
    }
}
