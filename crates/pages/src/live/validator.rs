//! One validator's page: its standing, and the disputes that went against it.

use super::{
    Clock, Content,
    bench::release,
    block_link, frame,
    history::{Paging, paged_disputes},
    judging::rules_of,
    search::{missing, no_page},
    validator_link,
    validators::{badges, bench_end},
};
use crate::{
    dispute::{Dispute, benched_for},
    view::{claim, figures, headings, ratio, stake_lost, thousands},
};
use axum::{extract::State, http::Uri, response::Response};
use lattice_api::{
    Api, DisputeQuery, History, Path, Query,
    wire::{ErrorBody, Holder, ValidatorEntry, word},
};
use lattice_protocol::{ValidatorId, Verdict, Work};
use maud::{Markup, html};

pub async fn page(
    State(api): State<Api>,
    uri: Uri,
    path: Result<Path<ValidatorId>, ErrorBody>,
    paging: Result<Query<Paging>, ErrorBody>,
) -> Response {
    let (Ok(Path(validator)), Ok(Query(Paging { before }))) = (path, paging) else {
        return no_page(&api, &uri);
    };
    if usize::from(validator) >= api.node.settled().ledger.seats().id_space() {
        return missing(&api, &format!("There is no validator {validator}."));
    }
    let content = api.history().and_then(|history| {
        let clock = Clock::new(&api, &history);
        let list = |verdicts: &[Verdict]| slashes(&history, &clock, validator, verdicts);
        let slashes = paged_disputes(&api, &history, before, Some(validator), list)?;
        Ok(Content::live(html! {
            section #standing { (standing(&api, &history, &clock, validator)?) }
            section #work { h2 { "Its operator's work" } (work(history.ledger().work(validator))) }
            section #slashes { h2 { "Disputes that slashed it" } (slashes) }
            section #holders { h2 { "Keys that have held this seat" } (holders(history.holders(validator)?)) }
        }))
    });
    frame(&api, &format!("Validator {validator}"), content)
}

