//! A block's verdict and the signed reports behind it.

use crate::{BlockRef, Digest, Finding, Reading, Report, Signature, Signed, ValidatorId, merkle};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Decision {
    Accept = 0,
    Reject = 1,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Alarm {
    /// Fewer than a quorum reported in the window.
    NoQuorum = 1,
    /// The block was rejected and no one was slashed.
    Inconclusive = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Backer = 0,
    Checker = 1,
    Escalation = 2,
}

/// A counted report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Evidence {
    pub validator: ValidatorId,
    pub role: Role,
    pub finding: Finding,
    /// `time_us` ÷ ratio, rounded down.
    pub estimate_us: u64,
    pub time_us: u64,
    pub ratio_ppm: u32,
    pub probe_ns: u32,
    #[schema(value_type = String)]
    pub signature: Signature,
}

impl Evidence {
    pub fn new(report: &Signed<Report>, role: Role) -> Self {
        let Report { validator, reading, .. } = report.message;
        let Reading { finding, time_us, ratio_ppm, probe_ns } = reading;
        let (estimate_us, signature) = (reading.estimate_us(), report.signature);
        Self { validator, role, finding, estimate_us, time_us, ratio_ppm, probe_ns, signature }
    }

    pub fn reading(&self) -> Reading {
        let Self { finding, time_us, ratio_ppm, probe_ns, .. } = *self;
        Reading { finding, time_us, ratio_ppm, probe_ns }
    }

    /// The report as its validator signed it.
    pub fn report(&self, block: BlockRef) -> Signed<Report> {
        let message = Report { validator: self.validator, block, reading: self.reading() };
        Signed { message, signature: self.signature }
    }
}

/// A rejection that is not `disputed` means that the block found no backers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// The verdict's position among all verdicts, from 0.
    pub sequence: u64,
    pub shard: u16,
    pub slot: u32,
    /// The block's digest.
    #[schema(value_type = String)]
    pub digest: Digest,
    pub decision: Decision,
    /// Sorted.
    pub slashed: Vec<ValidatorId>,
    pub alarm: Option<Alarm>,
    pub disputed: bool,
    /// The log time at which the block was logged.
    pub logged_us: u64,
    /// The log time at which its dispute opened.
    pub disputed_us: Option<u64>,
    /// The log time of this verdict.
    pub closed_us: u64,
    /// A dispute's counted reports, in log order. Empty for an undisputed block.
    pub reports: Vec<Evidence>,
}

impl Verdict {
    pub fn block(&self) -> BlockRef {
        BlockRef { shard: self.shard, slot: self.slot, digest: self.digest }
    }

    /// The verdict's leaf in the Merkle tree of all verdicts. It covers every field.
    pub fn leaf(&self) -> Digest {
        let mut bytes = self.sequence.to_be_bytes().to_vec();
        bytes.extend(self.block().to_bytes());
        bytes.extend([self.decision as u8, self.alarm.map_or(0, |alarm| alarm as u8)]);
        bytes.extend([u8::from(self.disputed), u8::from(self.disputed_us.is_some())]);
        for time in [self.logged_us, self.disputed_us.unwrap_or(0), self.closed_us] {
            bytes.extend(time.to_be_bytes());
        }
        bytes.extend((self.slashed.len() as u32).to_be_bytes());
        bytes.extend(self.slashed.iter().flat_map(|validator| validator.to_be_bytes()));
        bytes.extend((self.reports.len() as u32).to_be_bytes());
        for report in &self.reports {
            bytes.extend(report.validator.to_be_bytes());
            bytes.push(report.role as u8);
            bytes.extend(report.reading().to_bytes());
            bytes.extend(report.estimate_us.to_be_bytes());
            bytes.extend(report.signature.0);
        }
        merkle::leaf(&bytes)
    }
}
