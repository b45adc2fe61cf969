//! Which path a datagram takes: the direct one while it works, and otherwise one through relays.
//!
//! Now and then a datagram is stamped, and its receiver echoes it. A peer that leaves a few stamps
//! unanswered is *silent*. Detours to it are found by asking neighbours (`search.rs`), and are kept
//! while echoes come back. Nothing is spent on a peer that nobody sends to.

mod check;
mod roll_call;
mod search;
mod ways;

pub use roll_call::Attendance;

use super::{
    SECOND,
    frame::{Control, MAX_RELAYS, Path},
};
use check::{CHECK_EVERY, Check, Step, is_within};
use lattice_protocol::ValidatorId;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use search::Search;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;
use ways::Ways;

/// Messages are spread over this many, so a relay that passes only echoes cannot keep a peer cut off.
const DETOURS_IN_USE: usize = 3;
const DETOURS_ON_TRIAL: usize = 2;
/// For direct paths, and as many again for detours, so that neither kind holds up the other.
const PINGS_A_TICK: usize = 40;
/// Checked for each peer that falls silent. A wide cut is thus soon known in full, and one death
/// costs a few pings.
const CHECKED_FOR_EACH_SILENT: usize = 4;
/// For how long an echo says that a path works.
const FRESH_FOR: Duration = Duration::from_secs(10);
const LOOK_UP_EVERY: Duration = Duration::from_secs(5);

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
    /// In the order in which they are replaced. Only a silent peer has any.
    detours: Vec<Detour>,
    looked_up: Option<Instant>,
}

impl Peer {
    fn working_detours(&self) -> impl Iterator<Item = &Detour> {
        self.detours.iter().filter(|detour| detour.check.answered.is_some())
    }

    fn shortest_detour(&self) -> Option<&Detour> {
        self.working_detours().min_by_key(|detour| detour.relays.len())
    }
}

pub struct Routes {
    me: ValidatorId,
    rng: StdRng,
    peers: Vec<Peer>,
    /// Those with a check under way.
    checking: BTreeSet<ValidatorId>,
    /// The last of them whose direct path, and whose detours, could be pinged.
    last_served: [ValidatorId; 2],
    silent: BTreeSet<ValidatorId>,
    detoured: BTreeSet<ValidatorId>,
    /// Silent peers that have spoken, or whose run is in doubt.
    stirring: BTreeSet<ValidatorId>,
    /// The silent peers that were last pinged and last looked up, in their turns.
    turns: [ValidatorId; 2],
    last_called: ValidatorId,
    looked_up: Option<Instant>,
    /// The median over peers, which liars cannot move far.
    usual_round_trip: Duration,
    averaged: Option<Instant>,
    /// How many tries an answered check takes: 1 without loss, and 2 at 30%.
    usual_tries: f32,
    ways: Ways,
    search: Search,
    errands: Vec<Errand>,
}

impl Routes {
    pub fn new(me: ValidatorId, validators: u16, seed: u64, now: Instant) -> Self {
        Self {
            me,
            rng: StdRng::seed_from_u64(seed),
            peers: (0..validators).map(|_| Peer::default()).collect(),
            checking: BTreeSet::new(),
            last_served: [me; 2],
            silent: BTreeSet::new(),
            detoured: BTreeSet::new(),
            stirring: BTreeSet::new(),
            turns: [me; 2],
            last_called: me,
            looked_up: None,
            usual_round_trip: Duration::ZERO,
            averaged: None,
            usual_tries: 1.0,
            ways: Ways::default(),
            search: Search::new(now),
            errands: Vec::new(),
        }
    }

    /// How many peers are silent, and how many of those answer through relays.
    pub fn census(&self) -> (u64, u64) {
        (self.silent.len() as u64, self.detoured.len() as u64)
    }

    pub fn usual_round_trip(&self) -> Duration {
        self.usual_round_trip
    }

    pub fn round_trip(&self, peer: ValidatorId) -> Duration {
        let peer = self.peer(peer);
        let check = peer.shortest_detour().map_or(&peer.direct, |detour| &detour.check);
        check.round_trip.unwrap_or(self.usual_round_trip)
    }

