//! Values for unit tests.

use lattice_protocol::{BlockRef, Digest, Evidence, Finding, Role, Signature, ValidatorId};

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
