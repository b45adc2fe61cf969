//! All that an operator needs, beside the genesis file, to read and approve a motion offline.

use super::network::Network;
use crate::files;
use anyhow::{Context, ensure};
use lattice_protocol::{Change, Digest, Handover, Motion, Rules, Succession};
use serde::{Deserialize, Serialize};
use std::path::Path;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MotionFile {
    network: Digest,
    motion: Motion,
    handovers: Vec<Handover>,
    /// The rules that its own would replace, if those have passed and are in no handover yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    amends: Option<Rules>,
}

pub fn write(path: &Path, motion: &Motion, from: &Network) -> anyhow::Result<()> {
    let (network, handovers) = (*from.committee().id(), from.succession.handovers().to_vec());
    let amends = motion.changes.iter().any(Change::alters_rules).then(|| from.rules_before(motion));
    let amends = amends.filter(|rules| rules != from.committee().rules());
    let file = MotionFile { network, motion: motion.clone(), handovers, amends };
    files::create_json(path, 0o644, &file)
}

/// Checks the file's handovers, and adds them to `succession`. Returns the motion, and the rules
/// that it would change.
pub fn read(path: &Path, succession: &mut Succession) -> anyhow::Result<(Motion, Rules)> {
    let MotionFile { network, motion, handovers, amends } =
        files::read_json(path, "a motion file")?;
    let (name, ours) = (files::name(path), succession.first().id());
    ensure!(network == *ours, "{name} is for network {network}, and the genesis file is of {ours}");
    succession.extend(&handovers).with_context(|| format!("the handovers in {name} are wrong"))?;
    let checked = succession.current().check_motion(&motion);
    checked.with_context(|| format!("the motion in {name} cannot pass"))?;
    Ok((motion, amends.unwrap_or_else(|| succession.current().rules().clone())))
}
