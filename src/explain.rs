mod block;

use crate::{
    evidence::{self, Source},
    output::{Output, describe, seconds},
    verify::Checked,
};
use anyhow::{Context, ensure};
use lattice_api::wire::{
    BenchCause, Holder, ProvedVerdict, VerdictSummary, bench_cause, may_be_unnoted,
    uncertain_benchings, word,
};
use lattice_protocol::{Evidence, Finding, Succession, ValidatorId};
use lattice_rules::{Bounds, Claim, Side, Span};
use lattice_wording::tell;
use serde::Serialize;
use std::{collections::BTreeSet, fmt, process::ExitCode};

const MOST_REPORTS_LISTED: usize = 12;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice explain 3/20                       What this block waits or waited for
  lattice explain 17 3/20                    Why its verdict slashed, benched or spared validator 17
  lattice explain 17 out/verdicts.jsonl --genesis out/genesis.json

Of many verdicts it explains those that slash or bench the validator, or else every dispute.
It checks each proof and every report's signature first, and exits 1 if one is wrong.
A block's own account is the node's word, with no proof. It exits 3 if that may be out of date.")]
pub struct Args {
    /// A block as SHARD/SLOT, or a validator's number: its position in the genesis file, from 0
    #[arg(value_name = "BLOCK|VALIDATOR")]
    subject: String,
    #[arg(help = evidence::VERDICTS_HELP)]
    verdict: Option<String>,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Explanation {
    validator: ValidatorId,
    /// The key that signed its report, or else held the seat when the verdict was reached.
    holder: Option<Holder>,
    slashed: bool,
    reason: Reason,
    /// Why this verdict benched it, slashed or not.
    benched_as: Option<BenchCause>,
    /// The verdict does not show whether it benched it, so `benched_as` may be wrong either way.
    bench_uncertain: bool,
    /// Null if a later protocol slashed it.
    penalty_percent: Option<u8>,
    /// Null unless it was slashed under protocol 2 or later.
    #[serde(with = "lattice_protocol::exact")]
    lost: Option<u64>,
    report: Option<Evidence>,
    span: Option<Span>,
    bounds: Option<Bounds>,
    quorum: usize,
    verdict: VerdictSummary,
    /// What each counted report stands for, the lowest first.
    #[serde(skip)]
    spans: Vec<(Span, Finding)>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Reason {
    Undisputed,
    NoReport,
    NoQuorum,
    WithinBounds,
    TooLow,
    TooHigh,
    LaterProtocol,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (subject, Some(named)) = (&args.subject, &args.verdict) else {
        let (shard, slot) = evidence::shard_and_slot(&args.subject)
            .context("give a block as SHARD/SLOT, or a validator's number and a verdict")?;
        args.source
            .remote
            .ask(async |client| block::tell(client, shard, slot, args.output).await)?;
        return Ok(ExitCode::SUCCESS);
    };
    let validator: ValidatorId =
        subject.parse().with_context(|| format!("{subject:?} is not a validator's number"))?;
    let mut succession = args.source.genesis()?;
    let verdicts = args.source.verdicts(&mut succession, named)?;
    let mut checked = Checked::all(&mut succession, &verdicts);
    checked.retain(|checked| !checked.valid);
    if !checked.is_empty() {
        checked.iter().try_for_each(|unproved| args.output.print(unproved))?;
        return Ok(ExitCode::FAILURE);
    }
    let last = succession.current().seats().id_space() - 1;
    ensure!(
        usize::from(validator) <= last,
        "there is no validator {validator}: they are 0 to {last}"
    );
    let interest = |proved: &ProvedVerdict| {
        let (verdict, rules) = (&proved.verdict, &succession.rules_of(&proved.verdict));
        let may_be_benched = || {
            bench_cause(rules, verdict, validator).is_some()
                || is_bench_uncertain(&succession, proved, validator)
        };
        (verdict.slashed.contains(&validator) || may_be_benched(), verdict.disputed)
    };
    let interests: Vec<_> = verdicts.iter().map(interest).collect();
    let most = interests.iter().max();
    for (proved, _) in verdicts.iter().zip(&interests).filter(|(_, it)| Some(*it) == most) {
        args.output.print(&Explanation::new(&succession, proved, validator))?;
    }
    let (given, all) = coverage(&verdicts);
    if given < all && verdicts.len() > 1 {
        tell!("The input has only {given} of the first {all} verdicts, and the others may slash.");
    }
    Ok(ExitCode::SUCCESS)
}

/// How many different verdicts these are, and how many their proofs show to exist.
fn coverage(verdicts: &[ProvedVerdict]) -> (u64, u64) {
    let given: BTreeSet<_> = verdicts.iter().map(|proved| proved.verdict.sequence).collect();
    let counts = verdicts.iter().map(|proved| proved.proof.finality.header.verdict_count);
    (given.len() as u64, counts.max().unwrap_or_default())
}

fn is_bench_uncertain(
    succession: &Succession,
    proved: &ProvedVerdict,
    validator: ValidatorId,
) -> bool {
    let (verdict, handovers) = (&proved.verdict, succession.handovers());
    let (before, since) = handovers
        .split_at(handovers.partition_point(|it| it.header.verdict_count <= verdict.sequence));
    let headers = since.first().map(|it| &it.header).into_iter();
    headers
        .chain([&proved.proof.finality.header])
        .all(|by| may_be_unnoted(succession.first().genesis(), before.last(), by))
        && uncertain_benchings(&succession.rules_of(verdict), verdict).contains(&validator)
}

impl Explanation {
    fn new(succession: &Succession, proved: &ProvedVerdict, validator: ValidatorId) -> Self {
        let verdict = &proved.verdict;
        let rules = &succession.rules_of(verdict);
        let report = verdict.reports.iter().find(|report| report.validator == validator);
        let signer = report.and_then(|report| succession.signer_of(verdict, report));
        let holder = signer
            .or_else(|| succession.tenures(validator).into_iter().rfind(|it| it.overlaps(verdict)));
        let is_known = verdict.has_known_rule();
        let span = report.filter(|_| is_known).map(|report| Claim::from(report).span(rules));
        let bounds = lattice_rules::judge(rules, &verdict.reports).bounds.filter(|_| is_known);
        let (reason, penalty_percent) = match (span, bounds) {
            _ if !is_known => (Reason::LaterProtocol, 0),
            _ if !verdict.disputed => (Reason::Undisputed, 0),
            (None, _) => (Reason::NoReport, 0),
            (_, None) => (Reason::NoQuorum, 0),
            (Some(span), Some(bounds)) => match bounds.excludes(span) {
                None => (Reason::WithinBounds, 0),
                Some(Side::TooLow) => (Reason::TooLow, rules.low_penalty_percent),
                Some(Side::TooHigh) => (Reason::TooHigh, rules.high_penalty_percent),
            },
        };
        let slashed = verdict.slashed.contains(&validator);
        let mut penalties = verdict.penalties.iter().flatten();
        let span_of = |report: &Evidence| (Claim::from(report).span(rules), report.finding);
        let mut spans = Vec::from_iter(verdict.reports.iter().filter(|_| is_known).map(span_of));
        spans.sort_by_key(|(span, _)| span.lower_us);
        Self {
            spans,
            validator,
            holder: holder.map(Into::into),
            slashed,
            reason,
            benched_as: bench_cause(rules, verdict, validator),
            bench_uncertain: is_bench_uncertain(succession, proved, validator),
            penalty_percent: (is_known || !slashed).then_some(penalty_percent),
            lost: penalties.find(|penalty| penalty.validator == validator).map(|p| p.lost),
            report: report.copied(),
            span,
            bounds,
            quorum: rules.quorum(),
            verdict: verdict.into(),
        }
    }

    fn why(&self) -> &'static str {
        match self.reason {
            Reason::Undisputed => "the block was not disputed, and only a dispute slashes",
            Reason::NoReport => "no report of it was counted, and silence is not slashed",
            Reason::NoQuorum => "fewer than a quorum reported, so no one is slashed (R1)",
            Reason::WithinBounds => "its report is within the bounds (R3)",
            Reason::TooLow => "its report is below the lower bound (R3)",
            Reason::TooHigh => "its report is above the upper bound (R3)",
            Reason::LaterProtocol => "a later protocol judged it, by a rule that this build lacks",
        }
    }
}

fn benched_for(cause: BenchCause) -> &'static str {
    match cause {
        BenchCause::Backer => "it backed the block, and the other validators contradicted it",
        BenchCause::Objector => "it objected, and the other validators contradicted it",
        BenchCause::Unconfirmed => "it opened the dispute, and too few others bore it out",
        BenchCause::Witness => "a quorum refuted its report",
    }
}

