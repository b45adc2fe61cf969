//! `keygen`, `genesis`, and what `node` and `submit` check before they open a socket.

use crate::{Folder, vectors, windows_forms};
use serde_json::json;
use std::{fs, os::unix::fs::PermissionsExt};

const GENESIS: &str =
    "genesis --name test --validators v0.pub v1.pub v2.pub v3.pub --producers p.pub";
const PINNED: &str = "--reference-probe-ns 600000";
const CHECK: &str = "node --key v0.key --print-config";

fn keys() -> Folder {
    let folder = Folder::new();
    for index in 0..4 {
        folder.run(&format!("keygen v{index} --address 127.0.0.1:760{index}"), 0);
    }
    folder.run("keygen p", 0);
    folder
}

pub fn network() -> Folder {
    let folder = keys();
    folder.run(&format!("{GENESIS} {PINNED}"), 0);
    folder
}

#[test]
fn a_secret_is_private_and_never_replaced_or_shown() {
    let folder = network();
    let (mode, file) =
        (fs::metadata(folder.path("v0.key")).unwrap().permissions().mode(), folder.read("v0.key"));
    let secret = file.split('"').find(|part| part.len() == 64).unwrap();
    assert_eq!(mode & 0o777, 0o600);
    folder.says("keygen v0", 2, "exists already");
    assert_eq!(folder.read("v0.key"), file);
    assert!(!folder.read("v0.pub").contains(secret));

    folder.write("v0.key", format!("\"{secret}\""));
    let error = folder.run(CHECK, 2);
    assert!(error.contains("not a secret key file") && !error.contains(secret), "{error}");
}

#[test]
fn a_keygen_that_was_interrupted_can_be_repeated() {
    let folder = keys();
    let files = ["v0.key", "v0.pub"].map(|name| folder.read(name));
    fs::remove_file(folder.path("v0.pub")).unwrap();
    folder.says("keygen v0 --address 127.0.0.1:7600", 0, "Kept v0.key");
    assert_eq!(["v0.key", "v0.pub"].map(|name| folder.read(name)), files);
}

#[test]
fn an_address_needs_a_host_and_a_port() {
    let folder = Folder::new();
    for address in ["192.0.2.1", "192.0.2.1:0", ":7600", "http://a.example:7600", "::1:7600"] {
        folder.says(&format!("keygen k --address {address}"), 2, "is not an address like");
    }
    folder.says("keygen k --address 0.0.0.0:7600", 2, "that is for `node --listen`");
    folder.run("keygen k --address [::1]:7600", 0);
}

#[test]
fn no_command_takes_an_address_that_can_never_work() {
    let folder = keys();
    let long = format!("{}example:7600", "long.".repeat(60));
    for (address, reason) in [
        ("127.000.000.010:7600", "may be taken for 127.0.0.8"),
        ("192.0.2:7600", "may be taken for 192.0.0.2"),
        ("127.0.0.10\u{200b}:7600", "\\u{200b}"),
        ("b\u{fc}cher.example:7600", "may be taken for xn--bcher-kva.example"),
        ("0.0.0.0:7600", "that is for `node --listen`"),
        ("224.0.0.1:7600", "a group's"),
        ("255.255.255.255:7600", "a group's"),
        ("[::ffff:192.0.2.1]:7600", "write it as 192.0.2.1"),
        ("[fe80::1]:7600", "link-local"),
        ("a..example:7600", "is not an address like"),
        ("a,b.example:7600", "is not an address like"),
        ("127.0.0.1:07600", "is not an address like"),
        (&long, "is not an address like"),
    ] {
        folder.edit_json("v3.pub", |file| file["address"] = address.into());
        folder.says(&format!("{GENESIS} {PINNED}"), 2, "v3.pub: ");
        for command in [
            format!("{GENESIS} {PINNED}"),
            format!("keygen k --address {address}"),
            format!("move {address} --key v0.key"),
            format!("propose --key v0.key --address 1={address}"),
            "propose --key v0.key --seat 3=v3.pub".into(),
        ] {
            folder.says(&command, 2, reason);
        }
    }
    for (name, host) in ["Alice.Example.", "node_1", "[2001:DB8:0::1]"].iter().enumerate() {
        folder.run(&format!("keygen {name} --address {host}:7600"), 0);
    }
}

