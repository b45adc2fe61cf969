//! The leader's part: spreading its proposal, and repairing every loss until it has a quorum.
//! With exactly a quorum up, one lost datagram would otherwise cost the whole term.

use super::Overlay;
use crate::Message;
use lattice_protocol::{ValidatorId, VoteKind};
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::time::Instant;

/// The most peers that a relay can be asked to serve: the root of the most validators.
pub const MAX_RELAYED: usize = 45;
const PROD_AFTER: Duration = Duration::from_millis(190);

impl Overlay {
    pub(super) fn start_collecting(&mut self, kind: VoteKind, view: u64, now: Instant) {
        self.topics.entry((view, kind)).or_default().prodded = Some(now);
        if kind == VoteKind::Notarize {
            self.wanting.clear();
            self.spread(view, self.others().collect());
        }
    }

    pub(super) fn on_want_proposal(&mut self, from: ValidatorId, view: u64) {
        let is_ours = view == self.progress().view && self.leader(view) == self.me;
        if is_ours && self.may_vote(view) && !self.wanting.contains(&from) {
            self.wanting.push(from);
        }
    }

    pub(super) fn repair_as_leader(&mut self, now: Instant) {
        let (current, wanting) = (self.progress().view, std::mem::take(&mut self.wanting));
        self.spread(current, wanting);
        for (view, kind) in [(current, VoteKind::Notarize), (current - 1, VoteKind::Finalize)] {
            let others = self.others();
            let Some(topic) = self.topics.get_mut(&(view, kind)) else { continue };
            if !topic.is_certified && topic.prodded.is_some_and(|at| now - at >= PROD_AFTER) {
                topic.prodded = Some(now);
                let silent = others.filter(|&peer| !topic.tally.has(peer)).collect();
                self.send(silent, Message::Prod { kind, view });
            }
        }
    }

    /// Sends the proposal to at most about √n of `peers`, each of whom passes it to a share of the
    /// rest. Those who signed the last certificate relay first: they were up a moment ago.
    fn spread(&mut self, view: u64, mut peers: Vec<ValidatorId>) {
        let Some(proposal) = self.proposals.get(&view).filter(|_| !peers.is_empty()).cloned()
        else {
            return;
        };
        peers.shuffle(&mut self.rng);
        if let Some(opening) = &self.opening {
            peers.sort_by_key(|&peer| !opening.certificate.signers.contains(peer));
        }
        let width = usize::from(self.verifier.committee().rules().validators).isqrt() + 1;
        let (relays, rest) = peers.split_at(width.min(peers.len()));
        for (index, &relay) in relays.iter().enumerate() {
            let relay_to = rest.iter().copied().skip(index).step_by(width).collect();
            let proposal = Box::new(proposal.clone());
            self.send(vec![relay], Message::Proposal { proposal, relay_to });
        }
    }
}
