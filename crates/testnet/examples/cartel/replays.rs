//! Guarded reports from branches that lost. The simulator's log never forks, so this signs in the
//! honest validators' names exactly what their lanes would have.

use crate::liars::unsigned;
use lattice_ledger::{Band, Ledger};
use lattice_protocol::{BlockReading, Entry, Report, Rules};

/// The bad band, and short ones that overlap from `floor` to `overrun`.
fn bands(rules: &Rules) -> impl Iterator<Item = Band> {
    let factor = u64::from(rules.slash_factor.thousandths());
    let highs_us = std::iter::successors(Some(rules.overrun_us), |high_us| Some(high_us * 3 / 5));
    let short =
        move |high_us: u64| Band::Short { low_us: (high_us * 1000).div_ceil(factor), high_us };
    highs_us.take_while(|&high_us| high_us >= rules.floor_us).map(short).chain([Band::Bad])
}

/// They reach the leader before the block has a band, and so before the lane's own report.
pub fn of(ledger: &Ledger, read: &BlockReading) -> Vec<Entry> {
    let BlockReading { validator, block, reading } = *read;
    let Some(open) = ledger.open_block(block.shard, block.slot) else { return Vec::new() };
    let rules = ledger.rules_of(open);
    let restated = bands(rules).filter_map(|band| band.restate(rules, reading));
    restated.map(|reading| Entry::Report(unsigned(Report { validator, block, reading }))).collect()
}
