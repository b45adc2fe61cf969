//! wasmtime behind [`Executor`].

use crate::{Body, Runtime, State, runtime::Step, sample_code};
use lattice::{Block, Content, Digest, Executor, Input, LocalError, Parts, RunState};
use std::{hint::black_box, task::Poll};

const BUILT_IN_FUNCTIONS: u32 = 16;
const PROBE_CALLS: i64 = 600;
const TEST_CALLS: i64 = 250_000;
const TEST_UNITS: u64 = 10_000;
const TEST_RESULT: &str = "ed377e78b149bacf8b4812ddb63a7933d437e65d9bcc8689048348b48ce54535";

/// It has a built-in runtime, for the probe and the test block.
pub struct Vm {
    runtime: Runtime,
    test: Body,
}

pub enum Run {
    Running { step: Step, body: Body, units_left: u64 },
    Finished(State),
    Invalid,
}

impl Default for Vm {
    fn default() -> Self {
        let code = sample_code(BUILT_IN_FUNCTIONS);
        let runtime =
            Runtime::compile(&code).expect("it needs little memory").expect("it is valid");
        let state = State { code: Content::of(&code).expect("it is not empty"), value: 0 };
        Self { runtime, test: Body { state, input: TEST_CALLS, upgrade: None } }
    }
}

impl Run {
    fn new(runtime: &Runtime, body: Body, units: u64) -> Self {
        Self::Running { step: runtime.step(body.state.value, body.input), body, units_left: units }
    }
}

impl Executor for Vm {
    type Run = Run;
    const VERSION: &'static str = env!("CARGO_PKG_VERSION");
    const TAKES: Parts = Parts::PARENT.and(Parts::DATA).and(Parts::CODE);

    fn prepare(code: &[u8]) -> Result<Option<Vec<u8>>, LocalError> {
        Runtime::compile(code)?.map(|runtime| runtime.to_bytes()).transpose()
    }

