use crate::{harness::*, planned::Planned};
use lattice_ledger::Class;
use lattice_planner::{Duty, DutyKind, Priority::*, Span};
use lattice_protocol::*;

const VALIDATORS: u16 = 90;

fn net() -> Planned {
    Planned::new(VALIDATORS, 1, 2)
}

fn unfinished() -> Reading {
    reading(Finding::Unfinished, 2500)
}

fn disputed(net: &mut Planned) -> BlockRef {
    net.act(|net| net.disputed(Class::Bad)).0
}

fn quick(net: &mut Net) -> BlockRef {
    net.disputed(Class::Short).0
}

fn booked_duty(net: &Planned, block: BlockRef) -> Duty {
    net.duty(net.called(block, Booked)[0], block).unwrap()
}

/// A dispute in which a second checker has approved the block with this claim.
fn covered(net: &mut Planned, claim_ms: u64) -> BlockRef {
    let block = disputed(net);
    net.report(&net.net.checkers(block)[..1], block, valid(claim_ms));
    block
}

#[test]
fn lanes_go_deeper_only_for_an_approval_that_they_can_refute() {
    for (claim_ms, depth_us) in [(900, 1_980_001), (4000, 8_800_001), (6000, 1_600_000)] {
        let slash_factor = Factor::from_thousandths(2200);
        let mut net = Planned::under(Rules { slash_factor, ..rules(VALIDATORS, 1, 2) });
        let block = covered(&mut net, claim_ms);
        assert_eq!(booked_duty(&net, block).depth_us, depth_us);
    }
}

#[test]
fn lanes_hurry_under_a_backlog_and_near_the_deadline() {
    let mut net = net();
    let first = covered(&mut net, 2000);
    let straggler = net.called(first, Booked)[0];
    net.wait(24);
    assert_eq!(net.duty(straggler, first).unwrap().depth_us, 1_600_000);
    let second = covered(&mut net, 2000);
    assert_eq!(booked_duty(&net, second).depth_us, 1_600_000);
}

#[test]
fn a_depth_of_check_limit_is_the_plain_rule() {
    let mut net = Planned::under(Rules { depth_us: 12 * SECOND, ..rules(VALIDATORS, 1, 2) });
    let [first, _] = [(); 2].map(|()| disputed(&mut net));
    assert_eq!(booked_duty(&net, first).depth_us, 12 * SECOND);
}

#[test]
fn an_old_dispute_goes_before_the_seats_of_younger_blocks() {
    let mut net = net();
    let block = net.act(quick);
    assert_eq!(net.called(block, Seated), [0; 0]);
    net.wait(20);
    let first = net.called(block, Urgent).len() + net.called(block, Seated).len();
    assert!(first >= net.net.ledger.rules().quorum());
}

#[test]
fn a_short_blocks_dispute_seats_the_margin_that_fixes_its_band() {
    let mut net = net();
    // As in a storm, no crew votes on it.
    net.planner.settings.calm_disputes_max = 0;
    let (block, ..) = net.act(Net::objected);
    while net.net.open(block).dispute().is_none() {
        net.read(&net.called(block, Seated), block, valid(400));
    }
    let seated = net.called(block, Seated);
    assert!(net.net.open(block).band.is_none() && (20..35).contains(&seated.len()), "{seated:?}");
    net.read(&seated, block, valid(400));
    assert!(net.net.open(block).band.is_some());
    assert_eq!(net.duty(seated[0], block).unwrap().logged, Some(valid(400)));
}

#[test]
fn a_block_with_staked_backers_and_votes_against_it_gets_its_class_first_but_not_in_a_storm() {
    for (disputes, is_urgent) in [(0, true), (8, false)] {
        let mut net = net();
        (0..disputes).for_each(|_| _ = disputed(&mut net));
        let (block, _) = net.act(Net::backed);
        net.log(net.net.silent(block)[..2].iter().map(|&by| pass(by, block)));
        net.log(net.net.silent(block)[..4].iter().map(|&by| pass(by, block)));
        let urgent = net.called(block, Urgent).len();
        assert_eq!(urgent > 50, is_urgent, "{urgent}");
    }
}

