//! Works out a block's [`Progress`] from the ledger.

use crate::{
    pauses::Pauses,
    wire::{Milestone, Moment, Progress, Step, verdict_cause},
};
use lattice_ledger::{Answer, Awaited, Dispute, Ledger, OpenBlock, PATIENCE_US, Phase};
use lattice_planner::Planner;
use lattice_protocol::{Rules, ValidatorId, Verdict};

/// What a verdict does not say of its block's way there.
#[derive(Clone, Debug)]
pub struct Trace {
    backed_us: Option<u64>,
    quorum_us: Option<u64>,
    reports: usize,
    unanswered: Vec<ValidatorId>,
}

impl Trace {
    pub fn of(rules: &Rules, open: &OpenBlock) -> Self {
        let is_silent = |&validator: &ValidatorId| open.answer(validator) == Answer::Silent;
        Self {
            backed_us: open.backed_us,
            quorum_us: open.dispute().and_then(|dispute| dispute.quorum_us),
            reports: open.evidence.len(),
            unanswered: open.sample(rules).iter().copied().filter(is_silent).collect(),
        }
    }
}

/// What one step has and lacks.
struct Need {
    step: Step,
    has: usize,
    needs: usize,
    awaits: Vec<ValidatorId>,
    summary: String,
}

fn backing(ledger: &Ledger, open: &OpenBlock) -> Need {
    let has = open.count_answers(Answer::supports);
    let answered = open.count_answers(|answer| answer != Answer::Silent);
    let near = open.count_answers(|answer| answer == Answer::Near);
    let (awaits, wait) = if answered >= ledger.rules_of(open).quorum() {
        let left_us = (open.answered_us + PATIENCE_US).saturating_sub(ledger.now_us());
        let wait = format!(
            "It waits for its tie to be broken: a quorum has answered without deciding. That is in \
             {} s at the latest, not counting outages, unless another answer comes first.",
            left_us.div_ceil(1_000_000)
        );
        (Vec::new(), wait)
    } else {
        let awaits = Planner::fewest_awaited(ledger, open);
        let wait = format!(
            "It waits for backers: {} more at the front of its order must find it valid and quick.",
            awaits.len()
        );
        (awaits, wait)
    };
    let summary = format!(
        "{wait} So far {} found it quick, {near} just over the limit, and {} would not back it.",
        has - near,
        answered - has
    );
    Need { step: Step::Backing, has, needs: awaits.len(), awaits, summary }
}

fn checking(ledger: &Ledger, open: &OpenBlock) -> Need {
    let awaits = Planner::fewest_awaited(ledger, open);
    let (has, needs) = (open.evidence.len(), awaits.len());
    let summary = format!(
        "It is backed, and waits for checkers: {has} have approved it, and it needs {needs} more. \
         Two further ones can stand in for each that stays silent."
    );
    Need { step: Step::Checking, has, needs, awaits, summary }
}

fn disputed(ledger: &Ledger, open: &OpenBlock, dispute: &Dispute) -> Need {
    let (has, quorum) = (open.evidence.len(), ledger.rules_of(open).quorum());
    let needs = quorum.saturating_sub(has);
    let why = match ledger.awaited(open) {
        _ if needs > 0 => &format!("it needs {needs} more"),
        Some(Awaited::Rescue) => "it stays open because more reports could still save the block",
        Some(Awaited::Sanction) => {
            "it stays open because it takes more than a quorum to slash whoever lied"
        }
        _ => "it gives the last validators a moment, in case one of them lies",
    };
    let left_s = dispute.deadline_us.saturating_sub(ledger.now_us()).div_ceil(1_000_000);
    let summary = format!(
        "Its dispute has {has} reports, and a quorum is {quorum}: {why}. It ends in {left_s} s at \
         the latest, not counting outages or time spent behind older disputes."
    );
    let missing = (0..).zip(&open.answers).filter(|&(_, &answer)| answer < Answer::Unable);
    Need { step: Step::Disputed, has, needs, awaits: missing.map(|(id, _)| id).collect(), summary }
}

fn timeline(pauses: &Pauses, logged_us: u64, later: &[(Milestone, Option<u64>)]) -> Vec<Moment> {
    let moment = |&(milestone, time_us): &(Milestone, Option<u64>)| {
        Some(Moment { milestone, time_us: time_us?, after_us: pauses.between(logged_us, time_us?) })
    };
    [(Milestone::Logged, Some(logged_us))].iter().chain(later).filter_map(moment).collect()
}

/// `stale_us` is the real time since the ledger's height became final.
pub fn of_open(ledger: &Ledger, open: &OpenBlock, pauses: &Pauses, stale_us: u64) -> Progress {
    let Need { step, has, needs, awaits, summary } = match &open.phase {
        Phase::Backing => backing(ledger, open),
        Phase::Checking => checking(ledger, open),
        Phase::Disputed(dispute) => disputed(ledger, open, dispute),
    };
    let dispute = open.dispute();
    let milestones = [
        (Milestone::Backed, open.backed_us),
        (Milestone::Disputed, dispute.map(|dispute| dispute.opened_us)),
        (Milestone::Quorum, dispute.and_then(|dispute| dispute.quorum_us)),
    ];
    Progress {
        shard: open.reference.shard,
        slot: open.reference.slot,
        digest: open.reference.digest,
        step,
        summary,
        age_us: pauses.between(open.logged_us, ledger.now_us()) + stale_us,
        has: Some(has),
        needs,
        awaits,
        deadline_us: dispute.map(|dispute| dispute.deadline_us),
        timeline: timeline(pauses, open.logged_us, &milestones),
    }
}

pub fn of_verdict(verdict: &Verdict, trace: Option<Trace>, pauses: &Pauses) -> Progress {
    let milestones = [
        (Milestone::Backed, trace.as_ref().and_then(|trace| trace.backed_us)),
        (Milestone::Disputed, verdict.disputed_us),
        (Milestone::Quorum, trace.as_ref().and_then(|trace| trace.quorum_us)),
        (Milestone::Verdict, Some(verdict.closed_us)),
    ];
    let reports = verdict.disputed.then_some(verdict.reports.len());
    Progress {
        shard: verdict.shard,
        slot: verdict.slot,
        digest: verdict.digest,
        step: Step::Final,
        summary: verdict_cause(verdict).into(),
        age_us: pauses.between(verdict.logged_us, verdict.closed_us),
        has: reports.or(trace.as_ref().map(|trace| trace.reports)),
        needs: 0,
        awaits: trace.map(|trace| trace.unanswered).unwrap_or_default(),
        deadline_us: None,
        timeline: timeline(pauses, verdict.logged_us, &milestones),
    }
}
