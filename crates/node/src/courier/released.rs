//! A witness for nodes whose disks have gone back to before an upgrade, old program and all.
//!
//! They can read nothing that this release seals. But release 0.5.0 has the same calls and locks, calls
//! every silent seat in its hold, and stops once it is shown a vote that it has forgotten.

use super::{
    Courier,
    letter::{Call, Content, Letter, Post},
};
use crate::node::finalization_of;
use lattice_link::Socket;
use lattice_ordering::CertifiedBallot;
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
        let answer = if !caller.is_proven {
            // A later era makes it call again, with our token.
            Some((u64::MAX, Content::Call(Call::default())))
        } else if self.budget.allows(caller.peer, now) {
            self.budget.spend(caller.peer, 1);
            self.newest_of_era(era).map(|it| (era, Content::Lock(Box::new(it.into()))))
        } else {
            None
        };
        if let Some((era, content)) = answer {
            let post = self.released_post();
            post.deliver(caller.peer, &post.write(caller, era, content), socket);
        }
    }

    fn newest_of_era(&self, era: u64) -> Option<CertifiedBallot> {
        match era < self.era() {
            true => Some(finalization_of(&self.succession().handovers(era..era + 1).next()?.ok()?)),
            false => self.shown_of_era(era).cloned(),
        }
    }

    pub(super) fn released_post(&self) -> Post<'_> {
        Post { version: RELEASED_MESSAGES, ..self.post() }
    }
}
