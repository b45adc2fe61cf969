//! wasmi behind [`Executor`].

use crate::{BROUGHT, LARGEST_MODULE, Program, limits::Limits, read_module};
use lattice::{Block, Digest, Executor, Input, LocalError, Parts, RunState};
use std::{hint::black_box, ops::Deref, path::PathBuf};
use wasmi::{
    CompilationMode, Config, EnforcedLimits, Engine, Error, Linker, Module, Store, TrapCode,
    TypedFunc, TypedResumableCall, TypedResumableCallOutOfFuel, errors::ErrorKind,
};
use wasmparser::{Parser, Payload};

/// So that a unit of the dearest instructions still takes well under a millisecond.
const FUEL_PER_UNIT: u64 = 1000;
/// wasmi compiles a module in one call, which this keeps short. Its data section is only copied.
const LARGEST_PROGRAM: usize = 1 << 20;
const PROBE_STEPS: u32 = 5000;
const TEST_STEPS: u32 = 1_500_000;
const TEST_UNITS: u64 = 34_501;
const TEST_RESULT: &str = "c123b033c4df73bee0bd3e5172f4f17466023be4a868721ac6b42aebd2517eb1";

type Main = TypedFunc<(), i64>;

pub struct Vm {
    probe: (Store<Limits>, Main),
    test_module: Vec<u8>,
}

pub struct Run {
    store: Store<Limits>,
    stage: Stage,
    units_left: u64,
    fuel_used: u64,
}

enum Stage {
    Read(Box<dyn Deref<Target = [u8]>>),
    Ready(Main),
    Paused(TypedResumableCallOutOfFuel<i64>),
    Returned(i64),
    Invalid,
}

impl Default for Vm {
    fn default() -> Self {
        let mut store = new_store();
        let main = instantiate(&mut store, &Program::Arithmetic.module(PROBE_STEPS, 0));
        let probe = (store, main.expect("the samples are valid"));
        Self { probe, test_module: Program::Arithmetic.module(TEST_STEPS, 0) }
    }
}

impl Run {
    pub fn new(module: impl Deref<Target = [u8]> + 'static, gas_limit: u64) -> Self {
        let stage =
            if is_too_large(&module) { Stage::Invalid } else { Stage::Read(Box::new(module)) };
        Self { store: new_store(), stage, units_left: gas_limit, fuel_used: 0 }
    }

    pub fn units_used(&self) -> u64 {
        self.fuel_used.div_ceil(FUEL_PER_UNIT)
    }
}

impl Executor for Vm {
    type Run = Run;
    const TAKES: Parts = Parts::DATA;

    fn readable() -> Vec<PathBuf> {
        vec![BROUGHT.into()]
    }

    fn begin_with(&mut self, input: &Input) -> Result<Run, LocalError> {
        match input.data() {
            Some(module) => Ok(Run::new(module.clone(), input.block().units)),
            None => self.begin(&input.block()),
        }
    }

    fn begin(&mut self, block: &Block) -> Result<Run, LocalError> {
        if block.salt == Digest::of(&[&self.test_module]) {
            return Ok(Run::new(self.test_module.clone(), block.units));
        }
        Ok(Run::new(read_module(&block.salt)?, block.units))
    }

    fn load(&mut self, run: &mut Run) -> Result<bool, LocalError> {
        if let Stage::Read(module) = &run.stage {
            run.stage = instantiate(&mut run.store, module).map(Stage::Ready).or_else(judge)?;
        }
        Ok(true)
    }

    fn advance(&mut self, run: &mut Run, units: u64) -> Result<(), LocalError> {
        let fuel = run.store.get_fuel()?.saturating_add(units.saturating_mul(FUEL_PER_UNIT));
        run.store.set_fuel(fuel)?;
        let call = match std::mem::replace(&mut run.stage, Stage::Invalid) {
            Stage::Ready(main) => main.call_resumable(&mut run.store, ()),
            Stage::Paused(call) => call.resume(&mut run.store),
            _ => unreachable!("only a run that is loaded and running is advanced"),
        };
        run.units_left -= units;
        run.fuel_used += fuel - run.store.get_fuel()?;
        run.stage = match call {
            Ok(TypedResumableCall::Finished(value)) => Stage::Returned(value),
            Ok(TypedResumableCall::OutOfFuel(call)) => Stage::Paused(call),
            Ok(TypedResumableCall::HostTrap(_)) => Stage::Invalid,
            Err(error) => judge(error)?,
        };
        Ok(())
    }

    fn fuel(&self, run: &Run) -> Option<u64> {
        Some(run.fuel_used)
    }

    fn state(&self, run: &Run) -> RunState {
        match run.stage {
            Stage::Returned(_) => RunState::Finished,
            Stage::Invalid => RunState::Invalid,
            _ if run.units_left == 0 => RunState::Invalid,
            _ => RunState::Running,
        }
    }

    fn result(&mut self, run: &Run) -> Digest {
        let Stage::Returned(value) = run.stage else { unreachable!("any other end is invalid") };
        Digest::of(&[&value.to_le_bytes()])
    }

    fn probe(&mut self) {
        let (store, main) = &mut self.probe;
        store.set_fuel(u64::MAX).expect("fuel is on");
        black_box(main.call(store, ()).expect("the probe does not trap"));
    }

    fn test_block(&mut self) -> Option<Block> {
        let (salt, result) = (Digest::of(&[&self.test_module]), TEST_RESULT.parse().ok()?);
        Some(Block { shard: u16::MAX, slot: 0, units: TEST_UNITS, salt, result })
    }
}

