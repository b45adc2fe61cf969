//! What the planner keeps of each shard: how long its blocks are (W2), and its clock, which makes a
//! shard that floods wait for the others (W10).

use crate::{
    data_wait::{DataWait, RecentWaits},
    settings::Settings,
};
use lattice_ledger::OpenBlock;

#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    /// By shard, up to the highest that has had a block.
    shards: Vec<Shard>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shard {
    /// What its blocks are charged moves it on, so a shard that takes over its share waits behind the others.
    pub clock_us: u64,
    /// All that its blocks have been charged beyond [`Settings::turn_us`].
    surcharges_us: u64,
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
        let shard = self.shard_mut(open.block.shard);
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
