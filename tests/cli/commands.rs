//! The commands that ask a node, against one that lags, fails or lies as a script says.

mod motions;
mod proxies;

use crate::{Folder, vectors};
use lattice_api::{client::Client, wire::Status};
use lattice_protocol::{
    Certificate, Change, Checkpoint, Committee, Digest, ERA_VIEWS, Handover, Header, Motion,
    Secret, Succession, VoteKind,
};
use serde_json::{Value, json};
use std::{
    cell::Cell,
    collections::BTreeMap,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    thread,
};

type Answer = (u16, Value);

/// In place of a status: the connection stays open, and nothing comes.
const LOST: u16 = 0;

fn refusal(status: u16, code: &str) -> Answer {
    (status, json!({"code": code, "error": format!("it is {code}")}))
}

const CURRENT: &str = "/v1/status?current=true";

fn is_current(target: &str) -> bool {
    target.ends_with("?current=true")
}

/// A node of the vectors' network that is up to date.
fn usual(path: &str) -> Answer {
    let network = serde_json::from_value(vectors()["network"].take()).unwrap();
    let block = json!({"shard": 0, "slot": 1, "digest": Digest::default()});
    let answer = match path {
        "/health" => json!({"status": "ready"}),
        "/v1/status" | CURRENT => json!(Status { network, ready: true, ..Status::default() }),
        "/v1/handovers" => json!({"handovers": [], "next": 0, "total": 0}),
        "/v1/motions" => motions(json!([])),
        "/v1/blocks" => json!({"status": "counted", "block": block, "conflicting": false}),
        "/v1/approvals" | "/v1/proposals" => {
            json!({"status": "counted", "motion": Digest::default()})
        }
        "/v1/blocks/0/1?current=true" | "/v1/blocks/1/1?current=true" => account("backing"),
        _ => return refusal(404, "not-found"),
    };
    (200, answer)
}

fn account(step: &str) -> Value {
    json!({
        "shard": 0, "slot": 1, "digest": Digest::default(), "step": step,
        "summary": "It waits.", "age_us": 1, "needs": 1, "awaits": [], "timeline": [],
    })
}

fn motions(all: Value) -> Value {
    let (count, rules) = (all.as_array().unwrap().len(), vectors()["genesis"]["rules"].take());
    json!({
        "height": 1, "time_us": 1, "motions": all, "coming_rules": rules, "next": count, "total": count
    })
}

/// `script` gets a path and how often that was asked before. Returns the option that names the node.
fn node(script: impl Fn(&str, u64) -> Option<Answer> + Send + 'static) -> String {
    node_by_target(move |target, times| script(path_of(target), times))
}

/// Without its query, unless that asks for the current state.
fn path_of(target: &str) -> &str {
    target.split_once('?').filter(|_| !is_current(target)).map_or(target, |it| it.0)
}

/// Its `script` gets the whole query too.
fn node_by_target(script: impl Fn(&str, u64) -> Option<Answer> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let option = format!("--node {}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let (mut asked, mut unanswered) = (BTreeMap::<String, u64>::new(), Vec::new());
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let lines = stream.by_ref().lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let Some(target) = head.first().and_then(|it| it.split(' ').nth(1)) else { continue };
            let path = path_of(target);
            let length =
                head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            _ = stream.read_exact(&mut vec![0; length.unwrap_or(0)]);
            let times = asked.entry(path.into()).or_default();
            let (status, body) = script(target, *times).unwrap_or_else(|| usual(path));
            *times += 1;
            if status == LOST {
                unanswered.push(stream);
                continue;
            }
            _ = write!(stream.get_mut(), "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}");
        }
    });
    option
}

/// It answers as usual, and cannot make sure that this is the network's state.
fn cut_off(path: &str, _: u64) -> Option<Answer> {
    is_current(path).then(|| refusal(503, "catching-up"))
}

fn first_handover(changes: Vec<Change>) -> Handover {
    handover(0, changes)
}

fn handover(era: u64, changes: Vec<Change>) -> Handover {
    handover_in(&serde_json::from_value(vectors()["network"].take()).unwrap(), era, changes)
}

