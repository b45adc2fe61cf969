//! The margins that votes must reach along a block's order (B2, B3, B5).

pub(crate) use crate::v7::sampling::accepting_margin;
use crate::v7::{OpenBlock, Vote, roster::Roster};
use lattice_protocol::{Rules, ValidatorId};

/// However few a network's rules let accept a block, it takes this to reject one.
const LEAST_REJECTING_MARGIN: u16 = 33;
/// Less would let liars forge a length, and more would leave a noisy network too few.
const AGREEING_MARGIN: u16 = 20;

/// B3. It also fixes a short band.
pub(crate) fn rejecting_margin(rules: &Rules) -> u16 {
    accepting_margin(rules).max(LEAST_REJECTING_MARGIN)
}

/// B3. A block that no one will vouch for must be refused too. But where it takes a majority to reach
/// the margin, a few machines that read high could then refuse a good block that the rest would back.
pub(crate) fn helps_refuse(rules: &Rules, open: &OpenBlock, vote: Vote) -> bool {
    let is_large = rules.majority() > LEAST_REJECTING_MARGIN.into();
    vote.is_against() || (vote == Vote::Near && open.backed_us.is_none() && is_large)
}

/// B2: the shortest prefix that would back the block with these votes. Liars could otherwise let
/// the drawn among them merely support it, and choose who vouches.
pub(crate) fn backing_prefix<'a>(
    rules: &Rules,
    roster: &Roster,
    open: &'a OpenBlock,
    vote: impl Fn(ValidatorId) -> Vote,
) -> Option<&'a [ValidatorId]> {
    let order = &open.order;
    let places = (1..).zip(order.validators.iter());
    let mut vouchers = places.filter(|&(_, &id)| is_vouch(roster, id, vote(id)));
    let (least, _) = vouchers.nth(usize::from(rules.backers) - 1)?;
    order.with_margin_from(least, open.backing_margin, |id| vote(id).supports())
}

/// B1
pub(crate) fn is_vouch(roster: &Roster, validator: ValidatorId, vote: Vote) -> bool {
    vote == Vote::Quick && roster.get(validator).may_vouch()
}

/// O3
pub(crate) fn has_margin(
    rules: &Rules,
    open: &OpenBlock,
    margin: u16,
    counts: impl Fn(Vote) -> bool,
) -> bool {
    let count = open.count_votes(&counts);
    count >= rules.majority().min(margin.into())
        && open.order.has_margin(margin, count, |id| counts(open.vote(id)))
}

/// B6, B8: more than can be faulty say so, for certain or by B3's margin.
pub(crate) fn is_said_by_the_honest(
    rules: &Rules,
    open: &OpenBlock,
    says_so: impl Fn(Vote) -> bool,
) -> bool {
    open.count_votes(&says_so) > rules.faulty()
        || has_margin(rules, open, rejecting_margin(rules), says_so)
}

/// Whether enough agree on something that no verdict rests on. More than can lie are enough, and
/// leave a small network room for one that disagrees.
pub(crate) fn is_borne_out(
    rules: &Rules,
    open: &OpenBlock,
    agrees: impl Fn(ValidatorId) -> bool,
) -> bool {
    let margin = accepting_margin(rules).min(AGREEING_MARGIN).min(rules.faulty() as u16 + 1);
    open.order.with_margin(margin, agrees).is_some()
}
