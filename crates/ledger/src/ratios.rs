//! Every validator's speed ratio: measured by its first hello, then a moving average.

use crate::{Ledger, OpenBlock, SECOND_US};
use lattice_protocol::{Role, Rules, ValidatorId};
use lattice_rules::{Calibration, median, moving_average};
use serde::{Deserialize, Serialize};

/// After this, hellos from more than a third will do, since the faulty may never send theirs.
const START_PATIENCE_US: u64 = 10 * SECOND_US;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ratios {
    /// The median validator's probe time when the network started.
    reference_ns: Option<u64>,
    machines: Vec<Option<Machine>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Machine {
    probe_ns: u32,
    average_ppm: Option<u32>,
}

impl Ratios {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self { reference_ns: None, machines: vec![None; rules.validators.into()] }
    }

    pub(crate) fn has_started(&self) -> bool {
        self.reference_ns.is_some()
    }

    pub(crate) fn note_hello(&mut self, validator: ValidatorId, probe_ns: u32) {
        self.machines[usize::from(validator)]
            .get_or_insert(Machine { probe_ns, average_ppm: None });
    }

    fn ratio_ppm(&self, validator: ValidatorId) -> Option<u32> {
        let machine = self.machines[usize::from(validator)]?;
        let measured_ppm = u64::from(machine.probe_ns) * 1_000_000 / self.reference_ns?;
        machine.average_ppm.or(Some(measured_ppm.try_into().unwrap_or(u32::MAX)))
    }

    /// Learns from the checkers of a block accepted without dispute.
    pub(crate) fn learn(&mut self, rules: &Rules, open: &OpenBlock) {
        let times = open.reports_as(Role::Checker).map(|report| report.time_us).collect();
        let Some(median_us) = median(times).filter(|&us| us >= rules.floor_us) else { return };
        for report in open.reports_as(Role::Checker) {
            let ratio_ppm = self.ratio_ppm(report.validator);
            if let Some(machine) = &mut self.machines[usize::from(report.validator)] {
                machine.average_ppm =
                    ratio_ppm.map(|ratio_ppm| moving_average(ratio_ppm, report.time_us, median_us));
            }
        }
    }
}

impl Ledger {
    /// `None` until the network has started and this validator has said hello.
    pub fn ratio_ppm(&self, validator: ValidatorId) -> Option<u32> {
        self.ratios.ratio_ppm(validator)
    }

    /// How a validator works out its ratio for a block of `shard`.
    pub fn calibration(&self, validator: ValidatorId, _shard: u16) -> Option<Calibration> {
        self.ratio_ppm(validator).map(|average_ppm| Calibration { average_ppm })
    }

    /// Starts the network once enough have said hello.
    pub(crate) fn advance_ratios(&mut self) {
        if self.ratios.has_started() {
            return;
        }
        let machines = self.ratios.machines.iter().flatten();
        let probes: Vec<u64> = machines.map(|machine| machine.probe_ns.into()).collect();
        let quorum = self.rules.quorum();
        let faulty_max = usize::from(self.rules.validators) - quorum;
        if probes.len() >= quorum || (probes.len() > faulty_max && self.now_us >= START_PATIENCE_US)
        {
            self.ratios.reference_ns = median(probes);
            self.roster.mark_strangers_absent(self.now_us);
        }
    }
}
