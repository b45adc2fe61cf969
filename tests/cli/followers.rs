//! Real followers in front of real validators.

use crate::{
    launch::Running,
    released::{start_nodes, trust_three, unpack},
    restores::Homes,
    setup::network,
};
use lattice_api::{
    client::Client,
    wire::{Outcome, WaitsFor},
};
use lattice_node::Wait;
use lattice_protocol::{Committee, Manifest, Motion, Petition, Secret, Succession};
use std::{net::UdpSocket, time::Duration};

/// Its address comes after those of the four validators.
const NEAR: usize = 4;
const FAR: usize = 5;

fn follow(homes: &Homes, number: usize, upstreams: &[usize]) -> Running {
    let upstreams =
        String::from_iter(upstreams.iter().map(|&it| format!(" {}", homes.address(it))));
    let api = homes.address(number);
    homes.start_other(number, &format!("follow --data {number} --api {api} --upstream{upstreams}"))
}

fn submit(homes: &Homes, slot: u32, to: usize) -> String {
    format!("submit --key p.key --slot {slot} --units 9 --node {}", homes.address(to))
}

#[tokio::test]
async fn the_commands_work_through_followers_and_across_a_handover() {
    let mut homes = Homes::started();
    let near = follow(&homes, NEAR, &[0, 1, FAR]);
    let far = follow(&homes, FAR, &[NEAR]);
    homes.folder.says(&submit(&homes, 1, FAR), 0, "accept");
    homes.folder.run(&format!("rotate --key 2/v.key --node {}", homes.address(2)), 0);
    homes.until(FAR, async |api| Some(api.status().await.ok()?.era == 1)).await;
    homes.kill(0);
    homes.folder.write("verdict.json", homes.folder.json(&submit(&homes, 2, FAR), 0).to_string());
    homes.folder.says("verify verdict.json", 0, "shard 0, slot 2");
    let page = homes.client(FAR).proved_verdicts_of(0, 0, 10).await.unwrap();
    homes.folder.write("page.json", serde_json::to_string(&page).unwrap());
    homes.folder.run("verify page.json", 0);
    let stakes = homes.client(FAR).stakes_since(0).await.unwrap();
    homes.folder.write("stakes.json", serde_json::to_string(&stakes).unwrap());
    homes.folder.run("verify --stakes stakes.json", 0);
    let work = homes.client(FAR).work_since(0).await.unwrap();
    let genesis = Committee::new(homes.client(FAR).genesis().await.unwrap()).unwrap();
    assert_eq!(Succession::new(genesis.into()).verify_work(&work), Ok(()));
    homes.folder.says(
        &format!("status --wait 1m --node {}", homes.address(NEAR)),
        1,
        "upstream 0 does not answer",
    );

    drop((near, far));
    let _alone = follow(&homes, FAR, &[NEAR]);
    homes.until(FAR, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    assert!(homes.client(FAR).verdict(0, 3).await.is_err(), "neither found nor denied");
}

#[tokio::test]
async fn a_follower_proves_verdicts_stakes_and_work_while_a_seat_comes_and_goes() {
    let homes = Homes::started();
    let _follower = follow(&homes, NEAR, &[0, 1]);
    let near = |command: &str| format!("{command} --node {}", homes.address(NEAR));
    let direct = |command: &str| format!("{command} --node {}", homes.address(0));
    let (newcomer, unread) = (Secret::test_newcomer(1, 0), UdpSocket::bind("127.0.0.1:0").unwrap());
    let public = serde_json::json!({"version": 1, "address": unread.local_addr().unwrap(), "identity": newcomer.identity()});
    homes.folder.write("new.pub", public.to_string());
    for (wish, refusal) in [
        ("--add-seat 3=new.pub", "seat 3 is occupied"),
        ("--add-seat 2000=new.pub", "numbered below 2000"),
        ("--add-seat 4=new.pub --vacate-seat 3", "cannot both add and vacate"),
        ("--vacate-seat 3", "from 4 to 2000"),
        ("--vacate-seat 4", "no validator 4"),
    ] {
        homes.folder.says(&direct(&format!("propose --key 0/v.key {wish}")), 2, refusal);
    }
    let network = homes.client(NEAR).genesis().await.unwrap().id();
    for (slot, wish, name) in [
        (1, "--add-seat 5=new.pub --stake 5=+7", "validator 5"),
        (2, "--vacate-seat 5", "vacant seat 5"),
    ] {
        let mut shown = homes.folder.json(&direct(&format!("propose --key 0/v.key {wish}")), 0);
        let motion: Motion = serde_json::from_value(shown["motion"].take()).unwrap();
        for by in 1..4 {
            homes.folder.run(&direct(&format!("approve {} --key {by}/v.key", motion.id())), 0);
        }
        for (arrival, _) in motion.arrivals() {
            let arrival = Petition::Arrival(newcomer.sign(&network, arrival));
            homes
                .until(0, async |api| {
                    Some(api.petition(&arrival).await.ok()?.status != Outcome::Pending)
                })
                .await;
        }
        homes.folder.run(&direct("pending --wait"), 0);
        homes.folder.says(&submit(&homes, slot, NEAR), 0, "accept");
        homes.folder.says(&near("verify --stakes"), 0, &format!("{name}: 1000000007"));
        homes.folder.says(&near("verify --work"), 0, name);
    }
}

#[tokio::test]
async fn a_follower_and_a_validator_refuse_each_other_s_folders() {
    let mut homes = Homes::started();
    let follower = follow(&homes, NEAR, &[0]);
    homes.until(NEAR, async |api| Some(api.status().await.ok()?.ready)).await;
    let follow =
        format!("follow --upstream {} --api {} --data", homes.address(0), homes.address(FAR));
    homes.folder.says(&format!("{follow} {NEAR}"), 3, "in use by another process");
    drop(follower);
    homes.kill(0);
    homes.folder.says(
        &format!("{follow} 0/data"),
        3,
        "belongs to validator 0, and a follower needs",
    );
    homes.folder.says(&format!("node --key 0/v.key --data {NEAR}"), 3, "belongs to a follower");
    let other = network();
    let foreign = format!("{follow} {NEAR} --genesis {}", other.path("genesis.json").display());
    homes.folder.says(&foreign, 3, "belongs to network");
    homes.shell(&format!("rm {NEAR}/lattice-data {NEAR}/journal-?"));
    homes.folder.says(&format!("{follow} {NEAR}"), 3, "--adopt");
    homes.folder.says(
        &format!("{follow} new --upstream {}", homes.address(0)),
        2,
        "is given twice",
    );
}

#[tokio::test]
async fn a_folder_from_before_the_index_by_shard_serves_each_shard_s_verdicts() {
    let folder = unpack("0.4.0-killed-in-a-dispute.tar.gz");
    trust_three(&folder);
    let mut nodes = start_nodes::<4>(&folder);
    let pages = async |api: &Client| {
        let (all, own) =
            (api.verdicts(0, 1000).await.ok()?, api.proved_verdicts_of(0, 0, 1000).await.ok()?);
        (all.total == own.total).then_some((all.verdicts, own.verdicts))
    };
    let (mut all, own) = nodes[0].eventually(&folder, pages).await;
    all.retain(|verdict| verdict.shard == 0);
    assert!(!all.is_empty() && own.into_iter().map(|it| it.verdict).eq(all));
}

#[tokio::test]
async fn a_follower_stops_a_quorum_that_has_gone_back_to_snapshots() {
    let mut homes = Homes::started();
    let _follower = follow(&homes, NEAR, &[0]);
    homes.decide(1).await;
    // The originals are put aside while copies go on. They come back unchanged, as snapshots do.
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do mv $n old$n; cp -a old$n $n; done");
    (0..3).for_each(|node| homes.trust(node));
    homes.decide(2).await;
    homes.until(NEAR, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2; do rm -r $n; mv old$n $n; done");

    (0..3).for_each(|node| homes.start(node));
    // Without the follower they go on after their hold of 30 s, and deny the verdict.
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        for node in 0..3 {
            assert!(
                homes.client(node).verdict(0, 2).await.is_err(),
                "validator {node} has gone on"
            );
        }
    }
    let has_stopped = |wait| matches!(wait, Wait::Intact { .. } | Wait::History { .. });
    homes.until(0, async |api| Some(has_stopped(api.status().await.ok()?.wait?))).await;
    assert!(homes.client(NEAR).verdict(0, 2).await.unwrap().is_some());
}

/// All may be back on snapshots from before it had its seat, and only its follower can show that.
#[tokio::test]
async fn a_node_that_waits_for_its_seat_hears_its_followers() {
    const NEWCOMER: usize = 6;
    let mut homes = Homes::started();
    homes.decide(1).await;
    let address = homes.address(NEWCOMER);
    homes.shell("mkdir 6");
    homes.folder.run(&format!("keygen 6/v --address {address}"), 0);
    let join =
        |homes: &Homes| start_node(homes, NEWCOMER, &["--join", "--listen", &address.to_string()]);
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2 3 6; do mv $n old$n; cp -a old$n $n; done");
    (0..4).for_each(|node| homes.trust(node));
    let (newcomer, _follower) = (join(&homes), follow(&homes, NEAR, &[NEWCOMER]));
    let waits =
        async |_: &Client| Some(homes.folder.read("log6").contains("waiting for validators"));
    homes.until(NEWCOMER, waits).await;
    let answers = homes.until(NEWCOMER, async |api| Some(api.status().await.is_ok()));
    tokio::time::timeout(Duration::from_secs(5), answers).await.expect("no proof can get in");
    homes.folder.says(&format!("status --node {address}"), 1, "validator  without a seat");
    homes.until(0, async |api| Some(api.status().await.ok()?.ready)).await;
    let to = homes.address(0);
    let mut shown =
        homes.folder.json(&format!("propose --add-seat 4=6/v.pub --key 0/v.key --node {to}"), 0);
    let id = serde_json::from_value::<Motion>(shown["motion"].take()).unwrap().id();
    for by in 1..3 {
        homes.folder.run(&format!("approve {id} --key {by}/v.key --node {to}"), 0);
    }
    homes.until(NEAR, async |api| Some(api.status().await.ok()?.era == 1)).await;
    drop(newcomer);
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2 3 6; do rm -r $n; mv old$n $n; done");

    let _newcomer = join(&homes);
    (0..4).for_each(|node| homes.start(node));
    assert_that_all_stop(&homes).await;
}

#[tokio::test]
async fn a_follower_stops_validators_that_are_all_back_before_a_continuation() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2 3; do mv $n old$n; cp -a old$n $n; done");
    (0..4).for_each(|node| homes.trust(node));
    homes.decide(2).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("mv genesis.json first.json");
    homes.folder.run("genesis --continue first.json --data 0/data --accept-loss", 0);
    let _follower = follow(&homes, NEAR, &[0]);
    homes.until(NEAR, async |api| Some(api.status().await.is_ok())).await;
    homes.shell("mv first.json genesis.json; for n in 0 1 2 3; do rm -r $n; mv old$n $n; done");

    (0..4).for_each(|node| homes.start(node));
    assert_that_all_stop(&homes).await;
}

