//! Several lanes of one validator.

use crate::bench::*;
use lattice_execution::{Fault, LaneFigures, Output, Place, Runner};
use lattice_ledger::Band;
use lattice_planner::{Agenda, Duty, DutyKind, Priority};
use lattice_protocol::Reading;
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn lanes(count: u64, duties: &[Duty]) -> Vec<Bench> {
    Place::all(count.try_into().unwrap()).map(|place| Bench::at(place, duties)).collect()
}

fn take_turns(lanes: &mut [Bench]) {
    lanes.iter_mut().for_each(|bench| _ = bench.lane.turn());
}

fn begun(lanes: &[Bench]) -> Vec<Vec<u32>> {
    lanes.iter().map(|bench| bench.script().begun.clone()).collect()
}

#[test]
fn lanes_take_the_most_urgent_blocks_one_each() {
    let duties = [3, 1, 2, 0].map(|slot| duty(DutyKind::Dispute, slot, 5 * SECOND));
    let mut lanes = lanes(3, &duties);
    (0..5).for_each(|_| take_turns(&mut lanes));
    assert_eq!(begun(&lanes), [[0], [1], [2]]);
    assert_eq!(lanes.iter().map(|bench| bench.lane.figures().queue_depth).sum::<u64>(), 4);
}

#[test]
fn a_seat_goes_to_an_idle_lane_or_else_interrupts_the_least_urgent_work() {
    let disputes = [0, 1].map(|slot| duty(DutyKind::Dispute, slot, 5 * SECOND));
    let seat = duty(DutyKind::Check, 9, 500_000);
    for (count, expected) in [(3, vec![vec![0], vec![1], vec![9]]), (2, vec![vec![0], vec![1, 9]])]
    {
        let mut lanes = lanes(count, &disputes);
        take_turns(&mut lanes);
        lanes.iter_mut().for_each(|bench| bench.assign(&[disputes[0], disputes[1], seat]));
        take_turns(&mut lanes);
        assert_eq!(begun(&lanes), expected);
    }
}

#[test]
fn an_urgent_run_interrupts_an_only_lanes_seat_and_otherwise_takes_the_next_free_lane() {
    let seats =
        [(0, 900_000), (1, 300_000)].map(|(slot, units)| duty(DutyKind::Check, slot, units));
    let urgent = Duty { priority: Priority::Urgent, ..duty(DutyKind::Dispute, 9, 5 * SECOND) };
    for (count, expected) in [(1, vec![vec![0, 9]]), (2, vec![vec![0], vec![1, 9]])] {
        let mut lanes = lanes(count, &seats);
        take_turns(&mut lanes);
        lanes.iter_mut().for_each(|bench| bench.assign(&[urgent, seats[0], seats[1]]));
        take_turns(&mut lanes);
        assert_eq!(begun(&lanes).concat().contains(&9), count == 1);
        while !begun(&lanes).concat().contains(&9) {
            take_turns(&mut lanes);
        }
        assert_eq!(begun(&lanes), expected);
    }
}

#[test]
fn a_report_that_takes_no_run_comes_from_one_lane() {
    let logged = Some(Bench::with(&[duty(DutyKind::Check, 0, 300_000)]).only_reading());
    let dispute = Duty { logged, band: Some(Band::Bad), ..duty(DutyKind::Dispute, 0, 300_000) };
    let mut lanes = lanes(3, &[dispute]);
    let outputs = Vec::from_iter(lanes.iter_mut().flat_map(Bench::drain));
    assert!(matches!(outputs[..], [Output::Report(..)]), "{outputs:?}");
    assert_eq!(begun(&lanes), [[0; 0]; 3]);
}

#[test]
fn a_fault_that_one_lane_finds_shows_on_all() {
    let mut lanes = lanes(2, &[duty(DutyKind::Check, 0, 300_000)]);
    lanes[0].script().is_wrong = true;
    assert!(matches!(lanes[0].drain()[..], [Output::Pass(..)]));
    assert_eq!(lanes[1].lane.figures().fault, Some(Fault::Unreproduced));
}

#[test]
fn however_late_lanes_see_the_agenda_each_block_is_run_and_answered_once() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let kinds = [DutyKind::Back, DutyKind::Check, DutyKind::Dispute];
        let new = |slot| duty(kinds[slot as usize % 3], slot, rng.random_range(100_000..1_500_000));
        let mut coming: Vec<Duty> = (0..20).map(new).collect();
        let (mut lanes, mut agenda) = (lanes(rng.random_range(2..6), &[]), Vec::new());
        let mut answered = Vec::new();
        for _ in 0..2000 {
            let lane = rng.random_range(0..lanes.len());
            match rng.random_range(0..8) {
                0 => agenda.extend(coming.pop()),
                1 => agenda.retain(|duty: &Duty| !answered.contains(&duty.block.slot)),
                2 => lanes[lane].assign(&agenda),
                _ => match lanes[lane].lane.turn().and_then(|turn| turn.output) {
                    Some(Output::Reading(block, _) | Output::Pass(block, _)) => {
                        answered.push(block.slot)
                    }
                    other => assert_eq!(other, None),
                },
            }
        }
        let first_runs = |slots: Vec<u32>| std::collections::BTreeSet::from_iter(slots);
        for mut slots in [begun(&lanes).into_iter().flat_map(first_runs).collect(), answered] {
            slots.sort_unstable();
            assert_eq!(slots, Vec::from_iter(0..20), "seed {seed}");
        }
    }
}

