use crate::{harness::*, planned::Planned};
use lattice_planner::{DutyKind, Fraction, Planner, Priority::*};
use lattice_protocol::*;

fn net() -> Planned {
    Planned::new(90, 3, 12)
}

#[test]
fn backers_and_checkers_start_at_the_logging_whatever_the_units() {
    for units in [1, u64::MAX] {
        let (mut net, block) = (net(), Block { units, ..block(0, 1) });
        net.act(|net| net.log_one(Entry::Block(signed(block))));
        let (block, order) = (block.reference(), net.net.order(block.reference()));
        assert_eq!(net.called(block, Seated), order[..15]);
        let kinds = [2, 3].map(|position| net.duty(order[position], block).unwrap().kind);
        assert_eq!((kinds, net.duty(order[15], block)), ([DutyKind::Back, DutyKind::Check], None));
    }
}

#[test]
fn a_silent_seat_is_hedged_and_then_written_off_for_later_blocks_too() {
    let mut net = net();
    let block = net.act(Net::submit);
    let mut seated = net.called(block, Seated);
    let silent = seated.remove(5);
    net.read(&seated, block, valid(400));
    net.wait(1);
    assert_eq!(net.called(block, Spare), net.net.order(block)[15..17]);
    net.wait(1);
    assert_eq!(net.called(block, Seated).len(), 3);
    net.read(&net.net.order(block)[15..17], block, valid(400));
    net.wait(3);
    assert_eq!((net.net.ledger.verdict_count(), net.planner.skipped()), (1, &[silent][..]));

    // With the usual settings, and lanes that keep up.
    for _ in 0..30 {
        let block = net.act(Net::submit);
        let holds_a_seat = net.net.order(block)[..15].contains(&silent);
        let mut seated = net.called(block, Seated);
        assert_eq!(seated.len(), if holds_a_seat { 17 } else { 15 });
        seated.retain(|&validator| validator != silent);
        net.read(&seated, block, valid(400));
    }

    // No one answers these, and their queues would bring stand-ins too.
    net.planner.settings.prompt = Fraction(100, 1);
    let later = std::iter::repeat_with(|| net.act(Net::submit)).take(30).collect::<Vec<_>>();
    for block in later {
        let holds_a_seat = net.net.order(block)[..15].contains(&silent);
        assert_eq!(net.called(block, Seated).len(), if holds_a_seat { 17 } else { 15 });
    }
}

#[test]
fn no_one_is_blamed_for_a_block_that_most_do_not_answer() {
    let mut net = net();
    let block = net.act(Net::submit);
    net.read(&net.called(block, Seated)[..5], block, valid(400));
    net.wait(7);
    assert_eq!((net.called(block, Seated).len(), net.planner.skipped()), (10, &[][..]));
}

#[test]
fn no_more_than_a_third_are_named_however_many_are_late() {
    let mut net = net();
    // Each block's last five seats are silent, and in the end nearly everyone has held one.
    let most = (0..80).map(|_| {
        let block = net.act(Net::submit);
        net.read(&net.net.order(block)[..10], block, valid(100));
        net.planner.skipped().len()
    });
    assert_eq!(most.max(), Some(30));
}

#[test]
fn one_old_block_in_20_s_is_run_by_everyone_also_by_those_who_have_restarted() {
    let mut net = net();
    let blocks = [(); 2].map(|()| net.act(Net::submit));
    net.wait(36);
    net.planner = Planner::default();
    net.wait(1);
    let rescued = |net: &Planned| blocks.map(|block| net.called(block, Seated).len() == 90);
    let first = rescued(&net);
    net.wait(5);
    assert_eq!((first[0] != first[1], rescued(&net)), (true, [first[1], first[0]]));
}

#[test]
fn a_shard_that_floods_waits_behind_the_others() {
    let mut net = Planned::new(4, 1, 3);
    let blocks = [block(0, 1), block(0, 2), block(1, 1)];
    blocks.iter().for_each(|&it| _ = net.act(|net| net.log_one(Entry::Block(signed(it)))));
    let duties =
        net.planner.agenda(&net.net.ledger, net.net.order(blocks[2].reference())[0]).duties;
    assert_eq!(duties.last().unwrap().block, blocks[1]);
}

#[test]
fn two_stand_in_for_a_seat_whose_queue_is_longer_than_both_of_theirs() {
    let mut net = Planned::new(300, 3, 12);
    let blocks: Vec<_> = (0..24).map(|nth| block(nth % 4, u32::from(nth) + 1)).collect();
    let entries: Vec<_> = blocks.iter().map(|&it| Entry::Block(signed(it))).collect();
    net.act(|net| net.after(SECOND / 2, &entries));
    let spared = |block: &Block| {
        let (order, seated) =
            (net.net.order(block.reference()), net.called(block.reference(), Seated));
        let spared = order[..15].iter().filter(|id| !seated.contains(id)).count();
        assert_eq!(seated.len(), 15 + spared);
        spared
    };
    let spared: Vec<_> = blocks.iter().map(spared).collect();
    assert!(spared[..4] == [0; 4] && spared.iter().sum::<usize>() > 0, "{spared:?}");
}

