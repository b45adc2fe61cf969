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
fn a_child_has_its_minute_from_its_parents_verdict() {
    let late_after = |parents_wait_s: f64| {
        let mut records = LINKED.clone();
        let (&(shard, slot), &parent) = records.plan.parents.iter().nth(1).unwrap();
        for block in records.blocks.iter_mut().filter(|it| it.shard == shard) {
            let wait_s =
                [(parent, parents_wait_s), (slot, 90.0)].into_iter().find(|it| it.0 == block.slot);
            block.final_s = wait_s.map(|it| block.submitted_s + it.1).or(block.final_s);
        }
        Audit::of(&records).breach_count(P5)
    };
    assert_eq!([late_after(50.0), late_after(10.0)], [0, 1]);
}
