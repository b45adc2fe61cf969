//! Which logged blocks the lanes have room for (B0).
//!
//! Starting a whole backlog at once would make every seat late, and late seats draw more.

use crate::{
    Answer, OpenBlock, Phase, SECOND_US, Validator,
    blocks::Blocks,
    seating::{Drawable, Seating, patience_us},
};
use lattice_protocol::{BlockRef, Role, Rules};
use lattice_rules::Claim;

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

/// `drawable` is `None` before the network has started.
pub(crate) fn take_turns(seating: &Seating, drawable: Option<&Drawable>, blocks: &Blocks) -> Turns {
    let (rules, mut turns) = (seating.rules, Turns::default());
    let mut queue: Vec<&OpenBlock> = blocks.iter().filter(|o| o.phase == Phase::Queued).collect();
    if queue.is_empty() {
        return turns;
    }
    let mut under_way = count_by_shard(rules, blocks.under_way());
    queue.sort_by_key(|open| (open.logged_us, open.reference.slot));
    // Shards take turns, so that those which flood the queue delay only themselves.
    let mut ahead = count_by_shard(rules, blocks.under_way().filter(|open| is_new(seating, open)));
    // When few blocks start, most shards have none ahead, and the flood's are always the oldest.
    let queued = count_by_shard(rules, queue.iter().copied());
    queue.sort_by_cached_key(|open| {
        let turns_lost = queued[usize::from(open.block.shard)] / ROUTINE_BLOCKS_MAX;
        let ahead = &mut ahead[usize::from(open.block.shard)];
        *ahead += 1;
        (*ahead + turns_lost, turns_lost)
    });

    let room_us = drawable.map_or(0, |lanes| lanes.count() as u64 * room_per_lane_us(rules));
    let usual_us = usual_length_us(rules, blocks);
    let mut due_us = seats_work_us(seating, blocks, usual_us);
    let disputes = blocks.disputes().map(|(open, _)| work_to_save_us(rules, open));
    let disputes_us = disputes.sum::<u64>() / DISPUTE_WORK_DIVISOR;
    for open in queue {
        let age_us = seating.now_us - open.logged_us;
        let ahead_us = due_us + if age_us < WAIT_FOR_DISPUTES_US { disputes_us } else { 0 };
        let of_its_shard = &mut under_way[usize::from(open.block.shard)];
        if ahead_us < room_us && *of_its_shard < ROUTINE_BLOCKS_MAX {
            due_us += u64::from(rules.backers) * usual_us + coming_checks_us(rules, usual_us);
            *of_its_shard += 1;
            turns.started.push(open.reference);
        } else if age_us >= LONGEST_WAIT_US {
            turns.expired.push(open.reference);
        }
    }
    turns
}

/// It started no longer ago than backing and checking should take.
fn is_new(seating: &Seating, open: &OpenBlock) -> bool {
    open.started_us().is_some_and(|at_us| seating.now_us < at_us + 2 * patience_us(seating.rules))
}

/// The backers' median, so that one liar among them cannot stretch it.
fn length_us(rules: &Rules, backed: &OpenBlock) -> u64 {
    let mut estimates: Vec<u64> = backed.reports_as(Role::Backer).map(|r| r.estimate_us).collect();
    estimates.sort_unstable();
    estimates.get(estimates.len() / 2).copied().unwrap_or(0).max(rules.floor_us)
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
fn seats_work_us(seating: &Seating, blocks: &Blocks, usual_us: u64) -> u64 {
    let rules = seating.rules;
    let (mut held_us, mut coming_us) = (vec![0; rules.validators.into()], 0);
    for open in blocks.under_way() {
        let (seats, each_us) = if open.phase == Phase::Backing {
            coming_us += if is_new(seating, open) { coming_checks_us(rules, usual_us) } else { 0 };
            (&open.backers, usual_us)
        } else {
            (&open.checkers, length_us(rules, open))
        };
        for seat in seats.iter().filter(|seat| seat.answer == Answer::Awaited) {
            held_us[usize::from(seat.validator)] += each_us;
        }
    }
    let is_working = |holder: &Validator| {
        let seen_us = holder.answered_us.max(holder.greeted_us.unwrap_or(0));
        holder.absent.is_none() && seen_us + IDLE_AFTER_US > seating.now_us
    };
    let working = seating.roster.validators().iter().zip(held_us).filter(|(v, _)| is_working(v));
    coming_us + working.map(|(_, us): (_, u64)| us.min(most_per_lane_us(rules))).sum::<u64>()
}

/// What a disputed block lacks of a quorum of approvals, if most so far have found it good.
fn work_to_save_us(rules: &Rules, open: &OpenBlock) -> u64 {
    let others = open.evidence.iter().filter(|report| report.role != Role::Backer);
    let in_time = others.clone().filter(|&report| Claim::from(report).is_in_time(rules)).count();
    let lacking =
        if 2 * in_time > others.count() { rules.quorum().saturating_sub(in_time) } else { 0 };
    lacking as u64 * length_us(rules, open)
}
