//! The forms in which verdicts are served.

use lattice_protocol::{
    Alarm, Decision, Digest, Manifest, Penalty, Proof, Reason, ValidatorId, Verdict,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A verdict's keys, and the proof that it is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvedVerdict {
    #[serde(flatten)]
    pub verdict: Verdict,
    pub proof: Proof,
}

/// A verdict without its reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictSummary {
    pub sequence: u64,
    pub shard: u16,
    pub slot: u32,
    #[schema(value_type = String)]
    pub digest: Digest,
    /// What its producer signed. A verdict from before protocol 7 lacks this key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub block: Option<Box<Manifest>>,
    pub decision: Decision,
    /// Null on an acceptance, on the rejection of an orphan, and on verdicts of protocols 1 and 2.
    #[serde(default)]
    pub reason: Option<Reason>,
    /// It was rejected only because it could not be the next block of its shard's chain. Left out if false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub orphan: bool,
    pub slashed: Vec<ValidatorId>,
    /// Only a verdict of protocol 1 lacks this key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub penalties: Option<Vec<Penalty>>,
    pub alarm: Option<Alarm>,
    pub disputed: bool,
    pub logged_us: u64,
    pub disputed_us: Option<u64>,
    pub closed_us: u64,
    /// How many reports are left out.
    pub report_count: usize,
}

impl From<&Verdict> for VerdictSummary {
    fn from(verdict: &Verdict) -> Self {
        Self {
            sequence: verdict.sequence,
            shard: verdict.shard,
            slot: verdict.slot,
            digest: verdict.digest,
            block: verdict.statement().map(Box::new),
            decision: verdict.decision,
            reason: verdict.reason,
            orphan: verdict.is_orphan(),
            slashed: verdict.slashed.clone(),
            penalties: verdict.penalties.clone(),
            alarm: verdict.alarm,
            disputed: verdict.disputed,
            logged_us: verdict.logged_us,
            disputed_us: verdict.disputed_us,
            closed_us: verdict.closed_us,
            report_count: verdict.reports.len(),
        }
    }
}

/// Consecutive final verdicts, of all shards or of one. A page may hold fewer than were asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictPage<V = Verdict> {
    pub verdicts: Vec<V>,
    /// The `from` of the next page.
    #[serde(with = "lattice_protocol::exact")]
    #[schema(value_type = lattice_protocol::exact::Exact)]
    pub next: u64,
    /// How many final verdicts this node has, of all shards.
    pub total: u64,
    /// Left out unless the page has only this shard's verdicts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub shard: Option<u16>,
}
