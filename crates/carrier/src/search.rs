//! Whom to ask for the parts of one key that are lacking.
//!
//! A part is asked of its nearest keeper, then of its other keepers, and then of holders. Its own keepers
//! go to the holders first. If no holder is known or none answers, all validators are asked in turn.

use crate::{
    Key, Message, Miss, Purpose,
    peers::Peers,
    timers::{
        ASKED_AT_ONCE, CYCLES_APART, FETCHING_KEEPER_AWAITED_FOR, HELD_BACK_FOR,
        KEEPER_AWAITED_FOR, LONGEST_EXTRA_PATIENCE, PROBE_RETRY, RESTOCK_STALLED_AFTER,
        STALLED_AFTER,
    },
};
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// A keeper asks so many holders at once until one has served it, since most may be lying backers.
const ASKED_BY_A_KEEPER: usize = 8;
const MOST_ASKED_AT_ONCE: usize = 8;
/// With 35 holders among 1,023, two rounds in three find one.
const SOUGHT_AT_ONCE: usize = 32;
/// A client's block has been run by about so many, so its search begins with fewer questions.
const USUAL_HOLDERS: usize = 35;
/// The messages that a node sends for all data that does not come, and as many for its clients and for owed files.
const PROBES: Limit = Limit::per_second(300);
/// A part that is arriving may take the line's time for so many. Bursts that overflow a short queue are
/// repaired a few datagrams at a time.
const SLOWEST_PART: usize = 24;
/// Headers and spare fragments.
const WIRE_PER_BYTE: f64 = 1.14;

/// Why a peer is taken for a holder. The better reason sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    HasServed,
    /// A keeper has named it beside a sound part. Lying backers are only named by the log.
    NamedByAServer,
    SaysSo,
    Hearsay,
}

/// A limit that opens at one moment for all searches that wait, so that they pass in their shards' turns.
#[derive(Default)]
struct Gate {
    spent: Limiter,
    shut_until: Option<Instant>,
}

impl Gate {
    /// `None` if it is open.
    fn opens_at(&mut self, limit: Limit, now: Instant) -> Option<Instant> {
        self.shut_until.take_if(|until| now >= *until);
        if self.shut_until.is_none() && self.spent.room(limit, now) <= 0.0 {
            self.shut_until = Some(now + self.spent.wait_for(0.0, limit, now) + HELD_BACK_FOR);
        }
        self.shut_until
    }
}

/// What all searches share.
pub struct Asking {
    pub peers: Peers,
    /// Requests are paced, so that their answers do not fill the queue before this node's downlink.
    answers: Gate,
    /// Of lanes and keepers, of clients, and of owed files.
    probes: [Gate; 3],
    pub said: Vec<(ValidatorId, Message)>,
}

impl Asking {
    pub fn new(peers: Peers) -> Self {
        let (answers, probes, said) = <_>::default();
        Self { peers, answers, probes, said }
    }

    fn downlink(&self) -> Limit {
        let per_second = self.peers.lines.rate / WIRE_PER_BYTE;
        Limit { per_second, at_once: per_second * ASKED_AT_ONCE.as_secs_f64() }
    }

    fn expect(&mut self, bytes: f64, now: Instant) {
        self.answers.spent.spend(bytes, self.downlink(), now);
    }

    fn has_room_at(&mut self, now: Instant) -> Option<Instant> {
        self.answers.opens_at(self.downlink(), now)
    }

    fn begin(&mut self, peer: ValidatorId, bytes: usize, waits: bool, now: Instant) -> Request {
        self.expect(bytes as f64, now);
        Request {
            peer,
            bytes,
            sent: now,
            patience: self.peers.begin_request(peer, bytes, now),
            waits,
        }
    }
}

struct Request {
    peer: ValidatorId,
    bytes: usize,
    sent: Instant,
    patience: Duration,
    waits: bool,
}

impl Request {
    /// A second copy of a part that is arriving would only slow the first.
    fn deadline(&self, peers: &Peers, now: Instant) -> Instant {
        let served = peers.last_served(self.peer).unwrap_or(self.sent);
        let slowest = peers.lines.time_of_parts(SLOWEST_PART);
        let arriving =
            if peers.is_sending(self.peer) { now.min(self.sent + slowest) } else { self.sent };
        served.clamp(self.sent, self.sent + LONGEST_EXTRA_PATIENCE).max(arriving) + self.patience
    }

