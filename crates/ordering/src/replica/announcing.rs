//! Sending a new certificate to all.
//!
//! Certificates are most of what the leader of a large network sends. No vote waits for a
//! finalization, and the next one covers it, so it can afford a hop and relays that drop it.
//! Those are near the leader, where liars may be all. So in some terms it then goes directly.

use super::Replica;
use crate::{CertifiedBallot, Message, is_finalized_directly};
use lattice_protocol::{ValidatorId, VoteKind};
use rand::seq::IteratorRandom;
use std::{cmp::Reverse, collections::BTreeMap};
use tokio::time::Instant;

/// So many certificates take an ordinary line 5 ms.
const MOST_SENT_DIRECTLY: usize = 256;

impl Replica {
    pub(super) fn announce(&mut self, certified: &CertifiedBallot) {
        let (mut peers, view) = (self.farthest_first(), certified.ballot.view);
        let (signers, width) = (&certified.certificate.signers, self.relay_width());
        let is_relayed =
            certified.ballot.kind == VoteKind::Finalize && peers.len() > MOST_SENT_DIRECTLY;
        let near =
            is_relayed.then(|| self.near_helpers(view, 0, |_, it| signers.contains(it))).flatten();
        if !is_relayed || (near.is_some() && is_finalized_directly(view)) {
            return self.send(peers, Message::Certified(certified.clone()));
        }
        let others = signers.iter().filter(|&signer| signer != self.me);
        let mut relays =
            near.map_or_else(|| others.sample(&mut self.rng, width), |near| near.helpers);
        relays.truncate(width);
        peers.retain(|peer| !relays.contains(peer));
        for (index, relay) in relays.into_iter().enumerate() {
            let relay_to = peers.iter().copied().skip(index).step_by(width).collect();
            self.send(vec![relay], Message::Relay { certified: certified.clone(), relay_to });
        }
    }

    /// The near can best afford to wait for the uplink.
    fn farthest_first(&self) -> Vec<ValidatorId> {
        let round_trips = BTreeMap::from_iter(self.nearby.round_trips.iter().copied());
        let mut peers = Vec::from_iter(self.others());
        peers.sort_by_cached_key(|peer| Reverse(round_trips.get(peer)));
        peers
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
