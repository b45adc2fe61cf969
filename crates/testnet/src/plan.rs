//! Everything that a scenario's seed decides. Each process of a run works out the same plan.

mod blocks;
mod chains;
mod data;
mod lines;
mod links;
mod machines;
mod supplied;
#[cfg(test)]
mod tests;

pub use blocks::{PlannedBlock, Truth};
pub use chains::{Chains, first_head};
pub use lines::{PACKET_HEADER_BYTES, PlannedLines, Uplink};
pub use machines::{HardwareChange, PlannedMachine};

use crate::scenario::{EVERYONE, Event, Kind, Pick, Scenario};
use blocks::Order;
use lattice_protocol::{Digest, INITIAL_STAKE, LaneCount, Rules, ValidatorId};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, time::Duration};

#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub scenario: Scenario,
    /// Each group's members, sorted. Includes `all` and the sites.
    pub groups: BTreeMap<String, Vec<ValidatorId>>,
    /// One for each validator.
    pub machines: Vec<PlannedMachine>,
    pub lines: PlannedLines,
    /// By slot, then shard.
    pub blocks: Vec<PlannedBlock>,
    /// By shard and slot, the slot of a linked block's parent.
    pub parents: BTreeMap<(u16, u32), u32>,
    /// Whose entries simulated censors log beside their own. No scenario file sets it.
    pub spared_by_censors: Vec<ValidatorId>,
}

impl Scenario {
    /// A random stream that depends only on the seed, `purpose` and `index`.
    pub fn rng(&self, purpose: &str, index: u64) -> ChaCha8Rng {
        let parts = [&self.seed.to_be_bytes()[..], &index.to_be_bytes(), purpose.as_bytes()];
        ChaCha8Rng::from_seed(Digest::of(&parts).0)
    }
}

impl Plan {
    pub fn new(scenario: Scenario) -> Self {
        let slowness = machines::draw_slowness(&scenario);
        let mut groups = fill_groups(&scenario, &slowness);
        groups.append(&mut lines::fill_sites(&scenario));
        let lines = PlannedLines::new(&scenario, &groups);
        let machines = machines::plan(&scenario, &slowness, &groups);
        let (blocks, parents) = if scenario.supplied.is_empty() {
            let blocks = blocks::plan(&scenario);
            let parents = chains::parents(&scenario, &blocks);
            (blocks, parents)
        } else {
            (supplied::plan(&scenario), supplied::parents(&scenario))
        };
        Self { scenario, groups, machines, lines, blocks, parents, spared_by_censors: Vec::new() }
    }

    pub fn rules(&self) -> &Rules {
        &self.scenario.rules
    }

    /// As a genesis file lists them, which is not at all unless a group has its own.
    pub fn first_stakes(&self) -> Vec<u64> {
        let mut stakes = Vec::new();
        for (name, group) in &self.scenario.groups {
            let Some(stake) = group.stake else { continue };
            stakes.resize(self.scenario.first_rules().validators.into(), INITIAL_STAKE);
            self.groups[name].iter().for_each(|&member| stakes[usize::from(member)] = stake);
        }
        stakes
    }

    pub fn lanes(&self, validator: ValidatorId, now: Duration) -> LaneCount {
        self.changed_lanes(validator, now).unwrap_or(self.machines[usize::from(validator)].lanes)
    }

    pub fn claimed_lanes(&self, validator: ValidatorId, now: Duration) -> LaneCount {
        let boast = self.machines[usize::from(validator)].claimed_lanes;
        boast.unwrap_or_else(|| self.lanes(validator, now))
    }

    /// They count from the crash on, so that a restart finds them whatever its clock's error.
    fn changed_lanes(&self, validator: ValidatorId, now: Duration) -> Option<LaneCount> {
        let changes = self.scenario.events.iter().filter(|it| it.lanes.is_some() && it.at < now);
        changes.filter(|event| self.is_member(event, validator)).max_by_key(|event| event.at)?.lanes
    }

    pub fn most_lanes(&self) -> usize {
        let later = self.scenario.events.iter().filter_map(|event| event.lanes);
        let all = self.machines.iter().map(|machine| machine.lanes).chain(later);
        all.map(LaneCount::get).max().unwrap_or(1)
    }

    pub fn block(&self, shard: u16, slot: u32) -> Option<&PlannedBlock> {
        blocks::index(&self.blocks, shard, slot).map(|index| &self.blocks[index])
    }

    pub fn blocks_by_due_time(&self) -> Vec<&PlannedBlock> {
        let mut blocks: Vec<_> = self.blocks.iter().collect();
        blocks.sort_by_key(|block| block.due);
        blocks
    }

    /// A note for the user, if the scenario calls for more blocks than there are slots.
    pub fn shortfall(&self) -> Option<String> {
        if let all @ 1.. = self.scenario.supplied.len() {
            let sent = self.blocks.len();
            return (sent < all)
                .then(|| format!("the scenario has time for only {sent} of the {all} blocks"));
        }
        let orders = self.scenario.events.iter().filter_map(|e| Order::of(&self.scenario, e));
        let wanted: usize = orders.map(|order| order.count).sum();
        let placed = self.blocks.iter().filter(|block| block.truth != Truth::Good).count();
        (placed < wanted).then(|| {
            format!("only {placed} of {wanted} bad blocks fit, since each takes a shard's slot")
        })
    }

    /// The members of the event's group, sorted.
    pub fn members(&self, event: &Event) -> &[ValidatorId] {
        event.group.as_ref().and_then(|name| self.groups.get(name)).map_or(&[], Vec::as_slice)
    }

    pub fn is_member(&self, event: &Event, validator: ValidatorId) -> bool {
        self.members(event).binary_search(&validator).is_ok()
    }

