//! A dispute runs out among 40 nodes, all but one of which have not reported.

use crate::{
    cluster::{Cluster, pass},
    sheets::Watcher,
};
use lattice_node::{Message, Tap};
use lattice_protocol::{
    Block, BlockReading, Decision, Entry, Finding, HexBytes, Reading, Report, Rules, Secret,
    ValidatorId, Verdict,
};
use std::sync::{Arc, Mutex};

const VALIDATORS: u16 = 40;
/// The cluster's lanes say nothing about this shard.
const BLOCK: Block =
    Block { shard: 4, slot: 1, units: 1, salt: HexBytes([0; 32]), result: HexBytes([0; 32]) };
const VALID: Reading =
    Reading { finding: Finding::Valid, time_us: 200_000, ratio_ppm: 1_000_000, probe_ns: 1000 };
const CENSORED: ValidatorId = 7;

struct Voter {
    questions: Arc<Mutex<usize>>,
    /// What it finds in a canvass.
    finds: Option<Entry>,
}

impl Tap for Voter {
    fn inbound(&mut self, _: ValidatorId, message: Message) -> Option<Message> {
        let Message::Canvass(_) = message else { return Some(message) };
        *self.questions.lock().unwrap() += 1;
        Some(self.finds.map_or(message, |answer| Message::Unlogged(vec![answer])))
    }
}

async fn submit_in_turn(cluster: &Cluster, turns: [Vec<Entry>; 3]) {
    for entries in turns {
        pass(3).await;
        for entry in entries {
            let node = cluster.node(0).clone();
            tokio::spawn(async move { node.submit(entry).await });
        }
    }
}

