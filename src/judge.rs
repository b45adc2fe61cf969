use crate::{files, output};
use anyhow::{Context, ensure};
use lattice_protocol::Rules;
use lattice_rules::{Case, CaseReport, CaseRules};
use lattice_wording::tell;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value, json};
use std::{collections::BTreeMap, path::PathBuf, process::ExitCode};

const USED_RULES: &str = "validators, slash_factor, check_limit_us, floor_us and overrun_us";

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

/// A [`Case`] that keeps the names of the rules which it ignores.
#[derive(Deserialize)]
struct WrittenCase {
    rules: WrittenRules,
    reports: Vec<CaseReport>,
}

#[derive(Deserialize)]
struct WrittenRules {
    #[serde(flatten)]
    used: CaseRules,
    #[serde(flatten)]
    ignored: BTreeMap<String, IgnoredAny>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Unknown keys are ignored, so a rule in other letter case would silently take its default.
    let text = files::read_text(&args.file)?.to_ascii_lowercase();
    let name = files::name(&args.file);
    ensure!(!text.trim().is_empty(), "{name} holds no case");
    // A genesis file's rules may be pasted in whole, so only other names deserve a warning.
    let mut familiar: Map<_, _> = serde_json::from_value(json!(Rules::default()))?;
    for case in files::json_values(&text) {
        let (line, WrittenCase { rules, reports }) = case.with_context(|| name.clone())?;
        for key in rules.ignored.into_keys() {
            if familiar.insert(key.clone(), Value::Null).is_none() {
                tell!("warning: {name}: line {line}: ignoring {key:?}; the rules are {USED_RULES}");
            }
        }
        let case = Case { rules: rules.used, reports };
        output::print_json(&case.judge().with_context(|| format!("{name}: line {line}"))?)?;
    }
    Ok(ExitCode::SUCCESS)
}
