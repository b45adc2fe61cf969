//! What a producer is told of its block's votes, and how large numbers reach any client.

use crate::network::{Network, eventually, reading};
use lattice_api::wire::{ProvedVerdict, Tally};
use lattice_execution::Output;
use lattice_protocol::{Finding, PassCause, Reading, Reason, exact::MOST_AS_A_NUMBER};
use serde_json::Value;

#[tokio::test]
async fn a_wrong_result_and_a_slow_block_are_both_refused_and_told_apart() {
    let network = Network::ready().await;
    let refuse = async |slot, finding, time_ms| {
        let block = network.open(slot).await;
        let votes =
            (0..4).map(|validator| network.read(validator, block, reading(finding, time_ms)));
        let verdict = tokio::select! {
            verdict = network.verdict(0, block) => verdict,
            _ = futures::future::join_all(votes) => network.verdict(0, block).await,
        };
        assert_eq!(verdict.verdict.reason, Some(Reason::Refused));
        let account = async || network.client(0).progress(0, slot).await.ok()?.votes;
        eventually(account).await
    };
    let wrong = refuse(1, Finding::Invalid, 300).await;
    let only_invalid =
        Tally { invalid: wrong.invalid, median_estimate_us: Some(300_000), ..<_>::default() };
    assert!(wrong.invalid > 1 && wrong == only_invalid, "{wrong:?}");
    let slow = refuse(2, Finding::Valid, 2500).await;
    let only_slow =
        Tally { slow: slow.slow, median_estimate_us: Some(2_500_000), ..<_>::default() };
    assert!(slow.slow > 1 && slow == only_slow, "{slow:?}");
    let (_, page) = network.ask("GET", "/blocks/0/1", "").await;
    assert!(page.contains("invalid; the median estimate is 0.300 s"), "{page}");
}

/// A lane that gets another result first answers with this pass, and most such blocks need no more.
#[tokio::test]
#[should_panic(expected = "passes are shown as runs that did not end")]
async fn known_issue_k142_those_who_pass_on_an_invalid_block_are_not_called_unfinished() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    for member in &network.members {
        eventually(async || member.handle.settled().ledger.open_block(0, 1).map(drop)).await;
    }
    for member in &network.members {
        member.lane.send(Output::Pass(block, PassCause::Refused)).await.unwrap();
    }
    network.verdict(0, block).await;
    let votes = eventually(async || network.client(0).progress(0, 1).await.ok()?.votes).await;
    assert_eq!(votes.unfinished, 0, "passes are shown as runs that did not end: {votes:?}");
}

fn largest_number(value: &Value) -> u64 {
    match value {
        Value::Array(items) => items.iter().map(largest_number).max().unwrap_or(0),
        Value::Object(fields) => fields.values().map(largest_number).max().unwrap_or(0),
        _ => value.as_u64().unwrap_or(0),
    }
}

#[tokio::test]
async fn no_answer_has_a_number_that_a_double_would_round() {
    let network = Network::ready().await;
    let block = network.log(&network.block(0, 1, u64::MAX - 2)).await;
    let [backer, objector] = network.back(block, 300).await;
    let endless = Reading { time_us: u64::MAX - 2, ..reading(Finding::Timeout, 0) };
    network.count(objector, block, endless).await;
    let check_all = async || {
        let own = format!("/v1/validators/{objector}");
        let beyond = format!("/v1/verdicts?from={}", u64::MAX - 2);
        let lists = ["/v1/blocks", "/v1/reports", "/v1/shards/0", "/v1/verdicts", "/v1/validators"];
        for path in lists.into_iter().chain(["/v1/blocks/0/1", "/v1/status", &own, &beyond]) {
            let (status, text) = network.ask("GET", path, "").await;
            let largest = largest_number(&serde_json::from_str(&text).unwrap());
            assert!(status == 200 && largest <= MOST_AS_A_NUMBER, "{path}: {text}");
        }
    };
    check_all().await;
    for witness in (0..4).filter(|validator| ![backer, objector].contains(validator)) {
        network.settle(witness, block, reading(Finding::Valid, 300)).await;
    }
    let verdict = network.verdict(0, block).await;
    check_all().await;

    let (_, text) = network.ask("GET", "/v1/verdicts/0/1", "").await;
    let digits = (u64::MAX - 2).to_string();
    assert!(text.contains(&format!(r#""time_us":"{digits}""#)), "{text}");
    let as_earlier_releases_wrote_it = text.replace(&format!(r#""{digits}""#), &digits);
    let read: ProvedVerdict = serde_json::from_str(&as_earlier_releases_wrote_it).unwrap();
    assert_eq!(read.verdict, verdict.verdict);
}
