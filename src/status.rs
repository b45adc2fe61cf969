use crate::{
    exit,
    output::Output,
    remote::{Remote, repeat},
};
use lattice_api::client::ClientError;
use lattice_api::wire::{ExecutorStatus, Health, Margin, Status, ValidatorEntry, word};
use lattice_execution::Fault;
use lattice_node::Wait;
use lattice_wording::parse_period;
use serde::Serialize;
use std::{fmt, process::ExitCode, time::Duration};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice status
  lattice status --wait 1m
  lattice status --node 127.0.0.1:7701 --json

Exits 0 if all is well, 1 if there is a warning, and 3 if the node does not answer.")]
pub struct Args {
    /// First wait up to this long for the node to start, catch up and vote, or, if it has left its
    /// seat, until it is no longer needed
    #[arg(long, value_name = "TIME", value_parser = parse_period)]
    wait: Option<Duration>,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Overview {
    #[serde(flatten)]
    status: Status,
    /// This validator as the final ledger has it. Unknown while the node is catching up or frozen.
    standing: Option<ValidatorEntry>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let overview = args.remote.ask(async |client| {
        if let Some(patience) = args.wait {
            let is_done = |status: &Status| match status.departure {
                Some(departure) => departure.is_safe(),
                None if status.is_follower() => matches!(status.health(), Health::Ready { .. }),
                None => {
                    status.is_voting() && status.holds_all_verdicts() && status.missing_files == 0
                }
            };
            let caught_up = async || {
                let status = client.status().await?;
                if !is_done(&status) {
                    return Ok(None);
                }
                // A newcomer votes a moment before its first hello is final.
                let is_seated = status.departure.is_none() && !status.is_follower();
                let is_absent = is_seated && client.validator(status.validator).await?.entry.absent;
                Ok((!is_absent).then_some(()))
            };
            // However the wait ends, the status below says how the node is.
            _ = tokio::time::timeout(patience, repeat(ClientError::is_transient, caught_up)).await;
        }
        let status = client.status().await?;
        let has_standing =
            |status: &Status| status.ready && !status.is_frozen() && !status.is_follower();
        if !has_standing(&status) {
            return Ok(Overview::new(status, None));
        }
        match client.validator(status.validator).await {
            Ok(detail) => Ok(Overview::new(status, Some(detail.entry))),
            // Its disk may have begun to hang too lately for the first status to show it.
            Err(error) => match client.status().await {
                Ok(later) if !has_standing(&later) => Ok(Overview::new(later, None)),
                _ => Err(error.into()),
            },
        }
    })?;
    args.output.print(&overview)?;
    Ok(exit::answer(overview.status.warnings.is_empty()))
}

impl Overview {
    /// Adds what the ledger holds against this validator to the node's own warnings.
    fn new(mut status: Status, standing: Option<ValidatorEntry>) -> Self {
        let has_other_results =
            status.executor.other_results > 0 || status.lane.fault == Some(Fault::Contradicted);
        let flagged = standing.iter().flat_map(|own| flag_warnings(own, has_other_results));
        status.warnings.extend(flagged.map(String::from));
        status.warnings.extend(status.margin.filter(|margin| margin.warning).map(near_bound));
        Self { status, standing }
    }
}

/// An executor that gets other results is outvoted for that, which has its own warning.
fn flag_warnings(
    own: &ValidatorEntry,
    has_other_results: bool,
) -> impl Iterator<Item = &'static str> + use<> {
    let conditions = [
        (own.benched, "this validator is benched: it was slashed or contradicted"),
        (own.absent, "this validator counts as absent: the log has had nothing from it lately"),
        (own.refused_ratio, "a report of this validator had a ratio out of range"),
        (
            own.double_report,
            "this validator has signed two reports on one block: is its key in use twice?",
        ),
        (
            own.suspected_co_scaler,
            "this validator's speed keeps changing or is implausible: is its CPU throttled?",
        ),
        (
            own.work.idle,
            "this validator is flagged as idle: check its executor, and that it gets blocks' data",
        ),
        (
            own.work.often_outvoted && !has_other_results,
            "this validator keeps finding good blocks far too long: check its CPU for throttling",
        ),
        (own.work.often_refuted, "this validator's votes keep being refuted: check its executor"),
    ];
    conditions.into_iter().filter_map(|(holds, text)| holds.then_some(text))
}

