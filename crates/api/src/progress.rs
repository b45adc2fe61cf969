//! Works out a block's [`Progress`] from the ledger.

use crate::{
    history::History,
    pauses::Pauses,
    wire::{
        Class, ErrorBody, ErrorCode, Milestone, Moment, Progress, STALLED_MS, Step, Tally,
        WaitsFor, verdict_cause,
    },
};
use lattice_ledger::{
    Awaited, Dispute, Lack, Ledger, OpenBlock, PATIENCE_US, Phase, Vote, WaitingBlock,
};
use lattice_node::Attendance;
use lattice_planner::Planner;
use lattice_protocol::{BlockRef, Evidence, Role, Rules, ValidatorId, Verdict};
use std::time::Duration;

/// Heights come closer together than this, unless something is wrong.
pub const USUAL_GAP: Duration = Duration::from_secs(3);

/// What a verdict does not say of its block's way there.
#[derive(Clone, Debug)]
pub struct Trace {
    backed_us: Option<u64>,
    quorum_us: Option<u64>,
    class: Option<Class>,
    readings: usize,
    votes: Tally,
    backers: Vec<ValidatorId>,
    checkers: Vec<ValidatorId>,
    unanswered: Vec<ValidatorId>,
}

impl Trace {
    pub fn of(rules: &Rules, open: &OpenBlock) -> Self {
        let is_silent = |&validator: &ValidatorId| !open.has_answered(validator);
        Self {
            backed_us: open.backed_us,
            quorum_us: open.dispute().and_then(|dispute| dispute.quorum_us),
            class: open.class.map(Class::from),
            readings: open.readings.len(),
            votes: tally(rules, open),
            backers: open.backers.clone(),
            checkers: checkers(open),
            unanswered: open.sample(rules).iter().copied().filter(is_silent).collect(),
        }
    }

    pub fn is_of_an_ordinary_block(&self) -> bool {
        self.class == Some(Class::Short)
    }
}

fn tally(rules: &Rules, open: &OpenBlock) -> Tally {
    let passes = open.count_votes(|vote| vote == Vote::Refuses);
    let read = Tally::of(rules, open.readings.values().copied(), passes);
    Tally {
        unable: open.count_votes(|vote| vote == Vote::Unable),
        no_data: open.count_lacking() - open.count_stuck(),
        stuck: open.count_stuck(),
        ..read
    }
}

fn holders(reports: &[Evidence], role: Role) -> Vec<ValidatorId> {
    reports.iter().filter(|report| report.role == role).map(|report| report.validator).collect()
}

fn checkers(open: &OpenBlock) -> Vec<ValidatorId> {
    if open.dispute().is_some() {
        return holders(&open.evidence, Role::Checker);
    }
    let is_checker = |id: &_| open.vote(*id).is_for() && !open.backers.contains(id);
    open.readings.keys().copied().filter(is_checker).collect()
}

/// What one step has and lacks.
struct Need {
    step: Step,
    has: usize,
    needs: usize,
    awaits: Vec<ValidatorId>,
    summary: String,
}

fn seconds_left(ledger: &Ledger, until_us: u64) -> u64 {
    until_us.saturating_sub(ledger.now_us()).div_ceil(1_000_000)
}

fn plural(count: usize) -> &'static str {
    if count == 1 { "" } else { "s" }
}

fn lacking(open: &OpenBlock) -> Vec<ValidatorId> {
    open.order.seats.ids().filter(|&id| open.vote(id) == Vote::Lacking).collect()
}

/// Sentences, or nothing.
fn of_those_lacking(open: &OpenBlock) -> String {
    let unreached = match open.count_lacking() - open.count_stuck() {
        0 => String::new(),
        count => format!(" Its data has yet to reach {count}."),
    };
    match open.count_stuck() {
        0 => unreached,
        count => format!("{unreached} Trouble with the executor keeps {count} from running it."),
    }
}

fn stuck(ledger: &Ledger, open: &OpenBlock) -> Need {
    let summary = format!(
        "It cannot be run, and sending it again will not help.{} Their logs say why, and they keep \
         trying. Unless that is mended, it lapses in {} s without a verdict.",
        of_those_lacking(open),
        seconds_left(ledger, open.lapses_us().unwrap_or_default())
    );
    Need { awaits: lacking(open), summary, ..undisputed(ledger, open) }
}

fn parked(ledger: &Ledger, open: &OpenBlock) -> Need {
    let (need, awaits) = (undisputed(ledger, open), lacking(open));
    let advice = match open.block.contents().next() {
        Some(_) => "Check that its producer serves it.",
        None => {
            "It names no bytes, so their executors return errors: the chain has not brought its data, \
             or the executor is faulty. Their logs say which."
        }
    };
    let code =
        if open.block.code.is_some() { ", or for its code to come or be prepared" } else { "" };
    let summary = format!(
        "It waits for its data{code}: {} {advice} \
         Otherwise it lapses in {} s without a verdict, and can be sent again.",
        match awaits.len() {
            1 => "1 validator says that it cannot get it, and keeps trying.".into(),
            count => format!("{count} validators say that they cannot get it, and keep trying."),
        },
        seconds_left(ledger, open.lapses_us().unwrap_or_default())
    );
    Need { awaits, summary, ..need }
}

