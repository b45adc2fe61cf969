//! Slow and greedy clients, and what is left for the others.

use crate::network::{Network, eventually};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_api::{limits, wire::ErrorCode};
use std::{net::SocketAddr, sync::atomic::Ordering};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
};

/// Linux answers on all of 127/8, which gives the test more than one client address.
const GREEDY: [u8; 4] = [127, 0, 0, 1];
const MODEST: [u8; 4] = [127, 0, 0, 2];
const STATUS: &str = "GET /v1/status HTTP/1.1\r\nconnection: close\r\n\r\n";

async fn connect(network: &Network, from: [u8; 4]) -> TcpStream {
    connect_to(network.members[0].address, from).await
}

async fn connect_to(server: SocketAddr, from: [u8; 4]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(SocketAddr::from((from, 0))).unwrap();
    socket.connect(server).await.unwrap()
}

/// All that the node says before it closes or resets the connection.
async fn exchange(network: &Network, from: [u8; 4], request: &str) -> String {
    let (mut stream, mut answer) = (connect(network, from).await, Vec::new());
    _ = stream.write_all(request.as_bytes()).await;
    _ = stream.read_to_end(&mut answer).await;
    String::from_utf8(answer).unwrap()
}

async fn is_served(network: &Network, from: [u8; 4]) -> bool {
    exchange(network, from, STATUS).await.starts_with("HTTP/1.1 200")
}