#[test]
fn the_lanes_that_one_dispute_leaves_free_go_first_on_the_next() {
    let mut net = net();
    let [first, second] = net.act(|net| [(); 2].map(|()| net.disputed(Class::Bad).0));
    let free = net.called(first, Spare);
    let is_asked = |id| net.duty(id, second).is_none_or(|duty| duty.priority <= Booked);
    assert!((25..30).contains(&free.len()) && free.into_iter().all(is_asked));
}

#[test]
fn a_quick_dispute_goes_before_an_older_long_one() {
    let mut net = net();
    let (long, quick) = (disputed(&mut net), net.act(quick));
    assert!(booked_duty(&net, quick).rank < booked_duty(&net, long).rank);
}

#[test]
fn others_are_booked_in_place_of_lanes_that_stall() {
    let mut net = net();
    let block = disputed(&mut net);
    let (crew, spares) = (net.called(block, Booked), net.called(block, Spare));
    net.report(&crew[10..], block, unfinished());
    net.wait(1);
    assert_eq!(net.called(block, Spare), spares);
    net.wait(3);
    assert!(net.called(block, Spare).len() <= spares.len() - 10);
}

#[test]
fn the_lanes_that_an_overdue_dispute_waits_for_put_it_before_even_older_seats() {
    let mut net = Planned::new(VALIDATORS, 1, 30);
    let older = net.act(Net::submit);
    let block = net.act(quick);
    net.log(net.net.silent(block)[..29].iter().map(|&id| unable(id, block)));
    let first_duties = |net: &Planned| {
        let on_both =
            net.called(older, Seated).into_iter().filter(|&id| net.duty(id, block).is_some());
        Vec::from_iter(
            on_both.map(|id| net.planner.agenda(&net.net.ledger, id).duties[0].reference),
        )
    };
    assert!(first_duties(&net).iter().all(|&first| first == older));
    net.wait(3);
    let firsts = first_duties(&net);
    assert!(!firsts.is_empty() && firsts.iter().all(|&first| first == block));
}

#[test]
fn disputes_get_a_loan_and_then_a_sixth_of_lanes_that_are_behind() {
    let mut net = Planned::under(Rules { window_us: 200 * SECOND, ..rules(VALIDATORS, 1, 2) });
    net.planner.settings.door = Span::percent(0);
    let block = net.act(quick);
    net.wait(3);
    let mut heights_ahead = |heights| {
        let is_ahead = |_: &_| {
            net.log([]);
            !net.called(block, Seated).is_empty()
        };
        (0..heights).filter(is_ahead).count()
    };
    assert_eq!(heights_ahead(30), 30);
    heights_ahead(10);
    assert_eq!(heights_ahead(60), 10);
}

/// Which of so many disputes, all opened at once, have a crew.
fn crews(rules: Rules, lanes: u64, disputes: usize) -> Vec<bool> {
    let mut net = Planned::under(rules);
    let claims: Vec<_> = (0..VALIDATORS).map(|id| net.net.lanes(id, lanes)).collect();
    let blocks: Vec<_> = net.act(|net| {
        net.log(&claims);
        (0..disputes).map(|_| net.disputed(Class::Bad).0).collect()
    });
    blocks
        .into_iter()
        .map(|block| net.called(block, Booked).len() + net.called(block, Urgent).len() > 50)
        .collect()
}

#[test]
fn past_the_ceiling_some_disputes_get_no_crew_unless_there_are_lanes_for_them() {
    let one_lane = crews(rules(VALIDATORS, 1, 2), 1, 40);
    assert!(!one_lane[..8].contains(&false) && one_lane[..24].contains(&false));
    assert!(!crews(rules(VALIDATORS, 1, 2), 4, 40)[..24].contains(&false));
}

fn with_lanes(lanes: u64) -> Planned {
    let mut net = Planned::new(VALIDATORS, 1, 12);
    net.log(Vec::from_iter((0..VALIDATORS).map(|id| net.net.lanes(id, lanes))));
    net
}

#[test]
fn crews_go_before_all_seats_on_half_of_the_lanes() {
    for (lanes, reserved) in [(1, 0), (4, 2), (10, 5)] {
        let mut net = with_lanes(lanes);
        let blocks = net.act(|net| [(); 6].map(|()| net.disputed(Class::Bad).0));
        let is_first = blocks.map(|block| net.called(block, Urgent).len() > 50);
        assert_eq!(is_first, std::array::from_fn(|nth| nth < reserved), "{lanes} lanes");
    }
}

