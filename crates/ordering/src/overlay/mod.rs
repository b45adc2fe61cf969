//! Carries the engine's votes with traffic that is linear in the number of validators.
//!
//! - A proposal goes from its leader to about √n relays, and from each to about √n more.
//! - Notarize and finalize votes go to the leader, who prods the silent until it has a quorum.
//! - Nullify votes go to the next few leaders, and to more of them at each retry.
//! - Whoever completes a certificate sends it to all.
//! - A node whose view stands still compares certificates with random peers (`sync.rs`).

mod lead;
mod rejoin;
mod sync;
mod tally;
#[cfg(test)]
mod tests;

use crate::{
    Ballot, Batch, EngineInput, Message, Progress, Proposal, Quorum, Schedule, TERM_VIEWS,
    Verifier, Vote, schedule::view_after,
};
use lattice_protocol::{Secret, ValidatorId, VoteKind};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rejoin::Rejoin;
use std::{collections::BTreeMap, time::Duration};
use tally::Tally;
use tokio::time::Instant;

/// Votes and proposals further than this from the current view are dropped.
const WINDOW_VIEWS: u64 = 2 * TERM_VIEWS;
const NULLIFY_RETRY: Duration = Duration::from_millis(400);
const FIRST_COLLECTORS: usize = 3;
const MAX_COLLECTORS: usize = 12;

/// What the node must do, in order.
#[derive(Debug)]
pub enum Action {
    /// The recipients may include this node.
    Send {
        to: Vec<ValidatorId>,
        message: Message,
    },
    Feed(EngineInput),
    /// A leader proposed this batch.
    Hold(Batch),
    /// A certificate took us further. It must be on disk before our next vote leaves.
    Advanced(Quorum),
    Misbehaved {
        peer: ValidatorId,
        how: &'static str,
    },
}

struct OwnVote {
    vote: Vote,
    sent: Option<Instant>,
    attempts: usize,
}

/// Votes of one kind in one view.
#[derive(Default)]
struct Topic {
    own: Option<OwnVote>,
    tally: Tally,
    is_certified: bool,
    /// When we, as the leader, last asked for these votes.
    prodded: Option<Instant>,
}

pub struct Overlay {
    me: ValidatorId,
    secret: Secret,
    verifier: Verifier,
    schedule: Schedule,
    rng: StdRng,
    rejoin: Rejoin,
    /// Marks answers to this run's questions.
    nonce: u64,
    topics: BTreeMap<(u64, VoteKind), Topic>,
    /// The first proposal seen in each view.
    proposals: BTreeMap<u64, Proposal>,
    /// Those who lack our latest proposal.
    wanting: Vec<ValidatorId>,
    /// The certificate that opens the current view.
    opening: Option<Quorum>,
    finalization: Option<Quorum>,
    moved: Instant,
    next_ask: Instant,
    asks: u32,
    actions: Vec<Action>,
}

