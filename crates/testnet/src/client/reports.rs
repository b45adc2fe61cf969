//! Reads every counted reading and report. An undisputed block's verdict carries none, and there are too many
//! to record, so this keeps the readings' estimates, and the reports that the audit may hold against a verdict.

use super::{
    Observer, locked,
    watcher::{COLLECT_INTERVAL, QUIET_LIMIT},
};
use crate::{audit::objects, records::Seen};
use anyhow::Result;
use lattice_api::wire::{CountedReading, CountedReport};
use lattice_protocol::{Rules, Signers};
use std::{collections::HashMap, sync::Arc};
use tokio::time::{sleep, timeout};

#[derive(Default)]
struct Counted {
    reporters: Signers,
    has_objection: bool,
}

impl Counted {
    fn add(&mut self, rules: &Rules, report: CountedReport) -> Option<Seen> {
        if !self.reporters.insert(report.validator) {
            return Some(Seen::Recount(report));
        }
        let is_first_objection =
            objects(rules, report.role, report.finding, report.estimate_us) && !self.has_objection;
        self.has_objection |= is_first_objection;
        is_first_objection.then_some(Seen::Objection(report))
    }
}

impl Observer {
    pub(super) async fn collect_reports(self: Arc<Self>) -> Result<()> {
        let (mut height, mut blocks) = (0, HashMap::<_, Counted>::new());
        loop {
            let node = self.some_node();
            if let Ok(Ok(page)) = timeout(QUIET_LIMIT, node.api.reports(height)).await {
                for reading in page.readings {
                    let CountedReading { shard, slot, validator, finding, .. } = reading;
                    let (block, by) = ((shard, slot), (validator, finding));
                    locked(&self.estimates).add(&self.plan, block, by, reading.estimate_us);
                }
                for report in page.reports {
                    let block = (report.shard, report.slot);
                    if let Some(seen) =
                        blocks.entry(block).or_default().add(self.plan.rules(), report)
                    {
                        self.sight(node.id, seen)?;
                    }
                }
                height = height.max(page.next);
            }
            sleep(COLLECT_INTERVAL).await;
        }
    }
}
