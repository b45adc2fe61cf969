//! Why the votes that would refuse a block may have to wait (W8).
//!
//! A bad block is disputed only if it has backers when it gets its class (N3). Honest votes can come
//! before a lying backer's.

use crate::{margins::Goal, settings::Settings};
use lattice_ledger::{Ledger, OpenBlock, Vote, Wait, helps_refuse, rejecting_margin};
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;

/// The votes on one block that a leader holds.
#[derive(Default)]
pub(crate) struct Unlogged {
    pub votes: BTreeMap<ValidatorId, Vote>,
    pub has_a_stake: bool,
}

/// Whether liars may have yet to back it.
pub(crate) fn awaits_backers(
    settings: &Settings,
    ledger: &Ledger,
    open: &OpenBlock,
    step_us: u64,
) -> bool {
    let age_us = ledger.age_us(open);
    (open.class, open.backed_us) == (None, None)
        && age_us < settings.backers_hearing.of(ledger.rules_of(open).back_limit_us, step_us)
        && Wait::Backers.time_left_us(age_us, step_us) > 0
}

/// Whether these votes would refuse such a block, where later ones could get it disputed.
pub(crate) fn puts_off(ledger: &Ledger, open: &OpenBlock, unlogged: &Unlogged) -> bool {
    let rules = ledger.rules_of(open);
    let vote = |id| unlogged.votes.get(&id).copied().unwrap_or(open.vote(id));
    let refuses = |id| helps_refuse(rules, open, vote(id));
    let is_partly_staked = || match stakes(ledger, open) {
        0 => unlogged.has_a_stake,
        stakes => stakes < rules.backers.into(),
    };
    Goal::Refuse.ways(rules, open).any(|way| way.prefix(refuses).is_some())
        && ledger.backing_prefix(open, vote).is_none()
        && ledger.bad_backers(open).is_none()
        && (is_partly_staked() || !possible_front(ledger, open, vote).is_empty())
}

/// How many more votes against it can make no margin, wherever they lie.
pub(crate) fn harmless_votes(ledger: &Ledger, open: &OpenBlock) -> usize {
    let rules = ledger.rules_of(open);
    let against = open.count_votes(|vote| helps_refuse(rules, open, vote));
    rules.majority().min(rejecting_margin(rules).into()).saturating_sub(against + 1)
}

/// How many plain reports vouch for it.
fn stakes(ledger: &Ledger, open: &OpenBlock) -> usize {
    let vouches = |id| open.vote(id) == Vote::Quick && ledger.validator(id).may_vouch();
    open.evidence.iter().filter(|report| vouches(report.validator)).count()
}

/// The front that would back the block, if the silent in its sample all vouched.
pub(crate) fn possible_front<'a>(
    ledger: &Ledger,
    open: &'a OpenBlock,
    vote: impl Fn(ValidatorId) -> Vote,
) -> &'a [ValidatorId] {
    let sample = open.sample(ledger.rules_of(open));
    let hoped = |id| match vote(id) {
        Vote::Silent if sample.contains(&id) => Vote::Quick,
        vote => vote,
    };
    ledger.backing_prefix(open, hoped).unwrap_or_default()
}