fn handover_in(network: &Digest, era: u64, changes: Vec<Change>) -> Handover {
    let (stakes, state, view) = (Digest::default(), Digest::default(), era * ERA_VIEWS + 64);
    let height = (era + 1) * 64;
    let end = Checkpoint { height, stakes, changes: Change::digest_of(&changes), state };
    let header = Header { height, view, snapshot: end.digest(), ..Header::default() };
    let vote = VoteKind::Finalize.message(header.version, network, view, 0, &header.digest());
    let votes = [0, 1, 2].map(|voter| (voter, Secret::test_validator(1, voter).vote(&vote)));
    let certificate = Certificate::aggregate(&votes).unwrap();
    Handover { header, view, parent_view: 0, certificate, stakes, state, changes }
}

fn folder() -> Folder {
    let folder = Folder::new();
    folder.write("genesis.json", vectors()["genesis"].to_string());
    for (name, secret) in [
        ("shard0.key", Secret::test_producer(1, 0)),
        // The vectors' second handover gives it shard 1.
        ("new.key", Secret::test_newcomer(1, 9)),
        ("v3.key", Secret::test_validator(1, 3)),
    ] {
        folder.write(name, json!({"version": 1, "secret": secret.seed()}).to_string());
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o600);
        std::fs::set_permissions(folder.path(name), private).unwrap();
    }
    folder
}

const SUBMIT: &str = "submit --slot 1 --units 5 --no-wait";

#[test]
fn submit_waits_out_a_rate_limit_on_its_first_request() {
    let node = node(|_, times| (times < 2).then(|| refusal(429, "rate-limited")));
    folder().says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "logged");
}

#[test]
fn submit_with_a_new_producers_key_outlasts_a_node_that_is_catching_up_or_behind() {
    for shard in ["", " --shard 1"] {
        let node = node(|path, times| {
            let handovers = vectors()["verdict_of_era_2"]["proof"]["handovers"].take();
            match (path, times) {
                ("/v1/handovers", 0 | 1) => Some(refusal(503, "catching-up")),
                ("/v1/handovers", 3..) => {
                    Some((200, json!({"handovers": handovers, "next": 2, "total": 2})))
                }
                _ => None,
            }
        });
        folder().says(
            &format!("{SUBMIT} --key new.key {node}{shard}"),
            0,
            "shard 1, slot 1: logged",
        );
    }
}

#[test]
fn submit_follows_a_key_to_the_shard_that_it_has_moved_to() {
    let moves = [(0, Secret::test_newcomer(1, 9)), (1, Secret::test_producer(1, 0))];
    let changes = moves.map(|(shard, it)| Change::Producer { shard, key: it.signing_key() });
    let handovers = [first_handover(changes.into())];
    for (shard, code, said) in
        [("", 0, "shard 1, slot 1: logged"), (" --shard 0", 2, "for shards [1]")]
    {
        let page = json!({"handovers": handovers, "next": 1, "total": 1});
        let node = node(move |path, times| match (path, times) {
            ("/v1/blocks", 0) => Some(refusal(403, "bad-signature")),
            ("/v1/handovers", 0) => Some((200, page.clone())),
            _ => None,
        });
        folder().says(&format!("{SUBMIT} --key shard0.key {node}{shard}"), code, said);
    }
}

/// The key is given shard 0, and then shard 1 in its place. The node has the block on shard 0.
#[test]
fn a_repeated_submit_finds_its_block_on_a_shard_that_the_key_has_left() {
    let (ours, other) = (Secret::test_newcomer(1, 9), Secret::test_newcomer(1, 8));
    let changes = [(0, &ours), (0, &other), (1, &ours)]
        .map(|(shard, it)| Change::Producer { shard, key: it.signing_key() });
    let page = json!({"handovers": [first_handover(changes.into())], "next": 1, "total": 1});
    for (is_logged, said) in [(true, "shard 0, slot 1: logged"), (false, "shard 1, slot 1: logged")]
    {
        let page = page.clone();
        let node = node(move |path, times| match (path, times) {
            ("/v1/blocks", 0) if !is_logged => Some(refusal(403, "bad-signature")),
            ("/v1/handovers", 0) => Some((200, page.clone())),
            _ => None,
        });
        folder().says(&format!("{SUBMIT} --key new.key {node}"), 0, said);
    }
}

