//! An executor's errors.

use crate::{
    bench::{Bench, SECOND, duty, rounded},
    network::{Network, Part},
};
use lattice_execution::{Fault, Loss, Output, Runner};
use lattice_planner::{Duty, DutyKind::*, Priority};
use lattice_protocol::{
    Block, Decision,
    PassCause::{NoData, Stuck, Unavailable},
};

#[test]
fn a_block_whose_data_comes_late_is_answered_in_every_role() {
    for kind in [Back, Check, Dispute] {
        let duties = [Duty { logged_us: 60 * SECOND, ..duty(kind, 0, 300_000) }];
        let mut bench = Bench::with(&duties);
        bench.script().missing = vec![0];
        assert_eq!(bench.wait(7 * SECOND, &duties), []);
        assert_eq!(bench.script().begun.len(), 7);
        bench.script().missing.clear();
        assert!(matches!(bench.wait(2 * SECOND, &duties)[..], [Output::Reading(..)]));
        assert_eq!(bench.lane.figures().withheld, 0);
    }
}

#[test]
fn a_network_accepts_a_block_whose_data_comes_late_to_everyone() {
    for (validators, late_s) in [(4, 8), (30, 20), (120, 8), (4, 120), (120, 120)] {
        let mut network = Network::of(&vec![Part::Takes(300); validators]);
        network.lanes.iter().for_each(|bench| bench.script().missing = vec![0]);
        assert!((0..2 * late_s).all(|_| network.height().is_none()));
        network.lanes.iter().for_each(|bench| bench.script().missing.clear());
        let verdict = network.verdict();
        assert_eq!((verdict.decision, verdict.disputed), (Decision::Accept, false));
        assert!(verdict.closed_us < (late_s + 4) * SECOND, "{verdict:?}");
    }
}

#[test]
fn other_blocks_run_while_one_waits() {
    let duties = [duty(Check, 0, 300_000), duty(Check, 1, 300_000)];
    let mut bench = Bench::with(&duties);
    bench.script().missing = vec![0];
    assert!(matches!(bench.drain()[..], [Output::Reading(block, _)] if block.slot == 1));
}

#[test]
fn a_lane_says_in_every_role_that_it_lacks_the_data_and_never_gives_up() {
    for kind in [Back, Check, Dispute] {
        for (logged_s, waits_s) in [(60, 8..11), (0, 3..5)] {
            let duty = Duty { logged_us: logged_s * SECOND, ..duty(kind, 0, 300_000) };
            let mut bench = Bench::with(&[]);
            bench.script().missing = vec![0];
            let (waited_us, answer) = bench.answer(duty);
            assert_eq!(answer, Output::Pass(duty.reference, NoData));
            assert!(waits_s.contains(&(waited_us / SECOND)), "{waited_us}");
            assert!(bench.wait(280 * SECOND, &[duty]).iter().all(|&it| it == answer));
            bench.script().missing.clear();
            assert!(matches!(bench.wait(3 * SECOND, &[duty])[..], [Output::Reading(..)]));
        }
    }
}

/// The seconds until it passes.
fn short_of_memory(bench: &mut Bench, duty: Duty) -> u64 {
    bench.script().room = Some(0);
    let (waited_us, answer) = bench.answer(duty);
    assert_eq!(answer, Output::Pass(duty.reference, Unavailable));
    waited_us / SECOND
}

#[test]
fn a_lane_passes_in_every_role_for_lack_of_memory_but_not_before_it_has_tried() {
    for kind in [Back, Check, Dispute] {
        for (logged_s, waits_s) in [(60, 30..33), (0, 1..3)] {
            let duty = Duty { logged_us: logged_s * SECOND, ..duty(kind, 0, 300_000) };
            let mut bench = Bench::with(&[]);
            assert!(waits_s.contains(&short_of_memory(&mut bench, duty)));
            let figures = bench.lane.figures();
            assert_eq!((figures.withheld, figures.fault), (1, None));
        }
    }
}

#[test]
fn a_lost_batch_does_not_renew_that_wait() {
    let logged_at = |s| Duty { logged_us: s * SECOND, ..duty(Back, 0, 300_000) };
    let mut bench = Bench::with(&[]);
    bench.script().room = Some(0);
    assert_eq!(bench.wait(15 * SECOND, &[logged_at(60)]), []);
    assert!((15..18).contains(&short_of_memory(&mut bench, logged_at(75))));
}

