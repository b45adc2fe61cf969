//! Who held seats when. The audit goes by this, so it shares no code with the protocol's own set.

use super::{EraEnd, Records};
use crate::plan::Plan;
use lattice_protocol::{Rules, ValidatorId, Verdict};
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seated(pub BTreeSet<ValidatorId>);

impl Seated {
    pub fn at_first(plan: &Plan) -> Self {
        Self((0..plan.scenario.first_rules().validators).collect())
    }

    pub fn after(mut self, era: &EraEnd) -> Self {
        for &(seat, is_added) in &era.seats {
            _ = if is_added { self.0.insert(seat) } else { self.0.remove(&seat) };
        }
        self
    }

    pub fn quorum(&self) -> usize {
        self.0.len() - self.faulty()
    }

    pub fn faulty(&self) -> usize {
        self.0.len() / 3
    }
}

impl Records {
    pub fn seated_at(&self, logged_us: u64) -> Seated {
        self.eras_before(logged_us).iter().fold(Seated::at_first(&self.plan), Seated::after)
    }

    /// The seats at its end, and those that were vacated after they had reported.
    pub fn judges_of(&self, verdict: &Verdict) -> Seated {
        let mut judges = self.seated_at(verdict.closed_us);
        judges.0.extend(verdict.reports.iter().map(|report| report.validator));
        judges
    }

    pub fn rules_of(&self, verdict: &Verdict) -> Rules {
        let rules = self.rules_at(verdict.logged_us);
        let [first, last] =
            [verdict.logged_us, verdict.closed_us].map(|us| self.eras_before(us).len());
        if first == last {
            rules
        } else {
            Rules { validators: self.judges_of(verdict).0.len() as u16, ..rules }
        }
    }

    /// By era.
    pub fn seatings(&self) -> Vec<Seated> {
        let mut eras = self.measurements.eras.iter();
        let next = |seated: &Seated| eras.next().map(|era| seated.clone().after(era));
        std::iter::successors(Some(Seated::at_first(&self.plan)), next).collect()
    }

    /// Each later set, with the scenario's time at which the client first saw its handover, or a
    /// verdict from after that.
    pub fn reseatings(&self) -> Vec<(f64, Seated)> {
        let (eras, seen_s) = (&self.measurements.eras, &self.measurements.handovers_s);
        let later = eras.iter().enumerate().zip(self.seatings().into_iter().skip(1));
        let timed = |((index, era), seated): ((usize, &EraEnd), Seated)| {
            let verdicts_s = self.outcomes().into_iter().filter_map(|(block, verdict)| {
                block.final_s.filter(|_| verdict.is_some_and(|it| it.closed_us > era.time_us))
            });
            (verdicts_s.chain(seen_s.get(index).copied()).fold(f64::INFINITY, f64::min), seated)
        };
        later.filter(|((_, era), _)| !era.seats.is_empty()).map(timed).collect()
    }
}
