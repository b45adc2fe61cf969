//! What a node has voted for in a hold (`docs/recovery.md`, rules H4 and H5).
//!
//! Held votes reuse the views of any history that its disk has lost, so the record no longer tells
//! a lost vote from a known one. These lists do. They are journaled, or a restart during the hold
//! would make the node blind to its witnesses.

use super::{Action, Replica};
use crate::{Ballot, CertifiedBallot, Progress};
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};

/// Where the log stood as a hold began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldStart {
    history: Digest,
    /// The record knew of no vote in a later view.
    covered: u64,
    progress: Progress,
    newest: Option<Ballot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldNote {
    Began(HoldStart),
    Voted(Ballot),
}

/// One run's hold. It lists every vote from `start.covered` to its last.
struct Stretch {
    start: HoldStart,
    votes: Vec<Ballot>,
}

impl Stretch {
    fn last_view(&self) -> u64 {
        self.votes.last().map_or(0, |ballot| ballot.view)
    }
}

/// Oldest first, and kept until a finalization has passed them.
#[derive(Default)]
pub struct HeldVotes(Vec<Stretch>);

impl HeldVotes {
    fn add(&mut self, note: HoldNote) {
        match note {
            HoldNote::Began(start) => self.0.push(Stretch { start, votes: Vec::new() }),
            HoldNote::Voted(ballot) => self.0.last_mut().into_iter().for_each(|last| {
                last.votes.push(ballot);
            }),
        }
    }

    /// Whether the latest hold has this vote.
    pub fn has(&self, ballot: &Ballot) -> bool {
        self.0.last().is_some_and(|last| last.votes.contains(ballot))
    }

    /// As far as the log was before any held vote that is not final.
    pub fn progress_before(&self) -> Option<Progress> {
        self.0.first().map(|first| first.start.progress)
    }

    /// The newest batch of that time.
    pub fn newest_before(&self) -> Option<Option<Ballot>> {
        self.0.first().map(|first| first.start.newest)
    }
}

impl Replica {
    /// For the journal.
    pub fn hold_notes(&self) -> impl Iterator<Item = HoldNote> {
        self.held_votes.0.iter().flat_map(|Stretch { start, votes }| {
            std::iter::once(HoldNote::Began(*start))
                .chain(votes.iter().copied().map(HoldNote::Voted))
        })
    }

    /// For the journal too: the certificates of batches since the last finalization, oldest first.
    pub fn evidence(&self) -> impl Iterator<Item = &CertifiedBallot> {
        self.certificates.evidence()
    }

    /// Takes those of the journal, oldest first.
    pub fn recall_holds(&mut self, notes: Vec<HoldNote>) {
        notes.into_iter().for_each(|note| self.held_votes.add(note));
        self.held_votes.0.retain(|stretch| stretch.start.history == *self.committee.history());
        self.forget_held_votes();
    }

    pub(super) fn begin_held_votes(&mut self) {
        self.note_hold(HoldNote::Began(HoldStart {
            history: *self.committee.history(),
            covered: self.marks.covered.max(self.saved_voted),
            progress: self.progress(),
            newest: self.newest_ballot(),
        }));
    }

    pub(super) fn note_hold(&mut self, note: HoldNote) {
        self.held_votes.add(note);
        self.actions.push(Action::NoteHold(note));
    }

    pub(super) fn forget_held_votes(&mut self) {
        let (finalized, is_holding) = (self.progress().finalized, self.is_holding());
        let present = self.held_votes.0.pop_if(|_| is_holding);
        self.held_votes.0.retain(|stretch| stretch.last_view() > finalized);
        self.held_votes.0.extend(present);
    }

    /// Whether a hold shows that this node, as far as it remembers, never voted for `batch` in `view`.
    /// Without a batch it is a mark, which no holder makes, and which may name its last held view.
    pub(super) fn was_not_signed_in_hold(&self, view: u64, batch: Option<Digest>) -> bool {
        let mut stretches = self.held_votes.0.iter().rev().enumerate();
        stretches.any(|(age, stretch)| {
            let is_listed = (age == 0 && self.is_holding())
                || view < stretch.last_view() + u64::from(batch.is_some());
            let is_it = |vote: &Ballot| (vote.view, Some(vote.header)) == (view, batch);
            view > stretch.start.covered && is_listed && !stretch.votes.iter().any(is_it)
        })
    }
}