#[test]
fn a_validator_whose_votes_keep_being_outvoted_is_skipped_and_told() {
    let (mut net, liar) = (net(), 7);
    for nth in 1..=5 {
        let block = net.act(Net::submit);
        net.read(&[liar], block, valid(2900));
        assert!(!net.planner.agenda(&net.net.ledger, liar).is_outvoted);
        while net.net.ledger.verdict_count() < nth {
            let mut seated = net.called(block, Seated);
            seated.retain(|&validator| validator != liar);
            net.read(&seated, block, valid(400));
        }
        assert!(net.planner.is_written_off(liar));
        assert_eq!(net.planner.skipped() == [liar], nth >= 2);
    }
    assert!(net.planner.agenda(&net.net.ledger, liar).is_outvoted);
}

#[test]
fn a_seat_stops_at_the_near_limit_and_runs_on_only_if_the_block_is_backed() {
    let mut net = net();
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    let task = |net: &Planned| net.duty(order[9], block).map(|it| (it.priority, it.depth_us));
    assert_eq!(task(&net), Some((Seated, 1_400_000)));
    net.log([pass(order[9], block)]);
    assert_eq!(task(&net), Some((IfBegun, 3 * SECOND)));
    net.read(&order[..3], block, valid(400));
    assert_eq!(task(&net), Some((Deferred, 3 * SECOND)));
}

#[test]
fn no_seat_stops_early_beside_backers_who_have_staked_nothing() {
    for (vouch, depth_us) in [(read as fn(_, _, _) -> _, 3 * SECOND), (report, 1_400_000)] {
        let mut net = net();
        let block = net.act(Net::submit);
        let order = net.net.order(block);
        net.log(order[..3].iter().map(|&by| vouch(by, block, valid(400))));
        assert_eq!(net.duty(order[9], block).unwrap().depth_us, depth_us);
    }
}

#[test]
fn a_block_that_many_support_and_too_few_vouch_for_is_asked_of_a_sample_at_a_time() {
    let mut net = Planned::new(60, 3, 12);
    let block = net.act(Net::submit);
    net.read(&net.called(block, Seated), block, valid(1200));
    assert_eq!(net.called(block, Seated), net.net.order(block)[15..30]);
}

#[test]
fn a_validator_whom_leaders_skip_says_hello_while_nothing_else_can_show_that_it_is_back() {
    let mut net = net();
    net.net.skipped = vec![7];
    net.wait(15);
    let is_due = |net: &Planned, id| net.planner.agenda(&net.net.ledger, id).hello_due;
    assert!(net.net.ledger.is_absent(7) && is_due(&net, 7) && !is_due(&net, 8));
    net.act(|net| net.greet([7]));
    assert!(!net.net.ledger.is_absent(7) && !is_due(&net, 7));
    net.wait(15);
    net.act(Net::submit);
    assert!(net.net.ledger.is_absent(7) && !is_due(&net, 7));
}

/// No walk has a margin of 35 among so few, so it takes over half of them.
#[test]
fn a_list_of_the_living_leaves_no_block_short_of_seats() {
    let mut net = Planned::new(30, 3, 30);
    net.act(|net| net.skip(0..10));
    for _ in 0..10 {
        let block = net.act(Net::submit);
        net.read(&net.called(block, Seated), block, valid(400));
        assert!(net.net.ledger.open_block(block.shard, block.slot).is_none());
    }
}

#[test]
fn a_rescue_puts_no_block_before_the_older_ones_of_a_lane_that_has_a_seat() {
    let mut net = Planned::new(4, 1, 3);
    let blocks = [1, 2].map(|slot| block(0, slot));
    blocks.iter().for_each(|&it| _ = net.act(|net| net.log_one(Entry::Block(signed(it)))));
    let seated = net.called(blocks[1].reference(), Seated);
    let on_both =
        net.called(blocks[0].reference(), Seated).into_iter().find(|it| seated.contains(it));
    for _ in 0..16 {
        net.wait(5);
        let duties = net.planner.agenda(&net.net.ledger, on_both.unwrap()).duties;
        assert_eq!(duties[0].block, blocks[0], "at {} us", net.net.ledger.now_us());
    }
}

#[test]
fn a_shard_gets_its_turn_back_once_those_who_were_against_its_block_are_written_off() {
    let mut net = Planned::new(300, 3, 12);
    let [opposed, other] = [block(0, 1), block(1, 1)];
    net.log([Entry::Block(signed(opposed))]);
    let (opposed, mut liars) = (opposed.reference(), Vec::new());
    // Each second seat lies, so neither margin comes nearer.
    for pair in net.net.order(opposed)[..160].chunks(2) {
        net.read(&pair[..1], opposed, valid(900));
        net.read(&pair[1..], opposed, valid(2900));
        liars.push(pair[1]);
    }
    net.log([Entry::Block(signed(other))]);
    let goes_first = |net: &Planned| {
        let rank = |block| (0..300).filter_map(|id| Some(net.duty(id, block)?.rank)).min();
        rank(opposed) < rank(other.reference())
    };
    assert!(!goes_first(&net));
    let outvoted = liars.iter().map(|&liar| (opposed, liar)).collect();
    let effects = lattice_ledger::Effects { outvoted, ..net.net.log(&[]) };
    net.planner.follow(&net.net.ledger, &effects);
    assert!(goes_first(&net));
}
