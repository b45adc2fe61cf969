use crate::harness::*;
use lattice_ledger::{AlarmKind, Ledger};
use lattice_protocol::*;

const VALIDATORS: u16 = 30;

type Group = fn(ValidatorId) -> bool;

fn network() -> Net {
    Net::new(VALIDATORS, 3, 10)
}

fn ratio(net: &Net, validator: ValidatorId, probe_ns: u32) -> f64 {
    f64::from(net.ledger.calibration(validator).unwrap().ratio_ppm(probe_ns).unwrap()) / 1e6
}

fn reference(net: &Net) -> f64 {
    net.ledger.reference_probe_ns().unwrap() as f64 / f64::from(PROBE_NS)
}

/// Runs 300 ms blocks. `slowness` gives what a validator shows on blocks and on the probe.
fn run(net: &mut Net, blocks: usize, slowness: impl Fn(ValidatorId) -> Option<(f64, f64)>) {
    for _ in 0..blocks {
        let ledger = net.ledger.clone();
        net.run_block(|validator| {
            let (on_blocks, on_probe) = slowness(validator)?;
            let probe_ns = (f64::from(PROBE_NS) * on_probe) as u32;
            let ratio_ppm = ledger.calibration(validator)?.ratio_ppm(probe_ns)?;
            Some(Reading { time_us: (3e5 * on_blocks) as u64, ratio_ppm, probe_ns, ..valid(0) })
        });
    }
}

#[track_caller]
fn assert_near(value: f64, expected: f64) {
    assert!((value / expected - 1.0).abs() < 0.02, "{value} is not {expected}");
}

#[test]
fn a_trim_learns_the_probes_bias_within_its_bound() {
    let mut net = network();
    run(&mut net, 200, |v| Some((*[1.25, 1.9, 0.8].get(usize::from(v)).unwrap_or(&1.0), 1.0)));
    for (validator, expected) in (0..).zip([1.25, 1.5, 0.8, 1.0]) {
        assert_near(ratio(&net, validator, PROBE_NS), expected);
    }
}

#[test]
fn new_hardware_is_calibrated_before_the_ledger_has_heard_of_it() {
    let mut net = network();
    run(&mut net, 100, |v| Some((if v == 0 { 1.25 } else { 1.0 }, 1.0)));
    assert_near(ratio(&net, 0, PROBE_NS / 4), 0.25);
    run(&mut net, 100, |v| Some(if v == 0 { (0.2, 0.25) } else { (1.0, 1.0) }));
    assert_near(ratio(&net, 0, PROBE_NS / 4), 0.2);
    assert!(!net.ledger.is_suspected_co_scaler(0));
}

#[test]
fn one_bad_probe_costs_no_trim() {
    let mut net = network();
    run(&mut net, 100, |v| Some((if v == 0 { 1.25 } else { 1.0 }, 1.0)));
    let block = net.backed_without(0);
    net.log_one(report(0, block, Reading { probe_ns: 2 * PROBE_NS, ..valid(400) }));
    net.report_all(&net.unreported(block), block, valid(400));
    assert!(net.ledger.calibration(0).unwrap().profile.trim.scale(100) > 120);
}

#[test]
fn nothing_is_learned_from_a_block_whose_length_lacks_a_margin() {
    let mut net = network();
    let on_blocks = |v| if v == 0 { 1.25 } else { [1.0, 1.0, 2.0, 0.5][usize::from(v % 4)] };
    run(&mut net, 50, |v| Some((on_blocks(v), 1.0)));
    assert_near(ratio(&net, 0, PROBE_NS), 1.0);
}

/// Machines whose probes are spread evenly from 0.5 to 2.
fn spread(validator: ValidatorId) -> f64 {
    4f64.powf(f64::from(validator) / f64::from(VALIDATORS - 1)) / 2.0
}

fn spread_network() -> Net {
    let mut net = Net::cold(rules(VALIDATORS, 3, 10));
    for validator in 0..VALIDATORS {
        net.log_one(net.hello(validator, (f64::from(PROBE_NS) * spread(validator)) as u32));
    }
    net
}

