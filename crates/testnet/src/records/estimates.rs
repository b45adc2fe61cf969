//! Follows how honest estimates compare with the work that blocks really hold.

use crate::{
    plan::{Plan, Truth},
    scenario::{Event, Kind},
};
use lattice_protocol::{Finding, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

const WINDOW_S: u64 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EstimateWindow {
    pub from_s: u64,
    pub reports: usize,
    /// Of estimate ÷ work.
    pub median: f32,
}

impl EstimateWindow {
    pub fn span_s(&self) -> Range<f64> {
        self.from_s as f64..self.from_s.saturating_add(WINDOW_S) as f64
    }
}

/// Collects readings by the window in which their block was due.
#[derive(Debug, Default)]
pub struct Estimates(BTreeMap<u64, Vec<f32>>);

impl Estimates {
    /// Takes any reading, and keeps the honest approvals of good blocks.
    pub fn add(
        &mut self,
        plan: &Plan,
        (shard, slot): (u16, u32),
        (validator, finding): (ValidatorId, Finding),
        estimate_us: u64,
    ) {
        let Some(block) = plan.block(shard, slot) else { return };
        let is_approval = block.truth == Truth::Good && finding == Finding::Valid;
        let distorts = |event: &Event| {
            matches!(
                event.kind,
                Kind::Misreport { .. }
                    | Kind::CoScale { .. }
                    | Kind::Equivocate
                    | Kind::RubberStamp
            )
        };
        if is_approval && !plan.events_on(validator, block).any(distorts) {
            let window = self.0.entry(block.due.as_secs() / WINDOW_S).or_default();
            window.push(estimate_us as f32 / block.work.as_micros().max(1) as f32);
        }
    }

    pub fn windows(self) -> Vec<EstimateWindow> {
        let summarize = |(index, mut ratios): (u64, Vec<f32>)| {
            let reports = ratios.len();
            let median = *ratios.select_nth_unstable_by(reports / 2, f32::total_cmp).1;
            EstimateWindow { from_s: index * WINDOW_S, reports, median }
        };
        self.0.into_iter().map(summarize).collect()
    }
}
