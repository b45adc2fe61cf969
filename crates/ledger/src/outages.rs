//! Whether the network has just been without a quorum (A8).
//!
//! Log time stands still in an outage, and one leader could hide or invent a gap in it. So
//! validators say so themselves, and the ledger believes a majority.

use crate::{Refusal, SECOND_US, Standing};
use lattice_protocol::{Outage, Rules, ValidatorId};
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
    pub fn standing(&self, outage: &Outage, now_us: u64) -> Standing {
        match self.told_us.get(&outage.validator) {
            _ if outage.seen_us > now_us => Refusal::FromTheFuture.into(),
            Some(told_us) if outage.seen_us < told_us + SHORTEST_OUTAGE_US => Standing::Repeat,
            _ if outage.seen_us + TOLD_FOR_US <= now_us => Standing::Late,
            _ => Standing::Admissible,
        }
    }

    pub fn note(&mut self, validator: ValidatorId, now_us: u64) {
        self.told_us.insert(validator, now_us);
    }

    pub fn forget_old(&mut self, now_us: u64) {
        self.told_us.retain(|_, told_us| now_us < *told_us + TOLD_FOR_US);
    }

    pub fn has_just_ended(&self, rules: &Rules) -> bool {
        self.told_us.len() >= rules.majority()
    }
}
