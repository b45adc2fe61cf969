//! Standing for leader, and spreading proposals.

use super::{Overlay, collecting::MOST_COPIES, lottery::Standing, proposals::Held};
use crate::{
    Ballot, Batch, Message, Progress, Proposal, Quorum, Ticket, term::starts_term, term_of,
};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::seq::{IteratorRandom, SliceRandom};
use std::time::Duration;
use tokio::time::Instant;

/// How long a candidate listens for a better ticket before it leads.
const CONTEST: Duration = Duration::from_millis(300);
/// How long, beyond a round trip, a leader waits for locks after a failed term.
const POLL: Duration = Duration::from_millis(90);
/// Such a proposal is a datagram or two. It is cheap to send again directly, and often lost whole,
/// which the link cannot repair.
const SMALL_BODY_BYTES: usize = 1024;
const LIFE_SHOWN_EVERY: Duration = Duration::from_millis(450);

impl Overlay {
    /// Only a node that holds the state to build on shows its tickets.
    pub fn set_fit_to_lead(&mut self, is_fit: bool) {
        self.is_fit_to_lead = is_fit;
    }

    /// The view that waits for this node's proposal, if any. `is_term_spent` if the batch of
    /// [`Self::notarization`] used up the last term's time, so that no later one can be hidden.
    pub fn view_to_propose(&self, is_term_spent: bool, now: Instant) -> Option<u64> {
        let view = self.progress().view;
        let (_, shown) = self.lottery.won(term_of(view))?;
        let has_proposed = self.proposals.get(&view).is_some_and(|held| self.is_own(held));
        let is_undisputed = now >= shown + CONTEST + self.timeouts.lag() / 2;
        let is_answered =
            |(polled, at)| polled == view && now >= at + POLL + self.timeouts.lag() / 2;
        let knows_locks = is_term_spent
            || self.end_of_failed_term().is_none()
            || self.polled.is_some_and(is_answered);
        (is_undisputed && knows_locks && !has_proposed && self.may_vote(view)).then_some(view)
    }

    /// The nullification that opened this view, if a higher notarization than ours may exist.
    fn end_of_failed_term(&self) -> Option<&Quorum> {
        let Progress { view, notarized, .. } = self.progress();
        self.certificates.nullification().filter(|_| notarized + 1 < view)
    }

    /// A liar can show a notarization to a few just as a term fails, and those that lock on it
    /// refuse what passes it over. So the next leader ends that term for all, after which no one
    /// locks in it, and then asks what they hold.
    pub(super) fn poll_for_locks(&mut self, now: Instant) {
        let view = self.progress().view;
        let is_due = self.lottery.won(term_of(view)).is_some()
            && self.polled.is_none_or(|(polled, _)| polled != view);
        if let Some(end) = self.end_of_failed_term().filter(|_| is_due) {
            self.send(self.others().collect(), Message::Quorum(end.clone()));
            self.ask(self.others().collect());
            self.polled = Some((view, now));
        }
    }

    /// `batch` is for [`Self::view_to_propose`] and builds on [`Self::notarization`], or repeats its batch.
    /// It leaves
    /// before any sync: a proposal is no vote, and the leader votes on it as the others do.
    pub fn propose(&mut self, batch: Batch, now: Instant) {
        let view = self.progress().view;
        let Some((ticket, _)) = self.lottery.won(term_of(view)) else { return };
        let ballot = Ballot { view, ..Ballot::notarize(&batch.header, self.progress().notarized) };
        let ballot = self.secret.sign(self.committee.id(), ballot);
        self.hold(Proposal { ticket, ballot, parent: self.notarization().cloned(), batch }, now);
        self.collect((view, VoteKind::Notarize), now);
        // A better ticket's holder can complete the notarization too.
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
        let is_open = is_open && self.leaders_proposal(view).is_none();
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
            Standing::Best(_) | Standing::Beaten(_) => {}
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
            if held.proposal.batch.body.len() > SMALL_BODY_BYTES {
                return self.spread(view, wanting);
            }
            let proposal = Box::new(held.proposal.clone());
            let copy = (wanting, Message::Proposal { proposal, relay_to: Vec::new() });
            std::iter::repeat_n(copy, MOST_COPIES).for_each(|(to, copy)| self.send(to, copy));
        }
    }

    /// Sends the proposal to at most about √n relays, each of whom passes it to a share of `peers`.
    ///
    /// Those who have voted for it relay first: liars can crowd out the honest among those who ask
    /// for it, but not among its voters without helping to notarize it. Next come those of `peers`
    /// who signed the last certificate, since they were up a moment ago.
    fn spread(&mut self, view: u64, mut peers: Vec<ValidatorId>) {
        let (proposal, width) = (self.proposals[&view].proposal.clone(), self.relay_width());
        let votes =
            self.collections.get(&(view, VoteKind::Notarize)).filter(|_| peers.len() > width);
        let voters = votes.into_iter().flat_map(|votes| votes.tally.voters_for(proposal.ballot()));
        let mut relays = voters.filter(|&voter| voter != self.me).sample(&mut self.rng, width);
        peers.retain(|peer| !relays.contains(peer));
        peers.shuffle(&mut self.rng);
        if let Some(opening) = self.certificates.opening() {
            peers.sort_by_key(|&peer| !opening.certificate.signers.contains(peer));
        }
        relays.extend(peers.drain(..peers.len().min(width - relays.len())));
        for (index, relay) in relays.into_iter().enumerate() {
            let relay_to = peers.iter().copied().skip(index).step_by(width).collect();
            let proposal = Box::new(proposal.clone());
            self.send(vec![relay], Message::Proposal { proposal, relay_to });
        }
    }
}
