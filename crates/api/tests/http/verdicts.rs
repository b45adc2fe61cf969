//! Receipts and verdicts.

use crate::network::{Network, VALIDATORS, eventually, reading};
use lattice_api::wire::{ErrorCode, Outcome, Phase, Receipt, VerdictSummary, WaitsFor};
use lattice_protocol::{Decision, Finding};

/// On a busy host the votes can take longer than a request waits, so it may take several blocks to show.
#[tokio::test]
async fn the_request_that_gets_a_block_logged_is_told_that_it_has_counted() {
    let network = Network::ready().await;
    for slot in 1..=20 {
        let signed = network.block(0, slot, 1);
        let (block, client) = (signed.message.reference(), network.client(0));
        let vote = async {
            let [_, checker] = network.back(block, 300).await;
            network.count(checker, block, reading(Finding::Valid, 300)).await;
        };
        let (receipt, ()) = tokio::join!(client.submit_block(&signed), vote);
        match receipt.unwrap().status {
            Outcome::Pending => {}
            status => return assert_eq!(status, Outcome::Counted),
        }
    }
    panic!("no block is ever told that it has counted");
}

#[tokio::test]
async fn a_block_is_logged_once_and_its_verdict_is_served_with_a_proof_everywhere() {
    let network = Network::ready().await;
    let (signed, rival) = (network.block(0, 1, 1), network.block(0, 1, 2));
    let block = signed.message.reference();
    let slot_is_held = async |node| {
        let client = network.client(node);
        assert_eq!(client.submit_block(&signed).await.unwrap().status, Outcome::Repeat);
        let refusal = client.submit_block(&rival).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::SlotTaken));
    };
    let vote = async {
        let [backer, checker] = network.back(block, 300).await;
        let refusal = network.client(0).submit_block(&rival).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::SlotTaken));
        assert_eq!(network.client(0).verdict(0, 1).await.unwrap(), None);
        network.count(checker, block, reading(Finding::Valid, 300)).await;
        [backer, checker]
    };
    let sent = async || network.client(0).submit_block(&signed).await.unwrap();
    let (receipt, [backer, checker]) = tokio::join!(sent(), vote);
    // On a busy host the votes can take longer than a request waits.
    assert!(receipt.status == Outcome::Counted || receipt.waits_for.is_some(), "{receipt:?}");
    let verdict = network.verdict(0, block).await.verdict;
    assert_eq!((verdict.decision, verdict.disputed), (Decision::Accept, false));
    for node in 0..VALIDATORS {
        let served = network.verdict(node, block).await;
        assert_eq!(served.proof.verify(&network.committee, &verdict), Ok(()));
        assert_eq!(served.verdict.statement(), Some(signed.message.into()));
        slot_is_held(node).await;
    }

    let client = network.client(0);
    let progress = client.progress(0, 1).await.unwrap();
    assert_eq!((progress.backers, progress.checkers.len()), (vec![backer], 2));
    assert!(progress.checkers.contains(&checker));
    let late = network.report(backer, block, reading(Finding::Valid, 301));
    assert_eq!(client.submit_report(&late).await.unwrap().status, Outcome::Late);
    let recent = client.reports(0).await.unwrap().reports;
    assert_eq!(recent.iter().map(|report| report.validator).collect::<Vec<_>>(), [backer, checker]);

    assert_eq!(client.verdicts(0, 10).await.unwrap().verdicts, std::slice::from_ref(&verdict));
    let summaries = client.verdict_summaries(0, 10).await.unwrap();
    assert_eq!(summaries.verdicts[0].block.as_deref(), Some(&signed.message.into()));
    assert_eq!((summaries.verdicts, summaries.next), (vec![VerdictSummary::from(&verdict)], 1));
    let proved = client.proved_verdicts(0, 10).await.unwrap().verdicts;
    assert_eq!(proved[0].proof.verify(&network.committee, &verdict), Ok(()));
    let beyond = client.verdicts(u64::MAX, usize::MAX).await.unwrap();
    assert_eq!((beyond.verdicts.len(), beyond.next, beyond.total), (0, u64::MAX, 1));
}

