//! An objection gets its dispute, and a bad block's backers get their objection (N2, N3).

use crate::harness::*;
use lattice_ledger::{BenchCause, Class};
use lattice_protocol::*;

/// Of twelve, each number short of a quorum finds the block valid, at each place in its order.
#[test]
fn a_timeout_that_too_few_answer_ends_in_no_quorum_within_the_minute() {
    for (voters, first) in (0..7).flat_map(|voters| (0..12).map(move |first| (voters, first))) {
        for time_ms in [400, 1200] {
            let mut net = Net::new(12, 3, 4);
            let block = net.submit();
            let mut order = net.order(block);
            order.rotate_left(first);
            net.log(&[report(order[voters], block, timeout())]);
            net.read_all(&order[..voters], block, valid(time_ms));
            let verdict = net.verdict_within(50);
            assert_eq!(
                (verdict.decision, verdict.alarm),
                (Decision::Reject, Some(Alarm::NoQuorum))
            );
            assert!(verdict.closed_us >= verdict.disputed_us.unwrap() + 35 * SECOND);
            assert_eq!(net.benched(order[voters]), Some(BenchCause::Objector));
        }
    }
}

#[test]
fn a_good_block_whose_votes_come_late_still_gets_a_whole_window_for_its_reports() {
    for silence_s in 0..46 {
        let mut net = Net::new(12, 3, 4);
        let block = net.submit();
        net.log(&[report(0, block, timeout())]);
        (0..silence_s).for_each(|_| _ = net.wait(1));
        net.read_all(&net.unreported(block), block, valid(400));
        for _ in 0..31 {
            net.greet(0..12);
            net.wait(1);
        }
        let verdict =
            &net.report_all(&net.unreported(block), block, valid(400).guarded()).verdicts[0];
        assert_eq!((verdict.decision, &verdict.slashed[..]), (Decision::Accept, &[0][..]));
    }
}

/// A liar has backed it, and the other three have passed and run on.
fn endless_block(overrun_s: u64, slowness: u32) -> (Net, BlockRef) {
    let (overrun_us, check_limit_us) = (overrun_s * SECOND, 20 * SECOND);
    let mut net = Net::cold(Rules { overrun_us, check_limit_us, ..rules(4, 1, 1) });
    net.ledger = net.ledger.with_reference(Some(PROBE_NS / slowness));
    net.greet(0..4);
    let (block, _) = net.backed();
    net.log(&Vec::from_iter(net.silent(block).into_iter().map(|by| pass(by, block))));
    assert_eq!(net.open(block).class, Some(Class::Bad));
    (net, block)
}

#[test]
fn a_bad_block_waits_for_as_long_as_its_rules_and_machines_take_to_object() {
    for (overrun_s, slowness) in [(3, 1), (3, 5), (3, 9), (6, 2), (14, 1), (18, 2), (20, 2)] {
        let (mut net, block) = endless_block(overrun_s, slowness);
        let backers = net.open(block).backers.clone();
        assert_eq!(net.wait(overrun_s * u64::from(slowness) + 1).verdicts, []);
        let objection = reading(Finding::Unfinished, overrun_s * 1000).guarded();
        assert_eq!(
            net.report_all(&net.unreported(block), block, objection).verdicts[0].slashed,
            backers
        );
    }
}

#[test]
fn it_keeps_its_minute_if_no_objection_comes() {
    for (overrun_s, slowness, within_s) in [(3, 1, 12), (20, 1, 50), (20, 9, 50)] {
        let verdict = endless_block(overrun_s, slowness).0.verdict_within(within_s);
        assert_eq!(verdict.reason, Some(Reason::Refused));
    }
}

#[test]
fn missing_data_does_not_excuse_an_opener_whom_more_than_can_lie_contradict() {
    let mut net = Net::new(7, 1, 2);
    let (block, _, opener) = net.objected();
    let silent = net.silent(block);
    net.read_all(&silent[..2], block, valid(400));
    let verdicts =
        net.log(&Vec::from_iter(silent[2..].iter().map(|&by| unable(by, block)))).verdicts;
    assert_eq!(verdicts[0].reason, Some(Reason::Unavailable));
    assert_eq!(net.benched(opener), Some(BenchCause::Objector));
}

/// Of eleven, the last three in its order vouch for it, four are against it, and four wait for its data.
#[test]
fn a_deserted_block_keeps_its_objection_and_its_backers() {
    let mut net = Net::new(11, 2, 3);
    let block = net.submit();
    let order = net.order(block);
    net.report_all(&order[8..], block, valid(400));
    net.report_all(&order[..1], block, timeout());
    net.read_all(&order[1..4], block, overrun());
    assert_eq!(net.verdict_within(55).alarm, Some(Alarm::NoQuorum));
    assert_eq!([8, 9].map(|place| net.benched(order[place])), [Some(BenchCause::Backer); 2]);
}

/// Of seven in an idle network, one objects and two get the block's data late.
#[test]
fn a_good_blocks_dispute_waits_for_the_living_however_long_they_have_had_nothing_to_say() {
    for data_s in 20..34 {
        let mut net = Net::new(7, 1, 2);
        net.wait(100);
        let (block, ..) = net.objected();
        net.report_all(&net.silent(block)[2..], block, valid(400));
        for _ in 0..data_s {
            let due = net.silent(block).into_iter().filter(|&id| net.ledger.owes_hello(id));
            let hellos = Vec::from_iter(due.map(|id| net.hello(id, PROBE_NS)));
            assert_eq!(net.after(SECOND, &hellos).verdicts, []);
        }
        assert_eq!(net.report_all(&net.silent(block), block, valid(400)).accepted.len(), 1);
    }
}

