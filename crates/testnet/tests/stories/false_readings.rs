//! A third that censors loaded lanes, and sends false readings of every block.

use lattice_ledger::{Effects, Ledger};
use lattice_protocol::{BlockReading, Entry, Finding, HexBytes, Reading, Signed};
use lattice_testnet::{
    plan::Plan,
    scenario::Scenario,
    sim::{MEDIAN_PROBE_NS, Timing, simulate_against},
    summary::Summary,
};
use rayon::prelude::*;

/// The envelope's load on each.
const SETTING: &str = "duration = '2m'
    network = { validators = 384, shards = 17 }
    hardware.jitter = 0.12
    traffic = { work = '550ms', workload = 'memory' }
    groups = { liars = { count = 128 }, upgraded = { count = 115 } }
    event = [
        { at = '0s', kind = 'withhold', group = 'liars' },
        { at = '20s', kind = 'censor', group = 'liars' },
        { at = '20s', kind = 'lag', group = 'liars', delay = '300ms' },
        { at = '60s', until = '120s', kind = 'hardware-change', group = 'upgraded', factor = 0.6 },
    ]";

fn summary(seed: u64, percent: u64) -> Summary {
    let plan = Plan::new(Scenario { seed, ..Scenario::parse(SETTING).unwrap() });
    let readings = |ledger: &Ledger, _: &_, _: &Effects| {
        let mut entries = Vec::new();
        for open in ledger.open_blocks().filter(|open| open.logged_us == ledger.now_us()) {
            let work = plan.block(open.block.shard, open.block.slot).unwrap().work;
            let time_us = work.as_micros() as u64 * percent / 100;
            let probe_ns = MEDIAN_PROBE_NS as u32;
            let reading =
                Reading { finding: Finding::Valid, time_us, ratio_ppm: 1_000_000, probe_ns };
            entries.extend(plan.groups["liars"].iter().map(|&validator| {
                let message = BlockReading { validator, block: open.reference, reading };
                Entry::Reading(Signed { message, signature: HexBytes([0; 64]) })
            }));
        }
        entries
    };
    Summary::of(&simulate_against(plan.clone(), Timing::default(), |_, _| {}, readings))
}

#[test]
fn readings_at_a_third_of_the_time_make_no_block_late() {
    (1..=30).into_par_iter().for_each(|seed| {
        let summary = summary(seed, 37);
        assert!(summary.promises_held, "{summary}");
    });
}
