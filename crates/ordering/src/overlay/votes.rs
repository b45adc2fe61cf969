//! Sending this node's votes until they are in, and collecting other nodes'.

use super::{Action, Overlay, OwnVote};
use crate::{Ballot, Batch, EngineInput, Message, Proposal, Vote, schedule::view_after};
use lattice_protocol::{ValidatorId, VoteKind};
use std::time::Duration;
use tokio::time::Instant;

const NULLIFY_RETRY: Duration = Duration::from_millis(400);
const FIRST_COLLECTORS: usize = 3;
const MAX_COLLECTORS: usize = 12;

impl Overlay {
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

    /// Sends the votes that have not left yet, and repeats a nullify vote until its term ends.
    pub(super) fn send_due_votes(&mut self, now: Instant) {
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

    pub(super) fn on_vote(&mut self, from: ValidatorId, vote: Vote, now: Instant) {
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

    /// Sends our vote again, or asks for what we need in order to cast it.
    pub(super) fn on_prod(&mut self, from: ValidatorId, kind: VoteKind, view: u64) {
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