fn write_report(f: &mut fmt::Formatter<'_>, report: &Evidence, span: Span) -> fmt::Result {
    let (time, estimate) = (seconds(report.time_us), seconds(report.estimate_us));
    let ratio = f64::from(report.ratio_ppm) / 1e6;
    let (finding, role) = (word(&report.finding), word(&report.role));
    writeln!(f, "  report       {finding} ({role}): {time} ÷ ratio {ratio} = {estimate}")?;
    if report.reading().is_guarded() {
        writeln!(f, "  guard        it could count only inside the block's band (N5)")?;
    }
    writeln!(f, "  signature    {}", report.signature)?;
    writeln!(f, "  counts as    {}", describe_span(span))
}

fn describe_span(span: Span) -> String {
    let open_end = if span.upper_us.is_some() { "" } else { " or more" };
    format!("{}{open_end}", seconds(span.lower_us))
}

/// Where the bounds come from.
fn write_spans(f: &mut fmt::Formatter<'_>, spans: &[(Span, Finding)]) -> fmt::Result {
    for (finding, said) in
        [(Finding::Invalid, "found the block invalid"), (Finding::Timeout, "timed out")]
    {
        let alike = Vec::from_iter(spans.iter().filter(|(_, it)| *it == finding));
        if let Some((span, _)) = alike.first() {
            writeln!(
                f,
                "  objections   {} {said}, which counts as {}",
                alike.len(),
                describe_span(*span)
            )?;
        }
    }
    if spans.len() <= MOST_REPORTS_LISTED {
        let all = Vec::from_iter(spans.iter().map(|&(span, _)| describe_span(span)));
        writeln!(f, "  all reports  {}", all.join(", "))?;
    }
    Ok(())
}

