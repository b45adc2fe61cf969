//! What a lane's runs of a block amount to. Others' reports never change that.

use crate::{
    execution::{Sample, median_length},
    gauge::Gauge,
};
use lattice_planner::{Duty, DutyKind};
use lattice_protocol::{Finding, Reading, Rules};
use lattice_rules::calibration::RATIO_RANGE_PPM;

/// 1.16×: about how far a lying third can drag a small network's lengths.
const DRAG_MAX: f64 = 0.15;
/// A reading's probe is at most 1.22× that of its run, so its time is no more than has passed (C6).
const PROBE_ABOVE_RUN_MAX: f64 = 0.2;

/// `None` if the ledger would refuse its ratio. The right result cannot come by chance, so one run
/// that gave it outweighs any that did not.
pub(crate) fn reading(
    rules: &Rules,
    duty: &Duty,
    gauge: &Gauge,
    runs: &[Sample],
) -> Option<Reading> {
    let latest = runs[runs.len() - 1];
    let is_valid = runs.iter().any(|run| run.result == Some(duty.block.result));
    let length = if is_valid { median_length(runs).exp() } else { latest.length };
    // The ledger sees one steady machine, whatever this run's own probes were.
    let probe_ns = gauge.probe.usual.min(latest.probe + PROBE_ABOVE_RUN_MAX).exp().round();
    // Liars can drag what a lane learns, so that alone may not deny a block its vouch.
    let (scale, limit_us) = (gauge.scale(duty), rules.back_limit_us as f64);
    let unlearned = scale * gauge.bias.on(duty.block.shard).clamp(-DRAG_MAX, 0.0).exp();
    let is_denied = length * unlearned < limit_us && length * scale > limit_us;
    let may_vouch = is_valid && duty.kind != DutyKind::Dispute;
    let scale = if may_vouch && is_denied { unlearned } else { scale };
    // Both are rounded so that no estimate falls just short of the depth that its run has reached.
    let ratio_ppm = (probe_ns / scale * 1e6) as u32;
    RATIO_RANGE_PPM.contains(&ratio_ppm).then_some(())?;
    let (time_us, probe_ns) = ((length * probe_ns) as u64 + 1, probe_ns as u32);
    let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm, probe_ns };
    let estimate_us = reading.estimate_us();
    let finding = match latest.result {
        Some(_) if !is_valid => Finding::Invalid,
        _ if estimate_us >= rules.check_limit_us => Finding::Timeout,
        // The ledger would refuse this approval.
        _ if duty.kind == DutyKind::Check && estimate_us > duty.depth_us => Finding::Unfinished,
        _ if is_valid => Finding::Valid,
        _ => Finding::Unfinished,
    };
    Some(Reading { finding, ..reading })
}
