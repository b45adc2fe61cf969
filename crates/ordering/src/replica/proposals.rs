//! Taking proposals, and passing them on.

use super::{Action, Replica, lottery::TicketRank};
use crate::{Batch, Message, Proposal, Ticket, next_term_start, shape::relay_width};
use lattice_protocol::ValidatorId;
use tokio::time::Instant;

/// A relay serves its share this many times in a view, however often the leader asks.
const RELAYED_SHARES: usize = 2;

pub struct Held {
    pub proposal: Proposal,
    pub is_refused: bool,
    /// Copies that this node has passed on in this view.
    relayed: usize,
    pub since: Instant,
}

impl Replica {
    /// How many relays a leader uses, and the most peers that each serves.
    pub(super) fn relay_width(&self) -> usize {
        relay_width(self.committee.seats().count())
    }

    pub(super) fn is_a_share(&self, peers: &[ValidatorId]) -> bool {
        let seats = self.committee.seats();
        peers.len() <= self.relay_width() && peers.iter().all(|&peer| seats.contains(peer))
    }

    /// The held proposal, unless a better ticket has been shown since it came.
    pub(super) fn leaders_proposal(&self, view: u64) -> Option<&Held> {
        self.proposals.get(&view).filter(|held| self.leader(view) == Some(held.proposal.leader()))
    }

    pub(super) fn hold(&mut self, proposal: Proposal, now: Instant) {
        self.actions.push(Action::Hold(proposal.batch.clone()));
        let view = proposal.ballot().view;
        let relayed = self.proposals.get(&view).map_or(0, |replaced| replaced.relayed);
        self.allow_for_proposal(view, proposal.batch.body.len());
        self.heard_from(proposal.leader(), view, now);
        self.proposals.insert(view, Held { proposal, is_refused: false, relayed, since: now });
    }

    /// A proposal that its own notarization has overtaken is still the quickest way to the batch.
    pub(super) fn hold_if_notarized(&mut self, batch: Batch) {
        if self.notarization().is_some_and(|certified| batch.is(&certified.ballot.header)) {
            self.actions.push(Action::Hold(batch));
        }
    }

    /// Returns the copy that was checked, if the ticket is the best of its term.
    pub(super) fn check_proposer(&mut self, from: ValidatorId, ticket: Ticket) -> Option<Ticket> {
        match self.lottery.offer(ticket, &self.committee) {
            TicketRank::Best(checked) => return Some(checked),
            TicketRank::Beaten(best) if from == ticket.holder => {
                self.send(vec![from], Message::Ticket(best));
            }
            TicketRank::Beaten(_) | TicketRank::Unknown => {}
            TicketRank::Forged => self.blame(from, "forged a ticket"),
        }
        None
    }

    pub(super) fn on_proposal(
        &mut self,
        from: ValidatorId,
        proposal: Proposal,
        mut relay_to: Vec<ValidatorId>,
        now: Instant,
    ) {
        let (view, leader) = (proposal.ballot().view, proposal.leader());
        self.heard_from(from, view, now);
        if leader == self.me {
            return;
        } else if view < self.progress().view {
            return self.hold_if_notarized(proposal.batch);
        }
        if !self.is_a_share(&relay_to) {
            return self.blame(from, "forged a proposal");
        }
        let is_held = self.proposals.get(&view).is_some_and(|held| held.proposal == proposal);
        if !is_held && !self.admit(from, proposal, now) {
            return;
        }
        let allowance = RELAYED_SHARES * self.relay_width();
        let held = self.proposals.get_mut(&view).expect("an admitted proposal's view has one");
        relay_to.sort_unstable();
        relay_to.dedup();
        relay_to.truncate(if from == leader { allowance - held.relayed } else { 0 });
        held.relayed += relay_to.len();
        if !relay_to.is_empty() {
            let proposal = Box::new(held.proposal.clone());
            self.send(relay_to, Message::Proposal { proposal, relay_to: Vec::new() });
        }
    }

    /// Returns whether this is a proposal of the leader of a view that is open or about to be. The
    /// leader's first is held, with only checked parts: a relay answers for what it passes on.
    pub(super) fn admit(
        &mut self,
        from: ValidatorId,
        mut proposal: Proposal,
        now: Instant,
    ) -> bool {
        if !proposal.is_authentic(&self.committee) {
            self.blame(from, "forged a proposal");
            return false;
        }
        let (ballot, leader) = (*proposal.ballot(), proposal.leader());
        if let Some(parent) = &proposal.parent
            && !self.on_certified(from, parent.clone(), now)
        {
            return false;
        }
        let current = self.progress().view;
        if ballot.view != current && ballot.view != next_term_start(current) {
            return false;
        }
        let Some(ticket) = self.check_proposer(from, proposal.ticket) else { return false };
        proposal.ticket = ticket;
        if self.leaders_proposal(ballot.view).is_some() {
            return true;
        }
        if let Some(parent) = &mut proposal.parent {
            if let Some(checked) = self.certificates.of_batch(&parent.ballot) {
                parent.clone_from(checked);
            } else if !self.check_certified(from, parent) {
                return false;
            }
        }
        self.hold(proposal, now);
        if ballot.parent_view < self.record.locked_view() {
            let lock = self.record.lock.clone().expect("a locked view has a lock");
            self.send(vec![leader], Message::Certified(lock));
        }
        true
    }
}
