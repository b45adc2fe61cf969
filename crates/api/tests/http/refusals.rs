//! Requests that must fail, and say why.

use crate::network::{Network, eventually, reading};
use lattice_api::wire::{ErrorBody, ErrorCode, Health};
use lattice_protocol::{Block, Finding, Report, Signed};
use lattice_store::{DataFile, Disk};
use serde_json::{Value, json};

async fn refusal(network: &Network, request: &str, body: &str) -> (u16, ErrorBody) {
    let (method, path) = request.split_once(' ').unwrap();
    let (status, answer) = network.ask(method, path, body).await;
    (status, serde_json::from_str(&answer).unwrap_or_else(|_| panic!("{request}: {answer}")))
}

#[tokio::test]
async fn a_bad_request_gets_its_cause_and_changes_nothing() {
    let network = Network::ready().await;
    let block = network.block(0, 1, 1);
    let report = network.report(1, block.message.reference(), reading(Finding::Valid, 300));
    let altered = |change: fn(&mut Value)| {
        let mut body = json!(block);
        change(&mut body);
        body.to_string()
    };
    let stolen_block = Signed { message: Block { shard: 1, ..block.message }, ..block };
    let stolen_report = Signed { message: Report { validator: 2, ..report.message }, ..report };
    let stranger = network.report(4, report.message.block, report.message.reading);
    let (blocks, reports) = ("POST /v1/blocks", "POST /v1/reports");
    let cases = [
        (blocks, String::new(), 400, "EOF"),
        (blocks, format!("{} x", json!(block)), 400, "trailing"),
        (blocks, altered(|body| body["message"]["colour"] = json!(1)), 400, "colour"),
        (blocks, altered(|body| body["message"]["slot"] = json!(-1)), 400, "message.slot"),
        (blocks, altered(|body| body["signature"] = json!("ab")), 400, "128 hexadecimal"),
        (blocks, altered(|body| body["message"]["units"] = json!(2)), 403, "shard 0's producer"),
        (blocks, json!(stolen_block).to_string(), 403, "shard 1's producer"),
        (blocks, json!(network.block(2, 1, 1)).to_string(), 403, "no shard 2"),
        (blocks, " ".repeat(5000), 413, "4096 bytes"),
        (reports, json!(block).to_string(), 400, "unknown field"),
        (reports, json!(stolen_report).to_string(), 403, "validator 2"),
        (reports, json!(stranger).to_string(), 403, "no validator 4"),
        (reports, json!(report).to_string(), 404, "no block is in the log"),
    ];
    let bodiless = [
        ("GET /v1/verdicts/0/1", 404, "no final verdict"),
        ("GET /v1/verdicts/2/1", 404, "no shard 2"),
        ("GET /v1/verdicts/x/1", 400, "`x`"),
        ("GET /v1/verdicts?from=-1", 400, "from"),
        ("GET /v1/verdicts?form=1", 400, "form"),
        ("GET /v1/verdicts?proofs=true&reports=false", 400, "covers the reports"),
        ("GET /v1/events?after=1-2", 400, "not an event's id"),
        ("GET /v1/validators/4", 404, "no validator 4"),
        ("GET /v2/status", 404, "/v2/status"),
        ("DELETE /v1/blocks", 405, "DELETE"),
    ];
    let bodiless = bodiless.map(|(request, status, cause)| (request, String::new(), status, cause));
    for (request, body, status, cause) in cases.into_iter().chain(bodiless) {
        let (got, ErrorBody { error, .. }) = refusal(&network, request, &body).await;
        assert!(got == status && error.contains(cause), "{request} {body}: {got} {error}");
    }
    assert_eq!(network.client(0).open_blocks().await.unwrap().blocks, []);

    let saved_on_windows = format!("\u{feff}{:#}\n", json!(block)).replace('\n', "\r\n");
    let (status, receipt) = network.ask("POST", "/v1/blocks", saved_on_windows).await;
    assert!((200..=202).contains(&status), "{receipt}");
}

#[tokio::test]
async fn every_route_refuses_a_query_key_that_it_does_not_know() {
    let network = Network::partly(1).await;
    let description: Value = serde_json::from_str(&lattice_api::openapi()).unwrap();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let parts = path.split('/').map(|part| if part.starts_with('{') { "0" } else { part });
        let path = Vec::from_iter(parts).join("/");
        for method in methods.as_object().unwrap().keys() {
            let request = format!("{} {path}?colour=1", method.to_uppercase());
            let (status, ErrorBody { error, .. }) = refusal(&network, &request, "").await;
            assert!(status == 400 && error.contains("colour"), "{request}: {status} {error}");
        }
    }
}