#[test]
fn a_block_that_waits_for_its_data_costs_no_other_its_run() {
    let (lacking, other) = (duty(Check, 0, 300_000), Duty { rank: 9, ..duty(Check, 1, 900_000) });
    let mut bench = Bench::with(&[]);
    (bench.script().missing, bench.script().room) = (vec![0], Some(2));
    bench.wait(10 * SECOND, &[lacking]);
    for _ in 0..10 {
        bench.now_us += 2 * SECOND;
        bench.assign(&[lacking, other]);
        bench.run_for(2);
    }
    assert_eq!(bench.script().begun.iter().filter(|&&slot| slot == 1).count(), 1);
}

#[test]
fn a_crash_is_a_pass_at_once_in_every_role() {
    for duty in [Back, Check, Dispute].map(|kind| duty(kind, 0, 300_000)) {
        let mut bench = Bench::with(&[]);
        bench.script().fatal = vec![0];
        assert_eq!(bench.answer(duty), (0, Output::Pass(duty.reference, Unavailable)));
    }
}

#[test]
fn a_run_begins_again_after_an_error_or_a_restart() {
    for (errors, restarts) in [(1, 0), (0, 1)] {
        let mut bench = Bench::with(&[duty(Check, 0, 500_000)]);
        bench.run_for(1);
        bench.script().errors = errors;
        bench.script().restarts = restarts;
        assert_eq!(rounded(bench.only_reading().estimate_us()), 500_000);
        assert_eq!(bench.script().begun.len(), 2);
    }
}

#[test]
fn a_run_that_the_lane_holds_gives_way_once_to_a_block_that_lacks_memory() {
    let held = Duty { rank: 9, ..duty(Check, 0, 900_000) };
    let mut bench = Bench::with(&[held]);
    bench.script().room = Some(1);
    bench.run_for(1);
    bench.assign(&[duty(Check, 1, 300_000), held]);
    let first = (0..10).find_map(|_| bench.run_for(1).pop());
    assert!(matches!(first, Some(Output::Reading(block, _)) if block.slot == 1), "{first:?}");
    bench.run_for(1);
    // Blocks that fail for other reasons must not keep it from ever ending.
    bench.assign(&[duty(Check, 2, 300_000), held]);
    assert!(matches!(bench.drain()[..], [Output::Reading(block, _)] if block.slot == 0));
    assert_eq!(bench.script().begun, [0, 1, 0]);
}

/// A lane with room for one run, in which `held` has given way once and has begun again.
fn crowded_by(held: Duty) -> Bench {
    let mut bench = Bench::with(&[held]);
    bench.script().room = Some(1);
    bench.run_for(1);
    bench.assign(&[duty(Check, 1, 300_000), held]);
    assert!((0..10).any(|_| !bench.run_for(1).is_empty()));
    bench.assign(&[held]);
    bench.run_for(1);
    assert_eq!(bench.script().begun, [0, 1, 0]);
    bench
}

#[test]
fn a_run_that_has_stopped_at_its_depth_always_gives_way() {
    let held = Duty { rank: 9, ..duty(Back, 0, 6 * SECOND) };
    let mut bench = crowded_by(held);
    bench.drain();
    bench.assign(&[duty(Check, 2, 300_000), held]);
    assert!(matches!(bench.drain()[..], [Output::Reading(block, _)] if block.slot == 2));
    assert_eq!(bench.lane.figures().repeated, 0);
}

#[test]
fn an_overdue_block_has_its_last_try_once_the_runs_in_its_way_have_ended() {
    for is_missing in [false, true] {
        let held = Duty { rank: 9, ..duty(Check, 0, 5 * SECOND) };
        let overdue = Duty { priority: Priority::Urgent, rank: 0, ..duty(Check, 2, 300_000) };
        let mut bench = crowded_by(held);
        bench.script().missing = if is_missing { vec![2] } else { vec![] };
        let answer = (0..100).find_map(|_| {
            bench.now_us += SECOND / 4;
            bench.assign(&[overdue, held]);
            bench.run_for(1).into_iter().find(|output| match output {
                Output::Reading(block, _) | Output::Pass(block, _) => block.slot == 2,
                _ => false,
            })
        });
        assert_eq!(matches!(answer.unwrap(), Output::Pass(..)), is_missing);
    }
}

fn of_shard(shard: u16, duty: Duty) -> Duty {
    let block = Block { shard, ..duty.block.block() };
    Duty { block: block.into(), reference: block.reference(), ..duty }
}

/// The slots that a lane begins, in order, where the blocks of slots under 10 end its worker.
fn order_of_work(bench: &mut Bench, duties: &[Duty]) -> Vec<u32> {
    bench.script().fatal = (0..10).collect();
    bench.now_us += SECOND;
    bench.assign(duties);
    bench.drain();
    let mut begun = std::mem::take(&mut bench.script().begun);
    begun.dedup();
    begun
}

