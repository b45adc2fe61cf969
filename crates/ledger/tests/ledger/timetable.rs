//! Draws that are spent on speed (B7, S6).

use crate::harness::*;
use lattice_protocol::*;

/// Every sixth machine is three times as slow as the rest.
fn uneven() -> Net {
    let mut net = Net::cold(rules(900, 3, 30));
    let probe_ns = |v| if is_slow(v) { 3 * PROBE_NS } else { PROBE_NS };
    net.log(&(0..900).map(|v| net.hello(v, probe_ns(v))).collect::<Vec<_>>());
    net
}

fn is_slow(validator: ValidatorId) -> bool {
    validator.is_multiple_of(6)
}

fn backed_for(net: &mut Net, length_ms: u64) -> BlockRef {
    let block = net.submit();
    net.report_all(&net.backers(block)[..3], block, valid(length_ms));
    block
}

#[test]
fn a_heavy_block_need_not_wait_for_slow_checkers_and_a_light_one_draws_no_more() {
    let mut net = uneven();
    let light = backed_for(&mut net, 300);
    assert_eq!(net.checkers(light).len(), 34);
    let heavy = backed_for(&mut net, 1000);
    let quick: Vec<_> = net.checkers(heavy).into_iter().filter(|&v| !is_slow(v)).collect();
    assert_eq!(net.report_all(&quick, heavy, valid(1000)).verdicts[0].decision, Decision::Accept);
}

#[test]
fn slow_machines_check_but_are_not_among_the_first_backers() {
    let mut net = uneven();
    for _ in 0..10 {
        let block = backed_for(&mut net, 100);
        assert!(!net.open(block).backers.iter().any(|seat| is_slow(seat.validator)));
        assert!(net.checkers(block).into_iter().any(is_slow));
    }
}

#[test]
fn checkers_who_miss_their_forecast_are_made_up_for_at_once() {
    let mut net = Net::new(900, 3, 30);
    let living = |net: &Net, block| -> Vec<ValidatorId> {
        net.checkers(block).into_iter().filter(|v| !v.is_multiple_of(4)).collect()
    };
    let (block, _) = net.backed();
    assert_eq!(net.report_all(&living(&net, block), block, valid(400)).verdicts, []);
    let dead = net.checkers(block);
    net.wait(1);
    assert!(dead.iter().all(|&v| net.ledger.validator(v).is_quiet));
    let verdicts = net.report_all(&living(&net, block), block, valid(400)).verdicts;
    assert_eq!(verdicts[0].decision, Decision::Accept);
}

#[test]
fn a_block_that_outlasts_its_backers_claim_makes_no_one_quiet() {
    let mut net = Net::new(900, 3, 30);
    let block = backed_for(&mut net, 100);
    net.report_all(&net.checkers(block)[..12], block, valid(100));
    net.wait(2);
    assert!(net.ledger.validators().iter().all(|validator| !validator.is_quiet));
    assert_eq!(net.open(block).checkers.len(), 34);
}

#[test]
fn a_small_network_opens_no_dispute_for_the_sake_of_speed() {
    let mut net = Net::new(12, 1, 11);
    let (block, _) = net.backed();
    net.report_all(&net.checkers(block)[1..], block, valid(400));
    assert_eq!(net.wait(3).opened, []);
    assert_eq!(net.wait(1).opened, [block]);
}
