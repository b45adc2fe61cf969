//! A history begins only on its operators' word, and that word is refused where files contradict it.

use crate::{
    foreign_files::refuses, released::unpack, reset::start, restores::Homes, setup::network,
};
use std::time::Duration;

const INIT: &str = "init --key v0.key";

#[tokio::test]
async fn a_new_network_begins_once_a_quorum_is_up_and_the_last_needs_no_init() {
    let mut homes = Homes::new();
    for node in 0..3 {
        homes.init(node);
        homes.start(node);
    }
    homes.decide(1).await;
    homes.start(3);
    homes.serve(1).await;
    homes.kill(2);
    homes.decide(2).await;
}

#[tokio::test]
async fn nodes_that_were_started_too_early_wait_and_can_then_be_initialised() {
    let mut homes = Homes::new();
    (0..3).for_each(|node| homes.start(node));
    homes.await_wait(0, 1).await;
    assert!(homes.folder.read("log0").contains("`lattice init` if no node has run"));
    for node in 0..3 {
        homes.folder.says(&format!("init {}", homes.flags(node)), 2, "in use by another process");
        homes.kill(node);
        homes.init(node);
        homes.start(node);
    }
    homes.decide(1).await;
}

#[tokio::test]
async fn a_network_that_is_wiped_whole_does_not_begin_again() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r ?/data ?/*.signed*");
    (0..4).for_each(|node| homes.start(node));
    homes.await_wait(0, 0).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    homes.await_wait(0, 0).await;
    assert!(homes.client(0).verdict(0, 1).await.is_err(), "neither found nor denied");
}

#[tokio::test]
async fn a_continued_history_can_count_on_a_rotated_key_that_has_lost_all_its_files() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.folder.run(&format!("rotate --key 1/v.key --node {}", homes.address(0)), 0);
    homes.decide(2).await;
    (0..4).for_each(|node| homes.kill(node));
    for file in ["unused.json", "next.json"] {
        homes.folder.run(
            &format!("genesis --continue genesis.json --data 0/data --accept-loss --out {file}"),
            0,
        );
    }
    homes.folder.run(&format!("init {} --genesis unused.json", homes.flags(0)), 0);
    homes.shell("mv next.json genesis.json; rm -r 1/data 1/v.key.*");
    (0..3).for_each(|node| homes.init(node));
    [0, 2].into_iter().for_each(|node| homes.start(node));
    homes.start_with(1, &["--join", "--listen", &homes.address(1).to_string()]);
    homes.serve(2).await;
    homes.decide(3).await;
}

/// A better folder turns up after the network has been continued from a worse one.
#[tokio::test]
async fn nodes_that_ran_a_sibling_history_are_reset_with_the_new_file() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    for (node, file) in [(0, "worse.json"), (3, "better.json")] {
        let from = format!("--data {node}/data --accept-loss --out {file}");
        homes.folder.run(&format!("genesis --continue genesis.json {from}"), 0);
    }
    homes.shell("cp worse.json genesis.json");
    for node in 0..3 {
        homes.init(node);
        homes.start(node);
    }
    homes.decide(2).await;
    (0..3).for_each(|node| homes.kill(node));

    homes.shell("cp better.json genesis.json; for i in 1 2; do ln -s $i/*.signed named$i; done");
    let reset = |node, more| format!("reset --forget-history {}{more}", homes.flags(node));
    homes.folder.says(&reset(0, ""), 2, "`--give-up 1`");
    homes.folder.run(&reset(0, " --give-up 1"), 0);
    homes.folder.run(&reset(1, " --give-up 1 --signing-record named1"), 0);
    // Without its journals nothing shows that a record of any other name is this network's.
    homes.shell("rm 2/data/journal-? 2/data/verdicts 2/data/tree 2/data/index.redb");
    homes.folder.says(&reset(2, " --signing-record named2"), 2, "that it last ran with");
    homes.folder.run(&reset(2, " --signing-record named2 --genesis worse.json"), 0);
    for (node, lost) in ["1", "1", "unknown", "0"].into_iter().enumerate() {
        homes.folder.run(&format!("init {} --give-up {lost}", homes.flags(node)), 0);
        homes.start(node);
    }
    homes.serve(1).await;
    homes.decide(2).await;
}

/// Each side of a fork has ended the first era with a rotation of its own.
#[tokio::test]
async fn it_refuses_a_rivals_handovers_while_a_reset_can_still_come_first() {
    let mut homes = Homes::started();
    let rotate = |homes: &Homes, node| {
        homes.folder.run(&format!("rotate --key {node}/v.key --node {}", homes.address(0)), 0);
    };
    homes.decide(1).await;
    rotate(&homes, 3);
    // So that the rival's last height is not beyond the anchor, which would show by itself.
    homes.until(3, async |api| Some(api.status().await.ok()?.height >= 90)).await;
    (0..4).for_each(|node| homes.kill(node));
    homes
        .folder
        .run("genesis --continue genesis.json --data 3/data --accept-loss --out next.json", 0);

    homes.shell("rm -r [012]/data [012]/*.signed*");
    for node in 0..3 {
        homes.init(node);
        homes.start(node);
    }
    homes.decide(1).await;
    rotate(&homes, 0);
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("mv next.json genesis.json");
    homes.folder.says(&format!("init {}", homes.flags(1)), 2, "run `lattice reset`");
    homes.folder.run(&format!("reset --forget-history {}", homes.flags(1)), 0);
    homes.init(1);
}

#[test]
fn it_is_run_once() {
    let folder = network();
    folder.says(INIT, 0, "Validator 0 is ready");
    refuses(&folder, INIT, 2, "it was initialised before");
    drop(start(&folder, "--key v0.key"));
    refuses(&folder, INIT, 2, "it was initialised before");
    refuses(&folder, "init --key v1.key", 2, "belongs to validator 0");
}

#[tokio::test]
async fn it_refuses_whatever_is_left_of_a_validator_that_has_voted() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.run(&format!("reset --forget-history {}", homes.flags(3)), 0);
    for (node, loss, reason) in [
        (0, "rm 0/*.signed*", "its data folder holds heights"),
        (0, "rm 0/data/journal-?", "its data folder holds heights"),
        (1, "rm -r 1/data", "holds votes"),
        (1, "rm 1/*.signed", "has since been lost"),
        (2, "rm -r 2/data; for it in 2/*.signed; do echo > $it; done", "has since been lost"),
        (3, "true", "has since been lost"),
    ] {
        homes.shell(loss);
        homes.folder.says(&format!("init {}", homes.flags(node)), 2, reason);
    }
    // A start does not make it forget that.
    for node in 1..4 {
        drop(start(&homes.folder, &format!("--key {node}/v.key --data {node}/data")));
        homes.folder.says(&format!("init {}", homes.flags(node)), 2, "has since been lost");
    }
}

#[test]
fn it_refuses_the_folders_of_earlier_releases() {
    for archive in
        ["0.1.0", "0.2.0-killed-early", "0.3.0-killed-in-a-dispute", "0.4.0-killed-in-a-dispute"]
    {
        let folder = unpack(&format!("{archive}.tar.gz"));
        refuses(&folder, &format!("{INIT} --data data0"), 2, "its data folder holds heights");
    }
}

#[test]
fn a_key_without_a_seat_is_told_how_to_join() {
    refuses(&network(), "init --key p.key", 0, "lattice node --join");
}