#[test]
fn files_saved_on_windows_give_the_same_network() {
    let folder = keys();
    let (public, rules) = (folder.read("v1.pub"), "slash_factor = 2.5\ndepth = \"3s\"\n");
    folder.write("rules.toml", rules);
    let clean = folder.json(&format!("{GENESIS} {PINNED} --rules rules.toml"), 0);
    assert_eq!(clean["rules"]["depth_us"], 3_000_000);
    let (genesis, secret) = (folder.read("genesis.json"), folder.read("v0.key"));
    for form in 0..2 {
        folder.write("v1.pub", &windows_forms(&public)[form]);
        folder.write("rules.toml", &windows_forms(rules)[form]);
        let built =
            folder.json(&format!("{GENESIS} {PINNED} --rules rules.toml --out {form}.json"), 0);
        assert_eq!(built["network"], clean["network"]);
        folder.write("genesis.json", &windows_forms(&genesis)[form]);
        folder.write("v0.key", &windows_forms(&secret)[form]);
        folder.run(CHECK, 0);
    }
}

#[test]
fn genesis_names_what_is_wrong_with_its_input() {
    let folder = keys();
    folder.says(&GENESIS.replace(" v3.pub", ""), 2, "from 4 to 2000 (validators is 3)");
    folder.says(&GENESIS.replace("v3.pub", "v0.pub"), 2, "same address");
    folder.says(&GENESIS.replace("v3.pub", "p.pub"), 2, "p.pub has no address");
    folder.says(&GENESIS.replace("v3.pub", "v3.key"), 2, "v3.key is not a public key file");
    folder.run("keygen six --address [::1]:7603", 0);
    folder.says(&GENESIS.replace("v3.pub", "six.pub"), 2, "v2.pub and six.pub mix IPv4 and IPv6");
    folder.write("rules.toml", "\ndeep = \"3s\"");
    folder.says(&format!("{GENESIS} --rules rules.toml"), 2, "line 2");
    folder.edit_json("v2.pub", |file| file["identity"]["link_key"] = "11".repeat(32).into());
    folder.says(GENESIS, 2, "proof of possession in v2.pub");
    assert!(!folder.path("genesis.json").exists());
}

#[test]
fn a_node_refuses_keys_that_others_could_have() {
    let folder = network();
    let set_mode =
        |mode| fs::set_permissions(folder.path("v0.key"), PermissionsExt::from_mode(mode));
    set_mode(0o640).unwrap();
    folder.says(CHECK, 2, "chmod 600 v0.key");
    set_mode(0o600).unwrap();
    folder.says(&CHECK.replace("v0", "p"), 2, "not the key of any validator");

    folder.write("test.json", vectors()["genesis"].to_string());
    folder.says(&format!("{CHECK} --genesis test.json"), 2, "test network's genesis");
    folder.edit_json("v0.key", |file| file["secret"] = vectors()["validator_0_secret"].take());
    folder.says(CHECK, 2, "test network's key");
}

#[test]
fn a_node_checks_every_proof_of_possession() {
    let folder = network();
    folder.edit_json("genesis.json", |genesis| {
        let borrowed = genesis["validators"][2]["identity"]["possession"].clone();
        genesis["validators"][3]["identity"]["possession"] = borrowed;
    });
    folder.says(CHECK, 2, "possession of validator 3");
}

#[test]
fn a_producers_key_for_which_anyone_can_sign_is_refused() {
    let folder = network();
    for key in ["00".repeat(32), format!("01{}", "00".repeat(31)), "ff".repeat(32)] {
        folder.edit_json("genesis.json", |genesis| genesis["producers"][0] = key.into());
        folder.says(CHECK, 2, "the key of shard 0 is not a valid public key");
    }
}

