//! A liar objects to a good block, and honest lanes answer late.

use crate::harness::*;
use lattice_protocol::*;

/// One lane is free at once, and two are busy.
#[test]
fn those_who_read_a_block_long_before_its_band_get_time_to_report() {
    for late_s in 20..55 {
        let mut net = Net::new(4, 1, 1);
        let block = net.submit();
        net.log(&[read(1, block, valid(400))]);
        net.after(20 * SECOND, &[report(0, block, timeout())]);
        (20..late_s).for_each(|_| _ = net.wait(1));
        assert_eq!(net.read_all(&[2, 3], block, valid(400)).verdicts, [], "at {late_s} s");
        assert_eq!(net.wait(3).verdicts, [], "3 s after {late_s} s");
        let verdicts = net.report_all(&[1, 2, 3], block, valid(400).guarded()).verdicts;
        assert_eq!(verdicts[0].decision, Decision::Accept);
    }
}

#[test]
fn under_any_window_one_objection_leaves_slow_data_its_time() {
    let with_window = |seconds| Rules { window_us: seconds * SECOND, ..rules(4, 1, 1) };
    for rules in (1..=35).map(with_window).filter(|it| it.validate().is_ok()) {
        let mut net = Net::cold(rules.clone());
        net.greet(0..4);
        let block = net.submit();
        net.log(&[report(0, block, timeout())]);
        for second in 0..40 {
            net.greet(Vec::from_iter((1..4).filter(|&id| net.ledger.owes_hello(id))));
            assert_eq!(net.wait(1).verdicts, [], "at {second} s under {rules:?}");
        }
        net.read_all(&[1, 2, 3], block, valid(400));
        let verdicts = net.report_all(&[1, 2, 3], block, valid(400).guarded()).verdicts;
        assert_eq!(verdicts[0].decision, Decision::Accept);
    }
}
