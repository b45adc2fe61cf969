//! Among 48, a quarter of the voters rest in each view, and voters sleep through ticks. Seeds draw fewer.

use super::{crash, plan};
use crate::{
    Outcome,
    liar::{Lies, Trick},
    plan::Aftermath,
    run,
};

const VALIDATORS: u16 = 48;

/// The plan's healing then leaves exactly a quorum up, which needs every spare.
#[test]
fn a_power_cut_while_spares_rest_loses_nothing() {
    let cut = |machine| (12_000, crash(machine, Aftermath::PowerCut, 1000));
    let plan = plan(VALIDATORS, 20_000, (0..VALIDATORS.into()).map(cut).collect());
    assert_eq!(run(&plan).unwrap().outcome, Outcome::Recovered);
}

#[test]
fn liars_who_notarize_and_never_finalize_do_not_keep_the_spares_at_rest() {
    let mut plan = plan(VALIDATORS, 15_000, Vec::new());
    let gang = Vec::from_iter((0..VALIDATORS).step_by(4));
    for &liar in &gang {
        let tricks = vec![Trick::NeverFinalize];
        plan.hosts[usize::from(liar)].lies = Some(Lies { tricks, gang: gang.clone() });
    }
    plan.healed = (0..plan.hosts.len()).filter(|&index| plan.hosts[index].lies.is_none()).collect();
    plan.liars_stay = true;
    assert_eq!(run(&plan).unwrap().outcome, Outcome::Recovered);
}
