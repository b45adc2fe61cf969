//! The state that protocol 4 takes over from protocol 3.

use super::{
    Dispute, Ledger, OpenBlock, Phase,
    blocks::Blocks,
    changing::Governance,
    ratios::Ratios,
    roster::{Roster, Validator},
    suspicion::Suspicion,
};
use crate::{
    v2::handover::recode,
    v3::{self, block as old},
};
use lattice_protocol::{Change, Rules};
use std::sync::Arc;

impl From<v3::Ledger> for Ledger {
    fn from(old: v3::Ledger) -> Self {
        let validators = old.roster.validators.iter().map(|it| validator(it, old.now_us));
        let open = old
            .blocks
            .open
            .iter()
            .map(|(&slot, open)| (slot, Arc::new(block(open, old.rules_of(open), old.now_us))));
        Self {
            now_us: old.now_us,
            steps_us: [0; 2],
            verdict_count: old.verdict_count,
            dispute_count: old.dispute_count,
            orders: recode(&(&old.orders, 0u128)),
            blocks: Blocks {
                shards: old.blocks.shards.clone(),
                producers: old.blocks.producers.iter().map(|it| recode(&(it, 0u64))).collect(),
                open: open.collect(),
            },
            roster: Roster { validators: validators.collect() },
            ratios: ratios(&old.ratios),
            governance: Arc::new(governance(&old)),
            offences: old.offences,
            alarms: old.alarms,
            legacy: old.legacy,
            rules: old.rules,
        }
    }
}

/// Protocol 2 kept one public seed for all eras, so a key that came by a motion may have been chosen
/// to win terms. A handover that changes nothing brings a new seed.
fn governance(old: &v3::Ledger) -> Governance {
    let motions = old.governance.as_ref().clone();
    let logged: u64 = motions.authors.values().map(|it| u64::from(it.next_serial)).sum();
    let pending = (motions.open.len() + motions.scheduled.len()) as u64;
    let is_seed_public = old.ticket_seed.is_none() && logged > pending;
    let owed_change = is_seed_public.then(|| Change::Rules(old.rules.clone()));
    Governance { motions, ticket_seed: old.ticket_seed, owed_change }
}

/// Earlier protocols gave strikes for noise, so all begin without any.
fn ratios(old: &crate::ratios::Ratios) -> Ratios {
    let crate::ratios::Ratios { reference, profiles, suspicions, has_news, first_probes, pinned } =
        old;
    let suspicions = vec![Suspicion::default(); suspicions.len()];
    recode(&(reference, profiles, suspicions, has_news, first_probes, pinned))
}

/// Those who upgraded first have gone unheard for longest, and the rest return one by one. So all who
/// have ever spoken count as just heard, and open blocks wait for them.
fn validator(old: &v3::roster::Validator, now_us: u64) -> Validator {
    Validator {
        stake: old.stake,
        slashes: old.slashes,
        benched: old.benched,
        benchings: old.benchings,
        heard_us: old.heard_us.map(|_| now_us),
        lanes: old.lanes,
    }
}

/// Its order and answers stand. Its waits begin again, since the upgrade has cost the lanes their
/// work on it.
fn block(old: &old::OpenBlock, rules: &Rules, now_us: u64) -> OpenBlock {
    let phase = match old.phase {
        old::Phase::Backing => Phase::Backing,
        old::Phase::Checking => Phase::Checking,
        old::Phase::Disputed(old::Dispute { number, opener, opened_us, quorum_us, .. }) => {
            Phase::Disputed(Dispute {
                number,
                opener,
                opened_us,
                due_us: now_us + rules.window_us,
                deadline_us: now_us + rules.window_us,
                is_discredited: false,
                quorum_us: quorum_us.map(|_| now_us),
                decided_us: None,
            })
        }
    };
    OpenBlock {
        block: old.block,
        reference: old.reference,
        logged_us: old.logged_us,
        backed_us: old.backed_us,
        answered_us: now_us,
        phase,
        backing_margin: old.backing_margin,
        order: old.order.clone(),
        answers: recode(&old.answers),
        evidence: old.evidence.clone(),
        hints: old.hints.clone(),
        early_objections: <_>::default(),
        backed_estimate_us: old.backed_estimate_us,
        reference_probe: old.reference_probe,
    }
}