/// The genesis file has the key on shard 0, where it is again after a time on shard 1.
#[test]
fn so_it_does_if_the_key_is_back_on_its_first_shard() {
    let (ours, other) = (Secret::test_producer(1, 0), Secret::test_newcomer(1, 8));
    let changes = [(1, &ours), (1, &other)]
        .map(|(shard, it)| Change::Producer { shard, key: it.signing_key() });
    let page = json!({"handovers": [first_handover(changes.into())], "next": 1, "total": 1});
    let node = node(move |path, times| {
        (path == "/v1/handovers" && times == 0).then(|| (200, page.clone()))
    });
    folder().says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "shard 1, slot 1: logged");
}

#[test]
fn so_it_does_if_it_names_the_shard_and_the_key_came_by_a_motion() {
    let (ours, other) = (Secret::test_newcomer(1, 9), Secret::test_newcomer(1, 8));
    let changes = [(0, &ours), (0, &other), (1, &ours)]
        .map(|(shard, it)| Change::Producer { shard, key: it.signing_key() });
    let page = json!({"handovers": [first_handover(changes.into())], "next": 1, "total": 1});
    for (is_logged, code, said) in [(true, 0, "shard 0, slot 1: logged"), (false, 2, "shards [1]")]
    {
        let page = page.clone();
        let node = node(move |path, times| match (path, times) {
            ("/v1/blocks", _) if !is_logged => Some(refusal(403, "bad-signature")),
            ("/v1/handovers", 0) => Some((200, page.clone())),
            _ => None,
        });
        folder().says(&format!("{SUBMIT} --key new.key --shard 0 {node}"), code, said);
    }
}

/// The genesis file's producer of shard 0 gets this shard, and loses the other.
fn move_to(shard: u16) -> Vec<Change> {
    let (ours, other) = (Secret::test_producer(1, 0), Secret::test_newcomer(1, 8));
    let give = |(shard, it): (u16, Secret)| Change::Producer { shard, key: it.signing_key() };
    [(shard, ours), (1 - shard, other)].map(give).into()
}

fn page_of(handovers: &[Handover]) -> Option<Answer> {
    Some((200, json!({"handovers": handovers, "next": handovers.len(), "total": handovers.len()})))
}

/// The node would count a block on either shard, as it does once the key is back on shard 0.
#[test]
fn submit_sends_nothing_to_a_free_slot_of_a_shard_that_the_key_has_left() {
    let node = node(|path, times| match (path, times) {
        ("/v1/handovers", 0) => page_of(&[first_handover(move_to(1))]),
        ("/v1/blocks/0/1?current=true", _) => Some(refusal(404, "not-found")),
        _ => None,
    });
    folder().says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "shard 1, slot 1: logged");
}

/// Shard 1 refuses the block, since the key has just gone back to shard 0.
#[test]
fn submit_follows_a_key_that_returns_to_its_shard_meanwhile() {
    let is_back = Cell::new(false);
    let node = node(move |path, times| match (path, times) {
        ("/v1/handovers", 0) => page_of(&[first_handover(move_to(1))]),
        ("/v1/handovers", _) if is_back.take() => page_of(&[handover(1, move_to(0))]),
        ("/v1/blocks", 0) => Some(refusal(403, "bad-signature")),
        ("/v1/blocks", 1) => {
            is_back.set(true);
            Some(refusal(403, "bad-signature"))
        }
        ("/v1/blocks/1/1?current=true", _) => Some(refusal(404, "not-found")),
        _ => None,
    });
    folder().says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "shard 0, slot 1: logged");
}

