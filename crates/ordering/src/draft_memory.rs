//! What the signing record keeps of drafts (`docs/recovery.md`, rules T1 and T2).
//!
//! It is a memory and no limit: no voting rule reads it. Others may make a draft final while this node
//! is down, and then go back to earlier disks. Only a draft that they have signed and forgotten shows
//! that. Their new drafts reuse its views, so each must know its votes by more than their views.

use crate::{Ballot, CertifiedBallot};
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};

/// Several holds' worth. With the certificates of the largest network they fill the record's block.
const MOST_VOTES: usize = 512;
pub(crate) const MOST_STALLED_DRAFTS: usize = 3;

/// A full list takes one strange vote in 30,000 for its own.
type Fingerprint = [u8; 3];

fn fingerprint(vote: &Ballot) -> Fingerprint {
    *Digest::of(&[&vote.message(&Digest::default())]).0.first_chunk().expect("32 bytes")
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftMemory {
    /// The first that were cast. A lost history has the views that follow the disk's.
    votes: Vec<Fingerprint>,
    /// The lowest view of those that found no room.
    unlisted_from: Option<u64>,
    last_view: u64,
    /// The draft that the last vote built on.
    newest: Option<CertifiedBallot>,
    /// The latest after which the log stood still, or this node stopped. Any may end a lost history.
    stalled: Vec<CertifiedBallot>,
    /// The view of a lock that release 0.5.0 left, if the folder has lost its batch, and so any hold's notes.
    pub(crate) bare_released_lock: u64,
}

impl DraftMemory {
    pub fn certificates(&self) -> impl Iterator<Item = &CertifiedBallot> {
        self.stalled.iter().chain(&self.newest)
    }

    pub(crate) fn stalled(&self) -> &[CertifiedBallot] {
        &self.stalled
    }

    pub(crate) fn last_view(&self) -> u64 {
        self.last_view
    }

    pub(crate) fn may_have_cast(&self, vote: &Ballot) -> bool {
        self.unlisted_from.is_some_and(|first| (first..=self.last_view).contains(&vote.view))
            || self.votes.contains(&fingerprint(vote))
    }

    pub(crate) fn note_vote(&mut self, vote: &Ballot, parent: Option<&CertifiedBallot>) {
        if self.votes.len() < MOST_VOTES {
            self.votes.push(fingerprint(vote));
        } else {
            self.unlisted_from = self.unlisted_from.into_iter().chain([vote.view]).min();
        }
        self.last_view = self.last_view.max(vote.view);
        self.newest = parent.cloned().or(self.newest.take());
    }

    pub(crate) fn note_stall(&mut self, after: Option<&CertifiedBallot>) {
        for draft in self.newest.take().iter().chain(after) {
            if !self.stalled.contains(draft) {
                self.stalled.push(draft.clone());
            }
        }
        self.stalled.drain(..self.stalled.len().saturating_sub(MOST_STALLED_DRAFTS));
    }

    /// The lock proves more than any draft before it.
    pub(crate) fn forget_until(&mut self, locked_view: u64) {
        if self.last_view <= locked_view {
            (self.votes, self.unlisted_from, self.last_view) = <_>::default();
        }
        self.newest.take_if(|draft| draft.ballot.view <= locked_view);
        self.stalled.retain(|draft| draft.ballot.view > locked_view);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        SigningRecord,
        fixtures::{certify, committee},
    };
    use lattice_protocol::{MAX_VALIDATORS, VoteKind};

    fn vote(view: u64, batch: u8) -> Ballot {
        let (kind, header) = (VoteKind::Draft, Digest::of(&[&[batch]]));
        Ballot { protocol: u16::MAX, kind, view, parent_view: view - 1, header }
    }

    #[test]
    fn no_vote_is_ever_denied_and_the_first_are_told_from_their_rivals() {
        let mut memory = DraftMemory::default();
        (10..1000).for_each(|view| memory.note_vote(&vote(view, 0), None));
        assert!((10..1000).all(|view| memory.may_have_cast(&vote(view, 0))));
        assert!(!(1..522).chain(1000..1010).any(|view| memory.may_have_cast(&vote(view, 1))));
        memory.forget_until(999);
        assert_eq!(memory, DraftMemory::default());
    }

    #[test]
    fn the_fullest_record_of_the_largest_network_fits_the_4000_bytes_that_the_store_has_for_it() {
        let mut certificate = certify(&committee(4), 3, vote(1, 0)).certificate;
        certificate.signers = (0..MAX_VALIDATORS).collect();
        let certified =
            |view| CertifiedBallot { ballot: vote(view, 0), certificate: certificate.clone() };
        let mut drafts = DraftMemory::default();
        for view in u64::MAX - 1000..u64::MAX {
            drafts.note_stall(None);
            drafts.note_vote(&vote(view, 0), Some(&certified(view - 1)));
        }
        assert_eq!(drafts.certificates().count(), MOST_STALLED_DRAFTS + 1);
        let record =
            SigningRecord { voted: u64::MAX, lock: Some(certified(u64::MAX)), ..<_>::default() };
        assert!(postcard::to_stdvec(&(record, drafts)).unwrap().len() < 3990);
    }
}
