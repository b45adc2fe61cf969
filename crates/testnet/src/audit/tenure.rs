//! Who held the seats over a run, and whether each change was one that the scenario asked for.

use crate::{
    records::{EraEnd, Records},
    scenario::Kind,
};
use lattice_protocol::{ValidatorId, Verdict};
use std::collections::BTreeSet;

pub(super) enum Step<'a> {
    Verdict(&'a Verdict),
    Handover(&'a EraEnd),
}

/// In the order of the log. A handover comes after the verdicts of its own height.
pub(super) fn steps(records: &Records) -> Vec<Step<'_>> {
    let slashing = records.verdicts.iter().filter(|verdict| !verdict.slashed.is_empty());
    let eras = records.measurements.eras.iter().map(Step::Handover);
    let mut steps: Vec<_> = slashing.map(Step::Verdict).chain(eras).collect();
    steps.sort_by_key(|step| match step {
        Step::Verdict(verdict) => verdict.closed_us,
        Step::Handover(era) => era.time_us,
    });
    steps
}

/// P6: an operator that was never slashed keeps its seat, and its keys unless it rotates them.
pub fn ousted(records: &Records) -> Vec<String> {
    let (mut slashed, mut breaches) = (BTreeSet::<ValidatorId>::new(), Vec::new());
    let does = |id, kind| records.plan.events_of(id).any(|event| event.kind == kind);
    for step in steps(records) {
        match step {
            Step::Verdict(verdict) => slashed.extend(&verdict.slashed),
            Step::Handover(EraEnd { height, replaced, rotated, .. }) => {
                let replaced = replaced
                    .iter()
                    .filter(|&&id| !(slashed.remove(&id) && does(id, Kind::ReplaceSlashed)));
                let rotated = rotated.iter().filter(|&&id| !does(id, Kind::RotateKeys));
                let describe =
                    |id| format!("{id} loses its keys for no cause after height {height}");
                breaches.extend(replaced.chain(rotated).map(describe));
            }
        }
    }
    breaches
}

/// P7: a block that came while its shard was not open gets no verdict.
pub fn on_shut_shards(records: &Records) -> Vec<String> {
    let strays = records.verdicts.iter().filter(|it| !records.is_open_at(it.shard, it.logged_us));
    strays
        .map(|it| super::about(it.shard, it.slot, "logged while its shard was not open"))
        .collect()
}

/// The most seats that were held at once by members of lying groups, or by slashed operators.
pub fn most_liars_seated(records: &Records) -> usize {
    let lying = records.plan.scenario.events.iter().filter(|event| event.kind.is_dishonest());
    let members: BTreeSet<_> = lying.flat_map(|event| records.plan.members(event)).collect();
    let (mut others, mut most) = (BTreeSet::<ValidatorId>::new(), 0);
    for step in steps(records) {
        match step {
            Step::Verdict(verdict) => {
                let stayed = |&&id: &&ValidatorId| {
                    let meanwhile = records.eras_before(verdict.closed_us).iter().rev();
                    let mut meanwhile =
                        meanwhile.take_while(|era| era.time_us >= verdict.logged_us);
                    !meanwhile.any(|era| era.unseats(id))
                };
                others.extend(
                    verdict.slashed.iter().filter(|id| !members.contains(id)).filter(stayed),
                );
            }
            Step::Handover(era) => others.retain(|&id| !era.unseats(id)),
        }
        most = most.max(others.len());
    }
    members.len() + most
}