#[test]
fn all_join_a_long_run_on_reserved_lanes_while_each_crew_has_a_lane() {
    for (class, disputes, do_all_join) in
        [(Class::Bad, 4, true), (Class::Bad, 5, false), (Class::Short, 1, false)]
    {
        let mut net = with_lanes(4);
        let blocks = net.act(|net| Vec::from_iter((0..disputes).map(|_| net.disputed(class).0)));
        let (joined, free) = (net.called(blocks[0], Urgent), net.net.unreported(blocks[0]));
        assert!(joined.len() > 50);
        assert_eq!(joined.len() == free.len(), do_all_join, "{disputes} of {class:?}");
    }
}

#[test]
fn a_lane_is_reserved_only_where_there_are_several_and_is_free_again_after_its_report() {
    let mut net = Planned::new(VALIDATORS, 1, 12);
    let (wide, narrow) = (0..80, 80..VALIDATORS);
    net.log(Vec::from_iter(wide.map(|id| net.net.lanes(id, 2))));
    let [first, second] = net.act(|net| [(); 2].map(|()| net.disputed(Class::Bad).0));
    assert!(!net.called(first, Urgent).iter().any(|id| narrow.contains(id)));
    let is_in_both = |id: &_| net.net.unreported(second).contains(id);
    let quick = net.called(first, Urgent).into_iter().find(is_in_both).unwrap();
    assert!(!net.called(second, Urgent).contains(&quick));
    net.report(&[quick], first, unfinished());
    assert!(net.called(second, Urgent).contains(&quick));
}

#[test]
fn a_head_start_on_reserved_lanes_takes_no_seats_vote_away() {
    let mut net = with_lanes(4);
    let block = net.act(Net::submit);
    net.report(&net.net.backers(block), block, valid(400));
    assert!(net.called(block, Urgent).len() > 50);
    let kind = |id| net.duty(id, block).map(|it| it.kind);
    assert!(net.net.checkers(block).into_iter().all(|id| kind(id) == Some(DutyKind::Check)));
}

#[test]
fn none_of_a_few_disputes_is_shed() {
    let deep = || Rules { depth_us: 12 * SECOND, ..rules(VALIDATORS, 1, 2) };
    assert!(!crews(deep(), 1, 8).contains(&false) && !crews(deep(), 1, 9)[8]);
}

/// A block that 12 checkers have yet to answer.
fn backed() -> (Planned, BlockRef) {
    let mut net = Planned::new(VALIDATORS, 1, 12);
    let block = net.act(Net::submit);
    net.report(&net.net.backers(block), block, valid(400));
    (net, block)
}

#[test]
fn lanes_without_a_seat_start_early_once_the_checkers_are_overdue_and_stay_for_the_dispute() {
    // Its backer alone would start them, had the last such block not been accepted.
    let (mut net, last) = backed();
    net.read(&net.net.checkers(last), last, valid(400));
    let block = net.act(Net::submit);
    net.report(&net.net.backers(block), block, valid(400));
    assert_eq!(net.called(block, Early), [0; 0]);
    net.wait(1);
    let early = net.called(block, Early);
    let duties = Vec::from_iter(early.iter().map(|&id| net.duty(id, block).unwrap()));
    assert!(
        duties
            .iter()
            .all(|it| (it.kind, it.early_depth_us) == (DutyKind::HeadStart, Some(1_600_000)))
    );
    let going_to = |depth_us| duties.iter().filter(|it| it.depth_us == depth_us).count();
    assert_eq!((going_to(3 * SECOND), going_to(1_600_000) + 6), (6, early.len()));
    assert!((60..=66).contains(&(early.len() + 12)), "a crew, and those who are to object");
    net.wait(1);
    net.report(&net.net.checkers(block)[..1], block, overrun());
    net.act(|net| net.read_until_band(block, overrun()));
    let crew = early.iter().zip(duties).filter(|(_, it)| it.depth_us < 3 * SECOND);
    assert!(crew.into_iter().all(|(&id, _)| net.duty(id, block).unwrap().priority <= Booked));
}

