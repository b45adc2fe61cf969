//! A summary as it is printed.

use super::{Breakdown, ByRole, Period, Spread, Summary, Waits};
use crate::records::{BlockRecord, HeightTimes, Records};
use lattice_api::wire::word;
use lattice_pages::view::counted;
use lattice_protocol::Verdict;
use std::fmt::{self, Display};

/// Longer runs list their disputes only, if those are this few.
const MOST_ROWS: usize = 40;
const MOST_SLASHED_SHOWN: usize = 8;

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

fn row(block: &BlockRecord, verdict: Option<&Verdict>) -> String {
    let outcome = verdict.map_or("no verdict".into(), |verdict| {
        let decision = word(&verdict.decision);
        let notes = [
            verdict.disputed.then(|| format!("disputed, {} reports", verdict.reports.len())),
            verdict.alarm.map(|alarm| format!("alarm {}", word(&alarm))),
            match verdict.slashed.len() {
                0 => None,
                1..=MOST_SLASHED_SHOWN => Some(format!("slashed {:?}", verdict.slashed)),
                count => Some(format!("{count} slashed")),
            },
        ];
        format!("{decision}  {}", notes.into_iter().flatten().collect::<Vec<_>>().join(", "))
    });
    let BlockRecord { shard, slot, submitted_s, .. } = block;
    let truth = word(&block.truth);
    let wait = or_dash(block.final_s.map(|final_s| format!("{:.1} s", final_s - submitted_s)));
    format!("{shard:>5} {slot:>5}  {truth:<8}{wait:>7}  {}\n", outcome.trim_end())
}

/// A small run's verdicts, a larger one's disputes, or nothing if those too are many.
pub fn verdict_table(records: &Records) -> String {
    let mut outcomes = records.outcomes();
    if outcomes.len() > MOST_ROWS {
        outcomes.retain(|(_, verdict)| verdict.is_some_and(|verdict| verdict.disputed));
    }
    if !(1..=MOST_ROWS).contains(&outcomes.len()) {
        return String::new();
    }
    let rows: String = outcomes.into_iter().map(|(block, verdict)| row(block, verdict)).collect();
    format!("shard  slot  block      wait  verdict\n{rows}\n")
}

impl Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.1} s, p99 {:.1} s, max {:.1} s", self.p50, self.p99, self.max)
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "median {:.1}, busiest {:.1}", self.median, self.busiest)
    }
}

impl Display for ByRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "leader {:.1}, relay {:.1}, voter {:.1}", self.leader, self.relay, self.voter)
    }
}

impl Display for HeightTimes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { pause_ms, failed_ms, travel_ms, vote_ms, quorum_ms, finality_ms } = self;
        write!(f, "pause {pause_ms}, travel {travel_ms}, vote {vote_ms}, quorum {quorum_ms}, ")?;
        write!(f, "failed views {failed_ms}; final {finality_ms} later")
    }
}

fn p99s(period: &Period) -> String {
    let [disputed, undisputed] = [period.disputed_wait_s, period.undisputed_wait_s]
        .map(|waits| or_dash(waits.map(|waits| format!("{:.1} s", waits.p99))));
    format!("p99 {disputed} disputed, {undisputed} undisputed")
}

fn punishments(period: &Period) -> String {
    let Period { bad_blocks, bad_punished, bad_accepted, punished_per_minute, .. } = period;
    format!(
        "{bad_punished} of {bad_blocks} punished ({punished_per_minute:.1} a minute), {bad_accepted} accepted"
    )
}

impl Summary {
    /// The figures, each with its label.
    pub(crate) fn rows(&self) -> impl Iterator<Item = (&'static str, String)> {
        let (network, process) = (self.network_rows().into_iter(), self.process_rows().into_iter());
        (self.outcome_rows().into_iter())
            .chain(self.height_parts.map(|parts| ("A height's parts, ms", parts.to_string())))
            .chain(network.flatten())
            .chain(self.breakdown.into_iter().flat_map(Breakdown::rows))
            .chain(process.flatten())
    }

