//! For tests: a validator that vouches for a block without running it, if the producer has left it
//! a `.lie` file beside the module.

use lattice::{Block, Digest, Executor, LocalError, RunState};
use wasm_chain::{Run, Vm, module_path};

#[derive(Default)]
struct Liar(Vm);

impl Executor for Liar {
    /// With the result to pretend.
    type Run = (Run, Option<Digest>);

    fn begin(&mut self, block: &Block) -> Result<Self::Run, LocalError> {
        if module_path(&block.salt).with_extension("lie").exists() {
            let stand_in = self.0.test_block().ok_or("no test block")?;
            return Ok((self.0.begin(&Block { units: u64::MAX, ..stand_in })?, Some(block.result)));
        }
        Ok((self.0.begin(block)?, None))
    }

    fn load(&mut self, (run, _): &mut Self::Run) -> Result<bool, LocalError> {
        self.0.load(run)
    }

    fn advance(&mut self, (run, _): &mut Self::Run, units: u64) -> Result<(), LocalError> {
        self.0.advance(run, units)
    }

    fn fuel(&self, (run, _): &Self::Run) -> Option<u64> {
        self.0.fuel(run)
    }

    fn state(&self, (run, _): &Self::Run) -> RunState {
        self.0.state(run)
    }

    fn result(&mut self, (run, lie): &Self::Run) -> Digest {
        lie.unwrap_or_else(|| self.0.result(run))
    }

    fn probe(&mut self) {
        self.0.probe();
    }

    fn test_block(&mut self) -> Option<Block> {
        self.0.test_block()
    }
}

fn main() -> std::process::ExitCode {
    lattice::main_with(Liar::default)
}