impl History {
    /// Fails if the slot's block has lapsed, and so is neither open nor final.
    pub fn rule_out_lapse(&self, shard: u16, slot: u32) -> Result<(), ErrorBody> {
        let Some(lapsed) = self.ledger().lapsed_block(shard, slot) else { return Ok(()) };
        let waited_s = (lapsed.lapsed_us - lapsed.logged_us) / 1_000_000;
        Err(ErrorCode::NotFound.because(format!(
            "the block of shard {shard}, slot {slot} waited {waited_s} s for its data, its votes or an ancestor, and has lapsed \
             without a verdict; send the same block again, with its bytes"
        )))
    }
}

fn undisputed(ledger: &Ledger, open: &OpenBlock) -> Need {
    let (step, helps): (_, fn(Vote) -> bool) = match open.phase {
        Phase::Backing => (Step::Backing, Vote::supports),
        _ => (Step::Checking, Vote::is_for),
    };
    let tie_s = open.polled_us.map(|polled_us| seconds_left(ledger, polled_us + PATIENCE_US));
    let is_decided = open.class.is_some();
    let awaits = match tie_s {
        _ if is_decided => Vec::new(),
        Some(1..) if step == Step::Backing => Vec::new(),
        _ => Planner::fewest_awaited(ledger, open),
    };
    let (has, needs) = (open.count_votes(helps), awaits.len());
    let wait = match (tie_s, step) {
        _ if is_decided => format!(
            "It has been voted bad, but its backers staked on it. An objection opens a dispute \
             against them, and without one it is refused in {} s.",
            seconds_left(ledger, ledger.objection_due_us(open).unwrap_or_default())
        ),
        (Some(tie_s @ 1..), Step::Backing) => format!(
            "It waits for its tie to be broken: a quorum has voted without deciding. That is in \
             {tie_s} s at the latest, not counting outages."
        ),
        _ if needs == 0 => {
            "No one's answer is missing, and it waits for the log to move on.".into()
        }
        (_, Step::Backing) => format!(
            "It waits for backers: {needs} more at the front of its order must find it valid and quick."
        ),
        _ => format!(
            "It is backed, and waits for checkers: it needs {needs} more vote{}. Two further ones \
             can stand in for each that stays silent.",
            plural(needs)
        ),
    };
    let quick = open.count_votes(|vote| vote == Vote::Quick);
    let near = open.count_votes(Vote::is_for) - quick;
    let unable = open.count_votes(|vote| vote == Vote::Unable);
    let lack = match unable {
        0 => "",
        _ => &format!(" Another {unable} could not run it."),
    };
    let summary = format!(
        "{wait} So far {quick} found it quick, {near} somewhat over the limit, and {} would not \
         accept it.{lack}{}",
        open.count_votes(Vote::is_cast) - quick - near - unable,
        of_those_lacking(open)
    );
    Need { step, has, needs, awaits, summary }
}

fn disputed(ledger: &Ledger, open: &OpenBlock, dispute: &Dispute) -> Need {
    let (has, quorum) = (open.evidence.len(), ledger.rules_of(open).quorum());
    let (needs, has_band) = (quorum.saturating_sub(has), open.lack() == Lack::Reports);
    let why = match ledger.awaited(open) {
        _ if !has_band => &format!(
            "lanes report once enough readings have fixed its band, and it has {}",
            open.readings.len()
        ),
        _ if needs > 0 => &format!("it needs {needs} more"),
        Some(Awaited::Rescue) => "it stays open because more reports could still save the block",
        Some(Awaited::Sanction) => {
            "it stays open because it takes more than a quorum to slash whoever lied"
        }
        _ => "it gives the last validators a moment, in case one of them lies",
    };
    let summary = format!(
        "Its dispute has {has} report{}, and a quorum is {quorum}: {why}. It ends in {} s at \
         the latest, not counting outages or time spent behind older disputes.{}",
        plural(has),
        seconds_left(ledger, dispute.deadline_us),
        of_those_lacking(open)
    );
    let is_missing = |&id: &ValidatorId| match open.vote(id) {
        Vote::Unable => false,
        vote => open.has_say(id) && !open.has_reported(id) && (has_band || !vote.is_reading()),
    };
    let awaits = open.order.seats.ids().filter(is_missing).collect();
    Need { step: Step::Disputed, has, needs, awaits, summary }
}

