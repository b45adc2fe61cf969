//! The lanes and the executors that validators say they have (E6).

use crate::v7::{Admissibility, Refusal, SECOND_US, roster::Roster};
use lattice_protocol::{ExecutorVersion, LaneCount, Lanes, ValidatorId};
use serde::{Deserialize, Serialize};

/// Everyone checks and stores each count, so a validator may change its own only this often.
const KEPT_FOR_US: u64 = 10 * SECOND_US;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneClaim {
    pub count: LaneCount,
    /// The log time that the author of another count must have seen.
    pub changes_from_us: u64,
}

impl LaneClaim {
    pub(crate) fn new(count: LaneCount, now_us: u64) -> Self {
        Self { count, changes_from_us: now_us + KEPT_FOR_US }
    }
}

impl Roster {
    fn executor(&self, id: ValidatorId) -> ExecutorVersion {
        self.executors.get(&id).copied().unwrap_or_default()
    }

    pub(crate) fn admit_lanes(&self, lanes: &Lanes, now_us: u64) -> Result<(), Admissibility> {
        let claim = self.get(lanes.validator).lanes;
        let is_known =
            lanes.count == claim.count && lanes.executor == self.executor(lanes.validator);
        match lanes {
            _ if lanes.seen_us > now_us => Err(Refusal::FromTheFuture.into()),
            _ if is_known => Err(Admissibility::Repeat),
            _ if lanes.seen_us < claim.changes_from_us => Err(Admissibility::Late),
            _ => Ok(()),
        }
    }
}
