//! `lattice audit` and `lattice scenarios`.

use crate::{
    audit::Audit,
    outcome::exit_code,
    records::Records,
    scenario::{BUILT_IN, BuiltIn},
};
use anyhow::{Context, Result};
use serde_json::json;
use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

#[derive(Debug, clap::Args)]
#[command(after_help = "Examples:\n  lattice run --out runs/small && lattice audit runs/small")]
pub struct AuditArgs {
    /// The --out folder of a run or a simulation
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn audit(args: AuditArgs) -> Result<ExitCode> {
    let records = Records::read(&args.folder)
        .with_context(|| format!("{} is not a finished run's folder", args.folder.display()))?;
    let audit = Audit::of(&records);
    let promises_held = audit.broken().is_empty();
    if args.json {
        writeln!(io::stdout(), "{}", json!({"promises_held": promises_held, "promises": audit}))?;
    } else {
        write!(io::stdout(), "{audit}")?;
    }
    Ok(exit_code(promises_held))
}

#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  lattice scenarios                      List them
  lattice scenarios storm > my.toml      Start your own from one")]
pub struct ScenariosArgs {
    /// Print this scenario's file
    name: Option<String>,
    /// Print the list as JSON
    #[arg(long, conflicts_with = "name")]
    json: bool,
}

pub fn scenarios(args: ScenariosArgs) -> Result<ExitCode> {
    let mut stdout = io::stdout();
    let all = BUILT_IN.iter().map(|one| (one.name, one.scenario(), one.purpose()));
    if let Some(name) = args.name {
        let unknown = || format!("no scenario is called {name:?}; `lattice scenarios` lists them");
        write!(stdout, "{}", BuiltIn::find(&name).with_context(unknown)?.text)?;
    } else if args.json {
        let entries = all.map(|(name, scenario, purpose)| {
            let (validators, duration_s) = (scenario.rules.validators, scenario.duration.as_secs());
            json!({"name": name, "validators": validators, "duration_s": duration_s, "purpose": purpose})
        });
        writeln!(stdout, "{}", entries.collect::<serde_json::Value>())?;
    } else {
        writeln!(stdout, "{:<19} validators  duration  purpose", "name")?;
        for (name, scenario, purpose) in all {
            let duration = humantime::format_duration(scenario.duration).to_string();
            writeln!(
                stdout,
                "{name:<19} {:>10}  {duration:>8}  {purpose}",
                scenario.rules.validators
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
