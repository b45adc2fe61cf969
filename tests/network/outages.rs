//! What a run reports when its validators are stopped from outside, for a known time.

use super::*;
use rustix::time::{ClockId, clock_gettime};

/// Stops four of ten. Gives the report, once it has been checked for the outage's start and end.
fn report_of_a_stop(seconds: u64, exit_code: i32) -> String {
    let folder = tempfile::tempdir().unwrap();
    let path = scenario(folder.path(), 10, &format!("duration = \"{}s\"", seconds + 14));
    let mut run = Run::start(path, &folder.path().join("out"), &[]);
    run.await_file("sightings.jsonl", |text| !text.is_empty());
    sleep(Duration::from_secs(3));
    let began_s = run.json("start.json").as_f64().unwrap();
    let signal = |signal| {
        for &pid in &run.pids()[3..7] {
            kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        }
        Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap().as_secs_f64() - began_s
    };
    let from_s = signal(Signal::STOP);
    sleep(Duration::from_secs(seconds));
    let until_s = signal(Signal::CONT);
    run.expect_exit(Some(exit_code));

    let report = fs::read_to_string(run.out.join("report.html")).unwrap();
    let (_, rest) = report.split_once("<li>From ").expect("it shows no outage");
    let (times, rest) = rest.split_once(" s, ").unwrap();
    let (from, until) = times.split_once(" s to ").unwrap();
    for (shown, true_s) in [(from, from_s), (until, until_s)] {
        let error_s = shown.parse::<f64>().unwrap() - true_s;
        assert!(error_s.abs() <= 2.0, "it says {times}, and not {from_s} to {until_s}");
    }
    assert!(rest.starts_with("while validators 3-6 were silent.</li></ul>"), "{rest:.200}");
    report
}

#[test]
fn a_short_outage_is_shown_with_its_start_its_end_and_who_was_silent() {
    report_of_a_stop(10, 0);
}

#[test]
fn validators_that_hang_for_over_a_minute_excuse_no_wait_and_are_not_called_a_quorum() {
    let report = report_of_a_stop(65, 1);
    assert!(report.contains("s of which too many validators hung"), "no block was late");
    assert!(!report.contains(" s with a quorum</p>"));
}
