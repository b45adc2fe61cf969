//! What a block's answers amount to, short of a dispute's verdict (B2 to B7).

use super::{Answer, OpenBlock, PATIENCE_US, Phase, SECOND_US, accepting_margin, roster::Roster};
use lattice_protocol::{Reason, Rules, ValidatorId};

/// What it takes to reject a block without a dispute.
pub const REJECTING_MARGIN: u16 = 33;
/// A validator unheard for this long cannot save a block. A few censors in a row cannot cause that.
pub(crate) const LONG_SILENCE_US: u64 = 28 * SECOND_US;
/// A lane waits 30 s for a block's data, so a long silence on top of that would miss the minute.
const STRANDED_AGE_US: u64 = 45 * SECOND_US;
/// The last resort for a block that no one answers.
const ABANDONED_AFTER_US: u64 = 300 * SECOND_US;

/// B2: the shortest prefix that would back the block with these answers. Liars could otherwise let
/// the drawn among them merely support it, and choose who risks a stake.
pub(crate) fn backing_prefix<'a>(
    rules: &Rules,
    roster: &Roster,
    open: &'a OpenBlock,
    answer: impl Fn(ValidatorId) -> Answer,
) -> Option<&'a [ValidatorId]> {
    let order = &open.order;
    let places = (1..).zip(order.validators.iter());
    let mut vouchers = places.filter(|&(_, &id)| may_vouch(roster, id, answer(id)));
    let (least, _) = vouchers.nth(usize::from(rules.backers) - 1)?;
    order.with_margin_from(least, open.backing_margin, |id| answer(id).supports())
}

fn may_vouch(roster: &Roster, validator: ValidatorId, answer: Answer) -> bool {
    answer == Answer::Within && roster.get(validator).may_vouch()
}

/// B2 and B4: its backers, if it is backed now.
pub(crate) fn backers(
    rules: &Rules,
    roster: &Roster,
    open: &OpenBlock,
    now_us: u64,
) -> Option<Vec<ValidatorId>> {
    let vouchers = |prefix: &[ValidatorId]| -> Vec<ValidatorId> {
        prefix.iter().copied().filter(|&id| may_vouch(roster, id, open.answer(id))).collect()
    };
    if open.evidence.len() < rules.backers.into() {
        return None;
    }
    match backing_prefix(rules, roster, open, |id| open.answer(id)) {
        Some(prefix) => Some(vouchers(prefix)),
        None if is_split(rules, open, now_us)
            || awaits_only_the_dead(rules, roster, open, now_us) =>
        {
            let mut willing = vouchers(&open.order.validators);
            willing.extend(nearest_supporters(rules, roster, open));
            willing.get(..rules.backers.into()).map(Vec::from)
        }
        None => None,
    }
}

/// B4: those who make up for missing vouches, lowest estimate first. A few machines can all read a
/// good block as just over the limit. Among over `f` supporters one is honest, so it is not overlong.
fn nearest_supporters(rules: &Rules, roster: &Roster, open: &OpenBlock) -> Vec<ValidatorId> {
    if open.count_answers(Answer::supports) <= rules.faulty() {
        return Vec::new();
    }
    let is_near = |id| open.answer(id) == Answer::Near && roster.get(id).may_vouch();
    let mut reports: Vec<_> = open.evidence.iter().filter(|it| is_near(it.validator)).collect();
    reports.sort_by_key(|report| report.estimate_us);
    reports.iter().map(|report| report.validator).collect()
}

/// B4. Liars answer first, so a quorum's answers alone are not enough.
fn is_split(rules: &Rules, open: &OpenBlock, now_us: u64) -> bool {
    let is_quiet = now_us >= open.answered_us + PATIENCE_US;
    let needed = if is_quiet { rules.quorum() } else { rules.validators.into() };
    open.count_answers(|answer| answer != Answer::Silent) >= needed
}

/// B4. On a slow log the quiet after the last answer would cost the block its minute. This can only
/// back a block, which puts its vouchers' stakes at risk and lets objections open a dispute.
fn awaits_only_the_dead(rules: &Rules, roster: &Roster, open: &OpenBlock, now_us: u64) -> bool {
    let mut states = roster.validators().iter().zip(&open.answers);
    now_us >= open.logged_us + PATIENCE_US
        && has_quorum_answered(rules, open)
        && states.all(|(it, &answer)| answer != Answer::Silent || !it.is_heard_lately(now_us))
}

/// B3. Where a bare majority has the margin, a few machines that read high could refuse a good
/// block that the rest would vouch for. So there an answer that supports it is not held against it.
pub(crate) fn helps_refuse(rules: &Rules, answer: Answer) -> bool {
    answer.opposes() && !(answer.supports() && rules.majority() <= REJECTING_MARGIN.into())
}

/// B3 and D1: liars cannot bring this about on a good block.
pub(crate) fn is_opposed(rules: &Rules, open: &OpenBlock) -> bool {
    has_rejecting_margin(rules, open, |answer| helps_refuse(rules, answer))
}

