//! `lattice node --previous`, and what a switch means to the release that it ends.

use crate::{LATTICE, restores::Homes};
use lattice_api::{
    client::ClientError,
    wire::{ErrorCode, HandoverPage, Health},
};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{Approval, Digest, Motion, Petition, Release, SNAPSHOT_HEIGHTS, Secret};
use std::{
    io::Write,
    net::{TcpStream, UdpSocket},
    process::{Child, Command, Stdio},
    time::Duration,
};
use tokio::time::sleep;

const SWITCHED: &str = "the network has switched to this release";
const FOLLOWER: usize = 9;

struct Follower(Child);

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Homes {
    fn follower_of(&self, node: usize) -> Follower {
        let (api, upstream) = (self.address(FOLLOWER), self.address(node));
        let arguments = format!("follow --data follower --api {api} --upstream {upstream}");
        let mut command = Command::new(LATTICE);
        command.args(arguments.split(' ')).current_dir(&self.folder.0).stderr(Stdio::null());
        Follower(command.spawn().unwrap())
    }

    async fn petition(
        &self,
        node: u16,
        sign: impl FnOnce(&Secret, &Digest) -> Petition,
    ) -> Result<(), ClientError> {
        let file: serde_json::Value =
            serde_json::from_str(&self.folder.read(&format!("{node}/v.key"))).unwrap();
        let secret = Secret::from_seed(file["secret"].as_str().unwrap().parse().unwrap());
        let api = self.client(0);
        api.petition(&sign(&secret, &api.status().await?.network)).await.map(drop)
    }

    async fn signal(&self, validator: u16, release: Release) -> Digest {
        let motion = Motion { validator, serial: 0, changes: vec![release.into()] };
        let id = motion.id();
        let sent =
            self.petition(validator, |key, network| Petition::Motion(key.sign(network, motion)));
        sent.await.map(|()| id).unwrap()
    }

    async fn approve(&self, validator: u16, motion: Digest) -> Result<(), ClientError> {
        let approval = Approval { validator, motion };
        self.petition(validator, |key, network| Petition::Approval(key.sign(network, approval)))
            .await
    }

    async fn agree_without_1(&self) {
        let motion = self.signal(0, THIS_RELEASE).await;
        for node in [2, 3] {
            self.signal(node, THIS_RELEASE).await;
        }
        for node in [2, 3] {
            self.approve(node, motion).await.unwrap();
        }
    }

    async fn await_next_era(&self) {
        for node in 0..4 {
            self.until(node, async |api| Some(api.status().await.ok()?.era == 1)).await;
        }
    }

    /// That release only leaves a file to show that it ran.
    fn start_with_previous(&mut self, node: usize) {
        self.shell(
            r"printf '#!/bin/sh -e\n[ $2 = --key ]\necho $PPID > parent\ntouch ran\nexec sleep 300\n' > previous; chmod +x previous",
        );
        self.start_on_earlier_files(node);
    }

    /// Without its mark, a folder looks as if an earlier release had made all of it.
    fn start_on_earlier_files(&mut self, node: usize) {
        self.shell(&format!("rm -f {node}/data/protocol-*"));
        self.start_with(node, &["--previous", "./previous"]);
    }

    /// Whether it runs the previous release, and not this one.
    async fn runs_previous(&self, node: usize) -> bool {
        let has_run = || self.folder.path("ran").exists();
        let log = || self.folder.read(&format!("log{node}"));
        self.until(node, async |_| {
            assert!(!log().contains("error: "), "{}", log());
            Some(has_run() || log().contains(SWITCHED))
        })
        .await;
        has_run()
    }
}

#[tokio::test]
async fn no_switch_passes_with_too_few_and_the_release_that_it_ends_says_so_at_once() {
    let (homes, next) = (Homes::started(), Release { protocol: 77, messages: 9 });
    homes.decide(1).await;
    let (motion, _) = (homes.signal(0, next).await, homes.signal(2, next).await);
    let status = format!("status --node {}", homes.address(0));
    homes.folder.says(&status, 0, "needs 3 validators, and 2 are ready: [0, 2]");
    let refusal = homes.approve(2, motion).await.unwrap_err().to_string();
    assert!(refusal.contains("only 2 validators are ready"), "{refusal}");

    homes.signal(3, next).await;
    for node in [2, 3] {
        homes.approve(node, motion).await.unwrap();
    }
    homes.await_next_era().await;
    let left = homes.client(1);
    assert!(matches!(left.health().await.unwrap(), Health::Outdated { protocol: 77, .. }));
    assert_eq!(left.verdict(0, 2).await.unwrap_err().code(), Some(ErrorCode::CatchingUp));
    assert!(left.verdict(0, 1).await.unwrap().is_some());

    // No next release takes over, so the switch lapses.
    homes.until(1, async |api| Some(api.status().await.ok()?.outdated.is_none())).await;
    homes.decide(2).await;
}

