//! Every way into a chain's code, against every way in which it can fail, on all of four real nodes.

use super::program;
use crate::{
    FIRST_START, Folder,
    launch::{Running, own_loopback},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::{
    fs::{CWD, Mode, mkfifoat},
    process::{Pid, Signal, kill_process},
};
use serde_json::Value;
use std::{
    env,
    fs::{self, File},
    io::Write,
    net::Ipv4Addr,
    panic::catch_unwind,
    process::{Command, Output},
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

const ON_A_BLOCK: [&str; 8] =
    ["begin", "load", "advance", "fuel", "state", "result", "drop", "prepare"];
const AT_A_START: [&str; 2] = ["constructor", "test_block"];
const FALLIBLE: [&str; 4] = ["begin", "load", "advance", "prepare"];
const WAYS: [&str; 8] =
    ["error", "slow-error", "panic", "other-threads-panic", "abort", "sleep", "spin", "memory"];
const MINUTE: Duration = Duration::from_secs(60);
/// The first bytes of salts, as `faulty_chain.rs` has them.
const CURSED: u8 = 0x55;
const GOOD: u8 = 0x66;

struct Network {
    folder: Folder,
    host: Ipv4Addr,
    nodes: Vec<Running>,
    /// A pipe keeps its bytes only while it is open.
    turns: Vec<File>,
    names_code: bool,
}

impl Drop for Network {
    fn drop(&mut self) {
        self.nodes.clear();
        if thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.folder.path("0/log")).unwrap_or_default());
        }
    }
}

impl Network {
    fn found(names_code: bool) -> Self {
        let host = own_loopback();
        let network =
            Self { folder: Folder::new(), host, nodes: Vec::new(), turns: Vec::new(), names_code };
        let must = |home: &str, words: &str| {
            let output = network.command(home, words).output().unwrap();
            assert!(output.status.success(), "{words}: {output:?}");
        };
        for node in 0..4 {
            fs::create_dir_all(network.folder.path(&format!("{node}/faults"))).unwrap();
            must(".", &format!("keygen {node}/v --address {host}:760{node}"));
        }
        ["keygen s0", "keygen s1"].into_iter().for_each(|words| must(".", words));
        must(
            ".",
            "genesis --name faults --validators 0/v.pub 1/v.pub 2/v.pub 3/v.pub --producers s0.pub s1.pub",
        );
        (0..4)
            .for_each(|node| must(&node.to_string(), "init --key v.key --genesis ../genesis.json"));
        network
    }

    fn command(&self, home: &str, words: &str) -> Command {
        let mut command = self.folder.command_of(program("faulty_chain"), words);
        command.current_dir(self.folder.path(home));
        command.envs(FIRST_START).env("UNEVEN_UNITS", "1");
        command
    }

    fn ask(&self, node: u32, words: &str) -> Output {
        self.command(".", &format!("{words} --node {}:770{node}", self.host)).output().unwrap()
    }

    fn start(&mut self, lanes: u32) {
        for node in 0..4 {
            let api = format!("{}:770{node}", self.host);
            let words =
                format!("node --key v.key --genesis ../genesis.json --api {api} --lanes {lanes}");
            let mut command = self.command(&node.to_string(), &words);
            self.nodes.push(self.folder.launch(&mut command, &format!("{node}/log")));
        }
        within_a_minute("the nodes serve", || {
            (0..4).all(|node| self.ask(node, "status").status.code() < Some(2))
        });
    }

    fn break_all(&mut self, method: &str, way: &str) {
        for node in 0..4 {
            let pipe = self.folder.path(&format!("{node}/faults/turns"));
            mkfifoat(CWD, &pipe, Mode::RUSR | Mode::WUSR).unwrap();
            let mut turns = File::options().read(true).write(true).open(pipe).unwrap();
            turns.write_all(&[0]).unwrap();
            self.turns.push(turns);
            self.folder.write("fault-to-be", format!("{method} {way}"));
            let [from, to] =
                ["fault-to-be", &format!("{node}/faults/fault")].map(|it| self.folder.path(it));
            fs::rename(from, to).unwrap();
        }
    }

    fn children(&self) -> Vec<i32> {
        let threads = |node: &Running| fs::read_dir(format!("/proc/{}/task", node.0.id())).unwrap();
        let lists = self.nodes.iter().flat_map(threads).flatten();
        let lists =
            lists.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
        String::from_iter(lists).split_whitespace().map(|id| id.parse().unwrap()).collect()
    }

    fn submit(&self, shard: u16, slot: u32, kind: u8, flags: &str) -> Output {
        // Shards that name new code in each block take turns, so each has one good code and one cursed.
        let [salt, code] = [slot, 99].map(|slot| salt(shard, slot, kind));
        self.folder.write(&salt, &salt);
        let code_file = format!("{salt}.code");
        self.folder.write(&code_file, &code);
        let code = if self.names_code { format!(" --code {code_file}") } else { String::new() };
        let block = format!("--slot {slot} --salt {salt} --data {salt}{code} --units 5000000");
        self.ask(slot % 4, &format!("submit --key s{shard}.key {block} {flags}"))
    }

