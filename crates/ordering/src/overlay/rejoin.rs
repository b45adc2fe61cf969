//! How far the network was when this node started.
//!
//! A finalization rests on a quorum's locks, which outlive their data folders. A node is *intact* if
//! it has its own signing record, and not a copy or a new one. Only intact nodes can say that the
//! log got no further, so the answers must include one from every possible quorum.

use crate::{Progress, term::last_view_of_term};
use lattice_protocol::{Rules, Signers, ValidatorId};

/// Who has answered, this node included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answers {
    pub all: usize,
    pub intact: usize,
}

impl Answers {
    /// So many leave no quorum among the rest.
    pub fn intact_needed(rules: &Rules) -> usize {
        rules.faulty() + 1
    }

    fn suffice(self, rules: &Rules, has_history: bool) -> bool {
        // Once all have answered, no one is left who could know more than the intact ones.
        let is_everyone = self.all == usize::from(rules.validators);
        let needed = if is_everyone { 1 } else { Self::intact_needed(rules) };
        self.all >= rules.quorum() && (self.intact >= needed || !has_history)
    }
}

pub enum Rejoin {
    Asking {
        answered: Signers,
        intact: Signers,
        /// A node that is not intact may have cast a finalize vote up to this view, which a leader
        /// may still hold. So it asks again, of peers that are past it and will add none of theirs.
        forgotten: Option<u64>,
    },
    Joined {
        view: u64,
    },
}

impl Rejoin {
    pub fn new(me: ValidatorId, is_intact: bool) -> Self {
        let intact = Signers::from_iter(is_intact.then_some(me));
        Self::Asking { answered: Signers::from_iter([me]), intact, forgotten: None }
    }

    pub fn is_asking(&self, ours: Progress) -> bool {
        matches!(self, Self::Asking { forgotten, .. } if *forgotten < Some(ours.view))
    }

    /// A peer that was not intact is asked again, since it becomes so by joining.
    pub fn awaits(&self, peer: ValidatorId) -> bool {
        matches!(self, Self::Asking { intact, .. } if !intact.contains(peer))
    }

    /// Records a fresh answer, once we have come as far (`ours`) as it claims. If it ends a
    /// round of asking, returns the last view in which this node must not vote.
    pub fn answered(
        &mut self,
        me: ValidatorId,
        (peer, is_intact, theirs): (ValidatorId, bool, Progress),
        ours: Progress,
        rules: &Rules,
    ) -> Option<u64> {
        let Self::Asking { answered, intact, forgotten } = self else { return None };
        if Some(theirs.view) <= *forgotten {
            return None;
        }
        answered.insert(peer);
        if is_intact {
            intact.insert(peer);
        }
        let has_history = ours.notarized > 0;
        if !(Answers { all: answered.count(), intact: intact.count() }).suffice(rules, has_history)
        {
            return None;
        }
        if intact.contains(me) || forgotten.is_some() || !has_history {
            let voted = forgotten.unwrap_or(ours.view);
            *self = Self::Joined { view: ours.view };
            return Some(voted);
        }
        // One who answered has been in every view that was notarized. This node may also have cast a
        // notarize vote in the next term's first view, but a second one there cannot fork the log.
        *forgotten = Some(last_view_of_term(ours.view));
        (*answered, *intact) = (Signers::from_iter([me]), Signers::default());
        *forgotten
    }

    /// During the first round.
    pub fn answers(&self) -> Option<Answers> {
        let Self::Asking { answered, intact, forgotten: None } = self else { return None };
        Some(Answers { all: answered.count(), intact: intact.count() })
    }

    pub fn joined(&self) -> Option<u64> {
        let Self::Joined { view } = self else { return None };
        Some(*view)
    }
}
