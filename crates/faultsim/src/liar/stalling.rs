//! Tries to wear honest nodes out, or to leave them with different leaders and locks.

use super::{Liar, Sends};
use lattice_node::Message;
use lattice_ordering::{self as ordering, TERM_VIEWS, term_of};
use lattice_protocol::{Digest, ValidatorId, VoteKind};
use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;
use tokio::time::Instant;

/// More than a term.
const LONGEST_HOARDING_MS: u64 = 8000;
const RESENDS: usize = 20;
const COPIES: usize = 800;

impl Liar {
    /// Some get it now, and the others when it may do the most harm.
    pub(super) fn hoard(&mut self, to: Vec<ValidatorId>, message: Message) -> Sends {
        use ordering::Message::{Certified, Piece, Proposal, Ticket};
        let is_hoarded = matches!(
            message,
            Message::Ordering(Proposal { .. } | Piece(_) | Certified(_) | Ticket(_))
        );
        if !is_hoarded || self.rng.random() {
            return vec![(to, message)];
        }
        let first = if self.rng.random() { self.some_of(to.clone()) } else { Vec::new() };
        let (later, wait) = (self.some_of(to), self.rng.random_range(0..LONGEST_HOARDING_MS));
        self.hoarded.push((Instant::now() + Duration::from_millis(wait), later, message.clone()));
        vec![(first, message)]
    }

    pub(super) fn release_hoard(&mut self) -> Sends {
        let due = self.hoarded.extract_if(.., |(at, ..)| *at <= Instant::now());
        due.map(|(_, to, message)| (to, message)).collect()
    }

    pub(super) fn resend(&mut self, to: Vec<ValidatorId>, message: Message) -> Sends {
        let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &message else {
            return vec![(to, message)];
        };
        let (others, share) = (self.others(), self.seats().count().isqrt() + 1);
        let again = (0..RESENDS).map(|_| {
            let relay_to = others.sample(&mut self.rng, share).copied().collect();
            let proposal = proposal.clone();
            (to.clone(), Message::Ordering(ordering::Message::Proposal { proposal, relay_to }))
        });
        [(to.clone(), message.clone())].into_iter().chain(again).collect()
    }

    pub(super) fn stuff(&mut self, mut message: Message) -> Message {
        if let Message::Entries(entries) = &mut message {
            *entries = entries.iter().copied().cycle().take(COPIES).collect();
        }
        message
    }
}

/// What a backslider lets its own node see. That never learns of the last notarization but one of
/// most terms, so if such a term is given up and it leads the next, it builds on an old batch.
pub(super) fn blinker(mut message: Message) -> Option<Message> {
    let is_skipped = |view: u64| {
        let is_chosen = !Digest::of(&[&term_of(view).to_be_bytes()]).0[0].is_multiple_of(4);
        is_chosen && view % TERM_VIEWS == TERM_VIEWS - 1
    };
    let is_news = |certified: &ordering::CertifiedBallot| {
        certified.ballot.kind != VoteKind::Nullify && is_skipped(certified.ballot.view)
    };
    match &mut message {
        Message::Ordering(ordering::Message::Certified(certified)) if is_news(certified) => {
            return None;
        }
        Message::Ordering(ordering::Message::Proposal { proposal, .. })
            if proposal.parent.as_ref().is_some_and(is_news) =>
        {
            return None;
        }
        // A leader does not propose until enough have answered its poll.
        Message::Ordering(ordering::Message::Answer { certificates, .. }) => {
            certificates.retain(|certified| !is_news(certified));
        }
        _ => {}
    }
    Some(message)
}
