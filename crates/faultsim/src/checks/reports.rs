//! What an honest node may sign about a block, and what the guard must then do for it (P6).

use crate::load::Load;
use anyhow::{Result, ensure};
use lattice_protocol::{BlockRef, Entry, Finding, Reading, Report, Verdict};
use lattice_testnet::plan::Truth;
use std::collections::BTreeMap;

/// What one data folder has signed.
#[derive(Default)]
pub struct Signed {
    readings: BTreeMap<BlockRef, Reading>,
    plain_reports: BTreeMap<BlockRef, Reading>,
}

impl Signed {
    pub fn note(&mut self, entry: Entry, load: &Load) -> Result<()> {
        let (firsts, block, reading) = match entry {
            Entry::Reading(read) => (&mut self.readings, read.message.block, read.message.reading),
            // It is signed anew for the band of another branch of the log, so it may have any number.
            Entry::Report(report) if report.message.reading.is_guarded() => {
                let Report { block, reading, .. } = report.message;
                ensure!(load.has_shown_band(block, reading), "guard: no band held {report:?}");
                return Ok(());
            }
            Entry::Report(report) => {
                ensure!(is_scripted_lie(&report.message, load), "guard: it staked {report:?}");
                (&mut self.plain_reports, report.message.block, report.message.reading)
            }
            _ => return Ok(()),
        };
        let first = *firsts.entry(block).or_insert(reading);
        ensure!(first == reading, "conflicting reports: {first:?}, then {entry:?}");
        Ok(())
    }
}

/// A scenario has honest nodes vouch for bad blocks and object to good ones. A lane stakes nothing.
fn is_scripted_lie(Report { block, reading, .. }: &Report, load: &Load) -> bool {
    let planned = load.script.block(block.shard, block.slot).expect("a planned block");
    (reading.finding == Finding::Valid) != (planned.truth == Truth::Good)
}

/// No guarded report is slashed, whoever signed it.
pub fn check_guard(verdict: &Verdict) -> Result<()> {
    let guarded = verdict.reports.iter().filter(|report| report.reading().is_guarded());
    let mut slashed = guarded.filter(|report| verdict.slashed.contains(&report.validator));
    ensure!(slashed.next().is_none(), "guard: a guarded report is slashed in {verdict:?}");
    Ok(())
}
