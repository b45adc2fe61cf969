//! Finds out for how long an executor's calls sleep. No CPU clock sees work that a call leaves to
//! another process, so such a block would seem to take no time.
//!
//! Elapsed time cannot show it, since that also grows while a thread waits for a core, or the machine
//! is paused. So a thread of the same process looks at the caller's state now and then. A caller that
//! waits for a core is not asleep, unless it gave that core away. Whatever stops the process
//! stops the looks too.

use crate::{
    Clock, procfs,
    yielding::{Yielding, is_being_robbed},
};
use rustix::thread::gettid;
use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex, MutexGuard, Weak},
    thread::{self, Thread},
    time::Duration,
};

/// No multiple of a scheduler's tick, with which a call's sleeps could keep step.
const LOOK: Duration = Duration::from_micros(19_300);
/// It counts toward a worker's memory limit.
const STACK_BYTES: usize = 128 << 10;

pub(crate) struct SleepWatch {
    calls: Arc<Mutex<Calls>>,
    watcher: Thread,
}

#[derive(Clone, Copy, Default)]
struct Calls {
    begun: u64,
    /// The thread that is in the latest, until that ends.
    caller: Option<i32>,
    /// Of the latest.
    asleep: Duration,
    /// The part of that in which it only seemed to give its core away.
    yielding: Duration,
}

fn lock(calls: &Mutex<Calls>) -> MutexGuard<'_, Calls> {
    calls.lock().expect("nothing panics under this lock")
}

impl SleepWatch {
    /// A call sleeps while all the threads do whose time `clock` counts.
    pub fn start(clock: Clock) -> io::Result<Self> {
        let calls = Arc::default();
        let watched = Arc::downgrade(&calls);
        let builder = thread::Builder::new().name("sleep-watch".into()).stack_size(STACK_BYTES);
        let watcher = builder.spawn(move || watch(&watched, clock))?.thread().clone();
        Ok(Self { calls, watcher })
    }

    pub fn begin_call(&self) {
        let mut calls = lock(&self.calls);
        let caller = Some(gettid().as_raw_pid());
        *calls = Calls { begun: calls.begun + 1, caller, ..Calls::default() };
        self.watcher.unpark();
    }

    /// For how long the call has slept so far.
    pub fn asleep(&self) -> Duration {
        lock(&self.calls).asleep
    }

    pub fn end_call(&self) -> Duration {
        let mut calls = lock(&self.calls);
        calls.caller = None;
        let Calls { asleep, yielding, .. } = *calls;
        drop(calls);
        if !yielding.is_zero() && is_being_robbed() { asleep - yielding } else { asleep }
    }
}

impl Drop for SleepWatch {
    fn drop(&mut self) {
        // The watcher ends when it finds the calls gone.
        self.calls = Arc::default();
        self.watcher.unpark();
    }
}

fn watch(watched: &Weak<Mutex<Calls>>, clock: Clock) {
    let (process, me) = (std::process::id(), gettid().as_raw_pid());
    let latest = || watched.upgrade().map(|calls| *lock(&calls));
    let mut known = HashMap::new();
    loop {
        thread::sleep(LOOK);
        let Some(Calls { begun, caller, .. }) = latest() else { return };
        let Some(caller) = caller else {
            thread::park();
            continue;
        };
        let threads = match clock {
            Clock::Thread | Clock::Virtual(_) => vec![caller],
            Clock::Process | Clock::Wall => {
                procfs::threads(process).into_iter().flatten().filter(|&it| it != me).collect()
            }
        };
        known.retain(|thread, _| threads.contains(thread));
        let mut is_yielding = |thread| {
            let turns = procfs::turns(process, thread);
            turns.is_some_and(|it| known.entry(thread).or_insert(Yielding::since(it)).judge(it))
        };
        let mut has_yielder = false;
        let mut awake = threads.iter().filter(|&&it| !procfs::is_asleep(process, it));
        let is_asleep = !threads.is_empty()
            && awake.all(|&it| {
                has_yielder = true;
                is_yielding(it)
            });
        if let Some(calls) = watched.upgrade().filter(|_| is_asleep) {
            let mut calls = lock(&calls);
            // A caller that has left the call may sleep as it likes.
            if calls.begun == begun && calls.caller.is_some() {
                calls.asleep += LOOK;
                calls.yielding += LOOK * u32::from(has_yielder);
            }
        }
    }
}
