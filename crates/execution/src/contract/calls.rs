//! Times each call into a chain's code, and lets another thread see one that does not end.

use super::{Check, Checked, breach, lane::DEADLY};
use crate::{Clock, sleep_watch::SleepWatch};
use std::{
    io,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

/// A lane ends its worker after this, on the reference machine and with the default rules.
pub const HANG: Duration = Duration::from_secs(4);

pub struct Calls {
    sleep: SleepWatch,
    latest: Mutex<Call>,
}

#[derive(Clone, Copy)]
struct Call {
    method: &'static str,
    /// By the CPU clock. `None` once it has ended.
    began: Option<Duration>,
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

impl Call {
    fn check(self) -> Check {
        match self.method {
            "data_source" | "fetch" => Check::Fetch,
            "held" | "release" => Check::Release,
            _ => Check::Calls,
        }
    }
}

impl Calls {
    pub fn start() -> io::Result<Self> {
        let latest = Mutex::new(Call { method: "data_source", began: None });
        Ok(Self { sleep: SleepWatch::start(Clock::Process)?, latest })
    }

    pub fn make<T>(&self, method: &'static str, call: impl FnOnce() -> T) -> (T, Spent) {
        self.sleep.begin_call();
        let began = Clock::Process.now();
        *self.latest() = Call { method, began: Some(began) };
        let (done, computing) = (call(), Clock::Process.now() - began);
        self.latest().began = None;
        (done, Spent { computing, asleep: self.sleep.end_call() })
    }

    pub fn hang(&self) -> Option<Checked> {
        let call = *self.latest();
        let spent =
            [("computed", Clock::Process.now() - call.began?), ("slept", self.sleep.asleep())];
        let (how, _) = spent.into_iter().find(|&(_, time)| time > HANG)?;
        let remedy = match call.check() {
            Check::Fetch => {
                "Wait with `.await`. A node cannot cancel a fetch that blocks its thread."
            }
            Check::Release => "Return soon. Nothing else is released meanwhile.",
            _ => DEADLY,
        };
        let found = format!("one call of `{}` {how} for over {HANG:?}", call.method);
        Some(Checked::new(call.check(), breach(found, remedy)))
    }

    pub fn blame_for_panic(&self, text: &str) -> Checked {
        let call = *self.latest();
        Checked::new(call.check(), breach(format!("`{}` panicked: {text}", call.method), DEADLY))
    }

    fn latest(&self) -> MutexGuard<'_, Call> {
        self.latest.lock().expect("nothing panics under this lock")
    }
}
