//! All validators behind one queue that counts packets.

use super::plan;
use crate::{
    Millis, Plan, Summary,
    network::Weather,
    plan::{Fault, Traffic},
    run,
};

const PAUSED_AT: Millis = 12_000;
const PAUSED_FOR: Millis = 12_000;

/// Two-fifths are paused, so the log stands still, and then they answer all that has waited for them.
fn outage(validators: u16, packets_for_each: u64) -> Summary {
    let all = usize::from(validators);
    let pause = |machine| Fault::Pause { machine, lasts: PAUSED_FOR, clock_runs: true };
    let mut faults = vec![
        (0, Fault::Weather(Weather { delay: 50, ..Weather::default() })),
        (8000, Fault::SharedQueue { packets_a_second: packets_for_each * all as u64 }),
    ];
    faults.extend((0..all).filter(|machine| machine % 5 < 2).map(|it| (PAUSED_AT, pause(it))));
    let scenario = "traffic.work = '20ms'".into();
    let traffic = Traffic { scenario, liars: Vec::new(), lasts: PAUSED_FOR };
    let plan = plan(validators, PAUSED_AT + PAUSED_FOR, faults);
    run(&Plan { traffic, healed: (0..all).collect(), ..plan }).unwrap()
}

/// As 900 validators behind a queue of 72,000 packets a second. In a calm they need a quarter of that.
#[test]
fn the_answer_to_an_outage_does_not_keep_a_shared_queue_full() {
    let summary = outage(100, 80);
    assert!(summary.longest_wait_ms < 30_000, "{summary:?}");
}
