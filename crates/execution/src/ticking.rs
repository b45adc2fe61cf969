//! Lets a lane pause a virtual machine that only knows how to run to its end.

use crate::{LocalError, RunState};
use corosensei::{Coroutine, CoroutineResult, Yielder, stack::DefaultStack};
use lattice_protocol::Digest;
use std::{cell::Cell, thread};

/// What a program's main thread usually has. Only the part that is used takes memory.
const STACK_BYTES: usize = 8 << 20;

/// A block's result, or `None` if the block is invalid.
type End = Result<Option<Digest>, LocalError>;
/// Further steps, or `None` to make the program stop.
type Grant = Option<u128>;

/// An [`Executor::Run`](crate::Executor::Run) for a program that calls [`Ticker::tick`] as it goes.
///
/// The program has a stack of its own, and runs on the caller's thread. Several take turns there, so
/// none may keep a run's state in a thread-local variable, or hold a lock across a tick.
pub struct Ticking {
    program: Coroutine<Grant, (), End>,
    steps_per_unit: u64,
    units_left: u64,
    end: Option<Option<Digest>>,
}

/// Counts a program's steps.
pub struct Ticker<'a> {
    lane: &'a Yielder<Grant, ()>,
    /// `None` once the program is to stop.
    steps_left: Cell<Grant>,
}

/// The block has used up its units, or the lane needs no more of the run. Return at once, with anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the run was stopped")]
pub struct Stopped;

impl Ticker<'_> {
    /// Call it before doing so many steps. It returns once the lane has allowed them.
    #[inline]
    pub fn tick(&self, steps: u64) -> Result<(), Stopped> {
        loop {
            let left = self.steps_left.get().ok_or(Stopped)?;
            if let Some(left) = left.checked_sub(steps.into()) {
                self.steps_left.set(Some(left));
                return Ok(());
            }
            self.steps_left.set(self.lane.suspend(()).map(|more| left + more));
        }
    }
}

impl Ticking {
    /// `program` gives the block's result, or `None` if the block is invalid. So is one that needs
    /// more than `units` times `steps_per_unit` steps.
    pub fn new(
        units: u64,
        steps_per_unit: u64,
        program: impl FnOnce(&Ticker) -> End + 'static,
    ) -> Result<Self, LocalError> {
        let program = Coroutine::with_stack(DefaultStack::new(STACK_BYTES)?, |lane, first| {
            program(&Ticker { lane, steps_left: Cell::new(first) })
        });
        Ok(Self { program, steps_per_unit, units_left: units, end: None })
    }

    pub fn advance(&mut self, units: u64) -> Result<(), LocalError> {
        self.units_left -= units;
        let steps = u128::from(units) * u128::from(self.steps_per_unit);
        if let CoroutineResult::Return(end) = self.program.resume(Some(steps)) {
            self.end = Some(end?);
        }
        Ok(())
    }

    pub fn state(&self) -> RunState {
        match self.end {
            Some(Some(_)) => RunState::Finished,
            None if self.units_left > 0 => RunState::Running,
            _ => RunState::Invalid,
        }
    }

    /// Only for a run that has finished.
    pub fn result(&self) -> Digest {
        self.end.flatten().expect("the run has finished")
    }
}

/// The program returns by itself, since unwinding is not safe through frames of C or of compiled code.
impl Drop for Ticking {
    fn drop(&mut self) {
        if self.program.started() && !self.program.done() && !thread::panicking() {
            self.program.resume(None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::rc::Rc;

    /// Takes 550 steps, in ticks of up to 100.
    fn summing(units: u64, seed: u8) -> Ticking {
        let program = move |ticker: &Ticker| {
            let mut digest = Digest::of(&[&[seed]]);
            for steps in (10..=100).step_by(10) {
                ticker.tick(steps)?;
                digest = Digest::of(&[&digest.0]);
            }
            Ok(Some(digest))
        };
        Ticking::new(units, 10, program).unwrap()
    }

    fn finish(mut run: Ticking, cut: u64) -> Option<Digest> {
        while run.state() == RunState::Running {
            run.advance(cut.min(run.units_left)).unwrap();
        }
        (run.state() == RunState::Finished).then(|| run.result())
    }

    #[test]
    fn neither_the_result_nor_the_units_depend_on_the_cut() {
        let result = finish(summing(u64::MAX, 0), u64::MAX);
        assert!(result.is_some());
        for cut in [1, 7, 54, 55] {
            assert_eq!(finish(summing(55, 0), cut), result);
            assert_eq!([54, 0].map(|units| finish(summing(units, 0), cut)), [None; 2]);
        }
    }

    #[test]
    fn runs_can_take_turns() {
        let mut runs = [1, 2].map(|seed| summing(55, seed));
        (0..20).for_each(|turn| runs[turn % 2].advance(3).unwrap());
        let alone = [1, 2].map(|seed| finish(summing(55, seed), 55));
        assert_eq!(runs.map(|run| finish(run, 1)), alone);
        assert_ne!(alone[0], alone[1]);
    }

    #[test]
    fn a_dropped_run_is_told_to_stop_and_returns() {
        let steps = Rc::new(Cell::new(0));
        let counted = steps.clone();
        let endless = move |ticker: &Ticker| {
            let done = (0..).find(|_| ticker.tick(1).is_err());
            assert_eq!(ticker.tick(0), Err(Stopped));
            counted.set(done.unwrap());
            Ok(None)
        };
        let mut run = Ticking::new(100, 10, endless).unwrap();
        run.advance(4).unwrap();
        drop(run);
        assert_eq!(steps.get(), 40);
    }

    #[test]
    fn a_fault_of_the_machine_is_an_error_and_no_finding() {
        let mut run = Ticking::new(1, 1, |_| Err("no memory".into())).unwrap();
        assert_eq!(run.advance(1).unwrap_err().to_string(), "no memory");
    }
}
