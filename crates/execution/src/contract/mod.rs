//! Tries an [`Executor`] against its contract. Times are CPU time or sleep, and never a wait for a
//! core, so that a busy host fails no sound executor.

mod calls;
mod lane;
mod preparation;
mod probe;
mod runs;
mod timing;

use crate::{
    Confinement, CpuShare, Enclosed, Executor, Input, Isolated, Meter, Preparer, Stopwatch,
    answer_once, ask_once, panics::caught,
};
use calls::Calls;
use lattice_protocol::Manifest;
use runs::{Sample, Subject};
use serde::{Deserialize, Serialize};
use std::{
    borrow::Cow,
    io,
    process::Command,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    Start,
    Prepare,
    Results,
    Calls,
    Timing,
    Probe,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checked {
    pub check: Check,
    pub passed: bool,
    pub found: String,
    /// How to mend it, if it failed.
    pub remedy: Option<Cow<'static, str>>,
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
    fn deadly(found: impl ToString) -> Self {
        Self::new(Check::Calls, breach(found.to_string(), lane::DEADLY))
    }

    fn new(check: Check, outcome: Outcome) -> Self {
        match outcome {
            Ok(found) => Self { check, passed: true, found, remedy: None },
            Err(Breach { found, remedy }) => {
                Self { check, passed: false, found, remedy: Some(remedy.into()) }
            }
        }
    }
}

/// Runs `block` with its data and code, ignoring its claimed result, and the executor's test block. With neither it makes
/// one up. Checks that a failure leaves no ground for are left out. If the executor hangs, its thread
/// is left behind. If lanes have `workers`, the first leads to [`serve`](crate::serve) and the second
/// to [`serve_checks`], and the executor runs only there.
pub fn check_contract<E: Executor>(
    executor: impl Fn() -> E,
    workers: Option<(impl Fn() -> Command + Send + 'static, Command)>,
    preparer: Preparer,
    block: Option<(Manifest, Enclosed)>,
) -> io::Result<Vec<Checked>> {
    let Some((worker, checker)) = workers else {
        let (lane, executors) =
            (Stopwatch::new(executor(), CpuShare::FULL), [executor(), executor()]);
        return watch(move |calls, tell| {
            check_all::<E>(lane, &preparer, block, tell, |samples, given| {
                check_runs(executors, (samples, given), calls, tell)
            });
        });
    };
    let began = Instant::now();
    let lane = match Isolated::start(worker) {
        Ok(lane) => lane,
        Err(error) => return Ok(vec![Checked::deadly(error)]),
    };
    let start = Checked::new(Check::Start, check_start(began.elapsed()));
    let others = watch(move |_, tell| {
        check_all::<E>(lane, &preparer, block, tell, |samples, given| {
            let checks = ask_once(checker, &samples, &given);
            checks.unwrap_or_else(|error| vec![Checked::deadly(error)]).into_iter().for_each(tell);
        });
    })?;
    Ok([vec![start], others].concat())
}

/// Makes the checks that call the executor directly, for [`check_contract`].
pub fn serve_checks<E: Executor>(
    confinement: &Confinement,
    executor: impl Fn() -> E,
) -> io::Result<()> {
    answer_once::<E, _, _>(confinement, |samples, given| {
        let executors = [executor(), executor()];
        watch(move |calls, tell| check_runs(executors, (samples, given), calls, tell))
    })
}

fn check_start(time: Duration) -> Outcome {
    let found = format!("a worker took {time:.1?} to start");
    let remedy = "Start within 30 s, as by mapping the chain's state or leaving it to another process. After a crash, all shards wait for that.";
    if time > LONGEST_START { breach(found, remedy) } else { Ok(found) }
}

/// Gives what `make_checks` tells, up to a call that hangs or panics.
fn watch(
    make_checks: impl FnOnce(&Calls, &dyn Fn(Checked)) + Send + 'static,
) -> io::Result<Vec<Checked>> {
    let calls = Arc::new(Calls::new());
    let ((sender, checks), watched) = (mpsc::channel(), calls.clone());
    thread::Builder::new().name("executor".into()).stack_size(STACK_BYTES).spawn(move || {
        let tell = |checked| _ = sender.send(checked);
        if let Err(text) = caught(|| make_checks(&calls, &tell)) {
            tell(calls.blame_for_panic(&text));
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
    mut lane: impl Meter,
    preparer: &Preparer,
    block: Option<(Manifest, Enclosed)>,
    tell: &dyn Fn(Checked),
    check_runs: impl FnOnce(Vec<Sample>, Enclosed),
) {
    let tell = |check, outcome| tell(Checked::new(check, outcome));
    let block = match block.map(|it| preparation::check::<E>(preparer, it)).transpose() {
        Ok(given) => {
            let (input, found) = given.unzip();
            found.flatten().into_iter().for_each(|found| tell(Check::Prepare, Ok(found)));
            input
        }
        Err(breach) => return tell(Check::Prepare, Err(breach)),
    };
    lane.limit_calls(calls::HANG.as_micros() as u64);
    let given = block.as_ref().map(Input::enclosed).unwrap_or_default();
    match Sample::all(&mut lane, block) {
        Ok(samples) => check_runs(samples, given),
        Err(breach) => tell(Check::Calls, Err(breach)),
    }
}

/// `given` has the data and the prepared code of the only sample that can name any.
fn check_runs<E: Executor>(
    [mut executor, mut another]: [E; 2],
    (samples, given): (Vec<Sample>, Enclosed),
    calls: &Calls,
    tell: &dyn Fn(Checked),
) {
    let tell = |check, outcome| tell(Checked::new(check, outcome));
    let subjects =
        samples.into_iter().map(|sample| Subject::run(sample, &given, &mut executor, calls));
    let subjects = match subjects.collect::<Result<Vec<_>, _>>() {
        Ok(subjects) => subjects,
        Err(breach) => return tell(Check::Calls, Err(breach)),
    };
    tell(Check::Results, runs::check_results(&subjects));
    tell(Check::Calls, runs::check_calls(&subjects));
    let probe = probe::check(&mut executor, &mut another, calls);
    tell(Check::Timing, timing::check(another, &subjects[0].input, calls));
    tell(Check::Probe, probe);
}