#[tokio::test]
async fn neither_a_lost_folder_nor_a_snapshot_brings_the_previous_release_back() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    homes.shell("cp -a 1 snapshot");
    homes.start(1);
    homes.agree_without_1().await;
    homes.await_next_era().await;
    let follower = homes.follower_of(1);
    homes.until(FOLLOWER, async |api| Some(api.status().await.ok()?.era == 1)).await;
    (0..4).for_each(|node| homes.kill(node));

    // Its record would tell of this release by itself.
    homes.shell("rm -r 2/data; truncate -s 0 2/*.signed");
    homes.start_with_previous(2);
    assert!(!homes.runs_previous(2).await, "the handovers beside the record did not count");
    homes.kill(2);

    homes.shell("rm -r 1; cp -a snapshot 1");
    homes.start_with_previous(1);
    assert!(!homes.runs_previous(1).await, "its follower was not heard");
    homes.kill(1);
    drop(follower);

    homes.shell("rm -r 1; mv snapshot 1");
    homes.start_with_previous(1);
    sleep(Duration::from_secs(12)).await;
    homes.start(3);
    assert!(!homes.runs_previous(1).await, "a witness that started late was not heard");
}

/// An upgrade by a restart of all leaves no switch, so only the record tells of it.
#[tokio::test]
async fn no_child_runs_on_a_record_that_this_release_has_used_with_a_lost_folder() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r 2/data");
    homes.start_with_previous(2);
    assert!(!homes.runs_previous(2).await);
}

#[tokio::test]
async fn a_proof_that_ends_the_wait_for_a_release_reaches_the_node() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    homes.agree_without_1().await;
    homes.until(0, async |api| Some(api.status().await.ok()?.era == 1)).await;
    let page: HandoverPage = homes.client(0).read("/v1/handovers").await.unwrap();
    let proof = serde_json::json!({"handovers": [page.handovers[0]]});
    (0..4).for_each(|node| homes.kill(node));

    homes.start_with_previous(1);
    homes.until(1, async |api| Some(api.status().await.is_ok())).await;
    let (mut stream, body) = (TcpStream::connect(homes.address(1)).unwrap(), proof.to_string());
    let head = "POST /v1/proofs HTTP/1.1\r\nconnection: close\r\ncontent-type: application/json";
    write!(stream, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    assert!(!homes.runs_previous(1).await);
    homes.until(1, async |_| Some(homes.folder.read("log1").contains("a new era has begun"))).await;
}

#[tokio::test]
async fn a_node_whose_child_shows_nothing_of_the_switch_learns_it_from_its_peers() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    homes.start_with_previous(1);
    assert!(homes.runs_previous(1).await);
    homes.agree_without_1().await;
    homes.await_next_era().await;
    homes.decide(2).await;
}

/// Two are no quorum, so nothing but the handover itself can move it.
#[tokio::test]
async fn so_it_does_from_one_peer_that_proves_it() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    homes.start_with_previous(1);
    assert!(homes.runs_previous(1).await);
    homes.shell("kill -STOP $(cat parent)");
    homes.agree_without_1().await;
    homes.until(0, async |api| Some(api.status().await.ok()?.era == 1)).await;
    (2..4).for_each(|node| homes.kill(node));
    assert!(!homes.folder.read("log1").contains(SWITCHED));
    homes.shell("kill -CONT $(cat parent)");
    homes.until(1, async |_| Some(homes.folder.read("log1").contains(SWITCHED))).await;
}

#[tokio::test]
async fn no_node_follows_a_switch_that_the_previous_release_has_long_outlived() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.agree_without_1().await;
    homes.await_next_era().await;
    let later = homes.client(1).status().await.unwrap().height + SNAPSHOT_HEIGHTS + 8;
    homes.until(1, async |api| Some(api.status().await.ok()?.height > later)).await;
    homes.kill(1);
    homes.start_with_previous(1);
    assert!(homes.runs_previous(1).await);
}

/// Peers that woke a moment later would find it lapsed, and stay with the previous release.
#[tokio::test]
async fn a_node_that_wakes_just_before_a_switch_lapses_lets_it_pass() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(1);
    let stand_in = format!(
        "#!/bin/sh -e\n[ $2 = --key ]\necho $PPID > parent\ntouch ran\nexec '{LATTICE}' \"$@\"\n"
    );
    homes.folder.write("stand-in", stand_in);
    homes.shell("install stand-in previous");
    homes.start_on_earlier_files(1);
    assert!(homes.runs_previous(1).await);
    homes.shell("kill -STOP $(cat parent)");
    homes.agree_without_1().await;
    homes.await_next_era().await;

    let page: HandoverPage = homes.client(0).read("/v1/handovers").await.unwrap();
    let reach = async |heights| {
        let height = page.handovers[0].header.height + heights;
        homes.until(1, async |api| Some(api.status().await.ok()?.height >= height)).await;
    };
    reach(SNAPSHOT_HEIGHTS - 12).await;
    homes.shell("kill -CONT $(cat parent)");
    reach(SNAPSHOT_HEIGHTS + 4).await;
    assert!(!homes.folder.read("log1").contains(SWITCHED));
}

