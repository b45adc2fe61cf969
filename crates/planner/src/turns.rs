//! What the planner keeps of each shard: how long its blocks are (W2), and its clock, which makes a
//! shard that floods wait for the others (W10).

use crate::{
    data_wait::{DataWait, RecentWaits},
    settings::Settings,
};
use lattice_ledger::{Accepted, OpenBlock};
use std::cmp::Reverse;

/// How far back a shard's usual pace is averaged. What a new planner sees counts as spread over a third of it at least.
const PACE_MEMORY_US: u64 = 60_000_000;
const MILLION: u64 = 1_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    /// By shard, up to the highest that has had a block.
    shards: Vec<Shard>,
    /// The time in which the door had room, fading as each shard's `accepted_ppm` does.
    calm_us: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shard {
    /// What its blocks are charged moves it on, so a shard that takes over its share waits behind the others.
    pub clock_us: u64,
    /// All that its blocks have been charged beyond [`Settings::turn_us`].
    surcharges_us: u64,
    /// Its blocks that were accepted while the door had room, in millionths. Older ones count less.
    accepted_ppm: u64,
    /// It runs ahead only if the shard logs blocks much faster than that.
    paced_us: u64,
    pub history: History,
    /// A moving average of its accepted blocks' lengths, which leans to the longer.
    pub length_us: Option<u64>,
    pub data_waits: RecentWaits,
    /// When the newest of its accepted blocks was logged.
    pub served_us: u64,
}

/// What a shard has logged.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct History {
    pub logged: u64,
    /// Those of its last few blocks, in no order.
    pub recent_slots: [u32; 4],
}

/// A block's place among all that are open.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    turn_us: u64,
    /// Its shard's when it was logged. Later ones put its turn back.
    surcharges_us: u64,
    charged_us: u64,
}

impl History {
    pub fn note(&mut self, slot: u32) {
        self.recent_slots[self.logged as usize % self.recent_slots.len()] = slot;
        self.logged += 1;
    }
}

impl Turns {
    /// After a height of `step_us`, while the door has room.
    pub fn note_pace(&mut self, accepted: &[Accepted], step_us: u64) {
        let faded =
            |amount: u64| amount * (PACE_MEMORY_US / 1000) / ((PACE_MEMORY_US + step_us) / 1000);
        self.calm_us = faded(self.calm_us) + step_us;
        self.shards.iter_mut().for_each(|shard| shard.accepted_ppm = faded(shard.accepted_ppm));
        accepted.iter().for_each(|it| self.shard_mut(it.open.block.shard).accepted_ppm += MILLION);
    }

    /// Two-thirds of the shard's usual time between blocks, so that it can work off a backlog.
    fn spacing_us(&self, settings: &Settings, shard: u16) -> u64 {
        let accepted_ppm = self.shard(shard).accepted_ppm.max(1);
        let usual_us = self.calm_us.max(PACE_MEMORY_US / 3) * MILLION / accepted_ppm;
        (usual_us * 2 / 3).min(settings.turn_us)
    }

    /// The rank of a shard's `nth` block from now, which has waited so long. Shards whose slots are shorter than a
    /// turn soon have their clocks far ahead. Among those, the ones that keep to their usual pace share a
    /// backlog oldest first. By turns, the busiest would bear all of it.
    pub fn at_the_door(
        &self,
        settings: &Settings,
        shard: u16,
        (nth, wait_us): (u64, u64),
        now_us: u64,
    ) -> (u64, Reverse<u64>) {
        let Shard { clock_us, paced_us, .. } = self.shard(shard);
        let turn_us = clock_us.max(now_us) + nth * settings.turn_us;
        let far_us = now_us + settings.furthest_turn_us / 2;
        if clock_us < far_us {
            return (turn_us, Reverse(u64::MAX));
        }
        let paced_us = paced_us.max(now_us) + nth * self.spacing_us(settings, shard);
        let is_usual = paced_us <= now_us + settings.turn_us;
        (if is_usual { far_us } else { turn_us }, Reverse(wait_us))
    }