    /// Whether `relays` are validators, few enough, and none of them twice, this node or `end`.
    pub fn is_path_to(&self, end: ValidatorId, relays: &[ValidatorId]) -> bool {
        relays.len() <= MAX_RELAYS
            && relays.iter().enumerate().all(|(index, relay)| {
                usize::from(*relay) < self.peers.len()
                    && ![self.me, end].contains(relay)
                    && !relays[..index].contains(relay)
            })
    }

    /// The route for one message.
    pub fn choose(&mut self, peer: ValidatorId, now: Instant) -> Route {
        let is_silent = self.silent.contains(&peer);
        let detour = if is_silent { self.choose_detour(peer) } else { None };
        let state = &mut self.peers[usize::from(peer)];
        let (relays, check) = match detour.map(|index| &mut state.detours[index]) {
            Some(detour) => (detour.relays.clone(), &mut detour.check),
            None => (Path::new(), &mut state.direct),
        };
        let is_checked = check.is_due(now);
        if is_checked && is_silent && relays.is_empty() {
            check.tried = Some(now);
        } else if is_checked {
            check.note_try(now);
            self.checking.insert(peer);
        }
        if is_checked && detour.is_some() {
            self.widen(peer, now);
        }
        Route { relays, is_checked }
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
        if !relays.is_empty() {
            let back: Path = relays.iter().rev().copied().collect();
            self.ways.add(&back, &[peer], now);
            self.check_if_stale(peer, CHECK_EVERY, now);
        }
        if is_silent && (relays.is_empty() || !self.detoured.contains(&peer)) {
            self.stirring.insert(peer);
        }
    }

    /// The peer gets no echo from us, and the fault may lie on our way to it.
    pub fn on_call(&mut self, peer: ValidatorId, now: Instant) {
        self.check_if_stale(peer, CHECK_EVERY, now);
    }

    pub fn on_echo(&mut self, peer: ValidatorId, relays: Path, round_trip: Duration, now: Instant) {
        let state = &mut self.peers[usize::from(peer)];
        if relays.is_empty() {
            // A late echo is no sign of loss, but more tries are the right answer to both.
            if state.direct.tries > 0 {
                self.usual_tries += (state.direct.tries as f32 - self.usual_tries) / 8.0;
            }
            state.direct.note_echo(round_trip, now);
            state.detours = Vec::new();
            if !is_within(self.averaged, SECOND, now) {
                self.averaged = Some(now);
                self.usual_round_trip = self.median_round_trip(now);
            }
            self.silent.remove(&peer);
            self.detoured.remove(&peer);
        } else if self.silent.contains(&peer) {
            let index = self.detour_index(peer, &relays);
            let state = &mut self.peers[usize::from(peer)];
            let tries = state.detours[index].check.tries;
            state.detours[index].check.note_echo(round_trip, now);
            if tries > 1 {
                // Its relays may pass pings and drop messages: it is the next to be replaced.
                state.detours[..=index].rotate_right(1);
                self.search.hurry(now);
            }
            if state.working_detours().count() > DETOURS_IN_USE {
                let first = state.detours.iter().position(|d| d.check.answered.is_some());
                state.detours.remove(first.expect("several work"));
            }
            // An echo that we were not waiting for speaks only for its sender, who may have made it up.
            if tries > 0 {
                self.ways.prove(&relays, peer, now);
            }
            if self.detoured.insert(peer) {
                self.search.hurry(now);
            }
        }
    }

    pub fn tick(&mut self, now: Instant) -> Vec<Errand> {
        for peer in std::mem::take(&mut self.stirring) {
            self.greet(peer, now);
        }
        self.search(now);
        self.check_all(now);
        self.call_the_silent(now);
        std::mem::take(&mut self.errands)
    }

    fn peer(&self, peer: ValidatorId) -> &Peer {
        &self.peers[usize::from(peer)]
    }

    /// Old samples may date from a slow spell, and liars can crowd the fresh ones, so neither alone
    /// can make it long.
    fn median_round_trip(&self, now: Instant) -> Duration {
        let median = |span| {
            let checks = self.peers.iter().map(|peer| &peer.direct);
            let known = checks.filter(|check| is_within(check.answered, span, now));
            let mut known: Vec<_> = known.filter_map(|check| check.round_trip).collect();
            let middle = known.len() / 2;
            *known.select_nth_unstable(middle).1
        };
        median(Duration::MAX).min(median(2 * CHECK_EVERY))
    }

