//! How `run`, `sim` and `audit` end: with a summary and an exit code.

use crate::{
    records::{Records, files},
    summary::{Summary, verdict_table},
};
use std::{
    io::{self, Write},
    path::Path,
    process::ExitCode,
};

/// Audits the records, and writes them and their summary to `folder`.
pub fn save(records: &Records, folder: &Path) -> anyhow::Result<Summary> {
    records.write(folder)?;
    let summary = Summary::of(records);
    files::write_json(&folder.join(files::SUMMARY), &summary)?;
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
