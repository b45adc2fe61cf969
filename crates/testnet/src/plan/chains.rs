//! Which block each block of a linked shard builds on.

use super::{Plan, PlannedBlock, Truth};
use crate::scenario::Scenario;
use lattice_protocol::{Manifest, Parent};
use std::{collections::BTreeMap, time::Duration};

/// The slot of a linked shard's first head, in which the shard makes no block.
pub(super) const FIRST_HEAD_SLOT: u32 = 0;
/// About what a producer needs to hear of a rejection.
const USUALLY_MISLED_FOR: Duration = Duration::from_secs(3);

impl Scenario {
    /// A shard that is added later, or left to another client, has no head.
    pub fn is_linked(&self, shard: u16) -> bool {
        let own = self.rules.shards.saturating_sub(self.traffic.idle_shards);
        shard < self.traffic.linked_shards.min(own)
    }

    /// As a genesis file lists them. A chain's own shard starts at the parent of its first block.
    pub fn first_heads(&self) -> BTreeMap<u16, Parent> {
        let linked = (0..self.rules.shards).filter(|&shard| self.is_linked(shard));
        let supplied = self.supplied.iter().rev().map(|it| (it.block.shard, it.block.parent));
        let firsts = BTreeMap::from_iter(supplied).into_iter();
        let supplied = firsts.filter_map(|(shard, parent)| Some((shard, parent?)));
        linked.map(|shard| (shard, first_head())).chain(supplied).collect()
    }
}

pub fn first_head() -> Parent {
    Parent { slot: FIRST_HEAD_SLOT, digest: <_>::default(), result: <_>::default() }
}

/// A producer's view of its chain.
struct Line {
    latest: u32,
    /// When it gives up the bad block that it builds on, and that block's parent.
    retreat: Option<(Duration, u32)>,
}

/// By shard and slot, each one's parent's slot. `blocks` are in the order of their slots.
pub(super) fn parents(scenario: &Scenario, blocks: &[PlannedBlock]) -> BTreeMap<(u16, u32), u32> {
    let misled_for = scenario.traffic.misled_for.map_or(USUALLY_MISLED_FOR, |it| it.0);
    let mut lines = BTreeMap::new();
    let link = |block: &PlannedBlock| {
        let line =
            lines.entry(block.shard).or_insert(Line { latest: FIRST_HEAD_SLOT, retreat: None });
        let retreat = line.retreat.take_if(|&mut (at, _)| block.due >= at);
        let parent = retreat.map_or(line.latest, |(_, slot)| slot);
        if block.truth != Truth::Good {
            line.retreat.get_or_insert((block.due + misled_for, parent));
        }
        line.latest = block.slot;
        ((block.shard, block.slot), parent)
    };
    blocks.iter().filter(|block| scenario.is_linked(block.shard)).map(link).collect()
}

/// The blocks that a run's producers have made, as their children name them.
#[derive(Default)]
pub struct Chains(BTreeMap<(u16, u32), Parent>);

impl Chains {
    /// Gives a planned block its parent, if it has one: the nearest of its ancestors that has been made.
    pub fn link(&mut self, plan: &Plan, block: impl Into<Manifest>) -> Manifest {
        let block @ Manifest { shard, .. } = block.into();
        let parent_of = |slot: &u32| plan.parents.get(&(shard, *slot)).copied();
        let Some(planned) = parent_of(&block.slot) else { return block };
        let mut ancestors = std::iter::successors(Some(planned), parent_of);
        let parent = ancestors.find_map(|slot| self.0.get(&(shard, slot)).copied());
        let block = Manifest { parent: Some(parent.unwrap_or_else(first_head)), ..block };
        self.0.insert((shard, block.slot), block.as_parent());
        block
    }
}