#[test]
fn submit_needs_a_shard_just_while_the_key_has_several() {
    let folder = folder();
    let give = |key: &Secret| vec![Change::Producer { shard: 1, key: key.signing_key() }];
    let gained = [first_handover(give(&Secret::test_producer(1, 0)))];
    let node_after =
        node(move |path, times| page_of(&gained).filter(|_| path == "/v1/handovers" && times == 0));
    folder.says(&format!("{SUBMIT} --key shard0.key {node_after}"), 2, "for shards [0, 1]");

    let mut genesis = vectors()["genesis"].take();
    genesis["producers"][1] = genesis["producers"][0].clone();
    folder.write("genesis.json", genesis.to_string());
    let network = *Committee::new(serde_json::from_value(genesis).unwrap()).unwrap().id();
    let lost = [handover_in(&network, 0, give(&Secret::test_newcomer(1, 8)))];
    let node = node(move |path, times| match (path, times) {
        ("/v1/status" | CURRENT, _) => Some((200, json!(Status { network, ..Status::default() }))),
        ("/v1/handovers", 0) => page_of(&lost),
        ("/v1/blocks/1/1?current=true", _) => Some(refusal(404, "not-found")),
        _ => None,
    });
    folder.says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "shard 0, slot 1: logged");
}

fn folder_of_one_shard() -> (Folder, Digest) {
    let (folder, mut genesis) = (folder(), vectors()["genesis"].take());
    genesis["producers"].as_array_mut().unwrap().truncate(1);
    genesis["rules"]["shards"] = 1.into();
    folder.write("genesis.json", genesis.to_string());
    let network = *Committee::new(serde_json::from_value(genesis).unwrap()).unwrap().id();
    (folder, network)
}

#[test]
fn submit_needs_a_shard_once_a_second_is_added_to_a_genesis_of_one() {
    for (producer, code, said) in [(0, 2, "for shards [0, 1]"), (1, 0, "shard 0, slot 1: logged")] {
        let (folder, network) = folder_of_one_shard();
        let key = Secret::test_producer(1, producer).signing_key();
        let added = [handover_in(&network, 0, vec![Change::AddShard { shard: 1, key }])];
        let node = node(move |path, times| match (path, times) {
            ("/v1/status" | CURRENT, _) => {
                Some((200, json!(Status { network, ..Status::default() })))
            }
            ("/v1/handovers", 0) => page_of(&added),
            _ => None,
        });
        folder.says(&format!("{SUBMIT} --key shard0.key {node}"), code, said);
    }
}

#[test]
fn submit_leaves_the_genesis_files_only_shard_once_that_is_retired() {
    let (folder, network) = folder_of_one_shard();
    let key = Secret::test_producer(1, 0).signing_key();
    let changes = vec![Change::AddShard { shard: 1, key }, Change::RetireShard { shard: 0 }];
    let moved = [handover_in(&network, 0, changes)];
    let is_known = Cell::new(false);
    let node = node(move |path, times| match (path, times) {
        ("/v1/status" | CURRENT, _) => Some((200, json!(Status { network, ..Status::default() }))),
        ("/v1/blocks", 0) => {
            is_known.set(true);
            Some(refusal(422, "refused"))
        }
        ("/v1/handovers", _) if is_known.get() => page_of(&moved),
        ("/v1/blocks/0/1?current=true", _) => Some(refusal(404, "not-found")),
        _ => None,
    });
    folder.says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "shard 1, slot 1: logged");
}

#[test]
fn a_verdict_is_called_missing_only_by_a_node_that_is_up_to_date() {
    let verdict = vectors()["verdict_of_era_2"].take();
    let block = format!("{}/{}", verdict["shard"], verdict["slot"]);
    for command in ["verify", "explain 0"] {
        for (current, code, said) in [
            ((200, account("final")), 0, "hard"),
            ((200, account("backing")), 3, "has no final verdict"),
            (refusal(404, "not-found"), 3, "has no final verdict"),
            (refusal(503, "catching-up"), 3, "may lag"),
        ] {
            let verdict = verdict.clone();
            let proxy = node(move |path, times| match path {
                "/v1/handovers" => old_state(path),
                _ if is_current(path) => Some(current.clone()),
                _ if times < 2 => Some(refusal(404, "not-final")),
                _ => Some((200, verdict.clone())),
            });
            folder().says(&format!("{command} {block} {proxy}"), code, said);
        }
    }
}

#[test]
fn a_node_that_lacks_a_proofs_handovers_is_no_bad_input() {
    let verdict = vectors()["verdict_of_era_2"].take();
    let verify = format!("verify {}/{}", verdict["shard"], verdict["slot"]);
    let node = node(move |path, _| (path != "/v1/handovers").then(|| (200, verdict.clone())));
    folder().says(&format!("{verify} {node}"), 3, "only 0 of 2 handovers");
}