/// The proof of the continuation passes through a follower that has gone back too, and one validator.
#[tokio::test]
async fn a_follower_stops_those_whose_snapshots_reach_the_anchor() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell(
        "for n in 0 1 2 3; do mv $n old$n; cp -a old$n $n; done; mv genesis.json first.json",
    );
    homes.folder.run("genesis --continue first.json --data 0/data --accept-loss", 0);
    homes.shell("rm -r [123]/data [123]/*.signed*");
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    let (near, _far) = (follow(&homes, NEAR, &[0]), follow(&homes, FAR, &[NEAR]));
    homes.decide(2).await;
    homes.until(FAR, async |api| Some(api.verdict(0, 2).await.ok()?.is_some())).await;
    (0..4).for_each(|node| homes.kill(node));
    drop(near);
    homes.shell("mv first.json genesis.json; for n in 0 1 2 3; do rm -r $n; mv old$n $n; done");
    homes.shell(&format!("rm -r {NEAR}"));

    (0..4).for_each(|node| homes.start(node));
    let _near = follow(&homes, NEAR, &[0]);
    for node in 0..4 {
        let has_stopped = async |api: &Client| {
            let status = api.status().await.ok()?;
            assert!(!status.ready, "validator {node} has gone on");
            Some(status.wait? == Wait::Genesis)
        };
        homes.until(node, has_stopped).await;
    }
}

