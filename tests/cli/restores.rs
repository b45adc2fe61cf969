//! Real nodes whose whole homes come back from backups: key, signing record and data.

use crate::{
    FIRST_START, Folder,
    launch::{Running, own_loopback},
};
use lattice_api::client::Client;
use lattice_node::Wait;
use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    process::Command,
    time::Duration,
};

/// Four nodes, each in a folder of its own, on a loopback address of the test's own.
pub struct Homes {
    /// First, so that they end before their folder goes.
    nodes: [Option<Running>; 4],
    pub folder: Folder,
    host: Ipv4Addr,
}

impl Homes {
    pub fn started() -> Self {
        let mut homes = Self::new();
        (0..4).for_each(|node| homes.init(node));
        (0..4).for_each(|node| homes.start(node));
        homes
    }

    pub fn new() -> Self {
        let host = own_loopback();
        let homes = Self { folder: Folder::new(), host, nodes: <_>::default() };
        for node in 0..4 {
            fs::create_dir(homes.folder.path(&node.to_string())).unwrap();
            homes.folder.run(&format!("keygen {node}/v --address {}", homes.address(node)), 0);
        }
        homes.folder.run("keygen p", 0);
        let validators = "--validators 0/v.pub 1/v.pub 2/v.pub 3/v.pub";
        homes.folder.run(&format!("genesis --name homes --producers p.pub {validators}"), 0);
        homes
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        (self.host, 7600 + node as u16).into()
    }

    pub fn flags(&self, node: usize) -> String {
        format!("--key {node}/v.key --data {node}/data --api {}", self.address(node))
    }

    pub fn init(&self, node: usize) {
        self.folder.run(&format!("init {}", self.flags(node)), 0);
    }

    pub fn start(&mut self, node: usize) {
        self.start_with(node, &[]);
    }

    pub fn start_with(&mut self, node: usize, more: &[&str]) {
        let mut command = self.folder.command(&format!("node {}", self.flags(node)));
        let command = command.args(more).envs(FIRST_START);
        self.nodes[node] = Some(self.folder.launch(command, &format!("log{node}")));
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    /// Starts a process that is none of the four, and waits for witnesses as a user's does.
    pub fn start_other(&self, number: usize, arguments: &str) -> Running {
        let mut command = self.folder.command(arguments);
        self.folder.launch(command.env_remove("LATTICE_FIRST_START"), &format!("log{number}"))
    }

    pub fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.folder.0).status();
        assert!(status.unwrap().success(), "{script}");
    }

    pub fn client(&self, node: usize) -> Client {
        Client::new(&format!("http://{}", self.address(node)))
    }

    /// The limit only keeps a failing test from hanging.
    pub async fn until(&self, node: usize, is_so: impl AsyncFn(&Client) -> Option<bool>) {
        for _ in 0..3000 {
            if is_so(&self.client(node)).await == Some(true) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("node {node} never got there:\n{}", self.folder.read(&format!("log{node}")));
    }

    /// Returns once every node that is up serves the verdict.
    pub async fn decide(&self, slot: u32) {
        self.until(0, async |api| Some(api.status().await.ok()?.ready)).await;
        let submit = format!("submit --key p.key --slot {slot} --units 9 --no-wait");
        self.folder.run(&format!("{submit} --node {}", self.address(0)), 0);
        self.serve(slot).await;
    }

    pub async fn serve(&self, slot: u32) {
        for node in (0..4).filter(|&node| self.nodes[node].is_some()) {
            self.until(node, async |api| Some(api.verdict(0, slot).await.ok()?.is_some())).await;
        }
    }

    /// Until then the node's journal still gives its verdicts. A leader puts that off for 32 heights.
    pub async fn await_pruning(&self, node: usize) {
        let pruned = self.client(node).status().await.unwrap().height.next_multiple_of(64) + 48;
        self.until(node, async |api| Some(api.status().await.ok()?.height >= pruned)).await;
    }

    pub fn trust(&mut self, node: usize) {
        self.kill(node);
        self.folder.says(&format!("trust {}", self.flags(node)), 0, "counts as intact");
        self.start(node);
    }

    pub async fn await_wait(&self, intact: u64, silent: u64) {
        let wait = Some(Wait::Intact { intact, needed: 2, silent });
        self.until(0, async |api| Some(api.status().await.ok()?.wait == wait)).await;
    }
}

