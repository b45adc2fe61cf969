//! Keeps strangers' testimony that a flood would crowd out of a hold (`docs/recovery.md`, rule T4).
//!
//! Only a check tells a witness's letter from a forgery, and strangers get so many a second. So during a
//! cold start their letters wait in turn, and no hold ends before the last. None is admitted once the
//! hold's time is up, so a flood delays its end by the number of its hosts, not by its length.

use super::{
    Courier,
    letter::{Content, Letter, Sender},
    locks::MOST_UNCHECKED_DRAFTS,
    parts::Part,
};
use crate::peer::Peer;
use lattice_link::Socket;
use lattice_ordering::timers::HELD_FOR;
use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    sync::Arc,
};
use tokio::time::Instant;

/// A witness has up to nine: its locks and drafts, the start of its handovers, and a continuation.
const MOST_OF_ONE_PARTY: usize = 12;
/// About 80 MB at worst, and the checks of eight minutes. It takes 5,462 hosts to fill.
const MOST_LETTERS: usize = 1 << 16;
/// Those of known forgers take no check, but each still takes time.
const READ_IN_A_TICK: usize = 256;

type Datagram = (Arc<[u8]>, SocketAddr);

#[derive(Default)]
pub struct Queue {
    letters: VecDeque<Datagram>,
    /// The same, each party's oldest first.
    by_party: BTreeMap<Peer, VecDeque<Datagram>>,
    is_open: bool,
    /// A letter has found no room, so its sender gets a whole hold's time to send it again.
    reopened_until: Option<Instant>,
}

impl Queue {
    fn is_reopened(&self, now: Instant) -> bool {
        self.reopened_until.is_some_and(|until| now < until)
    }

    fn push(&mut self, (datagram, source): (&[u8], SocketAddr), now: Instant) {
        if self.letters.len() >= MOST_LETTERS {
            self.reopened_until = Some(now + HELD_FOR);
            return;
        }
        let letter = (Arc::from(datagram), source);
        let own = self.by_party.entry(Peer::At(source).party()).or_default();
        if own.len() < MOST_OF_ONE_PARTY && !own.contains(&letter) {
            own.push_back(letter.clone());
            self.letters.push_back(letter);
        }
    }

    fn pop(&mut self) -> Option<Datagram> {
        let letter = self.letters.pop_front()?;
        let party = Peer::At(letter.1).party();
        let own = self.by_party.get_mut(&party).expect("each letter is in both");
        own.pop_front();
        if own.is_empty() {
            self.by_party.remove(&party);
        }
        Some(letter)
    }

    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }
}

impl Courier {
    /// While the node is joining, or its hold has time left.
    pub fn admit_strangers(&mut self, is_open: bool) {
        if self.queue.is_open && !is_open && !self.queue.is_empty() {
            let letters = self.queue.letters.len();
            tracing::warn!(
                letters,
                "the hold goes on until a flood of strangers' letters is checked"
            );
        }
        self.queue.is_open = is_open;
        if !self.heeds_locks() {
            self.queue = Queue::default();
        }
    }

    /// Whether a witness may have written, and has yet to be heard.
    pub fn has_unread_testimony(&self, now: Instant) -> bool {
        !self.queue.is_empty() || self.queue.is_reopened(now)
    }

    /// Call it on every tick.
    pub fn read_waiting_testimony(&mut self, now: Instant, socket: &mut dyn Socket) {
        for _ in 0..READ_IN_A_TICK {
            if !self.has_a_check_for_strangers(now) {
                return;
            }
            let Some((datagram, source)) = self.queue.pop() else { return };
            if let Some(opened) = self.open(&datagram, source) {
                self.read(opened, now, socket);
            }
        }
    }

    /// Returns whether the letter must not be read now. Those that wait come before any other stranger's.
    pub(super) fn put_off(
        &mut self,
        (sender, letter): (Sender, &Letter),
        datagram: (&[u8], SocketAddr),
        now: Instant,
    ) -> bool {
        let must_wait = (!self.queue.is_empty() || !self.has_a_check_for_strangers(now))
            && sender.is_proven
            && self.intake.forgers.is_a_stranger(sender.peer)
            && self.intake.expected(now).is_none_or(|supplier| supplier.peer != sender.peer)
            && self.takes_a_check(letter);
        let is_open = self.queue.is_open || self.queue.is_reopened(now);
        if must_wait && is_open {
            self.queue.push(datagram, now);
        }
        must_wait && !self.queue.is_empty()
    }

    fn takes_a_check(&self, Letter { era, content, .. }: &Letter) -> bool {
        let ends_our_era = |it: &Part| matches!(it, Part::Head(it, _) if it.era() == self.era());
        match content {
            Content::Lock(lock) => self.wants_lock(*era, lock),
            Content::Parts { parts, .. } => *era > self.era() && parts.iter().any(ends_our_era),
            Content::Continued(_) => self.wants_continuation(),
            _ => false,
        }
    }

    /// Drafts are checked later, so each has a check set aside.
    fn has_a_check_for_strangers(&self, now: Instant) -> bool {
        let due = 1 + self.unchecked_drafts();
        due <= MOST_UNCHECKED_DRAFTS
            && self.all_forgers().iter().all(|it| it.has_checks_for_strangers(due, now))
    }
}
