//! Parts of a [`super::Node`] that have one job each, and need no other part for it.

use crate::{
    Applied, Handle, Keyring, Stats,
    budget::Budget,
    chain::State,
    handle::{Published, Request},
    horizon::Inquiry,
    petitions::Offers,
    wait::Standstill,
};
use lattice_execution::{Output, Worker};
use lattice_ordering::CertifiedBallot;
use lattice_planner::Pool;
use lattice_protocol::{Committee, Digest, Member, Secret, ValidatorId, era_of};
use std::sync::Arc;
use tokio::{sync::mpsc, time::Instant};

/// Who the node is, in the latest era that it knows.
pub struct Seat {
    pub me: ValidatorId,
    pub committee: Arc<Committee>,
    /// The finalization that ended the era before.
    pub ending: Option<CertifiedBallot>,
    /// The view in which this one opened.
    pub opening: u64,
    pub secret: Secret,
    pub keyring: Option<Box<dyn Keyring>>,
    /// `secret` is not the seat's in this era, or the seat is vacant.
    pub lacks_key: bool,
}

impl Seat {
    pub fn era_entered(&self) -> u64 {
        self.ending.as_ref().map_or(0, |ending| era_of(ending.ballot.view) + 1)
    }

    /// Takes this era's key from the keyring, if it has changed.
    pub fn seek_key(&mut self) {
        let Some(Member { identity, .. }) = self.committee.member(self.me) else {
            return self.lacks_key = true;
        };
        let is_its = |secret: &Secret| secret.identity() == *identity;
        let held = Some(self.secret.clone()).filter(is_its);
        match held.or_else(|| self.keyring.as_mut()?.find(identity).filter(is_its)) {
            Some(secret) => (self.secret, self.lacks_key) = (secret, false),
            None => self.lacks_key = true,
        }
    }
}

/// What the node gathers for its next proposal.
pub struct Leading {
    pub pool: Pool,
    pub offers: Offers,
    pub propose_at: Option<Instant>,
    /// When it last led, or was about to.
    pub led_at: Option<Instant>,
    pub forwarding: Budget,
}

impl Leading {
    pub fn new(now: Instant) -> Self {
        let (pool, offers, propose_at, led_at) = <_>::default();
        Self { pool, offers, propose_at, led_at, forwarding: Budget::new(now) }
    }
}

/// The node's end of its execution lane.
pub struct Lane {
    pub me: ValidatorId,
    pub worker: Box<dyn Worker>,
    pub outputs: mpsc::Receiver<Output>,
    /// Outputs that wait for a sync to share, and when each came.
    pub unsigned: Vec<(Output, Instant)>,
    /// The last state that the lane was shown.
    pub shown: Digest,
}

impl Lane {
    /// There is no work in a state from before its seat was added, or after it was vacated.
    pub fn show(&mut self, tip: &State) {
        self.shown = tip.digest;
        if tip.ledger.seats().contains(self.me) {
            self.worker.observe(&tip.ledger, &tip.planner);
        }
    }

    /// All that the lane has found by now, oldest first.
    pub fn take_outputs(&mut self) -> impl Iterator<Item = Output> {
        let waiting = self.unsigned.drain(..).map(|(output, _)| output);
        waiting.chain(std::iter::from_fn(|| self.outputs.try_recv().ok()))
    }
}

/// What clients ask for and are shown.
pub struct Clients {
    pub handle: Handle,
    /// The node's own copy. A change reaches other threads with [`Self::publish`], at the latest in the
    /// same turn.
    pub shown: Published,
    pub requests: mpsc::Receiver<Request>,
    /// Of the height that they are shown.
    pub finalization: Option<CertifiedBallot>,
    /// Final heights that wait for a certificate which they can be shown.
    pub unannounced: Vec<Applied>,
    pub standstill: Standstill,
    pub inquiry: Inquiry,
    pub was_journal_damaged: bool,
    pub stats: Stats,
}

impl Clients {
    pub fn publish(&self) {
        self.handle.publish(self.shown.clone());
    }

    pub fn shown_view(&self) -> u64 {
        self.shown.settled.finality.as_ref().map_or(0, |finality| finality.header.view)
    }

    pub fn announce(&mut self, finalization: CertifiedBallot) {
        self.finalization = Some(finalization);
        self.unannounced.drain(..).for_each(|applied| self.handle.announce(applied));
    }
}
