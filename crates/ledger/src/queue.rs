//! Which logged blocks the lanes have room for (B0).
//!
//! Starting a whole backlog at once would make every seat late, and late seats draw more.

use crate::{
    Answer, OpenBlock, Phase, SECOND_US, Seat,
    blocks::Blocks,
    seating::{Drawable, Seating},
};
use lattice_protocol::BlockRef;
use lattice_rules::k;

/// Undisputed blocks that one shard may have under way.
pub const ROUTINE_BLOCKS_MAX: usize = 6;
/// A block that has waited this long could not be checked in the time left.
const LONGEST_WAIT_US: u64 = 35 * SECOND_US;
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
    let room = drawable.map_or(0, |drawable| k!(LOAD, 30) as usize * drawable.count() / 10);
    let mut load: usize = blocks.iter().map(|open| seats_to_serve(seating, open)).sum();
    for open in queue {
        let of_its_shard = &mut under_way[usize::from(open.block.shard)];
        if load < room && *of_its_shard < ROUTINE_BLOCKS_MAX {
            (load, *of_its_shard) = (load + usual_seats(seating), *of_its_shard + 1);
            turns.started.push(open.reference);
        } else if seating.now_us >= open.logged_us + LONGEST_WAIT_US {
            turns.expired.push(open.reference);
        }
    }
    turns
}

fn usual_seats(seating: &Seating) -> usize {
    usize::from(seating.rules.backers) + usize::from(seating.rules.checkers)
}

/// The executions that a block under way still asks of its backers and checkers.
fn seats_to_serve(seating: &Seating, open: &OpenBlock) -> usize {
    let is_being_served = |seat: &&Seat| {
        let holder = seating.roster.get(seat.validator);
        seat.answer == Answer::Awaited
            && holder.absent.is_none()
            && holder.answered_us.max(holder.greeted_us.unwrap_or(0)) + IDLE_AFTER_US
                > seating.now_us
    };
    match open.phase {
        Phase::Queued => 0,
        Phase::Backing => usual_seats(seating),
        Phase::Checking => open.checkers.iter().filter(is_being_served).count(),
        Phase::Disputed(_) => {
            open.checkers.iter().filter(is_being_served).count() * k!(DSEAT, 1) as usize
                + k!(DLOAD, 0) as usize * seating.rules.quorum().saturating_sub(open.evidence.len())
                    / 100
        }
    }
}
