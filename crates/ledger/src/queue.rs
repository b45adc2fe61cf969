//! Which logged blocks the lanes have room for (B0).
//!
//! Starting a whole backlog at once would make every seat late, and late seats draw more.

use crate::{
    Answer, OpenBlock, Phase, SECOND_US, Validator,
    blocks::Blocks,
    seating::{Drawable, Seating},
};
use lattice_protocol::{BlockRef, Role, Rules};
use lattice_rules::{Claim, k};

/// Undisputed blocks that one shard may have under way.
pub const ROUTINE_BLOCKS_MAX: usize = 6;
/// A block that has waited this long could not be checked in the time left.
const LONGEST_WAIT_US: u64 = 40 * SECOND_US;
/// A validator that has answered nothing for this long is not working on its seats.
const IDLE_AFTER_US: u64 = 15 * SECOND_US;

#[derive(Default)]
pub(crate) struct Turns {
    pub started: Vec<BlockRef>,
    pub expired: Vec<BlockRef>,
}

/// Oldest first. Nothing starts while `drawable` is `None`, before the network has.
pub(crate) fn take_turns(seating: &Seating, drawable: Option<&Drawable>, blocks: &Blocks) -> Turns {
    let mut queue: Vec<&OpenBlock> = blocks.iter().filter(|o| o.phase == Phase::Queued).collect();
    let mut turns = Turns::default();
    if queue.is_empty() {
        return turns;
    }
    queue.sort_by_key(|open| (open.logged_us, open.reference.slot));
    let mut under_way = vec![0; seating.rules.shards.into()];
    for open in blocks.iter().filter(|o| matches!(o.phase, Phase::Backing | Phase::Checking)) {
        under_way[usize::from(open.block.shard)] += 1;
    }
    let room = drawable.map_or(0, |drawable| k!(LOAD, 35) as usize * drawable.count() / 10);
    let mut load = executions_due(seating, blocks);
    let defence: usize =
        blocks.disputes().map(|(open, _)| reports_to_save(seating.rules, open)).sum::<usize>()
            * k!(DLOAD, 17) as usize
            / 100;
    for open in queue {
        let of_its_shard = &mut under_way[usize::from(open.block.shard)];
        let is_patient = seating.now_us < open.logged_us + k!(QHOLD, 20) * SECOND_US;
        if load + if is_patient { defence } else { 0 } < room && *of_its_shard < ROUTINE_BLOCKS_MAX
        {
            (load, *of_its_shard) = (load + usual_seats(seating), *of_its_shard + 1);
            turns.started.push(open.reference);
        } else if seating.now_us
            >= open.logged_us + k!(QUEUE, LONGEST_WAIT_US / SECOND_US) * SECOND_US
        {
            turns.expired.push(open.reference);
        }
    }
    turns
}

/// The reports that a disputed block lacks for a quorum, if most so far have found it good.
fn reports_to_save(rules: &Rules, open: &OpenBlock) -> usize {
    let others = open.evidence.iter().filter(|report| report.role != Role::Backer);
    let in_time = others.clone().filter(|&report| Claim::from(report).is_in_time(rules)).count();
    if 2 * in_time > others.count() { rules.quorum().saturating_sub(in_time) } else { 0 }
}

fn usual_seats(seating: &Seating) -> usize {
    usize::from(seating.rules.backers) + usize::from(seating.rules.checkers)
}

/// What the blocks under way still ask of their backers and checkers.
fn executions_due(seating: &Seating, blocks: &Blocks) -> usize {
    let (mut held, mut undrawn) = (vec![0; seating.rules.validators.into()], 0);
    for open in blocks.iter().filter(|open| open.dispute().is_none()) {
        let is_backing = open.phase == Phase::Backing;
        undrawn += if is_backing { usize::from(seating.rules.checkers) } else { 0 };
        let seats = if is_backing { &open.backers } else { &open.checkers };
        for seat in seats.iter().filter(|seat| seat.answer == Answer::Awaited) {
            held[usize::from(seat.validator)] += 1;
        }
    }
    let is_working = |holder: &Validator| {
        let seen_us = holder.answered_us.max(holder.greeted_us.unwrap_or(0));
        holder.absent.is_none() && seen_us + IDLE_AFTER_US > seating.now_us
    };
    let holders = seating.roster.validators().iter().zip(held);
    let counted = holders
        .filter(|(holder, _)| is_working(holder))
        .map(|(_, seats): (_, usize)| seats.min(k!(HOLD, 6) as usize));
    undrawn + counted.sum::<usize>()
}