    fn end(&self, peers: &mut Peers) {
        peers.end_request(self.peer, self.bytes);
    }
}

struct Gap {
    keepers: Vec<ValidatorId>,
    tries: u32,
    /// In this cycle through all who may have it.
    asked: Vec<ValidatorId>,
    awaited: Vec<Request>,
    /// The first that went unanswered for too long.
    overdue: Option<Request>,
    /// Those who are awaited no more, and may yet send it.
    left: Vec<ValidatorId>,
    rests_until: Instant,
}

pub struct Search {
    key: Key,
    /// `None` if it is only for parts that this node is a keeper of.
    pub purpose: Option<Purpose>,
    pub began: Instant,
    /// When a peer last asked for one of those.
    pub requested: Instant,
    /// When it next has something to do.
    pub due: Instant,
    /// It has more to ask once the line has room.
    pub is_held_back: bool,
    /// The last state of the log whose holders it knows.
    pub log_seen: Option<u64>,
    gaps: BTreeMap<u32, Gap>,
    holders: BTreeMap<ValidatorId, Evidence>,
    /// Those who have said that they lack the whole.
    deniers: BTreeSet<ValidatorId>,
    /// Each peer may name one, or a liar would name all.
    informers: Vec<ValidatorId>,
    /// Keepers that have been told to send a part once it comes.
    waited_for: Vec<ValidatorId>,
    /// Of the first request since a part last came.
    vain_since: Option<Instant>,
    stepped: Instant,
    /// All who may have some part have been asked for it.
    is_at_a_loss: bool,
    probes: u32,
    /// How many validators they have sought among.
    sought: usize,
    /// Their messages since a part last came.
    vain_messages: usize,
    next_probe: Instant,
    /// It makes validators ask holders in different orders.
    salt: u64,
}

impl Search {
    pub fn new(key: Key, me: ValidatorId, now: Instant) -> Self {
        let (purpose, gaps, holders, deniers, informers, waited_for, vain_since) = <_>::default();
        Self {
            key,
            purpose,
            began: now,
            requested: now,
            due: now,
            is_held_back: false,
            log_seen: None,
            gaps,
            holders,
            deniers,
            informers,
            waited_for,
            vain_since,
            stepped: now,
            is_at_a_loss: false,
            probes: 0,
            sought: 0,
            vain_messages: 0,
            next_probe: now,
            salt: key.lot(u32::MAX, me.into()),
        }
    }

    pub fn lacks(&self, index: u32) -> bool {
        self.gaps.contains_key(&index)
    }

    pub fn lacks_nothing(&self) -> bool {
        self.gaps.is_empty()
    }

    pub fn is_stalled(&self, peers: &Peers, now: Instant) -> bool {
        let limit = STALLED_AFTER + peers.lines.time_of_parts(4).max(peers.longest_usual_delay());
        self.vain_since.is_some_and(|since| now >= since + limit)
    }

    pub fn add_gap(&mut self, index: u32, keepers: Vec<ValidatorId>, now: Instant) {
        let (tries, asked, awaited, left) = <_>::default();
        let new = Gap {
            keepers: Vec::new(),
            tries,
            asked,
            awaited,
            overdue: None,
            left,
            rests_until: now,
        };
        self.gaps.entry(index).or_insert(new).keepers = keepers;
        self.due = now;
    }

    pub fn note_holder(&mut self, peer: ValidatorId, evidence: Evidence, now: Instant) {
        if self.holders.get(&peer).is_none_or(|known| evidence < *known) {
            self.holders.insert(peer, evidence);
            self.gaps.values_mut().filter(|gap| gap.asked.is_empty()).for_each(|gap| {
                gap.rests_until = now;
            });
            self.due = now;
        }
    }

    pub fn note_denial(&mut self, peer: ValidatorId, now: Instant) {
        self.holders.remove(&peer);
        self.deniers.insert(peer);
        self.due = now;
    }