fn is_too_large(module: &[u8]) -> bool {
    // Each part before the data takes a byte or more, so a further one would be too far in.
    let mut parts = Parser::new(0).parse_all(module).take(LARGEST_PROGRAM);
    let data_bytes = parts.find_map(|part| match part {
        Ok(Payload::DataSection(section)) => Some(section.range().count()),
        _ => None,
    });
    module.len() > LARGEST_MODULE.min(LARGEST_PROGRAM + data_bytes.unwrap_or(0))
}

/// Each has its own engine, since an engine never frees the code that it has compiled.
fn new_store() -> Store<Limits> {
    let mut config = Config::default();
    config.consume_fuel(true).compilation_mode(CompilationMode::Eager);
    // A NaN's bits differ between machines, and a start function cannot be paused.
    config.floats(false).allow_start_fn(false).enforced_limits(EnforcedLimits::strict());
    let mut store = Store::new(&Engine::new(&config), Limits);
    store.limiter(|limits| limits);
    store
}

fn instantiate(store: &mut Store<Limits>, module: &[u8]) -> Result<Main, Error> {
    let module = Module::new(store.engine(), module)?;
    let mut linker = Linker::new(store.engine());
    linker.func_wrap("env", "hash", hash)?;
    linker.instantiate_and_start(&mut *store, &module)?.get_typed_func(&*store, "main")
}

/// It costs the gas of a plain call. Every real chain has some such mistake.
fn hash(value: i64) -> i64 {
    let digest =
        (0..16).fold(Digest::of(&[&value.to_le_bytes()]), |last, _| Digest::of(&[&last.0]));
    i64::from_le_bytes(*digest.0.first_chunk().expect("32 bytes"))
}

/// An error makes the block invalid, unless another machine might not have had it.
fn judge(error: Error) -> Result<Stage, LocalError> {
    let is_local = match error.kind() {
        // wasmi does not export this error's type.
        ErrorKind::Translation(error) => error.to_string().contains("out of system memory"),
        _ => error.as_trap_code() == Some(TrapCode::OutOfSystemMemory),
    };
    if is_local { Err(error.into()) } else { Ok(Stage::Invalid) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finish(mut run: Run, cut: u64) -> (Option<Digest>, u64) {
        let mut vm = Vm::default();
        vm.load(&mut run).unwrap();
        while vm.state(&run) == RunState::Running {
            let units = cut.min(run.units_left);
            vm.advance(&mut run, units).unwrap();
        }
        ((vm.state(&run) == RunState::Finished).then(|| vm.result(&run)), run.units_used())
    }

    #[test]
    fn neither_result_nor_gas_depends_on_how_the_run_is_cut() {
        for program in [Program::Arithmetic, Program::Memory, Program::Underpriced] {
            let run = |gas_limit, cut| finish(Run::new(program.module(5000, 1), gas_limit), cut);
            let (result, used) = run(u64::MAX, u64::MAX);
            assert!(result.is_some());
            for cut in [1, 7, used] {
                assert_eq!(run(used, cut), (result, used), "{program:?}");
                assert_eq!(run(used - 1, cut).0, None, "{program:?}");
            }
        }
    }

    #[test]
    fn bad_programs_are_invalid() {
        let main = r#"(func (export "main") (result i64) (call 0))"#;
        let written = [format!("(module {main})"), format!("(module (memory 9999) {main})")];
        let modules = [Program::Trap, Program::Endless].map(|program| program.module(10, 1));
        let written = written.map(|text| wat::parse_str(text).unwrap());
        for module in modules.into_iter().chain(written).chain([vec![], vec![0; 2 << 20]]) {
            assert_eq!(finish(Run::new(module, 10_000), 100).0, None);
        }
    }

    #[test]
    fn only_data_may_make_a_module_large() {
        let is_valid = |module| finish(Run::new(module, 10_000), 100).0.is_some();
        assert!(is_valid(Program::Arithmetic.module_with_data(10, 1, 5_000_000)));
        assert!(!is_valid(Program::Arithmetic.module_with_data(10, 1, LARGEST_MODULE)));
        let padded = |nops| {
            let code = "nop ".repeat(nops);
            wat::parse_str(format!(
                r#"(module (func (export "main") (result i64) {code} i64.const 1))"#
            ))
        };
        assert!(is_valid(padded(LARGEST_PROGRAM / 2).unwrap()));
        assert!(!is_valid(padded(LARGEST_PROGRAM).unwrap()));
    }

    #[test]
    fn a_block_runs_the_module_that_it_names_as_its_data() {
        let (mut vm, module) = (Vm::default(), Program::Memory.module(10, 1));
        let block = Block { salt: Digest::default(), ..vm.test_block().unwrap() };
        let block = lattice::Manifest { data: lattice::Content::of(&module), ..block.into() };
        let input = Input::prepared_here::<Vm>(block, Some(&module), None).unwrap();
        let result = finish(vm.begin_with(&input).unwrap(), 100);
        assert!(result.0.is_some() && result == finish(Run::new(module, block.units), 100));
    }

    #[test]
    fn the_test_block_needs_no_data_and_others_do() {
        let mut vm = Vm::default();
        let block = vm.test_block().unwrap();
        assert_eq!(finish(vm.begin(&block).unwrap(), 100), (Some(block.result), block.units));
        assert!(vm.begin(&Block { salt: Digest::default(), ..block }).is_err());
    }
}
