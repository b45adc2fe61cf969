//! Blocks that a chain has made for a run on its own executor.

mod links;

use super::{Hardware, Scenario, values::Period};
use crate::{plan::Truth, records::files};
use anyhow::{Result, ensure};
use lattice_protocol::Manifest;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, path::Path};

/// A line of `--blocks`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Supplied {
    pub block: Manifest,
    /// The audit holds its verdict to this.
    pub truth: Truth,
    /// Its time on this machine, if the chain knows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub work: Option<Period>,
}

impl Scenario {
    /// Puts the blocks in `file` in place of its own. Real code runs at this machine's speed, so all
    /// validators start with that.
    pub fn supply(&mut self, file: &Path) -> Result<()> {
        let (blocks, name) = (files::read_lines::<Supplied>(file)?, file.display());
        ensure!(!blocks.is_empty(), "{name} has no blocks");
        let (shards, mut taken) = (self.shards_in_the_end(), BTreeSet::new());
        let manifests = Vec::from_iter(blocks.iter().map(|it| it.block));
        for &Manifest { shard, slot, .. } in &manifests {
            ensure!(
                shard < shards,
                "{name} has a block of shard {shard}, and the scenario has only {shards} shards"
            );
            ensure!(
                taken.insert((shard, slot)),
                "{name} has two blocks for shard {shard}, slot {slot}"
            );
        }
        if let Some((Manifest { shard, slot, .. }, flaw)) = links::first_flaw(&manifests) {
            anyhow::bail!("{name}, shard {shard}, slot {slot}: {flaw}");
        }
        let Hardware { lanes, most_lanes, core_share, .. } = self.hardware;
        let alike = Hardware {
            spread: 1.0,
            drift: 0.0,
            affinity: 0.0,
            probe_bias: 0.0,
            jitter: 0.0,
            ..<_>::default()
        };
        self.hardware = Hardware { lanes, most_lanes, core_share, ..alike };
        (self.supplied, self.traffic.linked_shards) = (blocks, 0);
        Ok(())
    }
}
