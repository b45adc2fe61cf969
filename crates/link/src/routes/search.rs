//! Finding ways to silent peers.
//!
//! A node *asks* one neighbour at a time which of its silent peers that one reaches, and is *offered*
//! what the neighbour has itself checked. Nobody offers the dead, so they cost only the asking.
//!
//! Where links work one way only, no offer can come back. A node that hears a peer it cannot reach
//! then passes a *trail* on: who reaches whom, up to itself. Whoever reaches a trail's start has a
//! way to the rest of it.

use super::{Errand, Need, Path, Routes, is_within};
use crate::{
    frame::{Control, MAX_RELAYS, payload_bytes},
    timers::{
        CHECK_EVERY, DETOURS_LOGGED_EVERY, FRESH_FOR, GRACE, OFFER_AWAITED_FOR, SEARCH_RETRY,
        SECOND,
    },
};
use lattice_protocol::{Signers, ValidatorId};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const WAYS_IN_AN_OFFER: usize = 8;
/// Detours tried for one way that is not known to work, or for the sake of one asker.
const TRIALS: usize = 2;
const PINGS_FOR_ASKERS: u32 = 100;
/// Of the peers that one ask names. A way to a few of them is tried for the rest.
const CHECKED_FOR_AN_ASK: usize = 4;
const FEW_ANSWERED: usize = 3;
const MAX_TRAILS: usize = 16;

pub struct Search {
    next_ask: Instant,
    /// Since something last changed.
    asks: u32,
    /// Each asker's wish, and when the checks for it will have been answered.
    asked: BTreeMap<ValidatorId, (Signers, Instant)>,
    /// Our own asks that are still to be answered, and whether each went to a random neighbour.
    awaited: BTreeMap<ValidatorId, (Instant, bool)>,
    /// By the peer that they came from, which is their last.
    trails: BTreeMap<ValidatorId, (Path, Instant)>,
    logged: Option<Instant>,
}

impl Search {
    pub fn new(now: Instant) -> Self {
        let (asked, awaited, trails) = Default::default();
        Self { next_ask: now, asks: 0, asked, awaited, trails, logged: None }
    }

    /// Something has changed.
    pub fn hurry(&mut self, now: Instant) {
        self.asks = 0;
        self.next_ask = self.next_ask.min(now + SEARCH_RETRY.first / 2);
    }
}

/// The more are asked about, the older an echo may be, so no asker draws many pings a second.
fn freshness_for(missed: usize) -> Duration {
    (SECOND * missed as u32 / PINGS_FOR_ASKERS).clamp(CHECK_EVERY, FRESH_FOR)
}

impl Routes {
    pub fn on_ask(&mut self, from: ValidatorId, missed: &Signers, now: Instant) {
        if self.search.asked.contains_key(&from) {
            return;
        }
        let missed: Vec<_> = missed.iter().filter(|&peer| self.seats.contains(peer)).collect();
        let span = freshness_for(missed.len());
        let mut must_wait = false;
        let stale = missed.iter().copied().filter(|&peer| self.is_stale(peer, span, now));
        for &peer in stale.collect::<Vec<_>>().sample(&mut self.rng, CHECKED_FOR_AN_ASK) {
            must_wait |= self.check_if_stale(peer, span, Need::Others, now);
        }
        let likely_path = |&peer: &ValidatorId| {
            let is_unsure = self.silent.contains(&peer) && self.fresh_path(peer, now).is_none();
            let worked = is_unsure.then(|| self.peer(peer))?.shortest_detour().map(|d| &d.relays);
            let proven = || self.ways.to(peer).find(|way| way.is_proven).map(|way| &way.relays);
            Some((peer, worked.or_else(proven)?.clone()))
        };
        let unsure: Vec<_> = missed.iter().filter_map(likely_path).collect();
        for (peer, relays) in unsure.sample(&mut self.rng, TRIALS) {
            self.try_detour(*peer, relays, Need::Own, now);
            must_wait = true;
        }
        let wait = (self.usual_round_trip + GRACE) * u32::from(must_wait);
        self.search.asked.insert(from, (missed.into_iter().collect(), now + wait));
    }

    pub fn on_offer(&mut self, from: ValidatorId, ways: Vec<(Path, Signers)>, now: Instant) {
        if let Some((_, is_random)) = self.search.awaited.remove(&from) {
            for (relays, ends) in ways.into_iter().take(WAYS_IN_AN_OFFER) {
                self.learn(&[&[from], &relays[..]].concat(), ends.iter(), now);
                if is_random && relays.is_empty() && !self.silent.contains(&from) {
                    self.ways.add(&[from], &[], now).is_own_find = true;
                }
            }
        }
    }

