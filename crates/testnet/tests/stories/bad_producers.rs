//! A producer that floods honest backers with bad blocks, at full size.

use lattice_ledger::AlarmKind;
use lattice_protocol::Decision;
use lattice_testnet::{
    plan::{Plan, Truth},
    scenario::Scenario,
    sim::{Timing, simulate_with},
};
use std::time::Duration;

const FLOODER: u16 = 7;

#[test]
fn a_flood_of_bad_blocks_names_its_shard_and_slows_no_other() {
    for (truth, work_ms) in [(Truth::Slow, 3_600_000), (Truth::Invalid, 800)] {
        let scenario = Scenario::parse("duration = '60s'\nnetwork.slot = '1s'").unwrap();
        let mut plan = Plan::new(scenario);
        for block in &mut plan.blocks {
            if block.shard == FLOODER {
                (block.truth, block.work) = (truth, Duration::from_millis(work_ms));
            } else if (block.slot + u32::from(block.shard)) % 6 != 0 {
                // Never sent, which leaves the usual block every 6 s.
                block.due = Duration::from_secs(100_000);
            }
        }
        let (mut alarms, mut others_needed_margin) = (Vec::new(), false);
        let records = simulate_with(
            plan,
            Timing::default(),
            |_, _| {},
            |ledger, effects| {
                alarms.extend(effects.alarms.iter().map(|alarm| (alarm.kind, alarm.shard)));
                let mut others = ledger.open_blocks().filter(|open| open.block.shard != FLOODER);
                others_needed_margin |= others.any(|open| open.backing_margin > 3);
            },
        );
        assert_eq!(
            (alarms, others_needed_margin),
            (vec![(AlarmKind::BadProducer, Some(FLOODER))], false)
        );
        assert_eq!(records.verdicts.len(), 60 + 390);
        for verdict in &records.verdicts {
            assert_eq!(verdict.decision == Decision::Reject, verdict.shard == FLOODER);
            assert!(verdict.closed_us - verdict.logged_us < 15_000_000, "{verdict:?}");
        }
        let flood = records.verdicts.iter().filter(|verdict| verdict.shard == FLOODER);
        assert!(flood.filter(|verdict| verdict.logged_us < 63_000_000).count() <= 25);
    }
}
