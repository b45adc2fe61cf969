use crate::harness::*;
use lattice_ledger::{BenchCause, Refusal, Standing};
use lattice_protocol::*;

#[test]
fn a_benched_checker_neither_starts_a_dispute_nor_stands_against_acceptance() {
    let mut net = Net::new(12, 1, 5);
    let (lied_about, _, liar) = net.disputed();
    let is_seated = |net: &Net, block| net.checkers(block).contains(&liar);
    let other = loop {
        let (block, _) = net.backed();
        if is_seated(&net, block) {
            break block;
        }
    };
    net.report_all(&net.unreported(lied_about), lied_about, valid(400));

    let objection = report(liar, other, timeout());
    assert_eq!(net.log_one(objection), Refusal::Benched.into());
    assert!(net.open(other).dispute().is_none() && !net.open(other).has_reported(liar));
    for _ in 0..10 {
        let (block, backers) = net.backed();
        assert!(!is_seated(&net, block) && backers != [liar]);
    }
    net.wait(20);
    assert_eq!(net.log_one(objection), Standing::Admissible);
}

#[test]
fn a_full_bench_releases_its_oldest_backers_and_keeps_objectors() {
    let mut net = Net::new(9, 1, 2);
    let (block, _, objector) = net.disputed();
    net.report_all(&net.unreported(block), block, valid(400));
    let mut backers = Vec::new();
    for _ in 0..5 {
        let (block, backer, _) = net.disputed();
        net.report_all(&net.unreported(block), block, timeout());
        backers.extend(backer);
    }
    let benched = |v: ValidatorId| net.ledger.validators()[usize::from(v)].benched;
    assert_eq!((0..9).filter_map(benched).count(), 3);
    assert_eq!(benched(objector), Some(BenchCause::Objector));
    assert_eq!([backers[3], backers[4]].map(benched), [Some(BenchCause::Backer); 2]);
}

fn silence_until_absent(net: &mut Net, silent: ValidatorId) {
    for _ in 0..100 {
        net.run_block(|v| (v != silent).then_some(valid(400)));
        if net.ledger.validators()[usize::from(silent)].absent.is_some() {
            return;
        }
    }
    panic!("validator {silent} never became absent");
}

#[test]
fn the_absent_return_by_a_fresh_hello_and_repeaters_wait() {
    let mut net = Net::new(12, 1, 4);
    let stale = net.hello(0, PROBE_NS);
    net.wait(600);
    silence_until_absent(&mut net, 0);
    assert_eq!(net.log_one(stale), Standing::Late);
    assert!(net.agenda(0).hello_due);
    assert_eq!(net.greet([0, 0]).standings, [Standing::Admissible, Standing::Repeat]);

    silence_until_absent(&mut net, 0);
    assert!(!net.agenda(0).hello_due);
    assert_eq!(net.greet([0]).standings, [Standing::Late]);
    net.wait(5);
    assert_eq!(net.greet([0]).standings, [Standing::Admissible]);
}

#[test]
fn at_most_a_third_are_absent() {
    let mut net = Net::new(12, 1, 2);
    for silent in 0..4 {
        silence_until_absent(&mut net, silent);
    }
    for _ in 0..50 {
        net.run_block(|v| (v != 4).then_some(valid(400)));
    }
    assert_eq!(net.ledger.validators().iter().filter(|v| v.absent.is_some()).count(), 4);
}