#[tokio::test]
async fn a_restored_quorum_waits_for_the_node_that_remembers_and_goes_on_from_its_folder() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("tar -cf 0.tar 0; cp -a 1 1.old; cp -a 2 2.old");
    (0..3).for_each(|node| homes.start(node));
    homes.decide(2).await;

    (0..4).for_each(|node| homes.kill(node));
    homes.shell("rm -r 0; tar -xf 0.tar; cp -a 1.old/. 1; rm -r 2; mv 2.old 2");
    (0..3).for_each(|node| homes.start(node));
    homes.await_wait(0, 1).await;
    homes.folder.says(&format!("status --node {}", homes.address(0)), 1, "memory is intact");
    assert!(homes.client(0).verdict(0, 2).await.is_err(), "neither found nor denied");

    homes.start(3);
    homes.await_wait(0, 0).await;
    (0..4).for_each(|node| homes.kill(node));
    homes
        .folder
        .run("genesis --continue genesis.json --data 3/data --accept-loss --out next.json", 0);
    homes.shell("mv genesis.json first.json; mv next.json genesis.json");
    homes.folder.says(&format!("trust {}", homes.flags(0)), 2, "run `lattice init`");
    // One is started too early, and one never runs `init`.
    homes.start(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    homes.kill(0);
    [0, 1, 3].into_iter().for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    homes.serve(2).await;
    homes.decide(3).await;

    homes.kill(1);
    let (init, node) = (format!("init {}", homes.flags(1)), format!("node {}", homes.flags(1)));
    homes.folder.says(&init, 2, "its data folder holds heights");
    let with_old_file = format!("{node} --genesis first.json");
    homes.folder.says(&with_old_file, 3, "no part of this genesis file's history");
}

#[tokio::test]
async fn trust_refuses_a_record_that_is_known_to_lack_votes() {
    assert_that_trust_refuses(true, ["a later vote", "was lost", "or reset"]).await;
}

#[tokio::test]
async fn so_it_does_if_the_node_was_killed_at_its_first_answer() {
    assert_that_trust_refuses(false, ["a later vote", "cannot be trusted", "or reset"]).await;
}

async fn assert_that_trust_refuses(awaits_save: bool, reasons: [&str; 3]) {
    let mut homes = Homes::started();
    homes.decide(1).await;
    homes.kill(0);
    // The very same files come back, as with a disk's snapshot.
    homes.shell("mkdir old; cp -a 0/*.signed old; ln 0/*.signed.* old");
    homes.start(0);
    homes.kill(3);
    homes.decide(2).await;
    (0..3).for_each(|node| homes.kill(node));
    homes.shell("cp old/*.signed 0; ln -f old/*.signed.* 0; rm 1/*.signed*");
    homes.folder.says(&format!("trust {}", homes.flags(0)), 2, "a later vote");
    homes.folder.run(&format!("reset --forget-history {}", homes.flags(2)), 0);
    for node in 0..3 {
        let home = homes.folder.path(&node.to_string());
        let stamp = || {
            let mut files = std::fs::read_dir(&home).unwrap().flatten().map(|it| it.path());
            std::fs::read(files.find(|it| it.extension() == Some("stamp".as_ref()))?).ok()
        };
        let before = stamp();
        homes.start(node);
        homes.until(node, async |api| Some(api.status().await.is_ok())).await;
        // A node answers before it has saved its doubt. `reset` has saved node 2's.
        homes.until(node, async |_| Some(!awaits_save || node == 2 || stamp() != before)).await;
        homes.kill(node);
    }
    // A copy of such a record is no better.
    homes.shell("mv 0 moved; cp -a moved 0");
    for (node, reason) in reasons.into_iter().enumerate() {
        homes.folder.says(&format!("trust {}", homes.flags(node)), 2, reason);
    }
}

#[tokio::test]
async fn one_node_moves_by_itself_and_all_at_once_on_their_operators_word() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    let copy = |node: usize| format!("mv {node} old; cp -a old {node}; rm -r old");
    [2, 3].into_iter().for_each(|node| homes.kill(node));
    homes.shell(&copy(2));
    homes.start(2);
    homes.decide(2).await;

    (0..3).for_each(|node| homes.kill(node));
    (0..4).for_each(|node| homes.shell(&copy(node)));
    (0..4).for_each(|node| homes.start(node));
    homes.await_wait(0, 0).await;
    let trust = format!("trust {}", homes.flags(1));
    homes.folder.says(&trust, 2, "signing with this key");
    homes.kill(1);
    homes.folder.says(&format!("{trust} --accept-loss"), 2, "no longer accepts a loss");
    homes.folder.says(&trust, 0, "now counts as intact");
    homes.start(1);
    homes.await_wait(1, 0).await;
    homes.trust(2);
    homes.serve(2).await;
    homes.decide(3).await;
}

#[tokio::test]
async fn a_reset_begins_a_new_history_only_under_a_new_genesis() {
    let mut homes = Homes::started();
    homes.decide(1).await;
    (0..4).for_each(|node| homes.kill(node));
    for node in 0..4 {
        let reset = format!("reset {} --forget-history", homes.flags(node));
        homes.folder.says(&reset, 0, "a new genesis");
        homes.start(node);
    }
    homes.await_wait(0, 0).await;

    for node in 0..4 {
        homes.kill(node);
        homes.folder.run(&format!("reset {} --forget-history", homes.flags(node)), 0);
    }
    homes.folder.edit_json("genesis.json", |genesis| genesis["name"] = "afresh".into());
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start(node));
    homes.decide(1).await;
}