fn stakes() -> Value {
    vectors()["stakes_of_era_2"].take()
}

fn open_motion() -> Value {
    let id = vectors()["approval"]["json"]["message"]["motion"].take();
    json!({
        "id": id, "motion": vectors()["motion"]["json"]["message"],
        "stage": "open", "approvals": [2], "expires_us": 9,
    })
}

/// What a node says of stakes, motions and an open block.
fn old_state(path: &str) -> Option<Answer> {
    let answer = match path {
        "/v1/stakes" => stakes(),
        "/v1/handovers" => {
            let handovers = stakes()["handovers"].as_array().cloned().unwrap_or_default();
            json!({"handovers": handovers, "next": handovers.len(), "total": handovers.len()})
        }
        "/v1/blocks/0/1" | "/v1/blocks/0/1?current=true" => account("backing"),
        _ => return None,
    };
    Some((200, answer))
}

#[test]
fn no_command_passes_off_a_lagging_nodes_state_as_the_networks() {
    let current = node(|path, _| old_state(path));
    let lagging = node(|path, times| cut_off(path, times).or_else(|| old_state(path)));
    for (command, code) in [
        ("verify --stakes", 0),
        ("explain 0/1", 0),
        ("explain 0/2", 2),
        ("pending --timeout 5s", 0),
    ] {
        folder().run(&format!("{command} {current}"), code);
        folder().run(&format!("{command} {lagging}"), 3);
    }
    // In a halt, operators need to see what a block waits for.
    folder().says(&format!("explain 0/1 {lagging}"), 3, "It waits.");
}

#[test]
fn nor_one_that_a_proxy_picks_after_a_node_that_is_up_to_date() {
    let proxy = node(|path, times| match (path, times) {
        (CURRENT, _) => {
            let mut status = usual(CURRENT).1;
            status["height"] = u64::MAX.into();
            Some((200, status))
        }
        ("/v1/motions", 3..) => {
            let mut page = motions(json!([open_motion()]));
            page["height"] = u64::MAX.into();
            Some((200, page))
        }
        _ => old_state(path),
    });
    folder().run(&format!("verify --stakes {proxy}"), 3);
    folder().says(&format!("pending {proxy}"), 0, open_motion()["id"].as_str().unwrap());
}

fn seat_3() -> Value {
    json!({
        "validator": 3, "stake": 1, "slashes": 0, "benched": false, "absent": false,
        "refused_ratio": false, "double_report": false, "suspected_co_scaler": false,
        "offences": [], "next_serial": 0,
    })
}

/// It confirms a petition at height 2, but its next list of motions is from height 1.
fn proxy_behind_its_receipt(before: Value, after: Value) -> String {
    node(move |path, times| {
        let mut answer = match path {
            CURRENT if times > 0 => usual(CURRENT).1,
            "/v1/motions" if times < 2 => return Some((200, motions(before.clone()))),
            "/v1/motions" => motions(after.clone()),
            "/v1/validators/3" => seat_3(),
            _ => return None,
        };
        answer["height"] = 2.into();
        Some((200, answer))
    })
}

#[test]
fn no_command_shows_a_motion_as_it_was_before_what_it_has_sent() {
    let (folder, mut approved) = (folder(), open_motion());
    approved["approvals"] = json!([2, 3]);
    let approve = format!("approve {} --key v3.key", approved["id"].as_str().unwrap());
    let proxy = || proxy_behind_its_receipt(json!([open_motion()]), json!([approved]));
    folder.says(&format!("{approve} --out approval.json {}", proxy()), 0, "1 of 3 approvals");
    for command in [&approve, "send approval.json"] {
        folder.says(&format!("{command} {}", proxy()), 0, "2 of 3 approvals");
    }

    let changes =
        vec![Change::Producer { shard: 0, key: Secret::test_newcomer(1, 8).signing_key() }];
    let motion = Motion { validator: 3, serial: 0, changes };
    (approved["id"], approved["motion"]) = (json!(motion.id()), json!(motion));
    let public = json!({"version": 1, "identity": Secret::test_newcomer(1, 8).identity()});
    folder.write("new.pub", public.to_string());
    let proxy = proxy_behind_its_receipt(json!([]), json!([approved]));
    folder.says(
        &format!("propose --producer 0=new.pub --key v3.key {proxy}"),
        0,
        "2 of 3 approvals",
    );
}

