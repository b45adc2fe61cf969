//! What tells one run from the next, and lets a restarted supervisor rejoin its own.

use crate::{records::files, scenario::Scenario};
use anyhow::Result;
use lattice_execution::CpuShare;
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::{fs, path::Path};

/// The first host decides these for all.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Session {
    pub id: u64,
    /// Of the scenario and the hosts.
    pub setup: Digest,
    pub cpu_share: f64,
    /// The steps in a second of work on the median machine.
    pub units_per_s: u64,
    /// For the genesis, if the scenario pins the reference.
    pub reference_probe_ns: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Memory {
    session: Session,
    /// The recorded start is on the monotonic clock, which means nothing after a reboot.
    boot: String,
}

fn boot() -> std::io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

impl Session {
    pub fn new(setup: Digest, share: CpuShare, scenario: &Scenario) -> Self {
        let sizing = scenario.traffic.workload.sizing(share, scenario.hardware.host_noise);
        Self {
            id: rand::random(),
            setup,
            cpu_share: share.get(),
            units_per_s: sizing.steps_per_s,
            reference_probe_ns: scenario.pin_reference.then_some(sizing.probe_ns),
        }
    }

    pub fn remember(self, out: &Path) -> Result<()> {
        files::write_json(&out.join(files::SESSION), &Memory { session: self, boot: boot()? })
    }

    pub fn recall(out: &Path, setup: &Digest) -> Option<Self> {
        let memory: Memory = files::read_json(&out.join(files::SESSION)).ok()?;
        (memory.boot == boot().ok()? && memory.session.setup == *setup).then_some(memory.session)
    }

    pub fn forget(out: &Path) -> Result<()> {
        files::remove(&out.join(files::SESSION))
    }
}
