//! A producer's tool: makes a sample program, and prints what `submit` needs as JSON.

use clap::Parser;
use lattice::{Digest, Executor, LocalError, RunState};
use serde_json::json;
use wasm_chain::{Program, Run, Vm};

#[derive(Parser)]
struct Args {
    program: Program,
    #[arg(long)]
    steps: u32,
    #[arg(long, default_value_t = 0)]
    nonce: u64,
    /// The size of its data section
    #[arg(long, default_value_t = 0)]
    bytes: usize,
}

fn main() -> Result<(), LocalError> {
    let Args { program, steps, nonce, bytes } = Args::parse();
    let module = program.module_with_data(steps, nonce, bytes);
    let (units, result) = match program {
        Program::Endless | Program::Trap => (u64::from(u32::MAX), Digest::default()),
        _ => execute(module.clone())?,
    };
    let (salt, module) = (Digest::of(&[&module]), hex::encode(module));
    println!("{}", json!({ "salt": salt, "units": units, "result": result, "module": module }));
    Ok(())
}

/// The gas that it needs, and its result.
fn execute(module: Vec<u8>) -> Result<(u64, Digest), LocalError> {
    let (mut vm, mut run) = (Vm::default(), Run::new(module, u64::MAX));
    vm.load(&mut run)?;
    vm.advance(&mut run, u64::MAX)?;
    match vm.state(&run) {
        RunState::Finished => Ok((run.units_used(), vm.result(&run))),
        _ => Err("the program is invalid".into()),
    }
}
