//! Every block that a scenario calls for.

use super::chains::FIRST_HEAD_SLOT;
use crate::scenario::{Event, Kind, Scenario};
use lattice_protocol::HexBytes;
use rand::{RngExt, distr::weighted::WeightedIndex};
use rand_distr::{Exp1, StandardNormal};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const WORK_LOG_SD: f64 = 0.5;
const SHARE_OF_BACK_LIMIT: f64 = 0.8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Truth {
    Good,
    Slow,
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedBlock {
    pub shard: u16,
    pub slot: u32,
    /// When it is submitted, from the scenario's start.
    pub due: Duration,
    pub truth: Truth,
    /// Its time on the median machine.
    pub work: Duration,
    /// The index of the event that made it bad.
    pub spoiled_by: Option<usize>,
}

impl PlannedBlock {
    pub fn salt(&self, scenario: &Scenario) -> HexBytes<32> {
        HexBytes(scenario.rng("salt", u64::from(self.slot) << 16 | u64::from(self.shard)).random())
    }
}

/// The bad blocks that one event calls for.
pub(super) struct Order {
    pub count: usize,
    truth: Truth,
    /// `None` keeps the work of the block that is replaced.
    work: Option<Duration>,
    span: Duration,
}

impl Order {
    pub fn of(scenario: &Scenario, event: &Event) -> Option<Self> {
        let (per_minute, truth, work) = match event.kind {
            Kind::SlowBlocks { per_minute, work, .. } => (per_minute, Truth::Slow, Some(work)),
            Kind::InvalidBlocks { per_minute } => (per_minute, Truth::Invalid, None),
            _ => return None,
        };
        let end = event.until.map_or(scenario.duration, |until| until.min(scenario.duration));
        let span = end.saturating_sub(event.at);
        let count = (per_minute * span.as_secs_f64() / 60.0).round() as usize;
        Some(Self { count, truth, work, span })
    }
}

pub(super) fn plan(scenario: &Scenario) -> Vec<PlannedBlock> {
    let zipf = |rank| f64::from(rank).powf(-scenario.traffic.skew);
    let weights: Vec<f64> = (1..=scenario.shards_in_the_end()).map(zipf).collect();
    let shortest_slot = scenario.slot_of(0).min(scenario.slot);
    let end = scenario.producers_time(scenario.duration);
    let slots = (0..).take_while(|&slot| shortest_slot * slot < end);
    let blocks = slots.flat_map(|slot| good_blocks(scenario, &weights, slot));
    let is_sent =
        |it: &PlannedBlock| it.due < scenario.duration && scenario.is_producing(it.shard, it.due);
    let is_taken = |it: &PlannedBlock| it.slot == FIRST_HEAD_SLOT && scenario.is_linked(it.shard);
    let mut blocks: Vec<_> = blocks.filter(|it| is_sent(it) && !is_taken(it)).collect();
    let shards = WeightedIndex::new(&weights).expect("weights are positive");
    for (spoiler, event) in scenario.events.iter().enumerate() {
        let Some(Order { count, truth, work, span }) = Order::of(scenario, event) else { continue };
        let mut rng = scenario.rng("bad-blocks", spoiler as u64);
        // A moment whose slot has no good block left is drawn again, but not for ever.
        let placed = (0..100 * count.min(blocks.len())).filter_map(|_| {
            let due = event.at + span.mul_f64(rng.random());
            let first = rng.sample(&shards) as u16;
            let made = scenario.producers_time(due);
            let slot = |shard| (made.as_nanos() / scenario.slot_of(shard).as_nanos()) as u32;
            let found = ((first..scenario.shards_in_the_end()).chain(0..first))
                .filter_map(|shard| index(&blocks, shard, slot(shard)))
                .find(|&found| blocks[found].truth == Truth::Good)?;
            let block = &mut blocks[found];
            let (work, spoiled_by) = (work.unwrap_or(block.work), Some(spoiler));
            *block = PlannedBlock { due, truth, work, spoiled_by, ..*block };
            Some(())
        });
        placed.take(count).for_each(drop);
    }
    blocks
}

pub(super) fn index(blocks: &[PlannedBlock], shard: u16, slot: u32) -> Option<usize> {
    blocks.binary_search_by_key(&(slot, shard), |block| (block.slot, block.shard)).ok()
}

/// The longest block that is promised acceptance.
pub(super) fn good_cap(scenario: &Scenario) -> Duration {
    Duration::from_micros(scenario.rules.back_limit_us).mul_f64(SHARE_OF_BACK_LIMIT)
}

/// When a shard has its turn. The shards' turns are spread evenly over their period.
pub(super) fn due(scenario: &Scenario, shard: u16, turn: u32) -> Duration {
    let (period, shards) = (scenario.slot_of(shard), scenario.shards_in_the_end());
    scenario.real_time(period * turn + period * shard.into() / shards.into())
}

/// One slot's blocks. The heaviest go to the shards that a weighted draw puts first.
fn good_blocks(scenario: &Scenario, weights: &[f64], slot: u32) -> Vec<PlannedBlock> {
    let (shards, mut rng) = (scenario.shards_in_the_end(), scenario.rng("work", slot.into()));
    let cap = good_cap(scenario);
    let mut draw_work = || {
        let spread = (WORK_LOG_SD * rng.sample::<f64, _>(StandardNormal)).exp();
        scenario.traffic.work.mul_f64(spread).min(cap)
    };
    let mut works: Vec<Duration> = (0..shards).map(|_| draw_work()).collect();
    works.sort();
    let draw_place = |(shard, weight)| (rng.sample::<f64, _>(Exp1) / weight, shard);
    let mut order: Vec<(f64, u16)> = (0..shards).zip(weights).map(draw_place).collect();
    order.sort_by(|a, b| a.0.total_cmp(&b.0));
    let block = |((_, shard), work): ((f64, u16), Duration)| {
        let due = due(scenario, shard, slot);
        PlannedBlock { shard, slot, due, truth: Truth::Good, work, spoiled_by: None }
    };
    let mut blocks: Vec<_> = order.into_iter().zip(works.into_iter().rev()).map(block).collect();
    blocks.sort_by_key(|block| block.shard);
    blocks
}
