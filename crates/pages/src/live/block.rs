//! One block's page: its dispute as it fills, and then its verdict.

use super::{
    Content, block_path, frame,
    judging::{is_unnoted, rules_of},
    progress::timeline,
    search::{missing, missing_shard, no_page},
    shard_path, validator_link,
};
use crate::{
    dispute::{Dispute, opening},
    plot,
    view::{alarm_badge, counted, decision_badge, duration, figures},
};
use axum::{
    extract::State,
    http::{Uri, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use lattice_api::{
    Api, History, Path,
    wire::{ErrorBody, ErrorCode, Milestone, Progress, alarm_cause},
};
use lattice_ledger::{Ledger, OpenBlock, Vote};
use lattice_protocol::{Alarm, Evidence, Manifest, Role, Rules, Verdict};
use maud::{Markup, html};

pub async fn page(
    State(api): State<Api>,
    uri: Uri,
    path: Result<Path<(u16, u32)>, ErrorBody>,
) -> Response {
    let Ok(Path((shard, slot))) = path else { return no_page(&api, &uri) };
    if let Some(missing) = missing_shard(&api, shard) {
        return missing;
    }
    if api.history().is_ok_and(|history| stays_empty(&history, shard, slot)) {
        let why = format!(
            "Shard {shard} is retired and takes no blocks, so slot {slot} will have no verdict."
        );
        return missing(&api, &why);
    }
    let title = format!("Shard {shard}, slot {slot}");
    let content = api.history().and_then(|history| content(&api, &history, shard, slot));
    frame(&api, &title, content)
}

fn stays_empty(history: &History, shard: u16, slot: u32) -> bool {
    let ledger = history.ledger();
    ledger.retired_shards().contains(&shard)
        && ledger.undecided_line(shard, slot).next().is_none()
        && matches!(history.find(shard, slot), Ok(None))
}

/// The plot of a closed dispute, as a file.
pub async fn picture(
    State(api): State<Api>,
    Path((shard, slot)): Path<(u16, u32)>,
) -> Result<Response, ErrorBody> {
    let history = api.history()?;
    let verdict = history.find(shard, slot)?.filter(|verdict| verdict.disputed);
    let verdict = verdict.ok_or_else(|| {
        ErrorCode::NotFound.because(format!("shard {shard}, slot {slot} has no closed dispute"))
    })?;
    let svg = plot::dispute(&rules_of(&history, &verdict)?, &verdict.reports).file();
    Ok(([(CONTENT_TYPE, "image/svg+xml")], svg).into_response())
}

fn content(api: &Api, history: &History, shard: u16, slot: u32) -> Result<Content, ErrorBody> {
    let ledger = history.ledger();
    let title = html! { a href=(shard_path(shard)) { "Shard " (shard) } ", slot " (slot) };
    if let Some(block) = ledger.open_block(shard, slot) {
        return Ok(Content::live(open(
            ledger,
            title,
            block,
            &api.progress_of_open(history, block),
        )));
    }
    if let Some(block) = ledger.waiting_block(shard, slot) {
        let progress = api.progress_of_waiting(history, block);
        return Ok(Content::live(waiting(title, &block.block, &progress)));
    }
    history.rule_out_lapse(shard, slot)?;
    let verdict = history.verdict_of_logged(shard, slot)?;
    let progress = api.progress_of_verdict(&verdict);
    Ok(Content::fixed(closed(history, &rules_of(history, &verdict)?, title, &verdict, &progress)))
}

fn open(ledger: &Ledger, title: Markup, block: &OpenBlock, progress: &Progress) -> Markup {
    let mut facts = vec![
        ("Votes so far", block.count_votes(Vote::is_cast).to_string()),
        ("Reports so far", block.evidence.len().to_string()),
        ("In the log for", duration(progress.age_us)),
    ];
    let stuck = block.count_stuck();
    for (name, count) in [("Waiting for its data", block.count_lacking() - stuck), ("Stuck", stuck)]
    {
        facts.extend((count > 0).then(|| (name, count.to_string())));
    }
    facts.extend(progress.unlogged_us.map(|us| ("Wait before logging", duration(us))));
    html! {
        section {
            h2 { (title) " " span.badge.warn { (progress.standing()) } }
            p #summary { (progress.summary) }
            (votes(progress))
            (figures(&facts))
            (statement(&block.block))
        }
        (timeline(progress))
        @if block.dispute().is_some() { section {
            h2 { "Estimates so far" }
            p.story { (opening(ledger.rules_of(block), &block.evidence, validator_link)) }
            p.muted {
                "Nothing here is final: the bounds move as reports come in. The rows count reports, and "
                (block.backers.iter().filter(|&&id| block.has_reported(id)).count()) " of "
                (counted(block.backers.len(), "backer")) " sent one so far."
            }
            (plot::dispute(ledger.rules_of(block), &with_backers_named(block)))
        } }
    }
}

/// A short block's backers get their role only with its verdict (N4).
fn with_backers_named(block: &OpenBlock) -> Vec<Evidence> {
    let named = |&report: &Evidence| match block.backers.contains(&report.validator) {
        true => Evidence { role: Role::Backer, ..report },
        false => report,
    };
    block.evidence.iter().map(named).collect()
}

fn waiting(title: Markup, block: &Manifest, progress: &Progress) -> Markup {
    html! {
        section {
            h2 { (title) " " span.badge.warn { (progress.standing()) } }
            p #summary { (progress.summary) }
            (votes(progress))
            (figures(&[("In the log for", duration(progress.age_us))]))
            (statement(block))
        }
        (timeline(progress))
    }
}

fn statement(block: &Manifest) -> Markup {
    html! {
        p #statement .muted {
            "Units " (block.units) " · salt " code { (block.salt) }
            " · claimed result " code { (block.result) }
            @if let Some(parent) = block.parent {
                " · parent " code { (parent.digest) } " in "
                a href=(block_path(block.shard, parent.slot)) { "slot " (parent.slot) }
            }
            @for (name, content) in [("data", block.data), ("code", block.code)] {
                @if let Some(content) = content {
                    " · " a href={ "/v1" (block_path(block.shard, block.slot)) "/" (name) } { (name) }
                    " of " (content.length.get()) " bytes with the root " code { (content.root) }
                }
            }
        }
    }
}

fn votes(progress: &Progress) -> Markup {
    html! { @if let Some(votes) = progress.votes { p #votes { "Votes: " (votes) "." } } }
}

/// So that no one takes a newcomer for the operator who was slashed.
fn successors(history: &History, verdict: &Verdict) -> Markup {
    let has_left = |report: &&Evidence| history.has_left(verdict, report).unwrap_or(false);
    let slashed =
        verdict.reports.iter().filter(|report| verdict.slashed.contains(&report.validator));
    let seats: Vec<_> = slashed.filter(has_left).map(|report| report.validator).collect();
    html! {
        @if !seats.is_empty() {
            p #successors .muted {
                "Of those slashed, these have since lost their seats to new operators:"
                @for seat in seats { " " (validator_link(seat)) }
            }
        }
    }
}

fn closed(
    history: &History,
    rules: &Rules,
    title: Markup,
    verdict: &Verdict,
    progress: &Progress,
) -> Markup {
    let Verdict { shard, slot, .. } = *verdict;
    let clock = match progress.watched {
        true => "By this node's clock, with outages",
        false => "By this node's clock, incomplete",
    };
    let mut facts = vec![
        ("Verdict number", verdict.sequence.to_string()),
        ("From logging to verdict, in log time", duration(verdict.closed_us - verdict.logged_us)),
        (clock, duration(progress.since_sent_us(progress.age_us))),
    ];
    facts.extend(progress.unlogged_us.map(|us| ("Of that, before logging", duration(us))));
    if let Some(opened) = progress.timeline.iter().find(|it| it.milestone == Milestone::Disputed) {
        facts.extend([
            ("Of that, in dispute for", duration(progress.age_us - opened.after_us)),
            ("Reports", format!("{} of {}", verdict.reports.len(), rules.validators)),
            ("Slashed", verdict.slashed.len().to_string()),
        ]);
    }
    html! {
        section {
            h2 { (title) " " (decision_badge(verdict.decision)) " " (alarm_badge(verdict.alarm)) }
            p #summary {
                (progress.summary)
                @if let Some(alarm @ Alarm::Inconclusive) = verdict.alarm { " " (alarm_cause(alarm.into())) }
            }
            (votes(progress))
            (figures(&facts))
            @if let Some(block) = verdict.statement() { (statement(&block)) }
            p.muted {
                "Block " code { (verdict.digest) } " · "
                a href={"/v1/verdicts/" (shard) "/" (slot)} { "JSON with proof" }
                @if verdict.disputed {
                    " · " a href={(block_path(shard, slot)) "/dispute.svg"} { "SVG" }
                }
            }
        }
        @if verdict.disputed {
            section { h2 { "The dispute" } (Dispute::new(rules, verdict, validator_link).unnoted(is_unnoted(history, verdict).unwrap_or(true))) (successors(history, verdict)) }
        }
        (timeline(progress))
    }
}
