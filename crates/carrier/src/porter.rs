//! Does what the [`Depot`] decides. All hashing, coding and decoding happens here, off the node's loop.

use crate::{
    Calls, Dock, Folder, Key, Later, Log, Message, Purpose, Tamper,
    depot::{Depot, Errand},
    dock::{Letter, Outgoing},
    handle::{Call, Reply},
    peers::Lines,
    timers::{FAILED_WRITES_LOGGED_EVERY, HELD_BACK_FOR, WRITES_APART},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use lattice_link::{Arrival, Bulk, Link};
use lattice_protocol::{Committee, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

const WAITING_ARRIVALS: usize = 1024;
const WAITING_SHORT_MESSAGES: usize = 4096;
/// The rest wait in the depot, where they take turns and can be withdrawn.
const WAITING_PARTS: usize = 8;

/// Of each kind of input.
const TAKEN_A_TURN: usize = 32;

enum Done {
    Read(Key, Option<Bytes>),
    Written(Key, Bytes),
    /// A write has failed, and it is time for the next.
    Failed(Key, io::Error),
}

struct Waiter {
    purpose: Purpose,
    since: Instant,
    reply: Reply,
}

pub struct Porter {
    depot: Depot,
    folder: Arc<dyn Folder>,
    calls: Calls,
    waiters: BTreeMap<Key, Vec<Waiter>>,
    writing: BTreeSet<Key>,
    errands: FuturesUnordered<Later<Done>>,
    arrivals: mpsc::Receiver<Arrival>,
    short: mpsc::Sender<Letter>,
    long: mpsc::Sender<Letter>,
    lines: watch::Receiver<Lines>,
    log: watch::Receiver<Option<Arc<dyn Log>>>,
    guests_rate: watch::Sender<f64>,
    tamper: Option<Tamper>,
    warned: Option<Instant>,
}

impl Porter {
    pub fn new(
        me: ValidatorId,
        link: &Link,
        committee: &Committee,
        calls: Calls,
        folder: Arc<dyn Folder>,
    ) -> (Self, Dock) {
        let lines = Lines::of(link, committee, Vec::new());
        let depot = Depot::new(me, lines.clone(), folder.clone(), Instant::now());
        let (arrivals, lines, log) =
            (mpsc::channel(WAITING_ARRIVALS), watch::channel(lines), watch::channel(None));
        let (short, long) = (mpsc::channel(WAITING_SHORT_MESSAGES), mpsc::channel(WAITING_PARTS));
        let (waiters, writing, errands) = <_>::default();
        let guests_rate = watch::channel(depot.guests_rate());
        let porter = Self {
            depot,
            folder,
            calls,
            waiters,
            writing,
            errands,
            arrivals: arrivals.1,
            short: short.0,
            long: long.0,
            lines: lines.1,
            log: log.1,
            guests_rate: guests_rate.0,
            tamper: None,
            warned: None,
        };
        let dock = Dock {
            arrivals: arrivals.0,
            short: short.1,
            long: long.1,
            lines: lines.0,
            log: log.0,
            lines_shown: None,
            slips: <_>::default(),
            outgoing: Outgoing::new(guests_rate.1),
            began: Instant::now(),
        };
        (porter, dock)
    }

    pub fn tamper_with(&mut self, tamper: Tamper) {
        self.tamper = Some(tamper);
    }

    /// Runs until its [`Dock`] is dropped. It needs a Tokio runtime with timers.
    pub async fn run(mut self) {
        loop {
            let due = self.follow_through(Instant::now());
            let awaits_room = self.depot.has_parts_to_send() && self.long.capacity() == 0;
            tokio::select! {
                biased;
                changed = self.lines.changed() => match changed {
                    Ok(()) => self.depot.set_lines(self.lines.borrow_and_update().clone()),
                    Err(_) => return,
                },
                Ok(()) = self.log.changed() => {
                    let log = self.log.borrow_and_update().clone();
                    self.depot.set_log(log, Instant::now());
                    self.take_what_waits();
                }
                Some(done) = self.errands.next() => self.on_done(done),
                Some(call) = self.calls.calls.recv() => self.on_call(call),
                Some(arrival) = self.arrivals.recv() => self.on_arrival(arrival),
                () = self.long.reserve().map(drop), if awaits_room => {}
                () = async { sleep_until(due.expect("the branch is enabled")).await }, if due.is_some() => {}
            }
        }
    }

    /// A step looks at every search, and may outlast a height. The next log would then always come first.
    fn take_what_waits(&mut self) {
        for _ in 0..TAKEN_A_TURN {
            let done = self.errands.next().now_or_never().flatten();
            let (call, arrival) = (self.calls.calls.try_recv().ok(), self.arrivals.try_recv().ok());
            if done.is_none() && call.is_none() && arrival.is_none() {
                return;
            }
            done.into_iter().for_each(|done| self.on_done(done));
            call.into_iter().for_each(|call| self.on_call(call));
            arrival.into_iter().for_each(|arrival| self.on_arrival(arrival));
        }
    }

    fn on_arrival(&mut self, arrival: Arrival) {
        let from = arrival.from;
        let message = arrival.join().and_then(|it| postcard::from_bytes(&it).ok());
        self.depot.on_message(from, message, Instant::now());
    }

    /// Returns when there is more to do.
    fn follow_through(&mut self, now: Instant) -> Option<Instant> {
        let due = self.depot.step(now);
        for errand in self.depot.take_errands() {
            match errand {
                Errand::Read(key) => {
                    let read = self.folder.read(key).map(move |bytes| Done::Read(key, bytes));
                    self.errands.push(Box::pin(read));
                }
                Errand::Deliver(key, bytes, has_copy) => self.deliver(key, bytes, has_copy),
                Errand::GiveUp(key, miss) => {
                    let waiters = self.waiters.remove(&key).unwrap_or_default();
                    waiters.into_iter().for_each(|waiter| _ = waiter.reply.send(Err(miss)));
                }
            }
        }
        self.depot.take_said().into_iter().for_each(|(to, message)| self.send(to, message));
        while self.long.capacity() > 0
            && let Some((to, message)) = self.depot.next_part(now)
        {
            self.send(to, message);
        }
        self.guests_rate.send_replace(self.depot.guests_rate());
        *self.calls.figures.lock().expect("no holder panics") = self.depot.figures();
        // Room can come at any moment, also just after the loop above has found none.
        due.into_iter().chain(self.depot.has_parts_to_send().then(|| now + HELD_BACK_FOR)).min()
    }

    fn send(&mut self, to: ValidatorId, message: Message) {
        let letters = match &mut self.tamper {
            Some(tamper) => tamper(to, message),
            None => vec![(to, message)],
        };
        for (to, message) in letters {
            let bulk = Bulk::new(&postcard::to_stdvec(&message).expect("plain data"));
            let is_part = matches!(message, Message::Part { .. });
            _ = if is_part { &self.long } else { &self.short }.try_send((to, bulk));
        }
    }

    fn on_call(&mut self, call: Call) {
        match call {
            Call::Fetch(key, purpose, reply) => {
                let waiter = Waiter { purpose, since: Instant::now(), reply };
                self.waiters.entry(key).or_default().push(waiter);
                self.review(key);
            }
            Call::Dropped(key) if self.waiters.contains_key(&key) => self.review(key),
            Call::Dropped(_) => {}
            Call::Spread(key, bytes) => self.depot.consign(key, &bytes, Instant::now()),
        }
    }

    /// Tells the depot who still waits.
    fn review(&mut self, key: Key) {
        let waiters = self.waiters.entry(key).or_default();
        waiters.retain(|waiter| !waiter.reply.is_closed());
        let purpose = waiters.iter().map(|waiter| waiter.purpose).min();
        if purpose.is_none() {
            self.waiters.remove(&key);
        }
        self.depot.want(key, purpose, Instant::now());
    }

    /// A lane gets the bytes only once the folder has them.
    fn deliver(&mut self, key: Key, bytes: Bytes, has_copy: bool) {
        let mut waiters = self.waiters.remove(&key).unwrap_or_default();
        for waiter in waiters.extract_if(.., |it| has_copy || it.purpose != Purpose::Run) {
            let (shard, root, length) = (key.shard, key.content.root, bytes.len());
            let (purpose, wait_us) = (waiter.purpose, waiter.since.elapsed().as_micros() as u64);
            tracing::debug!(shard, %root, length, ?purpose, wait_us, "fetched");
            _ = waiter.reply.send(Ok(bytes.clone()));
        }
        if waiters.is_empty() {
            return;
        }
        self.waiters.insert(key, waiters);
        if self.writing.insert(key) {
            let write = self.folder.write(key, bytes.clone());
            self.errands.push(Box::pin(async move {
                let Err(error) = write.await else { return Done::Written(key, bytes) };
                drop(bytes);
                sleep(WRITES_APART).await;
                Done::Failed(key, error)
            }));
        }
    }

    fn on_done(&mut self, done: Done) {
        match done {
            Done::Read(key, bytes) => self.depot.on_read(key, bytes, Instant::now()),
            Done::Written(key, bytes) => {
                self.writing.remove(&key);
                self.depot.on_written(&key);
                self.deliver(key, bytes, true);
            }
            Done::Failed(key, error) => {
                if self.warned.is_none_or(|at| at.elapsed() >= FAILED_WRITES_LOGGED_EVERY) {
                    self.warned = Some(Instant::now());
                    tracing::warn!(%error, "cannot keep blocks' data, so those blocks are not run here");
                }
                self.writing.remove(&key);
                self.review(key);
            }
        }
    }
}
