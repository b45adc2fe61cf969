//! How often each validator's votes went against their blocks' classes (N7). A reading stakes nothing,
//! since an honest machine can be wrong in any way. So a lie told in one must at least show.

use crate::{Class, OpenBlock, SECOND_US, Vote, margins::is_borne_out, near_limit_us};
use lattice_protocol::{Factor, Rules, ValidatorId};
use lattice_rules::{Bounds, Span};
use serde::{Deserialize, Serialize};

/// A refuted vote adds this much doubt, and one that agrees takes off 1. So doubt grows only while
/// over a fifth of the votes are refuted.
const REFUTED_DOUBT: u8 = 4;
const FLAGGING_DOUBT: u8 = 8 * REFUTED_DOUBT;
const MOST_DOUBT: u8 = 2 * FLAGGING_DOUBT;
/// Bad blocks may be too rare for a mended machine to clear its name by voting on them.
const FLAG_US: u64 = 3600 * SECOND_US;

/// What became of one vote.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub is_outvoted: bool,
    is_refuted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conduct {
    /// Its votes on blocks that got a class.
    pub votes: u64,
    /// Those that did not help the class that won, or helped the other one and were refuted.
    pub outvoted: u64,
    /// Those that were far from the others. A block that is merely near a limit causes none.
    pub refuted: u64,
    /// By class, so that true votes on the many short blocks do not hide lies on the few bad ones.
    doubts: [u8; 2],
    refuted_us: u64,
}

impl Conduct {
    /// Whether it keeps casting votes that are refuted: it lies, or its machine is badly off.
    pub fn is_flagged(&self, now_us: u64) -> bool {
        self.doubts.iter().any(|&doubt| doubt >= FLAGGING_DOUBT)
            && now_us < self.refuted_us + FLAG_US
    }

    pub(crate) fn note(&mut self, class: Class, mark: Mark, now_us: u64) {
        if now_us >= self.refuted_us + FLAG_US {
            self.doubts = [0; 2];
        }
        let doubt = &mut self.doubts[class as usize];
        self.votes += 1;
        self.outvoted += u64::from(mark.is_outvoted);
        if mark.is_refuted {
            *doubt = (*doubt + REFUTED_DOUBT).min(MOST_DOUBT);
            (self.refuted, self.refuted_us) = (self.refuted + 1, now_us);
        } else if !mark.is_outvoted {
            *doubt = doubt.saturating_sub(1);
        }
    }
}

/// One for each vote on a block that has closed with this class.
pub(crate) fn marks(rules: &Rules, open: &OpenBlock, class: Class) -> Vec<(ValidatorId, Mark)> {
    let [wins, loses] = match class {
        Class::Short => [Vote::is_for, Vote::is_against],
        Class::Bad => [Vote::is_against, Vote::is_for],
    };
    // A split block outvotes no one. Nor does missing data: a producer may have given it to only a few.
    let is_clear =
        is_borne_out(rules, open, |id| wins(open.vote(id)) && open.vote(id) != Vote::Unable);
    let bounds = agreed_bounds(rules, open);
    // Every honest vote is held to this, so it must clear the noisiest machines' tails.
    let wider =
        Bounds { factor: Factor::from_thousandths(bounds.factor.thousandths() * 3 / 2), ..bounds };
    let mark = |id| {
        let vote = open.vote(id);
        let bounds = if loses(vote) { bounds } else { wider };
        let is_refuted =
            is_clear && span(rules, open, id).is_some_and(|it| bounds.excludes(it).is_some());
        Mark { is_outvoted: is_clear && (!wins(vote) || (loses(vote) && is_refuted)), is_refuted }
    };
    (0..rules.validators).filter(|&id| open.vote(id).is_cast()).map(|id| (id, mark(id))).collect()
}

/// The run times that a vote stands for.
fn span(rules: &Rules, open: &OpenBlock, voter: ValidatorId) -> Option<Span> {
    match open.vote(voter) {
        Vote::Refuses => Some(Span { lower_us: near_limit_us(rules), upper_us: None }),
        _ => open.readings.get(&voter).map(|&reading| Span::of(rules, reading)),
    }
}

/// Like R2's, with a margin in place of a quorum: liars can be most of those who have voted.
fn agreed_bounds(rules: &Rules, open: &OpenBlock) -> Bounds {
    let spans = Vec::from_iter((0..rules.validators).map(|id| span(rules, open, id)));
    let is_agreed = |says: &dyn Fn(Span) -> bool| {
        is_borne_out(rules, open, |id| spans[usize::from(id)].is_some_and(says))
    };
    let mut ends_us = Vec::from_iter(spans.iter().flatten().map(|span| span.lower_us));
    ends_us.sort_unstable();
    let lows = ends_us.partition_point(|&us| is_agreed(&|span| span.lower_us >= us));
    let is_within = |span: Span, us| span.upper_us.is_some_and(|upper_us| upper_us <= us);
    let high = ends_us.partition_point(|&us| !is_agreed(&|span| is_within(span, us)));
    Bounds {
        low_us: ends_us[..lows].last().copied().unwrap_or(0),
        high_us: ends_us.get(high).copied(),
        factor: rules.slash_factor,
    }
}
