//! Which logged blocks the lanes have room for (B0).
//!
//! Starting a whole backlog at once would make every seat late, and late seats draw more.

use super::{
    Claim, Dispute, OpenBlock, Phase, SECOND_US, Validator,
    admission::Admission,
    blocks::Blocks,
    drawable::Drawable,
    lanes::sure_lanes,
    seating::{Seating, patience_us},
};
use lattice_protocol::{BlockRef, Role, Rules};

/// Undisputed blocks that one shard may have under way.
pub const ROUTINE_BLOCKS_MAX: usize = 10;
/// A block that has waited this long could not be checked in the time left.
const LONGEST_WAIT_US: u64 = 40 * SECOND_US;
/// For this long a block also waits for the good blocks in dispute. It may be disputed in its turn,
/// and needs the rest of its life for that.
const WAIT_FOR_DISPUTES_US: u64 = 20 * SECOND_US;
/// The lanes have a window for a dispute, so only this part of its work counts as due.
const DISPUTE_WORK_DIVISOR: u64 = 6;
/// A validator that has answered nothing for this long is not working on its seats.
const IDLE_AFTER_US: u64 = 15 * SECOND_US;
/// A block that newer ones follow within this time was part of a burst. One that they follow later
/// has merely waited.
const BURST_US: u64 = 6 * SECOND_US;
/// Censors can delay word of an outage, so when it comes, bursts count that began this long before.
const LATE_WORD_US: u64 = 20 * SECOND_US;
/// An outage's backlog goes before new blocks if all of it can start within this time.
const SHORT_BACKLOG_US: u64 = 30 * SECOND_US;
/// Slow lanes get as many seats as fast ones, so a backlog takes this many times its work per lane.
const SLOW_LANES_FACTOR: u64 = 2;
/// Hasty shards may fill the lanes only with this many blocks' seats each. The cost of their blocks
/// cannot be foreseen: liars can back them with any estimate, and each may take 160 backers.
const SEATS_PER_LANE_FOR_HASTE: u64 = 2;

#[derive(Default)]
pub(crate) struct Turns {
    pub started: Vec<BlockRef>,
    pub expired: Vec<BlockRef>,
}

/// The work that may be due from each lane, on average.
fn room_per_lane_us(rules: &Rules) -> u64 {
    rules.back_limit_us * 6 / 5
}

/// The most that one lane counts for. A third that sits on its seats then takes 42% of the room,
/// which leaves the others enough to stay busy.
fn most_per_lane_us(rules: &Rules) -> u64 {
    rules.back_limit_us * 3 / 2
}

fn count_by_shard<'a>(rules: &Rules, blocks: impl Iterator<Item = &'a OpenBlock>) -> Vec<usize> {
    let mut counts = vec![0; rules.shards.into()];
    blocks.for_each(|open| counts[usize::from(open.block.shard)] += 1);
    counts
}

/// Whether a block of an earlier height waits for the lanes, and not merely for its own shard.
pub(crate) fn has_backlog(rules: &Rules, blocks: &Blocks, now_us: u64) -> bool {
    let under_way = count_by_shard(rules, blocks.under_way());
    let mut waiting = blocks.iter().filter(|o| o.phase == Phase::Queued && o.logged_us < now_us);
    waiting.any(|open| under_way[usize::from(open.block.shard)] < ROUTINE_BLOCKS_MAX)
}

/// The queued blocks that now turn out to be an outage's backlog. The ledger cannot see when a block
/// was submitted, but one that came in a burst with newer slots of its shard had been waiting.
pub(crate) fn newly_held_up(admission: &Admission, is_outage_news: bool) -> Vec<BlockRef> {
    let (blocks, burst_us) =
        (admission.blocks, if is_outage_news { LATE_WORD_US } else { BURST_US });
    let is_held_up = |open: &&OpenBlock| {
        (open.phase, open.is_held_up) == (Phase::Queued, false)
            && admission.now_us < open.logged_us + burst_us
            && admission.is_backlog(&open.block)
    };
    blocks.iter().filter(is_held_up).map(|open| open.reference).collect()
}

