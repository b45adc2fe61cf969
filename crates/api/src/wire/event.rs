//! What `/v1/events` sends.

use super::VerdictSummary;
use lattice_ledger::AlarmKind;
use lattice_protocol::{BlockRef, Digest};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DisputeOpened {
    pub shard: u16,
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    /// The log time at which it opened.
    pub disputed_us: u64,
}

/// An alarm, without the `sequence` that only recent ones are known by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AlarmRaised {
    pub kind: AlarmKind,
    /// The log time at which it was raised.
    pub at_us: u64,
    /// The block that it is about, if it is about one.
    pub block: Option<BlockRef>,
    /// The shard that it is about, if it is about a whole one.
    #[serde(default)]
    pub shard: Option<u16>,
}

/// The `data` of a server-sent event. `type` repeats the event's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum Event {
    Dispute(DisputeOpened),
    Verdict(VerdictSummary),
    Alarm(AlarmRaised),
    /// The first message of a stream that starts now. It has only an id, from which to resume.
    #[serde(skip)]
    Opened,
}

impl Event {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Dispute(_) => "dispute",
            Self::Verdict(_) => "verdict",
            Self::Alarm(_) => "alarm",
            Self::Opened => "opened",
        }
    }
}
