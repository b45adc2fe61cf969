//! The `lattice` command of a chain with two releases, whose virtual machine only calls a tick. The
//! second hashes otherwise from a slot on, which its settings can move. `OLD_RELEASE` chooses the first.

use lattice::{Block, Digest, Executor, LocalError, RunState, Settings, Ticker, Ticking};
use serde::Deserialize;
use std::{hint::black_box, process::ExitCode, sync::OnceLock};

const HASHES_PER_UNIT: u64 = 10;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Table {
    fork_slot: u32,
}

static TABLE: OnceLock<Table> = OnceLock::new();

struct Forking<const IS_NEW: bool>;

impl<const IS_NEW: bool> Executor for Forking<IS_NEW> {
    type Run = Ticking;
    const VERSION: &'static str = if IS_NEW { "2.0" } else { "1.0" };

    fn configure(settings: &Settings) -> Result<(), LocalError> {
        TABLE.set(settings.parse()?).map_err(|_| "it was configured twice".into())
    }

    fn begin(&mut self, &block: &Block) -> Result<Ticking, LocalError> {
        let rules = u8::from(IS_NEW && block.slot >= TABLE.get().ok_or("no settings")?.fork_slot);
        Ticking::new(block.units, HASHES_PER_UNIT, move |ticker: &Ticker| {
            let mut state = block.salt;
            for _ in 0..block.units.min(10_000) * HASHES_PER_UNIT {
                ticker.tick(1)?;
                state = Digest::of(&[&state.0, &[rules]]);
            }
            Ok(Some(state))
        })
    }

    fn advance(&mut self, run: &mut Ticking, units: u64) -> Result<(), LocalError> {
        run.advance(units)
    }

    fn state(&self, run: &Ticking) -> RunState {
        run.state()
    }

    fn result(&mut self, run: &Ticking) -> Digest {
        run.result()
    }

    fn probe(&mut self) {
        black_box((0..500).fold(Digest::default(), |state, _| Digest::of(&[black_box(&state.0)])));
    }
}

fn main() -> ExitCode {
    match std::env::var_os("OLD_RELEASE") {
        Some(_) => lattice::main_with(|| Forking::<false>),
        None => lattice::main_with(|| Forking::<true>),
    }
}
