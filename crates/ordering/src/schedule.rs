//! Who leads each view.

use crate::Ballot;
use lattice_protocol::{Committee, Digest, ValidatorId, VoteKind};
use std::sync::Arc;

/// Views that one leader serves in a row: about five seconds. A dead leader costs one timeout a
/// term.
pub const TERM_VIEWS: u64 = 8;

#[derive(Clone, Debug)]
pub struct Schedule {
    /// Shuffled, because validators that are neighbours in the genesis file fail together.
    order: Arc<[ValidatorId]>,
}

impl Schedule {
    pub fn new(committee: &Committee) -> Self {
        let mut order: Vec<ValidatorId> = (0..committee.rules().validators).collect();
        order.sort_by_cached_key(|id| Digest::of(&[&committee.id().0, &id.to_be_bytes()]));
        Self { order: order.into() }
    }

    pub fn leader(&self, view: u64) -> ValidatorId {
        self.order[(view.div_ceil(TERM_VIEWS) % self.order.len() as u64) as usize]
    }

    /// The leaders of the terms after `view`'s, once round the order and again.
    pub fn successors(&self, view: u64) -> impl Iterator<Item = ValidatorId> + '_ {
        (1..).map(move |terms| self.leader(view + terms * TERM_VIEWS))
    }
}

pub(crate) fn next_term_start(view: u64) -> u64 {
    view.next_multiple_of(TERM_VIEWS) + 1
}

/// The view that a quorum on this ballot opens. A nullification ends the whole term.
pub(crate) fn view_after(ballot: &Ballot) -> u64 {
    match ballot.kind {
        VoteKind::Nullify => next_term_start(ballot.view),
        VoteKind::Notarize | VoteKind::Finalize => ballot.view + 1,
    }
}
