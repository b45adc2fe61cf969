use crate::{harness::*, planned::Planned};
use lattice_planner::{DutyKind, Planner, Priority::*, Span};
use lattice_protocol::*;

fn net() -> Planned {
    Planned::new(90, 3, 12)
}

/// Where along the order the urgent are, and the seated.
fn positions(net: &Planned, block: BlockRef) -> [Vec<usize>; 2] {
    let order = net.net.order(block);
    [Urgent, Seated].map(|priority| {
        let called = net.called(block, priority);
        (0..order.len()).filter(|&at| called.contains(&order[at])).collect()
    })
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
    // Both hedges are overdue by now, and have stand-ins too.
    assert_eq!(positions(&net, block), [vec![5, 15, 16, 17, 18, 19, 20, 21], vec![]]);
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
    net.planner.settings.prompt = Span::percent(10_000);
    let later = std::iter::repeat_with(|| net.act(Net::submit)).take(30).collect::<Vec<_>>();
    for block in later {
        let holds_a_seat = net.net.order(block)[..15].contains(&silent);
        assert_eq!(net.called(block, Seated).len(), if holds_a_seat { 17 } else { 15 });
    }
}

#[test]
fn an_overdue_block_counts_on_stand_ins_who_have_been_heard_since_its_logging() {
    let mut net = net();
    let [block, other] = [(); 2].map(|()| net.act(Net::submit));
    let order = net.net.order(block);
    net.read(&order[..14], block, valid(400));
    // The last seat and the first stand-in may have died together.
    net.read(&order[16..30], other, valid(400));
    net.wait(2);
    assert_eq!(positions(&net, block), [vec![14, 16, 17, 18, 19, 20], vec![]]);
}

