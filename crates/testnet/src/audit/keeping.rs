//! P8.

use super::about;
use crate::{
    records::{BlockRecord, Download, Got, Records},
    scenario::{Disk, Event, Kind},
};
use lattice_protocol::ValidatorId;
use std::collections::BTreeSet;

/// Whether its members may have dropped bytes that they were counted on for.
fn may_lose_bytes(event: &Event) -> bool {
    event.kind.is_dishonest() || matches!(event.kind, Kind::Crash { disk: Disk::Empty | Disk::Old })
}

/// Whether over a third have lied, have lost a disk since the block came, or are away at the end.
fn is_past_the_budget(records: &Records, block: &BlockRecord) -> bool {
    let (plan, end_s, availability) =
        (&records.plan, records.measurements.end_s, records.availability());
    let is_since =
        |event: &&Event| event.until.is_none_or(|it| it.as_secs_f64() > block.submitted_s);
    let losses = plan.scenario.events.iter().filter(|it| may_lose_bytes(it)).filter(is_since);
    let mut faulty: BTreeSet<ValidatorId> =
        losses.flat_map(|it| plan.members(it)).copied().collect();
    let (seated, up) = (availability.seated_at(end_s), availability.quorum_at(end_s));
    faulty.extend(seated.0.iter().filter(|id| up.binary_search(id).is_err()));
    faulty.len() > seated.0.len() - seated.quorum()
}

pub fn lost_bytes(records: &Records) -> Vec<String> {
    let kept_s = f64::from(records.plan.scenario.traffic.data_rules.unwrap_or_default().kept_s);
    let breach = |Download { shard, slot, part, validator, at_s, got }: &Download| {
        let block = records.blocks.iter().find(|it| (it.shard, it.slot) == (*shard, *slot))?;
        // The log's time passes no faster than the client's, and the block was accepted after this.
        let is_promised = *at_s < block.submitted_s + kept_s;
        let flaw = match got {
            Got::Others => format!("validator {validator} served other bytes as its {part}"),
            Got::Nothing(cause) if is_promised && !is_past_the_budget(records, block) => {
                format!("validator {validator} could not serve its {part}: {cause}")
            }
            Got::Its | Got::Nothing(_) => return None,
        };
        Some(about(*shard, *slot, flaw))
    };
    records.measurements.downloads.iter().filter_map(breach).collect()
}
