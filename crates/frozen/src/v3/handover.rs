//! The state that protocol 3 takes over from protocol 2.

use super::{
    Answer, Bench, BenchCause, Dispute, Ledger, OpenBlock, Phase, Validator, alarms::Alarms,
    roster::Roster, shard::Shard,
};
use crate::{
    governance::{Governance, OpenMotion},
    v2::{
        bequest::{self as old, Bequest},
        handover::recode,
        roster as old_roster,
    },
    verdict::Claim,
};
use lattice_protocol::{Evidence, Role, Signers, ValidatorId};
use std::sync::Arc;

impl From<Bequest> for Ledger {
    fn from(old: Bequest) -> Self {
        let mut ledger = Self {
            now_us: old.now_us,
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            roster: Roster {
                validators: old.validators.iter().map(|it| validator(it, old.now_us)).collect(),
            },
            ratios: old.ratios,
            alarms: Arc::new(Alarms { recent: old.alarms, ..Alarms::default() }),
            governance: Arc::new(governance(old.governance)),
            legacy: old.legacy,
            ..Self::new(&old.rules, None)
        };
        (ledger.orders.beacon, ledger.orders.seed) = (old.beacon, old.beacon);
        ledger.blocks.shards =
            old.shards.iter().map(|old| Arc::new(Shard::of_protocol_2(recode(old)))).collect();
        old.offences.iter().for_each(|it| Arc::make_mut(&mut ledger.offences).keep(*it));
        for (nth, old) in old.open_blocks.iter().enumerate() {
            let open = Arc::new(block(&ledger, old, nth));
            ledger.blocks.open.insert((old.block.shard, old.block.slot), open);
        }
        ledger
    }
}

fn governance(old: Governance<()>) -> Governance<Signers> {
    let Governance { authors, open, scheduled, enacted } = old;
    let open =
        open.into_iter().map(|(author, OpenMotion { id, motion, approvals, expires_us, .. })| {
            (author, OpenMotion { id, motion, approvals, expires_us, arrived: Signers::default() })
        });
    Governance { authors, open: open.collect(), scheduled, enacted }
}

/// Earlier protocols heard nothing from an idle validator, and nodes return one by one after an
/// upgrade. So all but the absent count as just heard, and open disputes wait for them.
fn validator(old: &old::Validator, now_us: u64) -> Validator {
    let bench = |bench: old_roster::Bench| Bench {
        cause: match bench.cause {
            old_roster::BenchCause::Backer => BenchCause::Backer,
            old_roster::BenchCause::Witness => BenchCause::Witness,
            old_roster::BenchCause::Unconfirmed => BenchCause::Unconfirmed,
            old_roster::BenchCause::Objector => BenchCause::Objector,
        },
        since_us: bench.since_us,
        is_for_slash: old.slashes > 0,
    };
    Validator {
        stake: old.stake,
        slashes: old.slashes,
        benched: old.benched.map(bench),
        benchings: old.benchings,
        heard_us: old.greeted_us.map(|_| old.absent.map_or(now_us, |absence| absence.since_us)),
        lanes: old.lanes,
    }
}

/// Its answers stand, in a new order. A dispute gets a whole window, since the upgrade has cost the
/// lanes their work on it.
fn block(ledger: &Ledger, old: &old::OpenBlock, nth: usize) -> OpenBlock {
    let mut open = OpenBlock { logged_us: old.logged_us, ..ledger.open(old.block, nth) };
    let (rules, now_us) = (ledger.rules_of(&open), ledger.now_us);
    open.reference_probe = old.reference_probe.or(open.reference_probe);
    old.passed.iter().for_each(|&validator| open.note(validator, Answer::Refuses, now_us));
    // Protocol 1 let in an approval above `overrun`, which must not help a block now.
    let stands = |it: &&Evidence| old.dispute.is_some() || Claim::from(*it).is_in_time(rules);
    for &report in old.evidence.iter().filter(stands) {
        let role = if old.is_backed { report.role } else { Role::Checker };
        open.count(rules, Evidence { role, ..report }, now_us);
    }
    if old.is_backed {
        let backers: Vec<ValidatorId> =
            open.reports_as(Role::Backer).map(|it| it.validator).collect();
        open.back(&backers, now_us);
    }
    if let Some(old::Dispute { number, opener, opened_us }) = old.dispute {
        open.phase = Phase::Disputed(Dispute {
            number,
            opener,
            opened_us,
            deadline_us: now_us + rules.window_us,
            quorum_us: (open.evidence.len() >= rules.quorum()).then_some(now_us),
            decided_us: None,
        });
    }
    open
}
