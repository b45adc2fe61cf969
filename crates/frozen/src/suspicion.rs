//! Signs that a validator scales its time and ratio together (C6). Such a lie leaves its estimate
//! true and can look like new hardware, so it costs only its say in the reference, never stake.

use crate::{SECOND_US, calibration::Calibration};
use lattice_protocol::Evidence;
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

/// Strikes wear off one after another, each in this time.
const STRIKE_US: u64 = 300 * SECOND_US;
const STRIKES_TOLERATED: u64 = 2;
const STRIKES_KEPT: u64 = 6;
/// More than a trim can move while a report is on its way.
const RATIO_SLACK: Log2 = Log2::of_fraction(3, 2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The log time at which its last strike will have worn off.
    pub clear_us: u64,
}

impl Suspicion {
    pub(crate) fn strike(&mut self, now_us: u64) {
        let clear_us = self.clear_us.max(now_us) + STRIKE_US;
        self.clear_us = clear_us.min(now_us + STRIKES_KEPT * STRIKE_US);
    }

    pub(crate) fn is_raised(&self, now_us: u64) -> bool {
        self.clear_us > now_us + STRIKES_TOLERATED * STRIKE_US
    }

    /// Whether the ratio does not follow from the probe, or the time is more than has passed since
    /// its author could begin. The quarter to spare is for log time, which can fall behind.
    pub(crate) fn is_implausible(
        report: &Evidence,
        calibration: Option<Calibration>,
        elapsed_us: Option<u64>,
    ) -> bool {
        let claimed = Log2::of_fraction(report.ratio_ppm.into(), 1_000_000);
        let due =
            calibration.map(|calibration| calibration.ratio(Log2::of(report.probe_ns.into())));
        due.is_some_and(|due| due.distance(claimed) > RATIO_SLACK)
            || elapsed_us.is_some_and(|elapsed_us| report.time_us / 5 > elapsed_us / 4)
    }
}