    fn longest_waits(&self) -> String {
        let whole = or_dash(self.longest_wait_s.map(|s| format!("{s:.1} s from submission")));
        let healed = self.longest_wait_after_heal_s.map(|s| format!(", {s:.1} s from a heal"));
        whole + &healed.unwrap_or_default()
    }

    fn rejections(&self) -> String {
        let (forced, past_budget) = (self.good_rejected_forced, self.good_rejected_past_budget);
        let rejected = match self.whole.good_rejected {
            0 => "0".into(),
            all => format!("{all} ({forced} forced by P3, {past_budget} with over a third faulty)"),
        };
        match self.whole.good_orphaned {
            0 => rejected,
            orphans => format!("{rejected}, and {orphans} as orphans"),
        }
    }

    fn outcome_rows(&self) -> Vec<(&'static str, String)> {
        let (whole, attacks) = (&self.whole, &self.attacks);
        let alarms: Vec<_> = self.alarms.iter().map(|(kind, n)| format!("{n} {kind}")).collect();
        let closest = self.closest_honest_report.map(|near| {
            let (factor, validator, shard, slot) =
                (near.factor, near.validator, near.shard, near.slot);
            format!("{factor:.2}x from a bound (validator {validator}, shard {shard} slot {slot})")
        });
        let shift = self.estimate_shift.map(|shift| match self.estimate_shift_over_s {
            over_s if over_s < self.duration_s => {
                format!("{shift:.2}x, in only {over_s} s of the run")
            }
            _ => format!("{shift:.2}x"),
        });
        let (lies, slashed) = (self.false_objections, self.false_objections_slashed);
        let (repeated, withheld) = (self.executions_repeated, self.executions_withheld);
        let [entries, executions] = [self.entries_per_block, self.executions_per_block]
            .map(|mean| or_dash(mean.map(|mean| format!("{mean:.1}"))));
        let mut rows = vec![
            (
                "Verdicts",
                format!("{} of {}, {} disputed", whole.verdicts, whole.blocks, whole.disputes),
            ),
            (
                "A second",
                format!("{:.1} blocks, {:.1} verdicts", whole.offered_per_s, whole.delivered_per_s),
            ),
            ("A height", or_dash(self.height_s.map(|s| format!("{s:.2} s")))),
            ("Dispute to verdict", or_dash(whole.dispute_wait_s)),
            ("Submission, undisputed", or_dash(whole.undisputed_wait_s)),
            ("Submission, disputed", or_dash(whole.disputed_wait_s)),
        ];
        if let Some(floods) = &self.floods {
            let (count, waits) = (floods.shards.len(), p99s(&floods.flooding));
            rows.push(("Shards that flood", format!("{count}, with {waits}")));
            rows.push(("Other shards", p99s(&floods.others)));
        }
        let longest = match self.unexcused_outage_s > 0.0 {
            true => "Longest, less excused time",
            false => "Longest, with a quorum",
        };
        rows.push((longest, self.longest_waits()));
        rows.push(("Bad blocks", punishments(whole)));
        rows.extend(attacks.iter().filter(|_| attacks.len() > 1).map(|attack| {
            ("", format!("{} s to {} s: {}", attack.from_s, attack.until_s, punishments(attack)))
        }));
        rows.extend([
            ("Good blocks rejected", self.rejections()),
            (
                "Objections to good blocks",
                format!("{} honest, {lies} false ({slashed} slashed)", self.honest_objections),
            ),
            (
                "Slashes",
                format!("{}, of which {} took nothing", self.slashes, self.slashes_without_stake),
            ),
            (
                "Seats",
                format!(
                    "at most {} held by liars, {} replaced in {} handovers",
                    self.most_liars_seated, self.seats_replaced, self.handovers
                ),
            ),
            ("Alarms", alarms.join(", ")),
            ("Closest honest report", or_dash(closest)),
            ("Estimate shift", or_dash(shift)),
            ("Against the true median", or_dash(self.estimate_bias.map(|by| format!("{by:.2}x")))),
            (
                "Executions",
                format!("{}, {repeated} repeated, {withheld} withheld", self.executions),
            ),
            ("An undisputed block", format!("{entries} entries, {executions} executions")),
            ("Checks", format!("{:.1}% of lane time", self.check_percent)),
            ("Time without a quorum", self.time_without_quorum()),
        ]);
        rows
    }

