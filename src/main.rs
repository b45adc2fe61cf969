//! The `lattice` command. Each subcommand has its own file.

mod completions;
mod exit;

use clap::{Parser, Subcommand};
use std::process::ExitCode;

const EXAMPLES: &str = "\
Examples:
  lattice run                    Run a small test network and print its verdicts
  lattice sim storm              Simulate a dispute storm on 900 validators
  lattice status                 Ask the node on this machine how it is
  lattice explain 17 3/20        Why validator 17 was or was not slashed on shard 3, slot 20

Exit codes:
  0  Success
  1  The answer is no: a broken promise, a wrong proof, a rejected block, a node in trouble
  2  Bad input
  3  A node could not be reached or has failed; trying again may help";

#[derive(Parser)]
#[command(version, about, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print a shell's completion script
    Completions(completions::Args),
}

fn main() -> ExitCode {
    let outcome: anyhow::Result<ExitCode> = match Cli::parse().command {
        Command::Completions(args) => completions::run(args),
    };
    outcome.unwrap_or_else(exit::report)
}