#[tokio::test]
async fn a_request_that_never_ends_is_cut_off() {
    let network = Network::partly(1).await;
    let endless_head = format!("GET / HTTP/1.1\r\nx: {}", "y".repeat(limits::HEAD_BYTES));
    let (silent, half_head, half_body, endless_head) = tokio::join!(
        exchange(&network, GREEDY, ""),
        exchange(&network, GREEDY, "GET /health HT"),
        exchange(&network, GREEDY, "POST /v1/blocks HTTP/1.1\r\ncontent-length: 9\r\n\r\n{"),
        exchange(&network, GREEDY, &endless_head),
    );
    assert_eq!([silent, half_head], ["", ""]);
    assert!(half_body.starts_with("HTTP/1.1 408"), "{half_body}");
    assert!(endless_head.starts_with("HTTP/1.1 431"), "{endless_head}");
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn an_address_that_hoards_connections_locks_out_only_itself() {
    let network = Network::partly(1).await;
    let mut hoard = Vec::new();
    for _ in 0..limits::CONNECTIONS.capacity / 2 {
        hoard.push(connect(&network, GREEDY).await);
    }
    assert!(!is_served(&network, GREEDY).await);
    assert!(is_served(&network, MODEST).await);
    drop(hoard);
    eventually(async || is_served(&network, GREEDY).await.then_some(())).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn an_address_that_floods_slows_only_itself() {
    let network = Network::partly(1).await;
    let flood = "GET /v1/genesis HTTP/1.1\r\n\r\n".repeat(500) + STATUS;
    let answers = exchange(&network, GREEDY, &flood).await;
    assert!(answers.matches("HTTP/1.1 200").count() >= limits::POINTS_BURST as usize / 20);
    assert!(answers.contains("HTTP/1.1 429") && answers.contains("retry-after: 1"));
    assert!(is_served(&network, MODEST).await);
}

#[tokio::test]
async fn event_streams_are_bounded_and_freed_when_their_clients_leave() {
    let network = Network::ready().await;
    let (client, mut streams) = (network.client(0), Vec::new());
    for _ in 0..limits::EVENT_STREAMS.capacity / 2 {
        streams.push(client.events(None).await.unwrap());
    }
    assert_eq!(client.events(None).await.err().unwrap().code(), Some(ErrorCode::Busy));
    drop(streams);
    eventually(async || client.events(None).await.ok().map(drop)).await;
}

#[tokio::test]
async fn metrics_do_not_wait_for_a_disk_that_hangs() {
    let network = Network::partly(1).await;
    let is_hung = &network.members[0].is_hung;
    let lacks_size = async || {
        let (status, text) = network.ask("GET", "/metrics", "").await;
        assert_eq!(status, 200);
        !text.contains("lattice_data_bytes")
    };
    is_hung.store(true, Ordering::Relaxed);
    assert!(lacks_size().await && lacks_size().await, "it waited for the disk");
    is_hung.store(false, Ordering::Relaxed);
    eventually(async || (!lacks_size().await).then_some(())).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn event_streams_are_freed_when_their_clients_vanish() {
    const DROP_EVERY_PACKET: socket2::SockFilter = socket2::SockFilter::new(0x06, 0, 0, 0);
    let (network, mut vanished) = (Network::ready().await, Vec::new());
    for _ in 0..limits::EVENT_STREAMS.capacity / 2 {
        let mut stream = connect(&network, GREEDY).await;
        stream.write_all(b"GET /v1/events HTTP/1.1\r\n\r\n").await.unwrap();
        stream.read_u8().await.unwrap();
        socket2::SockRef::from(&stream).attach_filter(&[DROP_EVERY_PACKET]).unwrap();
        vanished.push(stream);
    }
    let client = network.client(0);
    assert_eq!(client.events(None).await.err().unwrap().code(), Some(ErrorCode::Busy));
    network.dispute(1, 300).await;
    let resumed = eventually(async || client.events(None).await.ok().map(drop));
    tokio::time::timeout(3 * limits::SILENCE_TIMEOUT, resumed)
        .await
        .expect("they keep their places");
}

const PROOF: &str = "POST /v1/proofs HTTP/1.1\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}";

#[tokio::test]
#[cfg(target_os = "linux")]
async fn uploads_that_stall_hold_up_neither_a_witness_nor_a_search() {
    let network = Network::ready().await;
    for route in ["proofs", "proposals", "motions", "approvals", "arrivals", "blocks", "reports"] {
        let mut stalled = connect(&network, GREEDY).await;
        let head = format!(
            "POST /v1/{route} HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: 1\r\n\r\n"
        );
        stalled.write_all(head.as_bytes()).await.unwrap();
        let mut answer = *b"HTTP/1.1 100 Continue\r\n\r\n";
        stalled.read_exact(&mut answer).await.unwrap();
        for from in [GREEDY, MODEST] {
            assert!(exchange(&network, from, PROOF).await.starts_with("HTTP/1.1 200"));
        }
        network.client(0).validator(0).await.unwrap();
        _ = stalled.write_all(b"?").await;
        stalled.read_exact(&mut answer).await.unwrap();
        assert!(answer.starts_with(b"HTTP/1.1 400"), "they waited until {route} gave up");
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn no_number_of_addresses_can_hold_the_connection_that_a_witness_needs() {
    for addresses in [1, 3, 8, 20] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = listener.local_addr().unwrap();
        let allowance = limits::Allowance { capacity: 8, reserved_share: 2 };
        let router = axum::Router::new().fallback(async || ());
        tokio::spawn(lattice_api::serve_within(allowance, listener, router));
        let mut hoard = Vec::new();
        for host in (10..10 + addresses).flat_map(|host| [host; 4]) {
            hoard.push(connect_to(server, [127, 0, 0, host]).await);
        }
        let (mut witness, mut answer) = (connect_to(server, MODEST).await, String::new());
        _ = witness.write_all(PROOF.as_bytes()).await;
        _ = witness.read_to_string(&mut answer).await;
        assert!(answer.starts_with("HTTP/1.1 200"), "beside {addresses} addresses");
    }
}

#[tokio::test]
async fn a_preflight_costs_points_as_any_request_does() {
    let network = Network::partly(1).await;
    let preflight = "OPTIONS /v1/verdicts HTTP/1.1\r\naccess-control-request-method: GET\r\n\r\n";
    let answers = exchange(&network, GREEDY, &(preflight.repeat(500) + STATUS)).await;
    assert!(answers.starts_with("HTTP/1.1 204") && answers.contains("HTTP/1.1 429"));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn reads_that_wait_in_a_halt_leave_their_address_connections_for_others() {
    let network = Network::ready().await;
    network.cut_off(0, true);
    let (mut held, mut answered) = (FuturesUnordered::new(), 0);
    let all = limits::CONNECTIONS.capacity * 3 / 8;
    for _ in 0..all {
        let poll = "GET /v1/verdicts/0/1 HTTP/1.1\r\nconnection: close\r\n\r\n";
        held.push(exchange(&network, GREEDY, poll));
    }
    while let Some(answer) = held.next().await {
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
        answered += usize::from(!answer.contains("could not make sure"));
    }
    assert!(answered > 0, "all {all} were held");

    let is_refused_at_once = async || {
        let (_, answer) = network.ask("GET", "/v1/verdicts/0/1", "").await;
        answer.contains("nothing has become final").then_some(())
    };
    eventually(is_refused_at_once).await;
}

#[tokio::test]
async fn a_client_that_closes_its_sending_side_gets_its_answer_and_its_events() {
    let network = Network::ready().await;
    let half_closed = async |path: &str| {
        let mut stream = connect(&network, MODEST).await;
        stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
        BufReader::new(stream).lines()
    };
    for path in ["/v1/verdicts", "/metrics", "/v1/validators/0", "/"].repeat(5) {
        let status = half_closed(path).await.next_line().await.unwrap();
        assert_eq!(status.as_deref(), Some("HTTP/1.1 200 OK"), "{path}");
    }
    let mut events = half_closed("/v1/events").await;
    tokio::time::sleep(3 * limits::CLIENT_CHECKED_EVERY).await;
    network.dispute(1, 300).await;
    while events.next_line().await.unwrap().expect("the stream ended") != "event: dispute" {}
}

#[tokio::test]
async fn a_reader_whose_window_stays_shut_for_long_gets_the_whole_answer() {
    // The kernel takes all of the first at once, and only a part of the second.
    let read = async |bytes: usize| {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = connect_to(listener.local_addr().unwrap(), MODEST).await;
        let router = axum::Router::new().fallback(async move || vec![b'x'; bytes]);
        tokio::spawn(lattice_api::serve(listener, router));
        stream.write_all(STATUS.as_bytes()).await.unwrap();
        tokio::time::sleep(limits::SILENCE_TIMEOUT + 4 * limits::CLIENT_CHECKED_EVERY).await;
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer.split_once("\r\n\r\n").unwrap().1.len(), bytes);
    };
    tokio::join!(read(300 << 10), read(16 << 20));
}

#[tokio::test]
async fn no_answer_may_be_served_from_a_cache() {
    let network = Network::ready().await;
    let routes: serde_json::Value = serde_json::from_str(&lattice_api::openapi()).unwrap();
    let paths = routes["paths"].as_object().unwrap().keys().map(String::as_str);
    for path in paths.chain(["/", "/validators", "/assets/live.js", "/nothing", "/v1/status?x"]) {
        let path = ["{shard}", "{slot}", "{validator}"]
            .iter()
            .fold(path.to_owned(), |path, key| path.replace(key, "0"));
        let url = format!("http://{}{path}", network.members[0].address);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let answer = http.get(url).send().await.unwrap();
        let rule = answer.headers().get("cache-control").map(|it| it.to_str().unwrap());
        assert!(matches!(rule, Some("no-store" | "no-cache")), "{path}: {rule:?}");
    }
}
