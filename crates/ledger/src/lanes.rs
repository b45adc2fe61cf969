//! The lanes that validators say they have (A7), and how many of them the queue counts on.

use crate::{Refusal, SECOND_US, Standing, Validator};
use lattice_protocol::{LaneCount, Lanes, Rules};
use serde::{Deserialize, Serialize};

/// Everyone checks and stores each count, so a validator may change its own only this often.
const KEPT_FOR_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneClaim {
    pub count: LaneCount,
    /// The log time that the author of another count must have seen.
    changes_from_us: u64,
}

impl LaneClaim {
    pub(crate) fn new(count: LaneCount, now_us: u64) -> Self {
        Self { count, changes_from_us: now_us + KEPT_FOR_US }
    }

    /// Whether a validator with `count` lanes, which has seen this log time, should say so.
    pub fn needs(&self, count: LaneCount, seen_us: u64) -> bool {
        count != self.count && seen_us >= self.changes_from_us
    }

    pub(crate) fn admit(&self, lanes: &Lanes, now_us: u64) -> Result<(), Standing> {
        match lanes {
            _ if lanes.seen_us > now_us => Err(Refusal::FromTheFuture.into()),
            _ if lanes.count == self.count => Err(Standing::Repeat),
            _ if lanes.seen_us < self.changes_from_us => Err(Standing::Late),
            _ => Ok(()),
        }
    }
}

/// The lanes that the queue counts on for each validator. All get as many seats, so those with the
/// fewest lanes set the pace: it is the harmonic mean of the quorum with the lowest claims. Whatever
/// a third claims, that is no more than the others' harmonic mean.
pub(crate) fn sure_lanes(rules: &Rules, validators: &[Validator]) -> u64 {
    const WHOLE: u64 = 1 << 20;
    let mut claims: Vec<u64> = validators.iter().map(|each| each.lanes.count.into()).collect();
    claims.sort_unstable();
    let lowest = &claims[..rules.quorum()];
    let time: u64 = lowest.iter().map(|lanes| WHOLE / lanes).sum();
    // A quarter of a lane is forgiven, so that a few small validators do not cost all a whole one.
    (4 * WHOLE * lowest.len() as u64 / time + 1) / 4
}