    /// The block is seen to be stuck, and gets no verdict.
    fn assert_parks(&self, shard: u16, slot: u32, kind: u8) {
        let output = self.submit(shard, slot, kind, "--timeout 45s");
        assert_eq!(output.status.code(), Some(3), "{shard}/{slot}: {output:?}");
        let account = self.ask(slot % 4, &format!("explain {shard}/{slot}"));
        assert!(
            String::from_utf8_lossy(&account.stdout).contains("It cannot be run"),
            "{account:?}"
        );
    }

    /// Whether the block is accepted. It has its verdict within the minute, and that slashes no one.
    fn accepts(&self, shard: u16, slot: u32, kind: u8) -> bool {
        let began = Instant::now();
        let output = self.submit(shard, slot, kind, "--json");
        assert!(began.elapsed() < MINUTE, "{shard}/{slot} is late");
        let verdict: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert_eq!(verdict["slashed"], Value::Array(Vec::new()), "{shard}/{slot}: {output:?}");
        verdict["decision"] == "accept"
    }
}

fn salt(shard: u16, slot: u32, kind: u8) -> String {
    format!("{kind:02x}{shard:02}{slot:060}")
}

fn within_a_minute(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < MINUTE, "not so after a minute: {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

fn try_out(method: &str, way: &str, seed: u64) {
    let (mut rng, mut network) = (StdRng::seed_from_u64(seed), Network::found(method == "prepare"));
    // A worker has minutes to start, so only another lane can make up for one that hangs there.
    let hangs_a_start = AT_A_START.contains(&method) && ["sleep", "spin"].contains(&way);
    network.start(rng.random_range(1 + u32::from(hangs_a_start)..=2));
    assert!(network.accepts(0, 0, GOOD));
    network.break_all(method, way);
    if AT_A_START.contains(&method) {
        let children = network.children().into_iter().filter_map(Pid::from_raw);
        children.for_each(|child| _ = kill_process(child, Signal::KILL));
    }
    let is_deadly = ON_A_BLOCK.contains(&method) && way != "other-threads-panic";
    thread::scope(|scope| {
        let sound = (1..=5).map(|slot| (0, slot, GOOD));
        for (shard, slot, kind) in sound.chain([(1, 1, CURSED), (1, 2, CURSED), (1, 3, GOOD)]) {
            let after =
                Duration::from_millis(6000 * u64::from(slot - 1) + rng.random_range(0..2000));
            let network = &network;
            scope.spawn(move || {
                thread::sleep(after);
                let is_good = kind == GOOD || !is_deadly;
                if !is_good && (way == "sleep" || way.ends_with("error")) {
                    return network.assert_parks(shard, slot, kind);
                }
                assert_eq!(
                    network.accepts(shard, slot, kind),
                    is_good,
                    "{method} {way}: {shard}/{slot}"
                );
            });
        }
    });
    within_a_minute("the fault has struck", || {
        (0..4).any(|node| network.folder.read(&format!("{node}/log")).contains("the fault strikes"))
    });
    assert!(
        network.nodes.iter_mut().all(|node| node.0.try_wait().unwrap().is_none()),
        "a node exited"
    );
    let children = network.children();
    network.nodes.iter_mut().for_each(|node| node.0.kill().unwrap());
    within_a_minute("the children have ended", || {
        children.iter().all(|child| fs::read_link(format!("/proc/{child}/exe")).is_err())
    });
}

/// `SEED` draws other numbers of lanes and times of blocks, and `CASES` picks those that contain it.
#[test]
#[ignore = "takes minutes, and needs the examples built, as .ci/checks/chain-faults has them"]
fn no_fault_of_a_chains_code_ends_a_node_or_gives_a_wrong_or_late_verdict() {
    let seed: u64 = env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let methods = ON_A_BLOCK.into_iter().chain(AT_A_START).chain(["probe"]);
    let cases = methods.flat_map(|method| WAYS.map(|way| (method, way)));
    let cases = cases.filter(|(method, way)| FALLIBLE.contains(method) || !way.ends_with("error"));
    let picked = env::var("CASES").unwrap_or_default();
    let is_picked = |&((method, way), _): &_| format!("{method} {way}").contains(&picked);
    let (cases, failed) =
        (Mutex::new(cases.zip(1000 * seed..).filter(is_picked)), Mutex::new(Vec::new()));
    let next = || cases.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().div_ceil(2) {
            scope.spawn(|| {
                while let Some(((method, way), seed)) = next() {
                    if catch_unwind(|| try_out(method, way, seed)).is_err() {
                        failed.lock().unwrap().push((method, way));
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [], "seed {seed}");
}