    /// `from` has sent `trail` directly.
    pub fn on_trail(&mut self, from: ValidatorId, trail: &[ValidatorId], now: Instant) {
        if trail.len() > MAX_RELAYS || (trail.is_empty() && !self.is_lost(from)) {
            return;
        }
        let after_me = self.part_after_me(trail);
        let walk = [after_me, &[from]].concat();
        let is_too_soon = self.search.trails.get(&from).is_some_and(|(_, at)| now - *at < GRACE);
        if is_too_soon || !self.is_path_to(from, after_me) {
            return;
        }
        let trails = &mut self.search.trails;
        if trails.len() == MAX_TRAILS && !trails.contains_key(&from) {
            let oldest = trails.iter().min_by_key(|(_, (_, at))| *at).map(|(&peer, _)| peer);
            trails.remove(&oldest.expect("it is full"));
        }
        trails.insert(from, (walk.clone(), now));
        if walk.iter().any(|&peer| self.is_lost(peer)) {
            // Asks carry it on to those who are not silent.
            self.search.hurry(now);
        }
        let start = &[self.me][..usize::from(after_me.len() < trail.len())];
        for (index, &end) in walk.iter().enumerate() {
            if self.is_lost(end) {
                self.learn(&[start, &walk[..index]].concat(), [end].into_iter(), now);
            } else {
                self.check_if_stale(end, CHECK_EVERY, Need::Others, now);
            }
        }
    }

    pub(super) fn any_trail(&mut self) -> Path {
        let is_of_use = |trail: &&Path| trail.iter().any(|&peer| self.is_lost(peer));
        let trails = self.search.trails.values().map(|(trail, _)| trail);
        let trails: Vec<_> = trails.filter(is_of_use).collect();
        let trail = trails.choose(&mut self.rng).map_or(&[][..], |trail| trail);
        trail[trail.len().saturating_sub(MAX_RELAYS)..].to_vec()
    }

    pub(super) fn search(&mut self, now: Instant) {
        let due = self.search.asked.extract_if(.., |_, (_, due)| *due <= now);
        for (asker, (missed, _)) in due.collect::<Vec<_>>() {
            self.offer(asker, &missed, now);
        }
        self.search.trails.retain(|_, (_, at)| now - *at < FRESH_FOR);
        if self.silent.is_empty() || now < self.search.next_ask {
            return;
        }
        self.search.next_ask = now + SEARCH_RETRY.after(self.search.asks);
        self.search.asks += 1;
        self.search.awaited.retain(|_, (at, _)| now - *at < OFFER_AWAITED_FOR);
        self.ways.expire(now);
        let is_awaited = |&peer: &_| self.need_of(peer, now) == Need::Search;
        let need = if self.silent.iter().any(is_awaited) { Need::Search } else { Need::Others };
        if self.budget.spend(1, need, now) {
            self.ask(now);
        }
        if let Some((relays, ends)) = self.ways.any(&mut self.rng)
            && let Some(end) = ends.iter().filter(|v| self.silent.contains(v)).choose(&mut self.rng)
        {
            self.try_detour(end, &relays, self.need_of(end, now), now);
        }
        if !self.detoured.is_empty() && !is_within(self.search.logged, DETOURS_LOGGED_EVERY, now) {
            self.search.logged = Some(now);
            let (peers, example) = (self.detoured.len(), self.detoured.first());
            tracing::info!(peers, example, "some validators answer only through others");
        }
    }

