//! An executor's errors.

use crate::{
    bench::{Bench, SECOND, duty},
    harness::{Net, pass, report},
};
use lattice_execution::{Fault, Output, Runner};
use lattice_planner::DutyKind::*;
use lattice_protocol::Decision;

#[test]
fn a_block_whose_data_comes_late_is_answered_in_every_role() {
    for kind in [Back, Check, Dispute] {
        let duties = [duty(kind, 0, 300_000)];
        let mut bench = Bench::with(&duties);
        bench.script().missing = vec![0];
        assert_eq!(bench.wait(8 * SECOND, &duties), []);
        assert_eq!(bench.script().begun.len(), 8);
        bench.script().missing.clear();
        assert!(matches!(bench.wait(2 * SECOND, &duties)[..], [Output::Report(..)]));
        assert_eq!(bench.lane.figures().withheld, 0);
    }
}

#[test]
fn a_network_accepts_a_block_whose_data_comes_late_to_everyone() {
    for (validators, backers, checkers, late_s) in [(4, 1, 1, 8), (30, 3, 10, 20), (120, 3, 30, 8)]
    {
        let mut net = Net::new(validators, backers, checkers);
        let mut benches: Vec<Bench> = (0..validators).map(|_| Bench::with(&[])).collect();
        let block = net.submit();
        let verdict = std::iter::repeat(()).find_map(|()| {
            let mut entries = Vec::new();
            for (me, bench) in (0..).zip(&mut benches) {
                let is_late = net.ledger.now_us() < late_s * SECOND;
                bench.script().missing = if is_late { vec![block.slot] } else { vec![] };
                bench.lane.observe(net.agenda(me));
                entries.extend(bench.drain().into_iter().filter_map(|output| match output {
                    Output::Report(block, reading) => Some(report(me, block, reading)),
                    Output::Pass(block) => Some(pass(me, block)),
                    Output::Hello { .. } | Output::Lanes(_) => None,
                }));
            }
            net.after(SECOND / 2, &entries).verdicts.pop()
        });
        let verdict = verdict.expect("the loop ends only with a verdict");
        assert_eq!((verdict.decision, verdict.disputed), (Decision::Accept, false));
        assert!(verdict.closed_us < (late_s + 4) * SECOND, "{verdict:?}");
    }
}

#[test]
fn other_blocks_run_while_one_waits() {
    let duties = [duty(Check, 0, 300_000), duty(Check, 1, 300_000)];
    let mut bench = Bench::with(&duties);
    bench.script().missing = vec![0];
    assert!(matches!(bench.drain()[..], [Output::Report(block, _)] if block.slot == 1));
}

#[test]
fn lasting_errors_mean_silence_until_the_answer_cannot_count_and_are_then_shown() {
    let duties = [duty(Check, 0, u64::MAX)];
    let mut bench = Bench::with(&duties);
    bench.script().errors = u32::MAX;
    assert_eq!(bench.wait(50 * SECOND, &duties), []);
    bench.assign(&[]);
    let figures = bench.lane.figures();
    assert_eq!((figures.withheld, figures.fault), (1, Some(Fault::Executor)));
}