    /// The events whose group holds `validator`.
    pub fn events_of(&self, validator: ValidatorId) -> impl Iterator<Item = &Event> {
        self.scenario.events.iter().filter(move |event| self.is_member(event, validator))
    }

    /// The events that govern what `validator` says about `block`: those that are on when the block
    /// is due. Going by that moment lets the audit tell exactly which reports were lies.
    pub fn events_on(
        &self,
        validator: ValidatorId,
        block: &PlannedBlock,
    ) -> impl Iterator<Item = &Event> {
        let due = block.due;
        self.events_of(validator).filter(move |event| event.covers(due))
    }

    /// The event that made the block bad.
    pub(crate) fn spoiler(&self, block: &PlannedBlock) -> Option<&Event> {
        self.scenario.events.get(block.spoiled_by?)
    }

    /// The time that the block's units stand for, on the median machine.
    pub fn declared(&self, block: &PlannedBlock) -> Duration {
        match self.spoiler(block).map(|event| event.kind) {
            Some(Kind::SlowBlocks { declares: Some(declared), .. }) => declared,
            _ => block.work,
        }
    }

    /// Whether the block's producer keeps its data from anyone.
    pub fn is_withheld(&self, block: &PlannedBlock) -> bool {
        (0..self.rules().validators).any(|validator| !self.has_data(block, validator))
    }

    pub fn has_data(&self, block: &PlannedBlock, validator: ValidatorId) -> bool {
        let Some(event @ Event { data_for: Some(name), .. }) = self.spoiler(block) else {
            return true;
        };
        self.is_member(event, validator)
            || self.groups.get(name).is_some_and(|group| group.contains(&validator))
    }

    /// Whether it is a bad block for which whoever is drawn to back it lies.
    pub(crate) fn finds_backers(&self, block: &PlannedBlock) -> bool {
        self.spoiler(block).is_some_and(|event| event.group.is_none())
    }

    /// How many may lie for each such block.
    pub(crate) fn most_liars_for_a_block(&self) -> usize {
        if !self.scenario.traffic.few_liars {
            return usize::MAX;
        }
        let grouped: usize = self.scenario.groups.values().map(|it| usize::from(it.count)).sum();
        let blocks = self.blocks.iter().filter(|block| self.finds_backers(block)).count();
        (self.rules().faulty().saturating_sub(grouped) / blocks.max(1)).max(1)
    }

    /// Whether `validator`, if it is drawn to back this block, vouches for it falsely.
    pub(crate) fn backs_falsely(&self, block: &PlannedBlock, validator: ValidatorId) -> bool {
        let event = self.spoiler(block);
        event.is_some_and(|event| event.group.is_none() || self.is_member(event, validator))
    }

    /// Whether `validator` approves this block falsely in any role.
    pub(crate) fn covers_up(&self, block: &PlannedBlock, validator: ValidatorId) -> bool {
        block.truth != Truth::Good
            && self.events_on(validator, block).any(|event| event.kind == Kind::CoverUp)
    }

    /// The estimate that `validator` claims if it vouches for this bad block. `None` if it never
    /// would.
    pub(crate) fn false_claim_us(
        &self,
        block: &PlannedBlock,
        validator: ValidatorId,
    ) -> Option<u64> {
        if !self.backs_falsely(block, validator) && !self.covers_up(block, validator) {
            return None;
        }
        if let Kind::SlowBlocks { claim: Some(claim), .. } = self.spoiler(block)?.kind {
            return Some(claim.as_micros() as u64);
        }
        let index =
            u64::from(block.slot) << 32 | u64::from(block.shard) << 16 | u64::from(validator);
        let limit_us = self.rules().back_limit_us;
        Some(self.scenario.rng("claim", index).random_range(limit_us / 2..=limit_us))
    }

    /// The same, but `None` too if it would say so only in a reading.
    pub(crate) fn staked_claim_us(
        &self,
        block: &PlannedBlock,
        validator: ValidatorId,
    ) -> Option<u64> {
        let backing = self.spoiler(block).filter(|_| self.backs_falsely(block, validator));
        let covering = self.events_on(validator, block).filter(|event| event.kind == Kind::CoverUp);
        let is_staked = backing.into_iter().chain(covering).any(|event| !event.unstaked);
        self.false_claim_us(block, validator).filter(|_| is_staked)
    }
}

/// The time of a made-up vouch: the longest up to `time_us` that ends in 777, which tells it from
/// one that was measured.
pub(crate) fn marked(time_us: u128) -> u128 {
    time_us.saturating_sub(777) / 1000 * 1000 + 777
}

fn fill_groups(scenario: &Scenario, slowness: &[f64]) -> BTreeMap<String, Vec<ValidatorId>> {
    let mut free: Vec<ValidatorId> = (0..scenario.rules.validators).collect();
    let mut groups = BTreeMap::from([(EVERYONE.to_owned(), free.clone())]);
    let by_speed =
        |a: &u16, b: &u16| slowness[usize::from(*a)].total_cmp(&slowness[usize::from(*b)]);
    for name in scenario.joining_groups().rev() {
        let first = free.len().saturating_sub(scenario.groups[name].count.into());
        groups.insert(name.clone(), free.split_off(first));
    }
    for (index, (name, group)) in scenario.groups.iter().enumerate() {
        if groups.contains_key(name) {
            continue;
        }
        match group.pick {
            Pick::Random => free.shuffle(&mut scenario.rng("group", index as u64)),
            Pick::Slowest => free.sort_by(|a, b| by_speed(b, a)),
            Pick::Fastest => free.sort_by(by_speed),
            Pick::First => free.sort(),
        }
        let mut members: Vec<_> = free.drain(..usize::from(group.count).min(free.len())).collect();
        members.sort();
        groups.insert(name.clone(), members);
    }
    groups
}
