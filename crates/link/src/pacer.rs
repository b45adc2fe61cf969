//! Keeps all that a node sends to its uplink's rate, the most urgent first.
//!
//! A router's queue drops whatever does not fit, and knows no order. So datagrams wait here.

use crate::{
    Limit, Limiter, Link, Socket,
    queue::{Destination, Parcel, Party, Queue},
    sounding::FIRST_RATE,
    timers::{HISTORY_QUEUED_FOR, QUEUED_FOR, RELEASES_APART, SENT_AT_ONCE, SHARES_BEGIN_AFTER},
};
use lattice_protocol::ValidatorId;
use std::{
    io,
    net::SocketAddr,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::Instant;

/// The bounds of one priority's queue: the answer to one request for history, and a node's memory.
const LEAST_QUEUE_BYTES: usize = 96 << 10;
const MOST_QUEUE_BYTES: usize = 32 << 20;

/// By priority, what it is sure to get of all that [`Priority::Own`] leaves. Peers can ask for more than
/// any line carries.
const SURE_SHARES: [f64; 4] = [0.0, 0.0, 1.0 / 8.0, 1.0 / 3.0];

/// Nothing leaves while something of an earlier priority waits, except for the [`SURE_SHARES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// What the node sends of its own accord: proposals, votes and checks. They leave in
    /// order, since a request for a vote that overtook its proposal would draw a second copy.
    Own,
    /// What a peer has asked for and needs soon, and entries for a leader. Peers take turns.
    Asked,
    /// What a peer has asked for and can wait for. Peers take turns.
    History,
    /// Blocks' data. Peers take turns.
    Bulk,
}

pub struct Pacer {
    /// In bytes a second, headers included.
    pub rate: f64,
    sent: Limiter,
    /// By priority.
    queues: [Queue; 4],
    /// The bytes by which each is behind its sure share, plus its [`Self::grace`].
    owed: [f64; 4],
    /// The most that has waited or had only just left, since this was last taken.
    pub largest_burst: usize,
    /// When a release last ended in the middle of a train.
    train_paused: Option<Instant>,
    /// The next came too late to make up for the pause.
    pub has_held_up_a_train: bool,
}

impl Pacer {
    pub fn new(rate: f64) -> Self {
        let (sent, queues, largest_burst, train_paused, has_held_up_a_train) = <_>::default();
        Self {
            rate,
            sent,
            queues,
            owed: [0.0; 4],
            largest_burst,
            train_paused,
            has_held_up_a_train,
        }
    }

    pub fn push(&mut self, parcel: Parcel, priority: Priority, party: Party, now: Instant) {
        let (party, longest) = match priority {
            Priority::Own => (None, QUEUED_FOR),
            Priority::Asked | Priority::Bulk => (party, QUEUED_FOR),
            Priority::History => (party, HISTORY_QUEUED_FOR),
        };
        let most = (self.bytes_in(longest) as usize).clamp(LEAST_QUEUE_BYTES, MOST_QUEUE_BYTES);
        self.queues[priority as usize].push(party, parcel, most);
        let just_left = self.limit().at_once - self.sent.room(self.limit(), now);
        self.largest_burst = self.largest_burst.max(self.waiting() + just_left as usize);
    }

    /// Leaves a gap behind what waits now. Without a backlog it only shortens the next burst.
    pub fn pause(&mut self, time: Duration, now: Instant) {
        let gap = Parcel::new(Destination::Nowhere, vec![0; self.bytes_in(time) as usize]);
        self.push(gap, Priority::Own, None, now);
    }

    pub fn release(&mut self, now: Instant, socket: &mut dyn Socket) {
        let limit = self.limit();
        while let room @ 1.. = self.sent.room(limit, now) as usize
            && let Some(parcel) = self.pop(room)
        {
            self.sent.spend(parcel.cost() as f64, limit, now);
            parcel.send(socket);
            self.has_held_up_a_train |= self.train_paused.is_some_and(|at| now - at > SENT_AT_ONCE);
            self.train_paused = (parcel.haste > 1 && self.waiting() > 0).then_some(now);
        }
    }

