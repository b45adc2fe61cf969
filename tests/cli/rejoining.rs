//! Nodes that come back with an old, copied or missing signing record.

use crate::{
    Folder,
    released::{start_nodes, unpack},
    restores::Homes,
    setup::network,
};
use lattice_node::Wait;
use lattice_ordering::SigningRecord;
use lattice_protocol::Committee;
use lattice_store::{SigningFile, SigningStore};
use std::{fs, sync::Arc, time::Duration};

/// Gives unpacked records and journals the times of files that a node has written where they lie.
pub fn as_if_never_copied(folder: &Folder) {
    // A copy is written about as soon as its files are born.
    let unpacking = folder.0.path().metadata().unwrap().created().unwrap().elapsed().unwrap();
    std::thread::sleep(Duration::from_secs(1) + 2 * unpacking);
    touch(folder, "-name '*.signed' -o -name journal-1");
}

fn touch(folder: &Folder, found_by: &str) {
    let script = format!("find . {found_by} | xargs touch");
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-ec", &script]).current_dir(&folder.0).status().unwrap().success());
}

#[tokio::test]
async fn backups_of_earlier_releases_wait_for_all_validators_and_their_originals_do_not() {
    for archive in ["0.1.0.tar.gz", "0.2.0-killed-early.tar.gz"] {
        let (restored, original) = (unpack(archive), unpack(archive));
        let mut nodes = start_nodes::<3>(&restored);
        as_if_never_copied(&original);
        let mut upgraded = start_nodes::<3>(&original);
        upgraded[0]
            .eventually(&original, async |api| api.status().await.ok()?.ready.then_some(()))
            .await;
        let wait = nodes[0].eventually(&restored, async |api| match api.status().await.ok()? {
            status if status.ready => Some(None),
            status => status.wait.filter(|it| matches!(it, Wait::Intact { .. })).map(Some),
        });
        assert_eq!(wait.await, Some(Wait::Intact { intact: 0, needed: 2, silent: 1 }), "{archive}");
    }
}

/// As `rsync -r --inplace` does, which leaves the empty `lock` alone.
#[tokio::test]
async fn a_backup_that_is_written_over_its_original_waits_too() {
    for archive in ["0.1.0.tar.gz", "0.2.0-killed-early.tar.gz"] {
        let folder = unpack(archive);
        as_if_never_copied(&folder);
        let files = crate::foreign_files::contents(&folder).into_iter();
        files.filter(|it| !it.1.is_empty()).for_each(|it| fs::write(it.0, it.1).unwrap());
        assert_three_wait_as_they_are(&folder).await;
    }
}

/// The first start ends on a port that is taken. Its write to the journal is then made by hand,
/// since no kill can be timed to follow it.
#[tokio::test]
async fn a_copy_stays_one_if_its_first_start_ends_just_after_it_rewrote_the_journal() {
    let folder = unpack("0.1.0.tar.gz");
    tokio::time::sleep(Duration::from_secs(1)).await;
    fail_to_start_three(&folder);
    assert_three_wait(&folder).await;
}

/// A backup may leave it out, and an operator may take it for stale.
#[tokio::test]
async fn so_does_a_copy_without_its_lock() {
    let folder = unpack("0.1.0.tar.gz");
    (0..3).for_each(|node| fs::remove_file(folder.path(&format!("data{node}/lock"))).unwrap());
    fail_to_start_three(&folder);
    assert_three_wait(&folder).await;
}

