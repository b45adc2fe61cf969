//! P5 where some validators cannot get a block's data.

use super::*;
use crate::{records::BlockRecord, scenario::Scenario, sim::simulate_with};
use lattice_protocol::{Entry, Pass, PassCause, Signed};

/// Of 40 validators, five get the data of the invalid blocks. None gets any from 30 s to 110 s.
fn scarce() -> Plan {
    let text = "duration = '60s'\nnetwork = { validators = 40, shards = 2 }\n\
        groups = { fed = { count = 5 } }\n\
        event = [{ at = '0s', until = '20s', kind = 'invalid-blocks', per_minute = 6, group = 'fed', \
        data_for = 'fed' }, { at = '30s', until = '110s', kind = 'no-data', group = 'all' }]";
    Plan::new(Scenario::parse(text).unwrap())
}

static SCARCE: LazyLock<Records> = LazyLock::new(|| simulate(scarce(), Timing::default()));

fn p5_breaches(doctor: impl FnOnce(&mut Records)) -> usize {
    let mut records = SCARCE.clone();
    doctor(&mut records);
    Audit::of(&records).breach_count(P5)
}

fn find(records: &mut Records, is_it: impl Fn(&BlockRecord) -> bool) -> &mut BlockRecord {
    records.blocks.iter_mut().find(|block| is_it(block)).unwrap()
}

/// Gives the block a copy of the first verdict, as a rejection at this moment.
fn reject(records: &mut Records, is_it: impl Fn(&BlockRecord) -> bool, reason: Reason, at_s: f64) {
    let block = find(records, is_it);
    block.final_s = Some(at_s);
    let (shard, slot, decision) = (block.shard, block.slot, Decision::Reject);
    let verdict =
        Verdict { shard, slot, decision, reason: Some(reason), ..records.verdicts[0].clone() };
    records.verdicts.retain(|it| (it.shard, it.slot) != (shard, slot));
    records.verdicts.push(verdict);
}

fn is_withheld(block: &BlockRecord) -> bool {
    block.truth == Truth::Invalid
}

fn is_in_the_outage(block: &BlockRecord) -> bool {
    (35.0..45.0).contains(&block.submitted_s)
}

#[test]
fn p5_lets_blocks_wait_while_no_quorum_can_get_their_data() {
    let mut records = SCARCE.clone();
    assert_eq!(Audit::of(&records).broken(), []);
    assert_eq!(find(&mut records, is_withheld).final_s, None);
    assert!(find(&mut records, is_in_the_outage).final_s > Some(110.0));
}

#[test]
fn p5_still_fails_a_late_block_whose_data_was_served() {
    let ending_at = |is_it: fn(&BlockRecord) -> bool, final_s| {
        p5_breaches(|records| {
            (find(records, is_it).final_s, records.measurements.end_s) = (final_s, 400.0);
        })
    };
    assert_eq!(
        [Some(170.0), Some(170.1), None].map(|it| ending_at(is_in_the_outage, it)),
        [0, 1, 1]
    );
    let is_early = |block: &BlockRecord| block.truth == Truth::Good && block.submitted_s < 10.0;
    assert_eq!(ending_at(is_early, Some(150.1)), 1, "the time before the outage counts");
    let feed_a_quorum = |records: &mut Records| {
        records.plan.groups.insert("fed".into(), (0..QUORUM).collect());
        records.measurements.end_s = 400.0;
    };
    assert_eq!(
        p5_breaches(feed_a_quorum),
        SCARCE.blocks.iter().filter(|it| is_withheld(it)).count()
    );
}

#[test]
fn p5_fails_an_open_dispute_that_waits_for_data() {
    assert_eq!(p5_breaches(|records| find(records, is_withheld).disputed_s = Some(20.0)), 1);
}

