//! Real nodes that all restart together, from their own disks or from snapshots, and go on from an anchor.

use crate::restores::Homes;
use lattice_api::client::Client;
use lattice_node::Wait;
use lattice_protocol::{Block, Secret};
use std::{
    io::{self, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

async fn await_hold(homes: &Homes, seconds: u64) {
    let is_due = |wait| matches!(wait, Wait::Hold { seconds_left } if seconds_left <= seconds);
    homes.until(0, async |api| Some(is_due(api.status().await.ok()?.wait?))).await;
}

async fn await_wait_for_intact(homes: &Homes, node: usize) {
    let waits =
        async |api: &Client| Some(matches!(api.status().await.ok()?.wait?, Wait::Intact { .. }));
    homes.until(node, waits).await;
}

#[tokio::test]
async fn after_a_kill_of_all_they_say_that_they_hold_and_then_go_on_by_themselves() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    let restarted = Instant::now();
    (0..3).for_each(|node| homes.start(node));
    await_hold(&homes, 30).await;
    let status = homes.folder.run(&format!("status --node {}", homes.address(0)), 1);
    assert!(status.contains("0 of 4, holding") && status.contains(" s more"), "{status}");
    let mut health = TcpStream::connect(homes.address(0)).unwrap();
    health.write_all(b"GET /health HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").unwrap();
    let health = io::read_to_string(health).unwrap();
    assert!(health.contains(" 503 ") && health.contains("holding finality back for"), "{health}");
    homes.decide(2).await;
    let waited = restarted.elapsed();
    assert!((Duration::from_secs(30)..Duration::from_secs(60)).contains(&waited), "{waited:?}");
}

#[tokio::test]
async fn a_witness_that_starts_late_stops_a_restored_quorum_and_its_folder_continues_the_network() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    // The originals are put aside while copies go on. They come back unchanged, as snapshots do.
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do mv $n old$n; cp -a old$n $n; done");
    (0..3).for_each(|node| homes.trust(node));
    homes.start(3);
    homes.decide(2).await;
    let submit = format!("submit --key p.key --slot 3 --units 9 --node {}", homes.address(0));
    let proof = async |homes: &Homes| {
        serde_json::to_string(&homes.client(3).verdict(0, 2).await.unwrap().unwrap()).unwrap()
    };
    homes.folder.write("served.json", proof(&homes).await);
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do rm -r $n; mv old$n $n; done");

    (0..3).for_each(|node| homes.start(node));
    await_hold(&homes, 15).await;
    let continued = "genesis --continue genesis.json --out next.json";
    let lossy = "genesis --continue genesis.json --data 0/data --out lossy.json";
    homes.folder.says(lossy, 2, "--accept-loss");
    homes.folder.run(&format!("{lossy} --accept-loss"), 0);
    homes.start(3);
    await_wait_for_intact(&homes, 0).await;
    let answer = homes.client(0).verdict(0, 2).await;
    assert!(!matches!(answer, Ok(None)), "it denies a verdict that was served");
    // It drops its draft and fetches the witness's batches, so its folder is as good.
    homes.until(0, async |api| Some(api.status().await.ok()?.verdict_count == 2)).await;
    let restored = "genesis --continue genesis.json --data 0/data --out restored.json --ask";
    homes.folder.says(&format!("{restored} {}", homes.address(0)), 0, "with 2 verdicts");

    let asking = format!("--ask {} {}", homes.address(0), homes.address(3));
    homes.kill(2);
    let silent = format!("{continued} --data 3/data --ask {}", homes.address(2));
    homes.folder.says(&silent, 2, "does not answer");
    homes.folder.says(&format!("{continued} --data 3/data {asking}"), 0, "with 2 verdicts");
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.says(&format!("node {} --genesis lossy.json", homes.flags(3)), 3, "no part of");
    homes.folder.says("verify served.json --genesis lossy.json", 1, "NOT PROVED");

    homes.shell("mv genesis.json first.json; mv next.json genesis.json");
    (0..3).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    homes.serve(2).await;
    homes.folder.says(&format!("{submit} --genesis first.json"), 2, "has an old file");
    homes.folder.run(&submit, 0);
    homes.folder.write("again.json", proof(&homes).await);
    for file in ["served.json", "again.json"] {
        homes.folder.says(&format!("verify {file}"), 0, "shard 0, slot 2");
    }
}

