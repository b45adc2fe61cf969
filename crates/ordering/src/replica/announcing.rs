//! Sending a new certificate to all.
//!
//! Certificates are most of what the leader of a large network sends. No vote waits for a
//! finalization, and the next one covers it, so it can afford a hop and relays that drop it.

use super::Replica;
use crate::{CertifiedBallot, Message};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

/// So many certificates take an ordinary line 5 ms.
const MOST_SENT_DIRECTLY: usize = 256;

impl Replica {
    pub(super) fn announce(&mut self, certified: &CertifiedBallot) {
        let mut peers = Vec::from_iter(self.others());
        if certified.ballot.kind != VoteKind::Finalize || peers.len() <= MOST_SENT_DIRECTLY {
            return self.send(peers, Message::Certified(certified.clone()));
        }
        let width = self.relay_width();
        let signers = certified.certificate.signers.iter().filter(|&signer| signer != self.me);
        let relays = signers.sample(&mut self.rng, width);
        peers.retain(|peer| !relays.contains(peer));
        for (index, relay) in relays.into_iter().enumerate() {
            let relay_to = peers.iter().copied().skip(index).step_by(width).collect();
            self.send(vec![relay], Message::Relay { certified: certified.clone(), relay_to });
        }
    }

    /// It passes on only news that it has checked, and so each certificate at most once.
    pub(super) fn on_relay(
        &mut self,
        from: ValidatorId,
        (certified, relay_to): (CertifiedBallot, Vec<ValidatorId>),
        now: Instant,
    ) {
        if !self.is_a_share(&relay_to) {
            return self.blame(from, "asked for too much relaying");
        }
        if self.certificates.is_news(&certified.ballot)
            && self.on_certified(from, certified.clone(), now)
        {
            self.send(relay_to, Message::Certified(certified));
        }
    }
}
