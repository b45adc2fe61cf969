//! Nodes that come back with an old, copied or missing signing record.

use crate::{
    Folder,
    released::{start_nodes, trust_three, unpack},
    restores::Homes,
    setup::network,
};
use lattice_node::Wait;
use std::{fs, time::Duration};

const EARLY_RELEASES: [&str; 2] = ["0.1.0.tar.gz", "0.2.0-killed-early.tar.gz"];

/// Gives unpacked records and journals the times of files that a node has written where they lie.
fn as_if_never_copied(folder: &Folder) {
    // A copy is written about as soon as its files are born.
    let unpacking = folder.0.path().metadata().unwrap().created().unwrap().elapsed().unwrap();
    std::thread::sleep(Duration::from_secs(1) + 2 * unpacking);
    let script = "find . -name '*.signed' -o -name journal-1 | xargs touch";
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-ec", script]).current_dir(&folder.0).status().unwrap().success());
}

/// `None` if they go on.
async fn wait_of_three(folder: &Folder) -> Option<Wait> {
    let mut nodes = start_nodes::<3>(folder);
    let wait = nodes[0].eventually(folder, async |api| match api.status().await.ok()? {
        status if status.ready => Some(None),
        status => status.wait.filter(|it| matches!(it, Wait::Intact { .. })).map(Some),
    });
    wait.await
}

const NONE_IS_INTACT: Option<Wait> = Some(Wait::Intact { intact: 0, needed: 2, silent: 1 });

#[tokio::test]
async fn backups_of_the_first_two_releases_wait_for_all_validators_or_their_operators_word() {
    for archive in EARLY_RELEASES {
        let folder = unpack(archive);
        for _ in 0..2 {
            assert_eq!(wait_of_three(&folder).await, NONE_IS_INTACT, "{archive}");
        }
        trust_three(&folder);
        let mut nodes = start_nodes::<3>(&folder);
        nodes[0]
            .eventually(&folder, async |api| api.status().await.ok()?.ready.then_some(()))
            .await;
    }
}

/// As `rsync -rc --delete` leaves it after a first start that was killed in its sync of the journal:
/// with an original's times, and nothing that the start had added.
#[tokio::test]
async fn a_copy_stays_one_if_a_second_restore_leaves_it_the_times_of_an_original() {
    for archive in EARLY_RELEASES {
        let folder = unpack(archive);
        as_if_never_copied(&folder);
        assert_eq!(wait_of_three(&folder).await, NONE_IS_INTACT, "{archive}");
    }
}

/// These are the very files of the test above, so no design passes both (`journal/no-forensics.md`).
#[tokio::test]
#[should_panic(expected = "the upgrade waits")]
async fn known_issue_k63_an_original_of_the_second_release_goes_on_while_a_validator_is_down() {
    let folder = unpack("0.2.0-killed-early.tar.gz");
    as_if_never_copied(&folder);
    assert_eq!(wait_of_three(&folder).await, None, "the upgrade waits");
}

#[test]
fn a_file_that_is_no_signing_record_is_left_as_it_is() {
    let folder = network();
    fs::create_dir(folder.path("data")).unwrap();
    folder.write("notes", "n".repeat(1024));
    folder.write("plan.stamp", "Not the stamp of any record.");
    let contents = || ["v0.key", "notes", "plan.stamp"].map(|name| folder.read(name));
    let before = contents();
    for record in ["v0.key", "genesis.json", "notes", "plan", "data/handovers", "/dev/null"] {
        for command in ["trust", "node --print-config"] {
            let arguments = format!("{command} --key v0.key --signing-record {record}");
            folder.says(&arguments, 2, "takes the record's own name");
        }
    }
    assert_eq!(contents(), before);
}

#[tokio::test]
async fn trust_takes_no_other_validators_record() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("cp 1/*.signed copy");
    let before = fs::read(homes.folder.path("copy")).unwrap();
    let trust = format!("trust {} --signing-record copy", homes.flags(0));
    homes.folder.says(&trust, 2, "copy is validator 1's");
    assert_eq!(fs::read(homes.folder.path("copy")).unwrap(), before);
}

