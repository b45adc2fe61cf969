//! How many validators lied or were missing, over the time of a run.

use super::is_lie;
use crate::{
    availability::Availability,
    plan::Truth,
    records::{Records, Seated},
    scenario::{Event, Kind},
};
use lattice_protocol::ValidatorId;
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// Of executions gone wrong.
const BROKEN_SHARE: f64 = 0.5;

/// A time, and validators in order.
type Span = (Range<f64>, Vec<ValidatorId>);

pub struct Faulty<'a> {
    availability: Availability<'a>,
    /// Each span with a quorum, and who was up and connected in it.
    present: Vec<Span>,
    /// A group lies while its event is on, and a backer while the block that it lied for is open.
    liars: Vec<Span>,
}

fn during<'a>(spans: &'a [Span], life: &Range<f64>) -> impl Iterator<Item = &'a Span> {
    spans.iter().filter(|(span, _)| span.start <= life.end && life.start < span.end)
}

/// Whether members count as faulty, since their machines give wrong results.
fn disables(event: &Event) -> bool {
    match event.kind {
        Kind::BitFlips { share } => share >= BROKEN_SHARE,
        kind => kind == Kind::WrongExecutor,
    }
}

impl<'a> Faulty<'a> {
    pub fn of(records: &'a Records) -> Self {
        let (plan, end_s) = (&records.plan, records.measurements.end_s);
        let availability = records.availability();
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
        Self { present: present.collect(), liars: groups.chain(backers).collect(), availability }
    }

    /// The most of a block's judges that were faulty at once in its life. Time without a quorum is
    /// left out, since it may delay a verdict but not change it.
    pub fn most_during(&self, judges: &Seated, life: &Range<f64>) -> usize {
        let liars: BTreeSet<_> = during(&self.liars, life).flat_map(|(_, liars)| liars).collect();
        let faulty = |(span, up): &Span| {
            // A newcomer owes nothing before its handover, and a leaver nothing after it.
            let seated = &self.availability.seated_at(span.start).0;
            let is_missing = |id| up.binary_search(id).is_err() && seated.contains(id);
            judges.0.iter().filter(|&id| liars.contains(id) || is_missing(id)).count()
        };
        during(&self.present, life).map(faulty).max().unwrap_or(0)
    }
}
