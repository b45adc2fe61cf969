//! The state, and the order in which a height changes it.

use crate::{
    AlarmRecord, Dispute, Offence, OpenBlock, Standing, Validator, admission::Action,
    alarms::Alarms, offences::Offences, ratios::Ratios, roster::Roster, shard::Shard,
};
use lattice_protocol::{BlockRef, Digest, Entry, Evidence, Rules, ValidatorId, Verdict};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The most that one height may hold: about 20 ms of signature checks.
pub const MAX_ENTRIES: usize = 1500;

/// Cheap to clone: the large parts are shared until written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) rules: Rules,
    pub(crate) now_us: u64,
    pub(crate) verdict_count: u64,
    pub(crate) dispute_count: u64,
    pub(crate) shards: Vec<Arc<Shard>>,
    /// By shard and slot.
    pub(crate) open: BTreeMap<(u16, u32), Arc<OpenBlock>>,
    pub(crate) roster: Roster,
    pub(crate) ratios: Ratios,
    pub(crate) offences: Arc<Offences>,
    pub(crate) alarms: Arc<Alarms>,
}

/// What one height did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// One for each entry, in the entries' order. `Admissible` means counted.
    pub standings: Vec<Standing>,
    pub counted: Vec<(BlockRef, Evidence)>,
    /// Disputes that opened.
    pub opened: Vec<BlockRef>,
    pub verdicts: Vec<Verdict>,
    /// The blocks among them that were accepted, with their reports.
    pub accepted: Vec<Arc<OpenBlock>>,
    pub alarms: Vec<AlarmRecord>,
}

impl Ledger {
    /// `rules` must have passed [`Rules::validate`].
    pub fn new(rules: &Rules) -> Self {
        Self {
            rules: rules.clone(),
            now_us: 0,
            verdict_count: 0,
            dispute_count: 0,
            shards: (0..rules.shards).map(|_| Arc::default()).collect(),
            open: BTreeMap::new(),
            roster: Roster::new(rules),
            ratios: Ratios::new(rules),
            offences: Arc::default(),
            alarms: Arc::default(),
        }
    }

    /// Applies one height at log time `now_us`. The entries' signatures have been checked, but
    /// anything else about them may be hostile. `beacon` was unknown before this height.
    pub fn apply(&mut self, now_us: u64, beacon: &Digest, entries: &[Entry]) -> Effects {
        self.now_us = self.now_us.max(now_us);
        let standings = vec![Standing::Admissible; entries.len()];
        let mut effects = Effects { standings, ..Effects::default() };
        for turn in 0..3 {
            for (index, entry) in entries.iter().enumerate().filter(|(_, e)| turn_of(e) == turn) {
                let action = self.admit(entry);
                effects.standings[index] = action.standing();
                self.perform(action, &mut effects);
            }
        }
        self.advance_reference(&mut effects);
        self.advance_blocks(beacon, &mut effects);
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
                if evidence.finding.is_objection() && open.dispute().is_none() {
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
            Action::Ignore(_) => {}
        }
    }

    pub(crate) fn open_mut(&mut self, block: &BlockRef) -> &mut OpenBlock {
        let open = self.open.get_mut(&(block.shard, block.slot));
        Arc::make_mut(open.expect("callers have just found this block open"))
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The log time of the last height applied.
    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    pub fn verdict_count(&self) -> u64 {
        self.verdict_count
    }

    /// Disputes ever opened.
    pub fn dispute_count(&self) -> u64 {
        self.dispute_count
    }

    /// Indexed by validator.
    pub fn validators(&self) -> &[Validator] {
        self.roster.validators()
    }

    pub fn validator(&self, id: ValidatorId) -> &Validator {
        &self.validators()[usize::from(id)]
    }

    /// Whether a hello from this validator would count now.
    pub fn awaits_hello(&self, id: ValidatorId) -> bool {
        self.validator(id).hello_from_us().is_some_and(|from_us| from_us <= self.now_us)
    }

    /// The open disputes, by shard and slot.
    pub fn disputes(&self) -> impl Iterator<Item = (&OpenBlock, Dispute)> + Clone {
        self.open_blocks().filter_map(|open| Some((open, *open.dispute()?)))
    }

    /// Blocks without a verdict, by shard and slot.
    pub fn open_blocks(&self) -> impl ExactSizeIterator<Item = &OpenBlock> + Clone {
        self.open.values().map(Arc::as_ref)
    }

    pub fn open_block(&self, shard: u16, slot: u32) -> Option<&OpenBlock> {
        self.open.get(&(shard, slot)).map(Arc::as_ref)
    }

    /// The most recent alarms, oldest first.
    pub fn alarms(&self) -> &[AlarmRecord] {
        self.alarms.recent()
    }

    /// Signed evidence of misconduct that is not slashed: each validator's latest of each kind.
    pub fn offences(&self) -> impl Iterator<Item = &Offence> {
        self.offences.iter()
    }
}

/// Blocks go first and reports last, so that the order in which a leader packs them matters less.
fn turn_of(entry: &Entry) -> u8 {
    match entry {
        Entry::Block(_) => 0,
        Entry::Pass(_) | Entry::Hello(_) => 1,
        Entry::Report(_) => 2,
    }
}