#[test]
fn a_head_start_would_refute_any_backer_until_the_backers_are_known() {
    let mut net = Planned::new(VALIDATORS, 3, 12);
    let block = net.act(Net::submit);
    let order = net.net.order(block);
    for (vouchers, depth_us) in [(&order[..1], 2_000_001), (&order[1..3], 1_600_000)] {
        net.report(vouchers, block, valid(400));
        assert_eq!(net.duty(order[40], block).unwrap().early_depth_us, Some(depth_us));
    }
}

#[test]
fn early_reports_count_toward_a_crew_and_an_objection_among_them_frees_the_openers() {
    let (mut net, block) = backed();
    let early = net.called(block, Early);
    net.report(&early[..19], block, unfinished().guarded());
    net.report(&early[19..20], block, overrun().guarded());
    let rest = net.called(block, Early).into_iter().chain(net.called(block, Spare));
    assert!(rest.into_iter().all(|id| !early[..20].contains(&id)));
    let is_deep = |id| {
        net.duty(id, block)
            .is_some_and(|it| it.kind == DutyKind::HeadStart && it.depth_us > 1_600_000)
    };
    assert!(!(0..VALIDATORS).any(is_deep));
}

#[test]
fn a_held_objection_has_a_quorum_report_and_its_front_vote_at_once_but_not_in_a_storm() {
    for (disputes, is_eager) in [(0, true), (3, false)] {
        let mut net = net();
        (0..disputes).for_each(|_| _ = disputed(&mut net));
        let (block, ..) = net.act(Net::objected);
        let is_asked = |it: &Duty| it.early_depth_us.is_some() && it.priority <= Booked;
        let crew =
            Vec::from_iter((0..VALIDATORS).filter_map(|id| net.duty(id, block)).filter(is_asked));
        assert_eq!(crew.len() >= 60, is_eager);
        let voters = crew.iter().filter(|it| it.kind != DutyKind::HeadStart).count();
        assert!(!is_eager || (7..=28).contains(&voters), "{voters} vote, and the margin is 7");
    }
}

#[test]
fn a_third_of_the_checkers_can_neither_prevent_nor_cause_a_head_start() {
    for (approvals, starts_early) in [(4, true), (8, false)] {
        let (mut net, block) = backed();
        net.report(&net.net.checkers(block)[..approvals], block, valid(400));
        net.wait(1);
        assert_eq!(!net.called(block, Early).is_empty(), starts_early);
    }
}

#[test]
fn a_dispute_that_no_one_answers_goes_to_every_idle_lane_however_dear_heights_are() {
    // With the usual grace, others are booked for the overdue sooner still.
    for has_long_grace in [false, true] {
        let mut net = net();
        let block = net.act(quick);
        let unreported = net.net.unreported(block);
        let (missing, reporters) = unreported.split_at(usize::from(VALIDATORS) / 3 + 1);
        net.report(reporters, block, valid(300));
        // After a restart it has seen no one answer, and so blames no one for silence.
        net.planner = <_>::default();
        if has_long_grace {
            net.planner.settings.grace = Span::percent(10_000);
        }
        let is_asked =
            |net: &Planned, id| net.duty(id, block).is_some_and(|it| it.priority <= Spare);
        let asked = [5, 6].map(|heights| {
            (0..heights).for_each(|_| drop(net.act(|net| net.after(SECOND, &[]))));
            missing.iter().filter(|&&id| is_asked(&net, id)).count()
        });
        assert!(asked[0] < missing.len() / 2 || !has_long_grace, "{asked:?}");
        assert_eq!(asked[1], missing.len());
    }
}

#[test]
fn a_short_blocks_crew_does_not_count_on_those_who_voted_against_it() {
    let mut net = net();
    let block = net.act(quick);
    let silent = net.net.silent(block);
    let (against, rest) = silent.split_at(27);
    net.read(against, block, valid(2900));
    let spared = rest.iter().filter(|&&id| net.duty(id, block).unwrap().priority > Booked);
    // All the others are only two more than a quorum and its spare.
    assert!(spared.count() <= 2);
}

