//! `lattice explain SHARD/SLOT`: what a block waits or waited for.

use crate::{output::Output, remote::once_sure};
use anyhow::Context;
use lattice_api::{
    client::Client,
    wire::{ErrorCode, Progress, Step, word},
};
use serde::Serialize;
use std::fmt;

#[derive(Serialize)]
struct Account(Progress);

/// Only a verdict is true on any node. One that lags may miss the block, or take it for open.
pub async fn tell(client: &Client, shard: u16, slot: u32, output: Output) -> anyhow::Result<()> {
    let first = match once_sure(|| client.progress(shard, slot)).await {
        Ok(progress) if progress.step == Step::Final => {
            return Ok(output.print(&Account(progress))?);
        }
        Err(error)
            if !matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::ValidatorsOnly)) =>
        {
            return Err(error.into());
        }
        answer => answer.ok(),
    };
    // One request for both, since behind a proxy the next may go to another node.
    match once_sure(async || client.current_progress(shard, slot).await).await {
        Ok(progress) => Ok(output.print(&Account(progress))?),
        Err(missing) if missing.code() == Some(ErrorCode::NotFound) => Err(missing.into()),
        Err(unsure) => {
            // In a halt no node is sure, and operators still need to see what the block waits for.
            first.into_iter().try_for_each(|progress| output.print(&Account(progress)))?;
            Err(unsure).context("the block may have got further than this node knows")
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { shard, slot, step, summary, age_us, awaits, timeline, .. } = &self.0;
        let seconds = |micros| format!("{:.1} s", self.0.since_sent_us(micros) as f64 / 1e6);
        write!(
            f,
            "Shard {shard}, slot {slot}: {} after {} by this node's clock. {summary}",
            self.0.standing(),
            seconds(*age_us)
        )?;
        for moment in timeline {
            write!(f, "\n  {:<12} after {}", word(&moment.milestone), seconds(moment.after_us))?;
        }
        if let Some(votes) = self.0.votes {
            write!(f, "\n  {:<12} {votes}", "votes")?;
        }
        let missing = if *step == Step::Final { "silent" } else { "awaits" };
        let lists =
            [(missing, awaits), ("backers", &self.0.backers), ("checkers", &self.0.checkers)];
        for (label, validators) in lists.into_iter().filter(|(_, list)| !list.is_empty()) {
            write!(f, "\n  {label:<12} validators {validators:?}")?;
        }
        self.0.remarks().iter().try_for_each(|remark| write!(f, "\n{remark}"))
    }
}
