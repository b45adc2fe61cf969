//! Where a band lies, and what counts inside it.

use crate::harness::*;
use lattice_ledger::{Admissibility, Band, Class, Lack, Refusal};
use lattice_protocol::*;

fn short(low_us: u64, high_us: u64) -> Option<Band> {
    Some(Band::Short { low_us, high_us })
}

/// Each restates its reading for the block's band, as a lane does. Returns the verdict.
fn restate(net: &mut Net, block: BlockRef, readings: &[(ValidatorId, Reading)]) -> Verdict {
    let (band, rules) = (net.open(block).band.expect("it has a band"), net.ledger.rules());
    let reports =
        readings.iter().filter_map(|&(by, it)| Some(report(by, block, band.restate(rules, it)?)));
    let verdict = net.log(&Vec::from_iter(reports)).verdicts.pop();
    verdict.unwrap_or_else(|| net.verdict_within(35))
}

fn read_each(net: &mut Net, block: BlockRef, readings: &[(ValidatorId, Reading)]) {
    net.log(&Vec::from_iter(readings.iter().map(|&(by, reading)| read(by, block, reading))));
}

#[test]
fn a_guarded_report_counts_only_inside_a_fixed_band_and_is_never_an_offence() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.objected();
    let by = net.order(block)[29];
    assert_eq!(net.log_one(guarded(by, block, valid(900))), Refusal::NoBand.into());
    net.read_until_band(block, valid(400));
    assert_eq!(net.open(block).band, short(282_800, 565_600));

    let wild = Reading { ratio_ppm: 0, ..valid(400) };
    for outside in [valid(282), valid(566), reading(Finding::Unfinished, 400), timeout(), wild] {
        assert_eq!(net.log_one(guarded(by, block, outside)), Refusal::OutsideBand.into());
    }
    assert_eq!(net.log_one(guarded(by, block, valid(565))), Admissibility::Admissible);
    for second in [guarded(by, block, valid(283)), report(by, block, valid(283))] {
        assert_eq!(net.log_one(second), Admissibility::Conflicting);
    }
    assert_eq!(net.ledger.offences().count(), 0);
}

#[test]
fn a_bad_band_holds_any_report_without_an_upper_end_however_shallow() {
    let mut net = Net::new(30, 3, 5);
    let (block, ..) = net.disputed(Class::Bad);
    let silent = net.silent(block);
    assert_eq!(net.log_one(guarded(silent[0], block, valid(5000))), Refusal::OutsideBand.into());
    let inside = [reading(Finding::Unfinished, 1), reading(Finding::Invalid, 1), timeout()];
    for (&by, reading) in silent.iter().zip(inside) {
        assert_eq!(net.log_one(guarded(by, block, reading)), Admissibility::Admissible);
    }
}

#[test]
fn a_lane_corrects_only_an_approvals_ratio_and_only_to_the_nearest_edge() {
    let (rules, band) = (Rules::default(), short(300_000, 660_000).unwrap());
    for (time_ms, estimate_ms) in [(1, 300), (299, 300), (400, 400), (661, 660), (3000, 660)] {
        let restated = band.restate(&rules, valid(time_ms)).unwrap();
        assert_eq!(Reading { ratio_ppm: 1_000_000, ..restated }, valid(time_ms).guarded());
        assert_eq!((restated.estimate_us() + 500) / 1000, estimate_ms);
    }
    for reading in [valid(3001), overrun(), timeout(), reading(Finding::Invalid, 400)] {
        assert_eq!(band.restate(&rules, reading), None);
    }
    let unfinished = reading(Finding::Unfinished, 400).guarded();
    assert_eq!(Band::Bad.restate(&rules, valid(400)), Some(unfinished));
}

#[test]
fn a_band_refutes_every_objection_if_it_can_hold_the_median_too_and_holds_only_approvals() {
    for (median_ms, band) in [
        (20, short(70_700, 141_400)),
        (1100, short(750_000, 1_499_999)),
        (1499, short(750_000, 1_499_999)),
        (1500, short(1_060_500, 2_121_000)),
        (2900, short(1_500_000, 3_000_000)),
    ] {
        let mut net = Net::new(31, 3, 5);
        let (block, ..) = net.objected();
        let silent = net.silent(block);
        net.read_all(&silent[..8], block, valid(median_ms.min(2000)));
        net.read_all(&silent[8..], block, valid(median_ms));
        assert_eq!(net.open(block).band, band, "{median_ms} ms");
    }
}