#[test]
fn late_hellos_correct_the_reference_but_not_under_an_open_block() {
    assert_near(reference(&spread_network()), 1.0);

    let mut net = Net::cold(rules(6, 1, 2));
    net.log(&[0, 1, 2, 3].map(|v| net.hello(v, PROBE_NS * if v < 2 { 1 } else { 4 })));
    let (block, _) = net.backed();
    let checker = 0;
    let used = |net: &Net| net.ledger.calibration_for(net.open(block), checker).unwrap().reference;
    let before = used(&net);
    net.greet([4, 5]);
    assert_near(reference(&net), 1.0);
    assert_eq!(used(&net), before);
    assert_near(before.scale(1) as f64, 2e6);
}

#[test]
fn a_co_scaling_minority_is_flagged_and_barely_moves_the_reference() {
    let mut net = spread_network();
    let lies = |v: ValidatorId| v % 4 == 1;
    for factor in [3.0, 0.3, 3.0] {
        let shown = |v| spread(v) * if lies(v) { factor } else { 1.0 };
        run(&mut net, 40, |v| Some((shown(v), shown(v))));
        assert_near(reference(&net), 1.0);
    }
    assert!((0..VALIDATORS).all(|v| net.ledger.is_suspected_co_scaler(v) == lies(v)));
    net.wait(1800);
    assert!(!net.ledger.is_suspected_co_scaler(1));
}

/// The liars wait out the times that they claim, so nothing refutes them.
#[test]
fn a_third_moves_a_running_reference_no_further_than_to_the_median_of_the_others() {
    let cases: [(Group, f64, f64); 4] = [
        (|v| v % 3 == 1, 8.0, 1.0),
        (|v| v % 3 == 1, 0.125, 1.0),
        (|v| v < 10, 8.0, spread(20)),
        (|v| v >= 20, 0.125, spread(9)),
    ];
    for (lies, factor, limit) in cases {
        let mut net = spread_network();
        for _ in 0..3 * 24 * 6 {
            net.wait(600);
            let probe_ns = |v| f64::from(PROBE_NS) * spread(v) * if lies(v) { factor } else { 1.0 };
            net.log(&Vec::from_iter((0..VALIDATORS).map(|v| net.hello(v, probe_ns(v) as u32))));
        }
        let moved = reference(&net);
        assert!(moved.ln().abs() < f64::ln(limit).abs() + 0.03, "a third moved it to {moved}");
    }
}

#[test]
fn probes_that_scatter_widely_make_no_suspect() {
    let mut net = network();
    for round in 0..3000u32 {
        let probe_ns = |v: ValidatorId| {
            let lots = Digest::of(&[&round.to_be_bytes(), &v.to_be_bytes()]).0;
            let normal = lots[..12].iter().map(|&lot| f64::from(lot) / 255.0 - 0.5).sum::<f64>();
            (f64::from(PROBE_NS) * (normal * f64::from(v) / 50.0).exp()) as u32
        };
        net.wait(12);
        net.log(&Vec::from_iter((0..VALIDATORS).map(|v| net.hello(v, probe_ns(v)))));
        assert_eq!((0..VALIDATORS).find(|&v| net.ledger.is_suspected_co_scaler(v)), None);
    }
}

#[test]
fn a_ratio_that_does_not_follow_from_the_probe_is_flagged() {
    let mut net = network();
    let scaled = Reading { ratio_ppm: 2_000_000, ..valid(800) };
    for _ in 0..20 {
        net.run_block(|v| Some(if v == 0 { scaled } else { valid(400) }));
    }
    assert!((0..VALIDATORS).filter(|&v| net.ledger.is_suspected_co_scaler(v)).eq([0]));
}

