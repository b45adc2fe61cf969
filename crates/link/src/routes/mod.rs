//! Which path a datagram takes: the direct one while it works, and otherwise one through relays.
//!
//! Now and then a datagram is stamped, and its receiver echoes it. A peer that leaves a few stamps
//! unanswered is *silent*. Detours to it are found by asking neighbours (`search.rs`), and are kept
//! while echoes come back and the direct path stays far worse (`slow.rs`). Nothing is spent on a peer
//! that nobody sends to, and little on all the others together (`budget.rs`).

mod budget;
mod check;
mod hedge;
mod pinging;
mod questions;
mod roll_call;
mod search;
mod slow;
mod sweep;
mod ways;

pub use roll_call::Attendance;

use super::frame::{Control, MAX_RELAYS, Path};
use crate::timers::{AVERAGED_EVERY, CHECK_EVERY, GRACE, SILENT_PINGED_EVERY};
use budget::{Budget, Need, cost_through};
use check::{Check, is_within};
use hedge::Sample;
use lattice_protocol::{Seats, ValidatorId};
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use search::Search;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;
use ways::Ways;

/// Messages are spread over this many, so a relay that passes only echoes cannot keep a peer cut off.
const DETOURS_IN_USE: usize = 3;
const DETOURS_ON_TRIAL: usize = 2;
/// One echo may have met a busy loop, and a few peers may all be on one continent.
const TELLING_ECHOES: u8 = 3;
const TELLING_PEERS: usize = 32;

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Route {
    pub relays: Path,
    /// The datagram must ask for an echo.
    pub is_checked: bool,
}

/// What the link must do.
pub enum Errand {
    Say(ValidatorId, Route, Control),
    LookUp(ValidatorId),
}

struct Detour {
    relays: Path,
    check: Check,
}

#[derive(Default)]
struct Peer {
    direct: Check,
    /// Follows a quicker echo at once and a slower one slowly, since busy loops only ever lengthen them.
    distance: Option<Duration>,
    echoes: u8,
    /// In the order in which they are replaced. Only a silent peer has any.
    detours: Vec<Detour>,
    /// What its direct path has earned towards ending them, and when the last ping that earned some left.
    credit: u8,
    credited: Option<Instant>,
    raced: Option<Instant>,
    looked_up: Option<Instant>,
    sent_to: Option<Instant>,
    heard_directly: Option<Instant>,
    /// The reverse of the way by which it was last heard, if no direct datagram came just before.
    way_back: Option<(Path, Instant)>,
}

impl Peer {
    fn working_detours(&self) -> impl Iterator<Item = &Detour> {
        self.detours.iter().filter(|detour| detour.check.answered.is_some())
    }

    fn shortest_detour(&self) -> Option<&Detour> {
        self.working_detours().min_by_key(|detour| detour.relays.len())
    }

    fn check_in_use(&self) -> &Check {
        self.shortest_detour().map_or(&self.direct, |detour| &detour.check)
    }
}

pub struct Routes {
    me: ValidatorId,
    seats: Seats,
    rng: StdRng,
    /// By id, the vacant ones too.
    peers: Vec<Peer>,
    /// Those with a check under way.
    checking: BTreeSet<ValidatorId>,
    /// The last of them whose direct path, and whose detours, could be pinged.
    last_served: [ValidatorId; 2],
    silent: BTreeSet<ValidatorId>,
    detoured: BTreeSet<ValidatorId>,
    /// Those whose direct echoes take long.
    slow: BTreeSet<ValidatorId>,
    /// When `detoured` last got its first member.
    cut_since: Instant,
    sample: Option<Sample>,
    /// Silent peers that have spoken, or whose run is in doubt.
    stirring: BTreeSet<ValidatorId>,
    /// The silent peers that were last pinged and last looked up, in their turns.
    turns: [ValidatorId; 2],
    /// By rank.
    last_called: usize,
    looked_up: Option<Instant>,
    /// The median over peers, which liars cannot move far.
    usual_round_trip: Duration,
    distance_of_most: Option<Duration>,
    averaged: Option<Instant>,
    /// How many tries an answered check takes: 1 without loss, and 2 at 30%.
    usual_tries: f32,
    sweep: sweep::Sweep,
    rounds: questions::Rounds,
    budget: Budget,
    ways: Ways,
    search: Search,
    errands: Vec<Errand>,
}

