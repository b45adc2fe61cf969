//! A lie that is told only in readings costs no stake, so it must show.

use crate::harness::*;
use lattice_ledger::INITIAL_STAKE;
use lattice_protocol::*;

const VALIDATORS: ValidatorId = 90;

fn is_liar(validator: ValidatorId) -> bool {
    validator.is_multiple_of(3)
}

/// Everyone reads a new block at once, and stops at `overrun`.
fn run(net: &mut Net, time_ms: impl Fn(ValidatorId) -> u64) -> Vec<ValidatorId> {
    let block = net.submit();
    let reading = |by| if time_ms(by) < 3000 { valid(time_ms(by)) } else { overrun() };
    let readings = Vec::from_iter((0..VALIDATORS).map(|by| read(by, block, reading(by))));
    let effects = net.after(3 * SECOND, &readings);
    assert_eq!(effects.verdicts.len(), 1);
    effects.outvoted.into_iter().map(|(_, validator)| validator).collect()
}

fn flagged(net: &Net) -> Vec<ValidatorId> {
    let is_flagged = |&id: &_| net.ledger.validator(id).conduct.is_flagged(net.ledger.now_us());
    (0..VALIDATORS).filter(is_flagged).collect()
}

fn liars() -> Vec<ValidatorId> {
    (0..VALIDATORS).filter(|&id| is_liar(id)).collect()
}

#[test]
fn a_third_that_votes_against_good_blocks_is_counted_and_flagged_until_it_stops() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    for _ in 0..8 {
        assert_eq!(flagged(&net), [0; 0]);
        assert_eq!(run(&mut net, |by| if is_liar(by) { 3000 } else { 800 }), liars());
    }
    assert_eq!(flagged(&net), liars());
    let counts = |id| {
        let work = net.ledger.work(id);
        (work.readings, work.outvoted, net.ledger.validator(id).stake)
    };
    assert_eq!([0, 1].map(counts), [(8, 8, INITIAL_STAKE), (8, 0, INITIAL_STAKE)]);
    run(&mut net, |_| 800);
    assert_eq!(flagged(&net), [0; 0]);
}

/// Such a vote is both for the block and against it.
#[test]
fn so_is_one_that_calls_them_just_short_enough() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    (0..8).for_each(|_| _ = run(&mut net, |by| if is_liar(by) { 2000 } else { 800 }));
    assert_eq!(flagged(&net), liars());
}

#[test]
fn so_is_one_that_calls_every_block_quick_without_running_it_though_it_is_not_outvoted() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    for _ in 0..8 {
        assert_eq!(run(&mut net, |by| if is_liar(by) { 80 } else { 550 }), [0; 0]);
    }
    assert_eq!(flagged(&net), liars());
}

#[test]
fn true_votes_on_good_blocks_do_not_hide_lies_on_the_few_bad_ones() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    for _ in 0..8 {
        assert_eq!(run(&mut net, |by| if is_liar(by) { 900 } else { 4000 }), liars());
        (0..20).for_each(|_| _ = run(&mut net, |_| 500));
    }
    assert_eq!(flagged(&net), liars());
    net.wait(3600);
    assert_eq!(flagged(&net), [0; 0]);
}

#[test]
fn refusals_of_blocks_far_below_the_limit_are_flagged_and_missing_data_is_not() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    for _ in 0..8 {
        let block = net.submit();
        let vote = |by| match by {
            0 => pass(by, block),
            1 => unable(by, block),
            _ => read(by, block, valid(550)),
        };
        assert_eq!(net.log(&Vec::from_iter((0..VALIDATORS).map(vote))).outvoted.len(), 2);
    }
    assert_eq!(flagged(&net), [0], "a producer can keep its data from anyone");
}

/// Validator 1 always reads a half high, and 2 as much low. The others scatter as far, and a lying
/// third pushes each way in turn.
#[test]
fn blocks_near_a_limit_flag_no_honest_machine() {
    for (length_ms, lie_ms) in (700..=3000).step_by(100).flat_map(|it| [(it, 100), (it, 3000)]) {
        let mut net = Net::new(VALIDATORS, 3, 30);
        for round in 0..30 {
            let percent = |by| match by {
                1 => 150,
                2 => 67,
                _ => 67 + u64::from(Digest::of(&[&[round, by as u8]]).0[0]) * 83 / 255,
            };
            run(&mut net, |by| if is_liar(by) { lie_ms } else { length_ms * percent(by) / 100 });
            assert!(flagged(&net).into_iter().all(is_liar), "{length_ms} ms beside {lie_ms} ms");
        }
    }
}

#[test]
fn those_whom_a_producer_gave_its_data_are_not_outvoted_by_the_rest() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    let block = net.submit();
    let vote = |by| if by < 9 { read(by, block, valid(400)) } else { unable(by, block) };
    let effects = net.log(&Vec::from_iter((0..VALIDATORS).map(vote)));
    assert_eq!((effects.verdicts[0].reason, effects.outvoted), (Some(Reason::Unavailable), vec![]));
}

/// Such liars help each block to its margin, so it closes before the others have one of their own.
#[test]
fn a_third_that_understates_every_block_is_flagged_though_only_the_samples_vote() {
    let mut net = Net::new(VALIDATORS, 3, 30);
    for _ in 0..200 {
        net.run_block(|by| Some(valid(if is_liar(by) { 82 } else { 550 })));
        assert!(flagged(&net).into_iter().all(is_liar));
    }
    assert!(liars().into_iter().all(|id| net.ledger.work(id).flags().eq(["often-refuted"])));
}

#[test]
fn a_machine_that_is_slower_than_its_probe_is_told_from_one_that_finds_other_results() {
    for (length_ms, flags_of_the_slow) in [(250, &[][..]), (550, &["often-outvoted"])] {
        let mut net = Net::new(VALIDATORS, 3, 30);
        for _ in 0..100 {
            net.run_block(|by| match by {
                0 => Some(valid(5 * length_ms)),
                1 => Some(reading(Finding::Invalid, length_ms)),
                _ => Some(valid(length_ms)),
            });
        }
        let flags = [0, 1].map(|id| Vec::from_iter(net.ledger.work(id).flags()));
        assert_eq!(flags, [flags_of_the_slow, &["often-refuted"]]);
    }
}
