//! One lane's view of its machine's speed.
//!
//! A validator's lanes share one probe time: that of a lane that works alone. Lanes at work slow
//! each other through caches and SMT siblings, so a lane in company follows its own probe too, and
//! divides each slice's time by how much longer that takes.

use crate::{
    CpuShare, Executor, Meter, Place, Stopwatch,
    ratio::Ratio,
    trend::{Trend, median_probe},
};

/// Lane time after which a running block is probed again, so that a passing throttle shows.
const PROBE_INTERVAL_US: u64 = 1_000_000;

pub(crate) struct Gauge {
    place: Place,
    /// A copy of the team's.
    alone: Trend,
    crowded: Trend,
    /// A bit for each other lane that was at work at the last probe.
    company: u64,
    /// Lane time since the last probe, or `None` if the lane has been idle since.
    unprobed_us: Option<u64>,
}

/// This machine's time for an executor's probe, as a lane measures it when it starts.
pub fn probe_ns(executor: impl Executor) -> u32 {
    median_probe::<5>(&mut Stopwatch::new(executor, CpuShare::FULL))
}

impl Gauge {
    pub fn new(place: Place, meter: &mut impl Meter) -> Self {
        let own = Trend::new(meter);
        let alone = *place.team().probe.get_or_insert(own);
        Self { place, alone, crowded: own, company: 0, unprobed_us: None }
    }

    pub fn probe_ns(&self) -> u32 {
        self.alone.probe_ns()
    }

    /// How much slower than alone the lane is now.
    pub fn crowding(&self) -> Ratio {
        Ratio::between(self.current().probe_ns(), self.alone.probe_ns())
    }

    pub fn epoch(&self) -> u64 {
        self.alone.epoch() + self.crowded.epoch()
    }

    pub fn is_noisy(&self) -> bool {
        self.current().is_noisy()
    }

    pub fn is_unsteady(&self) -> bool {
        self.current().is_unsteady()
    }

    fn current(&self) -> &Trend {
        if self.company == 0 { &self.alone } else { &self.crowded }
    }

    pub fn note_work(&mut self, time_us: u64) {
        self.unprobed_us = self.unprobed_us.map(|unprobed_us| unprobed_us + time_us);
    }

    pub fn note_idle(&mut self) {
        self.unprobed_us = None;
    }

    pub fn probe_if_stale(&mut self, meter: &mut impl Meter) {
        let is_old = self.unprobed_us.is_none_or(|unprobed_us| unprobed_us >= PROBE_INTERVAL_US);
        if is_old || self.look() != self.company {
            self.probe(meter);
        }
    }

    pub fn probe(&mut self, meter: &mut impl Meter) {
        let company = self.look();
        let is_new_company = company != self.company || self.unprobed_us.is_none();
        (self.company, self.unprobed_us) = (company, Some(0));
        let before = self.alone;
        match company {
            0 => self.alone.probe(meter),
            _ if is_new_company => self.crowded.jump(meter),
            _ => self.crowded.probe(meter),
        }
        if company != 0 {
            self.alone.follow_if_faster(&self.crowded);
        }
        if self.alone != before && !self.place.is_only() {
            self.share_probe(before, meter);
        }
    }

    /// A lane that started meanwhile has spoiled the probe, so this one then takes it anew.
    fn share_probe(&mut self, before: Trend, meter: &mut impl Meter) {
        let mut team = self.place.team();
        let was_joined = self.company == 0 && team.company_of(&self.place) != 0;
        if was_joined || team.probe != Some(before) {
            drop(team);
            return self.probe(meter);
        }
        team.probe = Some(self.alone);
    }

    /// Takes the team's probe, and returns the lane's company.
    fn look(&mut self) -> u64 {
        if self.place.is_only() {
            return 0;
        }
        let team = self.place.team();
        self.alone = team.probe.expect("each lane's gauge leaves one");
        team.company_of(&self.place)
    }
}