    /// Whether it is over, and why. Only a search for an owed file ever is: other callers set their own time.
    pub fn miss(&self, peers: &Peers, now: Instant) -> Option<Miss> {
        let vain_since = self.vain_since.filter(|_| self.purpose == Some(Purpose::Restock))?;
        let seats = &peers.lines.seats;
        if self.sought < seats.count() {
            return None;
        }
        let may_hold = |peer: &ValidatorId| {
            *peer != peers.me && (self.holders.contains_key(peer) || !self.deniers.contains(peer))
        };
        let mut unheard = Vec::from_iter(seats.ids().filter(may_hold));
        let lacking = seats.count() - unheard.len();
        unheard.extend(peers.lines.leavers.iter().copied().filter(may_hold));
        let is_awaited = now < vain_since + RESTOCK_STALLED_AFTER + peers.longest_usual_delay()
            && unheard.iter().any(|&peer| peers.is_usable(peer, now));
        let is_there = self.holders.values().any(|it| *it == Evidence::HasServed);
        match unheard.is_empty() {
            true => Some(Miss::LackedByAll),
            false if is_awaited => None,
            false if lacking >= seats.quorum() && !is_there => Some(Miss::LackedByAQuorum),
            false => Some(Miss::Stalled),
        }
    }

    pub fn note_hint(
        &mut self,
        from: ValidatorId,
        holder: Option<ValidatorId>,
        evidence: Evidence,
        now: Instant,
    ) {
        if let Some(holder) = holder.filter(|_| !self.informers.contains(&from)) {
            self.informers.push(from);
            self.note_holder(holder, evidence, now);
        }
    }

    pub fn on_part(&mut self, index: u32, from: ValidatorId, asking: &mut Asking, now: Instant) {
        let Some(gap) = self.gaps.remove(&index) else { return };
        if let Some(request) = gap.overdue.iter().chain(&gap.awaited).find(|it| it.peer == from) {
            asking.peers.note_answer(from, now - request.sent);
        }
        let others = gap.left.iter().copied().chain(gap.awaited.iter().map(|it| it.peer));
        let others = others.filter(|&peer| peer != from);
        asking.said.extend(others.map(|peer| (peer, Message::Got(self.key, index))));
        for request @ Request { peer, .. } in gap.awaited {
            request.end(&mut asking.peers);
            self.waited_for.extend((peer != from).then_some(peer));
        }
        let refund = std::mem::take(&mut self.vain_messages) as f64;
        asking.probes[self.gate()].spent.spend(-refund, PROBES, now);
        (self.vain_since, self.due) = (None, now);
    }

    pub fn on_lack(&mut self, index: u32, from: ValidatorId, asking: &mut Asking, now: Instant) {
        let Some(gap) = self.gaps.get_mut(&index) else { return };
        for request in gap.awaited.extract_if(.., |request| request.peer == from) {
            request.end(&mut asking.peers);
            asking.expect(-(request.bytes as f64), now);
            if request.waits {
                let is_fetching = self
                    .holders
                    .values()
                    .any(|it| matches!(it, Evidence::HasServed | Evidence::SaysSo));
                gap.left.push(from);
                gap.rests_until = now
                    + if is_fetching { FETCHING_KEEPER_AWAITED_FOR } else { KEEPER_AWAITED_FOR };
                self.waited_for.push(from);
            }
            self.due = now;
        }
    }

    /// Tells those who may still send something not to.
    pub fn end(mut self, asking: &mut Asking) {
        for request in self.gaps.into_values().flat_map(|gap| gap.awaited) {
            request.end(&mut asking.peers);
            self.waited_for.push(request.peer);
        }
        self.waited_for.sort();
        self.waited_for.dedup();
        asking.said.extend(self.waited_for.iter().map(|&peer| (peer, Message::Enough(self.key))));
    }