    fn part_after_me<'a>(&self, walk: &'a [ValidatorId]) -> &'a [ValidatorId] {
        walk.rsplit(|&peer| peer == self.me).next().unwrap_or_default()
    }

    pub fn is_lost(&self, peer: ValidatorId) -> bool {
        self.silent.contains(&peer) && !self.detoured.contains(&peer)
    }

    /// A further way to a peer that has one can wait. So can a first, once one way across is known,
    /// until there is something to send.
    pub(super) fn need_of(&self, peer: ValidatorId, now: Instant) -> Need {
        let is_wanted =
            self.detoured.is_empty() || is_within(self.peer(peer).sent_to, CHECK_EVERY, now);
        if self.is_lost(peer) && is_wanted { Need::Search } else { Need::Others }
    }

    fn ask(&mut self, now: Instant) {
        let gate = self.ways.any_gate(&mut self.rng).filter(|_| self.rng.random());
        // If few have answered, the unchecked may be silent too. But those few may reach no one else.
        let mut neighbours = self.neighbours();
        let has_answered = |&peer: &_| is_within(self.peer(peer).direct.answered, FRESH_FOR, now);
        let answered = Vec::from_iter(neighbours.iter().copied().filter(has_answered));
        if (1..=FEW_ANSWERED).contains(&answered.len()) && self.rng.random() {
            neighbours = answered;
        }
        if let Some(peer) = gate.or_else(|| neighbours.choose(&mut self.rng).copied()) {
            self.search.awaited.insert(peer, (now, gate.is_none()));
            let (missed, trail) = (self.silent.iter().copied().collect(), self.any_trail());
            let route = self.choose_for_chatter(peer, now);
            self.errands.push(Errand::Say(peer, route, Control::Ask { missed, trail }));
        }
    }

    fn offer(&mut self, asker: ValidatorId, missed: &Signers, now: Instant) {
        let mut ways = BTreeMap::<Path, Signers>::new();
        // An older echo may be from before the cut, and the asker would pay for trying that way.
        let span = freshness_for(missed.count()) + self.usual_round_trip + GRACE;
        for peer in missed.iter().filter(|&peer| !self.is_stale(peer, span, now)) {
            if let Some(path) = self.fresh_path(peer, now) {
                ways.entry(path.to_vec()).or_default().insert(peer);
            }
        }
        if ways.is_empty() {
            return;
        }
        let mut ways: Vec<_> = ways.into_iter().collect();
        ways.shuffle(&mut self.rng);
        // Our own neighbours are the most that one way can give, and must not be left out.
        ways.sort_by_key(|(relays, _)| !relays.is_empty());
        let route = self.choose_for_chatter(asker, now);
        let mut bytes = 0;
        let fitting = ways.into_iter().take(WAYS_IN_AN_OFFER).take_while(|(relays, ends)| {
            bytes += size_of_val(&relays[..]) + ends.as_bytes().len() + 3;
            bytes <= payload_bytes(route.relays.len())
        });
        let offer = Control::Offer(fitting.collect());
        self.errands.push(Errand::Say(asker, route, offer));
    }

    /// The shortest path through which `peer` has lately answered.
    fn fresh_path(&self, peer: ValidatorId, now: Instant) -> Option<&[ValidatorId]> {
        let state = self.peer(peer);
        if !self.silent.contains(&peer) {
            let is_fresh = is_within(state.direct.answered, FRESH_FOR, now);
            return (is_fresh && state.direct.tries <= 1).then_some(&[]);
        }
        let fresh = state.detours.iter().filter(|d| is_within(d.check.answered, FRESH_FOR, now));
        fresh.map(|detour| &detour.relays[..]).min_by_key(|relays| relays.len())
    }

    /// Each of `walk` is said to reach the next, and its last to reach `ends`. We join it where that
    /// gives the shortest path.
    fn learn(
        &mut self,
        walk: &[ValidatorId],
        ends: impl Iterator<Item = ValidatorId>,
        now: Instant,
    ) {
        let (passes_me, walk) = (walk.contains(&self.me), self.part_after_me(walk));
        if walk.is_empty() || !self.is_path_to(self.me, walk) {
            return;
        }
        let joined_at = |index: usize| {
            // If the walk passes us, its next step is said to work even if no echo has shown that.
            let is_direct = !self.silent.contains(&walk[index]) || (passes_me && index == 0);
            let approach = match is_direct {
                true => &[],
                false => &self.peer(walk[index]).shortest_detour()?.relays[..],
            };
            Some([approach, &walk[index..]].concat()).filter(|path| self.is_path_to(self.me, path))
        };
        if let Some(relays) = (0..walk.len()).filter_map(joined_at).min_by_key(Vec::len) {
            let ends = ends.filter(|end| self.silent.contains(end) && !relays.contains(end));
            self.consider(&relays, ends.collect(), now);
            self.check_if_stale(relays[0], CHECK_EVERY, Need::Search, now);
        }
    }

    /// Notes a way to silent peers. One that works for a few of them is used for all.
    fn consider(&mut self, relays: &[ValidatorId], mut ends: Vec<ValidatorId>, now: Instant) {
        if !ends.is_empty() && !self.ways.add(relays, &ends, now).is_proven {
            ends.shuffle(&mut self.rng);
            ends.sort_by_key(|end| self.detoured.contains(end));
            ends.into_iter()
                .take(TRIALS)
                .for_each(|end| self.try_detour(end, relays, self.need_of(end, now), now));
        }
    }
}