fn standing(
    api: &Api,
    history: &History,
    clock: &Clock,
    validator: ValidatorId,
) -> Result<Markup, ErrorBody> {
    let ledger = history.ledger();
    let entry = ValidatorEntry::all(ledger).swap_remove(validator.into());
    let down = api.node.attendance().unwrap_or_default().unreached;
    let bench = entry.benched.then(|| format!("ends {}", bench_end(&entry, ledger.now_us())));
    let offences = ledger.offences().filter(|each| each.report.message.validator == validator);
    let query = DisputeQuery { before: u64::MAX, slashing: Some(validator), limit: 1 };
    let slashed_us = api.disputes(history, query)?.disputes.first().map_or(0, |it| it.closed_us);
    Ok(html! {
        h2 { "Validator " (validator) " " (badges(&entry, &down)) }
        @if entry.vacant { p #vacant { "This seat is vacant. Its stake and work are those with which its last operator left, if it had one." } }
        (figures(&[
            ("Stake", thousands(entry.stake)),
            ("Ratio", entry.ratio_ppm.map_or("–".into(), ratio)),
            ("Slashes", entry.slashes.to_string()),
            ("Bench", bench.unwrap_or("not on it".into())),
        ]))
        @if entry.executor.is_named() { p #executor { "It says that it runs version " code { (entry.executor) } " of the chain's executor." } }
        @if let Some(bench) = ledger.validator(validator).benched {
            p #bench {
                @if ledger.validator(validator).may_vouch() { "It cannot open a dispute" }
                @else { "It can neither vouch nor open a dispute" }
                ", because it " (benched_for(bench.cause)) ", "
                (clock.ago(bench.since_us))
                @for verdict in disputes_closed_at(history, bench.since_us)? {
                    @if Dispute::new(&rules_of(history, &verdict)?, &verdict, validator_link).goes_against(validator) {
                        ", in the dispute over " (block_link(verdict.shard, verdict.slot))
                    }
                }
                ". "
                @if entry.stake == 0 { "It has no stake left, so its stay has no term." }
                @else { "A full bench may release it sooner." }
            }
        }
        @if let Some(reason) = release(ledger, validator, slashed_us) { p #released { (reason) } }
        @if entry.absent {
            @match ledger.validator(validator).heard_us {
                Some(heard_us) => p { "It is absent, and was last heard " (clock.ago(heard_us)) "." },
                None => p { "It is absent: it has yet to say hello." },
            }
        }
        @for offence in offences {
            @let block = offence.report.message.block;
            p {
                "The log holds evidence of a " (word(&offence.kind)) " on block "
                (block_link(block.shard, block.slot)) ", from " (clock.ago(offence.at_us)) "."
            }
        }
        p.muted {
            @if let Some(member) = history.succession().current().member(validator) { code { (member.address) } " · " }
            a href={"/v1/validators/" (validator)} { "JSON" }
        }
    })
}

fn work(work: Work) -> Markup {
    html! {
        (figures(&[
            ("Readings", thousands(work.readings)),
            ("Passes", thousands(work.passes)),
            ("Reports", thousands(work.reports)),
            ("Outvoted", thousands(work.outvoted)),
            ("Refuted", thousands(work.refuted)),
            ("Silent", thousands(work.silent)),
            ("Late readings", thousands(work.late_readings)),
        ]))
        @if work.idle { p { "It is idle: it reads no block, even when it is given time for the slowest machine." } }
        @if work.often_outvoted {
            p { "It keeps finding good blocks far too long. It lies, its executor is outdated, or its machine is far slower on blocks than its probe shows." }
        }
        @if work.often_refuted {
            p { "Its votes keep being refuted in ways that no slowness explains: too short a time, or another result." }
        }
        p.muted { a href="/v1/work" { "The proof" } " has the counts of the latest snapshot." }
    }
}

fn holders(holders: Vec<Holder>) -> Markup {
    html! {
        table {
            (headings(&["Signing key", "Held", "By"]))
            tbody { @for holder in holders.into_iter().rev() {
                tr data-key=(holder.first_height) {
                    td { code { (holder.signing_key) } }
                    td { (holder.period()) }
                    td { (match (holder.first_height, holder.new_operator) {
                        (0, _) => "first operator",
                        (_, true) => "new operator",
                        (_, false) => "same operator",
                    }) }
                }
            } }
        }
    }
}

/// Verdicts are in the order of their times, so these are found by halving.
fn disputes_closed_at(history: &History, at_us: u64) -> Result<Vec<Verdict>, ErrorBody> {
    let (mut start, mut end) = (0, history.verdict_count());
    while start < end {
        let middle = start.midpoint(end);
        if history.verdict(middle)?.closed_us < at_us {
            start = middle + 1;
        } else {
            end = middle;
        }
    }
    let mut disputes = Vec::new();
    for sequence in start..history.verdict_count() {
        let verdict = history.verdict(sequence)?;
        if verdict.closed_us > at_us {
            break;
        }
        disputes.extend(verdict.disputed.then_some(verdict));
    }
    Ok(disputes)
}

fn slashes(
    history: &History,
    clock: &Clock,
    validator: ValidatorId,
    verdicts: &[Verdict],
) -> Markup {
    html! {
        table {
            (headings(&["Block", "Reported", "Why", "Stake lost", "When"]))
            tbody { @for verdict in verdicts {
                @if let Some(report) = verdict.reports.iter().find(|it| it.validator == validator) {
                    tr data-key=(verdict.sequence) {
                        td { (block_link(verdict.shard, verdict.slot)) }
                        td { (claim(report)) " " span.muted { (word(&report.role)) } }
                        td { @match rules_of(history, verdict) {
                            Ok(rules) => (Dispute::new(&rules, verdict, validator_link).slashed_for(report).unwrap_or_default()),
                            Err(damage) => (damage),
                        } }
                        td { (stake_lost(verdict, validator)) }
                        td { (clock.ago(verdict.closed_us)) }
                    }
                }
            } }
        }
    }
}
