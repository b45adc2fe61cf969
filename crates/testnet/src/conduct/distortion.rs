//! Lies that start from what a lane has measured.

use crate::{
    plan::{Plan, marked},
    scenario::{Event, Kind},
};
use lattice_execution::Output;
use lattice_protocol::{BlockRef, Entry, Finding, Reading, Rules};

/// What a member of these `events` says in place of its lane's reading. A plain report that does not
/// approve would count only in a dispute, so any other finding stays a reading.
pub(super) fn of_reading(
    events: &[&Event],
    rules: &Rules,
    block: BlockRef,
    reading: Reading,
) -> Output {
    let told = events.iter().copied().fold(reading, scale);
    let approves = told.finding == Finding::Valid && told.estimate_us() <= rules.overrun_us;
    if approves && events.iter().copied().any(stakes_misreports) {
        Output::Report(block, told)
    } else if approves && events.iter().any(|it| it.kind == Kind::Equivocate && !it.unstaked) {
        Output::Report(block, Reading { time_us: marked(told.time_us.into()) as u64, ..told })
    } else {
        Output::Reading(block, told)
    }
}

/// The same for a guarded report, which would count only in its band if it kept the guard.
pub(super) fn of_report(events: &[&Event], report: Reading) -> Reading {
    let lies = events.iter().copied().filter(|event| stakes_misreports(event));
    lies.fold(report, |report, event| scale(report.unmarked(), event))
}

/// The same for a hello's probe.
pub(super) fn of_probe<'a>(events: impl Iterator<Item = &'a Event>, probe_ns: u32) -> u32 {
    let probe = Reading { finding: Finding::Valid, time_us: 0, ratio_ppm: 0, probe_ns };
    events.fold(probe, scale).probe_ns
}

fn stakes_misreports(event: &Event) -> bool {
    matches!(event.kind, Kind::Misreport { .. }) && event.kind.is_dishonest() && !event.unstaked
}

fn scale(reading: Reading, event: &Event) -> Reading {
    let time_us = |factor| (reading.time_us as f64 * factor) as u64;
    match event.kind {
        Kind::Misreport { factor } => Reading { time_us: time_us(factor), ..reading },
        Kind::CoScale { factor } => Reading {
            finding: reading.finding,
            time_us: time_us(factor),
            ratio_ppm: (f64::from(reading.ratio_ppm) * factor) as u32,
            probe_ns: (f64::from(reading.probe_ns) * factor) as u32,
        }
        .unmarked(),
        _ => reading,
    }
}

/// Whether the entry's author signs a second version of it: of its report, or if the event is
/// `unstaked` of its reading.
pub fn equivocates(plan: &Plan, entry: &Entry) -> bool {
    let (validator, block, unstaked) = match entry {
        Entry::Report(signed) => (signed.message.validator, signed.message.block, false),
        Entry::Reading(signed) => (signed.message.validator, signed.message.block, true),
        Entry::Vouch(read) => (read.validator, read.block, true),
        _ => return false,
    };
    let planned = plan.block(block.shard, block.slot).into_iter();
    let mut events = planned.flat_map(|planned| plan.events_on(validator, planned));
    events.any(|event| event.kind == Kind::Equivocate && event.unstaked == unstaked)
}

/// The other version that an equivocator signs: the opposite finding, with no guard.
pub fn false_version(reading: Reading, rules: &Rules) -> Reading {
    let (finding, estimate_us) = match reading.finding {
        Finding::Valid => (Finding::Timeout, rules.check_limit_us),
        _ => (Finding::Valid, rules.back_limit_us / 2),
    };
    let time_us = estimate_us * u64::from(reading.ratio_ppm) / 1_000_000;
    Reading { finding, time_us, ..reading.unmarked() }
}
