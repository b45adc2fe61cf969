//! A third that censors loaded lanes, and hints where no lean is safe from both camps.

use lattice_ledger::{Effects, Ledger};
use lattice_protocol::{Entry, HexBytes, Pass, PassCause, Signed};
use lattice_testnet::{
    audit::Promise,
    plan::Plan,
    scenario::Scenario,
    sim::{Timing, simulate_against},
    summary::Summary,
};

/// The smallest network whose lanes lean, with the envelope's load on each.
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

fn summary(seed: u64, percent: u32) -> Summary {
    let plan = Plan::new(Scenario { seed, ..Scenario::parse(SETTING).unwrap() });
    let hints = |ledger: &Ledger, _: &_, _: &Effects| {
        let mut entries = Vec::new();
        for open in ledger.open_blocks().filter(|open| open.logged_us == ledger.now_us()) {
            let work = plan.block(open.block.shard, open.block.slot).unwrap().work;
            let cause =
                PassCause::Unsure { estimate_us: (work * percent / 100).as_micros() as u32 };
            entries.extend(plan.groups["liars"].iter().map(|&validator| {
                let message = Pass { validator, block: open.reference, cause };
                Entry::Pass(Signed { message, signature: HexBytes([0; 64]) })
            }));
        }
        entries
    };
    Summary::of(&simulate_against(plan.clone(), Timing::default(), |_, _| {}, hints))
}

/// Any change to the lanes makes other seeds late, so this tries until one is.
#[test]
#[should_panic(expected = "blocks missed their minute")]
fn known_issue_hints_at_a_third_of_the_time_make_no_block_late() {
    for seed in 1..=30 {
        let summary = summary(seed, 37);
        assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
        assert!(summary.promises_held, "blocks missed their minute\n{summary}");
    }
}
