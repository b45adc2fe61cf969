//! All that a validator must remember in order never to help finalize two rival batches.
//!
//! A finalization of view `v` means that a quorum is locked at `v` or above. Any later notarization
//! has an honest voter among them, so its parent is that batch or of a later view, and by induction
//! it descends from `v`. Leaders, timeouts and nullify votes play no part in this.

use crate::{CertifiedBallot, Proposal};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SigningRecord {
    /// No notarize vote was for a later view.
    pub voted: u64,
    /// Certifies the batch of the last finalize vote, or a later one. It also proves to this node
    /// and its peers how far the log had come, whatever became of their data folders.
    pub lock: Option<CertifiedBallot>,
}

impl SigningRecord {
    pub fn locked_view(&self) -> u64 {
        self.lock.as_ref().map_or(0, |lock| lock.ballot.view)
    }

    pub(crate) fn may_notarize(&self, proposal: &Proposal) -> bool {
        let (ballot, batch_of) =
            (proposal.ballot(), |certified: &CertifiedBallot| certified.ballot.header);
        // Voters that lost their records can have notarized two batches in the view of the lock.
        let is_on_lock = proposal.parent.as_ref().map(batch_of) == self.lock.as_ref().map(batch_of);
        let keeps_lock = ballot.parent_view > self.locked_view()
            || (ballot.parent_view == self.locked_view() && is_on_lock);
        ballot.view > self.voted && keeps_lock
    }

    /// A notarize vote in a later view may have been for a batch that passes this one over.
    pub(crate) fn may_finalize(&self, view: u64) -> bool {
        view >= self.voted && view > self.locked_view()
    }

    /// Takes on further limits, which is always safe.
    pub fn raise(&mut self, voted: u64, lock: Option<&CertifiedBallot>) {
        self.voted = self.voted.max(voted);
        if let Some(lock) = lock.filter(|lock| lock.ballot.view > self.locked_view()) {
            self.lock = Some(lock.clone());
        }
    }
}