#[test]
fn one_plain_vouch_gives_a_head_start_unless_one_has_lately_been_in_vain() {
    let mut net = Planned::new(VALIDATORS, 3, 12);
    for (pause_s, starts_early) in [(0, true), (5, false), (20, true)] {
        net.wait(pause_s);
        let block = net.act(Net::submit);
        net.report(&net.net.order(block)[..1], block, valid(400));
        assert_eq!(!net.called(block, Early).is_empty(), starts_early);
        net.read(&net.net.silent(block)[..14], block, valid(400));
    }
}

#[test]
fn the_last_few_lanes_of_a_dispute_put_it_before_their_seats() {
    for (lacking, priority) in [(10, Booked), (3, Seated)] {
        let mut net = net();
        let block = disputed(&mut net);
        net.report(&net.net.unreported(block)[..59 - lacking], block, unfinished());
        assert_eq!(net.called(block, priority).len(), lacking + 1);
    }
}

/// Validators that have restarted do so, since their plans differ.
#[test]
fn a_dispute_does_not_count_on_lanes_that_leave_it_out_however_many_they_are() {
    let mut net = net();
    let block = disputed(&mut net);
    let crew = net.called(block, Booked);
    net.report(&crew[..20], block, unfinished());
    net.wait(5);
    let is_booked = |&id: &_| net.duty(id, block).is_some_and(|duty| duty.priority <= Booked);
    assert!(net.net.unreported(block).iter().all(is_booked));
}

#[test]
fn many_short_runs_do_not_excuse_a_validator_that_is_never_heard() {
    let mut net = net();
    let blocks = net.act(|net| [(); 16].map(|()| quick(net)));
    let workers = Vec::from_iter(0..58);
    for &block in &blocks {
        net.report(&workers, block, valid(400).guarded());
    }
    let found = (58..VALIDATORS).filter(|&id| net.planner.is_written_off(id)).count();
    assert!(found >= 20, "{found}");
}

#[test]
fn a_short_blocks_dispute_needs_no_loan_to_go_before_blocks_of_its_own_age() {
    let mut net = Planned::under(Rules { window_us: 200 * SECOND, ..rules(VALIDATORS, 1, 2) });
    net.act(Net::submit);
    let block = net.act(quick);
    net.wait(3);
    for _ in 0..50 {
        net.wait(1);
        assert!(!net.called(block, Seated).is_empty());
    }
}

#[test]
fn the_dispute_of_the_block_with_less_time_left_goes_first_though_it_opened_later() {
    let mut net = net();
    let older = net.act(Net::objected).0;
    let younger = net.act(|net| net.backed().0);
    let free = net.net.unreported(older);
    let objector = net.net.silent(younger).into_iter().find(|id| free.contains(id)).unwrap();
    net.report(&[objector], younger, timeout());
    for block in [younger, older] {
        assert_eq!(net.act(|net| net.read_until_band(block, valid(400))).opened, [block]);
    }
    net.log([]);
    assert!(booked_duty(&net, older).rank < booked_duty(&net, younger).rank);
}

#[test]
fn a_dispute_at_its_last_chance_goes_before_the_seats_of_overdue_blocks() {
    let mut net = Planned::new(VALIDATORS, 1, 30);
    let disputed = net.act(quick);
    (0..14).for_each(|_| net.wait(1));
    let block = net.act(Net::submit);
    net.read(&net.called(block, Seated)[2..], block, valid(400));
    let mut rivals = 0;
    for _ in 0..14 {
        net.wait(1);
        for id in net.called(block, Urgent) {
            let Some(duty) = net.duty(id, disputed).filter(|it| it.priority == Urgent) else {
                continue;
            };
            assert!(duty.rank < net.duty(id, block).unwrap().rank);
            rivals += 1;
        }
    }
    assert!(rivals > 0);
}

/// Only an older dispute's end renews a window, so one that is overtaken runs out.
#[test]
fn no_dispute_about_a_good_block_is_given_up_for_a_younger_one() {
    let mut net = net();
    let slow = |net: &mut Net| {
        let block = net.objected().0;
        net.read_until_band(block, valid(1900));
        block
    };
    let blocks = net.act(|net| [(); 28].map(|()| slow(net)));
    for block in blocks {
        assert!(
            net.called(block, Booked).len() + net.called(block, Seated).len() >= 20,
            "{block:?}"
        );
    }
}
