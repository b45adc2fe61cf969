//! Datagrams on their way. A real line goes on while the node's loop is busy, so another thread carries them.

use lattice_link::Socket;
use lattice_protocol::ValidatorId;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// Beyond this, a lagging link loses what it is given, as a router's queue would.
const MOST_DELAYED_BYTES: usize = 16 << 20;

#[derive(Default)]
struct Delayed {
    bursts: BTreeMap<Instant, Vec<(ValidatorId, Vec<u8>)>>,
    bytes: usize,
    /// How many have been sent since this was last taken, and how late they were in all.
    sent: (u64, Duration),
}

pub(super) struct Transit<S> {
    socket: Mutex<S>,
    delayed: Mutex<Delayed>,
    /// A burst is due before all that it waits for.
    hurry: Notify,
}

impl<S: Socket> Transit<S> {
    pub fn new(socket: S) -> Arc<Self> {
        Arc::new(Self { socket: socket.into(), delayed: <_>::default(), hurry: Notify::new() })
    }

    pub fn socket(&self) -> MutexGuard<'_, S> {
        self.socket.lock().expect("no holder panics")
    }

    fn delayed(&self) -> MutexGuard<'_, Delayed> {
        self.delayed.lock().expect("no holder panics")
    }

    pub fn delay(&self, until: Instant, to: ValidatorId, burst: Vec<u8>) {
        let mut delayed = self.delayed();
        if delayed.bytes < MOST_DELAYED_BYTES {
            if delayed.bursts.first_key_value().is_none_or(|(&first, _)| until < first) {
                self.hurry.notify_one();
            }
            delayed.bytes += burst.len();
            delayed.bursts.entry(until).or_default().push((to, burst));
        }
    }

    pub fn take_sent(&self) -> (u64, Duration) {
        std::mem::take(&mut self.delayed().sent)
    }

    pub async fn carry(self: Arc<Self>) {
        loop {
            match self.send_what_is_due() {
                Some(next) => _ = timeout_at(next, self.hurry.notified()).await,
                None => self.hurry.notified().await,
            }
        }
    }

    /// Returns when the next is due.
    fn send_what_is_due(&self) -> Option<Instant> {
        loop {
            let mut delayed = self.delayed();
            let next = delayed.bursts.first_entry()?;
            let Some(overdue) = Instant::now().checked_duration_since(*next.key()) else {
                return Some(*next.key());
            };
            let bursts = next.remove();
            delayed.bytes -= bursts.iter().map(|(_, burst)| burst.len()).sum::<usize>();
            delayed.sent.0 += bursts.len() as u64;
            delayed.sent.1 += overdue * bursts.len() as u32;
            drop(delayed);
            bursts.iter().for_each(|(to, burst)| self.socket().send(*to, burst));
        }
    }
}