#[test]
fn a_node_leaves_loopback_only_when_told() {
    let folder = network();
    folder.says(CHECK, 0, "api = \"127.0.0.1:7700\"");
    folder.says(CHECK, 0, "listen = \"127.0.0.1:7600\"");
    folder.edit_json("genesis.json", |all| all["validators"][0]["address"] = json!("192.0.2.1:76"));
    folder.says(CHECK, 2, "--listen 0.0.0.0:76");
    folder.says(&format!("{CHECK} --listen 0.0.0.0:76"), 0, "listen = \"0.0.0.0:76\"");
}

#[test]
fn a_config_file_gives_the_same_settings_and_yields_to_flags() {
    let folder = network();
    let printed = folder.run(&format!("{CHECK} --log-level debug"), 0);
    let from_file = "node --config etc/node.toml --print-config";
    fs::create_dir(folder.path("etc")).unwrap();
    for form in windows_forms(&printed) {
        folder.write("etc/node.toml", form);
        assert_eq!(folder.run(from_file, 0), printed);
    }
    folder.says(&format!("{from_file} --log-level warn"), 0, "log_level = \"warn\"");
    folder.write("etc/node.toml", "key = '../v0.key'\ngenesis = '../genesis.json'");
    folder.says(from_file, 0, "etc/data");
    folder.write("etc/node.toml", "key = '../v0.key'\nport = 7");
    folder.says(from_file, 2, "line 2");
    folder.says(from_file, 2, "unknown field `port`");
}

#[test]
fn only_a_producer_can_submit() {
    let folder = network();
    // Bound and not listening, so that it is asked in vain whether the key has become one.
    let absent = tokio::net::TcpSocket::new_v4().unwrap();
    absent.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let submit = format!("submit --key v0.key --slot 1 --node {}", absent.local_addr().unwrap());
    folder.says(&submit, 3, "not a producer's key");
    folder.says(&submit.replace("v0.key", "p.key --shard 1"), 3, "has no such shard");
}

#[test]
fn a_block_too_long_to_execute_is_refused_at_once() {
    let submit = format!("submit --key p.key --slot 1 --units {}", u64::MAX);
    network().says(&submit, 2, "would take over 1m 30s; give --result");
}

#[test]
fn a_genesis_made_in_a_simulations_folder_is_kept() {
    let (folder, sim) = (keys(), "sim --duration 1s --out .");
    folder.run(sim, 0);
    folder.run(GENESIS, 0);
    folder.says(sim, 2, "genesis.json that no run wrote");
    folder.run(CHECK, 0);
}

#[test]
fn a_genesis_always_pins_its_reference_and_can_be_made_again() {
    let folder = keys();
    folder.says(&format!("{GENESIS} --unpinned --out free.json"), 0, "a probe of");
    assert!(folder.read("free.json").contains("reference"));
    let probe_ns = &folder.json(&format!("{GENESIS} --out own.json"), 0)["reference_probe_ns"];
    folder.run(&format!("{GENESIS} --reference-probe-ns {probe_ns}"), 0);
    assert!(folder.read("genesis.json").contains(&format!("\"reference_probe_ns\": {probe_ns}")));
    assert_eq!(folder.read("genesis.json"), folder.read("own.json"));
    folder.run(CHECK, 0);
    folder.says(&format!("{GENESIS} --reference-probe-ns 600"), 2, "10000..=100000000");
}

#[test]
fn lanes_come_from_a_flag_or_the_file_and_a_silly_number_is_refused() {
    let folder = network();
    folder.says(CHECK, 0, "lanes = 1");
    folder.write("node.toml", "lanes = 4");
    folder.says(&format!("{CHECK} --config node.toml"), 0, "lanes = 4");
    folder.says(&format!("{CHECK} --config node.toml --lanes 2"), 0, "lanes = 2");
    for count in ["0", "65", "1000000", "-1", "many"] {
        folder.says(&format!("{CHECK} --lanes {count}"), 2, "1 to 64 lanes");
    }
    folder.write("node.toml", "lanes = 0");
    folder.says(&format!("{CHECK} --config node.toml"), 2, "1 to 64 lanes");
}