impl Routes {
    pub fn new(me: ValidatorId, seats: Seats, seed: u64, now: Instant) -> Self {
        Self {
            me,
            rng: StdRng::seed_from_u64(seed),
            peers: (0..seats.id_space()).map(|_| Peer::default()).collect(),
            checking: BTreeSet::new(),
            last_served: [me; 2],
            silent: BTreeSet::new(),
            detoured: BTreeSet::new(),
            slow: BTreeSet::new(),
            cut_since: now,
            sample: None,
            stirring: BTreeSet::new(),
            turns: [me; 2],
            last_called: me.into(),
            looked_up: None,
            usual_round_trip: Duration::ZERO,
            distance_of_most: None,
            averaged: None,
            usual_tries: 1.0,
            sweep: <_>::default(),
            rounds: <_>::default(),
            budget: Budget::new(seats.count()),
            ways: Ways::default(),
            search: Search::new(now),
            errands: Vec::new(),
            seats,
        }
    }

    /// Those who have left are no longer sought or relied on. All else that it has learnt still holds.
    pub fn enter(&mut self, seats: &Seats, now: Instant) {
        let old = std::mem::replace(&mut self.seats, seats.clone());
        self.peers.resize_with(seats.id_space(), Peer::default);
        self.budget.share_among(seats.count());
        for leaver in old.ids().filter(|&id| !seats.contains(id)) {
            self.peers[usize::from(leaver)] = Peer::default();
            for set in [&mut self.checking, &mut self.silent, &mut self.slow, &mut self.stirring] {
                set.remove(&leaver);
            }
            (self.search, self.sample) = (Search::new(now), None);
        }
        let are_seated = |relays: &Path| relays.iter().all(|&relay| seats.contains(relay));
        self.ways.retain(are_seated);
        for peer in &mut self.peers {
            peer.detours.retain(|detour| are_seated(&detour.relays));
        }
        self.detoured.retain(|&peer| self.peers[usize::from(peer)].shortest_detour().is_some());
    }

    /// How many peers are silent, and how many of those answer through relays.
    pub fn census(&self) -> (u64, u64) {
        (self.silent.len() as u64, self.detoured.len() as u64)
    }

    pub fn is_silent(&self, peer: ValidatorId) -> bool {
        self.silent.contains(&peer)
    }

    pub fn is_detoured(&self, peer: ValidatorId) -> bool {
        self.detoured.contains(&peer)
    }

    pub fn has_missed_a_check(
        &self,
        peer: ValidatorId,
        round_trip: Duration,
        now: Instant,
    ) -> bool {
        self.peer(peer).direct.has_lost_first_try(round_trip, now)
    }

    pub fn usual_round_trip(&self) -> Duration {
        self.usual_round_trip
    }

    pub fn distance_of_most(&self) -> Option<Duration> {
        self.distance_of_most
    }

    pub fn round_trip(&self, peer: ValidatorId) -> Duration {
        self.peer(peer).check_in_use().round_trip.unwrap_or(self.usual_round_trip)
    }

    /// Whether `relays` are validators, few enough, and none of them twice, this node or `end`.
    pub fn is_path_to(&self, end: ValidatorId, relays: &[ValidatorId]) -> bool {
        relays.len() <= MAX_RELAYS
            && relays.iter().enumerate().all(|(index, relay)| {
                self.seats.contains(*relay)
                    && ![self.me, end].contains(relay)
                    && !relays[..index].contains(relay)
            })
    }

    /// The route for one message.
    pub fn choose(&mut self, peer: ValidatorId, now: Instant) -> Route {
        self.choose_for(Need::Own, peer, now)
    }

    /// The stamp is free, since it adds one echo to a message. `need` is that of any further tries.
    fn choose_for(&mut self, need: Need, peer: ValidatorId, now: Instant) -> Route {
        let is_silent = self.silent.contains(&peer);
        let detour = if is_silent { self.choose_detour(peer) } else { None };
        let state = &mut self.peers[usize::from(peer)];
        state.sent_to = Some(now);
        let (relays, check) = match detour.map(|index| &mut state.detours[index]) {
            Some(detour) => (detour.relays.clone(), &mut detour.check),
            None => (Path::new(), &mut state.direct),
        };
        let is_checked = check.is_due(now);
        if is_checked && is_silent && relays.is_empty() {
            check.tried = Some(now);
        } else if is_checked {
            check.want(need);
            check.note_try(now);
            self.checking.insert(peer);
        }
        if is_checked && detour.is_some() {
            self.widen(peer, now);
        }
        Route { relays, is_checked }
    }

    /// The same, with a check only if the budget allows.
    pub fn choose_for_chatter(&mut self, peer: ValidatorId, now: Instant) -> Route {
        let costs_a_check = !self.silent.contains(&peer) && self.peer(peer).direct.is_due(now);
        match costs_a_check && !self.may_check_idly(now) {
            true => Route::default(),
            false => self.choose_for(Need::Others, peer, now),
        }
    }

    /// The same, but a direct datagram is stamped anyway. That starts no check, so it draws one echo at most.
    pub fn choose_for_survey(&mut self, peer: ValidatorId, now: Instant) -> Route {
        let route = self.choose_for_chatter(peer, now);
        Route { is_checked: route.is_checked || route.relays.is_empty(), ..route }
    }

