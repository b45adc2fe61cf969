//! How `run`, `sim` and `audit` end: with a summary and an exit code.

use crate::{
    records::{Records, files},
    report,
    summary::{Summary, verdict_table},
};
use anyhow::Context;
use std::{
    fs,
    io::{self, Write},
    path::Path,
    process::ExitCode,
};

/// Audits the records, and writes them, their summary and their report to `folder`.
pub fn save(records: &Records, folder: &Path) -> anyhow::Result<Summary> {
    records.write(folder)?;
    let summary = Summary::of(records);
    files::write_json(&folder.join(files::SUMMARY), &summary)?;
    let report = folder.join(files::REPORT);
    fs::write(&report, report::render(records, &summary))
        .with_context(|| format!("cannot write {}", report.display()))?;
    Ok(summary)
}

pub fn print(records: &Records, summary: &Summary, as_json: bool) -> anyhow::Result<ExitCode> {
    if as_json {
        writeln!(io::stdout(), "{}", serde_json::to_string(summary)?)?;
    } else {
        writeln!(io::stdout(), "{}{summary}", verdict_table(records))?;
    }
    Ok(exit_code(summary.promises_held))
}

pub fn exit_code(promises_held: bool) -> ExitCode {
    if promises_held { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