/// D1. With a third down and a lying backer, the honest are no majority of all. A censor can shrink
/// the living, but not to where liars alone would do.
pub(crate) fn is_opposed_by_the_living(
    rules: &Rules,
    roster: &Roster,
    open: &OpenBlock,
    now_us: u64,
) -> bool {
    let living = || roster.validators().iter().filter(|it| it.is_heard_lately(now_us)).count();
    let opposers = open.count_answers(|answer| answer.opposes() && !answer.supports());
    has_quorum_answered(rules, open) && opposers > rules.faulty() && 2 * opposers > living()
}

/// B5. An objection would have opened a dispute, so every report approves.
pub(crate) fn is_accepted(rules: &Rules, open: &OpenBlock, now_us: u64) -> bool {
    let margin = accepting_margin(rules);
    let has_margin = || {
        open.evidence.len() >= rules.majority().min(margin.into())
            && open.order.with_margin(margin, |id| open.has_reported(id)).is_some()
    };
    open.phase == Phase::Checking && (has_margin() || is_vouched_for(rules, open, now_us))
}

/// B5. Beside the missing, a few who do not approve can deny a block every margin. But one of over
/// `f` vouches is honest, so the block is valid, and overlong only if that one is further off than
/// a slash takes. All who say otherwise could be liars, and have had time to object.
fn is_vouched_for(rules: &Rules, open: &OpenBlock, now_us: u64) -> bool {
    let is_vouch = |answer| matches!(answer, Answer::Vouch | Answer::Within);
    let is_against = |answer: Answer| answer.opposes() && !answer.supports();
    open.backed_us.is_some_and(|backed_us| now_us >= backed_us + PATIENCE_US)
        && has_quorum_answered(rules, open)
        && open.count_answers(is_vouch) > rules.faulty()
        && open.count_answers(is_against) <= rules.faulty()
}

fn has_quorum_answered(rules: &Rules, open: &OpenBlock) -> bool {
    open.count_answers(|answer| answer != Answer::Silent) >= rules.quorum()
}

/// B6: more than can be faulty are unable to run it, for certain or by the margin.
pub(crate) fn is_unavailable(rules: &Rules, open: &OpenBlock) -> bool {
    exceeds_the_liars(rules, open, Answer::Unable)
}

/// B6: some lack its data, and without them and the dead it cannot be accepted. A validator that is
/// only behind, or waits for company, is heard or has hinted.
fn is_stranded(rules: &Rules, roster: &Roster, open: &OpenBlock, now_us: u64) -> bool {
    let may_approve = |id| match open.answer(id) {
        Answer::Unable => false,
        Answer::Silent | Answer::Refuses => {
            roster.get(id).is_heard_within(LONG_SILENCE_US, now_us) || open.hints.contains_key(&id)
        }
        _ => true,
    };
    let [soonest_us, latest_us] = [PATIENCE_US, LONG_SILENCE_US].map(|us| open.answered_us + us);
    open.phase == Phase::Checking
        && now_us >= (open.logged_us + STRANDED_AGE_US).clamp(soonest_us, latest_us)
        && open.answers.contains(&Answer::Unable)
        && has_quorum_answered(rules, open)
        && open.order.with_margin(accepting_margin(rules), may_approve).is_none()
}

/// D2: more than can lie have found it invalid or beyond the near limit, for certain or by the margin.
pub(crate) fn is_discredited(rules: &Rules, open: &OpenBlock) -> bool {
    exceeds_the_liars(rules, open, Answer::Beyond)
}

/// D2: most of its sample has found so, and only its backers have not. A good block has an honest
/// approval there long before it is due.
pub(crate) fn is_sample_against(rules: &Rules, open: &OpenBlock) -> bool {
    let answers = || open.sample(rules).iter().map(|&id| open.answer(id));
    2 * answers().filter(|&answer| answer == Answer::Beyond).count() > answers().count()
        && !answers().any(|answer| matches!(answer, Answer::Within | Answer::Near))
}

fn exceeds_the_liars(rules: &Rules, open: &OpenBlock, answer: Answer) -> bool {
    let is_it = |each| each == answer;
    open.count_answers(is_it) > rules.faulty() || has_rejecting_margin(rules, open, is_it)
}

/// B3, B4, B6 and B7, for an undisputed block that has had its chance to be backed and accepted.
pub(crate) fn rejection(
    rules: &Rules,
    roster: &Roster,
    open: &OpenBlock,
    now_us: u64,
) -> Option<Reason> {
    let is_refused = || {
        is_opposed(rules, open)
            // An early objection may have been the last answer, after this height's backing.
            || (is_split(rules, open, now_us) && backers(rules, roster, open, now_us).is_none())
    };
    if is_unavailable(rules, open) || is_stranded(rules, roster, open, now_us) {
        Some(Reason::Unavailable)
    } else if open.phase == Phase::Backing && is_refused() {
        Some(Reason::Refused)
    } else {
        (now_us >= open.answered_us + ABANDONED_AFTER_US).then_some(Reason::Unchecked)
    }
}

fn has_rejecting_margin(rules: &Rules, open: &OpenBlock, is_for: impl Fn(Answer) -> bool) -> bool {
    open.count_answers(&is_for) >= rules.majority().min(REJECTING_MARGIN.into())
        && open.order.prefix(0, REJECTING_MARGIN, |id| is_for(open.answer(id))).is_some()
}