/// With the number of questions that were asked. Only `finder` gets the censored report.
async fn verdict_after_a_canvass(finder: Option<usize>) -> (Verdict, usize) {
    let rules = Rules { validators: VALIDATORS, shards: 5, checkers: 5, ..Rules::default() };
    let (mut cluster, questions) = (Cluster::stopped(rules), Arc::default());
    let (network, block) = (&cluster.committee.id().to_owned(), BLOCK.reference());
    let secret = |validator| Secret::test_validator(0, validator);
    let report = |validator, reading| {
        Entry::Report(secret(validator).sign(network, Report { validator, block, reading }))
    };
    for node in 0..VALIDATORS.into() {
        let finds = (finder == Some(node)).then(|| report(CENSORED, VALID));
        cluster.start(node, Some(Box::new(Voter { questions: Arc::clone(&questions), finds })));
    }
    let readings = (1..VALIDATORS).map(|validator| {
        let reading = BlockReading { validator, block, reading: VALID };
        Entry::Reading(secret(validator).sign(network, reading))
    });
    let logged = Entry::Block(Secret::test_producer(0, BLOCK.shard).sign(network, BLOCK.into()));
    let objection = report(0, Reading { finding: Finding::Invalid, ..VALID });
    submit_in_turn(&cluster, [vec![logged], vec![objection], readings.collect()]).await;
    pass(42).await;
    (cluster.served(0).remove(0), *questions.lock().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_voter_asks_only_32_of_the_missing_again() {
    let (verdict, questions) = verdict_after_a_canvass(None).await;
    assert_eq!(verdict.decision, Decision::Reject);
    assert_eq!(questions, (39 + 2 * 32) * usize::from(VALIDATORS));
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_only_one_voter_finds_gets_into_the_verdict() {
    let (verdict, _) = verdict_after_a_canvass(Some(3)).await;
    assert!(verdict.reports.iter().any(|report| report.validator == CENSORED));
}

#[tokio::test(start_paused = true)]
async fn a_vouch_whose_sheet_no_leader_takes_is_found_and_logged_alone() {
    let rules = Rules { validators: VALIDATORS, shards: 5, checkers: 5, ..Rules::default() };
    let (mut cluster, watcher) = (Cluster::stopped(rules), Watcher::default());
    let (network, block) = (&cluster.committee.id().to_owned(), BLOCK.reference());
    cluster.machines[usize::from(CENSORED)].vouches = true;
    for node in 0..VALIDATORS {
        let tap = Watcher { loses_sheets: true, ..watcher.clone() };
        cluster.start(node.into(), (node == CENSORED).then(|| Box::new(tap) as _));
    }
    let secret = |validator| Secret::test_validator(0, validator);
    let readings = (1..VALIDATORS).filter(|&it| it != CENSORED).map(|validator| {
        let reading = BlockReading { validator, block, reading: VALID };
        Entry::Reading(secret(validator).sign(network, reading))
    });
    let logged = Entry::Block(Secret::test_producer(0, BLOCK.shard).sign(network, BLOCK.into()));
    let objection =
        Report { validator: 0, block, reading: Reading { finding: Finding::Invalid, ..VALID } };
    let objection = Entry::Report(secret(0).sign(network, objection));
    submit_in_turn(&cluster, [vec![logged], vec![objection], readings.collect()]).await;
    let is_logged =
        || watcher.logged.lock().unwrap().iter().any(|it| it.validator() == Some(CENSORED));
    pass(5).await;
    assert!(!is_logged());
    pass(45).await;
    assert!(is_logged());
}

/// Sits at every node. From the first canvass on, it shows all voters the next of its answers beside
/// each new proposal. No leader hears of it, since a censor would not resign.
#[derive(Clone)]
struct Needler(Arc<Mutex<Needles>>);

struct Needles {
    answers: std::vec::IntoIter<Entry>,
    view: u64,
    leader: ValidatorId,
    has_begun: bool,
}

impl Tap for Needler {
    fn outbound(
        &mut self,
        mut to: Vec<ValidatorId>,
        message: Message,
    ) -> Vec<(Vec<ValidatorId>, Message)> {
        let needles = &mut *self.0.lock().unwrap();
        let is_due = match &message {
            Message::LeftOut(_) => {
                to.retain(|&id| id != needles.leader);
                false
            }
            Message::Canvass(_) => !std::mem::replace(&mut needles.has_begun, true),
            Message::Ordering(lattice_ordering::Message::Proposal { proposal, .. })
                if proposal.ballot().view > needles.view =>
            {
                (needles.view, needles.leader) = (proposal.ballot().view, proposal.leader());
                needles.has_begun
            }
            _ => false,
        };
        let answer = is_due.then(|| needles.answers.next()).flatten();
        let voters = (0..VALIDATORS).filter(|&id| id != needles.leader);
        let shown = answer.map(|it| (voters.collect(), Message::LeftOut(it)));
        shown.into_iter().chain([(to, message)]).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn liars_who_use_up_the_refusals_for_one_block_leave_another_defended() {
    let rules = Rules { validators: VALIDATORS, shards: 5, checkers: 5, ..Rules::default() };
    let mut cluster = Cluster::stopped(rules);
    let network = &cluster.committee.id().to_owned();
    let (blocks, secret) =
        ([BLOCK, Block { slot: 2, ..BLOCK }], |id| Secret::test_validator(0, id));
    let report = |validator, nth: usize, reading| {
        let report = Report { validator, block: blocks[nth].reference(), reading };
        Entry::Report(secret(validator).sign(network, report))
    };
    let answers = (20..32).map(|liar| report(liar, 0, VALID)).chain([report(CENSORED, 1, VALID)]);
    let needles = Needles {
        answers: Vec::from_iter(answers).into_iter(),
        view: 0,
        leader: 0,
        has_begun: false,
    };
    let needler = Needler(Arc::new(Mutex::new(needles)));
    (0..VALIDATORS.into()).for_each(|node| cluster.start(node, Some(Box::new(needler.clone()))));

    let logged =
        blocks.map(|it| Entry::Block(Secret::test_producer(0, it.shard).sign(network, it.into())));
    let invalid = Reading { finding: Finding::Invalid, ..VALID };
    let objections = vec![report(19, 0, invalid), report(20, 1, invalid)];
    let readings = (0..VALIDATORS).flat_map(|validator| {
        let read = |it: Block| BlockReading { validator, block: it.reference(), reading: VALID };
        blocks.map(|it| Entry::Reading(secret(validator).sign(network, read(it))))
    });
    submit_in_turn(&cluster, [logged.into(), objections, readings.collect()]).await;
    pass(100).await;
    let reports = Vec::from_iter(cluster.served(0).iter().map(|verdict| verdict.reports.len()));
    assert_eq!(reports, [1 + 12, 1 + 1]);
}
