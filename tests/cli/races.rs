//! Commands on real nodes, while something else is logged just before the motion that they send.

use crate::{
    Folder,
    released::{Node, secret, start_nodes, trust_three, unpack},
};
use lattice_protocol::{Committee, Secret, Succession};
use serde_json::{Value, json};
use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{
        Arc, Barrier,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

struct Network {
    nodes: [Node; 4],
    folder: Folder,
}

/// How a request begins, and how many such go before it.
type Request = (&'static str, usize);

const PETITION: Request = ("POST", 0);

/// Holds one request up until someone else comes to its barrier.
struct Relay {
    node: String,
    held: Request,
    seen: AtomicUsize,
    barrier: Barrier,
}

impl Relay {
    fn serve(&self, mut client: TcpStream) -> io::Result<()> {
        let mut node = TcpStream::connect(&self.node)?;
        let (mut answers, mut to_client) = (node.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut answers, &mut to_client));
        let (mut request, (start, nth)) = (vec![0; 1 << 16], self.held);
        while let len @ 1.. = client.read(&mut request)? {
            if request.starts_with(start.as_bytes()) && self.seen.fetch_add(1, SeqCst) == nth {
                self.barrier.wait();
            }
            node.write_all(&request[..len])?;
        }
        Ok(())
    }
}

impl Network {
    async fn start() -> Self {
        Self::start_in(unpack("0.1.0.tar.gz")).await
    }

    async fn with_old_motions() -> Self {
        let folder = unpack("0.5.0-with-old-motions.tar.gz");
        trust_three(&folder);
        Self::start_in(folder).await
    }

    async fn start_in(folder: Folder) -> Self {
        let mut nodes = start_nodes(&folder);
        nodes[0].eventually(&folder, async |api| api.validators().await.ok()).await;
        Self { nodes, folder }
    }

    fn run(&self, command: &str, code: i32) -> String {
        self.folder.run(&format!("{command} --node {}", self.nodes[0].client.url()), code)
    }

    /// Returns the id of validator 0's motion, which then lacks only validator 2's approval.
    fn nearly_pass(&self, changes: &str) -> String {
        let shown = self.run(&format!("propose --key v0.key {changes} --json"), 0);
        let id = serde_json::from_str::<Value>(&shown).unwrap()["id"].as_str().unwrap().to_owned();
        self.run(&format!("approve {id} --key v1.key"), 0);
        id
    }

    fn enact(&self, changes: &str) -> String {
        let id = self.nearly_pass(changes);
        self.run(&format!("approve {id} --key v2.key"), 0);
        self.run("pending --wait", 0);
        id
    }

    /// Runs `rival` while one of the command's requests is under way.
    fn race_at(&self, held: Request, command: &str, code: i32, rival: impl FnOnce()) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let command = format!("{command} --node {}", listener.local_addr().unwrap());
        let node = self.nodes[0].client.url().trim_start_matches("http://").to_owned();
        let relay = Arc::new(Relay { node, held, seen: 0.into(), barrier: Barrier::new(2) });
        let clients = std::iter::repeat(relay.clone());
        thread::spawn(move || {
            for (client, relay) in listener.incoming().flatten().zip(clients) {
                thread::spawn(move || relay.serve(client));
            }
        });
        thread::scope(|scope| {
            let running = scope.spawn(|| self.folder.run(&command, code));
            while relay.seen.load(SeqCst) <= held.1 {
                assert!(!running.is_finished(), "`{command}` sent no such request");
                thread::sleep(Duration::from_millis(10));
            }
            rival();
            relay.barrier.wait();
            running.join().unwrap()
        })
    }

    fn race(&self, command: &str, code: i32, rival: &str) -> String {
        self.race_at(PETITION, command, code, || _ = self.run(rival, 0))
    }
}

#[tokio::test]
async fn a_motion_that_passes_first_is_not_called_withdrawn_or_replaced() {
    let network = Network::start().await;
    for (port, wish) in [(1, "--withdraw"), (2, "--replace --rule floor=60ms")] {
        let id = network.nearly_pass(&format!("--address 3=127.0.0.1:{port}"));
        let (command, rival) =
            (format!("propose --key v0.key {wish}"), format!("approve {id} --key v2.key"));
        let printed = network.race(&command, 1, &rival);
        assert!(printed.contains("too late") && printed.contains(&id), "{printed}");
    }
    assert!(!network.run("pending", 0).contains("floor"));
}