/// The move is in force by the time the node lists motions again.
#[test]
fn propose_renews_the_public_file_after_a_move_that_is_no_longer_listed() {
    let (folder, to) = (folder(), "127.0.0.1:9");
    let identity = Secret::test_validator(1, 3).identity();
    let public = json!({"version": 1, "identity": identity, "address": "127.0.0.1:8"});
    folder.write("v3.pub", public.to_string());
    let moved = [first_handover(vec![Change::Address { validator: 3, address: to.into() }])];
    let is_sent = Cell::new(false);
    let node = node(move |path, _| match path {
        "/v1/handovers" if is_sent.take() => page_of(&moved),
        "/v1/proposals" => {
            is_sent.set(true);
            None
        }
        "/v1/validators/3" => Some((200, seat_3())),
        _ => None,
    });
    folder.run(&format!("propose --address 3={to} --key v3.key {node}"), 0);
    let public = std::fs::read_to_string(folder.path("v3.pub")).unwrap();
    assert!(public.contains(to), "{public}");
}

#[test]
fn explain_believes_only_an_account_that_is_itself_up_to_date() {
    let proxy = node(|path, _| {
        let (_, mut account) = old_state("/v1/blocks/0/1")?;
        account["summary"] = "It has got on.".into();
        (path != CURRENT && is_current(path)).then_some((200, account)).or_else(|| old_state(path))
    });
    for block in ["0/1", "0/2"] {
        folder().says(&format!("explain {block} {proxy}"), 0, "It has got on.");
    }
}

/// It is in era 1, but its first `stale` pages of handovers come from a node that is not.
fn proxy_after(changes: Vec<Change>, stale: u64, refusals: u64) -> String {
    let page = json!({"handovers": [first_handover(changes)], "next": 1, "total": 1});
    node(move |path, times| match path {
        CURRENT => {
            let mut status = usual(CURRENT).1;
            status["era"] = 1.into();
            Some((200, status))
        }
        "/v1/handovers" if times == stale => Some((200, page.clone())),
        "/v1/blocks" if times < refusals => Some(refusal(403, "bad-signature")),
        _ => None,
    })
}

#[test]
fn submit_takes_no_lagging_nodes_word_for_its_keys_shard() {
    let (ours, other) = (Secret::test_producer(1, 0), Secret::test_newcomer(1, 8));
    let give = |(shard, it): (u16, &Secret)| Change::Producer { shard, key: it.signing_key() };
    let (moved, back) = ([(0, &other), (1, &ours)].map(give), [(1, &ours), (1, &other)].map(give));
    for (changes, refusals, shard, code, said) in [
        (&moved, 1, "", 0, "shard 1, slot 1: logged"),
        (&moved, 1, " --shard 0", 2, "for shards [1]"),
        // The block is on the shard that the key had meanwhile, and must not be made again.
        (&back, 0, "", 0, "shard 1, slot 1: logged"),
    ] {
        let proxy = proxy_after(changes.into(), 3, refusals);
        folder().says(&format!("{SUBMIT} --key shard0.key {proxy}{shard}"), code, said);
    }
}

#[test]
fn a_client_takes_no_serial_or_handovers_from_before_the_motions_that_it_has_read() {
    let vectors = vectors();
    let genesis = serde_json::from_value(vectors["genesis"].clone()).unwrap();
    let mut succession = Succession::new(Committee::new(genesis).unwrap().into());
    let proxy = node(|path, height| match path {
        "/v1/motions" => {
            let mut page = motions(json!([]));
            page["era"] = 1.into();
            Some((200, page))
        }
        "/v1/validators/0" => Some((
            200,
            json!({
                "validator": 0, "stake": 1, "slashes": 0, "benched": false, "absent": false,
                "refused_ratio": false, "double_report": false, "suspected_co_scaler": false,
                "offences": [], "next_serial": height, "height": height,
            }),
        )),
        _ => None,
    });
    let client = Client::new(&proxy.replace("--node ", "http://"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        client.motions().await.unwrap();
        let stale = client.validator(0).await.map(|it| it.next_serial);
        assert!(stale.as_ref().is_err_and(|it| it.is_transient()), "{stale:?}");
        assert_eq!(client.validator(0).await.unwrap().next_serial, 1);
        assert!(client.follow(&mut succession).await.is_err_and(|it| it.is_transient()));
    });
}

