//! The carrier's end in the node's loop, which only moves datagrams.

use crate::{Key, peers::Lines, timers::LINES_SHOWN_EVERY};
use lattice_link::{Arrival, Bulk, Link, Socket};
use lattice_protocol::{Committee, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

/// The open blocks of one state of the log. The porter reads it on its own thread.
pub trait Log: Send + Sync {
    /// The data and code that they name.
    fn keys(&self) -> BTreeSet<Key>;

    /// Those who say that they have run one that names this. Some may lie.
    fn holders(&self, key: &Key) -> Vec<ValidatorId>;
}

pub(crate) type Letter = (ValidatorId, Bulk);

pub struct Dock {
    pub(crate) arrivals: mpsc::Sender<Arrival>,
    pub(crate) short: mpsc::Receiver<Letter>,
    pub(crate) long: mpsc::Receiver<Letter>,
    pub(crate) lines: watch::Sender<Lines>,
    pub(crate) log: watch::Sender<Option<Arc<dyn Log>>>,
    pub(crate) lines_shown: Option<Instant>,
}

impl Dock {
    /// Gives the link what it has room for. While it has none, its own timer brings the next call.
    pub fn load(&mut self, link: &mut Link, socket: &mut dyn Socket, context: &mut Context) {
        while let Poll::Ready(Some((to, bulk))) = match self.short.poll_recv(context) {
            Poll::Pending if link.has_room_for_bulk() => self.long.poll_recv(context),
            short => short,
        } {
            link.send_bulk(to, bulk, socket);
        }
    }

    /// Takes what the link has received. What the porter has no room for is lost, and asked for again.
    pub fn unload(&mut self, link: &mut Link) {
        while let Some(arrival) = link.take_bulk() {
            _ = self.arrivals.try_send(arrival);
        }
    }

    /// Call it on every tick.
    pub fn show_lines(&mut self, link: &Link, committee: &Committee, now: Instant) {
        if self.lines_shown.is_none_or(|at| now >= at + LINES_SHOWN_EVERY) {
            self.lines_shown = Some(now);
            self.lines.send_replace(Lines::of(link, committee));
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
