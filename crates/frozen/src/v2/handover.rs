//! The state that protocol 2 takes over from protocol 1.

use super::{
    AlarmRecord, Answer, BLOCK_LIFE_US, Bench, BenchCause, Claim, Dispute, Ledger, OpenBlock,
    Phase, Seat, Validator, alarms::Alarms, blocks::Blocks, ratios::Ratios, roster::Roster,
};
use crate::v1;
use lattice_protocol::{Role, Rules, ValidatorId};
use lattice_rules::Log2;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;

impl From<&v1::Ledger> for Ledger {
    fn from(old: &v1::Ledger) -> Self {
        let validators = old.roster.validators.iter().map(|each| validator(each, old.now_us));
        let roster = Roster::of(&old.rules, validators.collect());
        let open = old
            .open
            .iter()
            .map(|(&key, open)| (key, Arc::new(block(&old.rules, open, old.now_us))));
        let no_gaps: &[()] = &[];
        let shards = old.shards.iter().map(|shard| recode(&(shard, no_gaps)));
        let mut blocks =
            Blocks { shards: shards.collect(), open: open.collect(), ..Blocks::new(&old.rules) };
        let benched = (0..old.rules.validators).filter(|&id| roster.get(id).benched.is_some());
        let openers = blocks.openers();
        blocks.lapse_seats(&benched.chain(openers).collect::<Vec<ValidatorId>>());
        Self {
            rules: old.rules.clone(),
            now_us: old.now_us,
            pace: Default::default(),
            beacon: Default::default(),
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            wary_until_us: 0,
            outages: Default::default(),
            blocks,
            roster,
            ratios: ratios(&old.ratios),
            offences: old.offences.clone(),
            alarms: Arc::new(Alarms {
                recent: old.alarms.iter().map(AlarmRecord::from).collect(),
                ..Alarms::default()
            }),
            governance: Arc::default(),
            legacy: Default::default(),
        }
    }
}

impl From<&v1::AlarmRecord> for AlarmRecord {
    fn from(old: &v1::AlarmRecord) -> Self {
        recode(&(old, None::<u16>))
    }
}

/// Each validator's usual probe stands for its first, and no genesis of protocol 1 pins the reference.
fn ratios(old: &v1::Ratios) -> Ratios {
    let probes = (0u16..)
        .zip(&old.profiles)
        .filter_map(|(id, profile)| Some((id, (*profile)?.probe, None::<()>, false)));
    recode(&(old, probes.collect::<Vec<_>>(), None::<Log2>))
}

/// Whoever is benched begins a first term.
fn validator(old: &v1::Validator, now_us: u64) -> Validator {
    let cause = old.benched.map(|cause| match cause {
        v1::BenchCause::Backer => BenchCause::Backer,
        v1::BenchCause::Witness => BenchCause::Witness,
        v1::BenchCause::Objector => BenchCause::Objector,
    });
    Validator {
        stake: old.stake,
        slashes: old.slashes,
        benched: cause.map(|cause| Bench { cause, since_us: now_us }),
        benchings: cause.is_some().into(),
        absent: recode(&old.absent),
        greeted_us: old.greeted_us,
        answered_us: old.answered_us,
        heights_out: 0,
        is_quiet: false,
        punctuality: Default::default(),
        misses: old.misses,
        back_off_us: old.back_off_us,
        lanes: Default::default(),
    }
}

fn block(rules: &Rules, old: &v1::OpenBlock, now_us: u64) -> OpenBlock {
    let mut open = OpenBlock::new(old.block, old.logged_us);
    // The upgrade has cost the lanes their work on it, and a third of them may still be down.
    open.expires_us = now_us + BLOCK_LIFE_US;
    old.evidence.iter().for_each(|report| open.count(*report));
    (open.backers, open.checkers) = (seats(&old.backers), seats(&old.checkers));
    (open.draw, open.reference_probe) = (old.draw.clone(), old.reference_probe);
    // Protocol 1 counted an approval above `overrun`. It stays counted, and approves nothing.
    for report in old.evidence.iter().filter(|report| !Claim::from(*report).is_in_time(rules)) {
        let is_its_seat = |seat: &&mut Seat| seat.validator == report.validator;
        if let Some(seat) = open.checkers.iter_mut().find(is_its_seat) {
            seat.answer = Answer::Lapsed;
        }
    }
    open.phase = match old.phase {
        v1::Phase::Backing if old.backers.is_empty() => Phase::Queued,
        v1::Phase::Backing => Phase::Backing,
        v1::Phase::Checking => Phase::Checking,
        v1::Phase::Disputed(v1::Dispute { number, opened_us, .. }) => {
            let objection = open.reports_as(Role::Checker).find(|r| r.finding.is_objection());
            let opener = objection.map(|report| report.validator);
            let deadline_us = now_us + rules.window_us;
            Phase::Disputed(Dispute { number, opener, opened_us, deadline_us, decided_us: None })
        }
    };
    open
}

/// Protocol 1 has no suspects, so its seats weigh the same in both walks.
fn seats(old: &[v1::Seat]) -> Vec<Seat> {
    let seat = |old: &v1::Seat| Seat {
        validator: old.validator,
        drawn_us: old.drawn_us,
        due_us: old.drawn_us,
        silence_weight: old.silence_weight,
        unsuspected_weight: Some(old.silence_weight),
        was_absent: false,
        was_doubted: false,
        is_late: false,
        answer: recode(&old.answer),
    };
    old.iter().map(seat).collect()
}

/// For the parts whose encoding has not changed.
pub(crate) fn recode<T: DeserializeOwned>(old: &impl Serialize) -> T {
    let bytes = postcard::to_stdvec(old).expect("a ledger is plain data");
    postcard::from_bytes(&bytes).expect("both protocols encode this part alike")
}