#[tokio::test]
async fn so_does_a_copy_beside_the_seal_of_a_lost_record() {
    let (folder, upgraded) = (unpack("0.1.0.tar.gz"), unpack("0.1.0.tar.gz"));
    let genesis = serde_json::from_str(&folder.read("genesis.json")).unwrap();
    let network = *Committee::new(genesis).unwrap().id();
    for validator in 0..3 {
        let name = format!("v{validator}.key.{}.signed", &network.to_string()[..8]);
        let file = Arc::new(SigningFile::open(upgraded.path(&name)).unwrap());
        SigningStore::open(file, &network, validator).unwrap().0.save(vec![1]).unwrap();
        let seal = format!("{name}.seal");
        fs::rename(upgraded.path(&seal), folder.path(&seal)).unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    fail_to_start_three(&folder);
    assert_three_wait(&folder).await;
}

#[tokio::test]
async fn an_original_stays_one_if_its_first_start_ends_just_after_it_opened_the_index() {
    for archive in ["0.1.0.tar.gz", "0.2.0-killed-early.tar.gz"] {
        let folder = unpack(archive);
        as_if_never_copied(&folder);
        fail_to_start_three(&folder);
        touch(&folder, "-name journal-1 -o -name index.redb");
        assert!(do_three_go_on(&folder).await, "{archive}");
    }
}

/// That start leaves the same times on a backup that was restored in place (`journal/restart-in-a-pause.md`).
#[tokio::test]
#[should_panic(expected = "the upgrade waits")]
async fn known_issue_an_original_that_its_release_restarted_in_a_pause_goes_on() {
    let folder = unpack("0.2.0-killed-early.tar.gz");
    as_if_never_copied(&folder);
    touch(&folder, "-name '*.signed' -o -name index.redb -o -name last-final");
    assert!(do_three_go_on(&folder).await, "the upgrade waits");
}

async fn do_three_go_on(folder: &Folder) -> bool {
    let mut nodes = start_nodes::<3>(folder);
    let doubts = |node| folder.read(&format!("log{node}")).contains("may be a copy");
    let outcome = nodes[0].eventually(folder, async |api| match (0..3).any(doubts) {
        true => Some(false),
        false => api.status().await.ok()?.ready.then_some(true),
    });
    outcome.await
}

/// Each has judged its files by then, and has not yet saved its record.
fn fail_to_start_three(folder: &Folder) {
    let taken = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for node in 0..3 {
        let files = format!("--key v{node}.key --data data{node}");
        folder.run(&format!("node {files} --listen {}", taken.local_addr().unwrap()), 3);
    }
}

#[tokio::test]
async fn a_lone_journal_that_is_written_back_is_no_original() {
    let folder = unpack("0.1.0.tar.gz");
    // As they were early on, long before the verdicts beside them were stored.
    for (journal, pages) in [("journal-0", 0), ("journal-1", 10)] {
        for node in 0..3 {
            let path = folder.path(&format!("data{node}/{journal}"));
            fs::write(&path, &fs::read(&path).unwrap()[..pages * 4096]).unwrap();
        }
    }
    assert_three_wait(&folder).await;
}

/// No time of a file shows this. The journal's certificates do, since they bear later votes.
#[tokio::test]
async fn a_lone_record_that_is_written_back_beside_its_journal_is_not_intact() {
    let folder = unpack("0.2.0-killed-early.tar.gz");
    let genesis = serde_json::from_str(&folder.read("genesis.json")).unwrap();
    let network = *Committee::new(genesis).unwrap().id();
    let early = postcard::to_stdvec(&SigningRecord { voted: 1, lock: None }).unwrap();
    for validator in 0..2 {
        let name = format!("v{validator}.key.{}.signed", &network.to_string()[..8]);
        let file = Arc::new(SigningFile::open(folder.path(&name)).unwrap());
        SigningStore::open(file, &network, validator).unwrap().0.save(early.clone()).unwrap();
    }
    assert_three_wait(&folder).await;
}

/// Though their files have the times of originals.
async fn assert_three_wait(folder: &Folder) {
    as_if_never_copied(folder);
    assert_three_wait_as_they_are(folder).await;
}

async fn assert_three_wait_as_they_are(folder: &Folder) {
    let mut nodes = start_nodes::<3>(folder);
    let wait = nodes[0].eventually(folder, async |api| match api.status().await.ok()? {
        status if status.ready => Some(None),
        status => status.wait.filter(|it| matches!(it, Wait::Intact { .. })).map(Some),
    });
    assert_eq!(wait.await, Some(Wait::Intact { intact: 0, needed: 2, silent: 1 }));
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
        for command in ["trust --accept-loss", "node --print-config"] {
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
    let trust = format!("trust {} --signing-record copy --accept-loss", homes.flags(0));
    homes.folder.says(&trust, 2, "copy is validator 1's");
    assert_eq!(fs::read(homes.folder.path("copy")).unwrap(), before);
}

#[tokio::test]
async fn a_new_network_waits_for_all_validators_or_its_operators_word() {
    let mut homes = Homes::new();
    (0..3).for_each(|node| homes.start(node));
    homes.await_wait(0, 1).await;
    [1, 2].into_iter().for_each(|node| homes.trust(node));
    homes.decide(1).await;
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