fn near_bound(Margin { shard, slot, side, headroom, .. }: Margin) -> String {
    let place = if headroom < 1.0 { "beyond" } else { "nearing" };
    format!(
        "estimates are {place} the {} bound of the others' (shard {shard}, slot {slot}): look for \
         throttling or other load on this machine",
        word(&side)
    )
}

fn write_follower(f: &mut fmt::Formatter<'_>, status: &Status, state: &str) -> fmt::Result {
    let Status { name, network, height, era, verdict_count, missing_verdicts, .. } = status;
    writeln!(f, "follower   {state}")?;
    writeln!(f, "network    {name:?} {network}")?;
    let age = status.final_age_ms.map(|ms| format!(", {:.1} s ago", ms as f64 / 1e3));
    writeln!(f, "final      height {height} of era {era}{}", age.unwrap_or_default())?;
    status.disk.iter().try_for_each(|space| writeln!(f, "disk       {space}"))?;
    write!(f, "verdicts   {verdict_count} served, {missing_verdicts} to fetch")?;
    for (index, upstream) in status.upstreams.iter().enumerate() {
        let (state, height) = (word(&upstream.state), upstream.height);
        write!(f, "\nupstream   {index} is {state}, at height {height}")?;
    }
    status.warnings.iter().try_for_each(|warning| write!(f, "\nwarning: {warning}"))
}