    /// The shorter of two working detours, or else a way that works for other peers.
    fn choose_detour(&mut self, peer: ValidatorId) -> Option<usize> {
        let detours = &self.peers[usize::from(peer)].detours;
        let working = || (0..detours.len()).filter(|&i| detours[i].check.answered.is_some());
        let drawn = [(); 2].map(|()| working().choose(&mut self.rng));
        let shorter = drawn.into_iter().flatten().min_by_key(|&i| detours[i].relays.len());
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
        self.ping_directly(peer, CHECK_EVERY, now);
        self.try_any_way(peer, now);
    }

    fn try_any_way(&mut self, peer: ValidatorId, now: Instant) {
        if let Some(relays) = self.ways.to(peer).choose(&mut self.rng).map(|w| w.relays.clone()) {
            self.try_detour(peer, &relays, now);
        }
    }

    fn try_detour(&mut self, peer: ValidatorId, relays: &[ValidatorId], now: Instant) {
        let index = self.detour_index(peer, relays);
        let check = &mut self.peers[usize::from(peer)].detours[index].check;
        if check.is_due(now) {
            check.is_wanted = true;
            self.checking.insert(peer);
            self.ping_directly(peer, SECOND, now);
        }
    }

    /// False if it has answered within `span`, or is known not to.
    fn check_if_stale(&mut self, peer: ValidatorId, span: Duration, now: Instant) -> bool {
        let check = &mut self.peers[usize::from(peer)].direct;
        let is_stale = peer != self.me
            && !is_within(check.answered, span, now)
            && !self.silent.contains(&peer);
        if is_stale {
            check.is_wanted |= check.tries == 0;
            self.checking.insert(peer);
        }
        is_stale
    }

    /// It is up, or was. If it is silent, it may have come back, or moved.
    fn greet(&mut self, peer: ValidatorId, now: Instant) {
        if self.silent.contains(&peer) {
            self.look_up(peer, CHECK_EVERY, now);
            self.ping_directly(peer, SECOND / 4, now);
            if let Some(relays) = self.ways.guess(peer, &mut self.rng) {
                self.try_detour(peer, &relays, now);
            }
        } else {
            self.check_if_stale(peer, SECOND / 4, now);
        }
    }

    /// Each kind goes on where its pings ran out, so that every peer gets its turn.
    fn check_all(&mut self, now: Instant) {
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
            let step = check.step(most_tries * hops.min(3), usual_round_trip * hops, now);
            if step == Step::Ping && *pings > 0 {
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

    fn fall_silent(&mut self, peer: ValidatorId, now: Instant) {
        let direct = &mut self.peers[usize::from(peer)].direct;
        (direct.tries, direct.is_wanted) = (0, false);
        self.silent.insert(peer);
        self.search.hurry(now);
        self.try_any_way(peer, now);
        let (validators, mut checked) = (self.peers.len(), 0);
        let first = self.rng.random_range(0..validators);
        for other in (first..validators).chain(0..first).map(|other| other as ValidatorId) {
            let check = &self.peer(other).direct;
            if check.tries == 0 && !check.is_wanted {
                checked += usize::from(self.check_if_stale(other, CHECK_EVERY, now));
            }
            if checked == CHECKED_FOR_EACH_SILENT {
                break;
            }
        }
    }

    /// However many are silent, they cost one ping a tick and one look-up a second, in turns.
    fn call_the_silent(&mut self, now: Instant) {
        let after = |last: ValidatorId| {
            self.silent.range(last + 1..).next().or(self.silent.first()).copied()
        };
        let [Some(to_ping), Some(to_look_up)] = self.turns.map(after) else { return };
        self.turns[0] = to_ping;
        self.ping_directly(to_ping, SECOND, now);
        if !is_within(self.looked_up, SECOND, now) {
            (self.turns[1], self.looked_up) = (to_look_up, Some(now));
            self.look_up(to_look_up, LOOK_UP_EVERY, now);
        }
    }

    /// Pings a silent peer, unless that was done within `span`.
    fn ping_directly(&mut self, peer: ValidatorId, span: Duration, now: Instant) {
        let tried = &mut self.peers[usize::from(peer)].direct.tried;
        if !is_within(*tried, span, now) {
            *tried = Some(now);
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
