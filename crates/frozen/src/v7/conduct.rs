//! How often each validator's votes went against their blocks' classes (N7). A reading stakes nothing,
//! since an honest machine can be wrong in any way. So a lie told in one must at least show.

use crate::v7::{Class, OpenBlock, SECOND_US, Vote, margins::is_borne_out, near_limit_us};
use crate::verdict::Bounds;
use crate::verdict::Span;
use lattice_protocol::{Factor, Finding, Rules, Side, ValidatorId};
use serde::{Deserialize, Serialize};

/// A refuted vote adds this much doubt, and one that agrees takes off 1. So doubt grows only while
/// over a fifth of the votes are refuted.
const REFUTED_DOUBT: u8 = 4;
const FLAGGING_DOUBT: u8 = 8 * REFUTED_DOUBT;
const MOST_DOUBT: u8 = 2 * FLAGGING_DOUBT;
/// Bad blocks may be too rare for a mended machine to clear its name by voting on them.
const FLAG_US: u64 = 3600 * SECOND_US;
/// A lying third reaches this margin in about one order of a hundred, far too seldom to make doubt
/// grow. A wider one is out of the others' reach, since a block closes once liars and they have one.
const REFUTING_MARGIN: u16 = 7;

/// What became of one vote.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub is_outvoted: bool,
    pub class: Class,
    pub refutation: Option<Refutation>,
}

#[derive(Clone, Copy, Debug)]
pub enum Refutation {
    /// A machine that is slower on this block than on its probe would vote so.
    TooLong,
    /// Too short a time, or another result.
    Unexplained,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    level: u8,
    raised_us: u64,
}

impl Doubt {
    fn level(&self, now_us: u64) -> u8 {
        if now_us < self.raised_us + FLAG_US { self.level } else { 0 }
    }

    fn raise(&mut self, now_us: u64) {
        let level = (self.level(now_us) + REFUTED_DOUBT).min(MOST_DOUBT);
        *self = Self { level, raised_us: now_us };
    }

    fn ease(&mut self) {
        self.level = self.level.saturating_sub(1);
    }
}

/// The counts are those of [`lattice_protocol::Work`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conduct {
    pub outvoted: u64,
    pub refuted: u64,
    /// By class, so that true votes on the many short blocks do not hide lies on the few bad ones.
    pub unexplained: [Doubt; 2],
    /// Only votes against short blocks raise it, so slowness that harms no block flags no one.
    pub too_long: Doubt,
}

impl Conduct {
    pub(crate) fn is_often_outvoted(&self, now_us: u64) -> bool {
        self.too_long.level(now_us) >= FLAGGING_DOUBT
    }

    pub(crate) fn is_often_refuted(&self, now_us: u64) -> bool {
        self.unexplained.iter().any(|doubt| doubt.level(now_us) >= FLAGGING_DOUBT)
    }

    pub(crate) fn note(&mut self, Mark { is_outvoted, class, refutation }: Mark, now_us: u64) {
        self.outvoted += u64::from(is_outvoted);
        self.refuted += u64::from(refutation.is_some());
        match (refutation, is_outvoted) {
            (Some(Refutation::Unexplained), _) => self.unexplained[class as usize].raise(now_us),
            (Some(Refutation::TooLong), true) => self.too_long.raise(now_us),
            (None, false) => {
                self.unexplained[class as usize].ease();
                if class == Class::Short {
                    self.too_long.ease();
                }
            }
            _ => {}
        }
    }
}

/// One for each vote on a block that has closed, if it has a class.
pub(crate) fn marks(rules: &Rules, open: &OpenBlock) -> Vec<(ValidatorId, Mark)> {
    let Some(class) = open.class else { return Vec::new() };
    let [wins, loses] = match class {
        Class::Short => [Vote::is_for, Vote::is_against],
        Class::Bad => [Vote::is_against, Vote::is_for],
    };
    // A split block outvotes no one. Nor does missing data: a producer may have given it to only a few.
    let is_clear =
        is_borne_out(rules, open, |id| wins(open.vote(id)) && open.vote(id) != Vote::Unable);
    let voters = (0..).zip(&open.votes).filter(|(_, vote)| vote.is_cast());
    let spans = Vec::from_iter(voters.map(|(id, _)| (id, span(rules, open, id))));
    let bounds = agreed_bounds(rules, open, &spans);
    // Every honest vote is held to this, so it must clear the noisiest machines' tails.
    let wider =
        Bounds { factor: Factor::from_thousandths(bounds.factor.thousandths() * 3 / 2), ..bounds };
    let mark = |&(id, span): &(ValidatorId, Option<Span>)| {
        let vote = open.vote(id);
        let bounds = if loses(vote) { bounds } else { wider };
        let side = span.and_then(|it| bounds.excludes(it)).filter(|_| is_clear);
        let is_invalid = || open.readings.get(&id).is_some_and(|it| it.finding == Finding::Invalid);
        let refutation = side.map(|side| match side {
            Side::TooHigh if !is_invalid() => Refutation::TooLong,
            _ => Refutation::Unexplained,
        });
        let is_outvoted = is_clear && (!wins(vote) || (loses(vote) && side.is_some()));
        (id, Mark { is_outvoted, class, refutation })
    };
    spans.iter().map(mark).collect()
}

/// The run times that a vote stands for.
fn span(rules: &Rules, open: &OpenBlock, voter: ValidatorId) -> Option<Span> {
    match open.vote(voter) {
        Vote::Refuses => Some(Span { lower_us: near_limit_us(rules), upper_us: None }),
        _ => open.readings.get(&voter).map(|&reading| Span::of(rules, reading)),
    }
}

/// Like R2's, with a margin in place of a quorum: liars can be most of those who have voted.
/// Among few, where silences leave no room for a margin, most of those will do if they are more than can lie.
fn agreed_bounds(rules: &Rules, open: &OpenBlock, votes: &[(ValidatorId, Option<Span>)]) -> Bounds {
    let mut places = vec![u16::MAX; open.votes.len()];
    (0..).zip(votes).for_each(|(place, &(id, _))| places[usize::from(id)] = place);
    let span_of = |id| votes.get(usize::from(places[usize::from(id)]))?.1;
    let spans = || votes.iter().filter_map(|&(_, span)| span);
    let least = rules.faulty().max(spans().count() / 2) + 1;
    let is_agreed = |says: &dyn Fn(Span) -> bool| {
        let count = spans().filter(|&span| says(span)).count();
        count >= least
            || open.order.has_margin(REFUTING_MARGIN, count, |id| span_of(id).is_some_and(says))
    };
    let mut ends_us = Vec::from_iter(spans().map(|span| span.lower_us));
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
