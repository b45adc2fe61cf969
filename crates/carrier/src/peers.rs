//! What is known of each peer, and what it may cost.

use crate::{
    Key, PART_BYTES,
    timers::{AWAITED_AT_ONCE, GUESTS_ROUND_TRIP, LONGEST_PATIENCE, PATIENCE, STRUCK_FOR},
};
use lattice_link::{Limit, Limiter, Link, timers::SHUNNED_FOR};
use lattice_protocol::{Committee, Seats, ValidatorId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

/// So many parts are asked of one peer at a time.
pub const WINDOW: usize = 16;
/// Of all peers together, however thin the line. With fewer, one that is dead would leave it idle.
const LEAST_AWAITED_BYTES: usize = 3 * PART_BYTES;
const DELAYS_REMEMBERED: usize = 31;
const QUESTIONS: Limit = Limit::per_second(500);
/// In bytes, of closed blocks that it makes this node read from its disk.
const READS: Limit = Limit::per_second(4 << 20);
/// In bytes. The peer's link admits a third more, and its socket's buffer holds twice the burst.
const SENT: Limit = Limit { per_second: 13e6, at_once: (WINDOW * PART_BYTES) as f64 };

/// What the link has measured.
#[derive(Clone)]
pub struct Lines {
    era: u64,
    pub seats: Seats,
    /// Of the uplink, in bytes a second. The downlink is taken to be no slower.
    pub rate: f64,
    /// By seat. `None` for those that answer neither directly nor through others.
    pub round_trips: Vec<Option<Duration>>,
    /// Sorted. They may hold what no seated validator does.
    pub leavers: Vec<ValidatorId>,
    /// Sorted. Some of a part from each has come, and the link is asking for the rest.
    pub senders: Vec<ValidatorId>,
}

impl Lines {
    pub fn of(link: &Link, committee: &Committee, leavers: Vec<ValidatorId>) -> Self {
        let seats = committee.seats();
        let round_trip =
            |peer| (seats.contains(peer) && !link.is_lost(peer)).then(|| link.round_trip(peer));
        let round_trips = (0..seats.id_space() as ValidatorId).map(round_trip).collect();
        Self {
            era: committee.era(),
            seats: seats.clone(),
            rate: link.uplink_rate(),
            round_trips,
            leavers,
            senders: link.bulk_senders(),
        }
    }

    pub fn time_of_parts(&self, parts: usize) -> Duration {
        Duration::from_secs_f64((parts * PART_BYTES) as f64 / self.rate)
    }

    /// For a node to send all parts, and their keepers to pass them on, if their lines are like this one.
    pub fn time_to_spread(&self, key: &Key) -> Duration {
        Duration::from_secs_f64(2.0 * key.length() as f64 / self.rate).min(LONGEST_PATIENCE)
    }
}

#[derive(Default)]
struct Peer {
    /// Parts that it has been asked for, and has not answered.
    awaited: usize,
    served: Option<Instant>,
    struck: Option<Instant>,
    banned: Option<Instant>,
    questions: Limiter,
    reads: Limiter,
    sent: Limiter,
}

pub struct Peers {
    pub me: ValidatorId,
    pub lines: Lines,
    peers: BTreeMap<ValidatorId, Peer>,
    awaited_bytes: usize,
    /// Of the latest answers, beyond their round trips.
    delays: VecDeque<Duration>,
    /// Their median, which a lying third cannot set.
    usual_delay: Duration,
}

impl Peers {
    pub fn new(me: ValidatorId, lines: Lines) -> Self {
        Self {
            me,
            lines,
            peers: BTreeMap::new(),
            awaited_bytes: 0,
            delays: VecDeque::new(),
            usual_delay: Duration::ZERO,
        }
    }

    /// A new era may have given a banned peer's seat to another operator.
    pub fn set_lines(&mut self, lines: Lines) {
        if lines.era != self.lines.era {
            self.peers.values_mut().for_each(|peer| peer.banned = None);
        }
        self.lines = lines;
    }

    fn of(&mut self, peer: ValidatorId) -> &mut Peer {
        self.peers.entry(peer).or_default()
    }

    pub fn round_trip(&self, peer: ValidatorId) -> Option<Duration> {
        let of_leaver = || self.lines.leavers.binary_search(&peer).ok().map(|_| GUESTS_ROUND_TRIP);
        self.lines.round_trips.get(usize::from(peer)).map_or_else(of_leaver, |known| *known)
    }

    pub fn is_usable(&self, peer: ValidatorId, now: Instant) -> bool {
        peer != self.me && self.round_trip(peer).is_some() && !self.is_banned(peer, now)
    }

    pub fn is_banned(&self, peer: ValidatorId, now: Instant) -> bool {
        self.peers.get(&peer).and_then(|it| it.banned).is_some_and(|at| now < at + SHUNNED_FOR)
    }

    pub fn ban(&mut self, peer: ValidatorId, now: Instant) {
        self.of(peer).banned = Some(now);
    }

    pub fn is_struck(&self, peer: ValidatorId, now: Instant) -> bool {
        self.peers.get(&peer).and_then(|it| it.struck).is_some_and(|at| now < at + STRUCK_FOR)
    }

    pub fn strike(&mut self, peer: ValidatorId, now: Instant) {
        self.of(peer).struck = Some(now);
    }

    pub fn has_room(&self, peer: ValidatorId) -> bool {
        self.peers.get(&peer).is_none_or(|it| it.awaited < WINDOW)
    }

    /// Only answers then make room for further requests, so those keep to the pace of whatever is slowest.
    pub fn is_line_full(&self) -> bool {
        let most = (self.lines.rate * AWAITED_AT_ONCE.as_secs_f64()) as usize;
        self.awaited_bytes >= most.max(LEAST_AWAITED_BYTES)
    }

    pub fn is_sending(&self, peer: ValidatorId) -> bool {
        self.lines.senders.binary_search(&peer).is_ok()
    }

    /// Returns how long the answer may take.
    pub fn begin_request(&mut self, peer: ValidatorId, bytes: usize, now: Instant) -> Duration {
        self.of(peer).awaited += 1;
        self.awaited_bytes += bytes;
        // On a thin line it shares the downlink with all that is awaited.
        let beside = self.awaited_bytes.min(LEAST_AWAITED_BYTES).div_ceil(PART_BYTES);
        let queue = self.lines.time_of_parts(1 + self.peers[&peer].awaited.max(beside));
        // Others' slow answers do not excuse one that has given none since it was last asked.
        let usual =
            if self.is_struck(peer, now) { Duration::ZERO } else { self.longest_usual_delay() };
        self.round_trip(peer).unwrap_or_default() * 5 / 4 + (PATIENCE + queue).max(usual)
    }

    pub fn note_answer(&mut self, peer: ValidatorId, took: Duration) {
        self.delays.truncate(DELAYS_REMEMBERED - 1);
        self.delays.push_front(took.saturating_sub(self.round_trip(peer).unwrap_or_default()));
        let mut delays = Vec::from(self.delays.clone());
        delays.sort();
        self.usual_delay = delays[(delays.len() - 1) / 2];
    }

    /// Where all answers are slow, a line or a machine is full, and asking again would only fill it further.
    pub fn longest_usual_delay(&self) -> Duration {
        (3 * self.usual_delay).min(LONGEST_PATIENCE)
    }

    pub fn end_request(&mut self, peer: ValidatorId, bytes: usize) {
        self.of(peer).awaited -= 1;
        self.awaited_bytes -= bytes;
    }

    pub fn note_served(&mut self, peer: ValidatorId, now: Instant) {
        let peer = self.of(peer);
        (peer.served, peer.struck) = (Some(now), None);
    }

    pub fn last_served(&self, peer: ValidatorId) -> Option<Instant> {
        self.peers.get(&peer)?.served
    }

    pub fn admits_question(&mut self, peer: ValidatorId, now: Instant) -> bool {
        self.of(peer).questions.admit(1, QUESTIONS, now)
    }

    pub fn admits_read(&mut self, peer: ValidatorId, bytes: usize, now: Instant) -> bool {
        self.of(peer).reads.admit(bytes.max(PART_BYTES) as u32, READS, now)
    }

    pub fn admits_sending(&mut self, peer: ValidatorId, bytes: usize, now: Instant) -> bool {
        self.of(peer).sent.admit(bytes as u32, SENT, now)
    }
}