    fn pop(&mut self, room: usize) -> Option<Parcel> {
        if let Some(own) = self.queues[Priority::Own as usize].pop(room) {
            return Some(own);
        }
        let waiting = || (0..self.queues.len()).filter(|&it| !self.queues[it].is_empty());
        let served = waiting().find(|&it| self.owed[it] > self.grace(it)).or(waiting().next())?;
        let were_waiting = self.queues.each_ref().map(|queue| !queue.is_empty());
        let parcel = self.queues[served].pop(room)?;
        let cost = parcel.cost() as f64;
        for (priority, owed) in self.owed.iter_mut().enumerate() {
            let due = if were_waiting[priority] { SURE_SHARES[priority] * cost } else { 0.0 };
            *owed = (*owed + due - if priority == served { cost } else { 0.0 }).max(0.0);
        }
        Some(parcel)
    }

    fn grace(&self, priority: usize) -> f64 {
        SURE_SHARES[priority] * self.bytes_in(SHARES_BEGIN_AFTER)
    }

    pub fn next_release(&self, now: Instant) -> Option<Instant> {
        let wait = || self.sent.wait_for(self.bytes_in(RELEASES_APART), self.limit(), now);
        (self.waiting() > 0).then(|| now + wait())
    }

    /// How long it takes until all of [`Priority::Own`] has left.
    pub fn backlog(&self) -> Duration {
        self.delay_of(Priority::Own)
    }

    /// How much of the uplink's time waits at one priority.
    pub fn delay_of(&self, priority: Priority) -> Duration {
        Duration::from_secs_f64(self.queues[priority as usize].cost() as f64 / self.rate)
    }

    /// Counts as a burst that would take so long on an ordinary line.
    pub fn note_demand(&mut self, time: Duration) {
        self.largest_burst = self.largest_burst.max((FIRST_RATE * time.as_secs_f64()) as usize);
    }

    /// Whether fragments have yet to leave that a repair of this message would send again.
    pub fn is_repairing(&self, peer: ValidatorId, message: u32, priority: Priority) -> bool {
        let mut parcels = self.queues[priority as usize].parcels_of(Some(peer));
        parcels.any(|parcel| parcel.repairs == Some(message))
    }

    fn waiting(&self) -> usize {
        self.queues.iter().map(Queue::cost).sum()
    }

    fn limit(&self) -> Limit {
        Limit { per_second: self.rate, at_once: self.bytes_in(SENT_AT_ONCE) }
    }

    fn bytes_in(&self, time: Duration) -> f64 {
        self.rate * time.as_secs_f64()
    }
}

/// See [`Link::paced`].
struct PacedSocket<'a> {
    link: &'a mut Link,
    socket: &'a mut dyn Socket,
    is_history: fn(&[u8]) -> bool,
}

impl PacedSocket<'_> {
    fn post(&mut self, to: Destination, party: Party, datagrams: &[u8]) {
        let parcel = Parcel::new(to, datagrams.to_vec());
        if (self.is_history)(datagrams) {
            self.link.post(parcel, Priority::History, party, self.socket);
        } else {
            parcel.send(self.socket);
        }
    }
}

impl Socket for PacedSocket<'_> {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.post(Destination::Seat(to), Some(to), datagrams);
    }

    fn send_to(&mut self, peer: ValidatorId, address: &str, datagram: &[u8]) {
        self.post(Destination::SeatAt(peer, address.into()), Some(peer), datagram);
    }

    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.post(Destination::Source(to), None, datagram);
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        self.socket.poll_receive(context, deliver)
    }
}

impl Link {
    /// A socket for datagrams that share the uplink, and are not the link's. Those for which
    /// `is_history` holds get [`Priority::History`], and the others leave at once.
    pub fn paced<'a>(
        &'a mut self,
        is_history: fn(&[u8]) -> bool,
        now: Instant,
        socket: &'a mut dyn Socket,
    ) -> impl Socket + 'a {
        self.now = now;
        PacedSocket { link: self, socket, is_history }
    }

    /// Sends what has waited for its turn, and says when to call again. Call it before
    /// [`Self::send`] too, which takes the time from the last call.
    pub fn pace(&mut self, now: Instant, socket: &mut dyn Socket) -> Option<Instant> {
        self.now = now;
        self.pacer.release(now, socket);
        self.next_release()
    }

    pub fn next_release(&self) -> Option<Instant> {
        self.pacer.next_release(self.now)
    }

    /// How long it takes until all of [`Priority::Own`] has left.
    pub fn backlog(&self) -> Duration {
        self.pacer.backlog()
    }

    pub(crate) fn post(
        &mut self,
        parcel: Parcel,
        priority: Priority,
        party: Party,
        socket: &mut dyn Socket,
    ) {
        self.traffic.bytes_sent += parcel.datagrams.len() as u64;
        self.pacer.push(parcel, priority, party, self.now);
        self.pacer.release(self.now, socket);
    }
}
