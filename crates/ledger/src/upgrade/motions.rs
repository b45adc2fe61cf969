//! The motions that this protocol takes over. Earlier ones kept some that had outlived their premises.

use super::recode;
use crate::{
    OpenMotion,
    governance::{Governance, OPEN_FOR_US, place_of},
    payments::Payments,
};
use lattice_frozen::{Inheritance, inheritance as old};
use lattice_protocol::{Change, Signers, ValidatorId};

pub(super) fn inherit(ledger: &Inheritance) -> Governance {
    let old = &ledger.governance;
    let motion = |old: &old::OpenMotion| -> OpenMotion { recode(&(old, Signers::default())) };
    // All that had passed were counted, and rosters have been told so.
    let payrolls = old.open.values().filter(|open| is_a_rosters(open)).map(|open| open.id);
    let unmarked = old.scheduled.iter().map(|passed| passed.id).chain(payrolls).collect();
    let mut governance = Governance {
        authors: recode(&old.authors),
        open: <_>::default(),
        scheduled: recode(&old.scheduled),
        enacted: old.enacted.clone(),
        ticket_seed: old.ticket_seed,
        owed_change: old.owed_change.clone(),
        novices: old.novices.clone(),
        stake_revisions: old.stake_revisions.clone(),
        payments: Payments { made: old.stake_changes.clone(), unmarked },
        // Its answers showed too little, so a vacating waits for the next.
        roll_call: <_>::default(),
        are_leavers_due: false,
        vacating: old.vacating.iter().map(motion).collect(),
    };
    for open in old.open.values() {
        if !may_be_outdated(ledger, open) && governance.seat_in_doubt(&open.motion).is_none() {
            governance.open.insert(place_of(&open.motion), motion(open));
        }
    }
    governance
}

/// No command made a motion with an expiry.
fn is_a_rosters(open: &old::OpenMotion) -> bool {
    open.motion.expiry().is_some()
}

/// Whether it is older than the tenure of a seat that it names, or has new rules from before protocol 5,
/// which did not ask what they were made from. An operator's counts began at its seating or with that protocol.
fn may_be_outdated(ledger: &Inheritance, open: &old::OpenMotion) -> bool {
    let since_us = |seat: ValidatorId| ledger.roster.validators[usize::from(seat)].service.since_us;
    let first_us = ledger.seats.ids().map(since_us).min().unwrap_or(0);
    let is_older = |time_us| !is_a_rosters(open) && open.expires_us <= time_us + OPEN_FOR_US;
    let seats = open.motion.changes.iter().filter_map(Change::validator);
    let mut tenures_us = seats.filter(|&seat| ledger.seats.contains(seat)).map(since_us);
    tenures_us.any(|time_us| time_us > first_us && is_older(time_us))
        || (open.motion.new_rules().is_some() && is_older(first_us))
}
