//! Values for unit tests.

use lattice_protocol::{
    BlockRef, Decision, Digest, Evidence, Finding, Role, Signature, ValidatorId, Verdict,
};

pub fn block(shard: u16, slot: u32) -> BlockRef {
    BlockRef { shard, slot, digest: Digest::default() }
}

pub fn valid(validator: ValidatorId, role: Role, estimate_us: u64) -> Evidence {
    Evidence {
        validator,
        role,
        finding: Finding::Valid,
        estimate_us,
        time_us: estimate_us,
        ratio_ppm: 1_000_000,
        probe_ns: 1,
        signature: Signature::default(),
    }
}

pub fn verdict(sequence: u64, report_count: u16) -> Verdict {
    Verdict {
        sequence,
        shard: 0,
        slot: 0,
        digest: Digest::default(),
        decision: Decision::Accept,
        slashed: Vec::new(),
        penalties: Some(Vec::new()),
        reason: None,
        extension: Default::default(),
        alarm: None,
        disputed: report_count > 0,
        logged_us: 0,
        disputed_us: (report_count > 0).then_some(0),
        closed_us: 0,
        reports: (0..report_count).map(|v| valid(v, Role::Escalation, 300_000)).collect(),
    }
}
