//! The heaviest loads and attacks under which good blocks should keep their minute on heights of 2 s.

use lattice_ledger::{Effects, Ledger};
use lattice_protocol::{Entry, HexBytes, Pass, PassCause, Signed};
use lattice_testnet::{
    audit::Promise,
    plan::Plan,
    records::Records,
    scenario::{BuiltIn, Scenario},
    sim::{Timing, simulate, simulate_against},
    summary::Summary,
};
use std::time::Duration;

fn slow_heights() -> Timing {
    Timing { height_interval: Some(Duration::from_secs(2)), ..Timing::default() }
}

#[track_caller]
fn assert_in_time(records: &Records) {
    let summary = Summary::of(records);
    assert!(summary.promises.broken().iter().all(|&it| it == Promise::P5), "{summary}");
    assert!(summary.promises_held, "blocks missed their minute\n{summary}");
}

/// Until a skip list names the dead, each block takes 70 runs in place of 41.
fn a_minutes_backlog(seed: u64) -> Records {
    let mut scenario = Scenario { seed, ..BuiltIn::find("outage-backlog").unwrap().scenario() };
    scenario.end_at(Duration::from_secs(190));
    simulate(Plan::new(scenario), slow_heights())
}

#[test]
fn a_minutes_backlog_keeps_its_minute_on_heights_of_two_seconds() {
    (33..73).for_each(|seed| assert_in_time(&a_minutes_backlog(seed)));
}

/// A third logs no honest answers when it leads, and says that it cannot run any block.
#[test]
fn the_heaviest_good_blocks_keep_their_minute_under_censors() {
    let text = "duration = '4m'\nnetwork = { validators = 300, shards = 13 }\n\
        groups.liars = { count = 100 }\n\
        event = [{ at = '0s', kind = 'withhold', group = 'liars' }, \
        { at = '20s', kind = 'censor', group = 'liars' }, \
        { at = '20s', kind = 'lag', group = 'liars', delay = '300ms' }]";
    for seed in 100..116 {
        let mut plan = Plan::new(Scenario { seed, ..Scenario::parse(text).unwrap() });
        plan.blocks.iter_mut().for_each(|block| block.work = Duration::from_millis(800));
        let liars = plan.groups["liars"].clone();
        let passes = |ledger: &Ledger, _: &_, _: &Effects| {
            let new = ledger.open_blocks().filter(|open| open.logged_us == ledger.now_us());
            let pass = |block, validator| {
                let message = Pass { validator, block, cause: PassCause::Unavailable };
                Entry::Pass(Signed { message, signature: HexBytes([0; 64]) })
            };
            new.flat_map(|open| liars.iter().map(move |&id| pass(open.reference, id))).collect()
        };
        assert_in_time(&simulate_against(plan, slow_heights(), |_, _| {}, passes));
    }
}
