//! Which positions would settle an undisputed block, if some who have yet to answer did.

use crate::plan::may_answer;
use lattice_ledger::{Answer, Ledger, OpenBlock, REJECTING_MARGIN, accepting_margin, helps_refuse};
use lattice_protocol::ValidatorId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Goal {
    Back,
    Refuse,
    Accept,
}

/// A goal, and the walk in which it is sought.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Way {
    pub goal: Goal,
    walk: usize,
}

impl Goal {
    /// The walk that skips no one comes last.
    pub fn ways(self, open: &OpenBlock) -> impl Iterator<Item = Way> {
        let walks =
            open.order.distinct_walks().filter(move |&walk| walk == 0 || self == Self::Accept);
        walks.rev().map(move |walk| Way { goal: self, walk })
    }
}

impl Way {
    /// The length, up to `most`, of the shortest prefix that reaches the goal, if those who are hoped
    /// for answer for it.
    pub fn prefix(
        self,
        ledger: &Ledger,
        open: &OpenBlock,
        most: usize,
        is_hoped: impl Fn(ValidatorId) -> bool,
    ) -> Option<usize> {
        let or_else = |id, hoped: Answer| match may_answer(open, id) && is_hoped(id) {
            true => hoped,
            false => open.answer(id),
        };
        let (order, walk) = (&open.order, self.walk);
        match self.goal {
            Goal::Back => ledger
                .backing_prefix(open, |id| or_else(id, Answer::Within))
                .map(<[_]>::len)
                .filter(|&length| length <= most),
            Goal::Refuse => order.prefix_among(0..=most, walk, REJECTING_MARGIN, |id| {
                helps_refuse(ledger.rules(), or_else(id, Answer::Refuses))
            }),
            // Who refuses to vouch is asked to check once the block is backed, and not replaced before.
            Goal::Accept => {
                order.prefix_among(0..=most, walk, accepting_margin(ledger.rules_of(open)), |id| {
                    open.has_reported(id) || (open.answer(id) != Answer::Unable && is_hoped(id))
                })
            }
        }
    }

    /// The positions of a prefix that the walk does not skip, with their validators.
    pub fn positions(
        self,
        open: &OpenBlock,
        length: usize,
    ) -> impl Iterator<Item = (usize, ValidatorId)> {
        let positions = open.order.first(length).iter().copied().enumerate();
        positions.filter(move |&(_, id)| !open.order.walks[self.walk].skips(id))
    }
}
