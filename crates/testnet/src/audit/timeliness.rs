//! P5.

use super::{about, data::excused_s};
use crate::{
    availability::{Availability, time_with_quorum},
    records::{BlockRecord, Records},
    scenario::VERDICT_LIMIT,
};
use std::ops::Range;

/// How far the start of a fault, on any machine, may be from the client's idea of it.
const FAULT_SLACK_S: f64 = 0.5;

/// The longest time with a quorum and the data from a block's submission to its verdict: what P5 limits.
pub fn longest_wait_s(records: &Records) -> Option<f64> {
    let outages = records.outages();
    records.blocks.iter().map(|block| wait_s(records, &outages, block)).reduce(f64::max)
}

fn wait_s(records: &Records, outages: &[Range<f64>], block: &BlockRecord) -> f64 {
    let life = records.life(block);
    let own_s = time_with_quorum(outages, life.clone()) - excused_s(records, block);
    match parent_of(records, block) {
        Some(parent) => {
            own_s.min(time_with_quorum(outages, records.life(parent).end.min(life.end)..life.end))
        }
        None => own_s,
    }
}

/// A child has its minute from its parent's verdict, if that comes later.
fn parent_of<'a>(records: &'a Records, block: &BlockRecord) -> Option<&'a BlockRecord> {
    let &slot = records.plan.parents.get(&(block.shard, block.slot))?;
    let at = records.blocks.binary_search_by_key(&(slot, block.shard), |it| (it.slot, it.shard));
    Some(&records.blocks[at.ok()?])
}

/// The longest time with a quorum from an outage's end to the verdict of a block that it held up.
pub fn longest_wait_after_heal_s(records: &Records) -> Option<f64> {
    let outages = records.outages();
    let after_heal_s = |block| {
        let life = records.life(block);
        let heal_s =
            outages.iter().map(|outage| outage.end).find(|heal_s| life.contains(heal_s))?;
        Some(time_with_quorum(&outages, heal_s..life.end).min(wait_s(records, &outages, block)))
    };
    records.blocks.iter().filter_map(after_heal_s).reduce(f64::max)
}

pub fn late_or_guessed(records: &Records) -> Vec<String> {
    let (plan, end_s, excused) = (&records.plan, records.measurements.end_s, records.outages());
    let impossible = Availability::possible(plan).reseated(records.reseatings()).outages(end_s);
    let observed = records.observed_outages();
    let flaw = |block: &BlockRecord| {
        let waited_s = wait_s(records, &excused, block);
        let holds_whole_life = |outage: &Range<f64>| {
            outage.start + FAULT_SLACK_S < block.submitted_s
                && block.final_s.is_some_and(|final_s| final_s < outage.end - FAULT_SLACK_S)
        };
        if waited_s > VERDICT_LIMIT.as_secs_f64() {
            let state = if block.final_s.is_some() { "final only" } else { "not final" };
            let hung_s = waited_s - wait_s(records, &observed, block);
            Some(match hung_s > 0.0 {
                true => format!(
                    "{state} after {waited_s:.1} s, for {hung_s:.1} s of which too many validators hung"
                ),
                false => format!("{state} after {waited_s:.1} s with a quorum"),
            })
        } else if impossible.iter().any(holds_whole_life) {
            Some("submitted and final while no quorum was up and connected".into())
        } else {
            None
        }
    };
    let breach = |block: &BlockRecord| Some(about(block.shard, block.slot, flaw(block)?));
    let mut breaches: Vec<_> = records.blocks.iter().filter_map(breach).collect();
    if records.blocks.len() != plan.blocks.len() {
        let (listed, planned) = (records.blocks.len(), plan.blocks.len());
        breaches.push(format!("the records list {listed} blocks, and the scenario has {planned}"));
    }
    breaches
}
