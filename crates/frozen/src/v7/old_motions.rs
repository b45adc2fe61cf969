//! The motions that this protocol takes over. Those before 6 kept some that had outlived their premises.

use crate::v2::handover::recode;
use crate::v6::inheritance as old;
use crate::v7::{Ledger, OpenMotion, governance::Governance};
use lattice_protocol::Change;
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

pub(super) fn inherit(old: &old::Governance) -> Governance {
    Governance {
        authors: recode(&old.authors),
        enactments: recode(&old.enactments),
        open: old.open.iter().map(|(place, open)| (recode(place), motion(open))).collect(),
        scheduled: recode(&old.scheduled),
        enacted: old.enacted.clone(),
        ticket_seed: old.ticket_seed,
        owed_change: old.owed_change.clone(),
        novices: old.novices.clone(),
        stake_revisions: old.stake_revisions.clone(),
        payments: recode(&old.payments),
        // Those who answered may not have been upgraded, so a vacating waits for the next.
        roll_call: <_>::default(),
        leavers_refused_from_us: old.leavers_refused_from_us,
        vacating: old.vacating.iter().map(motion).collect(),
    }
}

/// No earlier protocol had elections, so it has no slate.
fn motion(old: &old::OpenMotion) -> OpenMotion {
    recode(&(old, None::<()>))
}
