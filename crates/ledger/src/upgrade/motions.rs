//! The motions that this protocol takes over. Those before 6 kept some that had outlived their premises.
//!
//! From 0.5.0 or earlier, an open motion is dropped if the old ledger cannot show that it is still
//! current. That covers new rules from before 0.5.0, and a seat that has changed hands since or is
//! about to. After any handover it also covers a validator's keys or address, and the producer of a
//! shard whose key has changed. Motions that change a shard, or give away or vacate a seat, all go
//! if the shard or seat of any of them has changed since it was logged.

use crate::{Ledger, OpenMotion, governance::OPEN_FOR_US, premises::Altered};
use lattice_protocol::{Change, Handover};
use std::sync::Arc;

impl Ledger {
    /// Whether it changed a shard or a seat that an older open motion is about. A ledger from
    /// before protocol 6 does not show which came first, so the first batch after it must say so.
    pub fn has_motion_outdated_by(&self, handover: &Handover) -> bool {
        let altered = Altered::by(&handover.changes);
        self.open_motions()
            .filter(|open| open.expires_us <= handover.header.time_us + OPEN_FOR_US)
            .any(|open| doubtful_changes(open).any(|change| altered.upsets(change)))
    }

    pub fn drop_doubtful_motions(&mut self) {
        let open = &mut Arc::make_mut(&mut self.governance).open;
        open.retain(|_, open| doubtful_changes(open).next().is_none());
    }
}

fn doubtful_changes(open: &OpenMotion) -> impl Iterator<Item = &Change> {
    let is_doubtful = |it: &&Change| it.shard().is_some() || it.unseats().is_some();
    open.motion.changes.iter().filter(is_doubtful)
}