/// Three begin again and make a rival history, all of whose views are below those of the fourth. It is down.
async fn forked() -> Homes {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.until(3, async |api| Some(api.status().await.ok()?.height >= 160)).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do rm -r $n/data $n/*.signed*; done");
    (0..3).for_each(|node| homes.init(node));
    (0..3).for_each(|node| homes.start(node));
    homes.decide(900).await;
    homes
}

#[tokio::test]
async fn a_folder_that_forked_before_the_anchor_takes_no_part_in_the_continued_history() {
    let mut homes = forked().await;
    (0..3).for_each(|node| homes.kill(node));

    homes.folder.run("genesis --continue genesis.json --data 3/data --accept-loss --out next", 0);
    homes.shell("mv next genesis.json");
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    for node in 0..3 {
        let log = || homes.folder.read(&format!("log{node}"));
        let has_ended = async |api: &Client| {
            assert!(!api.status().await.is_ok_and(|it| it.ready), "it went on with the rival");
            Some(log().contains("does not lead to the anchor"))
        };
        homes.until(node, has_ended).await;
        homes.kill(node);
        homes.shell(&format!("mv {node}/data rival{node}"));
        homes.start(node);
    }
    homes.serve(1).await;
    homes.decide(2).await;
    assert!(homes.client(0).verdict(0, 900).await.unwrap().is_none());
}

#[tokio::test]
async fn a_file_that_goes_on_from_a_fork_refuses_the_other_sides_proofs() {
    let mut homes = forked().await;
    homes.shell("cp -r 3/data unaware");
    let rival = homes.client(0).verdict(0, 900).await.unwrap().unwrap();
    homes.folder.write("rival.json", serde_json::to_string(&rival).unwrap());
    homes.start(3);
    homes.until(3, async |api| Some(api.status().await.ok()?.fork.is_some())).await;

    let asking = format!("unaware --ask {}", homes.address(3));
    for (nth, source) in ["3/data", &asking, "unaware --forked"].into_iter().enumerate() {
        let from = format!("--accept-loss --out next{nth} --data {source}");
        homes.folder.says(&format!("genesis --continue genesis.json {from}"), 0, "forked");
        homes.folder.says(&format!("verify rival.json --genesis next{nth}"), 1, "from a fork");
    }
}

#[tokio::test]
async fn a_witness_keeps_what_it_had_only_notarized_and_no_other_folder_passes_for_its_own() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do mv $n old$n; cp -a old$n $n; done");
    (0..3).for_each(|node| homes.trust(node));
    homes.start(3);
    await_hold(&homes, 30).await;
    // The command would wait for the end of the hold.
    let key: serde_json::Value = serde_json::from_str(&homes.folder.read("p.key")).unwrap();
    let producer = Secret::from_seed(serde_json::from_value(key["secret"].clone()).unwrap());
    let (network, (salt, result)) =
        (homes.client(0).status().await.unwrap().network, <_>::default());
    let block = producer.sign(&network, Block { shard: 0, slot: 2, units: 9, salt, result });
    assert!(
        homes.client(0).submit_block(&block).await.is_err(),
        "it is passed on, with no receipt"
    );
    await_hold(&homes, 16).await;
    homes.kill(3);
    homes.until(0, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    let served = homes.client(0).verdict(0, 2).await.unwrap().unwrap().verdict;
    (0..3).for_each(|node| homes.kill(node));

    homes.shell("for n in 0 1 2; do rm -r $n; mv old$n $n; done");
    (0..3).for_each(|node| homes.start(node));
    await_hold(&homes, 8).await;
    homes.start(3);
    await_wait_for_intact(&homes, 3).await;
    let all = [0, 1, 2, 3].map(|node| homes.address(node).to_string()).join(" ");
    let continued = format!("genesis --continue genesis.json --out next.json --ask {all}");
    homes.folder.says(&format!("{continued} --data 0/data"), 2, "that it lacks");
    homes.folder.says(&format!("{continued} --data 3/data"), 0, "with 2 verdicts;");

    // The witness loses its folder, and a restored node is wiped, so that it looks like another witness.
    [2, 3].into_iter().for_each(|node| homes.kill(node));
    homes.shell("mv 3/data kept; rm -r 2/data 2/*.signed*");
    [2, 3].into_iter().for_each(|node| homes.start(node));
    for node in [2, 3] {
        await_wait_for_intact(&homes, node).await;
    }
    let unsure = format!("genesis --continue genesis.json --out unsure --data 3/data --ask {all}");
    homes.folder.says(&unsure, 2, "that it lacks");

    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r 3/data; mv kept 3/data");
    homes.shell("mv next.json genesis.json");
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    homes.decide(3).await;
    assert_eq!(homes.client(0).verdict(0, 2).await.unwrap().unwrap().verdict, served);
}

#[tokio::test]
async fn no_network_is_continued_unawares_from_a_folder_that_has_lost_verdicts() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.await_pruning(0).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("cp -r 0/data cut; : > cut/verdicts");
    let continued = "genesis --continue genesis.json --data cut --out";
    homes.start(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    homes.folder.run(&format!("{continued} beside --ask {}", homes.address(0)), 0);
    homes.kill(0);
    homes.shell(": > 0/data/verdicts");
    homes.start(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    let alone = format!("{continued} alone --ask {}", homes.address(0));
    homes.folder.says(&alone, 2, "it lacks 1 verdicts");
    homes.folder.says(&format!("{alone} --accept-loss"), 0, "lacks    1 of them");
}
