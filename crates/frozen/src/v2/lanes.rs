//! The lanes that validators say they have (A7), and how many of them the queue counts on.

use super::{SECOND_US, Validator};
use lattice_protocol::Rules;
use serde::{Deserialize, Serialize};

/// Everyone checks and stores each count, so a validator may change its own only this often.
const KEPT_FOR_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneClaim {
    pub count: u64,
    /// The log time that the author of another count must have seen.
    pub changes_from_us: u64,
}

impl Default for LaneClaim {
    fn default() -> Self {
        Self { count: 1, changes_from_us: 0 }
    }
}

impl LaneClaim {
    pub(crate) fn new(count: u64, now_us: u64) -> Self {
        Self { count, changes_from_us: now_us + KEPT_FOR_US }
    }
}

/// The lanes that the queue counts on for each validator. All get as many seats, so those with the
/// fewest lanes set the pace: it is the harmonic mean of the quorum with the lowest claims. Whatever
/// a third claims, that is no more than the others' harmonic mean.
pub(crate) fn sure_lanes(rules: &Rules, validators: &[Validator]) -> u64 {
    const WHOLE: u64 = 1 << 20;
    let mut claims: Vec<u64> = validators.iter().map(|each| each.lanes.count).collect();
    claims.sort_unstable();
    let lowest = &claims[..rules.quorum()];
    let time: u64 = lowest.iter().map(|lanes| WHOLE / lanes).sum();
    // A quarter of a lane is forgiven, so that a few small validators do not cost all a whole one.
    (4 * WHOLE * lowest.len() as u64 / time + 1) / 4
}