/// Their files are then as in images from just after the first `init`.
#[tokio::test]
async fn a_follower_stops_validators_that_are_all_back_before_their_first_votes() {
    let mut homes = Homes::new();
    homes.shell("for n in 0 1 2 3; do cp -a $n old$n; done");
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start_with(node, &["--first-start"]));
    let _follower = follow(&homes, NEAR, &[0]);
    homes.decide(1).await;
    homes.until(NEAR, async |api| Some(api.verdict(0, 1).await.ok()?.is_some())).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for n in 0 1 2 3; do rm -r $n; mv old$n $n; done");

    (0..4).for_each(|node| homes.init(node));
    let _nodes = [0, 1, 2, 3].map(|node| start_node(&homes, node, &[]));
    assert_that_all_stop(&homes).await;
}

fn start_node(homes: &Homes, node: usize, more: &[&str]) -> Running {
    homes.start_other(node, &[&["node", &homes.flags(node)], more].concat().join(" "))
}

async fn assert_that_all_stop(homes: &Homes) {
    for node in 0..4 {
        let has_stopped = async |api: &Client| {
            let status = api.status().await.ok()?;
            assert!(!status.ready, "validator {node} has gone on");
            let is_exposed = |it| homes.folder.read(&format!("log{it}")).contains("lacks a vote");
            let waits = matches!(status.wait?, Wait::Intact { .. } | Wait::History { .. });
            Some(waits && (0..4).filter(|&it| is_exposed(it)).count() >= 2)
        };
        homes.until(node, has_stopped).await;
    }
}

