//! Seeds that failed in release 0.5.0, and their stories, since a change of timing can make a seed pass
//! without mending its cause (`journal/stories-of-two-seeds.md`).

use super::{deadlines::assert_not_late, plan};
use crate::{
    Plan,
    liar::{Lies, Trick},
    load::Kind,
    network::Weather,
    plan::{Fault, Style},
    run,
    world::run_patiently,
};
use rayon::prelude::*;

#[track_caller]
fn assert_passes(seed: u64) {
    run(&Plan::new(seed)).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
}

#[test]
fn seed_40020641_keeps_log_time() {
    assert_passes(40_020_641);
}

#[test]
fn a_gap_that_is_too_short_for_an_outage_counts_as_no_more_than_it_took() {
    let longest_step_ms = |gap| {
        let pause = |machine, lasts| Fault::Pause { machine, lasts, clock_runs: true };
        let weather = Fault::Weather(Weather { delay: 30, jitter: 10, ..Weather::default() });
        let mut faults = vec![(0, weather)];
        faults.extend((0..5).map(|machine| (15_000, pause(machine, 61_000))));
        faults.extend((3..5).map(|machine| (90_000, pause(machine, gap))));
        let plan = Plan { seed: gap, style: Style::Outage, ..plan(5, 100_000, faults) };
        run(&plan).unwrap_or_else(|error| panic!("a gap of {gap} ms: {error:#}")).longest_step_ms
    };
    let steps_ms = (24..40u64).into_par_iter().map(|tenths| longest_step_ms(tenths * 100));
    assert!(steps_ms.max() > Some(3500), "no gap counted for more than an outage may");
}

#[test]
fn seed_40021034_gives_its_verdicts() {
    assert_passes(40_021_034);
}

/// Exactly a quorum votes, and one of those objects falsely. So the block needs the fifth's answers,
/// which one voter alone finds, when it is about to reject the block.
fn whispered(seed: u64, delay: u64) -> Plan {
    let far = Fault::Weather(Weather { delay, jitter: 100, ..Weather::default() });
    let mut plan = plan(5, 10_000, vec![(10_000, far)]);
    plan.hosts[4].lies = Some(Lies { tricks: vec![Trick::Whisper], gang: vec![4] });
    plan.traffic.scenario = "traffic.work = '200ms'".into();
    Plan { seed, last_blocks: vec![(0, Kind::Slandered)], ..plan }
}

#[test]
fn an_answer_that_one_voter_alone_finds_saves_a_good_block() {
    [20, 400, 1200].into_par_iter().for_each(|delay| {
        let summary = run(&whispered(1, delay));
        let summary = summary.unwrap_or_else(|error| panic!("{delay} ms: {error:#}"));
        assert_eq!((summary.disputes, summary.rejections), (1, 0), "{delay} ms");
    });
}

#[test]
fn an_answer_that_one_voter_alone_finds_costs_no_block_its_minute() {
    (0..4).for_each(|seed| assert_not_late(&whispered(seed, 1200), "refused proposals"));
}

/// A view's timeout would stop the log for over 20 s.
#[test]
fn a_leader_that_is_shown_such_an_answer_resigns() {
    (0..12).into_par_iter().for_each(|seed| {
        let summary = run_patiently(&whispered(seed, 1200)).unwrap();
        assert!(summary.longest_standstill_ms < 17_000, "seed {seed}: {summary:?}");
    });
}

/// Any change to the node moves a single run, so this gives the seed's faults three dozen timings. The example
/// `seeds` looks for late ones with `--faults-of`.
fn assert_never_late(drawn: u64, first_timing: u64, cause: &str) {
    for seed in first_timing..first_timing + 36 {
        assert_not_late(&Plan::new(drawn).timed_by(seed), cause);
    }
}

/// A dispute waits a window for a silent liar, and then for a newcomer (`journal/a-window-for-a-newcomer.md`).
#[test]
#[should_panic(expected = "a dispute beside elections made verdicts late")]
fn known_issue_k70_seed_45700071_keeps_its_minute() {
    assert_never_late(45_700_071, 45_700_239, "a dispute beside elections");
}

/// These showed K70 and K12 under protocol 7. Other timings still do.
#[test]
fn the_first_timings_of_seeds_45700071_and_45000023_keep_their_minute() {
    assert_not_late(&Plan::new(45_000_023), "the hold at the era's end");
    (45_700_071..45_700_107).into_par_iter().for_each(|timing| {
        assert_not_late(&Plan::new(45_700_071).timed_by(timing), "a dispute beside elections")
    });
}

/// The witness rests as a spare in the one view that the snapshots lack.
#[test]
fn seed_92840006_keeps_its_last_height() {
    assert_passes(92_840_006);
}

/// The same wait, and then a term that is lost to a double signer (`journal/the-sweep-before-0.7.0.md`).
#[test]
#[should_panic(expected = "a lost term after a whole window made verdicts late")]
fn known_issue_k70_seed_10814013_keeps_its_minute() {
    for seed in 1004..1028 {
        let plan = Plan::new(10_814_013).timed_by(seed).with_data();
        assert_not_late(&plan, "a lost term after a whole window");
    }
}

/// The power goes as an election's era ends, and heights then take over 2 s (`journal/a-sweep-of-0.7.0.md`).
#[test]
#[should_panic(expected = "the hold at the era's end made verdicts late")]
fn known_issue_k12_seed_45000023_keeps_its_minute() {
    assert_never_late(45_000_023, 45_000_046, "the hold at the era's end");
}

/// A growth needs a newcomer that starts on slow disks (`journal/rows-that-stay-late.md`).
#[test]
#[should_panic(expected = "a newcomer's start made verdicts late")]
fn known_issue_k14_seed_41000293_keeps_its_minute() {
    assert_never_late(41_000_293, 41_000_341, "a newcomer's start");
}

/// A growth on heights of over 4 s, beside a dispute (`journal/four-seeds-of-the-last-sweep.md`).
#[test]
#[should_panic(expected = "a slow first term made verdicts late")]
fn known_issue_k15_seed_41100053_keeps_its_minute() {
    assert_never_late(41_100_053, 41_100_053, "a slow first term");
}

/// Lines fall to 512 kbit/s under blocks of up to 270 kB (`journal/the-sweep-before-0.7.0.md`).
#[test]
#[should_panic(expected = "bytes on thin lines held up the log")]
fn known_issue_k85_seed_844005_keeps_its_minute() {
    let Err(error) = run_patiently(&Plan::new(844_005).with_data()) else { return };
    let cause = error.root_cause().to_string();
    let is_held_up = ["late:", "standstill:"].iter().any(|it| cause.starts_with(it));
    assert!(!is_held_up, "bytes on thin lines held up the log");
    panic!("{error:#}");
}
