//! Standing for leader, and spreading proposals.

use super::{Overlay, lottery::Standing, proposals::Held};
use crate::{Ballot, Batch, Message, Proposal, Ticket, term::starts_term, term_of};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::time::Instant;

/// How long a candidate listens for a better ticket before it leads.
const CONTEST: Duration = Duration::from_millis(300);
const LIFE_SHOWN_EVERY: Duration = Duration::from_millis(450);

impl Overlay {
    /// Only a node that holds the state to build on shows its tickets.
    pub fn set_fit_to_lead(&mut self, is_fit: bool) {
        self.is_fit_to_lead = is_fit;
    }

    /// The view that waits for this node's proposal, if any.
    pub fn view_to_propose(&self, now: Instant) -> Option<u64> {
        let view = self.progress().view;
        let (_, shown) = self.lottery.won(term_of(view))?;
        let has_proposed = self.proposals.get(&view).is_some_and(|held| self.is_own(held));
        let is_undisputed = now >= shown + CONTEST + self.timeouts.lag() / 2;
        (is_undisputed && !has_proposed && self.may_vote(view)).then_some(view)
    }

    /// `batch` is for [`Self::view_to_propose`] and builds on [`Self::notarization`]. It leaves
    /// before any sync: a proposal is no vote, and the leader votes on it as the others do.
    pub fn propose(&mut self, batch: Batch, now: Instant) {
        let view = batch.header.view;
        let Some((ticket, _)) = self.lottery.won(term_of(view)) else { return };
        let ballot = Ballot::notarize(&batch.header, self.progress().notarized);
        let ballot = self.secret.sign(self.committee.id(), ballot);
        self.hold(Proposal { ticket, ballot, parent: self.notarization().cloned(), batch }, now);
        self.collect((view, VoteKind::Notarize), now);
        // Another node can complete the notarization too, from the votes that it prods for.
        self.collections.entry((view, VoteKind::Finalize)).or_default();
        self.spread(view, self.others().collect());
    }

    fn is_own(&self, held: &Held) -> bool {
        held.proposal.leader() == self.me
    }

    pub(super) fn show_tickets(&mut self, now: Instant) {
        let view = self.progress().view;
        // A term that is under way is left to its leader.
        let is_open = starts_term(view) && self.may_vote(view) && self.given_up.is_none();
        let is_open = is_open && !self.proposals.contains_key(&view);
        let terms = is_open.then_some(term_of(view)).into_iter().chain([term_of(view) + 1]);
        for term in terms {
            if self.is_fit_to_lead
                && let Some(ticket) =
                    self.lottery.due(term, (self.me, &self.secret), &self.committee, now)
            {
                self.send(self.others().collect(), Message::Ticket(ticket));
            }
        }
    }

    /// Those who have voted get no prods, and would take a leader that waits for others for dead.
    pub(super) fn show_life(&mut self, now: Instant) {
        let held = self.proposals.get_mut(&self.certificates.progress().view);
        let is_due = |held: &&mut Held| now >= held.life_shown + LIFE_SHOWN_EVERY;
        if let Some(held) = held.filter(|held| held.proposal.leader() == self.me).filter(is_due)
            && now < self.timeouts.deadline()
        {
            held.life_shown = now;
            let ticket = held.proposal.ticket;
            self.send((0..self.committee.rules().validators).collect(), Message::Ticket(ticket));
        }
    }

    pub(super) fn on_ticket(&mut self, from: ValidatorId, ticket: Ticket, now: Instant) {
        let view = self.progress().view;
        let current = term_of(view);
        if ticket.term == current {
            self.heard_from(from, view, now);
        }
        if !(current..=current + 2).contains(&ticket.term) {
            return;
        }
        match self.lottery.offer(ticket, &self.committee) {
            Standing::Beaten(best) if best.holder == self.me && from == ticket.holder => {
                self.send(vec![from], Message::Ticket(best));
            }
            Standing::Best | Standing::Beaten(_) => {}
            Standing::Forged => self.blame(from, "forged a ticket"),
        }
    }

    pub(super) fn on_want_proposal(&mut self, from: ValidatorId, view: u64) {
        let held = self.proposals.get_mut(&view);
        if let Some(held) = held.filter(|held| held.proposal.leader() == self.me) {
            held.wanted_by.insert(from);
        }
    }

    pub(super) fn resend_proposal(&mut self, now: Instant) {
        let (view, pause) = (self.progress().view, self.timeouts.lag() / 2);
        let is_due = |held: &&mut Held| held.wanted_by.count() > 0 && now >= held.sent + pause;
        if let Some(held) = self.proposals.get_mut(&view).filter(is_due) {
            held.sent = now;
            let wanting = std::mem::take(&mut held.wanted_by).iter().collect();
            self.spread(view, wanting);
        }
    }

    /// Sends the proposal to at most about √n of `peers`, each of whom passes it to a share of the
    /// rest. Those who signed the last certificate relay first: they were up a moment ago.
    fn spread(&mut self, view: u64, mut peers: Vec<ValidatorId>) {
        let proposal = self.proposals[&view].proposal.clone();
        peers.shuffle(&mut self.rng);
        if let Some(opening) = self.certificates.opening() {
            peers.sort_by_key(|&peer| !opening.certificate.signers.contains(peer));
        }
        let width = self.relay_width();
        let (relays, rest) = peers.split_at(width.min(peers.len()));
        for (index, &relay) in relays.iter().enumerate() {
            let relay_to = rest.iter().copied().skip(index).step_by(width).collect();
            let proposal = Box::new(proposal.clone());
            self.send(vec![relay], Message::Proposal { proposal, relay_to });
        }
    }
}