#[test]
fn p5_fails_any_rejection_for_lack_of_data() {
    for reason in [Reason::Unavailable, Reason::Unchecked, Reason::Refused] {
        for is_it in [is_withheld, is_in_the_outage] {
            assert_eq!(
                p5_breaches(|records| reject(records, is_it, reason, 60.0)),
                1,
                "{reason:?}"
            );
        }
    }
}

#[test]
fn p5_fails_a_refusal_although_the_liars_who_have_the_data_are_over_a_third() {
    let refuse = |records: &mut Records| {
        records.plan.groups.insert("fed".into(), (0..QUORUM - 1).collect());
        reject(records, is_withheld, Reason::Refused, 60.0);
    };
    assert_eq!(p5_breaches(refuse), 1);
}

/// The first breach of P5 in a run whose validators sign something else than their lanes find.
fn with_planted(fault: impl Fn(&mut Entry)) -> String {
    let records = simulate_with(scarce(), Timing::default(), |_, entry| fault(entry), |_, _| {});
    Audit::of(&records).0.into_iter().find(|it| it.promise == P5).unwrap().breaches.remove(0)
}

#[test]
fn p5_catches_lanes_that_vote_against_a_block_for_lack_of_data() {
    let breach = with_planted(|entry| {
        if let Entry::Pass(Signed {
            message: Pass { cause: cause @ PassCause::NoData, .. }, ..
        }) = entry
        {
            *cause = PassCause::Unavailable;
        }
    });
    assert!(breach.contains("lacked its data"), "{breach}");
}

#[test]
fn p5_catches_lanes_that_park_a_block_whose_data_they_have() {
    let breach = with_planted(|entry| {
        if let Entry::Reading(Signed { message: read, signature }) = *entry
            && read.block.shard == 1
        {
            let message =
                Pass { validator: read.validator, block: read.block, cause: PassCause::NoData };
            *entry = Entry::Pass(Signed { message, signature });
        }
    });
    assert!(breach.starts_with("shard 1") && breach.contains("not final"), "{breach}");
}

/// Its blocks have a megabyte, and go without it until 70 s. A run ends a minute after its last block.
fn withholding(group: &str) -> Plan {
    let text = format!(
        "duration = '20s'\nnetwork = {{ validators = 40, shards = 2 }}\ntraffic.bytes = 1000000\n\
         groups.one.count = 1\n[[event]]\nkind = 'withhold-data'\nat = '0s'\nuntil = '70s'\n{group}"
    );
    Plan::new(Scenario::parse(&text).unwrap())
}

#[test]
fn withheld_bytes_excuse_a_block_only_until_some_validator_has_them() {
    for (group, served_s) in [("", 70.0), ("group = 'one'", 0.0)] {
        let mut records = simulate(withholding(group), Timing::default());
        assert_eq!(Audit::of(&records).broken(), []);
        assert!((served_s..served_s + 10.0).contains(&records.blocks[0].final_s.unwrap()));
        records.measurements.end_s = 400.0;
        for (late_s, breaches) in [(59.9, 0), (60.1, 1)] {
            records.blocks[0].final_s = Some(served_s + late_s);
            assert_eq!(Audit::of(&records).breach_count(P5), breaches, "{group}");
        }
    }
}

#[test]
fn p5_fails_a_verdict_for_bytes_that_are_withheld() {
    let mut records = simulate(withholding(""), Timing::default());
    reject(&mut records, |_| true, Reason::Unavailable, 30.0);
    assert_eq!(Audit::of(&records).breach_count(P5), 1);
}

#[test]
fn p7_allows_a_dispute_to_run_out_for_lack_of_data_only_if_a_liar_opened_it() {
    let mut records = SCARCE.clone();
    reject(&mut records, is_in_the_outage, Reason::Disputed, 90.0);
    let verdict = records.verdicts.last_mut().unwrap();
    (verdict.disputed, verdict.alarm) = (true, Some(Alarm::NoQuorum));
    let audit = Audit::of(&records);
    assert_eq!([P5, P7].map(|promise| audit.breach_count(promise)), [0, 1]);
}
