//! P5 before the healing, in runs whose faults leave a quorum up all along.

use super::{History, PROMISED};
use crate::{
    clients::Made,
    plan::{Plan, Style},
};
use anyhow::{Result, ensure};

pub fn check_calm_waits(plan: &Plan, made: &[Made], history: &History) -> Result<()> {
    let is_calm = matches!(plan.style, Style::Calm | Style::Rolling);
    for Made { block, at, .. } in made.iter().filter(|made| is_calm && !made.is_withheld) {
        let decided_at = history.decided.get(block).map_or(plan.heal_at, |decided| decided.at);
        let waited = decided_at.min(plan.heal_at).saturating_sub(*at);
        let (shard, slot) = (block.shard, block.slot);
        ensure!(waited < PROMISED, "late: ({shard}, {slot}) waited {waited} ms before the healing");
    }
    Ok(())
}
