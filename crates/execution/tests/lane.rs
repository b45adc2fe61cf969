//! The scheduler, on a scripted machine where a unit is a microsecond.

mod bench;

use bench::{Bench, SECOND, duty};
use lattice_execution::{Output, Schedule};
use lattice_ledger::{Agenda, Duty, DutyKind::*};
use lattice_protocol::{Finding, HexBytes};

#[test]
fn a_backer_vouches_only_for_a_quick_valid_block() {
    let mut invalid = duty(Back, 2, 300_000);
    invalid.block.result = HexBytes([1; 32]);
    let duties = [duty(Back, 0, 300_000), duty(Back, 1, u64::MAX), invalid];
    let outputs = Bench::with(&duties).drain();
    assert!(matches!(outputs[0], Output::Report(_, reading) if reading.estimate_us() == 300_000));
    assert!(outputs.contains(&Output::Pass(duties[1].reference)));
    assert!(outputs.contains(&Output::Pass(duties[2].reference)));
}

#[test]
fn an_endless_block_times_out_at_the_limit() {
    let mut bench = Bench::with(&[duty(Check, 0, u64::MAX)]);
    let reading = bench.only_reading();
    assert_eq!((reading.finding, reading.estimate_us()), (Finding::Timeout, 12 * SECOND));
    assert_eq!(bench.held_us, 12 * SECOND);
}

#[test]
fn a_checker_keeps_its_progress_when_the_block_is_disputed() {
    let mut bench = Bench::with(&[duty(Check, 0, u64::MAX)]);
    bench.run_for(2 * SECOND);
    bench.assign(&[Duty { depth_us: 2_500_000, ..duty(Dispute, 0, u64::MAX) }]);
    let reading = bench.only_reading();
    assert_eq!((reading.finding, reading.estimate_us()), (Finding::Unfinished, 2_500_000));
    assert_eq!(bench.held_us, 2_500_000);
}

#[test]
fn a_routine_check_interrupts_a_dispute_and_a_runaway_check() {
    for kind in [Dispute, Check] {
        let (long, short) = (duty(kind, 0, u64::MAX), duty(Check, 1, 300_000));
        let mut bench = Bench::with(&[long]);
        bench.run_for(4 * SECOND);
        bench.assign(&[long, short]);
        let outputs = bench.run_for(300_000);
        assert!(matches!(outputs[..], [Output::Report(block, _)] if block == short.reference));
    }
}

#[test]
fn a_duty_that_comes_back_gets_the_same_reading_for_free() {
    let mut bench = Bench::with(&[duty(Check, 0, 300_000)]);
    let first = bench.only_reading();
    bench.assign(&[]);
    bench.script().slowness = 1.1;
    bench.assign(&[duty(Dispute, 0, 300_000)]);
    assert_eq!((bench.only_reading(), bench.held_us), (first, 300_000));
}

#[test]
fn a_backer_that_passed_still_reports_in_the_dispute() {
    let mut bench = Bench::with(&[duty(Back, 0, 1_500_000)]);
    assert!(matches!(bench.drain()[..], [Output::Pass(_)]));
    bench.assign(&[duty(Dispute, 0, 1_500_000)]);
    assert_eq!(bench.only_reading().estimate_us(), 1_500_000);
}

#[test]
fn a_local_error_or_a_noisy_clock_means_measuring_again() {
    for (errors, noisy_runs) in [(1, 0), (0, 1)] {
        let mut bench = Bench::with(&[duty(Check, 0, 300_000)]);
        (bench.script().errors, bench.script().noisy_runs) = (errors, noisy_runs);
        assert_eq!(bench.only_reading().finding, Finding::Valid);
        assert_eq!((bench.lane.figures().repeated, bench.lane.figures().withheld), (1, 0));
    }
}

#[test]
fn a_lasting_fault_means_silence_and_never_an_objection() {
    for (errors, noisy_runs) in [(u32::MAX, 0), (0, u32::MAX)] {
        let mut bench = Bench::with(&[duty(Check, 0, u64::MAX)]);
        (bench.script().errors, bench.script().noisy_runs) = (errors, noisy_runs);
        assert_eq!(bench.drain(), []);
        assert_eq!(bench.lane.figures().withheld, 1);
    }
}

#[test]
fn each_request_for_a_hello_gets_one() {
    let mut bench = Bench::with(&[]);
    let mut hellos = |hello_due| {
        bench.lane.observe(Agenda { hello_due, ..Agenda::default() });
        bench.drain().len()
    };
    assert_eq!([true, true, false, true].map(&mut hellos), [1, 0, 0, 1]);
}
