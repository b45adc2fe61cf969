//! Tries to waste the work of a hold.

use super::{Liar, Sends};
use lattice_node::Message;
use lattice_ordering::{
    Ballot, CertifiedBallot,
    Message::{Ask, Certified, Vote},
    Progress,
};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::RngExt;
use std::{ops::Range, time::Duration};
use tokio::time::Instant;

/// After the first draft. The hold is then nearly over.
const STRIKES_AFTER_MS: Range<u64> = 22_000..28_000;

#[derive(Default)]
pub struct Spoiler {
    /// Its node knows of it, so the liar is silent until others have passed it over.
    hidden: Option<CertifiedBallot>,
    /// The newest view whose notarization others have.
    public: u64,
    drafting_since: Option<Instant>,
}

impl Spoiler {
    pub fn overhear(&mut self, message: &Message) {
        let Message::Ordering(Certified(CertifiedBallot { ballot, .. })) = message else { return };
        let is_hidden = self.hidden.as_ref().is_some_and(|it| it.ballot.view >= ballot.view);
        if ballot.kind == VoteKind::Draft {
            self.drafting_since.get_or_insert_with(Instant::now);
        } else if ballot.kind.is_binding() && ballot.view > self.public && !is_hidden {
            *self = Self { public: ballot.view, ..Self::default() };
        }
    }
}

impl Liar {
    pub(super) fn spoil(&mut self, to: Vec<ValidatorId>, mut message: Message) -> Sends {
        let patience = Duration::from_millis(self.rng.random_range(STRIKES_AFTER_MS));
        if self.spoiler.drafting_since.take_if(|since| since.elapsed() >= patience).is_some() {
            self.strike();
        }
        match &mut message {
            Message::Ordering(Certified(own))
                if own.ballot.kind == VoteKind::Notarize
                    && own.ballot.view > self.spoiler.public =>
            {
                self.spoiler.hidden = Some(own.clone());
            }
            Message::Ordering(Vote(vote)) if vote.ballot.kind == VoteKind::Notarize => {
                *vote = self.signer.vote(Ballot { kind: VoteKind::Draft, ..vote.ballot });
            }
            _ => {}
        }
        if self.spoiler.hidden.is_some() { Vec::new() } else { vec![(to, message)] }
    }

    fn strike(&mut self) {
        let news = self.spoiler.hidden.take();
        self.spoiler.public = news.as_ref().map_or(self.spoiler.public, |it| it.ballot.view);
        let progress = Progress { view: 0, notarized: 0, finalized: 0 };
        for lie in
            news.map(Certified).into_iter().chain([Ask { nonce: 0, progress, withdraws: true }])
        {
            self.waiting.push((self.others(), Message::Ordering(lie)));
        }
    }
}
