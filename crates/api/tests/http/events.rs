//! The event stream.

use crate::network::{Network, reading};
use futures::{FutureExt, StreamExt, TryStreamExt};
use lattice_api::{
    client::{Events, FIRST_EVENT_ID},
    limits::EVENT_STEP_VERDICTS,
    wire::Event,
};
use lattice_protocol::Finding;

async fn take(events: &mut Events, count: usize) -> Vec<(String, Event)> {
    events.take(count).try_collect().await.unwrap()
}

fn gist((_, event): &(String, Event)) -> (&'static str, u32) {
    let slot = match event {
        Event::Dispute(dispute) => dispute.slot,
        Event::Verdict(verdict) => verdict.slot,
        Event::Alarm(alarm) => alarm.block.unwrap().slot,
        Event::Opened => 0,
    };
    (event.name(), slot)
}

fn unordered(events: &[(String, Event)]) -> Vec<String> {
    let mut events: Vec<_> = events.iter().map(|(_, event)| format!("{event:?}")).collect();
    events.sort();
    events
}

#[tokio::test]
async fn any_id_resumes_on_another_node_with_nothing_lost_or_repeated() {
    let network = Network::ready().await;
    let mut stream = network.client(1).events(None).await.unwrap();
    let (opening_id, opening) =
        stream.next().now_or_never().flatten().expect("no id to resume from").unwrap();
    assert_eq!(opening, Event::Opened);

    // The first dispute opens first and closes last, and the second ends in an alarm.
    let (first, [_, _, first_rest @ ..]) = network.dispute(1, 300).await;
    let (second, [_, _, slow, unfinished]) = network.dispute(2, 1000).await;
    let mut live = take(&mut stream, 2).await;
    network.count(slow, second, reading(Finding::Valid, 1500)).await;
    network.count(unfinished, second, reading(Finding::Unfinished, 2500)).await;
    live.extend(take(&mut stream, 2).await);
    for witness in first_rest {
        network.count(witness, first, reading(Finding::Valid, 300)).await;
    }
    live.extend(take(&mut stream, 1).await);
    let expected = [("dispute", 1), ("dispute", 2), ("verdict", 2), ("alarm", 2), ("verdict", 1)];
    assert_eq!(live.iter().map(gist).collect::<Vec<_>>(), expected);

    let mut replay = network.client(2).events(Some(FIRST_EVENT_ID)).await.unwrap();
    let replayed = take(&mut replay, live.len()).await;
    assert_eq!(unordered(&replayed), unordered(&live));
    let mut cut_short = network.client(3).events(Some(&opening_id)).await.unwrap();
    assert_eq!(unordered(&take(&mut cut_short, live.len()).await), unordered(&live));
    for seen in [&live, &replayed] {
        for (index, (id, _)) in seen.iter().enumerate() {
            let mut resumed = network.client(3).events(Some(id)).await.unwrap();
            let rest = &seen[index + 1..];
            assert_eq!(unordered(&take(&mut resumed, rest.len()).await), unordered(rest), "{id}");
        }
    }

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.get(format!("{}/v1/events?after=0", network.client(0).url()));
    let mut by_header = request.header("Last-Event-ID", &live[3].0).send().await.unwrap();
    assert_eq!(by_header.headers()["x-accel-buffering"], "no", "nginx would hold events back");
    let opening = by_header.chunk().await.unwrap().unwrap();
    assert!(opening.starts_with(format!("id: {}\n", live[3].0).as_bytes()));
    assert_eq!(network.client(1).alarms().await.unwrap().alarms[0].block, Some(second));
}

#[tokio::test]
async fn a_browser_is_told_to_come_back_to_a_node_that_is_catching_up() {
    let network = Network::partly(1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = async |query| {
        let request = http.get(format!("{}/v1/events{query}", network.client(0).url()));
        request.header("Accept", "text/event-stream").send().await.unwrap()
    };
    let answer = ask("").await;
    assert_eq!(answer.status(), 200);
    assert_eq!(answer.headers()["content-type"], "text/event-stream");
    assert_eq!(answer.text().await.unwrap(), ": 503 Service Unavailable\nretry: 1000\n");
    assert_eq!(ask("?after=junk").await.status(), 400);
}

#[tokio::test]
async fn a_node_that_waits_for_its_seat_keeps_a_browser_trying_too() {
    let committee = Network::ready().await.committee.clone();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (_, held) = tokio::sync::watch::channel(None);
    tokio::spawn(lattice_api::hear_followers_without_a_seat(listener, committee, held, drop));
    let events = http.get(format!("{url}/v1/events")).header("Accept", "text/event-stream");
    let preflight = http.request(reqwest::Method::OPTIONS, format!("{url}/v1/blocks"));
    for (request, status, is_open) in [
        (events, 200, true),
        (http.get(format!("{url}/v1/verdicts")), 503, true),
        (preflight.header("Access-Control-Request-Method", "POST"), 204, true),
        (http.get(format!("{url}/v1/status")), 200, false),
    ] {
        let answer = request.send().await.unwrap();
        assert_eq!(answer.status(), status, "{}", answer.url());
        assert_eq!(answer.headers().contains_key("access-control-allow-origin"), is_open);
        assert_eq!(answer.headers()["connection"], "close");
    }
}

#[tokio::test]
async fn a_replay_of_many_steps_has_every_verdict_once_and_then_follows() {
    let network = Network::ready().await;
    let count = EVENT_STEP_VERDICTS as u32 + 8;
    let decide = async |slot| {
        let block = network.open(slot).await;
        let [_, checker] = network.back(block, 300).await;
        network.count(checker, block, reading(Finding::Valid, 300)).await;
    };
    // Eight at once would fill the shard, and raise an alarm among the verdicts.
    for first in (0..count).step_by(7) {
        futures::future::join_all((first..count.min(first + 7)).map(&decide)).await;
    }
    let mut replay = network.client(0).events(Some(FIRST_EVENT_ID)).await.unwrap();
    decide(count).await;
    for (sequence, (_, event)) in (0..).zip(take(&mut replay, count as usize + 1).await) {
        assert!(
            matches!(&event, Event::Verdict(verdict) if verdict.sequence == sequence),
            "{event:?}"
        );
    }
}
