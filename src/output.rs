//! Results for people, or with `--json` for programs.

use lattice_api::wire::{VerdictSummary, word};
use lattice_protocol::Reason;
use lattice_wording::printable;
use serde::Serialize;
use std::{
    fmt::Display,
    io::{self, Write},
};

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print each result as one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn print(self, result: &(impl Serialize + Display)) -> io::Result<()> {
        match self.json {
            true => print_json(result),
            false => writeln!(io::stdout(), "{}", printable(&result.to_string())),
        }
    }
}

pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string(value)?)
}

/// Exact, since one microsecond can decide a slash.
pub fn seconds(micros: u64) -> String {
    let text = format!("{}.{:06}", micros / 1_000_000, micros % 1_000_000);
    format!("{} s", text.trim_end_matches('0').trim_end_matches('.'))
}

/// A verdict in a line, such as "shard 3, slot 20: reject, disputed with 612 reports, slashed [17]".
pub fn describe(verdict: &VerdictSummary) -> String {
    let mut parts = vec![word(&verdict.decision)];
    parts.extend(verdict.reason.filter(|reason| *reason != Reason::Disputed).map(|it| word(&it)));
    parts.extend(verdict.orphan.then(|| "orphan".into()));
    if verdict.disputed {
        parts.push(format!("disputed with {} reports", verdict.report_count));
    }
    if !verdict.slashed.is_empty() {
        parts.push(format!("slashed {:?}", verdict.slashed));
    }
    parts.extend(verdict.alarm.map(|alarm| format!("alarm {}", word(&alarm))));
    format!("shard {}, slot {}: {}", verdict.shard, verdict.slot, parts.join(", "))
}