fn write_bounds(f: &mut fmt::Formatter<'_>, bounds: Bounds, quorum: usize) -> fmt::Result {
    let factor = f64::from(bounds.factor);
    let (low, least) = (seconds(bounds.low_us), seconds(bounds.least_safe_us()));
    writeln!(f, "  lower bound  {least}: a quorum of {quorum} said {low} or more, ÷ {factor}")?;
    let Some((high, most)) = bounds.high_us.zip(bounds.most_safe_us()) else {
        return writeln!(f, "  upper bound  none: fewer than {quorum} found the block valid");
    };
    let (high, most) = (seconds(high), seconds(most));
    writeln!(f, "  upper bound  {most}: a quorum of {quorum} said {high} or less, × {factor}")
}

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fate = match (self.slashed, self.penalty_percent) {
            (true, Some(percent)) => format!("was slashed {percent}% of its stake"),
            (true, None) => "was slashed".into(),
            (false, _) => "was not slashed".into(),
        };
        writeln!(f, "Validator {} {fate}: {}.", self.validator, self.why())?;
        if self.bench_uncertain {
            writeln!(
                f,
                "It may have been benched (V2): protocol 5 may have judged this dispute, and its verdict does not show that."
            )?;
        } else if let Some(cause) = self.benched_as.filter(|_| !self.slashed) {
            writeln!(f, "It was benched: {} (V2).", benched_for(cause))?;
        }
        writeln!(f, "  verdict      {}", describe(&self.verdict))?;
        if let Some(holder) = self.holder {
            writeln!(f, "  key          {}, {}", holder.signing_key, holder.period())?;
        }
        if let Some(lost) = self.lost {
            writeln!(f, "  stake lost   {lost}")?;
        }
        if let Some((report, span)) = self.report.zip(self.span) {
            write_report(f, &report, span)?;
        }
        if let Some(bounds) = self.bounds {
            write_spans(f, &self.spans)?;
            write_bounds(f, bounds, self.quorum)?;
        }
        write!(
            f,
            "  checked      the verdict's proof and every signature, against the genesis file"
        )
    }
}