#[test]
fn a_bad_block_whose_class_comes_late_awaits_no_objection_beyond_its_minute() {
    for (silence_s, step_s) in (30..54).flat_map(|silence_s| [(silence_s, 1), (silence_s - 8, 2)]) {
        let mut net = Net::new(4, 1, 1);
        let (block, _) = net.backed();
        (0..silence_s / step_s).for_each(|_| _ = net.wait(step_s));
        let passes = Vec::from_iter(net.silent(block).into_iter().map(|by| pass(by, block)));
        net.after(step_s * SECOND, &passes);
        while net.ledger.verdict_count() == 0 {
            net.wait(step_s);
        }
        // Five more heights log the block and serve its verdict.
        assert!(net.ledger.now_us() + 5 * step_s * SECOND <= 60 * SECOND, "{silence_s} {step_s}");
    }
}

/// Each of the first few of 150 objects to a block of 400 ms, all in one height.
fn flood(objectors: usize) -> Net {
    let mut net = Net::new(150, 1, 4);
    let blocks = Vec::from_iter((0..objectors).map(|_| net.submit()));
    let votes = |(opener, &block)| {
        let readings = (49..150).map(move |by| read(by, block, valid(400)));
        readings.chain([report(opener, block, timeout())])
    };
    net.log(&Vec::from_iter((0..).zip(&blocks).flat_map(votes)));
    net
}

#[test]
fn each_of_a_third_that_objects_at_one_moment_gets_its_dispute() {
    assert_eq!(flood(49).ledger.disputes().count(), 49);
}

#[test]
fn no_flood_denies_a_dispute_to_an_objector_who_has_reported_on_nothing_else() {
    for (disputes, age_s) in
        [3, 6, 18, 48].into_iter().flat_map(|it| [0, 11, 20, 30].map(|s| (it, s)))
    {
        let mut net = flood(disputes);
        net.wait(age_s);
        let block = net.submit();
        net.log(&[report(48, block, timeout())]);
        let effects = net.read_all(&net.unreported(block), block, valid(400));
        assert_eq!(effects.opened, [block], "beside {disputes} disputes of {age_s} s");
    }
}

/// Of 30, the votes come at this age, and an objection so much later. No one else reports.
fn unanswered_dispute(step_ms: u64, classed_s: u64, objected_s: u64) -> Verdict {
    let mut net = Net::new(30, 3, 5);
    let (block, _) = net.backed();
    let silent = net.silent(block);
    let verdict = (1..1000).find_map(|height| {
        let since = |age_s| height * step_ms >= age_s * 1000;
        let passes = silent.iter().filter(|_| since(classed_s)).map(|&by| pass(by, block));
        let objection = since(classed_s + objected_s).then(|| guarded(silent[0], block, timeout()));
        net.after(step_ms * 1000, &Vec::from_iter(passes.chain(objection))).verdicts.pop()
    });
    verdict.expect("a verdict")
}

#[test]
fn a_bad_blocks_dispute_that_opens_late_and_gets_no_quorum_keeps_its_minute() {
    for step_ms in [500, 1000, 1500, 2000, 2500] {
        for (classed_s, objected_s) in (10..45).flat_map(|it| [3, 7, 11].map(|s| (it, s))) {
            let verdict = unanswered_dispute(step_ms, classed_s, objected_s);
            let age_ms = (verdict.closed_us - verdict.logged_us) / 1000;
            let case = format!("{step_ms} ms, {classed_s} s + {objected_s} s: {age_ms} ms");
            // Five more heights log the block and serve its verdict.
            assert!(age_ms + 5 * step_ms <= 60_000, "late at {case}");
            assert!(age_ms >= 45_000, "cut too short at {case}");
        }
    }
}

/// The ledger counts its age from the logging, since only peers' words tell of the time before.
#[test]
#[should_panic(expected = "the verdict is late")]
fn known_issue_k17_so_it_does_after_a_wait_at_the_door() {
    const AT_THE_DOOR_MS: u64 = 6000;
    let cases = [500, 1000, 2000].into_iter().flat_map(|it| (10..45).map(move |s| (it, s)));
    let waits_ms = cases.map(|(step_ms, classed_s)| {
        let verdict = unanswered_dispute(step_ms, classed_s, 3);
        assert_eq!(verdict.decision, Decision::Reject);
        AT_THE_DOOR_MS + (verdict.closed_us - verdict.logged_us) / 1000 + 5 * step_ms
    });
    let wait_ms = waits_ms.max().unwrap();
    assert!(wait_ms <= 60_000 + AT_THE_DOOR_MS, "it has grown worse: {wait_ms} ms");
    assert!(wait_ms <= 60_000, "the verdict is late: {wait_ms} ms");
}

/// The sample has the data after one fetch. The others begin theirs at the dispute, or by an age of 10 s.
#[test]
fn under_any_window_those_outside_the_sample_have_time_to_fetch() {
    for (window_s, fetch_s) in (9..=35).flat_map(|window_s| (1..30).map(move |it| (window_s, it))) {
        let mut net = Net::cold(Rules { window_us: window_s * SECOND, ..rules(30, 3, 5) });
        net.greet(0..30);
        let (block, _, objector) = net.objected();
        net.after(
            fetch_s * SECOND,
            &Vec::from_iter(net.silent(block)[..12].iter().map(|&by| read(by, block, valid(400)))),
        );
        let case = format!("a window of {window_s} s, and fetches of {fetch_s} s");
        (0..fetch_s.min(10) + 4).for_each(|_| assert_eq!(net.wait(1).verdicts, [], "{case}"));
        let verdicts = net.report_all(&net.unreported(block), block, valid(400)).verdicts;
        assert_eq!(
            (verdicts[0].decision, &verdicts[0].slashed),
            (Decision::Accept, &vec![objector])
        );
    }
}
