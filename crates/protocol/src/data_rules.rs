//! The rules for the bytes that blocks name. [`crate::Rules`] has a layout that released verifiers read,
//! so these stand beside it.

use crate::{Change, Extension, RulesError, rules::first_unmet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// No rule allows more, so a node's memory for bytes on their way can have a fixed size.
pub const MAX_CONTENT_BYTES: usize = 32 << 20;
/// A shard that has been idle may use this many seconds of its quota at once.
pub const QUOTA_BURST_S: u64 = 60;
const TAG: &[u8] = b"data";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DataRules {
    /// Of a block's data, and of its code.
    pub longest_bytes: u32,
    /// For how long after its verdict, in log time, those who ran an accepted block keep its bytes.
    pub kept_s: u32,
    /// Each shard's quota.
    pub bytes_per_s: u32,
}

/// These hold wherever the genesis file names none, so they can never change.
impl Default for DataRules {
    fn default() -> Self {
        Self { longest_bytes: 8 << 20, kept_s: 3600, bytes_per_s: 4 << 20 }
    }
}

impl DataRules {
    pub fn validate(&self) -> Result<(), RulesError> {
        first_unmet(&[
            (
                (1..=MAX_CONTENT_BYTES).contains(&(self.longest_bytes as usize)),
                "longest_data must be from 1 byte to 32 MiB",
            ),
            (self.kept_s >= 1, "data_kept must be at least a second"),
            (
                self.burst_bytes() >= self.longest_bytes.into(),
                "data_quota must allow a block of longest_data in each minute",
            ),
        ])
    }

    pub fn burst_bytes(&self) -> u64 {
        u64::from(self.bytes_per_s) * QUOTA_BURST_S
    }

    pub fn kept_us(&self) -> u64 {
        u64::from(self.kept_s) * 1_000_000
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [self.longest_bytes, self.kept_s, self.bytes_per_s].map(u32::to_be_bytes).concat()
    }
}

/// The verifiers of earlier releases hash an extension and pass over it.
impl From<DataRules> for Change {
    fn from(rules: DataRules) -> Self {
        Self::Extension(Extension([TAG, &rules.to_bytes()].concat()))
    }
}

impl Change {
    pub fn new_data_rules(&self) -> Option<DataRules> {
        let Self::Extension(Extension(bytes)) = self else { return None };
        let (&[a, b, c], []) = bytes.strip_prefix(TAG)?.as_chunks() else { return None };
        let [longest_bytes, kept_s, bytes_per_s] = [a, b, c].map(u32::from_be_bytes);
        Some(DataRules { longest_bytes, kept_s, bytes_per_s })
    }
}