#[tokio::test]
async fn only_one_version_of_a_report_counts_and_the_other_is_kept_as_evidence() {
    let network = Network::ready().await;
    let (block, [_, objector, witness, last]) = network.dispute(1, 300).await;
    let open = network.client(0).open_blocks().await.unwrap().blocks;
    assert_eq!((open[0].phase, open[0].report_count), (Phase::Disputed, 2));

    let wild = lattice_protocol::Reading { ratio_ppm: 1, ..reading(Finding::Valid, 300) };
    let refusal = network.client(0).submit_report(&network.report(last, block, wild)).await;
    assert_eq!(refusal.unwrap_err().code(), Some(ErrorCode::Refused));

    let versions = [300, 310].map(|ms| network.report(witness, block, reading(Finding::Valid, ms)));
    let submit = async |node: u16| {
        network.client(node).submit_report(&versions[usize::from(node % 2)]).await.unwrap()
    };
    let receipts = <[_; 2]>::from(tokio::join!(submit(2), submit(1)));
    let winner = receipts.iter().position(|receipt| receipt.status == Outcome::Counted).unwrap();
    let loser = receipts[1 - winner];
    assert_eq!((loser.status, loser.conflicting), (Outcome::Repeat, true));

    network.count(last, block, reading(Finding::Valid, 300)).await;
    let verdict = network.verdict(0, block).await.verdict;
    assert_eq!((verdict.decision, &verdict.slashed[..]), (Decision::Accept, &[objector][..]));
    assert_eq!(verdict.reports[2].report(block), versions[winner]);
    for (index, version) in versions.iter().enumerate() {
        let again = network.client(0).submit_report(version).await.unwrap();
        assert_eq!((again.status, again.conflicting), (Outcome::Repeat, index != winner));
    }

    let validators = network.client(0).validators().await.unwrap().validators;
    let flags = |v: u16| validators[usize::from(v)].flags().collect::<Vec<_>>();
    assert_eq!(flags(objector), ["slashed", "benched"]);
    assert!(flags(witness).contains(&"double-report") && flags(last).contains(&"refused-ratio"));
    let offence = network.client(0).validator(witness).await.unwrap().offences[0];
    assert_eq!((offence.first, offence.report), (Some(versions[winner]), versions[1 - winner]));

    network.verdict(objector, block).await;
    let margin = network.client(objector).status().await.unwrap().margin.unwrap();
    assert!(margin.warning && margin.headroom < 1.0, "{margin:?}");
    let (_, metrics) = network.ask("GET", "/metrics", "").await;
    assert!(metrics.contains(r#"lattice_verdicts_total{decision="accept",disputed="true"} 1"#));
    assert!(metrics.contains(r#"lattice_flagged_validators{flag="slashed"} 1"#));
}

#[tokio::test]
async fn a_copy_that_waits_while_its_report_closes_the_dispute_is_a_repeat_and_not_late() {
    let network = Network::ready().await;
    let (block, [.., witness, last]) = network.dispute(1, 300).await;
    network.count(witness, block, reading(Finding::Valid, 300)).await;

    let report = network.report(last, block, reading(Finding::Valid, 300));
    let submit = || {
        eventually(async || {
            let status = network.client(0).submit_report(&report).await.unwrap().status;
            (status != Outcome::Pending).then_some(status)
        })
    };
    let statuses = <[_; 2]>::from(tokio::join!(submit(), submit()));
    assert_eq!(network.verdict(0, block).await.verdict.reports[3].report(block), report);
    assert!(statuses.contains(&Outcome::Repeat), "{statuses:?}");
    assert!(!statuses.contains(&Outcome::Late), "{statuses:?}");
}

#[tokio::test]
async fn a_block_gets_no_200_while_it_may_lapse() {
    let network = Network::ready().await;
    let (signed, block) = (network.block(0, 1, 1), network.open(1).await);
    let send =
        async || network.ask("POST", "/v1/blocks", serde_json::to_vec(&signed).unwrap()).await;
    let (status, receipt) = send().await;
    let expected = Receipt { waits_for: Some(WaitsFor::Data), ..Receipt::pending(block) };
    assert_eq!((status, serde_json::from_str(&receipt).unwrap()), (202, expected));
    network.dispute(1, 300).await;
    assert_eq!(network.client(0).verdict(0, 1).await.unwrap(), None);
    assert_eq!(send().await.0, 200);
}

#[tokio::test]
async fn without_a_quorum_a_submission_stays_pending() {
    let network = Network::ready().await;
    network.stop(2);
    network.stop(3);
    let body = serde_json::to_vec(&network.block(0, 1, 1)).unwrap();
    let (status, receipt) = network.ask("POST", "/v1/blocks", body).await;
    assert_eq!(status, 202, "{receipt}");
    assert!(receipt.contains(r#""status":"pending""#));
    assert_eq!(
        network.client(0).verdict(0, 1).await.unwrap_err().code(),
        Some(ErrorCode::CatchingUp)
    );
    let stalled = async || network.ask("GET", "/", "").await.1.contains("Nothing has become final");
    eventually(async || stalled().await.then_some(())).await;
}

#[tokio::test]
async fn a_report_that_counted_is_a_repeat_after_its_undisputed_block_has_ended() {
    let network = Network::ready().await;
    let (block, valid) = (network.open(1).await, reading(Finding::Valid, 300));
    let reporters = network.back(block, 300).await;
    network.count(reporters[1], block, valid).await;
    for node in 0..VALIDATORS {
        assert!(!network.verdict(node, block).await.verdict.disputed);
        for validator in 0..VALIDATORS {
            let report = network.report(validator, block, valid);
            let due = if reporters.contains(&validator) { Outcome::Repeat } else { Outcome::Late };
            let receipt = network.client(node).submit_report(&report).await.unwrap();
            assert_eq!((receipt.status, receipt.uncertain), (due, false));
        }
    }
}

#[tokio::test]
async fn so_it_is_on_a_node_that_has_forgotten_the_block() {
    let network = Network::ready().await;
    let (block, valid) = (network.open(1).await, reading(Finding::Valid, 300));
    let [backer, checker] = network.back(block, 300).await;
    network.count(checker, block, valid).await;
    network.verdict(0, block).await;
    network.open(2).await;
    let node = network.members[0].handle.clone();
    let restarted = lattice_api::router(node, <_>::default(), || 0, lattice_pages::routes());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = network.client(0).at(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(lattice_api::serve(listener, restarted));
    let report = network.report(backer, block, valid);
    let status = eventually(async || client.submit_report(&report).await.ok()).await.status;
    assert!(status == Outcome::Repeat, "it is told {status:?}");
}

/// Sends a report again that had counted, to node 3, which has since started on an empty folder.
async fn repeat_after_a_snapshot() -> (Network, Receipt) {
    let mut network = Network::ready().await;
    let (block, valid) = (network.open(1).await, reading(Finding::Valid, 300));
    let [backer, checker] = network.back(block, 300).await;
    network.count(checker, block, valid).await;
    let height = network.verdict(0, block).await.proof.finality.header.height;
    eventually(async || network.client(0).stakes().await.ok()?.filter(|it| it.height > height))
        .await;
    network.start_afresh(3).await;
    let report = network.report(backer, block, valid);
    let receipt = eventually(async || network.client(3).submit_report(&report).await.ok()).await;
    (network, receipt)
}

#[tokio::test]
#[should_panic(expected = "it is told Late")]
async fn known_issue_k55_so_it_is_on_a_node_that_caught_up_from_a_snapshot() {
    let status = repeat_after_a_snapshot().await.1.status;
    assert!(status == Outcome::Repeat, "it is told {status:?}");
}

#[tokio::test]
async fn a_node_that_caught_up_from_a_snapshot_says_that_it_cannot_tell() {
    let (network, receipt) = repeat_after_a_snapshot().await;
    assert_eq!((receipt.status, receipt.uncertain), (Outcome::Late, true));

    // It knows again from there on.
    let (block, valid) = (network.open(2).await, reading(Finding::Valid, 300));
    let reporters = network.back(block, 300).await;
    network.count(reporters[1], block, valid).await;
    network.verdict(3, block).await;
    for validator in 0..VALIDATORS {
        let report = network.report(validator, block, valid);
        let receipt = network.client(3).submit_report(&report).await.unwrap();
        let due = if reporters.contains(&validator) { Outcome::Repeat } else { Outcome::Late };
        assert_eq!((receipt.status, receipt.uncertain), (due, false));
    }
}