#[test]
fn shards_whose_blocks_end_the_worker_take_turns_after_all_others() {
    let check = |(shard, slot)| of_shard(shard, duty(Check, slot, 300_000));
    let mut bench = Bench::with(&[]);
    assert_eq!(order_of_work(&mut bench, &[(1, 0), (1, 1), (0, 10)].map(check)), [0, 10, 1]);
    assert_eq!(order_of_work(&mut bench, &[(2, 2)].map(check)), [2]);
    assert_eq!(order_of_work(&mut bench, &[(2, 3), (1, 11), (0, 12)].map(check)), [12, 11, 3]);
    // Shard 1 has been cleared by its good block, and a dispute is never set back.
    let dispute = of_shard(2, duty(Dispute, 15, 300_000));
    let duties = [check((2, 4)), check((1, 13)), check((0, 14)), dispute];
    assert_eq!(order_of_work(&mut bench, &duties), [13, 14, 15, 4]);
    bench.now_us += 600 * SECOND;
    assert_eq!(order_of_work(&mut bench, &[(2, 16), (0, 17)].map(check)), [16, 17]);
}

#[test]
fn their_backings_go_last_even_when_urgent_and_an_urgent_check_keeps_its_place() {
    for (kind, order) in [(Back, [10, 11]), (Check, [11, 10])] {
        let mut bench = Bench::with(&[]);
        assert_eq!(order_of_work(&mut bench, &[of_shard(1, duty(Check, 0, 300_000))]), [0]);
        let urgent = Duty { priority: Priority::Urgent, ..duty(kind, 11, 300_000) };
        assert_eq!(
            order_of_work(&mut bench, &[of_shard(1, urgent), duty(Check, 10, 300_000)]),
            order
        );
    }
}

/// The slots that a lane begins first, each second, where shard 0 always has a later block for it.
fn beside_a_flood(bench: &mut Bench, seconds: u32, mut duties: Vec<Duty>) -> Vec<u32> {
    let first_begun = |second| {
        let flood = duty(Check, 1000 + second, 300_000);
        bench.now_us += SECOND;
        bench.assign(&[&duties[..], &[flood]].concat());
        while bench.script().begun.is_empty() {
            bench.lane.turn().expect("it has work");
        }
        let slot = bench.script().begun[0];
        duties.retain(|duty| duty.block.slot != slot);
        bench.script().begun.clear();
        slot
    };
    (0..seconds).map(first_begun).collect()
}

#[test]
fn a_shard_goes_last_only_for_four_times_what_a_hang_costs_the_machine() {
    for (slowness, rest_s) in [(1.0, 16), (3.0, 48)] {
        let mut bench = Bench::with(&[]);
        bench.script().slowness = slowness;
        bench.learn(2000..2010);
        assert_eq!(order_of_work(&mut bench, &[of_shard(1, duty(Check, 0, 300_000))]), [0]);
        let begun = beside_a_flood(&mut bench, 100, vec![of_shard(1, duty(Check, 10, 300_000))]);
        let waited_s = begun.iter().position(|&slot| slot == 10).expect("the block starves");
        assert!(waited_s.abs_diff(rest_s) <= 2, "{waited_s}");
    }
}

#[test]
fn the_first_hangs_of_other_shards_do_not_use_up_a_shards_rest() {
    let check = |(shard, slot)| of_shard(shard, duty(Check, slot, 300_000));
    let mut bench = Bench::with(&[]);
    for shard in 1..=3 {
        assert_eq!(order_of_work(&mut bench, &[check((shard, 0))]), [0]);
        bench.now_us += 3 * SECOND;
    }
    // Three hangs have taken 12 s, and are a quarter of 48 s.
    let begun = beside_a_flood(&mut bench, 100, vec![check((1, 10))]);
    let waited_s = begun.iter().position(|&slot| slot == 10).expect("the block starves");
    assert!(waited_s.abs_diff(36) <= 2, "{waited_s}");
}

