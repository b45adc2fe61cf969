//! A witness for nodes whose disks have gone back to before an upgrade, old program and all.
//!
//! They can read nothing that this release seals. But release 0.5.0 has the same calls and locks, calls
//! every silent seat in its hold, and stops once it is shown a vote that it has forgotten.

use super::{
    Courier,
    letter::{Call, Content, Letter, Post, Sender},
};
use crate::node::finalization_of;
use lattice_link::Socket;
use std::net::SocketAddr;
use tokio::time::Instant;

/// Of release 0.5.0. Earlier ones had no hold in which to hear a witness.
const RELEASED_MESSAGES: u16 = 4;

impl Courier {
    /// Takes any bytes. While its own log goes on, such a caller is only late with its upgrade.
    pub(super) fn answer_released_call(
        &mut self,
        (datagram, source): (&[u8], SocketAddr),
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        let opened = self.shows_a_lock().then(|| self.released_post().open(datagram, source));
        let Some((
            caller,
            Letter { era, content: Content::Call(Call { is_passed_on: false, .. }), .. },
        )) = opened.flatten()
        else {
            return;
        };
        if !caller.is_proven {
            // A later era makes it call again, with our token.
            self.send_released(caller, u64::MAX, Content::Call(Call::default()), socket);
        } else if self.budget.allows(caller.peer, now) {
            self.budget.spend(caller.peer, 1);
            self.send_released_locks(caller, era, socket);
        }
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
