//! A run's figures: `summary.json`, and the text that is printed.

mod breakdown;
mod figures;
mod floods;
mod period;
mod text;

pub use breakdown::{Breakdown, Traffic};
pub use figures::{ByRole, Headroom, Spread, Waits};
pub use floods::Floods;
pub use period::Period;
pub use text::verdict_table;

use crate::{
    audit::{self, Answers, Audit, Promise, is_lie},
    availability::time_with_quorum,
    plan::Truth,
    records::{HeightTimes, Records, Usage},
};
use figures::{closest_honest_report, estimate_bias, estimate_shift, round, seconds_estimated};
use lattice_protocol::Alarm;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub scenario: String,
    pub seed: u64,
    pub validators: u16,
    pub shards: u16,
    pub duration_s: f64,
    pub promises_held: bool,
    pub promises: Audit,

    #[serde(flatten)]
    pub whole: Period,
    /// Each span in which the scenario made bad blocks.
    pub attacks: Vec<Period>,
    pub minutes: Vec<Period>,
    /// Null if no shard floods.
    #[serde(default)]
    pub floods: Option<Floods>,
    /// The mean time from one height to the next.
    #[serde(default)]
    pub height_s: Option<f64>,
    /// Null for a simulation without lines.
    #[serde(default)]
    pub height_parts: Option<HeightTimes>,
    pub alarms: BTreeMap<String, usize>,
    /// Seconds without a connected quorum. The waits include them.
    pub outage_s: f64,
    /// Further seconds in which nodes that hung left no quorum. They excuse no wait.
    #[serde(default)]
    pub unexcused_outage_s: f64,
    /// The longest from a submission to its verdict, less time without a quorum: what P5 limits.
    #[serde(default)]
    pub longest_wait_s: Option<f64>,
    /// The same from an outage's end, for the blocks that were waiting then.
    #[serde(default)]
    pub longest_wait_after_heal_s: Option<f64>,
    /// Verdicts that break P7.
    #[serde(default)]
    pub wrong_verdicts: usize,
    /// Good blocks whose rejection P7 allows: forced by P3, or with more than `n − q` faulty.
    #[serde(default)]
    pub good_rejected_forced: usize,
    #[serde(default)]
    pub good_rejected_past_budget: usize,

    #[serde(default)]
    pub slashes: usize,
    /// Those that took nothing, since the validator had no stake left.
    #[serde(default)]
    pub slashes_without_stake: usize,
    pub honest_slashed: usize,
    /// Changes of the committee, and the seats that they gave to new operators.
    #[serde(default)]
    pub handovers: usize,
    #[serde(default)]
    pub seats_replaced: usize,
    /// The most seats that members of lying groups and slashed operators held at once.
    #[serde(default)]
    pub most_liars_seated: usize,
    /// Validators that were benched though no verdict holds a lie of theirs. Only a simulation knows.
    #[serde(default)]
    pub honest_benched: Option<usize>,
    /// Objections to good blocks that were not lies.
    pub honest_objections: usize,
    /// Objections to good blocks that were lies, and how many of them were slashed.
    pub false_objections: usize,
    pub false_objections_slashed: usize,
    pub closest_honest_report: Option<Headroom>,
    pub estimate_shift: Option<f64>,
    /// The seconds of the scenario that `estimate_shift` covers. It cannot show a shift in the rest.
    #[serde(default)]
    pub estimate_shift_over_s: f64,
    /// Like `estimate_shift`, but against the true median machine and not the run's first value.
    #[serde(default)]
    pub estimate_bias: Option<f64>,
    /// The means over undisputed blocks: the log's entries about one, and how often it was run.
    #[serde(default)]
    pub entries_per_block: Option<f64>,
    #[serde(default)]
    pub executions_per_block: Option<f64>,
    pub executions: u64,
    pub executions_repeated: u64,
    pub executions_withheld: u64,
    /// The percentage of the lanes' busy time that went to checking readings.
    #[serde(default)]
    pub check_percent: f64,

    /// These are null for a simulation.
    pub cpu_share: Option<f64>,
    pub protocol_cpu_cores: Option<f64>,
    pub lane_cpu_cores: Option<f64>,
    pub rss_mib_max: Option<f64>,
    #[serde(default)]
    pub breakdown: Option<Breakdown>,
    /// All but execution. This and the next four are null for a simulation without lines.
    pub node_cpu_ms_per_s: Option<Spread>,
    pub node_sent_kib_per_s: Option<Spread>,
    pub node_received_kib_per_s: Option<Spread>,
    #[serde(default)]
    pub peak_sent_mbit: Option<ByRole>,
    #[serde(default)]
    pub peak_received_mbit: Option<ByRole>,
    /// Datagrams that found the queue of a scenario's uplink full. Null for a simulation.
    #[serde(default)]
    pub dropped_by_uplinks: Option<u64>,
    /// How many nodes' verdicts were compared after the drain.
    pub nodes_checked: Option<usize>,
    /// Nodes that something outside the scenario stopped or cut off for a time.
    pub nodes_silent: usize,
    /// Nodes whose process ended by itself.
    pub nodes_failed: usize,
}

