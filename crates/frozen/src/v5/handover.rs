//! The state that protocol 5 takes over from protocol 4.

use super::{
    Dispute, Ledger, OpenBlock, Phase, Service, Validator, Vote, blocks::Blocks,
    governance::Governance, near_limit_us, roster::Roster, sampling::Draw,
};
use crate::{
    v2::handover::recode,
    v4::{self, inheritance as old},
};
use lattice_protocol::{BlockReading, Finding, Report, Role, Rules, Seats};
use std::sync::Arc;

impl From<v4::Ledger> for Ledger {
    fn from(old: v4::Ledger) -> Self {
        let validators = old.roster.validators.iter().map(|it| validator(it, old.now_us));
        let mut ledger = Self {
            seats: Seats::full(old.rules.validators),
            rules: old.rules.clone(),
            now_us: old.now_us,
            steps_us: [0; 2],
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            orders: recode(&old.orders),
            blocks: Blocks {
                shards: recode(&old.blocks.shards),
                producers: recode(&old.blocks.producers),
                open: <_>::default(),
                retired: <_>::default(),
            },
            roster: Roster { validators: validators.collect(), arrears: <_>::default() },
            ratios: recode(&old.ratios),
            offences: recode(&old.offences),
            alarms: recode(&old.alarms),
            governance: Arc::new(Governance::inherit(&old.governance, &old.rules)),
            legacy: recode(&old.legacy),
        };
        for (&slot, open) in &old.blocks.open {
            let rules = ledger.legacy.rules_at(open.logged_us).unwrap_or(&old.rules);
            let open = block(open, rules, old.now_us);
            ledger.blocks.open.insert(slot, Arc::new(open));
        }
        ledger
    }
}

/// Those who upgraded first have gone unheard for longest, and the rest return one by one. So all who
/// have ever spoken count as just heard, and open blocks wait for them.
fn validator(old: &old::Validator, now_us: u64) -> Validator {
    Validator {
        stake: old.stake,
        slashes: old.slashes,
        benched: recode(&old.benched),
        benchings: old.benchings,
        heard_us: old.heard_us.map(|_| now_us),
        lanes: recode(&old.lanes),
        conduct: <_>::default(),
        service: Service::since(now_us),
    }
}

/// Its order, reports and backers stand. The reports are all plain, so they are its first votes, and a
/// dispute gets its class and band from those and the readings to come. Its waits begin again, since the
/// upgrade has cost the lanes their work on it.
fn block(old: &old::OpenBlock, rules: &Rules, now_us: u64) -> OpenBlock {
    let phase = match old.phase {
        old::Phase::Backing => Phase::Backing,
        old::Phase::Checking => Phase::Checking,
        old::Phase::Disputed(old::Dispute {
            number,
            opener,
            opened_us,
            is_discredited,
            quorum_us,
            ..
        }) => Phase::Disputed(Dispute {
            number,
            opener,
            opened_us,
            due_us: now_us + rules.window_us,
            deadline_us: now_us + rules.window_us,
            is_discredited,
            is_agreed: false,
            quorum_us: quorum_us.map(|_| now_us),
            decided_us: None,
        }),
    };
    let (seed, validators, last, walks) = recode(&old.order);
    let order = Draw { seed, seats: Seats::full(validators), last, walks }.into();
    let mut open = OpenBlock {
        backed_us: old.backed_us,
        answered_us: now_us,
        phase,
        held: old.early_objections.clone(),
        reference_probe: old.reference_probe,
        ..OpenBlock::new(old.block, order, old.backing_margin, old.logged_us)
    };
    // A refusal meant less than a vote against does, so its author is asked again.
    for (vote, &answer) in open.votes.iter_mut().zip(&old.answers) {
        *vote = if answer == old::Answer::Unable { Vote::Unable } else { Vote::Silent };
    }
    let counted = old.evidence.iter().map(|report| report.report(old.reference));
    for signed in counted.chain(old.early_objections.values().copied()) {
        let Report { validator, block, reading } = signed.message;
        // A witness that stopped as soon as it had refuted the backers has said nothing of the class.
        if reading.finding != Finding::Unfinished || reading.estimate_us() >= near_limit_us(rules) {
            open.note_reading(rules, &BlockReading { validator, block, reading }, now_us);
        }
    }
    old.evidence.iter().for_each(|&report| open.note_report(report, now_us));
    open.backers = open.reports_as(Role::Backer).map(|report| report.validator).collect();
    open
}
