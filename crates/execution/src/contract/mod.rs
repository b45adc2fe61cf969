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
    process::{Command, ExitStatus},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

/// What a worker's main thread usually has.
const STACK_BYTES: usize = 8 << 20;
/// After a crash, every shard's blocks wait for the lane's new worker, and they have a minute.
const LONGEST_START: Duration = Duration::from_secs(30);
const LONGEST_OPENING: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    Start,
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
    /// The executor has ended the process that made the checks.
    pub fn ended_with(status: ExitStatus) -> Self {
        let found = format!("the executor or its source ended the check's process with {status}");
        Self::new(Check::Calls, breach(found, lane::DEADLY))
    }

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
    let began = Instant::now();
    match worker.map(Isolated::start) {
        None => watch_checks(Stopwatch::new(executor(), CpuShare::FULL), executor, block),
        Some(Ok(lane)) => {
            let start = Checked::new(Check::Start, check_start(began.elapsed()));
            Ok([vec![start], watch_checks(lane, executor, block)?].concat())
        }
        Some(Err(error)) => {
            Ok(vec![Checked::new(Check::Calls, breach(error.to_string(), lane::DEADLY))])
        }
    }
}

fn check_start(time: Duration) -> Outcome {
    let found = format!("a worker took {time:.1?} to start");
    let remedy = "Start within 30 s, as by mapping the chain's state or leaving it to another process. After a crash, all shards wait for that.";
    if time > LONGEST_START { breach(found, remedy) } else { Ok(found) }
}

fn check_opening(time: Duration) -> Result<(), Breach> {
    let remedy =
        "Open within 20 s. After a block has crashed the source, all shards wait for that twice.";
    if time > LONGEST_OPENING {
        breach(format!("`data_source` took {time:.1?}"), remedy)
    } else {
        Ok(())
    }
}

fn watch_checks<E: Executor>(
    mut lane: impl Meter + Send + 'static,
    executor: impl Fn() -> E,
    block: Option<Block>,
) -> io::Result<Vec<Checked>> {
    lane.limit_calls(calls::HANG.as_micros() as u64);
    let (calls, executors) = (Arc::new(Calls::new()), [executor(), executor()]);
    let ((sender, checks), watched) = (mpsc::channel(), calls.clone());
    thread::Builder::new().name("executor".into()).stack_size(STACK_BYTES).spawn(move || {
        let tell = |check, outcome| _ = sender.send(Checked::new(check, outcome));
        if let Err(text) = caught(|| check_all(executors, lane, block, &calls, tell)) {
            _ = sender.send(calls.blame_for_panic(&text));
        }
    })?;
    let mut all = Vec::new();
    loop {
        match checks.recv_timeout(calls::LOOK) {
            Ok(checked) => all.push(checked),
            Err(RecvTimeoutError::Disconnected) => return Ok(all),
            Err(RecvTimeoutError::Timeout) => {
                if let Some(hang) = watched.look() {
                    all.push(hang);
                    return Ok(all);
                }
            }
        }
    }
}

fn check_all<E: Executor>(
    [mut executor, mut another]: [E; 2],
    mut lane: impl Meter,
    block: Option<Block>,
    calls: &Calls,
    tell: impl Fn(Check, Outcome),
) {
    let began = Instant::now();
    let mut fetching = match Fetching::open(E::data_source(), calls) {
        Ok(fetching) => fetching,
        Err(breach) => return tell(Check::Fetch, Err(breach)),
    };
    if let Err(breach) = check_opening(began.elapsed()) {
        tell(Check::Start, Err(breach));
    }
    let fetched = fetching.as_mut().map(|it| it.check_fetch(&mut lane, block));
    let has_data = !matches!(fetched, Some(Err(_)));
    fetched.into_iter().for_each(|outcome| tell(Check::Fetch, outcome));
    match has_data.then(|| Subject::all(&mut executor, &mut lane, block, calls)) {
        Some(Ok(subjects)) => {
            tell(Check::Results, runs::check_results(&subjects));
            tell(Check::Calls, runs::check_calls(&subjects));
            let probe = probe::check(&mut executor, &mut another, calls);
            tell(Check::Timing, timing::check(another, &subjects[0].block, calls));
            tell(Check::Probe, probe);
        }
        Some(Err(breach)) => tell(Check::Calls, Err(breach)),
        None => {}
    }
    if let Some(outcome) = fetching.and_then(Fetching::check_release) {
        tell(Check::Release, outcome);
    }
}
