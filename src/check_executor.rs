use crate::{
    exit,
    output::Output,
    producing::{naming, read_files},
    worker::{self, NodeConfig, Placement, Terms, WARNINGS},
};
use lattice_api::wire::word;
use lattice_execution::{Checked, Executor, check_contract, check_cpu_clocks, serve_checks};
use lattice_protocol::{Block, Digest, Manifest, Parent};
use serde::Serialize;
use std::{fmt, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice check-executor
  lattice check-executor --shard 3 --units 5000000 --data block.bin --json

It checks that a confined worker starts soon, that results are equal however a run is cut, that calls are
short, that the time which a lane would sign is the time that a run took, and that the probe is steady.
It runs the executor's test block, or makes one up. A real block of up to a second shows more, so name
one too, in the folder where a node would run.

Exits 0 if all checks pass, and 1 if one fails.")]
#[command(group = clap::ArgGroup::new("block").args(["data", "salt"]).multiple(true))]
pub struct Args {
    /// The data of a block to run
    #[arg(long, value_name = "FILE", requires = "units")]
    data: Option<PathBuf>,
    /// The salt of a block to run, as 64 hexadecimal digits
    #[arg(long, value_name = "HEX", requires = "units")]
    salt: Option<Digest>,
    /// That block's size, in the executor's units
    #[arg(long, requires = "block", value_parser = clap::value_parser!(u64).range(1..))]
    units: Option<u64>,
    /// That block's shard
    #[arg(long, default_value_t = 0, requires = "block")]
    shard: u16,
    /// That block's slot
    #[arg(long, default_value_t = 0, requires = "block")]
    slot: u32,
    /// The result of that block's parent, if it names one
    #[arg(long, value_name = "HEX", requires = "block")]
    parent_result: Option<Digest>,
    /// The code that it names
    #[arg(long, value_name = "FILE", requires = "block")]
    code: Option<PathBuf>,
    /// Check it as `node --unconfined` would run it
    #[arg(long)]
    unconfined: bool,
    #[command(flatten)]
    settings: NodeConfig,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    worker: worker::Args,
}

#[derive(Serialize)]
struct Findings {
    passed: bool,
    checks: Vec<Checked>,
}

pub fn run<E: Executor>(
    args: Args,
    executor: impl Fn() -> E,
    placement: Placement,
) -> anyhow::Result<ExitCode> {
    if let Some(served) = args.worker.serve(&executor, |it| serve_checks(it, &executor)) {
        return served;
    }
    args.settings.configure::<E>()?;
    let terms = Terms::new::<E>(placement, args.unconfined, Vec::new(), &[])?;
    check_cpu_clocks()?;
    let Args { data, salt, units, shard, slot, parent_result, code, output, .. } = args;
    let parent = parent_result.map(|result| Parent { slot: 0, digest: Digest::default(), result });
    let enclosed = read_files([&data, &code])?;
    let block = units.map(|units| {
        let (salt, result) = (salt.unwrap_or_default(), Digest::default());
        let block = Manifest { parent, ..Block { shard, slot, units, salt, result }.into() };
        (naming(block, &enclosed), enclosed)
    });
    let checker = terms.once(WARNINGS);
    let worker = move || terms.impose(worker::command(WARNINGS));
    let preparer = worker::preparer::<E>(placement, worker.clone());
    let workers = matches!(placement, Placement::Worker).then_some((worker, checker));
    let checks = check_contract(executor, workers, preparer, block)?;
    let passed = checks.iter().all(|check| check.passed);
    output.print(&Findings { passed, checks })?;
    Ok(exit::answer(passed))
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Checked { check, passed, found, remedy } in &self.checks {
            writeln!(f, "{:6} {:7} {found}", if *passed { "ok" } else { "FAILED" }, word(check))?;
            remedy.iter().try_for_each(|remedy| writeln!(f, "{:14} {remedy}", ""))?;
        }
        f.write_str(if self.passed {
            "The executor passed every check."
        } else {
            "The executor is not fit for a network yet."
        })
    }
}