/// Whether the new blocks can afford to wait for all that an outage has held up.
fn is_backlog_short(seating: &Seating, queue: &[&OpenBlock], lanes: u64, usual_us: u64) -> bool {
    let held_up = || queue.iter().filter(|open| open.is_held_up);
    let runs = held_up().count() as u64 * u64::from(seating.rules.backers + seating.rules.checkers);
    let started_by_us = seating.now_us + SLOW_LANES_FACTOR * runs * usual_us / lanes.max(1);
    // The last few cost the new blocks nothing, and would otherwise wait for all of them.
    held_up().count() <= ROUTINE_BLOCKS_MAX
        || held_up().all(|open| started_by_us < open.logged_us + SHORT_BACKLOG_US)
}

/// Oldest first, with shards taking turns, so that those which flood the queue delay only themselves.
fn sort_into_turns(seating: &Seating, blocks: &Blocks, queue: &mut [&OpenBlock], is_short: bool) {
    let rules = seating.rules;
    let can_wait = |open: &OpenBlock| open.is_held_up && !is_short;
    // The newest blocks of a burst have a deadline, so they go before the rest of it in any case.
    let place_us = |open: &OpenBlock| open.logged_us + u64::from(open.is_held_up) * SECOND_US;
    queue.sort_by_key(|open| (can_wait(open), place_us(open), open.reference.slot));
    let mut ahead = count_by_shard(rules, blocks.under_way().filter(|open| is_new(seating, open)));
    // When few blocks start, most shards have none ahead, and the flood's are always the oldest.
    let queued = count_by_shard(rules, queue.iter().copied().filter(|open| !open.is_held_up));
    queue.sort_by_cached_key(|open| {
        let turns_lost = queued[usize::from(open.block.shard)] / ROUTINE_BLOCKS_MAX;
        let ahead = &mut ahead[usize::from(open.block.shard)];
        *ahead += 1;
        let is_costly = blocks.producer(open.block.shard).is_costly(seating.now_us);
        (is_costly || can_wait(open), *ahead + turns_lost + usize::from(can_wait(open)), turns_lost)
    });
}

/// `drawable` is `None` before the network has started.
pub(crate) fn take_turns(seating: &Seating, drawable: Option<&Drawable>, blocks: &Blocks) -> Turns {
    let (rules, mut turns) = (seating.rules, Turns::default());
    let mut queue: Vec<&OpenBlock> = blocks.iter().filter(|o| o.phase == Phase::Queued).collect();
    if queue.is_empty() {
        return turns;
    }
    let lanes_each = sure_lanes(rules, seating.roster.validators());
    let lanes = drawable.map_or(0, |validators| validators.count() as u64 * lanes_each);
    let (room_us, usual_us) = (lanes * room_per_lane_us(rules), usual_length_us(rules, blocks));
    let is_short = is_backlog_short(seating, &queue, lanes, usual_us);
    sort_into_turns(seating, blocks, &mut queue, is_short);

    let mut under_way = count_by_shard(rules, blocks.under_way());
    let mut due_us = seats_work_us(seating, blocks, usual_us, lanes_each);
    let disputes = blocks.disputes().map(|(open, _)| work_to_save_us(rules, open));
    let disputes_us = disputes.sum::<u64>() / DISPUTE_WORK_DIVISOR;
    let is_dispute_starved = blocks.disputes().any(|(open, d)| is_starved(seating, open, &d));
    // However busy the lanes are with new blocks, a backlog otherwise never stands still.
    let mut is_backlog_still = lanes > 0 && !blocks.under_way().any(|open| open.is_held_up);
    let mut places_for_haste = places_for_haste(seating, blocks, lanes);
    for open in queue {
        let age_us = seating.now_us - open.logged_us;
        let yields = open.is_held_up || age_us < WAIT_FOR_DISPUTES_US;
        let ahead_us = due_us + if yields { disputes_us } else { 0 };
        let of_its_shard = &mut under_way[usize::from(open.block.shard)];
        let is_disputed = || blocks.of_shard(open.block.shard).any(|open| open.dispute().is_some());
        let has_place = places_for_haste > 0
            || !blocks.producer(open.block.shard).is_hasty(seating.now_us)
            || (*of_its_shard == 0 && !is_disputed());
        let has_room = (ahead_us < room_us && has_place) || (open.is_held_up && is_backlog_still);
        let has_room = has_room && !(open.is_held_up && is_dispute_starved);
        if has_room && *of_its_shard < ROUTINE_BLOCKS_MAX {
            is_backlog_still &= !open.is_held_up;
            due_us += u64::from(rules.backers) * usual_us + coming_checks_us(rules, usual_us);
            *of_its_shard += 1;
            places_for_haste = places_for_haste.saturating_sub(1);
            turns.started.push(open.reference);
        } else if age_us >= LONGEST_WAIT_US && !open.is_held_up {
            turns.expired.push(open.reference);
        }
    }
    turns
}