impl fmt::Display for Overview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status { validator, name, network, height, lane, rules, .. } = &self.status;
        let Status { verdict_count, open_blocks, open_disputes, .. } = &self.status;
        let waiting = match self.status.blocks_awaiting_data {
            0 => "",
            count => &format!(", {count} waiting for data"),
        };
        let state = match self.status.health() {
            Health::Ready { .. } => "ready",
            Health::CatchingUp { .. } if self.status.departure.is_some() => "has left",
            Health::CatchingUp { .. } if matches!(self.status.wait, Some(Wait::Hold { .. })) => {
                "holding"
            }
            Health::CatchingUp { .. } => "catching up",
            Health::Frozen { .. } => "frozen",
            Health::Forked { .. } => "forked",
            Health::Outdated { .. } => "outdated",
        };
        if self.status.is_follower() {
            return write_follower(f, &self.status, state);
        }
        match *validator {
            lattice_store::NO_SEAT => writeln!(f, "validator  without a seat")?,
            _ => writeln!(f, "validator  {validator} of {}, {state}", rules.validators)?,
        }
        writeln!(f, "network    {name:?} {network}")?;
        let Status { era, pending_motions, version, .. } = &self.status;
        writeln!(f, "release    {version}")?;
        let ExecutorStatus { version, validators, .. } = &self.status.executor;
        if validators.keys().chain([version]).any(|it| it.is_named()) {
            let counts = validators.iter().map(|(version, count)| format!("{count} on {version}"));
            writeln!(
                f,
                "executor   {version}; of all validators, {}",
                Vec::from_iter(counts).join(", ")
            )?;
        }
        writeln!(f, "changes    era {era}, {pending_motions} pending")?;
        if let Some(state) = self.status.roster.as_ref().filter(|it| !it.is_trouble()) {
            writeln!(f, "roster     {state}")?;
        }
        if let Some(switch) = self.status.switch.as_ref().filter(|it| !it.leaves_it_behind()) {
            writeln!(f, "switch     {switch}")?;
        }
        let age = self.status.final_age_ms.map(|ms| format!(", {:.1} s ago", ms as f64 / 1e3));
        writeln!(f, "final      height {height}{}", age.unwrap_or_default())?;
        let node = &self.status.node;
        let (unreached, detoured) =
            (node.peers_silent.saturating_sub(node.peers_detoured), node.peers_detoured);
        writeln!(
            f,
            "peers      {unreached} known to be out of reach, {detoured} reached through others"
        )?;
        let space = self.status.disk.map(|space| format!(", {space}")).unwrap_or_default();
        writeln!(f, "disk       syncs take {} ms{space}", node.recent_sync_us.div_ceil(1000))?;
        writeln!(
            f,
            "blocks     {verdict_count} decided, {open_blocks} open, {open_disputes} disputed{waiting}"
        )?;
        if let Some(ValidatorEntry { stake, ratio_ppm, work, .. }) = self.standing {
            let ratio = ratio_ppm.map(|ppm| format!("{:.3}", f64::from(ppm) / 1e6));
            writeln!(f, "stake      {stake}")?;
            writeln!(f, "ratio      {}", ratio.as_deref().unwrap_or("not measured yet"))?;
            writeln!(f, "work       {work}")?;
        }
        let lanes =
            if lane.lanes > 1 { format!(", on {} lanes", lane.lanes) } else { String::new() };
        let (executed, queued) = (lane.executions, lane.queue_depth);
        let doubts = format!(
            "{} checked, {} repeated, {} misexecuted, {} withheld",
            lane.checked, lane.repeated, lane.misexecuted, lane.withheld
        );
        writeln!(f, "lane       {executed} executed ({doubts}), {queued} queued{lanes}")?;
        let (fetched, failed, awaited) = (lane.fetched, lane.fetch_errors, lane.awaiting_data);
        if (fetched, failed, awaited) != (0, 0, 0) {
            let each_ms = lane.fetch_us.div_ceil(fetched.max(1) * 1000);
            writeln!(
                f,
                "data       {fetched} fetched in {each_ms} ms each, {failed} tries failed, {awaited} awaited"
            )?;
        }
        writeln!(
            f,
            "reports    {} guarded, {} with a corrected ratio",
            lane.guarded, lane.corrected
        )?;
        match self.status.margin {
            None => write!(f, "margin     no recent estimates")?,
            Some(Margin { samples, side, headroom, .. }) => write!(
                f,
                "margin     {headroom:.2}× from the {} bound, at worst of {samples} estimates",
                word(&side)
            )?,
        }
        self.status.warnings.iter().try_for_each(|warning| write!(f, "\nwarning: {warning}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_api::wire::Side;

    fn printed(change: impl FnOnce(&mut Status)) -> String {
        let mut status = Status { ready: true, final_age_ms: Some(400), ..Status::default() };
        change(&mut status);
        status.warnings = status.diagnose();
        Overview::new(status, None).to_string()
    }

    fn with_margin(headroom: f64, warning: bool) -> String {
        let margin = Margin { samples: 9, shard: 3, slot: 20, side: Side::High, headroom, warning };
        printed(|status| status.margin = Some(margin))
    }

    #[test]
    fn the_operator_is_warned_before_a_bound_is_reached() {
        assert!(!with_margin(1.8, false).contains("warning"));
        assert!(with_margin(1.2, true).contains("warning: estimates are nearing the high"));
        assert!(with_margin(0.9, true).contains("warning: estimates are beyond the high"));
    }

    #[test]
    fn a_silent_lane_says_why() {
        let text = printed(|status| status.lane.fault = Some(Fault::Unreproduced));
        assert!(text.contains("withholding reports: this machine cannot reproduce"), "{text}");
    }

    #[test]
    fn fetches_get_a_row_only_if_there_are_any() {
        let text = printed(|it| (it.lane.fetched, it.lane.fetch_us) = (10, 140_000));
        assert!(text.contains("\ndata       10 fetched in 14 ms each, 0 tries failed"), "{text}");
        assert!(!printed(|_| {}).contains("\ndata "));
    }

    #[test]
    fn a_stalled_or_lagging_node_is_not_passed_as_well() {
        assert!(printed(|status| status.ready = false).contains("warning: the node is catching"));
        assert!(printed(|status| status.final_age_ms = Some(60_000)).contains("warning: nothing"));
    }
}
