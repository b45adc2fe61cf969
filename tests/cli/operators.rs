//! Ways of running the operator's commands that must not take a node out of the quorum.

use crate::{LATTICE, launch::Running, restores::Homes, setup::network};
use std::{
    fs,
    os::unix::fs::{MetadataExt, chown},
    process::Command,
};

#[tokio::test]
async fn a_node_of_a_bare_quorum_can_move_as_soon_as_the_command_returns() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(3);
    let new = homes.address(10).to_string();
    homes.folder.run(&format!("move {new} --key 1/v.key --node {}", homes.address(1)), 0);
    assert_eq!(homes.client(1).status().await.unwrap().era, 1, "the move is not in force");
    homes.kill(1);
    homes.start_with(1, &["--listen", &new]);
    homes.decide(2).await;
}

#[test]
#[ignore = "needs root; .ci/checks/as-root runs it"]
fn as_root_init_and_reset_leave_their_files_to_the_node_s_user() {
    const SERVICE: u32 = 64123;
    let folder = network();
    for name in ["data", "sig"] {
        fs::create_dir(folder.path(name)).unwrap();
        chown(folder.path(name), Some(SERVICE), Some(SERVICE)).unwrap();
    }
    folder.write("sig/root's", "");
    for command in ["init", "reset --forget-history"] {
        folder.run(&format!("{command} --key v0.key --data data --signing-record sig/r.signed"), 0);
        let files =
            ["data", "sig"].into_iter().flat_map(|it| fs::read_dir(folder.path(it)).unwrap());
        let roots = files.flatten().filter(|it| it.metadata().unwrap().uid() != SERVICE);
        assert_eq!(Vec::from_iter(roots.map(|it| it.file_name())), ["root's"], "{command}");
    }
}

#[tokio::test]
async fn an_operator_who_returns_is_not_taken_for_the_leaver_whose_key_lies_beside_the_new_one() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.folder.run(&format!("rotate --key 3/v.key --node {}", homes.address(0)), 0);
    homes.kill(3);
    homes.shell("rm -r 3/data 3/*.signed* 3/v.key 3/v.pub");
    let (address, node) = (homes.address(3).to_string(), format!("--node {}", homes.address(0)));
    homes.folder.run(&format!("keygen 3/v --address {address}"), 0);
    homes.start_with(3, &["--join", "--listen", &address]);
    let log = || homes.folder.read("log3");
    homes
        .until(3, async |_| Some(log().contains("started") || log().contains("waiting for")))
        .await;
    assert!(log().contains("to give this key a seat"), "{}", log());
    let proposed = homes.folder.run(&format!("propose --seat 3=3/v.pub --key 0/v.key {node}"), 0);
    for key in [1, 2] {
        homes.folder.run(&format!("approve {} --key {key}/v.key {node}", &proposed[7..][..64]), 0);
    }
    homes.decide(2).await;
}

#[tokio::test]
async fn a_node_without_data_goes_back_to_the_key_whose_rotation_was_given_up() {
    let mut homes = Homes::started();
    let rotate = format!("rotate --key 3/v.key --node {}", homes.address(0));
    homes.decide(1).await;
    homes.folder.run(&rotate, 0);
    homes.decide(2).await;
    homes.shell("rm 3/v.key.retired-*");
    (0..4).for_each(|node| homes.kill(node));
    homes.folder.run("genesis --continue genesis.json --data 0/data --accept-loss --out next", 0);
    // What a later rotation would have left.
    homes.shell("mv 3/v.key 3/v.key.retired-0; rm 3/v.pub");
    homes.folder.run("keygen 3/v", 0);
    homes.shell("rm -r [123]/data ?/*.signed*; mv next genesis.json");
    (0..4).for_each(|node| homes.init(node));
    (0..2).for_each(|node| homes.start(node));
    homes.start_with(3, &["--join", "--listen", &homes.address(3).to_string()]);
    homes.decide(3).await;
}

#[tokio::test]
#[ignore = "needs root; .ci/checks/as-root runs it"]
async fn as_root_a_node_warns_when_the_volume_of_its_record_is_nearly_full() {
    let homes = Homes::new();
    let script = format!(
        "mkdir sig; mount -t tmpfs -o size=1m none sig; head -c 960000 /dev/zero > sig/filler
         exec {LATTICE} node {} --signing-record sig/r.signed 2> log0",
        homes.flags(0)
    );
    let mut command = Command::new("unshare");
    command.args(["-m", "sh", "-ec", &script]).current_dir(&homes.folder.0);
    let _node = Running::of(&mut command);
    homes.until(0, async |api| Some(api.status().await.ok()?.disk.is_some())).await;
    let warnings = homes.client(0).status().await.unwrap().warnings.concat();
    assert!(warnings.contains("nearly full") && warnings.contains("of 1.0 MB free"), "{warnings}");
}

#[tokio::test]
async fn a_founder_who_returns_waits_for_peers_however_long_they_are_silent() {
    let mut homes = Homes::new();
    homes.shell("mv 3/v.key 3/v.key.retired-0; rm 3/v.pub");
    homes.folder.run("keygen 3/v", 0);
    homes.start_with(3, &["--join", "--listen", &homes.address(3).to_string()]);
    for _ in 0..120 {
        let seat = homes.client(3).status().await.ok().map(|it| it.validator);
        assert_ne!(seat, Some(3), "it starts as the leaver");
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn a_leaver_keeps_its_own_port() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let (new, node) = (homes.address(4).to_string(), format!("--node {}", homes.address(0)));
    homes.folder.run(&format!("keygen erin --address {new}"), 0);
    let _erin =
        homes.start_other(4, &format!("node --key erin.key --join --listen {new} --api {new}"));
    let proposed = homes.folder.run(&format!("propose --seat 3=erin.pub --key 0/v.key {node}"), 0);
    for key in [1, 2] {
        homes.folder.run(&format!("approve {} --key {key}/v.key {node}", &proposed[7..][..64]), 0);
    }
    homes.until(3, async |api| Some(api.status().await.ok()?.era == 1)).await;
    homes.kill(3);
    let config = homes.folder.run(&format!("node --print-config {}", homes.flags(3)), 0);
    assert!(!config.contains(&new), "it takes its successor's address");
    assert!(config.contains(&format!("listen = \"{}\"", homes.address(3))), "{config}");
}
