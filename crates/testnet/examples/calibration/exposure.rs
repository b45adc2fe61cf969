//! Disputes are too few to show rare errors, so this asks once a slot what every honest machine
//! would estimate for a good block now. A third that sides against one can pull the quantile to the
//! honest median and no further, so an estimate within the factor of that median is safe.

use crate::attacks::{CARTEL, VICTIMS};
use lattice_ledger::Ledger;
use lattice_protocol::ValidatorId;
use lattice_testnet::{
    machine::{Clock, Hardware},
    plan::Plan,
    sim::{MEDIAN_PROBE_NS, since_start},
};
use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

const SETTLING: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Exposure {
    pub estimates: usize,
    /// Estimates beyond the slashing factor from the honest median.
    pub beyond: usize,
    /// The largest factor between an estimate and the honest median, once trims have had time.
    pub farthest: f64,
    /// The victims' estimates ÷ the honest median, over the same time.
    pub steered: Vec<f64>,
    /// Validators that were ever suspected of co-scaling.
    pub suspected_liars: usize,
    pub suspected_honest: usize,
}

type Twin = Box<dyn FnMut(u16) -> (f64, f64)>;

pub struct Survey<'a> {
    plan: &'a Plan,
    now: Arc<Mutex<Duration>>,
    /// Twins of the honest machines. Each gives a run's and a probe's slowness on a shard.
    machines: Vec<(ValidatorId, Twin)>,
    rounds: u32,
    suspects: BTreeSet<ValidatorId>,
    exposure: Exposure,
}

fn twin(plan: &Plan, validator: ValidatorId, clock: impl Clock) -> Twin {
    let mut hardware = Hardware::new(plan, validator, clock);
    Box::new(move |shard| {
        (hardware.slowness() * hardware.draw_run_bias(shard), hardware.draw_probe_slowness())
    })
}

fn is_honest(plan: &Plan, validator: &ValidatorId) -> bool {
    plan.groups.get(CARTEL).is_none_or(|cartel| !cartel.contains(validator))
}

impl<'a> Survey<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let now = Arc::new(Mutex::new(Duration::ZERO));
        let shared = now.clone();
        let clock = move || *shared.lock().unwrap();
        let honest = (0..plan.rules().validators).filter(|v| is_honest(plan, v));
        let machines = honest.map(|v| (v, twin(plan, v, clock.clone()))).collect();
        let (suspects, exposure) = Default::default();
        Self { plan, now, machines, rounds: 0, suspects, exposure }
    }

    pub fn observe(&mut self, ledger: &Ledger) {
        let (now, rules) = (since_start(ledger.now_us()), ledger.rules());
        if now <= self.plan.scenario.slot * self.rounds {
            return;
        }
        self.rounds += 1;
        *self.now.lock().unwrap() = now;
        self.suspects.extend((0..rules.validators).filter(|&v| ledger.is_suspected_co_scaler(v)));

        let shard = (self.rounds % u32::from(rules.shards)) as u16;
        let estimates = self.machines.iter_mut().filter_map(|(validator, machine)| {
            let (time, probe) = machine(shard);
            let probe_ns = (MEDIAN_PROBE_NS * probe) as u32;
            Some((
                *validator,
                time / f64::from(ledger.calibration_on(*validator, shard)?.ratio_ppm(probe_ns)?),
            ))
        });
        let mut estimates: Vec<_> = estimates.collect();
        estimates.sort_by(|a, b| a.1.total_cmp(&b.1));
        for (validator, estimate) in &estimates {
            let median = estimates[estimates.len() / 2].1;
            let factor = (estimate / median).max(median / estimate);
            self.exposure.estimates += 1;
            self.exposure.beyond += usize::from(factor > rules.slash_factor.into());
            if now > SETTLING {
                self.exposure.farthest = self.exposure.farthest.max(factor);
                if self.plan.groups.get(VICTIMS).is_some_and(|victims| victims.contains(validator))
                {
                    self.exposure.steered.push(estimate / median);
                }
            }
        }
    }

    pub fn finish(self) -> Exposure {
        let suspected_honest = self.suspects.iter().filter(|v| is_honest(self.plan, v)).count();
        let suspected_liars = self.suspects.len() - suspected_honest;
        Exposure { suspected_honest, suspected_liars, ..self.exposure }
    }
}
