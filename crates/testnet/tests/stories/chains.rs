//! Shards whose blocks name their parents.

use lattice_protocol::Decision;
use lattice_testnet::{
    plan::Plan,
    records::Records,
    scenario::Scenario,
    sim::{Timing, simulate, simulate_with},
    summary::Summary,
};

fn plan(text: &str) -> Plan {
    Plan::new(Scenario::parse(text).unwrap())
}

fn waits_s(records: &Records, is_counted: impl Fn(u16) -> bool) -> Vec<f64> {
    let blocks = records.blocks.iter().filter(|block| is_counted(block.shard));
    let mut waits = Vec::from_iter(blocks.map(|it| it.final_s.unwrap() - it.submitted_s));
    waits.sort_by(f64::total_cmp);
    waits
}

#[test]
fn links_add_under_a_tenth_to_the_median_wait_of_shards_that_are_faster_than_heights() {
    let [unlinked_s, linked_s] = [0, 8].map(|linked| {
        let text = format!(
            "duration = '30s'
            network = {{ validators = 100, shards = 8, slot = '1s', checkers = 12 }}
            hardware = {{ lanes = 4, jitter = 0.12 }}
            traffic = {{ work = '50ms', hot_shards = 3, hot_slot = '100ms', linked_shards = {linked} }}"
        );
        let records = simulate(plan(&text), Timing::default());
        assert!(Summary::of(&records).promises_held);
        assert!(records.verdicts.iter().all(|it| it.decision == Decision::Accept));
        let waits_s = waits_s(&records, |_| true);
        waits_s[waits_s.len() / 2]
    });
    assert!(linked_s <= 1.1 * unlinked_s, "{unlinked_s} s became {linked_s} s");
}

/// Among four, every lane that ran a descendant before the lapse is needed again after it.
#[test]
fn a_chain_behind_a_withheld_block_lapses_is_judged_again_and_delays_no_other_shard() {
    let text = "duration = '340s'
        network = { validators = 4, shards = 2, slot = '10s', backers = 1, checkers = 2 }
        traffic = { work = '20ms', skew = 9.0, linked_shards = 2, misled_for = '1h' }
        groups = { few = { count = 1 }, nobody = { count = 0 } }

        [[event]]
        at = '10s'
        until = '20s'
        kind = 'invalid-blocks'
        per_minute = 6
        group = 'nobody'
        data_for = 'few'";
    let (mut lapsed, mut waiting) = (0, 0);
    let records = simulate_with(
        plan(text),
        Timing::default(),
        |_, _| {},
        |ledger, effects| {
            (lapsed, waiting) = (lapsed + effects.lapsed.len(), ledger.waiting_blocks().count());
        },
    );
    let summary = Summary::of(&records);
    assert!(summary.promises_held && lapsed >= 30, "{lapsed} lapsed\n{summary}");
    assert_eq!(waiting, records.blocks.iter().filter(|it| it.shard == 0).count() - 1);
    assert!(waits_s(&records, |shard| shard == 1).last() < Some(&5.0));
}
