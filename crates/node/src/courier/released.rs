//! Testimony between this release and 0.5.0, in both directions (`docs/recovery.md`, rule T7).
//!
//! A snapshot from before an upgrade brings back the old program, and a witness may not have upgraded
//! yet. Neither side can read what the other seals. But release 0.5.0 has the same calls, handovers and
//! locks, so this one speaks under the old seal too.
//!
//! - **T7** A snapshot may bring back release 0.5.0, or a witness may still run it. So a node whose
//!   log stands still also calls in that release's form. It shows the newest certificate of the
//!   other's era, and takes its lock and handovers.

use super::{
    Courier,
    intake::Supplier,
    letter::{Call, Content, Letter, Post, Sender},
};
use crate::node::finalization_of;
use lattice_link::Socket;
use std::net::SocketAddr;
use tokio::time::Instant;

/// Of release 0.5.0. Earlier ones had no hold in which to hear a witness.
const RELEASED_MESSAGES: u16 = 4;
/// A call from here makes a node call back, with the caller's token.
pub const NO_ERA: u64 = u64::MAX;

impl Courier {
    /// Takes any bytes. While its own log goes on, such a caller is only late with its upgrade.
    pub(super) fn open_released(
        &self,
        datagram: &[u8],
        source: SocketAddr,
    ) -> Option<(Sender, Letter)> {
        let is_of_use = self.shows_a_lock() || self.heeds_locks();
        let opened = is_of_use.then(|| self.released_post().open(datagram, source)).flatten();
        // Only this release calls from there, and would take an answer for the old one's.
        opened.filter(|(_, letter)| letter.era != NO_ERA)
    }

    pub(super) fn read_released(
        &mut self,
        (sender, Letter { era, content, .. }): (Sender, Letter),
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        let is_ahead = era > self.era() && self.heeds_locks();
        match content {
            Content::Call(Call { is_passed_on: true, .. }) => {}
            Content::Call(_) if is_ahead => self.ask_for_released_parts(sender, 0, socket),
            Content::Call(_) if !sender.is_proven => self.offer_released_locks(sender, socket),
            Content::Call(_) if self.budget.allows(sender.peer, now) => {
                self.budget.spend(sender.peer, 1);
                self.send_released_locks(sender, era, socket);
            }
            Content::Parts { parts, ends_burst } if sender.is_proven && is_ahead => {
                let is_news = self.intake.take(Supplier { sender, era }, parts, now);
                if let Some(doublings) = ends_burst {
                    if is_news {
                        self.ask_for_released_parts(sender, doublings.saturating_add(1), socket);
                    }
                    self.intake.check(now);
                }
            }
            Content::Lock(lock) if sender.is_proven => {
                self.take_lock((sender, era), *lock, now, socket)
            }
            Content::Lock(lock) if self.wants_lock(era, &lock) => {
                self.send_released(sender, self.era(), Content::LockWanted, socket);
            }
            _ => {}
        }
    }

    /// A node of the old release calls back at the source, so it need not know this one's address.
    pub(super) fn offer_released_locks(&self, to: Sender, socket: &mut dyn Socket) {
        if self.shows_a_lock() {
            self.send_released(to, NO_ERA, Content::Call(Call::default()), socket);
        }
    }

    fn ask_for_released_parts(&self, to: Sender, doublings: u8, socket: &mut dyn Socket) {
        let (era, next_part) = self.intake.wanted_of(to.peer);
        self.send_released(
            to,
            era,
            Content::Call(Call { next_part, doublings, is_passed_on: false }),
            socket,
        );
    }

    /// To a node in `era`. One that it cannot check comes last, since it then ignores the sender.
    pub(super) fn send_released_locks(&self, to: Sender, era: u64, socket: &mut dyn Socket) {
        let locks = if era < self.era() {
            let ending = self.succession().handovers(era..era + 1).flatten().next();
            [ending.map(|it| finalization_of(&it).into()), None]
        } else {
            [self.shown_of_era(era).cloned().map(Into::into), self.own_lock_after(era).cloned()]
        };
        for lock in locks.into_iter().flatten() {
            self.send_released(to, era, Content::Lock(Box::new(lock)), socket);
        }
    }

    fn send_released(&self, to: Sender, era: u64, content: Content, socket: &mut dyn Socket) {
        let post = self.released_post();
        post.deliver(to.peer, &post.write(to, era, content), socket);
    }

    pub(super) fn released_post(&self) -> Post<'_> {
        Post { version: RELEASED_MESSAGES, ..self.post() }
    }
}