    pub fn may_add(&mut self, datagrams: usize, now: Instant) -> bool {
        self.budget.spend(datagrams, Need::Others, now)
    }

    pub fn may_check_idly(&mut self, now: Instant) -> bool {
        self.budget.admits_idle_check(now)
    }

    /// The routes for the echo of a datagram that came through `relays`. An echo is small, and it
    /// may be the first thing to cross a new way, so it takes all that seem likely.
    pub fn ways_back(&mut self, peer: ValidatorId, relays: &[ValidatorId]) -> Vec<Route> {
        let mut paths = BTreeSet::from([relays.iter().rev().copied().collect::<Path>()]);
        let working = self.peers[usize::from(peer)].working_detours().choose(&mut self.rng);
        paths.insert(working.map(|detour| detour.relays.clone()).unwrap_or_default());
        if working.is_none() && self.silent.contains(&peer) {
            paths.extend(self.ways.guess(peer, &mut self.rng));
        }
        paths.into_iter().map(|relays| Route { relays, is_checked: false }).collect()
    }

    /// Asks for an echo soon, which shows what run of the peer is current.
    pub fn challenge(&mut self, peer: ValidatorId) {
        self.stirring.insert(peer);
    }

    pub fn heard(&mut self, peer: ValidatorId, relays: &[ValidatorId], now: Instant) {
        let is_silent = self.silent.contains(&peer);
        let state = &mut self.peers[usize::from(peer)];
        if relays.is_empty() {
            state.heard_directly = Some(now);
        } else if is_silent || !is_within(state.heard_directly, GRACE, now) {
            let back: Path = relays.iter().rev().copied().collect();
            self.ways.add(&back, &[peer], now);
            state.way_back = Some((back, now));
            self.check_if_stale(peer, CHECK_EVERY, Need::Others, now);
        }
        if is_silent && (relays.is_empty() || !self.detoured.contains(&peer)) {
            self.stirring.insert(peer);
        }
    }

    /// The peer gets no echo from us, and the fault may lie on our way to it.
    pub fn on_call(&mut self, peer: ValidatorId, now: Instant) {
        self.check_if_stale(peer, CHECK_EVERY, Need::Others, now);
    }

    pub fn on_echo(&mut self, peer: ValidatorId, relays: Path, round_trip: Duration, now: Instant) {
        self.rounds.note_echo(now.checked_sub(round_trip).unwrap_or(now));
        if relays.is_empty() {
            return self.on_direct_echo(peer, round_trip, now);
        }
        if !self.silent.contains(&peer) && self.beats_direct(peer, round_trip) {
            self.fall_silent(peer, now);
        }
        if self.silent.contains(&peer) && !self.is_outrun_by_direct(peer, round_trip, now) {
            self.on_detour_echo(peer, &relays, round_trip, now);
        }
    }

    fn on_direct_echo(&mut self, peer: ValidatorId, round_trip: Duration, now: Instant) {
        let state = &mut self.peers[usize::from(peer)];
        // A late echo is no sign of loss, but more tries are the right answer to both.
        if state.direct.tries > 0 {
            self.usual_tries += (state.direct.tries as f32 - self.usual_tries) / 8.0;
        }
        state.direct.note_echo(round_trip, now);
        let distance = state.distance.unwrap_or(round_trip);
        state.distance = Some(round_trip.min((distance * 15 + round_trip) / 16));
        state.echoes = state.echoes.saturating_add(1);
        self.sweep.note_echo(now);
        if !self.is_direct_good(peer, round_trip, now) {
            return;
        }
        let state = &mut self.peers[usize::from(peer)];
        (state.detours, state.credit) = (Vec::new(), 0);
        if !is_within(self.averaged, AVERAGED_EVERY, now) {
            self.averaged = Some(now);
            self.usual_round_trip = self.median_round_trip(now);
            self.distance_of_most = self.distance_of_two_thirds();
        }
        self.silent.remove(&peer);
        self.detoured.remove(&peer);
    }

    fn on_detour_echo(
        &mut self,
        peer: ValidatorId,
        relays: &[ValidatorId],
        round_trip: Duration,
        now: Instant,
    ) {
        let index = self.detour_index(peer, relays);
        let state = &mut self.peers[usize::from(peer)];
        let tries = state.detours[index].check.tries;
        state.detours[index].check.note_echo(round_trip, now);
        if tries > 1 {
            // Its relays may pass pings and drop messages: it is the next to be replaced.
            state.detours[..=index].rotate_right(1);
            self.search.hurry(now);
        }
        // An echo that we were not waiting for speaks only for its sender, who may have made it up.
        if tries > 0 {
            self.ways.prove(relays, peer, now);
        }
        let poor = state.drop_poor_detours((tries > 2).then_some(relays));
        poor.iter().for_each(|relays| self.ways.refute(relays, peer));
        if state.working_detours().count() > DETOURS_IN_USE {
            let first = state.detours.iter().position(|d| d.check.answered.is_some());
            state.detours.remove(first.expect("several work"));
        }
        if self.detoured.is_empty() {
            self.cut_since = now;
        }
        if self.detoured.insert(peer) {
            self.sample_the_cut(now);
            self.search.hurry(now);
        }
    }