    /// Only the test block may name no data or code.
    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        let is_test = Some(*block) == self.test_block();
        Ok(if is_test { Run::new(&self.runtime, self.test, block.units) } else { Run::Invalid })
    }

    fn begin_with(&mut self, input: &Input) -> Result<Run, LocalError> {
        let block = input.block();
        let Some((data, code)) = input.data().zip(input.code()) else { return self.begin(&block) };
        let fits = |Body { state, .. }: &Body| {
            state.code == code.content
                && input.parent_result().is_none_or(|it| it == state.digest())
        };
        let Some(body) = serde_json::from_slice(data).ok().filter(fits) else {
            return Ok(Run::Invalid);
        };
        // SAFETY: Lattice gives only what this program's `prepare` has made.
        Ok(Run::new(&unsafe { Runtime::map(code.prepared) }?, body, block.units))
    }

    fn advance(&mut self, run: &mut Run, units: u64) -> Result<(), LocalError> {
        let Run::Running { step, body, units_left } = run else { unreachable!("it has ended") };
        match step.advance(units)? {
            Poll::Pending => *units_left -= units,
            Poll::Ready(Some(value)) => *run = Run::Finished(body.next_state(value)),
            Poll::Ready(None) => *run = Run::Invalid,
        }
        Ok(())
    }

    fn state(&self, run: &Run) -> RunState {
        match run {
            Run::Running { units_left: 1.., .. } => RunState::Running,
            Run::Finished(_) => RunState::Finished,
            _ => RunState::Invalid,
        }
    }

    fn result(&mut self, run: &Run) -> Digest {
        let Run::Finished(state) = run else { unreachable!("any other end is invalid") };
        state.digest()
    }

    fn probe(&mut self) {
        black_box(
            self.runtime.step(0, PROBE_CALLS).finish().expect("the probe needs little memory"),
        );
    }

    fn test_block(&mut self) -> Option<Block> {
        let (salt, result) = (Digest::default(), TEST_RESULT.parse().ok()?);
        Some(Block { shard: u16::MAX, slot: 0, units: TEST_UNITS, salt, result })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice::{Manifest, Parent};

    /// With the bytes that it names.
    #[derive(Clone)]
    struct Whole {
        block: Manifest,
        data: Option<Vec<u8>>,
        code: Option<Vec<u8>>,
    }

    /// A child of its state, with as many units as it needs.
    fn whole(code: &[u8]) -> Whole {
        let state = State { code: Content::of(code).unwrap(), value: 7 };
        let body = Body { state, input: 5000, upgrade: None };
        let (value, units) =
            Runtime::compile(code).unwrap().unwrap().step(7, 5000).finish().unwrap();
        let (salt, result) = (Digest::default(), body.next_state(value.unwrap_or(0)).digest());
        let parent = Some(Parent { slot: 0, digest: Digest::default(), result: state.digest() });
        let block = Manifest { parent, ..Block { shard: 0, slot: 1, units, salt, result }.into() };
        Whole { block, data: serde_json::to_vec(&body).ok(), code: Some(code.into()) }
    }

    fn result(Whole { block, data, code }: &Whole, cut: u64) -> Option<Digest> {
        let (mut vm, mut left) = (Vm::default(), block.units);
        let (data, code) = (data.as_deref(), code.as_deref());
        let named = Manifest {
            data: data.and_then(Content::of),
            code: code.and_then(Content::of),
            ..*block
        };
        let mut run =
            vm.begin_with(&Input::prepared_here::<Vm>(named, data, code).unwrap()).unwrap();
        while vm.state(&run) == RunState::Running {
            vm.advance(&mut run, cut.min(left)).unwrap();
            left -= cut.min(left);
        }
        (vm.state(&run) == RunState::Finished).then(|| vm.result(&run))
    }

    fn module(body: &str, more: &str) -> Vec<u8> {
        let step = format!(r#"(func (export "step") (param i64 i64) (result i64) {body})"#);
        wat::parse_str(format!("(module {more} {step})")).unwrap()
    }

    #[test]
    fn neither_the_result_nor_the_gas_depends_on_how_the_run_is_cut() {
        let good = whole(&sample_code(3));
        let block = good.block;
        let short = Whole { block: Manifest { units: block.units - 1, ..block }, ..good.clone() };
        for cut in [1, 7, block.units] {
            assert_eq!((result(&good, cut), result(&short, cut)), (Some(block.result), None));
        }
    }

    #[test]
    fn a_block_can_choose_neither_its_state_nor_its_code() {
        let (good, other) = (whole(&sample_code(4)), whole(&sample_code(5)));
        let flawed = [
            Whole { block: Manifest { parent: other.block.parent, ..good.block }, ..good.clone() },
            Whole { code: other.code, ..good.clone() },
            Whole { code: None, ..good.clone() },
            Whole { data: Some(b"no body".into()), ..good.clone() },
            Whole { data: None, ..good },
        ];
        assert_eq!(flawed.map(|it| result(&it, 9)), [None; 5]);
    }

    #[test]
    fn a_trap_makes_a_block_invalid_and_refused_memory_does_not() {
        assert_eq!(result(&whole(&module("unreachable", "")), 9), None);
        let greedy = module("(i64.extend_i32_s (memory.grow (i32.const 999)))", "(memory 1)");
        let state = State { code: Content::of(&greedy).unwrap(), value: -1 };
        assert_eq!(result(&whole(&greedy), 9), Some(state.digest()));
    }

    #[test]
    fn code_that_is_no_runtime_is_invalid() {
        let flaws = ["(memory 999)", "(memory 1) (memory 1)", r#"(import "env" "now" (func))"#];
        let others = [b"text".into(), wat::parse_str("(module)").unwrap()];
        for code in flaws.map(|flaw| module("(local.get 0)", flaw)).into_iter().chain(others) {
            assert_eq!(Vm::prepare(&code).unwrap(), None);
        }
    }

    #[test]
    fn the_test_block_gives_its_result() {
        let block = Vm::default().test_block().unwrap();
        let whole = Whole { block: block.into(), data: None, code: None };
        assert_eq!(result(&whole, 100), Some(block.result));
    }
}
