//! What the node may do. Every answer to "may I act?" is worked out here, from the node's own state.

use super::Node;
use crate::{Outdated, Wait};
use lattice_protocol::era_of;
use tokio::time::Instant;

/// It holds until the node takes a message, or executes or settles a batch.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    /// It may answer clients. A finalization from after the start covers all that any client was shown
    /// before it (`docs/recovery.md`, rule S7).
    pub is_ready: bool,
    /// It may run blocks and sign readings. A notarized batch from after the start holds every report
    /// that the log has of this node's. So its lanes need not wait for the end of a hold.
    pub may_work: bool,
    /// It may run open blocks and tell of waiting ones, but signs nothing unless it `may_work`. After an
    /// outage the slowest lane sets the time that a backlog takes, so lanes start before a quorum is back.
    pub is_at_the_end_of_the_log: bool,
    /// It may propose and vote, as far as the replica's own rules allow. While it lacks the batches of a
    /// finalization, any line that it holds whole passes them by.
    pub may_vote: bool,
}

impl Node {
    pub(super) fn standing(&self) -> Standing {
        let is_following = !self.catch_up.is_far_behind(&self.chain)
            && !self.forks.is_outrun()
            && self.takes_part();
        let (tip, newest) = (self.chain.tip(), self.replica.tip().map(|it| it.ballot));
        let executed = newest.filter(|ballot| self.chain.state(&ballot.header).is_some());
        let shown_view = self.clients.shown_view();
        let reached = executed.map_or(0, |ballot| ballot.view).max(shown_view);
        Standing {
            is_ready: is_following
                && self.replica.covering_view().is_some_and(|it| shown_view >= it),
            may_work: is_following && self.replica.joined().is_some_and(|joined| reached >= joined),
            is_at_the_end_of_the_log: self.dormancy().is_none()
                && newest.map_or(tip.header.height > 0, |ballot| ballot.header == tip.digest),
            may_vote: self.forks.may_vote(Instant::now()) && self.catch_up.goal().is_none(),
        }
    }

    /// Otherwise the turn ends at once, and the node lies dormant or stands down.
    pub(super) fn takes_part(&self) -> bool {
        self.outdated().is_none() && self.dormancy().is_none()
    }

    /// Why the node may take no more part with this program, if that is so.
    pub(super) fn outdated(&self) -> Option<Outdated> {
        Outdated::by(&self.replica.tip()?.ballot)
    }

    /// Why the node may take no part for now, if that is so.
    pub(super) fn dormancy(&self) -> Option<Wait> {
        let era = self.seat.committee.era();
        let reached = self.replica.locked_era().max(era_of(self.chain.settled().header.view));
        // Damage can take handovers from a running node.
        let (known, reached) = (self.network.courier.era(), reached.max(era));
        let forgotten = (reached > known.min(era)).then_some(Wait::Handovers { known, reached });
        let given_up = self.network.courier.is_history_given_up().then_some(Wait::Genesis);
        let switched = self.switching.outdated().map(|it| Wait::Release { protocol: it.protocol });
        given_up.or(switched).or(forgotten).or(self.seat.lacks_key.then_some(Wait::Key { era }))
    }
}
