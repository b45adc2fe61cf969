//! Sending a message two ways, where it is not known which of them works.
//!
//! In a wide cut, finding out beforehand would take checks between all pairs. A way that works for
//! one peer beyond the cut mostly works for the others, and the message itself is the test.
//!
//! A sample tells whether the cut is wide. Otherwise one validator that answers only through some
//! relay, or pretends to, would draw a copy of the whole network's traffic to that relay.

use super::{Errand, Need, Path, Route, Routes, is_within};
use crate::{
    frame::Control,
    timers::{CHECK_EVERY, FRESH_FOR},
};
use lattice_protocol::ValidatorId;
use rand::{RngExt, seq::IteratorRandom};
use tokio::time::Instant;

/// A cut is narrow if all of this many but one answer directly.
const SAMPLED: usize = 32;

/// Peers that were pinged once, and when.
pub struct Sample(Vec<ValidatorId>, Instant);

impl Routes {
    /// Call it when a peer has turned out to be beyond a cut.
    pub(super) fn sample_the_cut(&mut self, now: Instant) {
        let sampled = self.sample.as_ref().map(|Sample(_, at)| *at);
        let is_known_wide = sampled >= Some(self.cut_since) && !self.is_cut_narrow();
        if is_known_wide
            || is_within(sampled, FRESH_FOR, now)
            || !self.budget.spend(SAMPLED.min(self.seats.count()), Need::Own, now)
        {
            return;
        }
        let peers = self.neighbours().into_iter().sample(&mut self.rng, SAMPLED);
        let route = Route { relays: Path::new(), is_checked: true };
        self.errands.extend(peers.iter().map(|&to| Errand::Say(to, route.clone(), Control::Ping)));
        self.sample = Some(Sample(peers, now));
    }

    fn is_cut_narrow(&self) -> bool {
        self.sample.as_ref().is_some_and(|Sample(peers, at)| {
            let is_missing = |peer: &&ValidatorId| self.peer(**peer).direct.answered < Some(*at);
            peers.iter().filter(is_missing).count() <= peers.len() / SAMPLED
        })
    }

    /// A route for a second copy of a message that goes to `peer` directly, or by a detour that is
    /// only hearsay: a neighbour may offer what it reached just before the cut.
    pub fn hedge(&mut self, peer: ValidatorId, now: Instant) -> Option<Route> {
        if self.detoured.contains(&peer) {
            return None;
        }
        let (state, is_silent) = (&self.peers[usize::from(peer)], self.silent.contains(&peer));
        let way_back = (state.way_back.as_ref())
            .filter(|&&(_, at)| now - at < CHECK_EVERY && Some(at) > state.direct.answered);
        let is_untried =
            is_silent || (state.direct.answered < Some(self.cut_since) && !self.is_cut_narrow());
        let is_heard = is_within(state.heard_directly, CHECK_EVERY, now);
        let relays = match (way_back, is_untried && !self.detoured.is_empty()) {
            // The link works one way only, so no offer or reverse path may help.
            _ if is_silent && is_heard && self.rng.random() => {
                vec![self.seats.at_rank(self.rng.random_range(0..self.seats.count()))]
            }
            (Some((relays, _)), _) => relays.clone(),
            (None, true) if is_silent && self.rng.random() => self.way_further(peer)?,
            (None, true) => self.own_way_across()?,
            (None, false) => return None,
        };
        self.is_path_to(peer, &relays).then_some(Route { relays, is_checked: is_silent })
    }

    /// A working detour, and the peer that it leads to.
    fn way_across(&mut self) -> Option<(Path, ValidatorId)> {
        let beyond = *self.detoured.iter().choose(&mut self.rng)?;
        Some((self.peer(beyond).shortest_detour()?.relays.clone(), beyond))
    }

    /// A working detour, or better one as long that other nodes are unlikely to be using.
    fn own_way_across(&mut self) -> Option<Path> {
        let (usual, _) = self.way_across()?;
        let own = self.ways.own_find(&mut self.rng).filter(|way| way.relays.len() == usual.len());
        Some(own.map_or(usual, |way| way.relays.clone()))
    }

    /// One that is said to lead to `peer`, or else one through a validator beyond the cut, for
    /// there may be a second cut behind it.
    fn way_further(&mut self, peer: ValidatorId) -> Option<Path> {
        let offered = self.ways.to(peer).choose(&mut self.rng).map(|way| way.relays.clone());
        offered
            .or_else(|| self.way_across().map(|(relays, beyond)| [relays, vec![beyond]].concat()))
    }
}
