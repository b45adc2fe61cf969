use crate::harness::*;
use lattice_ledger::{AlarmKind, Phase};
use lattice_protocol::*;

/// Has the drawn backers answer until the block is backed or rejected. Those who vouch are quicker.
fn is_backed(net: &mut Net, vouches: impl Fn(ValidatorId) -> bool) -> bool {
    let block = net.submit();
    while let Some(open) = net.ledger.open_block(block.shard, block.slot) {
        if open.phase == Phase::Checking {
            net.report_all(&net.checkers(block), block, valid(400));
            return true;
        }
        let (vouchers, others): (Vec<_>, Vec<_>) =
            net.backers(block).into_iter().partition(|&v| vouches(v));
        if vouchers.is_empty() {
            net.log(&others.iter().map(|&v| pass(v, block)).collect::<Vec<_>>());
        } else {
            net.report_all(&vouchers, block, valid(400));
        }
    }
    false
}

/// Leaves four blocks contested, and returns the alarms that the last raised.
fn flood(net: &mut Net) -> Vec<AlarmKind> {
    let contest = |_| {
        let block = net.submit();
        net.log(&net.backers(block).iter().map(|&v| pass(v, block)).collect::<Vec<_>>()).alarms
    };
    (0..4).flat_map(contest).map(|alarm| alarm.kind).collect()
}

#[test]
fn a_third_backs_a_lone_bad_block_only_by_the_luck_of_the_first_draw() {
    let mut net = Net::new(900, 3, 30);
    let is_backed_alone = |_: &u32| {
        net.wait(60);
        is_backed(&mut net, |v| v % 3 == 0)
    };
    let backed = (0..300).filter(is_backed_alone).count();
    // Three of five come from a third in 21% of draws.
    assert!((45..85).contains(&backed), "{backed}");
}

#[test]
fn in_a_flood_a_third_backs_one_bad_block_in_64() {
    let mut backed = 0;
    for round in 0..20 {
        let mut net = Net::new(900, 3, 30);
        net.wait(round);
        assert_eq!(flood(&mut net), [AlarmKind::BadBlockFlood]);
        backed += (0..32).filter(|_| is_backed(&mut net, |v| v % 3 == 0)).count();
    }
    assert!(backed <= 20, "{backed}");
}

#[test]
fn a_third_that_passes_cannot_keep_a_good_block_from_being_backed() {
    for (validators, checkers) in [(900, 30), (200, 30), (60, 8), (30, 6)] {
        let mut net = Net::new(validators, 3, checkers);
        flood(&mut net);
        assert!((0..100).all(|_| is_backed(&mut net, |v| v % 3 != 0)), "{validators}");
    }
}

#[test]
fn the_margin_is_asked_of_every_block_only_until_shortly_after_a_flood() {
    let mut net = Net::new(900, 3, 30);
    let first_draw = |net: &mut Net| {
        let block = net.submit();
        net.backers(block).len()
    };
    flood(&mut net);
    assert_eq!(first_draw(&mut net), 8);
    net.wait(50);
    net.wait(60);
    assert_eq!(first_draw(&mut net), 5);
}

/// Has the drawn backers give their answers, one height a second. Returns the phase after backing,
/// or `None` for a rejection, and the seconds that it took.
fn back(
    net: &mut Net,
    answer: impl Fn(ValidatorId, BlockRef, u64) -> Option<Entry>,
) -> (Option<Phase>, u64) {
    let block = net.submit();
    let mut seconds = 0;
    loop {
        let phase = net.ledger.open_block(block.shard, block.slot).map(|open| open.phase);
        if phase != Some(Phase::Backing) {
            return (phase, seconds);
        }
        let answers = net.backers(block).into_iter().filter_map(|v| answer(v, block, seconds));
        net.after(SECOND, &answers.collect::<Vec<_>>());
        seconds += 1;
    }
}

#[test]
fn a_bad_block_is_rejected_without_waiting_for_a_dead_third() {
    for validators in [7, 12, 30, 45, 51, 60, 80] {
        let mut net = Net::new(validators, 3, validators / 4);
        for _ in 0..30 {
            let is_dead = |v| v < validators / 3;
            let (phase, seconds) =
                back(&mut net, |v, block, _| (!is_dead(v)).then(|| pass(v, block)));
            assert!(phase.is_none() && seconds <= 17, "{validators}: {phase:?} after {seconds} s");
        }
    }
}

#[test]
fn a_third_that_passes_and_censors_the_rest_for_half_a_minute_rejects_no_good_block() {
    for validators in [7, 12, 30, 45, 51, 60, 80] {
        for round in 0..10 {
            let mut net = Net::new(validators, 3, validators / 4);
            net.wait(round);
            let (phase, _) = back(&mut net, |v, block, seconds| match v < validators / 3 {
                true => Some(pass(v, block)),
                false => (seconds >= 30).then(|| report(v, block, valid(400))),
            });
            assert_eq!(phase, Some(Phase::Checking), "{validators}");
        }
    }
}
