//! Starting checks, repeating their pings, and taking a peer for silent when they fail.

use super::{
    Errand, Need, Path, Route, Routes,
    check::{Check, Step, is_within},
    cost_through,
};
use crate::{
    frame::Control,
    timers::{
        CHECK_EVERY, FRESH_FOR, GREETED_EVERY, LOOK_UP_EVERY, SILENT_PINGED_EVERY, TURNS_APART,
    },
};
use lattice_protocol::ValidatorId;
use std::time::Duration;
use tokio::time::Instant;

/// For direct paths, and as many again for detours, so that neither kind holds up the other.
const PINGS_A_TICK: usize = 40;
const FEW_SILENT: usize = 32;

impl Routes {
    /// Whether it has not answered within `span`, and is not known to be silent.
    pub(super) fn is_stale(&self, peer: ValidatorId, span: Duration, now: Instant) -> bool {
        peer != self.me
            && !is_within(self.peer(peer).direct.answered, span, now)
            && !self.silent.contains(&peer)
    }

    pub(super) fn check_directly(&mut self, peer: ValidatorId, need: Need) {
        self.peers[usize::from(peer)].direct.want(need);
        self.checking.insert(peer);
    }

    /// Returns whether it is stale and a check of it is under way.
    pub(super) fn check_if_stale(
        &mut self,
        peer: ValidatorId,
        span: Duration,
        need: Need,
        now: Instant,
    ) -> bool {
        let is_checked = self.is_stale(peer, span, now)
            && (self.peer(peer).direct.is_under_way() || self.budget.affords(need, now));
        if is_checked {
            self.check_directly(peer, need);
        }
        is_checked
    }

    /// It is up, or was. If it is silent, it may have come back, or moved.
    pub(super) fn greet(&mut self, peer: ValidatorId, now: Instant) {
        if self.silent.contains(&peer) {
            self.look_up(peer, CHECK_EVERY, now);
            self.ping_directly(peer, GREETED_EVERY, Need::Others, now);
            if let Some(relays) = self.ways.guess(peer, &mut self.rng) {
                self.try_detour(peer, &relays, self.need_of(peer, now), now);
            }
        } else {
            self.check_if_stale(peer, GREETED_EVERY, Need::Others, now);
        }
    }

    /// Each kind goes on where its pings ran out, so that every peer gets its turn.
    pub(super) fn check_all(&mut self, now: Instant) {
        let checking = std::mem::take(&mut self.checking).into_iter();
        let (silent, others): (Vec<_>, _) = checking.partition(|peer| self.silent.contains(peer));
        for (kind, mut peers) in [others, silent].into_iter().enumerate() {
            let done = peers.partition_point(|&peer| peer <= self.last_served[kind]);
            peers.rotate_left(done);
            let mut pings = PINGS_A_TICK;
            for peer in peers {
                if pings > 0 {
                    self.last_served[kind] = peer;
                }
                if self.go_on_checking(peer, &mut pings, now) {
                    self.checking.insert(peer);
                }
            }
        }
    }

    /// False once nothing is left to check.
    fn go_on_checking(&mut self, peer: ValidatorId, pings: &mut usize, now: Instant) -> bool {
        let most_tries = (5.0 * self.usual_tries - 2.0).round().clamp(3.0, 10.0) as u32;
        let usual_round_trip = self.usual_round_trip;
        let mut advance = |relays: &Path, check: &mut Check| {
            let hops = relays.len() as u32 + 1;
            let most_tries = most_tries * hops.min(3);
            let step = check.step(most_tries, usual_round_trip * hops, now);
            if step == Step::Ping && *pings > 0 {
                if !self.budget.spend(cost_through(relays), check.need, now) {
                    check.put_off();
                    return Step::Rest;
                }
                *pings -= 1;
                check.note_try(now);
                let route = Route { relays: relays.clone(), is_checked: true };
                self.errands.push(Errand::Say(peer, route, Control::Ping));
            }
            step
        };
        let state = &mut self.peers[usize::from(peer)];
        if !self.silent.contains(&peer) {
            let step = advance(&Path::new(), &mut state.direct);
            if step == Step::Fail {
                self.fall_silent(peer, now);
            }
            return step != Step::Rest;
        }
        let mut is_busy = false;
        state.detours.retain_mut(|detour| {
            let step = advance(&detour.relays, &mut detour.check);
            if step == Step::Fail {
                self.ways.refute(&detour.relays, peer);
            }
            is_busy |= step != Step::Rest;
            step != Step::Fail
        });
        if state.shortest_detour().is_none() && self.detoured.remove(&peer) {
            self.search.hurry(now);
        }
        is_busy
    }

    pub(super) fn fall_silent(&mut self, peer: ValidatorId, now: Instant) {
        self.peers[usize::from(peer)].direct.abandon();
        self.silent.insert(peer);
        // Every ask finds more of the dead, so hurrying for those of others would never end.
        if is_within(self.peer(peer).sent_to, FRESH_FOR, now) || self.silent.len() <= FEW_SILENT {
            self.search.hurry(now);
        }
        self.try_any_way(peer, self.need_of(peer, now), now);
        self.sweep.note_silence();
    }

    /// However many are silent, they cost at most one ping a tick and one look-up a second, in turns.
    pub(super) fn call_the_silent(&mut self, now: Instant) {
        let after = |last: ValidatorId| {
            self.silent.range(last + 1..).next().or(self.silent.first()).copied()
        };
        let [Some(to_ping), Some(to_look_up)] = self.turns.map(after) else { return };
        if self.budget.affords(Need::Idle, now) {
            self.turns[0] = to_ping;
            self.ping_directly(to_ping, SILENT_PINGED_EVERY, Need::Idle, now);
        }
        if !is_within(self.looked_up, TURNS_APART, now) {
            (self.turns[1], self.looked_up) = (to_look_up, Some(now));
            self.look_up(to_look_up, LOOK_UP_EVERY, now);
        }
    }

    /// Pings a silent peer, unless that was done within `span`.
    pub(super) fn ping_directly(
        &mut self,
        peer: ValidatorId,
        span: Duration,
        need: Need,
        now: Instant,
    ) {
        let state = &mut self.peers[usize::from(peer)];
        if !is_within(state.direct.tried, span, now) && self.budget.spend(1, need, now) {
            (state.direct.tried, state.credit) = (Some(now), state.credit.saturating_sub(1));
            let (route, trail) =
                (Route { relays: Path::new(), is_checked: true }, self.any_trail());
            self.errands.push(Errand::Say(peer, route, Control::Call { trail }));
        }
    }

    fn look_up(&mut self, peer: ValidatorId, span: Duration, now: Instant) {
        let looked_up = &mut self.peers[usize::from(peer)].looked_up;
        if !is_within(*looked_up, span, now) {
            *looked_up = Some(now);
            self.errands.push(Errand::LookUp(peer));
        }
    }
}
