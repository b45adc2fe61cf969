//! Standing for leader, and spreading proposals.

use super::{Overlay, collecting::MOST_COPIES, lottery::Standing, proposals::Held};
use crate::{
    Ballot, Batch, Message, Progress, Proposal, Quorum, TERM_VIEWS, Ticket,
    term::starts_term,
    term_of,
    timers::{CONTEST, POLL},
};
use lattice_protocol::{Signers, ValidatorId, VoteKind};
use rand::seq::{IteratorRandom, SliceRandom};
use std::time::Duration;
use tokio::time::Instant;

/// Such a proposal is a datagram or two. It is cheap to send again directly, and often lost whole,
/// which the link cannot repair.
const SMALL_BODY_BYTES: usize = 1024;
/// A dead relay or a lost datagram costs two round trips, and the leader's sync. Where those are
/// slow, or a term has just failed, a proposal up to this size takes two ways from the start.
const COPIED_BODY_BYTES: usize = 64 << 10;
/// A poll lasts until one in so many of a quorum have answered. When links have just become slow,
/// the measured round trip does not show it yet.
const POLL_SAMPLE: usize = 4;
/// A leader's line and then a relay's each take this long for a proposal, and the view must not time out.
const SPREAD_ON_A_THIN_LINE: Duration = Duration::from_millis(700);

pub struct Poll {
    view: u64,
    began: Instant,
    asked: Instant,
    answered: Signers,
}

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
        let is_answered = |poll: &Poll| {
            poll.view == view
                && now >= poll.began + POLL + self.timeouts.lag() / 2
                && self.has_sample(poll)
        };
        // The last leader may have had more time than we would allow ourselves.
        let went_on = self.proposals.range(self.progress().notarized + 1..view).next().is_some();
        let knows_locks = (is_term_spent && !went_on)
            || self.end_of_failed_term().is_none()
            || self.poll.as_ref().is_some_and(is_answered);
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
        self.poll.take_if(|poll| poll.view != view);
        let is_due = self.lottery.won(term_of(view)).is_some()
            && self.poll.as_ref().is_none_or(|poll| {
                !self.has_sample(poll) && now >= poll.asked + self.repair_pause()
            });
        if let Some(end) = self.end_of_failed_term().filter(|_| is_due) {
            self.send(self.others().collect(), Message::Quorum(end.clone()));
            self.ask(self.others().collect());
            let answered = Signers::default();
            self.poll.get_or_insert(Poll { view, began: now, asked: now, answered }).asked = now;
        }
    }

    pub(super) fn note_poll_answer(&mut self, from: ValidatorId, theirs: Progress) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| theirs.view >= poll.view) {
            poll.answered.insert(from);
        }
    }

    fn has_sample(&self, poll: &Poll) -> bool {
        poll.answered.count() >= (self.committee.rules().quorum() - 1).div_ceil(POLL_SAMPLE)
    }

    /// `batch` is for [`Self::view_to_propose`] and builds on [`Self::notarization`], or repeats its batch.
    /// It leaves
    /// before any sync: a proposal is no vote, and the leader votes on it as the others do.
    pub fn propose(&mut self, batch: Batch, now: Instant) {
        let is_worth_a_copy = (self.timeouts.delays.are_slow()
            || self.end_of_failed_term().is_some())
            && batch.body.len() <= COPIED_BODY_BYTES;
        self.propose_in_copies(batch, 1 + usize::from(is_worth_a_copy), now);
    }

    /// As [`Self::propose`], where a second copy would only delay the first.
    pub fn propose_on_thin_line(&mut self, batch: Batch, now: Instant) {
        self.propose_in_copies(batch, 1, now);
    }

    /// The largest body that reaches all in time over lines of so many bytes a second.
    pub fn room_on_thin_line(&self, rate: f64) -> usize {
        (rate * SPREAD_ON_A_THIN_LINE.as_secs_f64()) as usize / self.relay_width()
    }

    fn propose_in_copies(&mut self, batch: Batch, copies: usize, now: Instant) {
        let view = self.progress().view;
        let Some((ticket, _)) = self.lottery.won(term_of(view)) else { return };
        let ballot = Ballot { view, ..Ballot::notarize(&batch.header, self.progress().notarized) };
        let ballot = self.secret.sign(self.committee.history(), ballot);
        self.hold(Proposal { ticket, ballot, parent: self.notarization().cloned(), batch }, now);
        self.life_shown = now;
        self.collect((view, VoteKind::Notarize), now);
        // A better ticket's holder can complete the notarization too.
        self.collections.entry((view, VoteKind::Finalize)).or_default();
        (0..copies).for_each(|_| self.spread(view, self.others().collect()));
    }

    fn is_own(&self, held: &Held) -> bool {
        held.proposal.leader() == self.me
    }

    pub(super) fn show_tickets(&mut self, now: Instant) {
        let view = self.progress().view;
        // A term that is under way is left to its leader.
        let is_open = starts_term(view) && self.may_vote(view) && self.given_up.is_none();
        let is_open = is_open && self.leaders_proposal(view).is_none();
        // Its leader may have proposed already, if this node has only just joined.
        let is_late =
            self.joined() == Some(view) && self.leader(view).is_some_and(|it| it != self.me);
        let is_open = is_open && !is_late;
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
        let view = self.progress().view;
        let is_waiting = self.proposals.get(&view).is_some_and(|held| self.is_own(held))
            || self.poll.as_ref().is_some_and(|poll| poll.view == view);
        let due =
            self.life_shown.max(self.timeouts.view_began()) + self.timeouts.life_shown_every();
        if let Some((ticket, _)) = self.lottery.won(term_of(view))
            && is_waiting
            && (due..self.timeouts.deadline()).contains(&now)
        {
            self.life_shown = now;
            self.send((0..self.committee.rules().validators).collect(), Message::Ticket(ticket));
        }
    }

    pub(super) fn on_ticket(&mut self, from: ValidatorId, ticket: Ticket, now: Instant) {
        let view = self.progress().view;
        let current = term_of(view);
        if ticket.term == current {
            self.heard_from(from, view, now);
        } else if Some(ticket.term) == current.checked_sub(1) {
            self.heard_from(from, ticket.term * TERM_VIEWS, now);
        }
        if !(current..=current + 2).contains(&ticket.term) {
            return;
        }
        match self.lottery.offer(ticket, &self.committee) {
            Standing::Beaten(best) if best.holder == self.me && from == ticket.holder => {
                self.send(vec![from], Message::Ticket(best));
            }
            Standing::Best(best) if from == best.holder => self.lottery.note_shown(best, now),
            Standing::Best(_) | Standing::Beaten(_) | Standing::Unknown => {}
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
