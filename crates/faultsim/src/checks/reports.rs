//! What an honest node may sign about a block, and what the guard must then do for it (P6).

use crate::{keys::Keys, load::Load};
use anyhow::{Result, ensure};
use lattice_protocol::{BlockReading, BlockRef, Entry, Finding, Reading, Report, Verdict};
use lattice_testnet::plan::Truth;
use std::collections::BTreeMap;

/// What one data folder has signed.
#[derive(Default)]
pub struct Signed {
    /// The first under each of its keys, since the ledger drops a retired key's (G6).
    readings: BTreeMap<BlockRef, Vec<lattice_protocol::Signed<BlockReading>>>,
    plain_reports: BTreeMap<BlockRef, Reading>,
}

impl Signed {
    pub fn note(&mut self, entry: Entry, load: &Load, keys: &Keys) -> Result<()> {
        match entry {
            Entry::Reading(read) => {
                let firsts = self.readings.entry(read.message.block).or_default();
                if !firsts.contains(&read) {
                    let rival =
                        firsts.iter().find(|it| keys.signer_of(it) == keys.signer_of(&read));
                    ensure!(rival.is_none(), "conflicting reports: {rival:?}, then {entry:?}");
                    firsts.push(read);
                }
            }
            // It is signed anew for the band of another branch of the log, so it may have any number.
            Entry::Report(report) if report.message.reading.is_guarded() => {
                let Report { block, reading, .. } = report.message;
                ensure!(
                    load.has_called_for(block, reading),
                    "guard: nothing called for {report:?}"
                );
            }
            Entry::Report(report) => {
                ensure!(is_scripted_lie(&report.message, load), "guard: it staked {report:?}");
                let Report { block, reading, .. } = report.message;
                let first = *self.plain_reports.entry(block).or_insert(reading);
                ensure!(first == reading, "conflicting reports: {first:?}, then {entry:?}");
            }
            _ => {}
        }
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
