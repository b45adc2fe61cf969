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
mod votes;

use crate::{
    Ballot, Batch, EngineInput, Message, Progress, Proposal, Quorum, Schedule, TERM_VIEWS,
    Verifier, Vote, schedule::view_after,
};
use lattice_protocol::{Secret, ValidatorId, VoteKind};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rejoin::Rejoin;
use std::collections::BTreeMap;
use tally::Tally;
use tokio::time::Instant;

/// Votes and proposals further than this from the current view are dropped.
const WINDOW_VIEWS: u64 = 2 * TERM_VIEWS;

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
}