#[test]
fn the_reference_follows_a_change_that_most_show_and_says_so_once() {
    let mut net = network();
    run(&mut net, 280, |_| Some((0.5, 0.5)));
    let minutes = net.ledger.now_us() as f64 / 6e7;
    assert_near(reference(&net), 1.02f64.powf(-minutes));
    run(&mut net, 900, |_| Some((0.5, 0.5)));
    assert_near(reference(&net), 0.5);
    assert!(net.ledger.alarms().iter().map(|alarm| alarm.kind).eq([AlarmKind::ReferenceAdrift]));
}

#[test]
fn far_off_lies_about_the_probe_move_no_honest_trim() {
    let mut net = network();
    let bias = |v| spread(v).powf(0.25);
    run(&mut net, 300, |v| Some((bias(v) * if v % 4 == 1 { 3.0 } else { 1.0 }, 1.0)));
    let honest = (0..VALIDATORS).filter(|v| v % 4 != 1);
    let errors: Vec<f64> = honest.map(|v| ratio(&net, v, PROBE_NS) / bias(v)).collect();
    assert_near(errors.iter().sum::<f64>() / errors.len() as f64, 1.0);
}

/// From their first hello the ten fastest claim three times their probe, and then their time.
fn cartel_network(pinned_ns: Option<u32>) -> Net {
    let mut net = Net::cold(rules(VALIDATORS, 3, 10));
    net.ledger = net.ledger.with_reference(pinned_ns);
    let probe_ns = |v| (f64::from(PROBE_NS) * spread(v) * if v < 10 { 3.0 } else { 1.0 }) as u32;
    net.log(&(0..VALIDATORS).map(|v| net.hello(v, probe_ns(v))).collect::<Vec<_>>());
    net
}

#[test]
fn whoever_claims_more_time_than_has_passed_loses_its_say_in_the_reference() {
    let mut net = cartel_network(None);
    assert!(reference(&net) > 1.45);
    run_in_haste(&mut net, 30, |v| v < 10, |v| spread(v) * if v < 10 { 3.0 } else { 1.0 }, 1.0);
    assert_near(reference(&net), spread(17));
}

#[test]
fn liars_cannot_move_the_reference_by_refuting_their_true_probes() {
    let (fastest, slowest) = (|v| v < 10, |v| v >= 20);
    let liars: [(Group, f64, usize); 3] =
        [(fastest, 1.0, 0), (|v| v >= 26, 1.9, 0), (slowest, 1.0, 80)];
    for (is_hasty, factor, honest_blocks) in liars {
        let mut net = spread_network();
        run_in_haste(&mut net, honest_blocks, |_| false, spread, 1.0);
        run_in_haste(&mut net, 20, is_hasty, spread, factor);
        assert!(net.ledger.now_us() < 300 * SECOND);
        assert_near(reference(&net), 1.0);
    }
}

/// Runs 450 ms blocks. The hasty report at once, with `factor` times the time that their `slowness`
/// gives, and the others a second later.
fn run_in_haste(
    net: &mut Net,
    blocks: usize,
    is_hasty: Group,
    slowness: impl Fn(ValidatorId) -> f64,
    factor: f64,
) {
    for _ in 0..blocks {
        let block = net.submit();
        while net.ledger.open_block(block.shard, block.slot).is_some() {
            let mut asked = net.order(block);
            asked.retain(|&validator| !net.open(block).has_reported(validator));
            asked.truncate(13);
            let report_by = |v| {
                let probe_ns = (f64::from(PROBE_NS) * slowness(v)) as u32;
                let ratio_ppm = net.ledger.calibration(v).unwrap().ratio_ppm(probe_ns).unwrap();
                let time_us = (4.5e5 * slowness(v) * if is_hasty(v) { factor } else { 1.0 }) as u64;
                report(v, block, Reading { time_us, ratio_ppm, probe_ns, ..valid(0) })
            };
            let (hasty, others): (Vec<_>, Vec<_>) = asked.into_iter().partition(|&v| is_hasty(v));
            let [hasty, others] =
                [hasty, others].map(|all| all.into_iter().map(report_by).collect::<Vec<_>>());
            net.log(&hasty);
            net.after(SECOND, &others);
        }
    }
}

