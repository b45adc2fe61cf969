//! Whether the network has just been without a quorum (A8).
//!
//! Log time stands still in an outage, and one leader could hide or invent a gap in it. So
//! validators say so themselves, and the ledger believes a majority.

use super::SECOND_US;
use crate::wire::Outage;
use lattice_protocol::{Rules, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A validator tells of an outage once it has been without a new height for this long. The lanes
/// clear the blocks of a shorter one well within their life.
pub const SHORTEST_OUTAGE_US: u64 = 10 * SECOND_US;
/// How long its word stands: time for the others to tell, and for producers to send again.
const TOLD_FOR_US: u64 = 40 * SECOND_US;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outages {
    /// When each validator whose word stands gave it.
    told_us: BTreeMap<ValidatorId, u64>,
}

impl Outages {
    pub(crate) fn admits(&self, Outage { validator, seen_us }: &Outage, now_us: u64) -> bool {
        let is_new = |told_us: &u64| *seen_us >= told_us + SHORTEST_OUTAGE_US;
        *seen_us <= now_us
            && now_us < seen_us + TOLD_FOR_US
            && self.told_us.get(validator).is_none_or(is_new)
    }

    pub(crate) fn note(&mut self, validator: ValidatorId, now_us: u64) {
        self.told_us.insert(validator, now_us);
    }

    pub(crate) fn forget_old(&mut self, now_us: u64) {
        self.told_us.retain(|_, told_us| now_us < *told_us + TOLD_FOR_US);
    }

    pub(crate) fn has_just_ended(&self, rules: &Rules) -> bool {
        self.told_us.len() >= rules.majority()
    }
}
