//! Signs that a validator scales its time and ratio together (C6). Such a lie leaves its estimate
//! true and can look like new hardware, so it costs only its say in the reference, never stake.

use crate::calibration::Calibration;
use crate::calibration::is_same_hardware;
use crate::v7::{OpenBlock, SECOND_US};
use lattice_protocol::Reading;
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

/// Strikes wear off one after another, each in this time.
const STRIKE_US: u64 = 300 * SECOND_US;
const STRIKES_TOLERATED: u64 = 2;
const STRIKES_KEPT: u64 = 6;
/// More than a trim can move while a reading is on its way.
const RATIO_SLACK: Log2 = Log2::of_fraction(3, 2);
/// A leap takes a probe further than this from the usual one. Noise shows in lesser steps first.
const LEAP: Log2 = Log2::of_fraction(2, 1);
/// So many usual probes in a row show a steady machine.
const STEADY_PROBES: u8 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The log time at which its last strike will have worn off.
    pub clear_us: u64,
    /// How many more usual probes it must give before it counts as steady.
    pub unsteady_for: u8,
}

impl Suspicion {
    pub(crate) fn strike(&mut self, now_us: u64) {
        let clear_us = self.clear_us.max(now_us) + STRIKE_US;
        self.clear_us = clear_us.min(now_us + STRIKES_KEPT * STRIKE_US);
    }

    /// Noise resets a profile often, so only a steady machine's leap is held against it.
    pub(crate) fn note_probe(&mut self, usual: Log2, probe: Log2, is_reset: bool, now_us: u64) {
        let is_leap = usual.distance(probe) > LEAP;
        if is_reset && is_leap && self.unsteady_for == 0 {
            self.strike(now_us);
        }
        if is_same_hardware(usual, probe) {
            self.unsteady_for = self.unsteady_for.saturating_sub(1);
        } else if is_reset || !is_leap {
            self.unsteady_for = STEADY_PROBES;
        }
    }

    pub(crate) fn is_raised(&self, now_us: u64) -> bool {
        self.clear_us > now_us + STRIKES_TOLERATED * STRIKE_US
    }

    /// Whether the ratio does not follow from the probe, or the time is more than has passed since
    /// the block was logged. The quarter to spare is for log time, which can fall behind.
    pub(crate) fn is_implausible(
        open: &OpenBlock,
        reading: Reading,
        calibration: Option<Calibration>,
        now_us: u64,
    ) -> bool {
        let claimed = Log2::of_fraction(reading.ratio_ppm.into(), 1_000_000);
        let due = calibration.map(|it| it.ratio(Log2::of(reading.probe_ns.into())));
        due.is_some_and(|due| due.distance(claimed) > RATIO_SLACK)
            || reading.time_us / 5 > (now_us - open.logged_us) / 4
    }
}