fn attack_spans(records: &Records) -> Vec<Range<f64>> {
    let scenario = &records.plan.scenario;
    let attacks = scenario.events.iter().filter(|event| event.kind.makes_bad_blocks());
    let end = |until: Option<_>| until.unwrap_or(scenario.duration).min(scenario.duration);
    let mut spans: Vec<_> =
        attacks.map(|e| e.at.as_secs_f64()..end(e.until).as_secs_f64()).collect();
    spans.sort_by(|a, b| a.start.total_cmp(&b.start));
    spans.dedup();
    spans
}

fn count_alarms(records: &Records) -> BTreeMap<String, usize> {
    let count = |alarm| records.verdicts.iter().filter(|v| v.alarm == Some(alarm)).count();
    let mut alarms = records.measurements.other_alarms.clone();
    alarms.insert("no-quorum".into(), count(Alarm::NoQuorum));
    alarms.insert("inconclusive".into(), count(Alarm::Inconclusive));
    alarms
}

/// For each objection to a good block, whether it was a lie and whether it was slashed.
fn objections_to_good_blocks(records: &Records) -> Vec<(bool, bool)> {
    let good = records.planned_verdicts().filter(|(block, _)| block.truth == Truth::Good);
    let objections = good.flat_map(|(block, verdict)| {
        let objections = verdict
            .reports
            .iter()
            .filter(|r| audit::is_objection(records.plan.rules(), verdict, r));
        objections
            .map(|r| (is_lie(&records.plan, block, r), verdict.slashed.contains(&r.validator)))
    });
    objections.collect()
}

fn count_honest_benched(records: &Records) -> Option<usize> {
    let mut honest = records.measurements.benched.clone()?;
    for (block, verdict) in records.planned_verdicts() {
        for report in &verdict.reports {
            if honest.contains(&report.validator) && is_lie(&records.plan, block, report) {
                honest.remove(&report.validator);
            }
        }
    }
    Some(honest.len())
}

impl Summary {
    /// The blocks of the shards that do not flood.
    pub fn without_floods(&self) -> &Period {
        self.floods.as_ref().map_or(&self.whole, |floods| &floods.others)
    }