#[tokio::test]
async fn rules_that_pass_first_are_kept_by_a_motion_that_was_under_way() {
    let network = Network::start().await;
    let id = network.nearly_pass("--rule high_penalty_percent=37");
    let rival = format!("approve {id} --key v2.key");
    let printed = network.race("propose --key v3.key --rule floor=60ms", 0, &rival);
    assert!(printed.contains("high_penalty_percent=37"), "{printed}");
    assert!(
        printed.contains("change   floor goes from") && printed.contains(" to 60ms\n"),
        "{printed}"
    );
}

#[tokio::test]
async fn a_motion_that_is_dropped_before_its_command_has_ended_is_no_success() {
    let network = Network::start().await;
    let (withdraw, propose) =
        ("propose --key v0.key --withdraw", "propose --key v0.key --rule floor=60ms");
    let after_its_receipt = |command: &str| {
        network.race_at(("GET /v1/motions", 1), command, 1, || _ = network.run(withdraw, 0))
    };
    assert!(after_its_receipt(propose).contains("DROPPED"));
    let id = network.run(propose, 0)["motion ".len()..][..64].to_owned();
    assert!(after_its_receipt(&format!("approve {id} --key v1.key")).contains("DROPPED"));
}

#[tokio::test]
async fn a_move_and_a_rotation_both_happen_whichever_takes_the_serial() {
    let network = Network::start().await;
    network.race("rotate --key v1.key", 0, "move 127.0.0.1:11 --key v1.key");
    thread::scope(|scope| {
        network.race_at(PETITION, "move 127.0.0.1:12 --key v2.key", 0, || {
            scope.spawn(|| network.run("rotate --key v2.key", 0));
            while !network.run("pending", 0).contains("validator 2 gets the key") {}
        })
    });
    network.run("pending --wait", 0);
    let genesis = serde_json::from_str(&network.folder.read("genesis.json")).unwrap();
    let mut succession = Succession::new(Committee::new(genesis).unwrap().into());
    network.nodes[0].client.follow(&mut succession).await.unwrap();
    for seat in [1, 2] {
        let member = &succession.current().genesis().validators[usize::from(seat)];
        assert_eq!(member.identity, secret(&network.folder, seat).identity());
        assert_eq!(member.address, format!("127.0.0.1:1{seat}"));
    }
}

/// As a lying leader can, which sees the rotation first.
#[tokio::test]
async fn a_rotation_keeps_its_key_though_a_copy_of_it_is_logged_first() {
    let network = Network::start().await;
    let mut staged = String::new();
    network.race_at(PETITION, "rotate --key v0.key", 0, || {
        staged = network.folder.read("v0.key.next");
        let mut file: Value = serde_json::from_str(&staged).unwrap();
        let seen = Secret::from_seed(serde_json::from_value(file["secret"].take()).unwrap());
        network
            .folder
            .write("seen.pub", json!({"version": 1, "identity": seen.identity()}).to_string());
        network.run("propose --key v3.key --keys 2=seen.pub", 0);
    });
    assert_eq!(network.folder.read("v0.key"), staged);
    assert!(network.run("pending", 0).contains("Nothing is pending"));
}

/// The motion is approved, and its newcomer never comes.
#[tokio::test]
async fn a_wait_for_a_motion_that_is_dropped_is_no_success() {
    let network = Network::start().await;
    network.folder.run("keygen erin --address 127.0.0.1:4", 0);
    let id = network.nearly_pass("--seat 3=erin.pub");
    network.run(&format!("approve {id} --key v2.key"), 0);
    let withdraw = || _ = network.run("propose --key v0.key --withdraw", 0);
    let printed = network.race_at(("GET /v1/motions", 1), "pending --wait", 1, withdraw);
    assert!(printed.contains("DROPPED") && printed.contains(&id), "{printed}");
}

