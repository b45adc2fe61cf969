//! Blocks that a chain has made for a run on its own executor.

mod links;

use super::{Event, Hardware, LACK_BESIDE_BYTES, Scenario, values::Period};
use crate::{plan::Truth, records::files};
use anyhow::{Context, Result, ensure};
use lattice_protocol::{Content, Manifest};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf, absolute},
};

/// A line of `--blocks`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Supplied {
    pub block: Manifest,
    /// The files of the bytes that it names. A relative path starts in the folder of `--blocks`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<PathBuf>,
    /// The audit holds its verdict to this.
    pub truth: Truth,
    /// Its time on this machine, if the chain knows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub work: Option<Period>,
}

impl Supplied {
    /// Makes its paths absolute, and checks each file once.
    fn find_files(&mut self, folder: &Path, known: &mut BTreeMap<PathBuf, Content>) -> Result<()> {
        let Self { block, data, code, .. } = self;
        for (key, named, file) in [("data", block.data, data), ("code", block.code, code)] {
            ensure!(
                named.is_some() == file.is_some(),
                "the block and its line must both have `{key}`, or neither"
            );
            let (Some(named), Some(file)) = (named, file) else { continue };
            *file = absolute(folder.join(&file))?;
            if known.insert(file.clone(), named) != Some(named) {
                let bytes =
                    fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                ensure!(
                    Content::of(&bytes) == Some(named),
                    "{} is not the {key} that the block names",
                    file.display()
                );
            }
        }
        Ok(())
    }
}

impl Scenario {
    /// Puts the blocks in `file` in place of its own. Real code runs at this machine's speed, so all
    /// validators start with that.
    pub fn supply(&mut self, file: &Path) -> Result<()> {
        let (mut blocks, name) = (files::read_lines::<Supplied>(file)?, file.display());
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
        let has_data = blocks.iter().any(|it| it.block.data.is_some());
        ensure!(
            !has_data || !self.events.iter().any(Event::denies_brought_data),
            LACK_BESIDE_BYTES
        );
        let (folder, mut known) = (file.parent().unwrap_or(file), BTreeMap::new());
        for supplied in &mut blocks {
            let Manifest { shard, slot, .. } = supplied.block;
            let found = supplied.find_files(folder, &mut known);
            found.with_context(|| format!("{name}, shard {shard}, slot {slot}"))?;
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
        (self.supplied, self.traffic.linked_shards, self.traffic.bytes) = (blocks, 0, None);
        Ok(())
    }
}