/// How many more blocks may start before hasty shards wait, so that modest ones find the lanes free.
fn places_for_haste(seating: &Seating, blocks: &Blocks, lanes: u64) -> usize {
    if !blocks.producers.iter().any(|producer| producer.is_modest(seating.now_us)) {
        return usize::MAX;
    }
    let seats = u64::from(seating.rules.backers + seating.rules.checkers);
    let places = (SEATS_PER_LANE_FOR_HASTE * lanes / seats) as usize;
    let started = blocks.iter().filter(|open| open.phase != Phase::Queued);
    places.max(ROUTINE_BLOCKS_MAX).saturating_sub(started.count())
}

/// It started no longer ago than backing and checking should take.
fn is_new(seating: &Seating, open: &OpenBlock) -> bool {
    open.started_us().is_some_and(|at_us| seating.now_us < at_us + 2 * patience_us(seating.rules))
}

/// The median report, but not far below the highest vouch. Liars answer first, so they are often most
/// of the backers. They can stretch it only to `back_limit`, but could shrink it tenfold.
fn length_us(rules: &Rules, backed: &OpenBlock) -> u64 {
    let mut estimates: Vec<u64> = backed.evidence.iter().map(|report| report.estimate_us).collect();
    estimates.sort_unstable();
    let median_us = estimates.get(estimates.len() / 2).copied().unwrap_or(0);
    median_us.min(rules.back_limit_us).max(backed.backed_estimate_us() * 3 / 4).max(rules.floor_us)
}

/// What a block that is not yet backed is expected to take: the mean of those being checked.
fn usual_length_us(rules: &Rules, blocks: &Blocks) -> u64 {
    let checking = || blocks.iter().filter(|open| open.phase == Phase::Checking);
    let total_us: u64 = checking().map(|open| length_us(rules, open)).sum();
    total_us.checked_div(checking().count() as u64).unwrap_or(rules.back_limit_us / 2)
}

/// The checks of a block that is being backed count a third, since the lanes have a while for others.
fn coming_checks_us(rules: &Rules, usual_us: u64) -> u64 {
    u64::from(rules.checkers) * usual_us / 3
}

/// What the undisputed blocks under way ask of the lanes.
fn seats_work_us(seating: &Seating, blocks: &Blocks, usual_us: u64, lanes_each: u64) -> u64 {
    let rules = seating.rules;
    let (mut held_us, mut coming_us) = (vec![0; rules.validators.into()], 0);
    for open in blocks.under_way() {
        let (seats, each_us) = if open.phase == Phase::Backing {
            coming_us += if is_new(seating, open) { coming_checks_us(rules, usual_us) } else { 0 };
            (&open.backers, usual_us)
        } else {
            (&open.checkers, length_us(rules, open))
        };
        for seat in seats.iter().filter(|seat| seat.is_expected()) {
            held_us[usize::from(seat.validator)] += each_us;
        }
    }
    let is_working = |holder: &Validator| {
        holder.absent.is_none() && holder.seen_us() + IDLE_AFTER_US > seating.now_us
    };
    let working = seating.roster.validators().iter().zip(held_us).filter(|(v, _)| is_working(v));
    let most_us = lanes_each * most_per_lane_us(rules);
    coming_us + working.map(|(_, us): (_, u64)| us.min(most_us)).sum::<u64>()
}

/// No one objects to it, and it has long lacked a quorum. With few validators to spare it needs the
/// slowest lane, whose seats the average load does not show.
fn is_starved(seating: &Seating, open: &OpenBlock, dispute: &Dispute) -> bool {
    dispute.opener.is_none()
        && open.evidence.len() < seating.rules.quorum()
        && seating.now_us >= dispute.opened_us + 2 * patience_us(seating.rules)
}

/// What a disputed block lacks of a quorum of approvals, if most so far have found it good.
fn work_to_save_us(rules: &Rules, open: &OpenBlock) -> u64 {
    let others = open.evidence.iter().filter(|report| report.role != Role::Backer);
    let in_time = others.clone().filter(|&report| Claim::from(report).is_in_time(rules)).count();
    let lacking =
        if 2 * in_time > others.count() { rules.quorum().saturating_sub(in_time) } else { 0 };
    lacking as u64 * length_us(rules, open)
}