#[tokio::test]
async fn a_restore_in_place_shows_though_it_deletes_the_stamp() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for i in 0 1 2; do cp -a $i $i.old; rm $i.old/*.signed.*; done");
    (0..4).for_each(|node| homes.start(node));
    homes.decide(2).await;

    (0..4).for_each(|node| homes.kill(node));
    homes.shell("for i in 0 1 2; do rm $i/*.signed.*; cp -a $i.old/. $i; done");
    (0..4).for_each(|node| homes.start(node));
    homes.await_wait(0, 0).await;
    let log = homes.folder.read("log0");
    assert!(log.contains("the signing record is a copy"), "{log}");
}

#[test]
fn the_record_lies_beside_a_linked_key_and_not_its_link() {
    let folder = network();
    fs::create_dir(folder.path("deploy")).unwrap();
    std::os::unix::fs::symlink("../v0.key", folder.path("deploy/link.key")).unwrap();
    folder.says("node --key deploy/link.key --print-config", 0, "/v0.key.");
}

#[test]
fn a_record_from_before_there_was_a_link_is_not_taken_for_the_one_beside_it() {
    let folder = network();
    fs::create_dir(folder.path("deploy")).unwrap();
    std::os::unix::fs::symlink("../v0.key", folder.path("deploy/link.key")).unwrap();
    let print = "node --key deploy/link.key --print-config";
    let config = folder.run(print, 0);
    let (_, suffix) = config.split_once("/v0.key.").unwrap();
    let suffix = &suffix[.."01234567.signed".len()];
    for key in ["v0.key", "deploy/link.key"] {
        folder.write(&format!("{key}.{suffix}"), "");
    }
    folder.says(print, 0, &format!("link.key.{suffix}"));
    folder.write(&format!("v0.key.{suffix}.seal"), "");
    folder.says(print, 0, &format!("v0.key.{suffix}"));
}

#[test]
fn a_newcomer_whose_api_port_is_taken_does_not_wait_for_its_seat() {
    let (folder, taken) = (network(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    folder.run("keygen new --address 127.0.0.1:1", 0);
    let node = "node --key new.key --join --listen 127.0.0.1:0 --api";
    folder.says(&format!("{node} {}", taken.local_addr().unwrap()), 3, "cannot serve HTTP");
}

#[tokio::test]
async fn a_record_beside_a_link_moves_to_the_key_and_outlives_the_deploy() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    for deploy in [
        "mkdir vault$i; mv $i/v.key vault$i; ln -s ../vault$i/v.key $i",
        "rm -f $i/v.key*; ln -s ../vault$i/v.key $i",
    ] {
        (0..4).for_each(|node| homes.kill(node));
        homes.shell(&format!("for i in 0 1 2 3; do {deploy}; done"));
        (0..4).for_each(|node| homes.start(node));
        homes.serve(1).await;
    }
    homes.decide(2).await;
}

/// That release's held batches were notarized, and its journals list their votes.
#[tokio::test]
async fn a_network_that_the_fifth_release_left_in_a_hold_goes_on_with_the_held_verdict() {
    let folder = unpack("0.5.0-killed-in-a-hold.tar.gz");
    crate::released::trust_three(&folder);
    let served: serde_json::Value = serde_json::from_str(&folder.read("verdicts.jsonl")).unwrap();
    let mut nodes = start_nodes::<4>(&folder);
    for node in &mut nodes {
        let held = node.eventually(&folder, async |api| api.verdict(0, 2).await.ok()?).await;
        let first = node.eventually(&folder, async |api| api.verdict(0, 1).await.ok()?).await;
        assert_eq!(
            first.verdict,
            serde_json::from_value::<lattice_api::wire::ProvedVerdict>(served.clone())
                .unwrap()
                .verdict
        );
        assert_eq!((held.verdict.sequence, held.verdict.reason), (1, None));
    }
}
