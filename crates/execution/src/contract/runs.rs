//! Runs a block in several ways, and compares the results and the lengths of the calls.

use super::{
    Breach, Outcome, breach,
    calls::{Calls, Spent},
    lane,
};
use crate::{Enclosed, Executor, Input, LocalError, Meter, RunState};
use lattice_protocol::{Digest, Manifest};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, time::Duration};

const LONGEST_UNIT: Duration = Duration::from_millis(1);
/// A lane promises to turn to a more urgent block within this time.
const LONGEST_OTHER_CALL: Duration = Duration::from_millis(200);
/// No lane runs a block further, with the default rules.
pub const LONGEST_RUN: Duration = Duration::from_secs(12);
/// No noise explains such a call, and further runs would only make the user wait.
const FAR_TOO_LONG: Duration = Duration::from_secs(1);
pub const TOO_LONG: &str = "Check a block of about a second or less, and let no call wait.";

/// The units of a run's n-th call, given about how many the whole run takes.
type Cut = fn(u64, u64) -> u64;
const SINGLY: Cut = |call, units| if call < 1000 { 1 } else { units / 64 };
const UNEVENLY: Cut = |call, units| units / [997, 13, 101, 7][call as usize % 4] + call % 3;
const COARSELY: Cut = |_, units| units / 4;
/// A call's time is the least of so many runs, since an interrupt can lengthen any one.
const TIMED_RUNS: usize = 3;
/// In the search for the dearest unit.
const PARTS: u64 = 64;

/// A block that a lane has run.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    manifest: Manifest,
    name: String,
    is_test: bool,
    /// `None` stands for an invalid block.
    lanes_result: Option<Digest>,
}

/// A block, and what became of its runs.
pub struct Subject {
    pub input: Input,
    name: String,
    /// How each was found. `None` stands for an invalid block.
    results: Vec<(&'static str, Option<Digest>)>,
    lengths: Lengths,
}

/// By method, the time of each call in turn. For `advance` it is that of one unit.
#[derive(Default)]
struct Lengths(BTreeMap<&'static str, Vec<Duration>>);

impl Lengths {
    fn note(&mut self, method: &'static str, time: Duration) {
        self.0.entry(method).or_default().push(time);
    }

    fn least(mut self, other: Self) -> Self {
        for (method, others) in other.0 {
            let pairs = self.0.entry(method).or_default().iter_mut().zip(others);
            pairs.for_each(|(time, other)| *time = other.min(*time));
        }
        self
    }

    fn all(&self) -> impl Iterator<Item = (Duration, &'static str)> {
        self.0.iter().flat_map(|(&method, times)| times.iter().map(move |&time| (time, method)))
    }
}

struct Trial<'a, E: Executor> {
    calls: &'a Calls,
    run: E::Run,
    units_left: u64,
    advances: u64,
    spent: Spent,
    lengths: Lengths,
}

pub fn failed(method: &str, error: LocalError) -> Breach {
    let remedy = "Name a real block with --units, and --data or --salt, and return `Err` only for a fault of the machine.";
    Breach { found: format!("`{method}` failed: {error}"), remedy }
}

impl<'a, E: Executor> Trial<'a, E> {
    fn begin(executor: &mut E, input: &Input, calls: &'a Calls) -> Result<Self, Breach> {
        let (run, spent) = calls.make("begin", || executor.begin_with(input));
        let run = run.map_err(|error| failed("begin", error))?;
        let mut lengths = Lengths::default();
        lengths.note("begin", spent.computing);
        let mut trial =
            Self { calls, run, units_left: input.block().units, advances: 0, spent, lengths };
        while executor.state(&trial.run) == RunState::Running
            && !trial.call("load", None, |run| executor.load(run))?
        {}
        Ok(trial)
    }

    fn call<T>(
        &mut self,
        method: &'static str,
        units: Option<u64>,
        call: impl FnOnce(&mut E::Run) -> Result<T, LocalError>,
    ) -> Result<T, Breach> {
        let (done, spent) = self.calls.make(method, || call(&mut self.run));
        self.lengths.note(method, spent.computing.div_f64(units.unwrap_or(1) as f64));
        self.spent.add(spent);
        if self.spent.whole() > LONGEST_RUN {
            let Spent { computing, asleep } = self.spent;
            let found = format!(
                "a run was still in `{method}` after {computing:.1?} of work and {asleep:.1?} of sleep"
            );
            return breach(found, TOO_LONG);
        }
        done.map_err(|error| failed(method, error))
    }