#[tokio::test]
async fn a_motion_makes_a_shard_a_chain_whose_head_a_follower_proves() {
    let mut homes = Homes::started();
    let _follower = follow(&homes, NEAR, &[0, 1]);
    let addresses = [0, 1, 2, NEAR].map(|node| homes.address(node).to_string());
    let at = |node: usize, command: &str| format!("{command} --node {}", addresses[node]);
    let submit = |node, slot, parent: &str| {
        at(node, &format!("submit --key p.key --slot {slot} --units 9 --parent {parent}"))
    };
    let state = "07".repeat(32);
    homes.folder.says(&submit(0, 1, &state), 2, "its shard has no head");
    let set_head = |folder: &crate::Folder| {
        let mut shown = folder.json(&at(0, &format!("propose --key 0/v.key --head 0={state}")), 0);
        let motion: Motion = serde_json::from_value(shown["motion"].take()).unwrap();
        for by in 1..4 {
            folder.run(&at(0, &format!("approve {} --key {by}/v.key", motion.id())), 0);
        }
        folder.run(&at(0, "pending --wait"), 0);
    };
    set_head(&homes.folder);
    homes.folder.says(
        &at(0, "submit --key p.key --slot 1 --units 9"),
        2,
        "must name their parents",
    );

    let said = homes.folder.run(&submit(1, 1, &state), 0);
    let first = said.split("--parent ").nth(1).expect(&said).trim();
    homes.folder.says(&submit(3, 2, &state), 1, "reject, orphan");
    let early = format!("{} --timeout 12s", submit(0, 9, &format!("8:{state}:{state}")));
    homes.folder.says(&early, 3, "waits for its parent in slot 8");

    // A child that comes first, and to another node, keeps its place until its parent is there.
    let key: serde_json::Value = serde_json::from_str(&homes.folder.read("p.key")).unwrap();
    let secret = Secret::from_seed(serde_json::from_value(key["secret"].clone()).unwrap());
    let network = homes.client(0).genesis().await.unwrap().id();
    let verdict = homes.client(1).verdict(0, 1).await.unwrap().unwrap().verdict;
    let parent = Manifest { slot: 3, parent: first.parse().ok(), ..verdict.statement().unwrap() };
    let child = Manifest { slot: 4, parent: Some(parent.as_parent()), ..parent };
    let early = homes.client(2).submit_block(&secret.sign(&network, child)).await.unwrap();
    assert_eq!((early.status, early.waits_for), (Outcome::Pending, Some(WaitsFor::Parent)));
    homes.client(0).submit_block(&secret.sign(&network, parent)).await.unwrap();
    homes.until(NEAR, async |api| Some(api.verdict(0, 4).await.ok()?.is_some())).await;
    // A handover brings the next snapshot sooner.
    homes.folder.run(&at(2, "rotate --key 2/v.key"), 0);
    homes.until(NEAR, async |api| Some(api.status().await.ok()?.era == 2)).await;
    homes.kill(1);
    homes.folder.says(&at(3, "verify 0/4"), 0, "accept");
    homes.folder.says(&at(3, "verify --heads"), 0, &format!("shard 0: {}", child.as_parent()));

    // The chain goes back to where it began.
    set_head(&homes.folder);
    homes.folder.says(&submit(0, 5, &state), 0, "accept");
}

