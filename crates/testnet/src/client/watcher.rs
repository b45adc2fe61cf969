//! Follows the log through whichever nodes serve it: events and verdicts.

use super::{Observer, RETRY_PAUSE, locked};
use crate::{
    plan::Plan,
    records::{BlockRecord, Seen, Sighting, files},
};
use anyhow::Result;
use futures::StreamExt;
use lattice_api::{client::FIRST_EVENT_ID, wire::Event};
use lattice_ledger::AlarmKind;
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    path::Path,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// A node that says nothing for this long may be paused or cut off, so another is tried.
pub const QUIET_LIMIT: Duration = Duration::from_secs(3);
pub const COLLECT_INTERVAL: Duration = Duration::from_secs(1);
const COMPLETION_LIMIT: Duration = Duration::from_secs(30);
pub const PAGE_VERDICTS: usize = 1000;

pub struct Sightings {
    /// In the plan's order.
    pub blocks: Vec<BlockRecord>,
    /// Nodes that disagree about a verdict each get a sighting.
    pub all: Vec<Sighting>,
    known: HashSet<String>,
    verdict_count: usize,
    /// The kind, log time and shard of each alarm that no verdict carries.
    alarms: HashSet<(String, u64, Option<u16>)>,
    /// Written as the run goes, for a client that is restarted.
    file: File,
}

impl Sightings {
    pub fn open(plan: &Plan, path: &Path) -> Result<Self> {
        let earlier = std::fs::read_to_string(path).unwrap_or_default();
        let mut sightings = Self {
            blocks: plan.blocks.iter().map(BlockRecord::from).collect(),
            all: Vec::new(),
            known: HashSet::new(),
            verdict_count: 0,
            alarms: HashSet::new(),
            file: File::create(path)?,
        };
        // A power cut may have torn the last line.
        for sighting in earlier.lines().map_while(|line| serde_json::from_str(line).ok()) {
            sightings.add(sighting)?;
        }
        Ok(sightings)
    }

    fn index(&self, shard: u16, slot: u32) -> Option<usize> {
        self.blocks.binary_search_by_key(&(slot, shard), |block| (block.slot, block.shard)).ok()
    }

    /// Whether the block is known to be in the log.
    pub fn has_seen(&self, shard: u16, slot: u32) -> bool {
        let block = self.index(shard, slot).map(|index| &self.blocks[index]);
        block.is_some_and(|block| block.disputed_s.or(block.final_s).is_some())
    }

    pub fn note_taken(&mut self, shard: u16, slot: u32, at_s: f64) {
        if let Some(index) = self.index(shard, slot) {
            self.blocks[index].taken_s.get_or_insert(at_s);
        }
    }

    fn add(&mut self, sighting: Sighting) -> Result<()> {
        if !self.known.insert(serde_json::to_string(&sighting.seen)?) {
            return Ok(());
        }
        match &sighting.seen {
            Seen::Dispute { shard, slot } => {
                self.note_taken(*shard, *slot, sighting.at_s);
                if let Some(index) = self.index(*shard, *slot) {
                    self.blocks[index].disputed_s.get_or_insert(sighting.at_s);
                }
            }
            Seen::Verdict(verdict) => {
                self.verdict_count = self.verdict_count.max(verdict.sequence as usize + 1);
                self.note_taken(verdict.shard, verdict.slot, sighting.at_s);
                if let Some(index) = self.index(verdict.shard, verdict.slot) {
                    self.blocks[index].final_s.get_or_insert(sighting.at_s);
                }
            }
            Seen::Objection(_) | Seen::Recount(_) => {}
        }
        files::write_line(&mut self.file, &sighting)?;
        self.all.push(sighting);
        Ok(())
    }

    pub fn other_alarms(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        self.alarms.iter().for_each(|(kind, ..)| *counts.entry(kind.clone()).or_default() += 1);
        counts
    }
}

impl Observer {
    pub(super) async fn watch(self: Arc<Self>) -> Result<()> {
        let mut last_id = FIRST_EVENT_ID.to_owned();
        loop {
            let node = self.some_node();
            if let Ok(Ok(mut events)) = timeout(QUIET_LIMIT, node.api.events(Some(&last_id))).await
            {
                while let Ok(Some(Ok((id, event)))) = timeout(QUIET_LIMIT, events.next()).await {
                    self.note(node.id, event)?;
                    last_id = id;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(super) fn sight(&self, validator: ValidatorId, seen: Seen) -> Result<()> {
        locked(&self.sightings).add(Sighting { at_s: self.stamp_s(), validator, seen })
    }

    pub(super) fn stamp_s(&self) -> f64 {
        (self.now_s() * 1e3).round() / 1e3
    }

    fn note(&self, validator: ValidatorId, event: Event) -> Result<()> {
        let seen = match event {
            Event::Dispute(dispute) => Seen::Dispute { shard: dispute.shard, slot: dispute.slot },
            Event::Opened => return Ok(()),
            Event::Verdict(verdict) => Seen::Verdict(verdict),
            Event::Alarm(alarm) => {
                if !matches!(alarm.kind, AlarmKind::NoQuorum | AlarmKind::Inconclusive) {
                    locked(&self.sightings).alarms.insert((
                        lattice_api::wire::word(&alarm.kind),
                        alarm.at_us,
                        alarm.shard,
                    ));
                }
                return Ok(());
            }
        };
        self.sight(validator, seen)
    }

    /// Fetches each verdict soon after it is final, so that a later change would show.
    pub(super) async fn collect_verdicts(self: Arc<Self>) -> Result<()> {
        loop {
            self.extend_history().await;
            sleep(COLLECT_INTERVAL).await;
        }
    }

    async fn extend_history(&self) {
        let from = locked(&self.history).len() as u64;
        let page = self.some_node().api.proved_verdicts_beyond(
            self.known_handovers(),
            from,
            PAGE_VERDICTS,
        );
        if let Ok(Ok(page)) = timeout(QUIET_LIMIT, page).await {
            locked(&self.history).extend(page.verdicts);
        }
    }

    pub(super) async fn complete_history(&self) {
        let (deadline, sighted) =
            (Instant::now() + COMPLETION_LIMIT, locked(&self.sightings).verdict_count);
        while locked(&self.history).len() < sighted && Instant::now() < deadline {
            self.extend_history().await;
            sleep(RETRY_PAUSE).await;
        }
    }
}