/// Their leaders log none of the honest until they must, and then only the most extreme.
#[test]
fn a_third_cannot_drag_a_band_away_from_the_honest_readings() {
    for lie_ms in [50, 1300, 2000] {
        let mut net = Net::new(900, 3, 30);
        let (block, _, objector) = net.objected();
        let mut honest = net.silent(block);
        let liars = Vec::from_iter(honest.iter().copied().step_by(3).take(299));
        honest.retain(|it| !liars.contains(it));
        net.read_all(&liars, block, valid(lie_ms));
        let mut honest = honest.iter();
        while net.open(block).band.is_none() {
            net.after(
                SECOND / 100,
                &Vec::from_iter(honest.next().map(|&by| read(by, block, valid(400)))),
            );
        }
        let (band, rules) = (net.open(block).band.unwrap(), net.ledger.rules());
        assert!(band.holds(rules, valid(400)), "{lie_ms} ms: {band:?}");
        assert_eq!(net.open(block).dispute().unwrap().opener, Some(objector));
    }
}

#[test]
fn scattered_readings_get_a_band_12_s_after_a_quorum_of_them_and_12_s_more_to_report() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, objector) = net.objected();
    let times_ms = [100, 100, 1900, 1900, 400].into_iter().cycle();
    let mut readings = Vec::from_iter(net.silent(block).into_iter().zip(times_ms.map(valid)));
    readings.truncate(17);
    read_each(&mut net, block, &readings[..15]);
    assert_eq!(net.wait(34).verdicts, []);
    net.greet(0..30);
    read_each(&mut net, block, &readings[15..]);
    net.wait(11);
    assert_eq!(net.open(block).lack(), Lack::Band);
    net.wait(1);
    assert_eq!((net.wait(11).verdicts, net.open(block).lack()), (vec![], Lack::Reports));
    let verdict = restate(&mut net, block, &readings);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
}

/// Of six, two are down. Two liars could be half of the four that are left.
#[test]
fn a_bare_quorum_of_twice_the_liars_gets_a_band_only_if_that_holds_more_than_can_lie() {
    for (times_ms, alarm, closed_s) in
        [([1400, 1400], Alarm::Inconclusive, 28), ([300, 1900], Alarm::NoQuorum, 35)]
    {
        let mut net = Net::new(6, 1, 2);
        let block = net.submit();
        let order = net.order(block);
        net.log(&[report(order[0], block, valid(1000)), report(order[1], block, timeout())]);
        let readings = Vec::from_iter(net.silent(block).into_iter().zip(times_ms.map(valid)));
        read_each(&mut net, block, &readings);
        net.wait(12);
        let verdict = match net.open(block).band {
            Some(_) => restate(&mut net, block, &readings),
            None => net.verdict_within(23),
        };
        assert_eq!(
            (verdict.alarm, (verdict.closed_us - verdict.logged_us) / SECOND),
            (Some(alarm), closed_s)
        );
    }
}

/// Of six, two are silent. The band that is centred on the median begins at 213 ms.
#[test]
fn a_bare_quorum_whose_readings_agree_off_their_median_gets_a_band() {
    for least_ms in [171, 190, 211] {
        let mut net = Net::new(6, 1, 2);
        let block = net.submit();
        let order = net.order(block);
        net.log(&[report(order[0], block, valid(342)), report(order[1], block, timeout())]);
        let readings = [(order[2], valid(least_ms)), (order[3], valid(300))];
        read_each(&mut net, block, &readings);
        net.wait(12);
        let verdict = restate(&mut net, block, &readings);
        // Three refutations are one too few for a slash.
        let closed_s = (verdict.closed_us - verdict.logged_us) / SECOND;
        assert_eq!((verdict.alarm, closed_s), (Some(Alarm::Inconclusive), 28));
    }
}

