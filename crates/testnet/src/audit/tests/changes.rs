//! Runs in which seats, keys and rules change.

use super::*;
use crate::records::EraEnd;
use lattice_protocol::{Factor, Rules};

static CHANGES: LazyLock<Records> = LazyLock::new(|| {
    simulate(Plan::new(BuiltIn::find("small-changes").unwrap().scenario()), Timing::default())
});

fn broken_by(doctor: impl FnOnce(&mut Records)) -> Vec<Promise> {
    let mut records = CHANGES.clone();
    doctor(&mut records);
    Audit::of(&records).broken()
}

#[test]
fn every_planned_change_is_made_and_the_promises_hold() {
    assert_eq!(broken_by(|_| ()), []);
    let eras = &CHANGES.measurements.eras;
    assert_eq!(eras.iter().flat_map(|era| &era.rotated).count(), 10);
    assert!(eras.iter().any(|era| !era.replaced.is_empty()));
    let factor_of =
        |verdict: &Verdict| CHANGES.rules_at(verdict.logged_us).slash_factor.thousandths();
    let ends = [CHANGES.verdicts.first(), CHANGES.verdicts.last()];
    assert_eq!(ends.map(|verdict| factor_of(verdict.unwrap())), [2000, 2500]);
}

#[test]
fn a_slash_is_judged_by_the_rules_of_its_time() {
    let lenient =
        Rules { slash_factor: Factor::from_thousandths(1_000_000), ..CHANGES.plan.rules().clone() };
    let from = |time_us| {
        let rules = Some(lenient.clone());
        broken_by(|records| {
            records.measurements.eras.push(EraEnd { rules, ..EraEnd::new(64, time_us, &[]) });
            records.measurements.eras.sort_by_key(|era| era.time_us);
        })
    };
    assert_eq!((from(0), from(u64::MAX)), (vec![P1], vec![]));
}

#[test]
fn an_operator_who_was_never_slashed_keeps_its_seat_and_keys() {
    let is_left_alone = |id: &u16| {
        CHANGES.plan.events_of(*id).count() == 1
            && !CHANGES.verdicts.iter().any(|v| v.slashed.contains(id))
    };
    let honest = (0..30).find(is_left_alone).unwrap();
    assert_eq!(broken_by(|records| records.measurements.eras[0].replaced.push(honest)), [P6]);
    assert_eq!(broken_by(|records| records.measurements.eras[0].rotated.push(honest)), [P6]);
}

#[test]
fn shards_and_stakes_change_as_planned_and_the_audit_follows_them() {
    let scenario = BuiltIn::find("small-resizing").unwrap().scenario();
    let records = simulate(Plan::new(scenario), Timing::default());
    let open = (0..6).map(|shard| records.is_open_at(shard, u64::MAX));
    assert!(open.eq([false, false, true, true, true, true]));
    assert!(records.verdicts.iter().any(|verdict| verdict.shard == 5));
    assert_eq!(records.measurements.eras.iter().flat_map(|era| &era.stakes).count(), 13 + 2);

    let broken_by = |doctor: fn(&mut EraEnd)| {
        let mut records = records.clone();
        records.measurements.eras.iter_mut().for_each(doctor);
        Audit::of(&records).broken()
    };
    assert_eq!(broken_by(|_| ()), []);
    assert_eq!(broken_by(|era| era.stakes.clear()), [P6]);
    assert_eq!(broken_by(|era| era.stakes.push((0, 0))), [P6]);
    assert_eq!(broken_by(|era| era.shards.clear()), [P7]);
    assert_eq!(broken_by(|era| era.shards.push((2, false))), [P7]);
}

#[test]
fn a_change_that_no_proof_holds_breaks_p2() {
    let mut records = SMALL.clone();
    serve(&mut records, QUORUM);
    records.measurements.eras.push(EraEnd::new(64, u64::MAX, &[]));
    assert_eq!(Audit::of(&records).broken(), [P2]);
}

#[test]
fn replacing_the_slashed_keeps_liars_under_a_third_where_they_would_take_over() {
    let most_liars = |name| {
        let mut scenario = BuiltIn::find(name).unwrap().scenario();
        scenario.end_at(Duration::from_mins(20));
        Summary::of(&simulate(Plan::new(scenario), Timing::default())).most_liars_seated
    };
    let (kept, replaced) = (most_liars("steady"), most_liars("turnover"));
    assert!(kept > 300 && replaced < 100, "{kept} and {replaced} of 900");
}