#[tokio::test]
async fn an_approval_whose_motion_ends_while_it_is_under_way_exits_by_that_end() {
    let network = Network::start().await;
    for (stake, is_offline) in [(1, false), (2, true)] {
        for code in [0, 1] {
            let id = network.nearly_pass(&format!("--stake {code}=+{stake}"));
            let mut command = format!("approve {id} --key v3.key");
            if is_offline {
                network.run(&format!("{command} --out {id}"), 0);
                command = format!("send {id}");
            }
            network.race_at(PETITION, &command, code, || {
                let pass = format!("approve {id} --key v2.key");
                network.run(if code == 0 { &pass } else { "propose --key v0.key --withdraw" }, 0);
                network.run("pending --wait", 0);
            });
        }
    }
}

#[tokio::test]
async fn a_change_that_was_made_and_undone_does_not_put_a_withdrawn_motion_in_force() {
    let network = Network::start().await;
    network.folder.run("keygen new", 0);
    let [made, _] = ["--retire-shard 0", "--add-shard 0=new.pub"].map(|it| network.enact(it));
    let withdrawn = network.nearly_pass("--retire-shard 0");
    network.run("propose --key v0.key --withdraw", 0);
    network.run(&format!("pending {withdrawn} --wait"), 1);
    network.run(&format!("pending {made} --wait"), 0);
}

#[tokio::test]
async fn nor_does_it_if_the_motion_is_older_than_the_record_of_those_that_passed() {
    let network = Network::with_old_motions().await;
    let withdrawn = network.folder.read("withdrawn.id");
    let printed = network.run(&format!("pending {} --wait", withdrawn.trim()), 1);
    assert!(printed.contains("its changes are not in force"), "{printed}");
}

#[tokio::test]
async fn two_identical_motions_are_told_apart_however_many_have_passed_since() {
    let network = Network::start().await;
    let withdrawn = network.nearly_pass("--stake 3=+500");
    network.run("propose --key v0.key --withdraw", 0);
    let made = network.enact("--stake 3=+500");
    // The ledger itself knows only which of a seat's motions were its last eight to pass.
    for amount in 1..=8 {
        let id = network.nearly_pass(&format!("--stake 3=-{amount}"));
        network.run(&format!("approve {id} --key v2.key"), 0);
    }
    network.run("pending --wait", 0);
    network.run(&format!("pending {withdrawn} --wait"), 1);
    network.run(&format!("pending {made} --wait"), 0);
}

/// Blocks may have moved the head since.
#[tokio::test]
async fn a_head_that_was_set_once_does_not_put_a_withdrawn_motion_in_force() {
    let (network, change) = (Network::start().await, format!("--head 0={}", "11".repeat(32)));
    let made = network.enact(&change);
    let withdrawn = network.nearly_pass(&change);
    network.run("propose --key v0.key --withdraw", 0);
    network.run(&format!("pending {withdrawn} --wait"), 1);
    network.run(&format!("pending {made} --wait"), 0);
}

/// A roster's motion has its payment among other changes too.
#[tokio::test]
async fn another_motion_stands_in_for_a_payment_only_if_it_is_the_same_as_a_whole() {
    let network = Network::start().await;
    for (amount, beside, code) in [(500, "", 0), (600, " --stake 2=+1", 1)] {
        let shown = network.run(&format!("propose --key v3.key --stake 1=+{amount} --json"), 0);
        let own = serde_json::from_str::<Value>(&shown).unwrap()["id"].take();
        let command = format!("pending {} --wait", own.as_str().unwrap());
        let rival = || _ = network.enact(&format!("--stake 1=+{amount}{beside}"));
        network.race_at(("GET /v1/motions", 1), &command, code, rival);
        network.run(&command, code);
    }
}

#[tokio::test]
async fn a_motion_that_was_outdated_before_its_shards_first_block_does_not_outlive_the_upgrade() {
    let network = Network::with_old_motions().await;
    let outdated = network.folder.read("outdated.id");
    network.run(&format!("approve {} --key v2.key", outdated.trim()), 1);
    network.run("pending --wait", 0);
    network.run("submit --key successor.key --slot 1 --units 9", 0);
}

#[tokio::test]
async fn a_change_that_is_in_force_is_not_proposed_again() {
    let network = Network::start().await;
    network.folder.run("keygen new", 0);
    network.enact("--producer 0=new.pub");
    let printed = network.run("propose --key v0.key --producer 0=new.pub", 0);
    assert!(printed.contains("passed already"), "{printed}");
}