#[test]
fn status_shows_a_node_that_freezes_while_it_is_asked() {
    let node = node(|path, times| {
        let mut status = Status { ready: true, ..Status::default() };
        status.process.last_turn_ms = times * 60_000;
        status.warnings = status.diagnose();
        Some(if path == "/v1/status" { (200, json!(status)) } else { (504, Value::Null) })
    });
    folder().says(&format!("status {node}"), 1, "frozen");
}

#[test]
fn status_asks_a_frozen_node_for_nothing_that_is_on_its_disk() {
    let node = node(|path, _| {
        let mut status = Status { ready: true, warnings: vec!["hung".into()], ..Status::default() };
        status.process.last_turn_ms = 60_000;
        Some(if path == "/v1/status" { (200, json!(status)) } else { (LOST, Value::Null) })
    });
    folder().says(&format!("status {node}"), 1, "hung");
}

#[test]
fn a_key_is_called_no_producers_only_by_a_node_that_is_up_to_date() {
    let submit = format!("{SUBMIT} --key new.key");
    folder().says(&format!("{submit} {}", node(|_, _| None)), 2, "has not become one");
    let cut_off = node(cut_off);
    folder().says(&format!("{submit} {cut_off} --timeout 2s"), 3, "has not said whether");
}

#[test]
fn approve_waits_for_a_node_that_has_yet_to_see_the_motion() {
    let entry = open_motion();
    let approve = format!("approve {} --key v3.key", entry["id"].as_str().unwrap());
    let is_current = Cell::new(false);
    let behind = node(move |path, _| {
        is_current.set(is_current.get() || path == CURRENT);
        (path == "/v1/motions" && is_current.get()).then(|| (200, motions(json!([entry]))))
    });
    folder().run(&format!("{approve} {behind}"), 0);
    let cut_off = node(cut_off);
    folder().run(&format!("{approve} {cut_off} --timeout 2s"), 3);
    folder().says(&format!("{approve} {}", node(|_, _| None)), 1, "is not pending");
}

#[test]
fn approve_outlasts_a_request_that_is_lost() {
    let lossy =
        node(|path, times| (path == "/health" && times == 0).then_some((LOST, Value::Null)));
    folder().says(&format!("approve {} --key v3.key {lossy}", Digest::default()), 1, "not pending");
}

#[test]
fn a_node_that_has_failed_is_no_bad_input() {
    for (status, code) in [(500, "internal"), (503, "forked")] {
        let node = node(move |path, _| {
            path.starts_with("/v1/verdicts").then(|| refusal(status, code)).or_else(|| {
                ["/v1/blocks", "/v1/approvals"].contains(&path).then(|| refusal(status, code))
            })
        });
        let folder = folder();
        folder.write("approval.json", vectors()["approval"]["json"].to_string());
        for command in ["verify 0/1", &format!("{SUBMIT} --key shard0.key"), "send approval.json"] {
            folder.says(&format!("{command} {node}"), 3, code);
        }
    }
}

#[test]
fn a_nodes_text_cannot_drive_the_terminal() {
    const ESCAPES: &str = "a\u{1b}[2J\r\u{9b}b";
    let node = node(|path, _| match path {
        "/v1/status" => {
            Some((200, json!(Status { warnings: vec![ESCAPES.into()], ..Status::default() })))
        }
        _ => Some((404, json!({"code": "not-found", "error": ESCAPES}))),
    });
    for (command, code) in [("status", 1), ("explain 0/1", 2)] {
        folder().says(&format!("{command} {node}"), code, r"a\u{1b}[2J\r\u{9b}b");
    }
}