    pub fn tick(&mut self, now: Instant) -> Vec<Errand> {
        for peer in std::mem::take(&mut self.stirring) {
            self.greet(peer, now);
        }
        self.search(now);
        self.check_all(now);
        self.race_a_detour(now);
        self.call_the_silent(now);
        self.sweep_if_lonely(now);
        self.follow_the_rounds(now);
        std::mem::take(&mut self.errands)
    }

    fn peer(&self, peer: ValidatorId) -> &Peer {
        &self.peers[usize::from(peer)]
    }

    /// The peers that are not silent.
    fn neighbours(&self) -> Vec<ValidatorId> {
        self.seats.ids().filter(|peer| *peer != self.me && !self.silent.contains(peer)).collect()
    }

    /// Old samples may date from a slow spell, and liars can crowd the fresh ones, so neither alone
    /// can make it long.
    fn median_round_trip(&self, now: Instant) -> Duration {
        let median = |span| {
            let checks = self.peers.iter().map(Peer::check_in_use);
            let known = checks.filter(|check| is_within(check.answered, span, now));
            let mut known: Vec<_> = known.filter_map(|check| check.round_trip).collect();
            let middle = known.len() / 2;
            *known.select_nth_unstable(middle).1
        };
        median(Duration::MAX).min(median(2 * CHECK_EVERY))
    }

    fn distance_of_two_thirds(&self) -> Option<Duration> {
        let known = self.peers.iter().filter(|peer| peer.echoes >= TELLING_ECHOES);
        let mut known = Vec::from_iter(known.filter_map(|peer| peer.distance));
        let rank = known.len() * 2 / 3;
        (known.len() >= TELLING_PEERS.min(self.seats.quorum()))
            .then(|| *known.select_nth_unstable(rank).1)
    }

    /// The better of two working detours, or else a way that works for other peers.
    fn choose_detour(&mut self, peer: ValidatorId) -> Option<usize> {
        let detours = &self.peers[usize::from(peer)].detours;
        let working = || (0..detours.len()).filter(|&i| detours[i].check.answered.is_some());
        let drawn = [(); 2].map(|()| working().choose(&mut self.rng));
        let cost = |&i: &usize| (detours[i].check.tries > 1, detours[i].relays.len());
        let shorter = drawn.into_iter().flatten().min_by_key(cost);
        shorter.or_else(|| {
            let proven = self.ways.to(peer).filter(|way| way.is_proven);
            let relays = proven.choose(&mut self.rng)?.relays.clone();
            Some(self.detour_index(peer, &relays))
        })
    }

    /// Adds the detour if it is new.
    fn detour_index(&mut self, peer: ValidatorId, relays: &[ValidatorId]) -> usize {
        let detours = &mut self.peers[usize::from(peer)].detours;
        detours.iter().position(|detour| detour.relays == relays).unwrap_or_else(|| {
            let is_on_trial = |detour: &Detour| detour.check.answered.is_none();
            if detours.iter().filter(|detour| is_on_trial(detour)).count() >= DETOURS_ON_TRIAL {
                detours.remove(detours.iter().rposition(is_on_trial).expect("counted"));
            }
            detours.push(Detour { relays: relays.to_vec(), check: Check::default() });
            detours.len() - 1
        })
    }

    /// A peer that is sent to through relays is also tried directly, and through others.
    fn widen(&mut self, peer: ValidatorId, now: Instant) {
        self.ping_directly(peer, CHECK_EVERY, Need::Own, now);
        self.try_any_way(peer, Need::Others, now);
    }

    fn try_any_way(&mut self, peer: ValidatorId, need: Need, now: Instant) {
        if let Some(relays) = self.ways.to(peer).choose(&mut self.rng).map(|w| w.relays.clone()) {
            self.try_detour(peer, &relays, need, now);
        }
    }

    fn try_detour(&mut self, peer: ValidatorId, relays: &[ValidatorId], need: Need, now: Instant) {
        let known = self.peer(peer).detours.iter().find(|detour| detour.relays == relays);
        if known.is_none_or(|detour| detour.check.is_due(now)) && self.budget.affords(need, now) {
            let index = self.detour_index(peer, relays);
            self.peers[usize::from(peer)].detours[index].check.want(need);
            self.checking.insert(peer);
            self.ping_directly(peer, SILENT_PINGED_EVERY, Need::Others, now);
        }
    }
}
