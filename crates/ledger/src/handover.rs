//! The state that this protocol takes over from an earlier one.

use crate::{
    AlarmRecord, Answer, Dispute, Effects, Ledger, OpenBlock, Phase, Seat, Validator,
    alarms::Alarms, blocks::Blocks, offences::Offences, roster::Roster,
};
use lattice_frozen::{Inheritance, Replayed, inheritance as old};
use lattice_protocol::{BLOCK_LIFE_US, Role, Rules, ValidatorId};
use lattice_rules::sampling::APPROVAL_WEIGHT;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;

impl From<Inheritance> for Ledger {
    fn from(old: Inheritance) -> Self {
        let Inheritance { rules, now_us, beacon, verdict_count, dispute_count, .. } = old;
        let open = old.open_blocks.iter().map(|open| {
            ((open.block.shard, open.block.slot), Arc::new(block(&rules, open, now_us)))
        });
        let mut offences = Offences::default();
        old.offences.iter().for_each(|offence| offences.keep(recode(offence)));
        Self {
            now_us,
            beacon,
            verdict_count,
            dispute_count,
            blocks: Blocks {
                shards: recode(&old.shards),
                open: open.collect(),
                ..Blocks::new(&rules)
            },
            roster: Roster::of(&rules, old.validators.iter().map(validator).collect()),
            ratios: recode(&old.ratios),
            offences: Arc::new(offences),
            alarms: Arc::new(Alarms {
                recent: recode(&old.alarms),
                raised_us: recode(&old.alarms_raised_us),
            }),
            governance: recode(&old.governance),
            legacy: recode(&old.legacy),
            ..Self::new(&rules)
        }
    }
}

impl From<Replayed> for Effects {
    fn from(Replayed { counted, opened, verdicts, alarms }: Replayed) -> Self {
        let alarms: Vec<AlarmRecord> = recode(&alarms);
        Self { counted, opened, verdicts, alarms, ..Self::default() }
    }
}

fn validator(old: &old::Validator) -> Validator {
    Validator {
        stake: old.stake,
        slashes: old.slashes,
        benched: recode(&old.benched),
        benchings: old.benchings,
        absent: recode(&old.absent),
        greeted_us: old.greeted_us,
        answered_us: old.answered_us,
        heights_out: 0,
        is_quiet: false,
        punctuality: Default::default(),
        misses: 0,
        back_off_us: 0,
        lanes: recode(&old.lanes),
    }
}

/// Its counted reports stand. The rest of its draws begin anew.
fn block(rules: &Rules, old: &old::OpenBlock, now_us: u64) -> OpenBlock {
    let mut open = OpenBlock::new(old.block, old.logged_us);
    (open.expires_us, open.reference_probe) = (now_us + BLOCK_LIFE_US, old.reference_probe);
    old.evidence.iter().for_each(|report| open.count(*report));
    let seats = |role| open.reports_as(role).map(|report| seat(report.validator, now_us)).collect();
    (open.backers, open.checkers) = (seats(Role::Backer), seats(Role::Checker));
    open.phase = match old.dispute {
        Some(old::Dispute { number, opener, opened_us }) => {
            let deadline_us = now_us + rules.window_us;
            Phase::Disputed(Dispute { number, opener, opened_us, deadline_us, decided_us: None })
        }
        None if old.is_backed => Phase::Checking,
        None if old.evidence.is_empty() => Phase::Queued,
        None => Phase::Backing,
    };
    open
}

fn seat(validator: ValidatorId, now_us: u64) -> Seat {
    Seat {
        validator,
        drawn_us: now_us,
        due_us: now_us,
        silence_weight: APPROVAL_WEIGHT,
        unsuspected_weight: Some(APPROVAL_WEIGHT),
        was_absent: false,
        was_doubted: false,
        is_late: false,
        answer: Answer::Reported,
    }
}

/// For the parts whose encoding has not changed.
fn recode<T: DeserializeOwned>(old: &impl Serialize) -> T {
    let bytes = postcard::to_stdvec(old).expect("a ledger is plain data");
    postcard::from_bytes(&bytes).expect("both protocols encode this part alike")
}
