//! The state, and the order in which a height changes it.

use super::{
    AlarmRecord, OpenBlock, Validator, admission::Action, offences::Offences, ratios::Ratios,
    roster::Roster, shard::Shard, sharing::Workplan, verdict::is_objection,
};
use crate::wire::Entry;
use lattice_protocol::{BlockRef, Digest, Evidence, Rules, Verdict};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// Cheap to clone: the large parts are shared until written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub rules: Rules,
    pub now_us: u64,
    pub verdict_count: u64,
    pub dispute_count: u64,
    pub shards: Vec<Arc<Shard>>,
    /// By shard and slot.
    pub open: BTreeMap<(u16, u32), Arc<OpenBlock>>,
    pub roster: Roster,
    pub ratios: Ratios,
    pub(crate) workplan: Arc<Workplan>,
    pub(crate) offences: Arc<Offences>,
    pub alarms: Arc<Vec<AlarmRecord>>,
}

/// What one height did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    pub counted: Vec<(BlockRef, Evidence)>,
    /// Disputes that opened.
    pub opened: Vec<BlockRef>,
    pub verdicts: Vec<Verdict>,
    pub alarms: Vec<AlarmRecord>,
}

impl Ledger {
    /// `rules` must be those of a checked genesis.
    pub(crate) fn new(rules: &Rules) -> Self {
        Self {
            rules: rules.clone(),
            now_us: 0,
            verdict_count: 0,
            dispute_count: 0,
            shards: (0..rules.shards).map(|_| Arc::default()).collect(),
            open: BTreeMap::new(),
            roster: Roster::new(rules),
            ratios: Ratios::new(rules),
            workplan: Arc::new(Workplan::new(rules)),
            offences: Arc::default(),
            alarms: Arc::default(),
        }
    }

    /// Applies one height at log time `now_us`. The entries' signatures have been checked, but
    /// anything else about them may be hostile. `beacon` was unknown before this height.
    pub(crate) fn apply(&mut self, now_us: u64, beacon: &Digest, entries: &[Entry]) -> Effects {
        self.now_us = self.now_us.max(now_us);
        let mut effects = Effects::default();
        for turn in 0..3 {
            for entry in entries.iter().filter(|entry| turn_of(entry) == turn) {
                if let Some(action) = self.admit(entry) {
                    self.perform(action, &mut effects);
                }
            }
        }
        self.advance_reference(&mut effects);
        self.advance_blocks(beacon, &mut effects);
        self.share_work(&effects);
        effects
    }

    fn perform(&mut self, action: Action, effects: &mut Effects) {
        match action {
            Action::Open(block) => {
                let open = OpenBlock::new(*block, self.now_us);
                Arc::make_mut(&mut self.shards[usize::from(block.shard)]).record(&open.reference);
                self.open.insert((block.shard, block.slot), Arc::new(open));
            }
            Action::Count(report, role) => {
                let (block, evidence) = (report.message.block, Evidence::new(report, role));
                self.roster.note_answer(evidence.validator, self.now_us);
                self.note_reading(&block, &evidence);
                let open = self.open_mut(&block);
                open.count(evidence);
                if is_objection(evidence.finding) && open.dispute().is_none() {
                    self.open_dispute(&block, effects);
                }
                effects.counted.push((block, evidence));
            }
            Action::Pass(pass) => {
                self.roster.note_answer(pass.validator, self.now_us);
                self.open_mut(&pass.block).pass(pass.validator);
            }
            Action::Greet(hello) => {
                self.roster.greet(hello.validator, self.now_us);
                self.ratios.note_probe(hello.validator, hello.probe_ns, self.now_us);
            }
            Action::Keep(offence) => Arc::make_mut(&mut self.offences).keep(*offence),
        }
    }

    pub(crate) fn open_mut(&mut self, block: &BlockRef) -> &mut OpenBlock {
        let open = self.open.get_mut(&(block.shard, block.slot));
        Arc::make_mut(open.expect("callers have just found this block open"))
    }

    /// Indexed by validator.
    pub(crate) fn validators(&self) -> &[Validator] {
        &self.roster.validators
    }

    /// Blocks without a verdict, by shard and slot.
    pub(crate) fn open_blocks(&self) -> impl ExactSizeIterator<Item = &OpenBlock> + Clone {
        self.open.values().map(Arc::as_ref)
    }

    pub(crate) fn open_block(&self, shard: u16, slot: u32) -> Option<&OpenBlock> {
        self.open.get(&(shard, slot)).map(Arc::as_ref)
    }
}

/// Blocks go first and reports last, so that the order in which a leader packs them matters less.
fn turn_of(entry: &Entry) -> u8 {
    match entry {
        Entry::Block(_) => 0,
        Entry::Report(_) => 2,
        _ => 1,
    }
}