/// Of a good block behind the first hangs of so many shards, on a slow machine.
fn wait_behind_hangs_us(shards: u16) -> u64 {
    let mut bench = Bench::with(&[]);
    bench.script().slowness = 3.0;
    bench.learn(2000..2010);
    let hangs =
        (1..=shards).map(|shard| of_shard(shard, duty(Check, u32::from(shard.min(9)), 300_000)));
    let duties: Vec<_> = hangs.chain([duty(Check, 10, 300_000)]).collect();
    bench.script().call_limits_us.clear();
    let begun = order_of_work(&mut bench, &duties);
    assert_eq!(begun.last(), Some(&10));
    let (hangs, limits_us) = (usize::from(shards), bench.script().call_limits_us.clone());
    // The longest good block takes 2.4 s on this machine.
    assert!(limits_us[hangs] > 4 * SECOND, "{limits_us:?}");
    limits_us[..hangs].iter().sum()
}

#[test]
fn shards_that_begin_to_hang_at_once_leave_the_others_their_minute() {
    assert!(wait_behind_hangs_us(6) < 45 * SECOND);
}

#[test]
#[should_panic(expected = "a good block is late")]
fn known_issue_k23_so_do_twelve_shards_that_begin_to_hang() {
    let wait_us = wait_behind_hangs_us(12);
    assert!(wait_us < 65 * SECOND, "it has grown worse: {wait_us}");
    assert!(wait_us < 60 * SECOND, "a good block is late");
}

/// A shard is charged only after its own first crash.
#[test]
#[should_panic(expected = "a good block is late")]
fn known_issue_k22_crashes_on_five_shards_leave_a_sixth_its_minute_however_slowly_workers_start() {
    const START_S: usize = 20;
    let crashes = (1..=5).map(|shard| of_shard(shard, duty(Check, shard.into(), 300_000)));
    let duties = Vec::from_iter(crashes.chain([duty(Check, 10, 300_000)]));
    let begun = order_of_work(&mut Bench::with(&[]), &duties);
    let wait_s = START_S * begun.iter().position(|&slot| slot == 10).unwrap();
    assert!(wait_s <= 100, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "a good block is late");
}

#[test]
fn shards_that_keep_ending_the_worker_share_a_quarter_of_a_full_lane() {
    for shards in [1, 3, 10] {
        let mut bench = Bench::with(&[]);
        bench.script().fatal = (0..1000).collect();
        let hang = |slot| of_shard(1 + slot as u16 % shards, duty(Check, slot, 300_000));
        let begun = beside_a_flood(&mut bench, 960, (0..200).map(hang).collect());
        let hangs: Vec<_> = begun[320..].iter().filter(|&&slot| slot < 1000).collect();
        // A hang takes 4 s.
        assert!((36..=42).contains(&hangs.len()), "{shards} shards: {hangs:?}");
        assert!((0..shards).all(|shard| hangs.iter().any(|&&slot| slot as u16 % shards == shard)));
    }
}

#[test]
fn missing_data_does_not_set_a_shard_back() {
    let mut bench = Bench::with(&[]);
    bench.script().missing = vec![20];
    bench.answer(duty(Check, 20, 300_000));
    let duties = [duty(Check, 21, 300_000), of_shard(1, duty(Check, 22, 300_000))];
    assert_eq!(order_of_work(&mut bench, &duties), [20, 21, 22]);
}

#[test]
fn a_run_that_has_its_result_holds_no_memory() {
    let alone = Duty { logged_us: 60 * SECOND, ..duty(Back, 0, 300_000) };
    let mut bench = Bench::with(&[alone]);
    bench.script().room = Some(1);
    bench.drain();
    assert_eq!((bench.script().begun.len(), bench.lane.figures().repeated), (1, 0));
    assert!(!bench.holds_memory());
}

#[test]
fn a_test_block_that_ends_every_worker_is_tried_with_back_off() {
    let duty = Duty { logged_us: 60 * SECOND, ..duty(Check, 0, 300_000) };
    let mut bench = Bench::with(&[]);
    bench.script().is_outdated = true;
    bench.script().dies_in_tests = true;
    let said = bench.wait(40 * SECOND, &[duty]);
    assert!(!said.is_empty() && said.iter().all(|&it| it == Output::Pass(duty.reference, Stuck)));
    assert!(bench.script().tests < 30);
}

#[test]
fn errors_are_shown_as_a_fault_once_they_have_cost_five_blocks_in_a_row() {
    let mut bench = Bench::with(&[]);
    bench.script().errors = u32::MAX;
    let faults = [0, 1, 2, 3, 4].map(|slot| {
        let duties = [Duty { logged_us: bench.now_us, ..duty(Check, slot, 300_000) }];
        assert_eq!(bench.wait(5 * SECOND, &duties), []);
        bench.assign(&[]);
        bench.lane.figures().fault
    });
    assert_eq!(faults, [None, None, None, None, Some(Fault::Executor)]);
}

