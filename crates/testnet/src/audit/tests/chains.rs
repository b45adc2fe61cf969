//! Shards whose blocks name their parents.

use super::*;
use lattice_protocol::{Extension, Manifest, Note};

static LINKED: LazyLock<Records> = LazyLock::new(|| {
    let mut scenario = BuiltIn::find("small").unwrap().scenario();
    (scenario.traffic.linked_shards, scenario.slot) = (4, Duration::from_secs(2));
    scenario.traffic.work = Duration::from_millis(100);
    simulate(Plan::new(scenario), Timing::default())
});

/// After `doctor` has had the first undisputed verdict that `is_it`.
fn broken_by(is_it: fn(&Verdict) -> bool, doctor: fn(&mut Verdict, Manifest)) -> Vec<Promise> {
    let mut records = LINKED.clone();
    let verdict = records.verdicts.iter_mut().find(|it| !it.disputed && is_it(it)).unwrap();
    doctor(verdict, verdict.statement().unwrap());
    Audit::of(&records).broken()
}

#[test]
fn a_linked_run_keeps_its_promises_and_its_shards_go_on_after_bad_blocks() {
    assert_eq!(Audit::of(&LINKED).broken(), []);
    let first_orphan = LINKED.verdicts.iter().position(Verdict::is_orphan).unwrap();
    let (shard, later) = (LINKED.verdicts[first_orphan].shard, &LINKED.verdicts[first_orphan..]);
    assert!(later.iter().any(|it| it.shard == shard && it.decision == Decision::Accept));
}

#[test]
fn an_orphan_that_is_accepted_or_could_have_been_breaks_p7() {
    let accept = |it: &mut Verdict, block| {
        (it.decision, it.extension) = (Decision::Accept, Extension::stating(&block))
    };
    assert_eq!(broken_by(Verdict::is_orphan, accept), [P7]);
    let disown = |it: &mut Verdict, block| {
        (it.decision, it.extension) =
            (Decision::Reject, Extension::stating(&block).and(Note::Orphan))
    };
    assert_eq!(broken_by(|it| it.decision == Decision::Accept, disown), [P7]);
    assert_eq!(broken_by(Verdict::is_orphan, |it, _| it.alarm = Some(Alarm::Inconclusive)), [P7]);
}

#[test]
fn a_childs_minute_does_not_begin_anew_at_its_parents_verdict() {
    assert_eq!(late_in_a_chain([(0.0, 50.0), (2.0, 61.0), (4.0, 63.0)]), 0);
    assert_eq!(late_in_a_chain([(0.0, 50.0), (2.0, 90.0), (4.0, 130.0)]), 2);
}

#[test]
fn it_begins_once_all_its_open_ancestors_are_submitted() {
    assert_eq!(late_in_a_chain([(40.0, 90.0), (2.0, 95.0), (4.0, 99.0)]), 0);
    assert_eq!(late_in_a_chain([(40.0, 90.0), (2.0, 95.0), (4.0, 101.0)]), 1);
}

/// Gives three blocks in a row these times of submission and of verdict, and counts P5's breaches.
fn late_in_a_chain(lives: [(f64, f64); 3]) -> usize {
    let mut records = LINKED.clone();
    let parents = &records.plan.parents;
    let line = |(&(shard, last), &middle): (&(u16, u32), &u32)| {
        let first = *parents.get(&(shard, middle))?;
        parents.contains_key(&(shard, first)).then_some((shard, [first, middle, last]))
    };
    let (shard, slots) = parents.iter().find_map(line).unwrap();
    for block in records.blocks.iter_mut().filter(|it| it.shard == shard) {
        if let Some(nth) = slots.iter().position(|&slot| slot == block.slot) {
            (block.submitted_s, block.final_s) = (lives[nth].0, Some(lives[nth].1));
        }
    }
    Audit::of(&records).breach_count(P5)
}
