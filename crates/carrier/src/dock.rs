//! The carrier's end in the node's loop, which only moves datagrams.

use crate::{
    Key,
    peers::Lines,
    timers::{GUESTS_ROUND, HELD_BACK_FOR, LINES_SHOWN_EVERY},
};
use lattice_link::{Arrival, Bulk, Limit, Limiter, Link, PAYLOAD_BYTES, Slip, Slips, Socket};
use lattice_protocol::{Committee, ValidatorId};
use std::{
    collections::{BTreeSet, VecDeque},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, Sleep, sleep_until},
};

/// Numbers from here on are for *guests*, whom the node reaches outside the link. So a leaver serves
/// what it keeps.
pub const FIRST_GUEST: ValidatorId = 1 << 15;

/// The open blocks of one state of the log. The porter reads it on its own thread.
pub trait Log: Send + Sync {
    /// The data and code that they name.
    fn keys(&self) -> BTreeSet<Key>;

    /// Those who say that they have run one that names this. Some may lie.
    fn holders(&self, key: &Key) -> Vec<ValidatorId>;

    /// Whether the shard's blocks may have to wait at the door for the lines.
    fn is_short_of_lines(&self, shard: u16) -> bool;
}

pub(crate) type Letter = (ValidatorId, Bulk);

/// So many slips leave together. A whole part would overflow the queue of a thin line.
const SLIPS_AT_ONCE: f64 = 8.0;
/// Faster than the depot hands parts out, since spares come with them.
const SLIPS_HASTE: f64 = 1.2;

/// The slips of parts for guests.
pub(crate) struct Outgoing {
    slips: VecDeque<(ValidatorId, Slip)>,
    rate: watch::Receiver<f64>,
    sent: Limiter,
    next: Option<Pin<Box<Sleep>>>,
}

impl Outgoing {
    pub fn new(rate: watch::Receiver<f64>) -> Self {
        Self { slips: VecDeque::new(), rate, sent: Limiter::default(), next: None }
    }

    /// Has the task woken for those that must wait.
    fn release(&mut self, due: &mut Vec<(ValidatorId, Slip)>, context: &mut Context) {
        while !self.slips.is_empty() {
            let per_second = SLIPS_HASTE * *self.rate.borrow() / PAYLOAD_BYTES as f64;
            let at_once = SLIPS_AT_ONCE.max(per_second * HELD_BACK_FOR.as_secs_f64());
            let (limit, now) = (Limit { per_second, at_once }, Instant::now());
            if self.sent.admit(1, limit, now) {
                due.extend(self.slips.pop_front());
                continue;
            }
            let next = sleep_until(now + self.sent.wait_for(at_once / 2.0, limit, now));
            if self.next.insert(Box::pin(next)).as_mut().poll(context).is_pending() {
                return;
            }
        }
    }
}

pub struct Dock {
    pub(crate) arrivals: mpsc::Sender<Arrival>,
    pub(crate) short: mpsc::Receiver<Letter>,
    pub(crate) long: mpsc::Receiver<Letter>,
    pub(crate) lines: watch::Sender<Lines>,
    pub(crate) log: watch::Sender<Option<Arc<dyn Log>>>,
    pub(crate) lines_shown: Option<Instant>,
    pub(crate) slips: Slips,
    pub(crate) outgoing: Outgoing,
    pub(crate) began: Instant,
}

impl Dock {
    /// Gives the link what it has room for. While it has none, its own timer brings the next call.
    /// Returns what is for guests.
    pub fn load(
        &mut self,
        link: &mut Link,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) -> Vec<(ValidatorId, Slip)> {
        let mut for_guests = Vec::new();
        while let Poll::Ready(Some((to, bulk))) = match self.short.poll_recv(context) {
            Poll::Pending if link.has_room_for_bulk() => self.long.poll_recv(context),
            short => short,
        } {
            if to < FIRST_GUEST {
                link.send_bulk(to, bulk, socket);
            } else {
                let round = self.began.elapsed().as_secs() / GUESTS_ROUND.as_secs();
                let slips = bulk.slips(round).into_iter().map(|slip| (to, slip));
                match bulk.is_short() {
                    true => for_guests.extend(slips),
                    false => self.outgoing.slips.extend(slips),
                }
            }
        }
        self.outgoing.release(&mut for_guests, context);
        for_guests
    }

    pub fn take_slip(&mut self, guest: ValidatorId, slip: Slip, now: Instant) {
        if let Some(arrival) = self.slips.add(guest, slip, now) {
            _ = self.arrivals.try_send(arrival);
        }
    }

    /// Takes what the link has received. What the porter has no room for is lost, and asked for again.
    pub fn unload(&mut self, link: &mut Link) {
        while let Some(arrival) = link.take_bulk() {
            _ = self.arrivals.try_send(arrival);
        }
    }

    /// Call it on every tick. The `leavers` are the guests that may be asked.
    pub fn show_lines(
        &mut self,
        link: &Link,
        committee: &Committee,
        leavers: impl FnOnce() -> Vec<ValidatorId>,
        now: Instant,
    ) {
        if self.lines_shown.is_none_or(|at| now >= at + LINES_SHOWN_EVERY) {
            self.lines_shown = Some(now);
            self.lines.send_replace(Lines::of(link, committee, leavers()));
        }
    }

    /// `None` if no open block names any bytes.
    pub fn show_log(&mut self, log: Option<Arc<dyn Log>>) {
        if log.is_some() || self.log.borrow().is_some() {
            self.log.send_replace(log);
        }
    }

    pub fn has_lost_its_porter(&self) -> bool {
        self.arrivals.is_closed()
    }
}
