//! The order in which a leader logs one shard's waiting blocks (W10).
//!
//! The oldest goes first. But a backlog that cannot keep its minute must not make every later block
//! miss it too, so those overtake it. Waits are only the word of peers, and slots need not rise, so
//! neither alone may decide. But where blocks name their parents, slots do rise and none can overtake.

use crate::{settings::Settings, turns::History};
use lattice_ledger::{Ledger, SlotRisk};
use lattice_protocol::ValidatorId;
use std::{cmp::Reverse, collections::BTreeMap};

/// By shard and slot. A block that no peer has told of is new.
pub(crate) type Waits = BTreeMap<(u16, u32), Vec<Told>>;

/// How long a peer says that a block has waited to be logged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Told {
    pub peer: ValidatorId,
    pub wait_us: u64,
}

struct Waiting<'a> {
    slot: u32,
    told: &'a [Told],
    /// The longest of those.
    wait_us: u64,
    /// [`Ledger::slot_risk`]
    risk: Option<SlotRisk>,
}

pub(crate) struct ShardQueue<'a> {
    settings: &'a Settings,
    history: History,
    /// Oldest first.
    blocks: Vec<Waiting<'a>>,
    /// The lanes' time for all shards' waiting blocks.
    work_us: u64,
    is_chain: bool,
}

impl<'a> ShardQueue<'a> {
    pub fn new(
        settings: &'a Settings,
        ledger: &Ledger,
        history: History,
        waits: &[(&(u16, u32), &'a Vec<Told>)],
        work_us: u64,
    ) -> Self {
        let waiting = |&(&(shard, slot), told): &(_, &'a Vec<Told>)| {
            let wait_us = told.iter().map(|it| it.wait_us).max().unwrap_or(0);
            Waiting { slot, told, wait_us, risk: ledger.slot_risk(shard, slot) }
        };
        let mut blocks: Vec<_> = waits.iter().map(waiting).collect();
        blocks
            .sort_by_key(|it| (Reverse(it.wait_us.saturating_sub(settings.same_wait_us)), it.slot));
        let is_chain = waits.first().is_some_and(|((shard, _), _)| ledger.head(*shard).is_some());
        if is_chain {
            blocks.sort_by_key(|it| it.slot);
        }
        Self { settings, history, blocks, work_us, is_chain }
    }

    pub fn keep_only_the_newest(&mut self) {
        if self.is_chain {
            return self.blocks.truncate(1);
        }
        let kept = self.most_at_risk().unwrap_or(self.blocks.len().saturating_sub(1));
        self.blocks = self.blocks.drain(kept..).take(1).collect();
    }

    /// The slot to log next, and its wait. No block overtakes into a place that is kept.
    pub fn next(&mut self, is_place_kept: bool) -> Option<(u32, u64)> {
        let place = match self.is_chain {
            true => self.blocks.first().map(|_| 0)?,
            false => self.most_at_risk().or_else(|| self.in_turn(is_place_kept))?,
        };
        let Waiting { slot, risk, wait_us, .. } = self.blocks.remove(place);
        self.blocks.iter_mut().filter(|it| it.risk == risk).for_each(|it| it.risk = None);
        self.history.note(slot);
        Some((slot, wait_us))
    }

    /// Time gives way to this: a slot that the ledger gives up is lost for good.
    fn most_at_risk(&self) -> Option<usize> {
        let at_risk = self.blocks.iter().enumerate().filter(|(_, it)| it.risk.is_some());
        at_risk.min_by_key(|(_, it)| Reverse(it.risk)).map(|(place, _)| place)
    }

    fn in_turn(&self, is_place_kept: bool) -> Option<usize> {
        let lowest = (0..self.blocks.len()).min_by_key(|&place| self.blocks[place].slot)?;
        let vouched_us = self.oldest_at_a_peer_us(&self.blocks[lowest]);
        let oldest = if vouched_us.is_some() { lowest } else { 0 };
        // Where peers differ on whether the backlog can keep its minute, either may be lying, and
        // half of the turns do for the backlog or for the new blocks.
        let Settings { kept_turns, .. } = *self.settings;
        let turn = self.history.logged % (2 * kept_turns);
        let wait_us = vouched_us.filter(|_| turn % 2 == 1).unwrap_or(self.blocks[0].wait_us);
        Some(match turn {
            0 => 0,
            _ if turn == kept_turns => lowest,
            _ if self.is_hopeless(wait_us) && !is_place_kept => self.overtaker(),
            _ => oldest,
        })
    }

    /// Its least wait at a peer that holds no older block, if that is a long one. A lie about other
    /// blocks cannot undo this.
    fn oldest_at_a_peer_us(&self, block: &Waiting) -> Option<u64> {
        let mut longest_us = BTreeMap::new();
        for Told { peer, wait_us } in self.blocks.iter().flat_map(|it| it.told) {
            longest_us.entry(peer).and_modify(|us| *us = wait_us.max(*us)).or_insert(wait_us);
        }
        let is_oldest = |told: &&Told| {
            told.wait_us >= self.settings.lowest_first_after_us
                && longest_us[&told.peer] - told.wait_us <= self.settings.disorder_us
        };
        block.told.iter().filter(is_oldest).map(|told| told.wait_us).min()
    }

    /// Another shard's flood adds to the work, and must not turn a short line around.
    fn is_hopeless(&self, oldest_us: u64) -> bool {
        oldest_us.saturating_add(self.work_us.min(oldest_us)) > self.settings.overtaken_after_us
    }

    /// Those that follow the last to overtake go in order, or a burst would bury its first. If slots
    /// do not rise, it is just the newest.
    fn overtaker(&self) -> usize {
        let follows = |it: &Waiting| self.history.recent_slots.iter().all(|&slot| it.slot > slot);
        let next = self.blocks.iter().position(follows);
        let is_new = |&place: &usize| self.blocks[place].wait_us <= self.settings.new_for_us;
        next.filter(is_new).unwrap_or(self.blocks.len() - 1)
    }
}
