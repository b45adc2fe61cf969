//! `lattice explain SHARD/SLOT`: what a block waits or waited for.

use lattice_api::wire::{Progress, Step, word};
use serde::Serialize;
use std::fmt;

#[derive(Serialize)]
pub struct Account(pub Progress);

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { shard, slot, step, summary, age_us, awaits, timeline, .. } = &self.0;
        let seconds = |micros: u64| format!("{:.1} s", micros as f64 / 1e6);
        write!(
            f,
            "Shard {shard}, slot {slot}: {} after {} by this node's clock. {summary}",
            word(step),
            seconds(*age_us)
        )?;
        for moment in timeline {
            write!(f, "\n  {:<12} after {}", word(&moment.milestone), seconds(moment.after_us))?;
        }
        if !awaits.is_empty() {
            let label = if *step == Step::Final { "silent" } else { "awaits" };
            write!(f, "\n  {label:<12} validators {awaits:?}")?;
        }
        Ok(())
    }
}
