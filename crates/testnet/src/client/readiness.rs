//! Waits for a new network to be whole before its scenario starts.

use super::{Observer, locked};
use crate::{run::StartError, tell};
use anyhow::{Result, bail};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// The wait ends when no further node has become ready for this long.
const PATIENCE: Duration = Duration::from_secs(120);
/// Machines are started by hand, and some may never come.
const PATIENCE_FOR_HOSTS: Duration = Duration::from_secs(600);
const PATIENCE_WITH_QUORUM: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

impl Observer {
    pub async fn wait_until_ready(self: Arc<Self>, is_spread: bool) -> Result<()> {
        let (total, quorum) = (self.genesis.validators.len(), self.genesis.rules.quorum());
        let mut waiting: Vec<_> = (0..total).collect();
        let (mut progressed, mut reported) = (Instant::now(), Instant::now());
        while !waiting.is_empty() {
            // Asking costs the nodes CPU that they need for starting.
            sleep(PAUSE + Duration::from_millis(waiting.len() as u64)).await;
            self.poll(&waiting).await;
            let before = waiting.len();
            waiting.retain(|&index| !self.nodes[index].is_healthy.load(Relaxed));
            let ready = total - waiting.len();
            if waiting.len() < before {
                progressed = Instant::now();
            }
            let state = format!("{ready} of {total} validators are ready");
            let missing = || format!("{state}, but not {:?}", &waiting[..waiting.len().min(20)]);
            if is_spread && ready >= quorum && progressed.elapsed() > PATIENCE_WITH_QUORUM {
                tell!("warning: {}; starting without them", missing());
                break;
            }
            if progressed.elapsed() > if is_spread { PATIENCE_FOR_HOSTS } else { PATIENCE } {
                bail!(StartError(format!("{}; see their logs", missing())));
            }
            if reported.elapsed() > REPORT_INTERVAL {
                tell!("{state}");
                reported = Instant::now();
            }
        }
        self.wait_for_ratios(total - waiting.len()).await;
        self.poll_all().await;
        self.nodes.iter().for_each(|node| locked(&node.tally).restart_count());
        Ok(())
    }

    /// A validator gets no duties until the log has its probe. One whose machine is out of range
    /// never has a ratio, so this wait may run out.
    async fn wait_for_ratios(&self, expected: usize) {
        let deadline = Instant::now() + PATIENCE_WITH_QUORUM;
        let mut known = 0;
        while Instant::now() < deadline {
            if let Ok(list) = self.some_node().api.validators().await {
                known = list.validators.iter().filter(|entry| entry.ratio_ppm.is_some()).count();
            }
            if known >= expected {
                return;
            }
            sleep(PAUSE).await;
        }
        tell!("warning: only {known} of {expected} validators have a ratio");
    }
}
