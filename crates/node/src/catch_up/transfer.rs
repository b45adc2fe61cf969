//! One item coming from one peer. Pieces of different peers are never mixed, so that a liar spoils
//! only its own transfer.

use super::item::PIECE_BYTES;
use crate::{Piece, peer::Peer};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

pub struct Transfer {
    pub id: u32,
    pub peer: Peer,
    /// When the first piece came.
    pub started: Option<Instant>,
    /// When the last one did, or else when the transfer was opened.
    pub heard: Instant,
    /// A guess until it has started.
    count: u16,
    pieces: BTreeMap<u16, Bytes>,
    /// Oldest first. Those that have come are dropped when they reach the front.
    asked: VecDeque<(u16, Instant)>,
    unasked: u16,
}

impl Transfer {
    pub fn new(id: u32, peer: Peer, guessed_count: u16, now: Instant) -> Self {
        let (pieces, asked) = <_>::default();
        Self {
            id,
            peer,
            started: None,
            heard: now,
            count: guessed_count,
            pieces,
            asked,
            unasked: 0,
        }
    }

    pub fn has_unasked(&self) -> bool {
        self.unasked < self.count
    }

    /// Up to `most` pieces to ask for: lost ones, and then new ones.
    pub fn take_due(&mut self, most: usize, patience: Duration, now: Instant) -> Vec<u16> {
        let mut due = Vec::new();
        while let Some(&(index, at)) = self.asked.front().filter(|_| due.len() < most) {
            if index < self.count && !self.pieces.contains_key(&index) {
                if now - at < patience {
                    break;
                }
                due.push(index);
            }
            self.asked.pop_front();
        }
        while due.len() < most && self.has_unasked() {
            due.push(self.unasked);
            self.unasked += 1;
        }
        self.asked.extend(due.iter().map(|&index| (index, now)));
        due
    }

    /// Returns whether the piece is new, and fits.
    pub fn add(&mut self, Piece { index, count, bytes }: Piece, now: Instant) -> bool {
        let is_new = index < count.min(self.unasked)
            && bytes.len() <= PIECE_BYTES
            && (self.started.is_none() || count == self.count)
            && !self.pieces.contains_key(&index);
        if is_new {
            self.started.get_or_insert(now);
            (self.count, self.heard) = (count, now);
            self.pieces.insert(index, bytes);
        }
        is_new
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.len() == usize::from(self.count)
    }

    pub fn into_bytes(self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.pieces.len() * PIECE_BYTES);
        self.pieces.into_values().for_each(|piece| bytes.extend_from_slice(&piece));
        bytes.into()
    }

    /// At its pace so far, if it has started.
    pub fn time_left(&self, now: Instant) -> Option<Duration> {
        let held = self.pieces.len() as u32;
        Some((now - self.started?) * (u32::from(self.count) - held) / held)
    }
}