#[test]
fn a_block_that_fails_late_in_its_run_is_retried_in_spare_time_and_at_once_when_overdue() {
    let [cut, other] =
        [0, 1].map(|slot| Duty { logged_us: 60 * SECOND, ..duty(Check, slot, 900_000) });
    let mut bench = Bench::with(&[cut, other]);
    bench.script().cut_short = vec![0];
    let first = (0..20).find_map(|_| bench.run_for(1).pop());
    assert!(matches!(first, Some(Output::Reading(block, _)) if block.slot == 1), "{first:?}");
    assert_eq!(bench.script().begun, [0, 1]);

    bench.now_us += 30 * SECOND;
    bench.assign(&[cut, Duty { logged_us: 90 * SECOND, ..duty(Check, 2, 900_000) }]);
    assert_eq!(bench.drain()[0], Output::Pass(cut.reference, NoData));
    assert_eq!(bench.script().begun, [0, 1, 0, 2]);
}

/// The longest wait of shard 0's good blocks, where so many other shards' blocks fail after `error_us`.
/// Each shard sends one every 6 s, and the log's time follows the lane's.
fn wait_beside_slow_errors_us(failing_shards: u16, error_us: u64) -> u64 {
    let mut bench = Bench::with(&[]);
    bench.script().missing = (1000..1040).collect();
    bench.script().error_us = error_us;
    let block = |(round, shard): (u32, u16)| {
        let slot = if shard == 0 { round } else { 1000 + round };
        let logged_us = u64::from(60 + 6 * round + u32::from(shard == 0)) * SECOND;
        of_shard(shard, Duty { logged_us, rank: logged_us, ..duty(Check, slot, 20_000) })
    };
    let rounds = (0..40).flat_map(|round| (0..=failing_shards).map(move |shard| (round, shard)));
    let (mut open, mut longest_us) = (Vec::from_iter(rounds.map(block)), 0);
    while open.iter().any(|duty| duty.block.shard == 0) {
        let now_us = bench.now_us;
        bench.assign(&Vec::from_iter(open.iter().copied().filter(|it| it.logged_us <= now_us)));
        let turn = bench.lane.turn();
        let lost_us = std::mem::take(&mut bench.script().lost_us);
        bench.now_us += turn.map_or(SECOND / 4, |turn| turn.hold_us + lost_us);
        if let Some(Output::Reading(block, _) | Output::Pass(block, _)) =
            turn.and_then(|it| it.output)
        {
            let duty = open.extract_if(.., |duty| duty.reference == block).next().unwrap();
            if block.shard == 0 {
                longest_us = longest_us.max(bench.now_us - duty.logged_us);
            }
        }
    }
    longest_us
}

#[test]
fn slow_errors_cost_another_shard_no_more_than_one_try_of_each_failing_shard() {
    for (shards, error_ms) in
        [1, 3, 5].into_iter().flat_map(|it| [30, 90, 190, 1000, 3000].map(|ms| (it, ms)))
    {
        let wait_us = wait_beside_slow_errors_us(shards, 1000 * error_ms);
        assert!(
            wait_us < u64::from(shards) * 1000 * error_ms + SECOND,
            "{shards} × {error_ms} ms: {wait_us}"
        );
    }
}

#[test]
fn a_shard_is_charged_for_the_start_of_the_worker_that_its_block_has_ended() {
    let (mut bench, crashed) = (Bench::with(&[]), of_shard(1, duty(Check, 0, 300_000)));
    bench.script().losses.push(Loss { block: Some(crashed.reference), time_us: 20 * SECOND });
    let begun = beside_a_flood(&mut bench, 100, vec![of_shard(1, duty(Check, 10, 300_000))]);
    assert_eq!(begun.iter().position(|&slot| slot == 10), Some(80));
}

#[test]
fn a_lane_passes_on_nothing_until_a_new_worker_has_tried_however_long_that_takes_to_start() {
    for (logged_s, start_s) in [0, 35, 60].into_iter().flat_map(|it| [(it, 1), (it, 100)]) {
        let duties = [Duty { logged_us: logged_s * SECOND, ..duty(Check, 0, 300_000) }];
        let mut bench = Bench::with(&[]);
        bench.script().is_worn = true;
        let said = bench.wait((13 + start_s) * SECOND, &duties);
        assert!(said.iter().all(|it| matches!(it, Output::Pass(_, NoData))), "{said:?}");
        assert!(std::mem::take(&mut bench.script().has_no_worker));
        assert!(matches!(bench.wait(SECOND, &duties)[..], [Output::Reading(..)]));
    }
}
