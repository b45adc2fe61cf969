use super::*;
use crate::plan::{FOR_GOOD, Reform};
use lattice_ordering::{Ticket, term_of};
use lattice_protocol::{ERA_VIEWS, Secret};

#[test]
fn seeds_with_reforms_keep_every_promise() {
    for seed in [64, 70, 76] {
        let summary = run(&Plan::new(seed)).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert!(summary.handovers > 0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn a_wiped_machine_that_is_needed_follows_eras_in_which_every_key_has_changed() {
    let faults = vec![(5000, crash(0, Aftermath::EmptyMachine, Millis::MAX))];
    let mut plan = plan(4, 130_000, faults);
    let rotations = |nth| {
        (0..4).map(move |seat| (10_000 + 50_000 * Millis::from(nth), Reform::Rotate(seat, nth)))
    };
    plan.reforms = rotations(0).chain(rotations(1)).collect();
    let summary = run(&plan).unwrap();
    assert!(summary.handovers >= 2 && summary.snapshots_installed > 0, "{summary:?}");
}

#[test]
fn exactly_a_quorum_casts_again_the_votes_that_its_rotations_drop() {
    for seed in 0..3 {
        let mut plan = plan(4, 50_000, vec![(1000, crash(3, Aftermath::Kill, Millis::MAX))]);
        plan.traffic.scenario = "traffic.work = '200ms'
            event = [{ at = '0s', kind = 'invalid-blocks', per_minute = 12 }]"
            .into();
        plan.reforms = vec![(2000, Reform::Rotate(seed as u16 % 3, 0))];
        let summary = run(&Plan { seed, ..plan }).unwrap_or_else(|e| panic!("seed {seed} {e:#}"));
        assert_eq!(summary.handovers, 1, "seed {seed}");
    }
}

#[test]
fn exactly_a_quorum_goes_on_when_one_of_its_seats_changes_hands() {
    let mut plan = plan(
        7,
        100_000,
        [5, 6].map(|dead| (1000, crash(dead, Aftermath::Kill, Millis::MAX))).into(),
    );
    plan.reforms =
        vec![(2000, Reform::Reseat(1)), (2000, Reform::Rules), (2000, Reform::Producer(0))];
    let summary = run(&plan).unwrap();
    assert!(summary.handovers > 0 && summary.folders_lost == 1, "{summary:?}");
}

#[test]
fn exactly_a_quorum_goes_on_when_half_of_its_seats_change_hands() {
    let dead = [4, 5].map(|dead| (6000, crash(dead, Aftermath::Kill, Millis::MAX)));
    let mut plan = plan(6, 100_000, dead.into());
    plan.reforms = vec![(8000, Reform::Reseat(0)), (8000, Reform::Reseat(1))];
    let summary = run(&plan).unwrap();
    let seen = (summary.handovers, summary.folders_lost, summary.outcome);
    assert_eq!(seen, (1, 2, crate::Outcome::Recovered));
}

#[test]
fn new_operators_that_restart_before_their_handover_are_intact_after_it() {
    let dead = [4, 5].map(|dead| (6000, crash(dead, Aftermath::Kill, Millis::MAX)));
    let restarts = [0, 1].map(|seat| (20_000, Fault::RestartSuccessor(seat)));
    let mut plan = plan(6, 100_000, [dead, restarts].concat());
    plan.reforms = vec![(8000, Reform::Reseat(0)), (8000, Reform::Reseat(1))];
    let summary = run(&plan).unwrap();
    assert_eq!((summary.handovers, summary.outcome), (1, crate::Outcome::Recovered));
}

#[test]
fn a_handover_reaches_machines_that_hear_of_it_only_through_others() {
    let is_cut = |&(a, b): &(usize, usize)| a.abs_diff(b) > 1;
    let cut = (0..7).flat_map(|a| (0..7).map(move |b| (a, b))).filter(is_cut).collect();
    let mut plan = plan(7, 20_000, vec![(20_000, Fault::Partition { cut, lasts: FOR_GOOD })]);
    plan.reforms = (0..7).map(|seat| (2000, Reform::Rotate(seat, 0))).collect();
    plan.faults.push((90_000, Fault::Backup(0)));
    assert!(run(&plan).unwrap().handovers > 0);
}

#[test]
fn double_signers_that_have_lost_their_seats_no_longer_count() {
    let mut plan = with_two_liars(plan(10, 120_000, Vec::new()), Trick::DoubleSign);
    plan.reforms = vec![(2000, Reform::Reseat(1)), (2000, Reform::Reseat(2))];
    assert!(run(&plan).unwrap().handovers > 0);
}

/// The liars rotate to keys that would win the next era's first terms, were the seed of the tickets
/// still the one that is known beforehand. They would then censor for over a minute.
#[test]
fn liars_cannot_choose_keys_that_win_a_run_of_terms() {
    const KEYS_TRIED: u16 = 2000;
    let (validators, gang) = (22, Vec::from_iter(0..7));
    // Blocks keep coming until the era has begun, whenever that is.
    let traffic = Traffic { lasts: 45_000, ..Traffic::default() };
    let mut plan = Plan { seed: 9, traffic, ..plan(validators, 35_000, Vec::new()) };
    plan.healed = (gang.len()..validators.into()).collect();
    let keys = Keys::new(plan.seed, validators);
    let draw = |seat, secret: &Secret, term| {
        Ticket::draw(&keys.committee, keys.network(), seat, secret, term)
    };
    let best_honest = |term| {
        let honest = (7..validators).filter_map(|seat| draw(seat, keys.secret(seat), term));
        honest.reduce(|best, other| if other.beats(&best) { other } else { best }).unwrap()
    };
    let rivals: Vec<_> = (term_of(ERA_VIEWS + 1)..).take(30).map(best_honest).collect();
    let mut won = 0;
    for &liar in &gang {
        let lies = Lies { tricks: vec![Trick::Dawdle], gang: gang.clone() };
        plan.hosts[usize::from(liar)].lies = Some(lies);
        let run_of = |nth| {
            let key = keys.spare(liar, nth);
            let wins =
                |best: &&Ticket| draw(liar, &key, best.term).is_some_and(|it| it.beats(best));
            (rivals[won..].iter().take_while(wins).count(), nth)
        };
        let spares = ((liar + 1) * KEYS_TRIED..).take(KEYS_TRIED.into());
        let (terms, nth) = spares.map(run_of).max().unwrap();
        plan.reforms.push((0, Reform::Rotate(liar, nth)));
        won += terms;
    }
    assert!(won >= 15, "{won}");
    assert!(run(&plan).unwrap().handovers > 0);
}