#[tokio::test]
async fn a_prompt_restart_waits_for_the_child_of_the_node_that_was_killed() {
    let mut homes = Homes::new();
    let dying_child = UdpSocket::bind(homes.address(0)).unwrap();
    homes.start_with_previous(0);
    sleep(Duration::from_secs(3)).await;
    drop(dying_child);
    assert!(homes.runs_previous(0).await);
}

#[tokio::test]
async fn so_it_does_if_that_child_has_only_the_folder() {
    let mut homes = Homes::new();
    let previous = "case $2 in --help) echo --previous;; --key) flock -n 0/data/lock touch ran && exec sleep 300;; esac";
    homes.folder.write("script", format!("#!/bin/sh\n{previous}\n"));
    homes.shell("install script previous; mkdir 0/data");
    let dying_child = std::fs::File::create(homes.folder.path("0/data/lock")).unwrap();
    dying_child.lock().unwrap();
    homes.start_on_earlier_files(0);
    sleep(Duration::from_secs(3)).await;
    dying_child.unlock().unwrap();
    assert!(homes.runs_previous(0).await);
}

#[test]
fn a_previous_program_that_is_missing_or_of_this_release_is_refused_at_once() {
    let homes = Homes::new();
    for (program, cause) in [("./gone", "cannot run ./gone"), (LATTICE, "is of this release")] {
        homes.folder.says(&format!("node {} --previous {program}", homes.flags(0)), 2, cause);
    }
    assert!(!homes.folder.path("0/data").exists());
}

#[test]
fn the_previous_program_gets_all_settings_even_from_a_pipe() {
    let homes = Homes::new();
    let previous = r#"case "$*" in *--help) echo --roster;; node*) echo "$@" > given;; esac"#;
    homes.folder.write("script", format!("#!/bin/sh\n{previous}\n"));
    homes
        .folder
        .write("settings", "data = 'far'\nroster = 'elected'\nprevious = 'old'\nadopt = true");
    let node = format!("'{LATTICE}' node --key 0/v.key --api {} --config -", homes.address(0));
    homes.shell(&format!("install script old; cat settings | {node} 2> log || test $? = 3"));
    let given = homes.folder.read("given");
    assert!(given.contains("--data far") && given.contains("--roster elected"), "{given}");
    assert!(!given.contains("--adopt"), "it got a flag that it does not know");
}

#[test]
fn it_gets_the_genesis_without_the_moves_that_it_would_refuse() {
    let homes = Homes::new();
    let plain: serde_json::Value =
        serde_json::from_str(&homes.folder.read("genesis.json")).unwrap();
    let moved = serde_json::json!({"3": homes.address(5)});
    homes.folder.edit_json("genesis.json", |genesis| genesis["moved"] = moved);
    let previous = r#"case "$*" in *--help) echo --previous;; node*) cat $5 > given;; esac"#;
    homes.folder.write("script", format!("#!/bin/sh\n{previous}\n"));
    homes.shell("install script old");
    homes.folder.run(&format!("node {} --previous ./old", homes.flags(0)), 3);
    assert_eq!(serde_json::from_str(&homes.folder.read("given")).ok(), Some(plain));
}

#[test]
fn a_socket_that_is_not_there_yet_is_no_bad_input_but_a_piped_genesis_is() {
    let homes = Homes::new();
    let node = format!("node {} --previous /bin/true", homes.flags(0));
    homes.folder.says(&format!("{node} --listen 192.0.2.1:7600"), 3, "cannot listen on UDP");
    homes.folder.says(&format!("{node} --genesis -"), 2, "both programs read --genesis");
}

#[tokio::test]
async fn a_folder_that_a_later_release_has_used_is_refused_and_left_as_it_is() {
    let mut homes = Homes::new();
    homes.start(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    homes.kill(0);
    let Release { protocol, messages } = THIS_RELEASE;
    let [ours, next] =
        [messages, messages + 1].map(|it| format!("protocol-{protocol}-messages-{it}"));
    homes.shell(&format!("mv 0/data/{ours} 0/data/{next}; cp -a 0 before"));
    homes.folder.says(&format!("node {}", homes.flags(0)), 3, "a later release has used 0/data");
    homes.shell("diff -r 0 before");
}
