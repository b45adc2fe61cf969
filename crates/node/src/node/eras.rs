//! Ending one era and entering the next (`docs/ordering.md`).

use super::Node;
use crate::{
    NodeError, Wait,
    chain::State,
    timers::{KEY_SOUGHT_EVERY, TICK},
};
use lattice_ordering::{Ballot, Quorum};
use lattice_protocol::{Digest, Handover, Header, Secret, VoteKind, era_of};
use std::future::poll_fn;
use tokio::time::{Instant, timeout_at};

fn finalization_of(handover: &Handover) -> Quorum {
    let (view, proposed) =
        (handover.view, Ballot::notarize(&handover.header, handover.parent_view));
    let ballot = Ballot { kind: VoteKind::Finalize, view, ..proposed };
    Quorum { ballot, certificate: handover.certificate.clone() }
}

impl Node {
    /// Whether it is the last that this committee may certify. It is proposed again until it is final.
    pub(super) fn ends_era(&self, state: &State) -> bool {
        state.ledger.handover().is_some() && era_of(state.header.view) == self.committee.era()
    }

    /// What the next batch builds on while this node knows of no notarization.
    pub(super) fn root(&self) -> Digest {
        let settled = self.chain.settled();
        let ending =
            self.ending.as_ref().filter(|_| settled.header.view < self.committee.first_view());
        ending.map_or(settled.digest, |ending| ending.ballot.header)
    }

    /// The batch that a proposal builds on or repeats. `None` if it claims to begin the era, and cannot.
    pub(super) fn foundation(&self, ballot: &Ballot, header: &Header) -> Option<Digest> {
        let first_view = self.committee.first_view();
        let may_begin =
            header.parent == self.root() && self.chain.settled().header.view < first_view;
        let foundation = if ballot.view == header.view { header.parent } else { ballot.header };
        (ballot.parent_view >= first_view || may_begin).then_some(foundation)
    }

    /// `finalization` has just settled a batch.
    pub(super) fn note_ending(&mut self, Quorum { ballot, certificate }: &Quorum) {
        let (settled, stakes) = (self.chain.settled(), self.chain.stakes());
        if let Some((changes, stakes)) = settled.ledger.handover().zip(stakes) {
            self.network.courier.add(Handover {
                header: settled.header,
                view: ballot.view,
                parent_view: ballot.parent_view,
                certificate: certificate.clone(),
                stakes: stakes.checkpoint.stakes,
                state: stakes.checkpoint.state,
                changes: changes.to_vec(),
            });
        }
    }

    /// Moves to the latest era that is known, if the node is not in it.
    pub(super) fn follow_succession(&mut self, now: Instant) -> Result<(), NodeError> {
        let entered = self.era_entered();
        let known = self.network.courier.settled(now)?;
        let Some(succession) = known.filter(|known| known.current().era() > entered) else {
            return Ok(());
        };
        let succession = succession.clone();
        self.committee = succession.current().clone();
        self.ending = succession.last().map(finalization_of);
        tracing::info!(era = self.committee.era(), "a new era has begun");
        self.handle.published().succession = succession;
        self.take_seat(now);
        // A node that has lost its seat still serves the last verdicts that it signed.
        self.ending.clone().map_or(Ok(()), |ending| self.settle_if_held(&ending))
    }

    /// Every final state of an era holds its seed, and so does the last of the era before.
    pub(super) fn seed_tickets(&mut self) {
        let settled = self.chain.settled();
        let era = era_of(settled.header.view) + u64::from(settled.ledger.handover().is_some());
        self.overlay
            .seed_tickets(era, settled.ledger.ticket_seed().unwrap_or(*self.committee.id()));
    }

    fn era_entered(&self) -> u64 {
        self.ending.as_ref().map_or(0, |ending| era_of(ending.ballot.view) + 1)
    }

    fn take_seat(&mut self, now: Instant) {
        let identity = &self.committee.genesis().validators[usize::from(self.me)].identity;
        let is_its = |secret: &Secret| secret.identity() == *identity;
        let held = Some(self.secret.clone()).filter(is_its);
        let secret = held.or_else(|| self.keyring.as_mut()?.find(identity).filter(is_its));
        self.lacks_key = secret.is_none();
        let Some((secret, ending)) = secret.zip(self.ending.as_ref()) else { return };
        self.overlay.enter(self.committee.clone(), secret.clone(), ending, now);
        self.network.enter(self.committee.clone(), secret.clone());
        self.author.enter(secret.clone(), &self.committee);
        self.petitions.enter(&self.committee);
        self.pool.clear();
        self.offers.clear();
        (self.secret, self.may_advance) = (secret, true);
        self.seed_tickets();
    }

    /// Why the node may take no part for now, if that is so.
    pub(super) fn dormancy(&self) -> Option<Wait> {
        let era = self.committee.era();
        let reached = self.overlay.locked_era().max(era_of(self.chain.settled().header.view));
        // Damage can take handovers from a running node.
        let (known, reached) = (self.network.courier.era(), reached.max(era));
        let forgotten = (reached > known.min(era)).then_some(Wait::Handovers { known, reached });
        forgotten.or(self.lacks_key.then_some(Wait::Key { era }))
    }

    /// Signs nothing and answers no peer, but follows and serves handovers.
    pub(super) async fn lie_dormant(&mut self) -> Result<(), NodeError> {
        let (mut next_tick, mut key_sought) = (Instant::now(), Instant::now());
        while let Some(wait) = self.dormancy() {
            let now = Instant::now();
            if now >= next_tick {
                next_tick = now + TICK;
                self.network.call_strangers(matches!(wait, Wait::Handovers { .. }), now);
                self.publish(now);
                self.handle.note_turn(false, now);
            }
            if self.lacks_key && now - key_sought >= KEY_SOUGHT_EVERY {
                key_sought = now;
                self.take_seat(now);
            }
            let read = poll_fn(|context| self.network.poll_read(context));
            timeout_at(next_tick, read).await.unwrap_or(Ok(()))?;
            self.network.call_senders(Instant::now());
            self.follow_succession(Instant::now())?;
        }
        Ok(())
    }
}