    /// Audits the records and works out their figures.
    pub fn of(records: &Records) -> Self {
        let (scenario, measured) = (&records.plan.scenario, &records.measurements);
        let (promises, duration_s) = (Audit::of(records), scenario.duration.as_secs_f64());
        let (outcomes, attacks) = (records.outcomes(), attack_spans(records));
        let period = |span| Period::new(&outcomes, &attacks, span);
        let minute = |index: u32| f64::from(index * 60)..duration_s.min(f64::from(index * 60 + 60));
        let penalties = records.verdicts.iter().flat_map(|v| v.penalties.iter().flatten());
        let objections = objections_to_good_blocks(records);
        let (outages, answers) = (records.outages(), Answers::of(records));

        let total = |field: fn(&Usage) -> u64| measured.usage.iter().map(field).sum::<u64>();
        let protocol_us = |usage: &Usage| usage.cpu_us.saturating_sub(usage.lane_cpu_us);
        let served = records.served.as_ref();
        let cores = |field| served.map(|_| round(total(field) as f64 / 1e6 / measured.end_s));
        let spread = |field: fn(&Usage) -> u64, unit: f64| {
            let rates = measured.usage.iter().map(|u| field(u) as f64 / unit / measured.end_s);
            Spread::of(rates).filter(|_| served.is_some() || measured.peaks.is_some())
        };
        let peak_rss = measured.usage.iter().map(|usage| usage.peak_rss_bytes).max();
        let checked = served.map(|served| {
            let last = served.answers.iter().filter(|answer| answer.at_s >= measured.end_s);
            last.map(|answer| answer.validator).collect::<BTreeSet<_>>().len()
        });
        Self {
            scenario: scenario.name.clone(),
            seed: scenario.seed,
            validators: scenario.rules.validators,
            shards: scenario.rules.shards,
            duration_s,
            promises_held: promises.broken().is_empty(),
            whole: period(0.0..duration_s),
            attacks: attacks.iter().cloned().map(period).collect(),
            minutes: (0..(duration_s / 60.0).ceil() as u32).map(minute).map(period).collect(),
            floods: Floods::of(&outcomes, &attacks, 0.0..duration_s),
            height_s: measured.heights.map(|heights| round(measured.end_s / heights.max(1) as f64)),
            height_parts: measured.height_times,
            breakdown: measured.strain.as_ref().map(Breakdown::of),
            alarms: count_alarms(records),
            outage_s: round(measured.end_s - time_with_quorum(&outages, 0.0..measured.end_s)),
            unexcused_outage_s: round(
                time_with_quorum(&outages, 0.0..measured.end_s)
                    - time_with_quorum(&records.observed_outages(), 0.0..measured.end_s),
            ),
            longest_wait_s: audit::longest_wait_s(records).map(round),
            longest_wait_after_heal_s: audit::longest_wait_after_heal_s(records).map(round),
            wrong_verdicts: answers.breaches.len(),
            good_rejected_forced: answers.forced,
            good_rejected_past_budget: answers.past_budget,
            slashes: records.verdicts.iter().map(|verdict| verdict.slashed.len()).sum(),
            slashes_without_stake: penalties.filter(|penalty| penalty.lost == 0).count(),
            honest_slashed: promises.breach_count(Promise::P6),
            handovers: measured.eras.len(),
            seats_replaced: measured.eras.iter().map(|era| era.replaced.len()).sum(),
            most_liars_seated: audit::most_liars_seated(records),
            honest_benched: count_honest_benched(records),
            honest_objections: objections.iter().filter(|(is_lie, _)| !is_lie).count(),
            false_objections: objections.iter().filter(|(is_lie, _)| *is_lie).count(),
            false_objections_slashed: objections.iter().filter(|&&o| o == (true, true)).count(),
            closest_honest_report: closest_honest_report(records),
            estimate_shift: estimate_shift(&measured.estimates),
            estimate_shift_over_s: seconds_estimated(&measured.estimates, duration_s),
            estimate_bias: estimate_bias(&measured.estimates),
            entries_per_block: measured.costs.entries.map(round),
            executions_per_block: measured.costs.executions.map(round),
            executions: total(|usage| usage.executions),
            executions_repeated: total(|usage| usage.repeated),
            executions_withheld: total(|usage| usage.withheld),
            check_percent: round(
                100.0 * total(|usage| usage.check_us) as f64
                    / total(|usage| usage.busy_us).max(1) as f64,
            ),
            cpu_share: measured.cpu_share,
            protocol_cpu_cores: cores(protocol_us),
            lane_cpu_cores: cores(|usage| usage.lane_cpu_us),
            rss_mib_max: served.and(peak_rss).map(|bytes| round(bytes as f64 / 1024.0 / 1024.0)),
            node_cpu_ms_per_s: spread(protocol_us, 1000.0),
            node_sent_kib_per_s: spread(|usage| usage.sent_bytes, 1024.0),
            node_received_kib_per_s: spread(|usage| usage.received_bytes, 1024.0),
            peak_sent_mbit: measured.peaks.map(|it| ByRole::of(it, |flow| flow.sent)),
            peak_received_mbit: measured.peaks.map(|it| ByRole::of(it, |flow| flow.received)),
            dropped_by_uplinks: measured.dropped,
            nodes_checked: checked,
            nodes_silent: records
                .unplanned_silences()
                .iter()
                .map(|s| s.validator)
                .collect::<BTreeSet<_>>()
                .len(),
            nodes_failed: measured.failed.len(),
            promises,
        }
    }
}