#[test]
fn half_of_all_fix_a_band_at_once_and_only_a_margin_lets_the_slowest_correct() {
    let mut net = Net::new(6, 1, 2);
    let (block, ..) = net.objected();
    for (readers, time_ms, is_agreed) in [(2, 400, false), (1, 2001, false), (1, 2000, true)] {
        net.read_all(&net.silent(block)[..readers], block, valid(time_ms));
        let open = net.open(block);
        assert_eq!((open.band.is_some(), open.dispute().unwrap().is_agreed), (true, is_agreed));
    }
}

/// Of ten, four never answer. No margin and no tie will come.
#[test]
fn an_objection_gets_its_dispute_once_more_than_can_lie_are_for_the_block() {
    let mut net = Net::new(10, 2, 3);
    let (block, ..) = net.objected();
    let silent = net.silent(block);
    assert_eq!(net.read_all(&silent[..1], block, valid(400)).opened, []);
    assert_eq!(net.read_all(&silent[1..2], block, valid(400)).opened, [block]);
    assert_eq!(net.verdict_within(35).alarm, Some(Alarm::NoQuorum));
}

#[test]
fn a_short_blocks_backers_lie_inside_its_band_so_those_who_understate_it_reject_nothing() {
    let mut net = Net::new(30, 3, 5);
    let (block, mut liars, objector) = net.objected();
    let honest = net.silent(block);
    let readings = Vec::from_iter(honest.iter().map(|&by| (by, valid(950))));
    read_each(&mut net, block, &readings);
    let verdict = restate(&mut net, block, &readings);
    liars.push(objector);
    liars.sort();
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, liars));
    let backers = verdict.reports.iter().filter(|it| it.role == Role::Backer);
    assert!(backers.map(|it| it.validator).eq(honest[..3].iter().copied()));
}

/// The liar objects, which is as much of the quorum as it will give.
#[test]
fn processors_that_lie_far_apart_accept_a_good_block_and_keep_their_stakes() {
    for times_ms in [[15, 200, 800], [40, 800, 800], [300, 800, 2900], [800, 1900, 1900]] {
        let mut net = Net::new(4, 1, 1);
        let block = net.submit();
        let order = net.order(block);
        net.log(&[report(order[3], block, timeout())]);
        let readings = Vec::from_iter(order.iter().copied().zip(times_ms.map(valid)));
        read_each(&mut net, block, &readings);
        let verdict = restate(&mut net, block, &readings);
        assert!(
            verdict.slashed.iter().all(|&it| it == order[3]) && net.benched(order[3]).is_some()
        );
        let is_good = times_ms[1] <= 800 && times_ms[2] <= 1363;
        assert!(verdict.decision == Decision::Accept || !is_good, "{times_ms:?}");
    }
}

#[test]
fn a_correction_makes_no_suspect_and_teaches_nothing() {
    let mut net = Net::new(30, 3, 5);
    let misfit = 0;
    let before = net.ledger.calibration(misfit);
    for _ in 0..9 {
        let block = net.backed_without(misfit);
        let objector =
            net.silent(block).into_iter().rfind(|&v| v != misfit && net.ledger.may_open(v));
        net.log(&[report(objector.unwrap(), block, timeout())]);
        let mut others = net.silent(block);
        others.retain(|&validator| validator != misfit);
        net.after(
            3 * SECOND,
            &Vec::from_iter(others.iter().map(|&by| read(by, block, valid(400)))),
        );
        let readings = others.iter().map(|&by| (by, valid(400))).chain([(misfit, valid(2500))]);
        let verdict = restate(&mut net, block, &Vec::from_iter(readings));
        assert!(
            verdict.reports.iter().any(|it| it.validator == misfit && it.ratio_ppm > 4_000_000)
        );
    }
    assert!(!net.ledger.is_suspected_co_scaler(misfit) && net.benched(misfit).is_none());
    assert_eq!(net.ledger.ratio_ppm(misfit), before.and_then(|it| it.ratio_ppm(PROBE_NS)));
}