#[tokio::test]
async fn bytes_go_in_through_a_follower_and_outlast_every_restart_for_their_time() {
    use lattice_api::{BlockPart, wire::ErrorCode};
    let mut homes = Homes::started();
    let _follower = follow(&homes, NEAR, &[0, 1]);
    let addresses = [0, NEAR].map(|node| homes.address(node).to_string());
    let at = |node: usize, command: &str| format!("{command} --node {}", addresses[node]);
    let submit = |slot| at(1, &format!("submit --key p.key --slot {slot} --units 9 --data bytes"));
    let data = "0123456789".repeat(200_000);
    homes.folder.write("bytes", &data);
    homes.folder.says(&submit(1), 0, "accept");
    homes.folder.says(&format!("{} --result {}", submit(2), "00".repeat(32)), 1, "reject");
    let get = async |api: &Client, slot| api.block_bytes(0, slot, BlockPart::Data).await;
    assert_eq!(get(&homes.client(NEAR), 2).await.unwrap_err().code(), Some(ErrorCode::NotKept));

    // One at a time, so that none has them in memory.
    for node in 0..4 {
        homes.kill(node);
        homes.start(node);
        homes.until(node, async |api| Some(api.status().await.ok()?.ready)).await;
    }
    for node in [0, 1, 2, 3, NEAR] {
        homes.until(node, async |api| Some(get(api, 1).await.ok()? == data)).await;
    }

    let wish = "propose --key 0/v.key --data-rule data_kept=1s --data-rule longest_data=1MB";
    let mut shown = homes.folder.json(&at(0, wish), 0);
    let motion: Motion = serde_json::from_value(shown["motion"].take()).unwrap();
    for by in 1..4 {
        homes.folder.run(&at(0, &format!("approve {} --key {by}/v.key", motion.id())), 0);
    }
    homes.folder.run(&at(0, "pending --wait"), 0);
    homes.folder.says(&submit(3), 2, "longer than the 1000000 bytes");
    homes.folder.write("bytes", "short");
    homes.folder.says(&submit(3), 0, "accept");
    let is_gone = async |api: &Client| Some(get(api, 3).await.err()?.code()? == ErrorCode::NotKept);
    homes.until(NEAR, is_gone).await;
    assert_eq!(get(&homes.client(NEAR), 1).await.unwrap(), data);
}
