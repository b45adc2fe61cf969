//! What protocol 3 takes over, as plain data. Draws, seats and forecasts are left behind.

pub use crate::ratios::Reference;

use crate::statements::Block;
use crate::{
    governance::Governance,
    legacy::Legacy,
    offences::Offence,
    ratios::Ratios,
    v2::{
        self, Answer, Phase,
        alarms::AlarmRecord,
        lanes::LaneClaim,
        roster::{Absence, Bench},
        shard::Shard,
    },
};
use lattice_protocol::{Digest, Evidence, Rules, ValidatorId};
use lattice_rules::Log2;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct Bequest {
    pub rules: Rules,
    pub now_us: u64,
    /// Every beacon so far, hashed together.
    pub beacon: Digest,
    pub verdict_count: u64,
    pub dispute_count: u64,
    pub validators: Vec<Validator>,
    pub ratios: Ratios,
    /// The slots that each has used.
    pub shards: Vec<Shard>,
    /// By shard and slot.
    pub open_blocks: Vec<OpenBlock>,
    /// Each validator's latest of each kind.
    pub offences: Vec<Offence>,
    /// Oldest first.
    pub alarms: Vec<AlarmRecord>,
    pub governance: Governance<()>,
    pub legacy: Legacy,
}

#[derive(Clone, Copy, Debug)]
pub struct Validator {
    pub stake: u64,
    /// How many verdicts have slashed it.
    pub slashes: u32,
    pub benched: Option<Bench>,
    /// How many times it has been sent to the bench.
    pub benchings: u32,
    pub absent: Option<Absence>,
    /// The log time of its last hello.
    pub greeted_us: Option<u64>,
    pub lanes: LaneClaim,
}

#[derive(Clone, Debug)]
pub struct OpenBlock {
    pub block: Block,
    pub logged_us: u64,
    pub is_backed: bool,
    pub dispute: Option<Dispute>,
    /// The counted reports, in log order.
    pub evidence: Vec<Evidence>,
    /// The backers who would not vouch.
    pub passed: Vec<ValidatorId>,
    /// The reference by which its reports were made. `None` if it was still queued.
    pub reference_probe: Option<Log2>,
}

#[derive(Clone, Copy, Debug)]
pub struct Dispute {
    /// Its position among all disputes, from 0.
    pub number: u64,
    /// The checker whose objection opened it. `None` if no one was left to draw.
    pub opener: Option<ValidatorId>,
    pub opened_us: u64,
}

impl Bequest {
    /// That of a network in which nothing has happened.
    pub fn new(rules: &Rules) -> Self {
        v2::Ledger::new(rules, None).into()
    }
}

impl From<v2::Ledger> for Bequest {
    fn from(ledger: v2::Ledger) -> Self {
        let alarms = Arc::unwrap_or_clone(ledger.alarms);
        Self {
            rules: ledger.rules,
            now_us: ledger.now_us,
            beacon: ledger.beacon,
            verdict_count: ledger.verdict_count,
            dispute_count: ledger.dispute_count,
            validators: ledger.roster.validators().iter().map(validator).collect(),
            ratios: ledger.ratios,
            open_blocks: ledger.blocks.iter().map(open_block).collect(),
            shards: ledger.blocks.shards.into_iter().map(Arc::unwrap_or_clone).collect(),
            offences: ledger.offences.iter().copied().collect(),
            alarms: alarms.recent,
            governance: Arc::unwrap_or_clone(ledger.governance),
            legacy: ledger.legacy,
        }
    }
}

fn validator(old: &v2::Validator) -> Validator {
    let v2::Validator { stake, slashes, benched, benchings, absent, .. } = *old;
    let v2::Validator { greeted_us, lanes, .. } = *old;
    Validator { stake, slashes, benched, benchings, absent, greeted_us, lanes }
}

fn open_block(old: &v2::OpenBlock) -> OpenBlock {
    let passed = old.backers.iter().filter(|seat| seat.answer == Answer::Passed);
    let dispute =
        |&v2::Dispute { number, opener, opened_us, .. }| Dispute { number, opener, opened_us };
    OpenBlock {
        block: old.block,
        logged_us: old.logged_us,
        is_backed: !matches!(old.phase, Phase::Queued | Phase::Backing),
        dispute: old.dispute().map(dispute),
        evidence: old.evidence.clone(),
        passed: passed.map(|seat| seat.validator).collect(),
        reference_probe: old.reference_probe,
    }
}