    /// Says whether there was anything left to do.
    fn advance(&mut self, executor: &mut E, units: u64) -> Result<bool, Breach> {
        let units = units.max(1).min(self.units_left);
        if units == 0 || executor.state(&self.run) != RunState::Running {
            return Ok(false);
        }
        (self.units_left, self.advances) = (self.units_left - units, self.advances + 1);
        self.call("advance", Some(units), |run| executor.advance(run, units)).map(|()| true)
    }

    /// In calls that grow with the run, since nothing is known of the units' cost. Returns those done.
    fn explore(&mut self, executor: &mut E) -> Result<u64, Breach> {
        let units = self.units_left;
        while self.advance(executor, (units - self.units_left) / 4)? {}
        Ok(units - self.units_left)
    }

    fn finish(
        mut self,
        executor: &mut E,
        cut: Cut,
        units: u64,
    ) -> Result<(Option<Digest>, Lengths), Breach> {
        while self.advance(executor, cut(self.advances, units))? {}
        let result = match executor.state(&self.run) {
            RunState::Invalid => None,
            _ => Some(self.call("result", None, |run| Ok(executor.result(run)))?),
        };
        let Self { run, calls, mut lengths, .. } = self;
        lengths.note("drop", calls.make("drop", || drop(run)).1.computing);
        Ok((result, lengths))
    }

