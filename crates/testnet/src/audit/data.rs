//! When a block's data could be had, and P5's ban on verdicts for lack of it.

use super::about;
use crate::{
    plan::PlannedBlock,
    records::{BlockRecord, Records},
    scenario::Kind,
};
use lattice_api::wire::word;
use lattice_protocol::{Alarm, Decision, Reason, ValidatorId, Verdict};
use std::{ops::Range, time::Duration};

/// Among many, it takes so many votes to refuse a block.
const LEAST_MARGIN: usize = 33;

/// A part of a block's life, in which a quorum was up and connected.
struct Supply {
    span: Range<f64>,
    /// Of those validators, how many could get its data and how many could not.
    holders: usize,
    lacking: usize,
    /// The holders who do not lie for it.
    witnesses: usize,
    quorum: usize,
}

/// Empty if the scenario keeps its data from no one.
fn supplies(records: &Records, record: &BlockRecord) -> Vec<Supply> {
    let (plan, life) = (&records.plan, records.life(record));
    let droughts = || plan.scenario.events.iter().filter(|event| event.kind == Kind::NoData);
    let may_lack = |block: &&PlannedBlock| {
        droughts().next().is_some() || plan.is_withheld(block) || plan.withholding(block).is_some()
    };
    let Some(block) = plan.block(record.shard, record.slot).filter(may_lack) else {
        return Vec::new();
    };
    let availability = records.availability();
    let supply = |steady: Range<f64>| {
        let span = steady.start.max(life.start)..steady.end.min(life.end);
        let time_s = (!span.is_empty()).then(|| span.start.midpoint(span.end))?;
        let time = Duration::try_from_secs_f64(time_s).unwrap_or_default();
        let has_data = |&&id: &&ValidatorId| {
            plan.has_data(block, id)
                && plan.released(block).is_some_and(|at| at <= time)
                && !droughts().any(|event| event.covers(time) && plan.is_member(event, id))
        };
        let up = Some(availability.quorum_at(time_s)).filter(|up| !up.is_empty())?;
        let (holders, quorum) =
            (up.iter().filter(has_data).count(), availability.seated_at(time_s).quorum());
        let is_liar = |id| plan.spoiler(block).is_some_and(|event| plan.is_member(event, id));
        let witnesses = up.iter().filter(has_data).filter(|&&id| !is_liar(id)).count();
        Some(Supply { span, holders, lacking: up.len() - holders, witnesses, quorum })
    };
    availability.steady_spans(records.measurements.end_s).into_iter().filter_map(supply).collect()
}

/// The times in its life at which a quorum was up, but no quorum could get its data.
fn shortages(records: &Records, record: &BlockRecord) -> impl Iterator<Item = Range<f64>> {
    supplies(records, record).into_iter().filter(|it| it.holders < it.quorum).map(|it| it.span)
}

/// The parts of its wait that its data excuses. An open dispute must end with or without that.
pub fn excused(records: &Records, record: &BlockRecord) -> impl Iterator<Item = Range<f64>> {
    let until_s = record.disputed_s.unwrap_or(f64::INFINITY);
    shortages(records, record).map(move |span| span.start..span.end.min(until_s))
}

/// Whether P3 rejected it because no quorum could get its data during its dispute.
pub fn is_starved_dispute(records: &Records, record: &BlockRecord, verdict: &Verdict) -> bool {
    let opened_s = record.disputed_s.unwrap_or(record.submitted_s);
    (verdict.reason, verdict.alarm) == (Some(Reason::Disputed), Some(Alarm::NoQuorum))
        && shortages(records, record).any(|span| span.end > opened_s)
}

/// Rejections that only validators without the data can have brought about.
pub fn judged_for_lack(records: &Records) -> Vec<String> {
    let breach = |(record, verdict): (&BlockRecord, Option<&Verdict>)| {
        let verdict = verdict.filter(|it| it.decision == Decision::Reject)?;
        let supplies = supplies(records, record);
        let lacking = supplies.iter().map(|it| it.lacking).max().filter(|&count| count > 0)?;
        let witnesses = supplies.iter().map(|it| it.witnesses).max()?;
        let is_for_lack = match verdict.reason? {
            Reason::Unavailable | Reason::Unchecked => true,
            Reason::Refused => witnesses < LEAST_MARGIN.min(records.rules_of(verdict).faulty() + 1),
            Reason::Disputed => false,
        };
        let reason = word(&verdict.reason?);
        let flaw = format!("rejected as {reason}, while {lacking} validators lacked its data");
        is_for_lack.then(|| about(record.shard, record.slot, flaw))
    };
    records.outcomes().into_iter().filter_map(breach).collect()
}