/// Runs lane 0's block to its report. Lane 1 works during the turns that `is_crowded` picks, and
/// then lane 0 is this many times slower.
fn crowded_reading(slowdown: f64, is_crowded: impl Fn(u32) -> bool) -> (Reading, LaneFigures) {
    let (seat, other) =
        (duty(DutyKind::Check, 0, 900_000), duty(DutyKind::Dispute, 1, 99 * SECOND));
    let mut lanes = lanes(2, &[]);
    lanes[0].assign(&[seat]);
    for turn in 0..100 {
        lanes[1].assign(&Vec::from_iter(is_crowded(turn).then_some(other)));
        lanes[1].lane.turn();
        lanes[0].script().slowness = if is_crowded(turn) { slowdown } else { 1.0 };
        if let Some(Output::Reading(_, reading)) = lanes[0].lane.turn().unwrap().output {
            return (reading, lanes[0].lane.figures());
        }
    }
    panic!("no reading");
}

#[test]
fn a_sibling_that_starts_and_stops_barely_changes_the_estimate() {
    let patterns: [fn(u32) -> bool; 5] = [
        |_| true,
        |turn| turn % 2 == 0,
        |turn| turn < 3,
        |turn| turn > 1,
        |turn| (1..7).contains(&turn),
    ];
    for (slowdown, pattern) in [1.2, 2.0, 3.0].into_iter().flat_map(|s| patterns.map(|p| (s, p))) {
        let (reading, figures) = crowded_reading(slowdown, pattern);
        assert!(reading.estimate_us().abs_diff(900_000) < 180_000, "{reading:?}");
        assert_eq!(figures.checked, 0);
    }
}

#[test]
fn an_upgrade_shows_even_if_no_lane_ever_works_alone() {
    let duties = [duty(DutyKind::Check, 0, 900_000), duty(DutyKind::Dispute, 1, 99 * SECOND)];
    let mut lanes = lanes(2, &duties);
    lanes[0].script().slowness = 0.25;
    take_turns(&mut lanes);
    let reading = lanes[0].only_reading();
    assert!(reading.ratio_ppm.abs_diff(250_000) < 100, "{reading:?}");
    assert!(reading.estimate_us().abs_diff(900_000) < 1000, "{reading:?}");
}

#[test]
fn a_lane_without_a_worker_leaves_its_blocks_to_the_others_whenever_it_loses_that() {
    for (dead, turns_before) in (0..3).flat_map(|lane| (0..6).map(move |turns| (lane, turns))) {
        let duties = [0, 1, 2, 3, 4].map(|slot| duty(DutyKind::Check, slot, 500_000));
        let (mut lanes, mut read) = (lanes(3, &duties), Vec::new());
        for turn in 0..100 {
            lanes[dead].script().has_no_worker = turn >= turns_before;
            for bench in &mut lanes {
                bench.now_us += SECOND / 4;
                bench.assign(&duties);
                match bench.run_for(1)[..] {
                    [Output::Reading(block, _)] => read.push(block.slot),
                    ref others => assert_eq!(others, []),
                }
            }
        }
        read.sort_unstable();
        assert_eq!(read, [0, 1, 2, 3, 4], "lane {dead} after {turns_before} turns");
    }
}

/// Another lane would know nothing of its rests, or of how long it has been stuck.
#[test]
fn a_block_that_has_cost_a_lane_its_worker_waits_for_the_new_one() {
    for stalls in [false, true] {
        let duties = [duty(DutyKind::Check, 0, 500_000)];
        let mut lanes = lanes(2, &duties);
        lanes[0].script().crashes = 1;
        lanes[0].script().stalls = stalls;
        for _ in 0..=30 {
            take_turns(&mut lanes);
            for bench in &mut lanes {
                bench.now_us += SECOND;
                bench.assign(&duties);
            }
        }
        assert_eq!(begun(&lanes), [vec![0], vec![]]);
        lanes[0].script().has_no_worker = false;
        lanes[0].only_reading();
        assert_eq!(begun(&lanes), [vec![0, 0], vec![]]);
    }
}

#[test]
fn another_lane_says_the_hello_of_one_without_a_worker() {
    let mut lanes = lanes(3, &[]);
    lanes[0].script().has_no_worker = true;
    let hellos = lanes.iter_mut().map(|bench| {
        bench.lane.observe(Agenda { hello_due: true, ..<_>::default() });
        bench.drain().len()
    });
    assert_eq!(Vec::from_iter(hellos), [0, 1, 0]);
}

#[test]
fn a_lane_that_gets_its_worker_late_does_not_repeat_anothers_hello() {
    let mut lanes = lanes(2, &[]);
    let mut hellos = |first_has_worker: bool, called_us| {
        lanes[0].script().has_no_worker = !first_has_worker;
        Vec::from_iter(lanes.iter_mut().map(|bench| {
            bench.lane.observe(Agenda { hello_due: true, called_us, ..<_>::default() });
            bench.drain().len()
        }))
    };
    assert_eq!(hellos(false, None), [0, 1]);
    assert_eq!(hellos(true, None), [0, 0]);
    assert_eq!(hellos(true, Some(5)), [1, 0]);
}
