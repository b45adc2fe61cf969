//! Times each call into a chain's code, and lets another thread see one that does not end.

use super::{Check, Checked, breach, lane::DEADLY};
use crate::{Clock, procfs};
use std::{
    process,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

/// A lane ends its worker after this, on the reference machine and with the default rules.
pub const HANG: Duration = Duration::from_secs(4);
/// How often [`Calls::look`] is to be called. No multiple of a scheduler's tick, with which a call's
/// sleeps could keep step.
pub const LOOK: Duration = Duration::from_micros(19_300);

pub struct Calls {
    latest: Mutex<Call>,
}

#[derive(Clone, Copy)]
struct Call {
    method: &'static str,
    /// By the CPU clock. `None` once it has ended.
    began: Option<Duration>,
    asleep: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub computing: Duration,
    pub asleep: Duration,
}

impl Spent {
    pub fn add(&mut self, more: Self) {
        self.computing += more.computing;
        self.asleep += more.asleep;
    }

    pub fn whole(self) -> Duration {
        self.computing + self.asleep
    }
}

impl Calls {
    pub fn new() -> Self {
        let asleep = Duration::ZERO;
        Self { latest: Mutex::new(Call { method: "begin", began: None, asleep }) }
    }

    pub fn make<T>(&self, method: &'static str, call: impl FnOnce() -> T) -> (T, Spent) {
        let began = Clock::Process.now();
        *self.latest() = Call { method, began: Some(began), asleep: Duration::ZERO };
        let (done, computing) = (call(), Clock::Process.now() - began);
        let mut latest = self.latest();
        latest.began = None;
        (done, Spent { computing, asleep: latest.asleep })
    }

    /// For another thread than the caller's. It tells of a call that hangs.
    pub fn look(&self) -> Option<Checked> {
        let began = self.latest().began?;
        // Not under the lock, for which the caller would fall asleep.
        let is_alone_awake = procfs::runnable_threads(process::id()).is_ok_and(|awake| awake <= 1);
        let mut call = Some(self.latest()).filter(|call| call.began == Some(began))?;
        call.asleep += LOOK * u32::from(is_alone_awake);
        let spent = [("computed", Clock::Process.now() - began), ("slept", call.asleep)];
        let (how, _) = spent.into_iter().find(|&(_, time)| time > HANG)?;
        let found = format!("one call of `{}` {how} for over {HANG:?}", call.method);
        Some(Checked::new(Check::Calls, breach(found, DEADLY)))
    }

    pub fn blame_for_panic(&self, text: &str) -> Checked {
        let call = *self.latest();
        Checked::new(Check::Calls, breach(format!("`{}` panicked: {text}", call.method), DEADLY))
    }

    fn latest(&self) -> MutexGuard<'_, Call> {
        self.latest.lock().expect("nothing panics under this lock")
    }
}
