//! How many validators lied or were missing, over the time of a run.

use super::is_lie;
use crate::{
    availability::Availability,
    plan::Truth,
    records::Records,
    scenario::{Event, Kind},
};
use lattice_protocol::ValidatorId;
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// Of executions gone wrong.
const BROKEN_SHARE: f64 = 0.5;

pub struct Faulty {
    validators: usize,
    /// Each span with a quorum, and who was up and connected in it.
    present: Vec<(Range<f64>, Vec<ValidatorId>)>,
    /// A group lies while its event is on, and a backer while the block that it lied for is open.
    liars: Vec<(Range<f64>, Vec<ValidatorId>)>,
}

fn during<'a>(
    spans: &'a [(Range<f64>, Vec<ValidatorId>)],
    life: &Range<f64>,
) -> impl Iterator<Item = &'a Vec<ValidatorId>> {
    let overlaps = |span: &Range<f64>| span.start <= life.end && life.start < span.end;
    spans.iter().filter(move |(span, _)| overlaps(span)).map(|(_, validators)| validators)
}

/// Whether members count as faulty, since their machines give wrong results.
fn disables(event: &Event) -> bool {
    match event.kind {
        Kind::BitFlips { share } => share >= BROKEN_SHARE,
        kind => kind == Kind::WrongExecutor,
    }
}

impl Faulty {
    pub fn of(records: &Records) -> Self {
        let (plan, end_s) = (&records.plan, records.measurements.end_s);
        let availability = Availability::promised(plan, &records.measurements.silences);
        let present = availability.steady_spans(end_s).into_iter().filter_map(|span| {
            let time_s = span.start.midpoint(span.end);
            let time = Duration::try_from_secs_f64(time_s).unwrap_or_default();
            let mut up = Some(availability.quorum_at(time_s)).filter(|up| !up.is_empty())?;
            up.retain(|&v| !plan.events_of(v).any(|e| disables(e) && e.covers(time)));
            Some((span, up))
        });
        let groups = plan.scenario.events.iter().filter(|e| e.kind.is_dishonest()).map(|event| {
            let until_s = event.until.map_or(f64::INFINITY, |until| until.as_secs_f64());
            (event.at.as_secs_f64()..until_s, plan.members(event).to_vec())
        });
        let backers = records.outcomes().into_iter().filter_map(|(record, verdict)| {
            let block = plan.block(record.shard, record.slot).filter(|b| b.truth != Truth::Good)?;
            let lies = verdict?.reports.iter().filter(|report| is_lie(plan, block, report));
            Some((records.life(record), lies.map(|lie| lie.validator).collect()))
        });
        let (validators, liars) = (plan.rules().validators.into(), groups.chain(backers).collect());
        Self { validators, present: present.collect(), liars }
    }

    /// The most that were faulty at once in a block's life. Time without a quorum is left out,
    /// since it may delay a verdict but not change it.
    pub fn most_during(&self, life: &Range<f64>) -> usize {
        let liars: BTreeSet<_> = during(&self.liars, life).flatten().collect();
        let honest = |up: &Vec<ValidatorId>| up.iter().filter(|v| !liars.contains(v)).count();
        during(&self.present, life).map(honest).min().map_or(0, |honest| self.validators - honest)
    }
}