    pub fn time_without_quorum(&self) -> String {
        let (unexcused, all) = (self.unexcused_outage_s, self.outage_s + self.unexcused_outage_s);
        match unexcused > 0.0 {
            true => format!(
                "{all:.0} s. For {unexcused:.0} s of it validators hung or were not known to be down, which excuses no wait"
            ),
            false => format!("{all:.0} s"),
        }
    }

    fn network_rows(&self) -> Option<[(&'static str, String); 5]> {
        Some([
            ("Node protocol CPU, ms/s", self.node_cpu_ms_per_s?.to_string()),
            ("Node sent, KiB/s", self.node_sent_kib_per_s?.to_string()),
            ("Node received, KiB/s", self.node_received_kib_per_s?.to_string()),
            ("Peak sent, Mbit/s", or_dash(self.peak_sent_mbit)),
            ("Peak received, Mbit/s", or_dash(self.peak_received_mbit)),
        ])
    }

    fn process_rows(&self) -> Option<[(&'static str, String); 4]> {
        let (protocol, lanes, share) =
            (self.protocol_cpu_cores?, self.lane_cpu_cores?, self.cpu_share?);
        let (checked, silent, failed) = (self.nodes_checked?, self.nodes_silent, self.nodes_failed);
        Some([
            ("Dropped by uplinks", or_dash(self.dropped_by_uplinks)),
            ("CPU cores", format!("{protocol:.2} protocol, {lanes:.2} lanes at share {share}")),
            ("Largest process", format!("{:.1} MiB", self.rss_mib_max?)),
            (
                "Nodes",
                format!("{checked} compared, {silent} unreachable at times, {failed} failed"),
            ),
        ])
    }

    /// The main figures as `key=value` pairs on one line. A missing figure is `-`.
    pub fn headline(&self) -> String {
        let (whole, p99) = (&self.whole, |waits: Option<Waits>| or_dash(waits.map(|w| w.p99)));
        let pairs = [
            ("promises", if self.promises_held { "held" } else { "broken" }.into()),
            ("validators", self.validators.to_string()),
            ("blocks", whole.blocks.to_string()),
            ("verdicts", whole.verdicts.to_string()),
            ("disputes", whole.disputes.to_string()),
            ("dispute_p50_s", or_dash(whole.dispute_wait_s.map(|waits| waits.p50))),
            ("dispute_p99_s", p99(whole.dispute_wait_s)),
            ("undisputed_p99_s", p99(whole.undisputed_wait_s)),
            ("disputed_p99_s", p99(whole.disputed_wait_s)),
            ("bad_blocks", whole.bad_blocks.to_string()),
            ("bad_punished", whole.bad_punished.to_string()),
            ("punished_per_minute", whole.punished_per_minute.to_string()),
            ("good_rejected", whole.good_rejected.to_string()),
            ("no_quorum", or_dash(self.alarms.get("no-quorum"))),
            ("honest_slashed", self.honest_slashed.to_string()),
            ("estimate_shift", or_dash(self.estimate_shift)),
            ("cpu_share", or_dash(self.cpu_share)),
            ("protocol_cpu_cores", or_dash(self.protocol_cpu_cores)),
            ("rss_mib_max", or_dash(self.rss_mib_max)),
            ("bad_accepted", whole.bad_accepted.to_string()),
            ("wrong_verdicts", self.wrong_verdicts.to_string()),
            ("longest_wait_s", or_dash(self.longest_wait_s)),
        ];
        pairs.map(|(key, value)| format!("{key}={value}")).join(" ")
    }
}

/// Ends with the headline, and no line break.
impl Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, validators, shards, duration_s, .. } = self;
        let (name, shards) = (scenario.escape_debug(), counted((*shards).into(), "shard"));
        writeln!(f, "{name}: {validators} validators, {shards}, {duration_s} s, seed {seed}")?;
        for (label, figures) in self.rows() {
            writeln!(f, "  {label:<27}{figures}")?;
        }
        write!(f, "\n{}\n{}", self.promises, self.headline())
    }
}
