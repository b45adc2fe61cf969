//! Speed ratios: `probe ÷ reference × trim` (C1 to C5).

use crate::Log2;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A report with a ratio outside 0.1 to 10 is refused.
pub const RATIO_RANGE_PPM: RangeInclusive<u32> = 100_000..=10_000_000;

/// A probe this far from the usual one comes from other hardware, or from a bad reading.
const HARDWARE_STEP: Log2 = Log2::of_fraction(4, 3);
const TRIM_MAX: Log2 = Log2::of_fraction(3, 2);
/// The most that one block may claim a trim is off by.
const LESSON_MAX: Log2 = Log2::of_fraction(4, 3);
/// A settled trim moves by this fraction of each lesson.
const SETTLED_DIVISOR: u8 = 20;
/// The median of fewer reports is too much any one of them.
const REPORTS_MIN: usize = 3;

/// A ratio as a report gives it, or `None` if the ledger would refuse it.
pub fn ratio_ppm(ratio: Log2) -> Option<u32> {
    u32::try_from(ratio.scale(1_000_000)).ok().filter(|ppm| RATIO_RANGE_PPM.contains(ppm))
}

/// C2: whether two probes can come from one machine.
pub fn is_same_hardware(probe: Log2, other: Log2) -> bool {
    probe.distance(other) <= HARDWARE_STEP
}

/// What a validator needs from the ledger to work out its ratio for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calibration {
    /// The probe time that stands for a ratio of 1, in nanoseconds.
    pub reference: Log2,
    pub profile: Profile,
}

impl Calibration {
    /// C1: the ratio to report beside this probe reading, or `None` if the ledger would refuse it.
    pub fn ratio_ppm(&self, probe_ns: u32) -> Option<u32> {
        ratio_ppm(self.ratio(Log2::of(probe_ns.into())))
    }

    pub fn ratio(&self, probe: Log2) -> Log2 {
        probe - self.reference + self.profile.trim_at(probe).unwrap_or_default()
    }
}

/// What the ledger has learned about one validator's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Its usual probe time, in nanoseconds.
    pub probe: Log2,
    /// How much slower it is on blocks than its probe says, against the median machine.
    pub trim: Log2,
    /// Blocks learned from, counted until the trim has settled.
    lessons: u8,
    /// Its last probe was a hardware step away.
    strayed: bool,
}

impl Profile {
    pub fn new(probe: Log2) -> Self {
        Self { probe, trim: Log2::default(), lessons: 0, strayed: false }
    }

    /// Whether the trim has had all its quick lessons.
    pub fn is_settled(&self) -> bool {
        self.lessons + 1 == SETTLED_DIVISOR
    }

    /// C2: a trim holds only for the hardware that it was learned on.
    pub fn trim_at(&self, probe: Log2) -> Option<Log2> {
        is_same_hardware(self.probe, probe).then_some(self.trim)
    }

    /// C2: starts afresh at the second unusual probe in a row, and says whether it has.
    pub fn note_probe(&mut self, probe: Log2) -> bool {
        if self.trim_at(probe).is_some() {
            (self.probe, self.strayed) = (self.probe + (probe - self.probe) / 4, false);
            return false;
        }
        let changed = self.strayed;
        *self = if changed { Self::new(probe) } else { Self { strayed: true, ..*self } };
        changed
    }

    /// C4: takes off what all trims have in common.
    pub fn recentre(&mut self, median_trim: Log2) {
        self.trim = (self.trim - median_trim).within(TRIM_MAX);
    }

    /// C4: moves the trim toward what one block has shown. A new trim learns fastest.
    pub fn learn(&mut self, shown: Log2) {
        let divisor = (self.lessons + 2).min(SETTLED_DIVISOR);
        self.lessons = divisor - 1;
        let step = (shown - self.trim).within(LESSON_MAX) / divisor.into();
        self.trim = (self.trim + step).within(TRIM_MAX);
    }
}

/// C3: a block's length in probes, from each reporter's `time ÷ probe`. Far-off lies would push a
/// plain median to the edge of the honest, so it is taken again without them.
pub fn block_length(mut lengths: Vec<Log2>) -> Option<Log2> {
    let rough = Log2::median(lengths.clone()).filter(|_| lengths.len() >= REPORTS_MIN)?;
    lengths.retain(|length| is_near_length(*length, rough));
    Log2::median(lengths)
}

/// C4: what all trims have in common. Those that far-off lies have driven out are left out. They
/// are told by the median and not by 1, since liars can also drive the honest away from that.
pub fn median_trim(trims: impl Iterator<Item = Log2>) -> Log2 {
    let mut trims: Vec<Log2> = trims.collect();
    let rough = Log2::median(trims.clone()).unwrap_or_default();
    trims.retain(|trim| trim.distance(rough) <= LESSON_MAX);
    Log2::median(trims).unwrap_or(rough)
}

/// C3: whether an honest machine could measure this length for a block.
pub fn is_near_length(length: Log2, agreed: Log2) -> bool {
    length.distance(agreed) <= TRIM_MAX
}

/// C5: how far the reference moves in `elapsed_us`. It moves only while the `probes` of two-thirds of all
/// `validators` lie to one side. Beside a lying third those are half of the honest, so it never
/// moves away from their median.
pub fn reference_step(
    reference: Log2,
    mut probes: Vec<Log2>,
    validators: usize,
    elapsed_us: u64,
) -> Log2 {
    let needed = (2 * validators).div_ceil(3).max(1);
    let Some(spare) = probes.len().checked_sub(needed) else { return Log2::default() };
    probes.sort_unstable();
    let target = reference.max(probes[spare]).min(probes[needed - 1]);
    let two_percent = Log2::of_fraction(102, 100).0 as u64;
    let limit = two_percent * elapsed_us.min(3_600_000_000) / 60_000_000;
    (target - reference).within(Log2(limit as i32))
}
