//! Paths that work, but far worse than another. A congested link must be no worse than a cut one.
//!
//! Only round trips that this node has measured are compared, so a network that is slow all over,
//! or a peer that is slow by every path, keeps to direct paths.

use super::{Errand, Need, Path, Peer, Route, Routes, cost_through, is_within};
use crate::{
    frame::Control,
    timers::{CHECK_EVERY, FRESH_FOR, RACED_EVERY, SLOW_ROUND_TRIP, ms},
};
use lattice_protocol::ValidatorId;
use rand::{RngExt, seq::IteratorRandom};
use std::time::Duration;
use tokio::time::Instant;

/// A direct echo earns a detoured peer this much, and each direct ping costs it one. So three echoes
/// in a row end the detour, and the odd one from a link that loses most does not.
const CREDIT_FOR_AN_ECHO: u8 = 2;
const CREDIT_NEEDED: u8 = 4;

fn is_much_slower(round_trip: Duration, other: Duration) -> bool {
    round_trip > SLOW_ROUND_TRIP + 2 * other
}

/// It takes more to leave a direct path than to stay away from it, so that none flaps.
fn is_worth_leaving(round_trip: Duration, other: Duration) -> bool {
    is_much_slower(round_trip, 2 * other)
}

impl Peer {
    fn quickest_detour(&self) -> Option<Duration> {
        self.working_detours().filter_map(|detour| detour.check.round_trip).min()
    }

    /// A late or lucky echo must not get a path a share of the messages while there is a good one.
    /// Returns those that it has dropped.
    pub(super) fn drop_poor_detours(&mut self, lossy: Option<&[ValidatorId]>) -> Vec<Path> {
        let lossy = lossy.filter(|_| self.detours.iter().any(|detour| detour.check.is_sound()));
        let mut poor = Vec::from_iter(self.detours.extract_if(.., |it| lossy == Some(&it.relays)));
        if let Some(quickest) = self.quickest_detour() {
            poor.extend(self.detours.extract_if(.., |detour| {
                detour.check.round_trip.is_some_and(|own| is_much_slower(own, quickest))
            }));
        }
        poor.into_iter().map(|detour| detour.relays).collect()
    }
}

impl Routes {
    /// Takes a direct echo, and says whether messages are to go directly.
    pub(super) fn is_direct_good(
        &mut self,
        peer: ValidatorId,
        round_trip: Duration,
        now: Instant,
    ) -> bool {
        let state = &mut self.peers[usize::from(peer)];
        match state.direct.round_trip > Some(SLOW_ROUND_TRIP) {
            true => self.slow.insert(peer),
            false => self.slow.remove(&peer),
        };
        let Some(detour) = state.quickest_detour() else { return true };
        // An echo may come by several ways, and stamps count whole milliseconds.
        let sent = now.checked_sub(round_trip).unwrap_or(now);
        if is_much_slower(round_trip, detour) || is_within(state.credited, ms(1), sent) {
            return false;
        }
        (state.credit, state.credited) = (state.credit + CREDIT_FOR_AN_ECHO, Some(sent));
        let is_good = state.credit >= CREDIT_NEEDED;
        if !is_good {
            self.ping_directly(peer, Duration::ZERO, Need::Own, now);
        }
        is_good
    }

    /// A slow path passes its checks once most are as slow. So one slow peer that is being sent to
    /// gets two pings at once: one directly, and one through a relay that answers much sooner.
    pub(super) fn race_a_detour(&mut self, now: Instant) {
        let is_due = |peer: &&ValidatorId| {
            let state = &self.peers[usize::from(**peer)];
            !self.silent.contains(peer)
                && is_within(state.sent_to, CHECK_EVERY, now)
                && !is_within(state.raced, RACED_EVERY, now)
        };
        let Some(&peer) = self.slow.iter().filter(is_due).choose(&mut self.rng) else { return };
        self.peers[usize::from(peer)].raced = Some(now);
        if let Some(relays) = self.quick_way_towards(peer, now)
            && self.budget.spend(1 + cost_through(&relays), Need::Idle, now)
        {
            let routes = [Path::new(), relays].map(|relays| Route { relays, is_checked: true });
            self.errands.extend(routes.map(|route| Errand::Say(peer, route, Control::Ping)));
        }
    }

    /// The path to a random quick peer and on through it, or only the relays of that path.
    fn quick_way_towards(&mut self, peer: ValidatorId, now: Instant) -> Option<Path> {
        let direct = self.peer(peer).direct.round_trip?;
        let quick = (0..).zip(&self.peers).filter(|(_, other)| {
            let check = other.check_in_use();
            is_within(check.answered, FRESH_FOR, now)
                && check.round_trip.is_some_and(|other| is_worth_leaving(direct, other))
        });
        let (relay, state) = quick.choose(&mut self.rng)?;
        let mut relays = state.shortest_detour().map_or(Path::new(), |it| it.relays.clone());
        if relays.is_empty() || self.rng.random() {
            relays.push(relay);
        }
        self.is_path_to(peer, &relays).then_some(relays)
    }

    /// Whether a first echo through relays shows nothing: the direct path is no slower, and has answered meanwhile.
    pub(super) fn is_outrun_by_direct(
        &self,
        peer: ValidatorId,
        round_trip: Duration,
        now: Instant,
    ) -> bool {
        let direct = &self.peer(peer).direct;
        !self.detoured.contains(&peer)
            && is_within(direct.answered, round_trip, now)
            && direct.round_trip.is_some_and(|direct| !is_much_slower(direct, round_trip))
    }

    /// Whether an echo through relays has won the race by far.
    pub(super) fn beats_direct(&self, peer: ValidatorId, round_trip: Duration) -> bool {
        let state = self.peer(peer);
        state.raced.is_some()
            && state.direct.round_trip.is_some_and(|direct| is_worth_leaving(direct, round_trip))
    }
}