    /// Asks for what is due, and says whether there was any.
    pub fn step(&mut self, asking: &mut Asking, now: Instant) -> bool {
        let said_before = asking.said.len();
        self.give_up_on_late_peers(&mut asking.peers, now);
        // Its own line explains that wait.
        let mut awaited = self.gaps.values().flat_map(|gap| &gap.awaited);
        let is_queued = self.is_held_back || awaited.any(|it| asking.peers.is_sending(it.peer));
        if let Some(since) = &mut self.vain_since
            && is_queued
        {
            *since += now - self.stepped.max(*since);
        }
        (self.stepped, self.is_held_back) = (now, false);
        let is_stalled = self.is_stalled(&asking.peers, now);
        let gaps_due = if is_stalled { None } else { self.ask_for_gaps(asking, now) };
        let is_probing = is_stalled || self.is_at_a_loss;
        if is_probing && now >= self.next_probe {
            match asking.probes[self.gate()].opens_at(PROBES, now) {
                Some(later) => self.next_probe = later,
                None => self.probe(is_stalled, asking, now),
            }
        }
        let awaited = self.gaps.values().flat_map(|gap| &gap.awaited);
        let deadlines = awaited.map(|request| request.deadline(&asking.peers, now));
        let probe_due = is_probing.then_some(self.next_probe);
        self.due =
            deadlines.chain(gaps_due).chain(probe_due).fold(now + CYCLES_APART, Instant::min);
        asking.said.len() > said_before
    }

    /// The more urgent have lower ones.
    pub fn gate(&self) -> usize {
        match self.purpose {
            None | Some(Purpose::Run) => 0,
            Some(Purpose::Client) => 1,
            Some(Purpose::Restock) => 2,
        }
    }

    fn give_up_on_late_peers(&mut self, peers: &mut Peers, now: Instant) {
        for gap in self.gaps.values_mut() {
            let is_over =
                |it: &mut Request| now >= it.deadline(peers, now) || peers.is_banned(it.peer, now);
            for request @ Request { peer, .. } in
                Vec::from_iter(gap.awaited.extract_if(.., is_over))
            {
                request.end(peers);
                gap.overdue.get_or_insert(request);
                gap.left.extend((!gap.left.contains(&peer)).then_some(peer));
                peers.strike(peer, now);
                self.waited_for.extend((!self.waited_for.contains(&peer)).then_some(peer));
            }
        }
    }

    /// Returns when it has more to ask, if no answer comes.
    fn ask_for_gaps(&mut self, asking: &mut Asking, now: Instant) -> Option<Instant> {
        let (mut asks, mut due) = (BTreeMap::<_, Vec<_>>::new(), None::<Instant>);
        let mut note_due = |at| due = Some(due.map_or(at, |due| due.min(at)));
        let idle = self.gaps.iter().filter(|(_, gap)| gap.awaited.is_empty());
        for (index, rests_until) in Vec::from_iter(idle.map(|(&index, it)| (index, it.rests_until)))
        {
            if now >= rests_until && asking.peers.is_line_full() {
                self.is_held_back = true;
                break;
            }
            if let Some(later) =
                (now < rests_until).then_some(rests_until).or_else(|| asking.has_room_at(now))
            {
                note_due(later);
                continue;
            }
            let (sources, width) =
                (self.sources(index, &asking.peers, now), self.width(index, &asking.peers));
            let gap = self.gaps.get_mut(&index).expect("it was just listed");
            if sources.is_empty() {
                gap.asked.clear();
                gap.overdue = None;
                (gap.rests_until, self.is_at_a_loss) = (now + CYCLES_APART, true);
                self.vain_since.get_or_insert(now);
                note_due(gap.rests_until);
                continue;
            }
            let free = sources.into_iter().filter(|&peer| asking.peers.has_room(peer));
            for peer in Vec::from_iter(free.take(width)) {
                // Only the first, or all its keepers would send a part that comes late.
                let waits = gap.tries == 0 && gap.awaited.is_empty() && gap.keepers.contains(&peer);
                gap.awaited.push(asking.begin(peer, self.key.length_of(index), waits, now));
                gap.asked.push(peer);
                asks.entry((peer, waits)).or_default().push(index);
                if asking.peers.is_line_full() {
                    break;
                }
            }
            if gap.awaited.is_empty() {
                note_due(now + HELD_BACK_FOR);
            } else {
                gap.tries += 1;
                self.vain_since.get_or_insert(now);
            }
        }
        let ask = |((peer, waits), parts)| (peer, Message::Ask { key: self.key, parts, waits });
        asking.said.extend(asks.into_iter().map(ask));
        due
    }

