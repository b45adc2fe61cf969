//! Tries an [`Executor`] against its contract. Times are CPU time or sleep, and never a wait for a
//! core, so that a busy host fails no sound executor.

mod calls;
mod fetching;
mod lane;
mod probe;
mod runs;
mod timing;

use crate::{CpuShare, Executor, Isolated, Meter, Stopwatch, panics::caught};
use calls::Calls;
use fetching::Fetching;
use lattice_protocol::Block;
use runs::Subject;
use serde::Serialize;
use std::{
    io,
    process::Command,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

/// How often the call that is under way is looked at.
const LOOK: Duration = Duration::from_millis(100);
/// What a worker's main thread usually has.
const STACK_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    Fetch,
    Results,
    Calls,
    Timing,
    Probe,
    Release,
}

#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    pub check: Check,
    pub passed: bool,
    pub found: String,
    /// How to mend it, if it failed.
    pub remedy: Option<&'static str>,
}

struct Breach {
    found: String,
    remedy: &'static str,
}

/// What was found, either way.
type Outcome = Result<String, Breach>;

fn breach<T>(found: String, remedy: &'static str) -> Result<T, Breach> {
    Err(Breach { found, remedy })
}

impl Checked {
    fn new(check: Check, outcome: Outcome) -> Self {
        match outcome {
            Ok(found) => Self { check, passed: true, found, remedy: None },
            Err(Breach { found, remedy }) => {
                Self { check, passed: false, found, remedy: Some(remedy) }
            }
        }
    }
}

/// Runs `block`, whose claimed result it ignores, and the executor's test block. With neither it makes
/// one up. Checks that a failure leaves no ground for are left out. If the executor hangs, its thread
/// is left behind. `worker` starts a lane's worker process, if lanes have one.
pub fn check_contract<E: Executor>(
    executor: impl Fn() -> E,
    worker: Option<impl Fn() -> Command + Send + 'static>,
    block: Option<Block>,
) -> io::Result<Vec<Checked>> {
    match worker.map(Isolated::start) {
        None => watch_checks(
            Stopwatch::new(executor(), CpuShare::FULL).watching_sleep()?,
            executor,
            block,
        ),
        Some(Ok(lane)) => watch_checks(lane, executor, block),
        Some(Err(error)) => {
            Ok(vec![Checked::new(Check::Calls, breach(error.to_string(), lane::DEADLY))])
        }
    }
}

fn watch_checks<E: Executor>(
    mut lane: impl Meter + Send + 'static,
    executor: impl Fn() -> E,
    block: Option<Block>,
) -> io::Result<Vec<Checked>> {
    lane.limit_calls(calls::HANG.as_micros() as u64);
    let (calls, executors) = (Arc::new(Calls::start()?), [executor(), executor()]);
    let ((sender, checks), watched) = (mpsc::channel(), calls.clone());
    thread::Builder::new().name("executor".into()).stack_size(STACK_BYTES).spawn(move || {
        let tell = |check, outcome| _ = sender.send(Checked::new(check, outcome));
        if let Err(text) = caught(|| check_all(executors, lane, block, &calls, tell)) {
            _ = sender.send(calls.blame_for_panic(&text));
        }
    })?;
    let mut all = Vec::new();
    loop {
        match checks.recv_timeout(LOOK) {
            Ok(checked) => all.push(checked),
            Err(RecvTimeoutError::Disconnected) => return Ok(all),
            Err(RecvTimeoutError::Timeout) => {
                if let Some(hang) = watched.hang() {
                    all.push(hang);
                    return Ok(all);
                }
            }
        }
    }
}

fn check_all<E: Executor>(
    [mut executor, another]: [E; 2],
    mut lane: impl Meter,
    block: Option<Block>,
    calls: &Calls,
    tell: impl Fn(Check, Outcome),
) {
    let mut fetching = match Fetching::open(E::data_source(), calls) {
        Ok(fetching) => fetching,
        Err(breach) => return tell(Check::Fetch, Err(breach)),
    };
    let fetched = fetching.as_mut().map(|it| it.check_fetch(&mut lane, block));
    let has_data = !matches!(fetched, Some(Err(_)));
    fetched.into_iter().for_each(|outcome| tell(Check::Fetch, outcome));
    match has_data.then(|| Subject::all(&mut executor, &mut lane, block, calls)) {
        Some(Ok(subjects)) => {
            tell(Check::Results, runs::check_results(&subjects));
            tell(Check::Calls, runs::check_calls(&subjects));
            tell(Check::Timing, timing::check(another, &subjects[0].block, calls));
            tell(Check::Probe, probe::check(&mut executor, calls));
        }
        Some(Err(breach)) => tell(Check::Calls, Err(breach)),
        None => {}
    }
    if let Some(outcome) = fetching.and_then(Fetching::check_release) {
        tell(Check::Release, outcome);
    }
}