    pub fn shard(&self, shard: u16) -> Shard {
        self.shards.get(usize::from(shard)).copied().unwrap_or_default()
    }

    fn shard_mut(&mut self, shard: u16) -> &mut Shard {
        self.shards.resize(self.shards.len().max(usize::from(shard) + 1), Shard::default());
        &mut self.shards[usize::from(shard)]
    }

    pub fn note_length(&mut self, shard: u16, length_us: u64) {
        let usual_us = self.shard_mut(shard).length_us.get_or_insert(length_us);
        let memory = if length_us > *usual_us { 1 } else { 5 };
        *usual_us = (memory * *usual_us + length_us) / (memory + 1);
    }

    pub fn note_data_wait(&mut self, accepted: &OpenBlock, wait: &DataWait) {
        let shard = self.shard_mut(accepted.block.shard);
        shard.data_waits.note(wait);
        shard.served_us = shard.served_us.max(accepted.logged_us);
    }

    /// Gives a block its turn when it is logged.
    pub fn ticket(&mut self, settings: &Settings, open: &OpenBlock) -> Ticket {
        let spacing_us = self.spacing_us(settings, open.block.shard);
        let shard = self.shard_mut(open.block.shard);
        shard.paced_us =
            shard.paced_us.clamp(open.logged_us, open.logged_us + 2 * settings.turn_us)
                + spacing_us;
        let furthest_us = open.logged_us + settings.furthest_turn_us;
        let turn_us = shard.clock_us.clamp(open.logged_us, furthest_us);
        shard.clock_us = turn_us + settings.turn_us;
        shard.history.note(open.block.slot);
        Ticket { turn_us, surcharges_us: shard.surcharges_us, charged_us: 0 }
    }

    /// Sets what the block is charged for its runs. That falls again if those who were against it
    /// turn out to be liars.
    pub fn surcharge(&mut self, open: &OpenBlock, ticket: &mut Ticket, surcharge_us: u64) {
        let shard = self.shard_mut(open.block.shard);
        let before_us = std::mem::replace(&mut ticket.charged_us, surcharge_us);
        shard.clock_us = (shard.clock_us + surcharge_us).saturating_sub(before_us);
        shard.surcharges_us = shard.surcharges_us + surcharge_us - before_us;
    }

    pub fn turn_us(&self, settings: &Settings, open: &OpenBlock, ticket: Ticket) -> u64 {
        let surcharges_us = self.shard(open.block.shard).surcharges_us;
        let turn_us = (ticket.turn_us + surcharges_us).saturating_sub(ticket.surcharges_us);
        turn_us.clamp(open.logged_us, open.logged_us + settings.furthest_turn_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    /// Shards 0 and 1 usually have six blocks a second and one. Shard 2 has had one too, and now floods.
    #[test]
    fn a_backlog_goes_oldest_first_among_shards_that_keep_their_usual_pace() {
        let (settings, now_us) = (Settings::default(), 100 * SECOND_US);
        let shard = |a_second: u64, ahead_s: u64| Shard {
            clock_us: now_us + settings.furthest_turn_us,
            accepted_ppm: 60 * a_second * MILLION,
            paced_us: now_us + ahead_s * SECOND_US,
            ..Shard::default()
        };
        let shards = vec![shard(6, 0), shard(1, 0), shard(1, 10), Shard::default()];
        let turns = Turns { shards, calm_us: PACE_MEMORY_US };
        let rank = |&(shard, nth, waited_s): &(u16, u64, u64)| {
            turns.at_the_door(&settings, shard, (nth, waited_s * SECOND_US), now_us)
        };
        let (quiet, older, newer, flood) = ((3, 0, 0), (0, 20, 9), (1, 0, 7), (2, 0, 30));
        assert!([quiet, older, newer, flood].iter().map(rank).is_sorted_by(|a, b| a < b));
    }
}
