use crate::{
    exit,
    output::Output,
    producing::name_code,
    worker::{self, NodeConfig, Placement, Terms, WARNINGS},
};
use lattice_api::wire::word;
use lattice_execution::{Checked, Executor, check_contract, check_cpu_clocks, serve_checks};
use lattice_protocol::{Block, Digest, Manifest, Parent};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Serialize;
use std::{fmt, path::PathBuf, process::ExitCode};

/// How the process that makes the checks ends. An executor's own exit is unlikely to give either.
const PASSED: u8 = 200;
const FAILED: u8 = 201;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice check-executor
  lattice check-executor --shard 3 --units 5000000 --salt \"$(sha256sum < block | cut -c-64)\" --json

It checks that a confined worker starts soon, that results are equal however a run is cut, that calls are
short, that the time which a lane would sign is the time that a run took, that the probe is steady,
and that any data source fetches and releases data. It runs the executor's test block, or makes one
up. A real block of up to a second shows more, so name one too, in the folder where a node would run.

Exits 0 if all checks pass, and 1 if one fails.")]
pub struct Args {
    /// The salt of a block to fetch and run, as 64 hexadecimal digits
    #[arg(long, value_name = "HEX", requires = "units")]
    salt: Option<Digest>,
    /// That block's size, in the executor's units
    #[arg(long, requires = "salt", value_parser = clap::value_parser!(u64).range(1..))]
    units: Option<u64>,
    /// That block's shard
    #[arg(long, default_value_t = 0, requires = "salt")]
    shard: u16,
    /// That block's slot
    #[arg(long, default_value_t = 0, requires = "salt")]
    slot: u32,
    /// The result of that block's parent, if it names one
    #[arg(long, value_name = "HEX", requires = "salt")]
    parent_result: Option<Digest>,
    /// A copy of the code that it names, which the executor must find too
    #[arg(long, value_name = "FILE", requires = "salt")]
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
    #[arg(long, hide = true)]
    as_child: bool,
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
    if args.as_child {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    } else if let Placement::Worker = placement {
        return check_in_a_child(args.output);
    }
    let Args { salt, units, shard, slot, parent_result, code, output, as_child, .. } = args;
    let parent = parent_result.map(|result| Parent { slot: 0, digest: Digest::default(), result });
    let code = code.as_deref().map(name_code).transpose()?;
    let block = salt.zip(units).map(|(salt, units)| Manifest {
        parent,
        code,
        ..Block { shard, slot, units, salt, result: Digest::default() }.into()
    });
    let checker = terms.once(WARNINGS);
    let worker = move || terms.impose(worker::command(WARNINGS));
    let preparer = worker::preparer::<E>(placement, worker.clone());
    let workers = matches!(placement, Placement::Worker).then_some((worker, checker));
    let checks = check_contract(executor, workers, preparer, block)?;
    let passed = checks.iter().all(|check| check.passed);
    output.print(&Findings { passed, checks })?;
    Ok(if as_child {
        ExitCode::from(if passed { PASSED } else { FAILED })
    } else {
        exit::answer(passed)
    })
}

/// The checks call the data source directly, so its exit or crash would be theirs.
fn check_in_a_child(output: Output) -> anyhow::Result<ExitCode> {
    let status = worker::this_program().arg("--as-child").status()?;
    if ![PASSED, FAILED].map(|code| Some(code.into())).contains(&status.code()) {
        output.print(&Findings { passed: false, checks: vec![Checked::ended_with(status)] })?;
    }
    Ok(exit::answer(status.code() == Some(PASSED.into())))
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
