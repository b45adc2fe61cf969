//! A shard's code: a module without imports that exports `step(value: i64, input: i64) -> i64`.

use lattice::{LocalError, Sealed};
use std::{
    fmt::Write,
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll, Waker},
};
use wasmtime::{Config, Engine, Instance, Module, ResourceLimiter, Store, Trap};

/// So that a unit of the dearest instructions still takes well under a millisecond.
const FUEL_PER_UNIT: u64 = 10_000;
const MOST_PAGES: u64 = 256;
const MOST_TABLE_ELEMENTS: u64 = 10_000;

/// How deep a program may recurse depends on the processor here. A real chain counts frames itself.
static ENGINE: LazyLock<Engine> = LazyLock::new(|| {
    let mut config = Config::new();
    // These results would otherwise differ between machines.
    config.consume_fuel(true).cranelift_nan_canonicalization(true).wasm_relaxed_simd(false);
    Engine::new(&config).expect("the settings are fixed")
});

pub struct Runtime(Module);

/// A call of `step`. wasmtime runs it on a stack of its own, and pauses it after each unit's fuel.
pub struct Step(Pin<Box<dyn Future<Output = wasmtime::Result<i64>>>>);

impl Runtime {
    /// `None` if the code is no runtime.
    pub fn compile(code: &[u8]) -> Result<Option<Self>, LocalError> {
        if Module::validate(&ENGINE, code).is_err() {
            return Ok(None);
        }
        let module = Module::from_binary(&ENGINE, code).map_err(local)?;
        let needs = module.resources_required();
        let step = module.get_export("step").and_then(|it| it.func().cloned());
        let is_runtime = module.imports().len() == 0
            && needs.num_memories.max(needs.num_tables) <= 1
            && needs.max_initial_memory_size <= Some(MOST_PAGES)
            && needs.max_initial_table_size <= Some(MOST_TABLE_ELEMENTS)
            && step.is_some_and(|it| {
                (it.params().len(), it.results().len()) == (2, 1)
                    && it.params().chain(it.results()).all(|it| it.is_i64())
            });
        Ok(is_runtime.then_some(Self(module)))
    }

    pub fn to_bytes(&self) -> Result<Vec<u8>, LocalError> {
        self.0.serialize().map_err(local)
    }

    /// Maps the machine code without reading it, so its size hardly counts.
    ///
    /// # Safety
    /// The bytes must have come from [`Self::to_bytes`].
    pub unsafe fn map(prepared: &Sealed) -> Result<Self, LocalError> {
        let file = prepared.file().try_clone()?;
        unsafe { Module::deserialize_open_file(&ENGINE, file) }.map(Self).map_err(local)
    }

    pub fn step(&self, value: i64, input: i64) -> Step {
        let module = self.0.clone();
        Step(Box::pin(async move {
            let mut store = Store::new(&ENGINE, Limits);
            store.limiter(|limits| limits);
            store.set_fuel(u64::MAX)?;
            store.fuel_async_yield_interval(Some(FUEL_PER_UNIT))?;
            let instance = Instance::new_async(&mut store, &module, &[]).await?;
            let step = instance.get_typed_func(&mut store, "step")?;
            step.call_async(&mut store, (value, input)).await
        }))
    }
}

impl Step {
    /// Does up to so many units. It ends with `None` if the program traps.
    pub fn advance(&mut self, units: u64) -> Result<Poll<Option<i64>>, LocalError> {
        let mut context = Context::from_waker(Waker::noop());
        for _ in 0..units {
            match self.0.as_mut().poll(&mut context) {
                Poll::Pending => {}
                Poll::Ready(Ok(value)) => return Ok(Poll::Ready(Some(value))),
                Poll::Ready(Err(error)) if error.is::<Trap>() => return Ok(Poll::Ready(None)),
                Poll::Ready(Err(error)) => return Err(local(error)),
            }
        }
        Ok(Poll::Pending)
    }

    /// With the units that it took.
    pub fn finish(mut self) -> Result<(Option<i64>, u64), LocalError> {
        for units in 1.. {
            if let Poll::Ready(value) = self.advance(1)? {
                return Ok((value, units));
            }
        }
        unreachable!("no program runs for so long")
    }
}

fn local(error: wasmtime::Error) -> LocalError {
    format!("{error:#}").into()
}

/// Growth fails alike on every machine, or else is this machine's error.
struct Limits;

impl ResourceLimiter for Limits {
    fn memory_growing(
        &mut self,
        _: usize,
        bytes: usize,
        most: Option<usize>,
    ) -> wasmtime::Result<bool> {
        Ok(bytes <= most.unwrap_or(usize::MAX).min((MOST_PAGES as usize) << 16))
    }

    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    fn table_growing(
        &mut self,
        _: usize,
        elements: usize,
        most: Option<usize>,
    ) -> wasmtime::Result<bool> {
        Ok(elements <= most.unwrap_or(usize::MAX).min(MOST_TABLE_ELEMENTS as usize))
    }
}

/// A runtime whose `step` makes `input` calls, each of one of so many functions of about 500 bytes.
pub fn sample_code(functions: u32) -> Vec<u8> {
    let mut text = String::from("(module (type $mix (func (param i64) (result i64)))");
    for function in 0..u64::from(functions) {
        text += "(func (type $mix)";
        for round in 0..22 {
            let (factor, shift) =
                ((function * 22 + round).wrapping_mul(0x9e37_79b9_7f4a_7c15), 20 + round);
            let product =
                format!("(local.tee 0 (i64.mul (local.get 0) (i64.const {})))", factor as i64 | 1);
            let shifted = format!("(i64.shr_u (local.get 0) (i64.const {shift}))");
            _ = write!(text, "(local.set 0 (i64.xor {product} {shifted}))");
        }
        text += "(local.get 0))";
    }
    let all = Vec::from_iter((0..functions).map(|function| function.to_string())).join(" ");
    _ = write!(
        text,
        r#"(table funcref (elem {all}))
        (func (export "step") (param $value i64) (param $calls i64) (result i64)
          (loop $again
            (local.set $value
              (call_indirect (type $mix)
                (i64.add (local.get $value) (local.get $calls))
                (i32.rem_u (i32.wrap_i64 (local.get $value)) (i32.const {functions}))))
            (local.set $calls (i64.sub (local.get $calls) (i64.const 1)))
            (br_if $again (i64.gt_s (local.get $calls) (i64.const 0))))
          (local.get $value)))"#
    );
    wat::parse_str(text).expect("the text is well formed")
}
