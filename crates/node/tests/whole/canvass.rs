//! A dispute runs out among 40 nodes, all but one of which have not reported.

use crate::cluster::{Cluster, pass};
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
    let logged = Entry::Block(Secret::test_producer(0, BLOCK.shard).sign(network, BLOCK));
    let objection = report(0, Reading { finding: Finding::Invalid, ..VALID });
    for entries in [vec![logged], vec![objection], readings.collect()] {
        pass(3).await;
        for entry in entries {
            let node = cluster.node(0).clone();
            tokio::spawn(async move { node.submit(entry).await });
        }
    }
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