#[test]
fn only_the_oldest_quarter_of_the_blocks_go_first_for_being_overdue() {
    let mut net = Planned::new(300, 3, 12);
    let blocks = [(); 8].map(|()| net.act(Net::submit));
    let answers = blocks.map(|block| {
        Vec::from_iter(net.net.order(block)[..14].iter().map(|&by| read(by, block, valid(400))))
    });
    net.log(answers.concat());
    net.wait(2);
    let are_urgent = blocks.map(|block| !net.called(block, Urgent).is_empty());
    assert_eq!(are_urgent, std::array::from_fn(|nth| nth < 3));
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
fn a_block_whose_data_may_be_on_its_way_gets_no_further_seats() {
    let mut net = net();
    let block = net.act(Net::submit);
    net.wait(30);
    assert_eq!(net.called(block, Seated).len(), 15);
    net.wait(4);
    assert!(net.called(block, Seated).len() > 30);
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
fn a_shard_that_floods_waits_behind_the_others_once_the_lanes_are_full() {
    for (door, last) in [(0, 1), (10_000, 2)] {
        let mut net = Planned::new(4, 1, 3);
        net.planner.settings.door = Span::percent(door);
        let blocks = [block(0, 1), block(0, 2), block(1, 1)];
        blocks.iter().for_each(|&it| _ = net.act(|net| net.log_one(Entry::Block(signed(it)))));
        let rank = |block: &&Block| {
            let seat = net.called(block.reference(), Seated)[0];
            net.duty(seat, block.reference()).unwrap().rank
        };
        assert_eq!(blocks.iter().max_by_key(rank), Some(&blocks[last]));
    }
}

#[test]
fn two_stand_in_for_a_seat_with_a_long_queue() {
    let mut net = Planned::new(300, 3, 12);
    net.planner.settings.first_guess = Span::percent(50);
    net.planner.settings.door = Span::percent(0);
    net.log([]);
    let blocks: Vec<_> = (0..24).map(|nth| block(nth % 4, u32::from(nth) + 1)).collect();
    let entries: Vec<_> = blocks.iter().map(|&it| Entry::Block(signed(it))).collect();
    // Backers are never passed over, so they vouch first.
    net.act(|net| {
        // The samples of one height would lie side by side.
        entries.iter().for_each(|&entry| _ = net.after(SECOND / 48, &[entry]));
        for block in blocks.iter().map(Block::reference) {
            net.read_all(&net.order(block)[..3], block, valid(500));
        }
    });
    let spared = |block: &Block| {
        let (order, seated) =
            (net.net.order(block.reference()), net.called(block.reference(), Seated));
        let last = order.iter().position(|id| Some(id) == seated.last()).unwrap();
        let spared = order[3..last].iter().filter(|id| !seated.contains(id)).count();
        assert_eq!(3 + seated.len(), 15 + spared);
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
        assert_eq!(duties[0].block, blocks[0].into(), "at {} us", net.net.ledger.now_us());
    }
}

#[test]
fn a_shard_gets_its_turn_back_once_those_who_were_against_its_block_are_written_off() {
    let mut net = Planned::new(300, 3, 12);
    net.planner.settings.door = Span::percent(0);
    let [opposed, other] = [block(0, 1), block(1, 1)];
    net.log([Entry::Block(signed(opposed))]);
    let (opposed, mut liars) = (opposed.reference(), Vec::new());
    // Each second seat lies, so neither margin comes nearer.
    // They take 20 s. An older block would be rescued (W9), whatever its turn.
    for four in net.net.order(opposed)[..160].chunks(4) {
        net.log(
            four.iter().zip([900, 2900, 900, 2900]).map(|(&by, ms)| read(by, opposed, valid(ms))),
        );
        liars.extend([four[1], four[3]]);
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

/// Every tenth machine is three times slower than the rest.
fn with_slow_machines() -> Planned {
    let mut net = Planned { net: Net::cold(rules(90, 3, 12)), planner: <_>::default() };
    let probe_ns = |id| if id % 10 == 0 { 3 * PROBE_NS } else { PROBE_NS };
    let hellos: Vec<_> = (0..90).map(|id| net.net.hello(id, probe_ns(id))).collect();
    net.act(|net| net.log(&hellos));
    net
}

#[test]
fn slow_machines_are_passed_over_only_on_a_shard_whose_blocks_are_long() {
    for (length_ms, are_passed_over) in [(200, false), (800, true)] {
        let (mut net, mut slow_checkers) = (with_slow_machines(), 0);
        for slot in 0..12 {
            net.log([Entry::Block(signed(block(0, slot)))]);
            let block = block(0, slot).reference();
            let seated = net.called(block, Seated);
            slow_checkers += seated[3..].iter().filter(|&id| slot > 0 && id % 10 == 0).count();
            net.read(&seated, block, valid(length_ms));
        }
        assert_eq!((net.net.ledger.verdict_count(), slow_checkers == 0), (12, are_passed_over));
    }
}

/// In how many of forty lists each validator is, while so many blocks of 0.8 s are accepted a second.
fn times_named(blocks: u16, slowness: u32) -> [usize; 90] {
    let mut net = if slowness > 1 { with_slow_machines() } else { net() };
    let reading = |id: ValidatorId| {
        let factor = if id.is_multiple_of(10) { slowness } else { 1 };
        let (time_us, ratio_ppm) = (800_000 * u64::from(factor), 1_000_000 * factor);
        Reading { time_us, ratio_ppm, probe_ns: factor * PROBE_NS, ..valid(800) }
    };
    let mut times = [0; 90];
    for slot in 0..60 {
        let blocks = Vec::from_iter((0..blocks).map(|shard| block(shard, slot)));
        net.log(blocks.iter().map(|&it| Entry::Block(signed(it))));
        let readings = |it: BlockRef| (0..90).map(move |id| read(id, it, reading(id)));
        net.log(blocks.iter().map(Block::reference).flat_map(readings));
        let named = net.planner.skipped().iter().filter(|_| slot >= 20);
        named.for_each(|&id| times[usize::from(id)] += 1);
    }
    times
}

#[test]
fn leaders_spare_slow_machines_the_part_of_their_share_that_is_too_much() {
    // An equal share takes 0.4 of a usual machine's lane, and 1.2 of a slow one's.
    for (id, times) in times_named(3, 3).into_iter().enumerate() {
        assert!(if id % 10 == 0 { (17..34).contains(&times) } else { times == 0 }, "{id}: {times}");
    }
    assert_eq!(times_named(6, 1), [0; 90], "equal machines can take nothing off each other");
}

#[test]
fn answers_that_wait_for_the_log_draw_no_more_runs() {
    let mut net = net();
    let block = net.act(Net::submit);
    net.wait(9);
    let asked = (0..90).filter(|&id| net.planner.was_asked(net.net.open(block), id));
    assert_eq!(asked.count(), 15 + 2);
}

#[test]
fn the_grace_follows_the_longest_block() {
    for (back_limit_us, is_written_off) in [(SECOND, true), (3 * SECOND, false)] {
        let mut net = Planned::under(Rules { back_limit_us, ..rules(90, 3, 12) });
        let block = net.act(Net::submit);
        let seated = net.called(block, Seated);
        net.read(&seated[..14], block, valid(400));
        net.wait(2);
        assert_eq!(net.planner.is_written_off(seated[14]), is_written_off);
    }
}

#[test]
fn a_run_that_a_tie_waits_for_goes_before_all_seats() {
    let mut net = Planned::new(4, 1, 2);
    let block = net.act(Net::submit);
    let [liar, against, slow, _] = net.net.order(block)[..] else { unreachable!() };
    net.log([report(liar, block, valid(400)), read(against, block, overrun()), pass(slow, block)]);
    assert_eq!(net.called(block, Urgent), [slow]);
}

#[test]
fn a_lying_leaders_backlog_is_planned_only_as_far_as_the_lanes_soon_get() {
    for (lanes, is_all_planned) in [(1, false), (16, true)] {
        let mut net = net();
        net.log(Vec::from_iter((0..90).map(|id| net.net.lanes(id, lanes))));
        let blocks = Vec::from_iter((0..320).map(|nth| block(nth % 40, nth.into())));
        net.log(blocks.iter().map(|&it| Entry::Block(signed(it))));
        let is_planned = |block: &Block| {
            (0..90).any(|id| net.planner.was_asked(net.net.open(block.reference()), id))
        };
        assert_eq!(blocks.iter().all(is_planned), is_all_planned);
    }
}

#[test]
fn on_slow_heights_a_block_goes_to_everyone_while_it_has_heights_left() {
    let mut net = net();
    (0..8).for_each(|_| drop(net.act(|net| net.after(5 * SECOND, &[]))));
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    let asked = [0, 1, 2].map(|nth| {
        net.act(|net| net.after(5 * SECOND, &[read(order[nth], block, valid(400))]));
        (0..90).filter(|&id| net.planner.was_asked(net.net.open(block), id)).count()
    });
    assert!(asked[0] < 30 && asked[2] == 90, "{asked:?}");
}

/// Leaders here name no one, so no list ever comes.
#[test]
fn terms_are_short_while_full_lanes_wait_for_a_skip_list_but_not_for_ever() {
    let mut net = Planned::new(90, 3, 30);
    let mut short_terms = |missing, heights| {
        let is_short = |_: &_| {
            let open = net.net.ledger.open_blocks().map(|open| open.reference);
            let seats =
                open.flat_map(|it| net.called(it, Seated).into_iter().map(move |id| (id, it)));
            let answers =
                seats.filter(|&(id, _)| id >= missing).map(|(id, it)| read(id, it, valid(100)));
            let answers = Vec::from_iter(answers);
            net.act(|net| (net.after(SECOND / 2, &answers), net.submit()));
            net.planner.wants_short_terms()
        };
        (0..heights).filter(is_short).count()
    };
    assert_eq!(short_terms(0, 40), 0);
    assert!((40..46).contains(&short_terms(25, 120)));
    assert_eq!(short_terms(25, 96), 4);
}

/// Of so many blocks that one validator each has passed on: how many run the first four urgently.
fn reserves(blocks: usize, door_percent: u64, age_s: u64) -> [usize; 4] {
    let mut net = Planned::new(900, 3, 30);
    net.planner.settings.door = Span::percent(door_percent);
    let blocks = net.act(|net| Vec::from_iter((0..blocks).map(|_| net.submit())));
    net.log(Vec::from_iter(blocks.iter().map(|&block| pass(net.net.order(block)[0], block))));
    net.wait(age_s - 1);
    std::array::from_fn(|nth| net.called(blocks[nth], Urgent).len())
}

#[test]
fn ever_more_reserves_run_an_old_block_up_to_half_of_the_validators() {
    assert_eq!(reserves(4, 200, 22), [0; 4]);
    let [first, .., third, fourth] = reserves(4, 200, 23);
    assert!((140..150).contains(&first) && third >= 140 && fourth == 0, "{first} {third} {fourth}");
    assert_eq!(reserves(4, 200, 50), [450 - 1, 0, 0, 0]);
}

#[test]
fn no_reserves_run_a_block_in_a_queue_or_beside_a_shut_door_or_after_its_minute() {
    assert_eq!([reserves(12, 200, 30), reserves(4, 0, 30), reserves(4, 200, 57)], [[0; 4]; 3]);
}