#[test]
fn a_pinned_reference_never_moves_and_still_raises_the_alarm() {
    let mut net = cartel_network(Some(PROBE_NS));
    run(&mut net, 280, |_| Some((0.5, 0.5)));
    assert_near(reference(&net), 1.0);
    assert_eq!(net.ledger.alarms()[0].kind, AlarmKind::ReferenceAdrift);
}

#[test]
fn liars_who_are_most_of_the_reporters_on_every_block_do_not_move_all_trims_one_way() {
    let mut net = network();
    for _ in 0..200 {
        let asked = std::cell::Cell::new(0);
        net.run_block(|_| Some(valid(if asked.replace(asked.get() + 1) < 7 { 300 } else { 420 })));
    }
    net.wait(10);
    let mut ratios: Vec<f64> = (0..VALIDATORS).map(|v| ratio(&net, v, PROBE_NS)).collect();
    ratios.sort_by(f64::total_cmp);
    assert_near(ratios[15], 1.0);
}

/// Eleven of 21 are five times slower than the rest, and seven of those come to claim that they are not.
#[test]
fn a_third_does_not_move_a_running_reference_across_a_gap_in_the_speeds() {
    for (slow, fast) in [(5 * PROBE_NS, PROBE_NS), (PROBE_NS, 5 * PROBE_NS)] {
        let mut net = Net::cold(rules(21, 3, 7));
        for round in 0..100 {
            let probe_ns = |v| if v < 4 || (v < 11 && round == 0) { slow } else { fast };
            net.log(&Vec::from_iter((0..21).map(|v| net.hello(v, probe_ns(v)))));
            net.wait(600);
        }
        assert_near(reference(&net), f64::from(slow / PROBE_NS));
    }
}

/// Blocks of 200 and 600 ms take turns, and all claim the reference's speed. `answer_ms` gives the age
/// of a block at which a validator's reading is logged.
fn ledger_after(answer_ms: impl Fn(ValidatorId, u64) -> u64) -> Ledger {
    let mut net = Net::new(9, 1, 8);
    for length_ms in [200, 600].repeat(40) {
        let block = net.submit();
        let mut due = Vec::from_iter((0..9).map(|by| (answer_ms(by, length_ms), by)));
        due.sort_unstable();
        let mut age_ms = 0;
        for together in due.chunk_by(|one, next| one.0 == next.0) {
            let readings = together.iter().map(|it| read(it.1, block, valid(length_ms)));
            net.after((together[0].0 - age_ms) * 1000, &Vec::from_iter(readings));
            age_ms = together[0].0;
        }
    }
    net.ledger
}

fn suspects(ledger: &Ledger) -> Vec<ValidatorId> {
    (0..9).filter(|&it| ledger.is_suspected_co_scaler(it)).collect()
}

/// The others are further away, so that its readings always count.
fn beside_distant_ones(own_ms: fn(u64) -> u64) -> Ledger {
    ledger_after(|by, length_ms| if by == 0 { own_ms(length_ms) } else { length_ms + 3000 })
}

#[test]
fn a_steady_claim_to_be_faster_is_flagged_and_distance_or_a_common_cause_is_not() {
    assert_eq!(suspects(&beside_distant_ones(|ms| 5 * ms)), [0]);
    assert_eq!(suspects(&beside_distant_ones(|ms| 3 * ms + 1000)), [0]);
    assert_eq!(suspects(&beside_distant_ones(|ms| ms + 2400)), [0; 0]);
    assert_eq!(suspects(&ledger_after(|_, ms| 5 * ms)), [0; 0]);
}

/// It takes five times as long as it claims, and holds each reading back until it is 2.4 s late.
#[test]
#[should_panic(expected = "it is no suspect")]
fn known_issue_k52_a_liar_that_poses_as_a_distant_machine_is_flagged() {
    let with_a_liar = beside_distant_ones(|ms| (5 * ms).max(ms + 2400));
    assert!(with_a_liar == beside_distant_ones(|ms| ms + 2400));
    assert_eq!(suspects(&with_a_liar), [0], "it is no suspect");
}
