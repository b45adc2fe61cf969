//! The motions that this protocol takes over. Earlier ones kept some that had outlived their premises.

use super::{
    Ledger, OpenMotion,
    governance::{Enactments, Governance, OPEN_FOR_US},
    lapsing::Lapsing,
    payments::Payments,
    premises::Altered,
    shard::Shard,
};
use crate::{
    v2::handover::recode,
    v5::{self, inheritance as old},
};
use lattice_protocol::{Change, Signers, ValidatorId};
use std::sync::Arc;

impl Ledger {
    pub(crate) fn drop_doubtful_motions(&mut self) {
        let open = &mut Arc::make_mut(&mut self.governance).open;
        open.retain(|_, open| doubtful_changes(open).next().is_none());
    }
}

fn doubtful_changes(open: &OpenMotion) -> impl Iterator<Item = &Change> {
    let is_doubtful = |it: &&Change| it.shard().is_some() || it.unseats().is_some();
    open.motion.changes.iter().filter(is_doubtful)
}

pub(super) fn inherit(ledger: &v5::Ledger) -> Governance {
    let old = &ledger.governance;
    let motion = |old: &old::OpenMotion| -> OpenMotion {
        let author = old.motion.validator;
        let is_orphan = !ledger.seats.contains(author) || predates_tenure(ledger, old, author);
        recode(&(old, Signers::default(), is_orphan))
    };
    // All that had passed were counted, and rosters have been told so.
    let payrolls = old.open.values().filter(|open| is_a_rosters(open)).map(|open| open.id);
    let unmarked = old.scheduled.iter().map(|passed| passed.id).chain(payrolls).collect();
    let mut governance = Governance {
        authors: recode(&old.authors),
        enactments: <_>::default(),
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
        leavers_refused_from_us: None,
        vacating: old.vacating.iter().map(motion).collect(),
    };
    for &seat in old.authors.keys() {
        let known_from = governance.next_serial(seat);
        governance.enactments.insert(seat, Enactments { known_from, latest: Vec::new() });
    }
    for open in old.open.values() {
        if !may_be_outdated(ledger, open) && governance.seat_in_doubt(&open.motion).is_none() {
            let open = motion(open);
            governance.open.insert(open.place(), open);
        }
    }
    governance
}

/// No command made a motion with an expiry.
fn is_a_rosters(open: &old::OpenMotion) -> bool {
    open.motion.expiry().is_some()
}

/// Protocols before 5 did not ask what new rules were made from.
fn may_be_outdated(ledger: &v5::Ledger, open: &old::OpenMotion) -> bool {
    let changes = || open.motion.changes.iter();
    changes().filter_map(Change::validator).any(|seat| predates_tenure(ledger, open, seat))
        || (open.motion.new_rules().is_some() && is_older(open, protocol_5_began_us(ledger)))
        || changes().any(|change| may_undo_a_newer(ledger, change))
}

/// An operator's counts began at its seating or with protocol 5.
fn since_us(ledger: &v5::Ledger, seat: ValidatorId) -> u64 {
    ledger.roster.validators[usize::from(seat)].service.since_us
}

fn protocol_5_began_us(ledger: &v5::Ledger) -> u64 {
    ledger.seats.ids().map(|seat| since_us(ledger, seat)).min().unwrap_or(0)
}

fn is_older(open: &old::OpenMotion, time_us: u64) -> bool {
    !is_a_rosters(open) && open.expires_us <= time_us + OPEN_FOR_US
}

fn predates_tenure(ledger: &v5::Ledger, open: &old::OpenMotion, seat: ValidatorId) -> bool {
    let seated_us = ledger.seats.contains(seat).then(|| since_us(ledger, seat));
    seated_us.is_some_and(|us| us > protocol_5_began_us(ledger) && is_older(open, us))
}

/// No earlier protocol dropped a motion for a key or an address when another passed, or kept the time of that.
fn may_undo_a_newer(ledger: &v5::Ledger, change: &Change) -> bool {
    let old = &ledger.governance;
    let may_have_ended_an_era = old.ticket_seed.is_some() || old.owed_change.is_some();
    let may_have_changed = match *change {
        Change::Keys { .. } | Change::Address { .. } => may_have_ended_an_era,
        Change::Producer { shard, .. } => {
            let shard = ledger.blocks.shards.get(usize::from(shard));
            let shard = shard.map(|old| recode::<Shard>(&(old, Lapsing::default())));
            shard.is_some_and(|it| it.has_changed_key())
        }
        // The handovers tell about changes that are in force.
        Change::Seat { .. } | Change::VacateSeat { .. } | Change::RetireShard { .. } => false,
        _ => return false,
    };
    let coming = old.scheduled.iter().flat_map(|passed| &passed.motion.changes);
    may_have_changed || Altered::by(coming).upsets(change)
}