    /// The time of each `step` units within `span`, of a run that has about so many `units`.
    fn time_steps(
        mut self,
        executor: &mut E,
        span: &Range<u64>,
        step: u64,
        units: u64,
    ) -> Result<Lengths, Breach> {
        let (stride, mut lengths) = (units.div_ceil(PARTS), Lengths::default());
        for done in (0..span.start).step_by(stride as usize) {
            self.advance(executor, stride.min(span.start - done))?;
        }
        for _ in span.clone().step_by(step as usize) {
            let before = self.spent.computing;
            self.advance(executor, step)?;
            lengths.note("advance", self.spent.computing - before);
        }
        self.calls.make("drop", || drop(self.run));
        Ok(lengths)
    }
}

/// A dear unit is lost in a long call's mean, and units are too many to time each. So this cuts the
/// slowest part of the run ever finer. `None` once that part is too short to hold one.
fn dear_unit<E: Executor>(
    executor: &mut E,
    input: &Input,
    units: u64,
    calls: &Calls,
) -> Result<Option<Duration>, Breach> {
    let mut span = 0..units;
    while !span.is_empty() {
        let step = (span.end - span.start).div_ceil(PARTS);
        let run =
            |_| Trial::begin(executor, input, calls)?.time_steps(executor, &span, step, units);
        let runs = (0..TIMED_RUNS).map(run).collect::<Result<Vec<_>, _>>()?;
        let lengths = runs.into_iter().reduce(Lengths::least).unwrap_or_default();
        let ((time, _), start) =
            lengths.all().zip(span.step_by(step as usize)).max().unwrap_or_default();
        if step == 1 || time <= LONGEST_UNIT {
            return Ok((step == 1).then_some(time));
        }
        span = start..start + step;
    }
    Ok(None)
}

impl Sample {
    /// There is at least one, and the given block comes first.
    pub fn all(lane: &mut impl Meter, given: Option<Input>) -> Result<Vec<Self>, Breach> {
        let test = lane.test_block().map(Input::from);
        let test_manifest = test.as_ref().map(|it| it.manifest);
        let made_up =
            (given.is_none() && test.is_none()).then(|| lane::made_up_block(lane)).transpose()?;
        let blocks = [
            ("the given block", given),
            ("the test block", test),
            ("a made-up block", made_up.map(Input::from)),
        ];
        let run = |(name, input): (&str, Input)| {
            let (manifest, lanes_result) = (input.manifest, lane::result(lane, &input)?);
            Ok(Self {
                manifest,
                name: name.into(),
                is_test: Some(manifest) == test_manifest,
                lanes_result,
            })
        };
        blocks.into_iter().filter_map(|(name, block)| Some((name, block?))).map(run).collect()
    }
}

impl Subject {
    pub fn run<E: Executor>(
        Sample { manifest, name, is_test, lanes_result }: Sample,
        given: &Enclosed,
        executor: &mut E,
        calls: &Calls,
    ) -> Result<Self, Breach> {
        let input = Input::of(manifest, if is_test { <_>::default() } else { given.clone() });
        let begin = |executor: &mut E| Trial::begin(executor, &input, calls);
        let mut first = begin(executor)?;
        let units = first.explore(executor)?;
        let (result, lengths) = first.finish(executor, COARSELY, units)?;
        judge_calls(lengths.all().filter(|&(time, _)| time > FAR_TOO_LONG))?;
        let mut results = vec![("in growing calls", result)];
        let mut timed = Vec::new();
        for _ in 0..TIMED_RUNS {
            let (result, lengths) = begin(executor)?.finish(executor, SINGLY, units)?;
            results.push(("when begun unit by unit", result));
            timed.push(lengths);
        }
        for (how, cut) in [("in uneven calls", UNEVENLY), ("in a few long calls", COARSELY)] {
            results.push((how, begin(executor)?.finish(executor, cut, units)?.0));
        }
        let mut interrupted = begin(executor)?;
        interrupted.advance(executor, units / 4)?;
        calls.make("probe", || executor.probe());
        let mut other = begin(executor)?;
        other.advance(executor, units / 7)?;
        for trial in [interrupted, other] {
            results.push((
                "beside another run and a probe",
                trial.finish(executor, COARSELY, units)?.0,
            ));
        }
        results.push(("on a lane, which has another executor", lanes_result));
        results.extend(is_test.then_some(("by its own claim", Some(manifest.result))));
        let mut lengths = timed.into_iter().reduce(Lengths::least).expect("some runs are timed");
        dear_unit(executor, &input, units, calls)?.inspect(|&time| lengths.note("advance", time));
        Ok(Self { input, name, results, lengths })
    }
}

pub fn check_results(subjects: &[Subject]) -> Outcome {
    let said =
        |result: Option<Digest>| result.map_or("is invalid".into(), |it| format!("gives {it}"));
    let check = |Subject { name, results, .. }: &Subject| {
        let (first_way, first) = results[0];
        match results.iter().find(|&&(_, result)| result != first) {
            None => Ok(format!("{name} {} however it is cut", said(first))),
            Some(&(way, other)) => breach(
                format!("{name} {} {first_way}, but {} {way}", said(first), said(other)),
                "Keep all of a run's state in its `Run`, let nothing depend on the size of a call, the process, a clock or chance, and keep the test block's claim up to date.",
            ),
        }
    };
    Ok(subjects.iter().map(check).collect::<Result<Vec<_>, _>>()?.join("; "))
}

pub fn check_calls(subjects: &[Subject]) -> Outcome {
    judge_calls(subjects.iter().flat_map(|subject| subject.lengths.all()))
}

fn judge_calls(calls: impl Iterator<Item = (Duration, &'static str)>) -> Outcome {
    let (units, others): (Vec<_>, _) = calls.partition(|&(_, method)| method == "advance");
    let [(unit, _), (time, method)] =
        [units, others].map(|it| it.into_iter().max().unwrap_or_default());
    if unit > LONGEST_UNIT {
        let found = format!("one unit took {unit:.1?}, and may take {LONGEST_UNIT:?} at most");
        return breach(
            found,
            "Make units smaller, and prepare a run in `load`. A lane can stop only between calls.",
        );
    }
    if time > LONGEST_OTHER_CALL {
        let found = format!(
            "one call of `{method}` took {time:.1?}, and may take {LONGEST_OTHER_CALL:?} at most"
        );
        return breach(
            found,
            "Spread that work over many calls of `load` or `advance`, and compile in `prepare`. A lane can stop only between calls.",
        );
    }
    Ok(format!(
        "a unit took up to {unit:.1?}, and the longest other call was `{method}` with {time:.1?}"
    ))
}