/// H3, H4
fn waiting_summary(ledger: &Ledger, BlockRef { shard, slot, .. }: BlockRef) -> String {
    let first = ledger.undecided_line(shard, slot).last().map_or(slot, |block| block.slot);
    format!(
        "It has been found good, and waits for its parent's verdict. The first of its chain without \
         one is in slot {first}."
    )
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
        _ if open.is_stuck() => stuck(ledger, open),
        _ if open.waits_for_data() => parked(ledger, open),
        _ if open.awaits_parent() => Need {
            step: Step::Disputed,
            has: open.evidence.len(),
            needs: 0,
            awaits: Vec::new(),
            summary: waiting_summary(ledger, open.reference),
        },
        Phase::Backing | Phase::Checking => undisputed(ledger, open),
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
        waits_for: WaitsFor::of(open),
        stuck: open.is_stuck(),
        summary,
        age_us: pauses.between(open.logged_us, ledger.now_us()) + stale_us,
        unlogged_us: None,
        stall_before_us: pauses.just_before(open.logged_us),
        watched: pauses.has_watched(open.logged_us, ledger.now_us()),
        has: Some(has),
        needs,
        awaits,
        class: open.class.map(Class::from),
        votes: Some(tally(ledger.rules_of(open), open)),
        backers: open.backers.clone(),
        checkers: checkers(open),
        deadline_us: dispute.map(|dispute| dispute.deadline_us),
        timeline: timeline(pauses, open.logged_us, &milestones),
    }
}

pub fn of_waiting(
    ledger: &Ledger,
    waiting: &WaitingBlock,
    trace: Option<Trace>,
    pauses: &Pauses,
) -> Progress {
    let WaitingBlock { reference, logged_us, .. } = *waiting;
    let backed_us = trace.as_ref().and_then(|trace| trace.backed_us);
    let (has, votes) = trace.as_ref().map(|trace| (trace.readings, trace.votes)).unzip();
    let (backers, checkers) = trace.map(|it| (it.backers, it.checkers)).unwrap_or_default();
    Progress {
        shard: reference.shard,
        slot: reference.slot,
        digest: reference.digest,
        step: Step::Checking,
        waits_for: Some(WaitsFor::Parent),
        stuck: false,
        summary: waiting_summary(ledger, reference),
        age_us: pauses.between(logged_us, ledger.now_us()),
        unlogged_us: None,
        stall_before_us: pauses.just_before(logged_us),
        watched: pauses.has_watched(logged_us, ledger.now_us()),
        has,
        needs: 0,
        awaits: Vec::new(),
        class: Some(Class::Short),
        votes,
        backers,
        checkers,
        deadline_us: None,
        timeline: timeline(pauses, logged_us, &[(Milestone::Backed, backed_us)]),
    }
}

/// In a halt, those whom the ledger awaits may have answered long ago. `stale` is the time without a height.
pub fn unless_halted(
    account: Progress,
    rules: &Rules,
    stale: Duration,
    attendance: Option<Attendance>,
) -> Progress {
    let (awaits, quorum) =
        (Vec::from_iter(attendance.unwrap_or_default().unreached), rules.quorum());
    if awaits.len() <= rules.faulty() && stale <= Duration::from_millis(STALLED_MS) {
        return account;
    }
    let summary = format!(
        "It waits for a quorum of {quorum}: this node has seen no new height for {} s, and no \
         answer counts without one. This is how it stood then. {}",
        stale.as_secs(),
        account.summary
    );
    Progress { summary, awaits, ..account }
}

pub fn of_verdict(verdict: &Verdict, trace: Option<Trace>, pauses: &Pauses) -> Progress {
    let milestones = [
        (Milestone::Backed, trace.as_ref().and_then(|trace| trace.backed_us)),
        (Milestone::Disputed, verdict.disputed_us),
        (Milestone::Quorum, trace.as_ref().and_then(|trace| trace.quorum_us)),
        (Milestone::Verdict, Some(verdict.closed_us)),
    ];
    let reports = verdict.disputed.then_some(verdict.reports.len());
    let (backers, checkers) = match &trace {
        Some(trace) if !verdict.disputed => (trace.backers.clone(), trace.checkers.clone()),
        _ => (holders(&verdict.reports, Role::Backer), holders(&verdict.reports, Role::Checker)),
    };
    Progress {
        shard: verdict.shard,
        slot: verdict.slot,
        digest: verdict.digest,
        step: Step::Final,
        waits_for: None,
        stuck: false,
        summary: verdict_cause(verdict).into(),
        age_us: pauses.between(verdict.logged_us, verdict.closed_us),
        unlogged_us: None,
        stall_before_us: pauses.just_before(verdict.logged_us),
        watched: pauses.has_watched(verdict.logged_us, verdict.closed_us),
        has: reports.or(trace.as_ref().map(|trace| trace.readings)),
        needs: 0,
        class: trace.as_ref().and_then(|trace| trace.class),
        votes: trace.as_ref().map(|trace| trace.votes),
        backers,
        checkers,
        awaits: trace.map(|trace| trace.unanswered).unwrap_or_default(),
        deadline_us: None,
        timeline: timeline(pauses, verdict.logged_us, &milestones),
    }
}