    /// Those not yet asked in this cycle, the best first.
    fn sources(&self, index: u32, peers: &Peers, now: Instant) -> Vec<ValidatorId> {
        let gap = &self.gaps[&index];
        let mut keepers = gap.keepers.clone();
        keepers.sort_by_key(|&peer| peers.round_trip(peer));
        let holders = self.ranked_holders(index.into());
        let (first, then) =
            if keepers.contains(&peers.me) { (holders, keepers) } else { (keepers, holders) };
        let mut sources = first.clone();
        sources.extend(then.into_iter().filter(|peer| !first.contains(peer)));
        sources.retain(|&peer| peers.is_usable(peer, now) && !gap.asked.contains(&peer));
        sources.sort_by_key(|&peer| peers.is_struck(peer, now));
        sources
    }

    fn ranked_holders(&self, turn: u64) -> Vec<ValidatorId> {
        let mut holders = Vec::from_iter(self.holders.keys().copied());
        let first = self.salt.wrapping_add(turn).checked_rem(holders.len() as u64);
        holders.rotate_left(first.unwrap_or(0) as usize);
        holders.sort_by_key(|peer| self.holders[peer]);
        holders
    }

    /// Many gaps try many holders anyway, and one that serves is then asked for the rest.
    fn width(&self, index: u32, peers: &Peers) -> usize {
        let gap = &self.gaps[&index];
        let best = self.holders.values().min();
        let is_unsure = gap.keepers.contains(&peers.me) && best == Some(&Evidence::SaysSo);
        let for_all_gaps = 1 << gap.tries.saturating_sub(gap.keepers.len() as u32).min(8);
        let least = if is_unsure { ASKED_BY_A_KEEPER } else { 1 };
        (for_all_gaps / self.gaps.len()).clamp(least, MOST_ASKED_AT_ONCE)
    }

    /// Asks the next few validators and leavers whether they have the whole. If nothing comes any more, it also asks
    /// for one part, which shows as well as all whether the data can be had.
    fn probe(&mut self, is_stalled: bool, asking: &mut Asking, now: Instant) {
        let (peers, round, mut said) = (&asking.peers, self.probes as usize, Vec::new());
        // Also those that the link has lost, or it would stop looking for them.
        let is_usable = |peer: &ValidatorId| *peer != peers.me && !peers.is_banned(*peer, now);
        if let Some((&index, gap)) = self.gaps.iter().cycle().nth(round % self.gaps.len().max(1))
            && is_stalled
        {
            let holders = self.ranked_holders(0).into_iter().filter(is_usable);
            let holders = Vec::from_iter(holders.filter(|peer| !gap.keepers.contains(peer)));
            let turns = holders.len().div_ceil(MOST_ASKED_AT_ONCE).max(1);
            let holders = holders.chunks(MOST_ASKED_AT_ONCE).nth(round % turns).unwrap_or_default();
            let ask = Message::Ask { key: self.key, parts: vec![index], waits: false };
            let asked = gap.keepers.iter().chain(holders).copied().filter(is_usable);
            said.extend(asked.map(|peer| (peer, ask.clone())));
        }
        if self.purpose.is_some() {
            let (seats, first) = (&peers.lines.seats, self.salt as u32 as usize + self.sought);
            let width = match round == 0 && self.purpose != Some(Purpose::Run) {
                true => (2 + 2 * seats.count() / USUAL_HOLDERS).min(SOUGHT_AT_ONCE),
                false => SOUGHT_AT_ONCE,
            };
            self.sought += width;
            let ranks = (first..).take(width.min(seats.count()));
            let leavers = &peers.lines.leavers;
            let leavers = (first..)
                .take(SOUGHT_AT_ONCE.min(leavers.len()))
                .map(|nth| leavers[nth % leavers.len()]);
            let sought = ranks
                .map(|rank| seats.at_rank(rank % seats.count()))
                .chain(leavers)
                .filter(is_usable);
            let unknown = sought.filter(|peer| !self.holders.contains_key(peer));
            let question = match self.purpose {
                Some(Purpose::Restock) => Message::Inquire(self.key),
                _ => Message::Seek(self.key),
            };
            said.extend(unknown.map(|peer| (peer, question.clone())));
        }
        asking.probes[self.gate()].spent.spend(said.len() as f64, PROBES, now);
        self.vain_messages += said.len();
        asking.said.extend(said);
        self.next_probe = now + PROBE_RETRY.after(self.probes);
        (self.probes, self.is_at_a_loss) = (self.probes + 1, false);
    }
}
