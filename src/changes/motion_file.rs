//! All that an operator needs, beside the genesis file, to read and approve a motion offline.

use crate::files;
use anyhow::{Context, ensure};
use lattice_protocol::{Digest, Handover, Motion, Succession};
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MotionFile {
    network: Digest,
    motion: Motion,
    handovers: Vec<Handover>,
}

pub fn write(path: &Path, motion: &Motion, succession: &Succession) -> anyhow::Result<()> {
    let (network, handovers) = (*succession.first().id(), succession.handovers().to_vec());
    files::create_json(path, 0o644, &MotionFile { network, motion: motion.clone(), handovers })
}

/// Checks the file's handovers, and adds them to `succession`.
pub fn read(path: &Path, succession: &mut Succession) -> anyhow::Result<Motion> {
    let MotionFile { network, motion, handovers } = files::read_json(path, "a motion file")?;
    let (name, ours) = (files::name(path), succession.first().id());
    ensure!(network == *ours, "{name} is for network {network}, and the genesis file is of {ours}");
    succession.extend(&handovers).with_context(|| format!("the handovers in {name} are wrong"))?;
    let checked = succession.current().check_motion(&motion);
    checked.with_context(|| format!("the motion in {name} cannot pass")).map(|()| motion)
}
