//! When a quorum was up and connected, going by the plan and by what the client could reach.

use crate::{
    plan::Plan,
    records::{Seated, Silence},
    scenario::{Event, Kind},
};
use lattice_protocol::ValidatorId;
use std::{ops::Range, time::Duration};

pub struct Availability<'a> {
    plan: &'a Plan,
    silences: &'a [Silence],
    /// Whether a link that works in one direction only counts as cut.
    needs_both_ways: bool,
    /// Each set of seats, with the time from which it votes.
    seatings: Vec<(f64, Seated)>,
}

impl<'a> Availability<'a> {
    /// Its outages are the times for which P5 promises nothing.
    pub fn promised(plan: &'a Plan, silences: &'a [Silence]) -> Self {
        let seatings = vec![(f64::NEG_INFINITY, Seated::at_first(plan))];
        Self { plan, silences, needs_both_ways: true, seatings }
    }

    /// Its outages are the times at which no quorum can possibly have signed.
    pub fn possible(plan: &'a Plan) -> Self {
        Self { needs_both_ways: false, ..Self::promised(plan, &[]) }
    }

    /// With the sets that followed the genesis file's.
    pub fn reseated(mut self, later: Vec<(f64, Seated)>) -> Self {
        self.seatings.extend(later);
        self
    }

    pub fn seated_at(&self, time_s: f64) -> &Seated {
        let begun = self.seatings.iter().rfind(|(from_s, _)| *from_s <= time_s);
        &begun.unwrap_or(&self.seatings[0]).1
    }

    /// The validators of the connected quorum at this time. Empty if there is none.
    pub fn quorum_at(&self, time_s: f64) -> Vec<ValidatorId> {
        let time = Duration::try_from_secs_f64(time_s).unwrap_or_default();
        let active: Vec<_> = self.plan.scenario.events.iter().filter(|e| e.covers(time)).collect();
        let (seated, mut is_up) = (self.seated_at(time_s), vec![true; self.plan.machines.len()]);
        let silent = self.silences.iter().filter(|s| (s.from_s..=s.until_s).contains(&time_s));
        let stopped = active.iter().filter(|event| self.silences_members(event));
        let stopped = stopped.flat_map(|event| self.plan.members(event)).copied();
        for validator in silent.map(|silence| silence.validator).chain(stopped) {
            is_up.get_mut(usize::from(validator)).into_iter().for_each(|is_up| *is_up = false);
        }
        let divides = |event: &&Event| matches!(event.kind, Kind::Partition { one_way } if !one_way || self.needs_both_ways);
        let partitions: Vec<_> = active.into_iter().filter(divides).collect();
        let up = (0..).zip(is_up).filter_map(|(validator, is_up)| is_up.then_some(validator));
        let island = self.plan.largest_island(&partitions, up.filter(|it| seated.0.contains(it)));
        if island.len() >= seated.quorum() { island } else { Vec::new() }
    }

    fn silences_members(&self, event: &Event) -> bool {
        event.kind.stops_process() || matches!(event.kind, Kind::Lag { loss, .. } if loss >= 1.0)
    }

    /// The spans before `end_s` in which no event, silence or set of seats begins or ends, in order.
    pub fn steady_spans(&self, end_s: f64) -> Vec<Range<f64>> {
        let planned = self.plan.scenario.events.iter().flat_map(|e| [Some(e.at), e.until]);
        let observed = self.silences.iter().flat_map(|silence| [silence.from_s, silence.until_s]);
        let reseated = self.seatings[1..].iter().map(|&(from_s, _)| from_s);
        let observed = observed.chain(reseated);
        let edges = planned.flatten().map(|edge| edge.as_secs_f64()).chain(observed).chain([0.0]);
        let mut edges: Vec<f64> = edges.filter(|&edge| edge < end_s).chain([end_s]).collect();
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        edges.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// The spans before `end_s` without a connected quorum, in order and apart.
    pub fn outages(&self, end_s: f64) -> Vec<Range<f64>> {
        let mut outages: Vec<Range<f64>> = Vec::new();
        let lacks_quorum =
            |span: &Range<f64>| self.quorum_at(span.start.midpoint(span.end)).is_empty();
        for span in self.steady_spans(end_s).into_iter().filter(lacks_quorum) {
            match outages.last_mut() {
                Some(last) if last.end == span.start => last.end = span.end,
                _ => outages.push(span),
            }
        }
        outages
    }
}

/// The seconds of `span` that lie outside the outages.
pub fn time_with_quorum(outages: &[Range<f64>], span: Range<f64>) -> f64 {
    let overlap = |outage: &Range<f64>| outage.end.min(span.end) - outage.start.max(span.start);
    span.end - span.start - outages.iter().map(|outage| overlap(outage).max(0.0)).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::BuiltIn;

    fn plan(name: &str) -> Plan {
        Plan::new(BuiltIn::find(name).unwrap().scenario())
    }

    #[test]
    fn chaos_has_no_quorum_in_the_split_and_the_total_crash() {
        let outages = Availability::promised(&plan("chaos"), &[]).outages(400.0);
        assert_eq!(outages, [120.0..200.0, 270.0..275.0]);
        assert_eq!(time_with_quorum(&outages, 110.0..272.0), 80.0);
    }

    #[test]
    fn two_sites_that_lose_each_other_are_connected_while_a_third_reaches_both() {
        let plan = plan("cut-cable");
        assert_eq!(Availability::promised(&plan, &[]).quorum_at(100.0).len(), 900);
        let is_bridge =
            |v: &u16| !["east", "west"].iter().any(|&side| plan.groups[side].contains(v));
        let silence = |validator| Silence { validator, from_s: 50.0, until_s: 70.0 };
        let silences: Vec<_> = (0..900).filter(is_bridge).map(silence).collect();
        let outages = |silences| Availability::promised(&plan, silences).outages(400.0);
        assert_eq!(outages(&silences[1..]), []);
        assert_eq!(outages(&silences).pop(), Some(60.0..70.0));
    }

    #[test]
    fn exactly_two_thirds_are_a_quorum_and_one_fewer_is_not() {
        let plan = plan("third-down");
        let availability = Availability::promised(&plan, &[]);
        assert_eq!(availability.outages(400.0), []);
        let validator = availability.quorum_at(100.0)[0];
        let silences = [Silence { validator, from_s: 50.0, until_s: 70.0 }];
        let outages = Availability::promised(&plan, &silences).outages(400.0);
        assert_eq!((outages.len(), &outages[0]), (1, &(60.0..70.0)));
    }
}