impl Overlay {
    pub fn new(
        verifier: Verifier,
        secret: Secret,
        me: ValidatorId,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            me,
            secret,
            schedule: Schedule::new(verifier.committee()),
            verifier,
            nonce: rng.next_u64(),
            rng,
            rejoin: Rejoin::new(me),
            topics: BTreeMap::new(),
            proposals: BTreeMap::new(),
            wanting: Vec::new(),
            opening: None,
            finalization: None,
            moved: now,
            next_ask: now,
            asks: 0,
            actions: Vec::new(),
        }
    }

    /// Takes the certificates that were in the journal. Call it first: no answer to a rejoining
    /// peer may claim less progress than this node has voted on.
    pub fn recover(&mut self, quorums: Vec<Quorum>, now: Instant) {
        quorums.into_iter().rev().for_each(|quorum| self.learn(quorum, now));
        self.actions.retain(|action| matches!(action, Action::Feed(_)));
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub fn progress(&self) -> Progress {
        Progress {
            view: self.opening.as_ref().map_or(1, |quorum| view_after(&quorum.ballot)),
            finalized: self.finalization.as_ref().map_or(0, |quorum| quorum.ballot.view),
        }
    }

    pub fn finalization(&self) -> Option<&Quorum> {
        self.finalization.as_ref()
    }

    /// The certificates that prove [`Self::progress`].
    pub fn proofs(&self) -> impl Iterator<Item = &Quorum> {
        self.finalization.iter().chain(&self.opening)
    }

    /// The view that the network had reached when this node started, once a quorum has said.
    pub fn joined(&self) -> Option<u64> {
        self.rejoin.joined()
    }

    pub fn may_vote(&self, view: u64) -> bool {
        self.rejoin.may_vote(view)
    }

    pub fn leader(&self, view: u64) -> ValidatorId {
        self.schedule.leader(view)
    }

    /// The view of the next proposal to be made.
    pub fn next_proposal(&self) -> u64 {
        let view = self.progress().view;
        view + u64::from(self.proposals.contains_key(&view))
    }

    /// Takes a vote of our own that is on disk. A leader's notarize vote comes with its batch.
    pub fn cast(&mut self, vote: Vote, batch: Option<&Batch>, now: Instant) {
        let Ballot { kind, view, .. } = vote.ballot;
        if kind == VoteKind::Notarize
            && self.leader(view) == self.me
            && let Some(batch) = batch.cloned()
        {
            let vote = self.secret.sign(self.verifier.committee().id(), vote);
            self.proposals.insert(view, Proposal { vote, batch });
        }
        let topic = self.topics.entry((view, kind)).or_default();
        topic.own.get_or_insert(OwnVote { vote, sent: None, attempts: 0 });
        self.send_due_votes(now);
    }

    /// Takes a certificate that has been verified.
    pub fn learn(&mut self, quorum: Quorum, now: Instant) {
        if !self.is_news(&quorum.ballot) {
            return;
        }
        let (Ballot { kind, view, .. }, before) = (quorum.ballot, self.progress());
        let topic = self.topics.entry((view, kind)).or_default();
        (topic.is_certified, topic.tally) = (true, Tally::default());
        self.actions.push(Action::Feed(EngineInput::Quorum(quorum.clone())));
        if kind == VoteKind::Finalize {
            self.finalization = Some(quorum.clone());
        }
        if view_after(&quorum.ballot) > before.view {
            (self.opening, self.moved) = (Some(quorum.clone()), now);
        }
        let progress = self.progress();
        if progress != before {
            self.actions.push(Action::Advanced(quorum));
        }
        let oldest = (progress.finalized + 1).max(progress.view.saturating_sub(WINDOW_VIEWS));
        self.topics = self.topics.split_off(&(oldest, VoteKind::Notarize));
        self.proposals = self.proposals.split_off(&oldest);
        self.rejoin.observe(progress, self.moved, now);
    }

    pub fn receive(&mut self, from: ValidatorId, message: Message, now: Instant) {
        match message {
            Message::Proposal { proposal, relay_to } => self.on_proposal(from, *proposal, relay_to),
            Message::Vote(vote) => self.on_vote(from, vote, now),
            Message::Quorum(quorum) => self.on_quorum(from, quorum, now),
            Message::Prod { kind, view } => self.on_prod(from, kind, view),
            Message::WantProposal { view } => self.on_want_proposal(from, view),
            Message::Ask { nonce, progress } => self.on_ask(from, nonce, progress),
            Message::Answer { nonce, progress, quorums } => {
                self.on_answer(from, nonce, progress, quorums, now);
            }
            Message::Resolver(bytes) => {
                self.actions.push(Action::Feed(EngineInput::Resolver(from, bytes)));
            }
        }
    }

    /// Call it about ten times a second.
    pub fn tick(&mut self, now: Instant) {
        self.rejoin.observe(self.progress(), self.moved, now);
        self.send_due_votes(now);
        self.repair_as_leader(now);
        self.ask_if_due(now);
    }

    fn send(&mut self, to: Vec<ValidatorId>, message: Message) {
        self.actions.push(Action::Send { to, message });
    }

    fn others(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let me = self.me;
        (0..self.verifier.committee().rules().validators).filter(move |&peer| peer != me)
    }

    fn is_near(&self, view: u64) -> bool {
        let progress = self.progress();
        view > progress.finalized && view.abs_diff(progress.view) <= WINDOW_VIEWS
    }

    fn is_news(&self, ballot: &Ballot) -> bool {
        let topic = self.topics.get(&(ballot.view, ballot.kind));
        let progress = self.progress();
        let matters = ballot.kind == VoteKind::Finalize
            || ballot.view.saturating_add(WINDOW_VIEWS) >= progress.view;
        matters
            && ballot.view > progress.finalized
            && !topic.is_some_and(|topic| topic.is_certified)
    }

    /// Sends the votes that have not left yet, and repeats a nullify vote until its term ends.
    fn send_due_votes(&mut self, now: Instant) {
        let (current, mut due) = (self.progress().view, Vec::new());
        for own in self.topics.values_mut().filter_map(|topic| topic.own.as_mut()) {
            let ballot = own.vote.ballot;
            let repeats = ballot.kind == VoteKind::Nullify && view_after(&ballot) > current;
            let wait = NULLIFY_RETRY * own.attempts.min(4) as u32;
            let is_due = own.sent.is_none_or(|sent| repeats && now - sent >= wait);
            if is_due && self.rejoin.may_vote(ballot.view) {
                due.push((own.vote, own.attempts));
                (own.sent, own.attempts) = (Some(now), own.attempts + 1);
            }
        }
        due.into_iter().for_each(|(vote, attempt)| self.send_vote(vote, attempt, now));
    }

    fn send_vote(&mut self, vote: Vote, attempt: usize, now: Instant) {
        let Ballot { kind, view, .. } = vote.ballot;
        let leader = self.leader(view);
        let mut to = vec![leader];
        if kind == VoteKind::Nullify {
            // The collectors change slowly, so that all voters overlap on some that are up.
            let count = (FIRST_COLLECTORS << attempt.min(8)).min(MAX_COLLECTORS);
            let later = self.schedule.successors(view).skip(count + attempt / 8 % 64 * count);
            let extra = later.take(if attempt >= 8 { count } else { 0 });
            to = self.schedule.successors(view).take(count).chain(extra).collect();
            if leader == self.me && attempt == 0 {
                to.extend(self.others());
            }
            to.sort_unstable();
            to.dedup();
        } else if leader == self.me {
            self.start_collecting(kind, view, now);
        }
        self.send(to, Message::Vote(vote));
    }

    fn on_proposal(&mut self, from: ValidatorId, proposal: Proposal, relay_to: Vec<ValidatorId>) {
        let view = proposal.ballot().view;
        let leader = self.leader(view);
        if leader == self.me || !self.is_near(view) {
            return;
        }
        let committee = self.verifier.committee();
        let is_relayable = relay_to.len() <= lead::MAX_RELAYED
            && relay_to.iter().all(|&peer| peer < committee.rules().validators);
        let is_known = self.proposals.get(&view) == Some(&proposal);
        if !is_relayable || !(is_known || proposal.is_by(leader, committee)) {
            return self.actions.push(Action::Misbehaved { peer: from, how: "forged a proposal" });
        }
        if from == leader && !relay_to.is_empty() {
            let proposal = Box::new(proposal.clone());
            self.send(relay_to, Message::Proposal { proposal, relay_to: Vec::new() });
        }
        if !self.proposals.contains_key(&view) {
            self.actions.push(Action::Hold(proposal.batch.clone()));
            self.actions.push(Action::Feed(EngineInput::LeaderVote(leader, proposal.vote.message)));
            self.proposals.insert(view, proposal);
        }
    }

    fn on_vote(&mut self, from: ValidatorId, vote: Vote, now: Instant) {
        let Ballot { kind, view, .. } = vote.ballot;
        if !self.is_near(view) {
            return;
        }
        let leader = self.leader(view);
        if kind == VoteKind::Nullify {
            if vote.ballot != Ballot::nullify(view) {
                return self
                    .actions
                    .push(Action::Misbehaved { peer: from, how: "sent a bad vote" });
            }
            if from == leader && from != self.me {
                self.actions.push(Action::Feed(EngineInput::LeaderVote(leader, vote)));
            }
        } else if leader != self.me {
            return;
        }
        let topic = self.topics.entry((view, kind)).or_default();
        if topic.is_certified {
            return;
        }
        let count = topic.tally.add(from, vote, &self.verifier);
        let forged = |peer| Action::Misbehaved { peer, how: "forged a vote" };
        self.actions.extend(count.forgers.into_iter().map(forged));
        if let Some(quorum) = count.quorum {
            self.send(self.others().collect(), Message::Quorum(quorum.clone()));
            self.learn(quorum, now);
        }
    }

    fn on_quorum(&mut self, from: ValidatorId, quorum: Quorum, now: Instant) {
        if !self.is_news(&quorum.ballot) {
            return;
        }
        if self.verifier.verify(&quorum) {
            self.learn(quorum, now);
        } else {
            self.actions.push(Action::Misbehaved { peer: from, how: "forged a certificate" });
        }
    }

    /// Sends our vote again, or asks for what we need in order to cast it.
    fn on_prod(&mut self, from: ValidatorId, kind: VoteKind, view: u64) {
        let progress = self.progress();
        if from != self.leader(view) || view <= progress.finalized {
            return;
        }
        let own = self.topics.get(&(view, kind)).and_then(|topic| topic.own.as_ref());
        if let Some(own) = own {
            if own.sent.is_some() {
                self.send(vec![from], Message::Vote(own.vote));
            }
            return;
        }
        if progress.view < view.saturating_add((kind == VoteKind::Finalize).into()) {
            self.ask(vec![from]);
        }
        match self.proposals.get(&view).map(|proposal| proposal.vote.message) {
            // The engine drops a proposal that comes before it is near that view.
            Some(vote) => self.actions.push(Action::Feed(EngineInput::LeaderVote(from, vote))),
            None if kind == VoteKind::Notarize => {
                self.send(vec![from], Message::WantProposal { view });
            }
            None => {}
        }
    }
}
