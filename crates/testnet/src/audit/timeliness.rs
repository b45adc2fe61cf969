//! P5.

use super::{about, data::excused};
use crate::{
    availability::{Availability, time_with_quorum},
    records::{BlockRecord, Records},
    scenario::VERDICT_LIMIT,
};
use std::ops::Range;

/// How far the start of a fault, on any machine, may be from the client's idea of it.
const FAULT_SLACK_S: f64 = 0.5;

/// A block, and the times in its life at which it or an open ancestor was not yet submitted with its data.
struct Waiting<'a> {
    block: &'a BlockRecord,
    life: Range<f64>,
    unsubmitted: Vec<Range<f64>>,
}

impl<'a> Waiting<'a> {
    fn all(records: &'a Records) -> Vec<Self> {
        let mut all: Vec<Self> = Vec::new();
        // They are in the order of their slots, so parents come first.
        for block in &records.blocks {
            let (life, mut unsubmitted) =
                (records.life(block), Vec::from_iter(excused(records, block)));
            let parent = records.plan.parents.get(&(block.shard, block.slot)).and_then(|&slot| {
                all.binary_search_by_key(&(slot, block.shard), |it| (it.block.slot, it.block.shard))
                    .ok()
            });
            if let Some(parent) = parent.map(|at| &all[at]) {
                unsubmitted.push(life.start..parent.life.start);
                unsubmitted.extend_from_slice(&parent.unsubmitted);
            }
            unsubmitted.retain(|span| span.end > life.start);
            all.push(Self { block, life, unsubmitted: merged(unsubmitted) });
        }
        all
    }

    /// What P5 limits, from `start_s` on.
    fn since(&self, start_s: f64, outages: &[Range<f64>]) -> f64 {
        time_with_quorum(&merged([outages, &self.unsubmitted].concat()), start_s..self.life.end)
    }

    fn wait_s(&self, outages: &[Range<f64>]) -> f64 {
        self.since(self.life.start, outages)
    }
}

/// The same times, with no moment in two of them.
fn merged(mut spans: Vec<Range<f64>>) -> Vec<Range<f64>> {
    spans.retain(|span| !span.is_empty());
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    spans.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
    spans
}

/// The longest time with a quorum and the data from a block's submission to its verdict: what P5 limits.
pub fn longest_wait_s(records: &Records) -> Option<f64> {
    let outages = records.outages();
    Waiting::all(records).iter().map(|it| it.wait_s(&outages)).reduce(f64::max)
}

/// The longest time with a quorum from an outage's end to the verdict of a block that it held up.
pub fn longest_wait_after_heal_s(records: &Records) -> Option<f64> {
    let outages = records.outages();
    let after_heal_s = |waiting: &Waiting| {
        let heal_s =
            outages.iter().map(|it| it.end).find(|heal_s| waiting.life.contains(heal_s))?;
        Some(waiting.since(heal_s, &outages))
    };
    Waiting::all(records).iter().filter_map(after_heal_s).reduce(f64::max)
}

pub fn late_or_guessed(records: &Records) -> Vec<String> {
    let (plan, end_s, excused) = (&records.plan, records.measurements.end_s, records.outages());
    let impossible = Availability::possible(plan).reseated(records.reseatings()).outages(end_s);
    let observed = records.observed_outages();
    let flaw = |waiting: &Waiting| {
        let (block, waited_s) = (waiting.block, waiting.wait_s(&excused));
        let holds_whole_life = |outage: &Range<f64>| {
            outage.start + FAULT_SLACK_S < block.submitted_s
                && block.final_s.is_some_and(|final_s| final_s < outage.end - FAULT_SLACK_S)
        };
        if waited_s > VERDICT_LIMIT.as_secs_f64() {
            let state = if block.final_s.is_some() { "final only" } else { "not final" };
            let hung_s = waited_s - waiting.wait_s(&observed);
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
    let breach = |it: &Waiting| Some(about(it.block.shard, it.block.slot, flaw(it)?));
    let mut breaches: Vec<_> = Waiting::all(records).iter().filter_map(breach).collect();
    if records.blocks.len() != plan.blocks.len() {
        let (listed, planned) = (records.blocks.len(), plan.blocks.len());
        breaches.push(format!("the records list {listed} blocks, and the scenario has {planned}"));
    }
    breaches
}
