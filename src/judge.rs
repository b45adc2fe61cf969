use crate::{files, output};
use anyhow::Context;
use lattice_rules::Case;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  lattice judge cases/verdicts.jsonl
  echo '{"rules": {"validators": 4}, "reports": [
    {"validator": 0, "role": "backer", "finding": "valid", "estimate_us": 500000},
    {"validator": 1, "role": "checker", "finding": "timeout"},
    {"validator": 2, "role": "escalation", "finding": "timeout"},
    {"validator": 3, "role": "escalation", "finding": "timeout"}]}' | lattice judge"#)]
pub struct Args {
    /// One {"rules", "reports"} object a line; "-" is standard input
    #[arg(default_value = files::STANDARD_INPUT)]
    file: PathBuf,
    /// Changes nothing: the output is always JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Unknown keys are ignored, so a rule in other letter case would silently take its default.
    let text = files::read_text(&args.file)?.to_ascii_lowercase();
    let name = files::name(&args.file);
    for case in files::json_values::<Case>(&text) {
        let (line, case) = case.with_context(|| name.clone())?;
        output::print_json(&case.judge().with_context(|| format!("{name}: line {line}"))?)?;
    }
    Ok(ExitCode::SUCCESS)
}