#[tokio::test]
async fn a_node_that_is_catching_up_speaks_only_of_itself() {
    let network = Network::partly(1).await;
    let block = json!(network.block(0, 1, 1)).to_string();
    let paths = ["verdicts/0/1", "verdicts", "events", "validators", "alarms", "blocks", "reports"];
    let reads = paths.map(|path| (format!("GET /v1/{path}"), ""));
    for (request, body) in reads.into_iter().chain([("POST /v1/blocks".into(), &block[..])]) {
        let (status, answer) = refusal(&network, &request, body).await;
        assert_eq!((status, answer.code), (503, ErrorCode::CatchingUp), "{request}");
    }

    let client = network.client(0);
    assert_eq!(network.ask("GET", "/health", "").await.0, 503);
    assert_eq!(client.health().await.unwrap(), Health::CatchingUp { mismatch: None });
    assert!(!client.status().await.unwrap().ready);
    assert_eq!(&client.genesis().await.unwrap(), network.committee.genesis());
    assert!(network.ask("GET", "/metrics", "").await.1.contains("\nlattice_ready 0\n"));
    let (_, description) = network.ask("GET", "/v1/openapi.json", "").await;
    assert_eq!(description, lattice_api::openapi());

    let (status, page) = network.ask("GET", "/", "").await;
    assert!(status == 503 && page.contains("catching up"));
    assert!(page.contains("&lt;b&gt;north &amp; south") && !page.contains("<b>north"));
}

#[tokio::test]
async fn a_node_whose_loop_has_stopped_is_not_healthy() {
    let network = Network::ready().await;
    network.stop(0);
    let is_frozen =
        async |node| matches!(network.client(node).health().await, Ok(Health::Frozen { .. }));
    eventually(async || is_frozen(0).await.then_some(())).await;
    assert_eq!(network.ask("GET", "/health", "").await.0, 503);
    assert_eq!(network.client(1).health().await.unwrap(), Health::Ready { conflict: None });
}

#[tokio::test]
async fn a_node_without_a_quorum_says_what_it_waits_for_wherever_it_is_asked() {
    let network = Network::partly(2).await;
    let says = async |path, text| network.ask("GET", path, "").await.1.contains(text);
    let cause = "only 2 of the 3 validators that a quorum needs are up";
    eventually(async || says("/health", cause).await.then_some(())).await;
    for path in ["/v1/status", "/v1/verdicts", "/"] {
        assert!(says(path, cause).await, "{path}");
    }
    assert!(says("/v1/status", r#""wait":{"for":"quorum","answered":2,"needed":3}"#).await);
    assert!(says("/metrics", "\nlattice_waiting_for_quorum 1\n").await);
    assert!(says("/metrics", "\nlattice_voting 0\n").await);
}

#[tokio::test]
async fn a_damaged_verdict_is_unavailable_and_never_unknown() {
    let network = Network::ready().await;
    let block = network.open(1).await;
    let [_, checker] = network.back(block, 100).await;
    network.count(checker, block, reading(Finding::Valid, 100)).await;
    network.verdict(0, block).await;
    // Or it would repair the damage before it could be seen.
    network.stop(0);
    let member = &network.members[0];
    member.handle.archive().flush().unwrap();
    member.disk.write_at(DataFile::Verdicts, 20, b"rot").unwrap();
    for request in ["GET /v1/verdicts/0/1", "GET /v1/verdicts", "GET /v1/events?after=0"] {
        let (status, ErrorBody { code, error, .. }) = refusal(&network, request, "").await;
        assert_eq!((status, code), (503, ErrorCode::Damaged));
        assert!(error.contains("`verdicts` is damaged: verdict 0"), "{error}");
    }
    let status = member.client.status().await.unwrap();
    assert!(status.damage.unwrap().contains("verdict 0"));
    assert!(network.ask("GET", "/metrics", "").await.1.contains("\nlattice_damaged 1"));
}

#[tokio::test]
async fn a_node_that_is_catching_up_keeps_a_place_in_line_for_a_block() {
    let network = Network::partly(4).await;
    network.cut_off(3, true);
    let refusal = network.client(3).submit_block(&network.block(0, 1, 1)).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::CatchingUp));
    network.cut_off(3, false);
    eventually(async || network.client(0).progress(0, 1).await.ok()).await;
}
