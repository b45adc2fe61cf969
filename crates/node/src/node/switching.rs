//! The node's part in a switch of release (`docs/upgrades.md`): it signals, approves, and stops at the
//! *fence*. It takes no seat in an era that a later release runs, so each era has one release.

use super::{Node, finalization_of};
use crate::{
    Fence, NodeError, Outdated,
    switching::{Agreement, Step},
};
use lattice_link::timers::{SECOND, TICK};
use lattice_protocol::{Approval, Petition};
use lattice_store::StoredSuccession;
use std::time::Duration;
use tokio::time::Instant;

/// Clients get the era's last verdicts meanwhile, and peers its finalization.
const LINGERS_FOR: Duration = TICK;
/// A node that has stood at the fence for longer must ask its peers how far they are, as at any start.
const READY_FOR: Duration = SECOND.saturating_mul(10);
/// While a switch waits for stragglers, the node finds out this often, and for this long, whether they are up.
const ROLL_CALLS_APART: Duration = SECOND.saturating_mul(60);
const ROLL_CALL_LASTS: Duration = SECOND.saturating_mul(10);

#[derive(Default)]
pub(super) struct Switching {
    reviewed: Option<Instant>,
    roll_called: Option<Instant>,
    stop: Option<Stop>,
}

struct Stop {
    cause: Outdated,
    at: Instant,
    was_ready: bool,
}

impl Switching {
    /// Set at the fence.
    pub fn outdated(&self) -> Option<Outdated> {
        self.stop.as_ref().map(|stop| stop.cause)
    }
}

impl Node {
    /// Lets this start go on as an era's beginning does, without asking peers and without a hold. Call
    /// it before [`Self::run`], and only in the process whose earlier program gave a [`Fence`] with this
    /// height. That has had no chance to forget a vote, and has cast none in this era.
    pub fn take_over(&mut self, ready_at: u64) {
        // Older files could have been moved into place while the earlier program ran.
        if self.chain.settled().header.height >= ready_at {
            self.replica.carry_on();
        }
    }

    /// Call it on every tick.
    pub(super) fn review_switch(&mut self, now: Instant) {
        if self.switching.roll_called.is_some_and(|at| now - at < ROLL_CALL_LASTS) {
            self.network.link.call_roll(now);
        }
        if !self.standing().is_ready || self.switching.reviewed.is_some_and(|at| now - at < SECOND)
        {
            return;
        }
        self.switching.reviewed = Some(now);
        let staged = self.clients.handle.inbox().staging.as_ref().map(|it| it.release);
        let (ledger, me) = (&*self.chain.settled().ledger, self.seat.me);
        // The log shows an absence only where it has needed the seat.
        let is_absent = &|seat| ledger.is_absent(seat) || self.network.link.is_lost(seat);
        let agreement = Agreement { ledger, is_absent, me, staged: staged.flatten() };
        let switch = agreement.switch();
        if switch.as_ref().is_some_and(|it| it.height.is_none() && it.ready.len() >= it.needed) {
            self.switching.roll_called.take_if(|at| now - *at >= ROLL_CALLS_APART);
            self.switching.roll_called.get_or_insert(now);
        }
        self.clients.shown.switch = switch;
        let (secret, network) = (&self.seat.secret, self.seat.committee.id());
        let petition = match staged.and_then(|_| agreement.next_step()) {
            None => return,
            Some(Step::Propose(proposal)) => secret.sign(network, *proposal).into(),
            Some(Step::Approve(motion)) => {
                Petition::Approval(secret.sign(network, Approval { validator: me, motion }))
            }
        };
        self.petitions.add_unasked(petition, &self.seat.committee);
    }

    /// Call it before the node leaves the era that it has `entered`, for the latest that is `known`.
    pub(super) fn stop_at_fence(
        &mut self,
        (entered, known): (u64, &StoredSuccession),
        now: Instant,
    ) -> Result<(), NodeError> {
        let Some(cause) = known.last().and_then(Outdated::by_handover) else { return Ok(()) };
        let was_ready = self.standing().is_ready && known.current().era() == entered + 1;
        self.switching.stop = Some(Stop { cause, at: now, was_ready });
        // No later program can execute this release's batches.
        let mut handovers = known.handovers(entered..u64::MAX).flatten();
        let switch = handovers.find(|it| Outdated::by_handover(it).is_some());
        switch.map_or(Ok(()), |it| self.settle_if_held(&finalization_of(&it)))
    }

    /// Call it on every tick of a dormant node.
    pub(super) fn make_way(&mut self, now: Instant) -> Result<(), NodeError> {
        let Some(Stop { cause, at, was_ready }) = self.switching.stop else { return Ok(()) };
        if self.clients.shown.fence.is_none() {
            let is_sending = !self.network.link.backlog().is_zero() && now - at < SECOND;
            if now - at < LINGERS_FOR || is_sending {
                return Ok(());
            }
            // The journal then begins with the snapshot of the switch, if the node has come so far.
            self.upkeep.collect(&self.archive)?;
            self.restart_journal()?;
        }
        let is_fresh = was_ready && now - at < READY_FOR;
        let ready_at = is_fresh.then_some(self.chain.settled().header.height);
        let shown = &mut self.clients.shown;
        (shown.switch, shown.fence) = (None, Some(Fence { protocol: cause.protocol, ready_at }));
        Ok(())
    }
}
