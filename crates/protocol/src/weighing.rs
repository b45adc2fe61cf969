//! How much work an executor's probe is, as a genesis file and a node record it.

use crate::Digest;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The times of the probe and of other fixed work on one machine, each in its calmest moments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Weighing {
    /// The machine's model of processor.
    pub processor: String,
    pub probe_ns: u64,
    /// Two loops that belong to Lattice.
    pub yardsticks_ns: [u64; 2],
    /// Left out if the executor has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub test_block: Option<WeighedBlock>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WeighedBlock {
    #[schema(value_type = String)]
    pub digest: Digest,
    pub time_ns: u64,
}
