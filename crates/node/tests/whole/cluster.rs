//! Nodes, usually four, with perfect links and lanes that lack all data, so the first four shards'
//! blocks are soon rejected. Any others stay open, and make the state large.

use crate::volume::Volume;
use lattice_execution::{Output, Worker};
use lattice_ledger::Ledger;
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_node::{FoundSeat, Handle, NodeError, Setup, Tap, begin_log};
use lattice_planner::Planner;
use lattice_protocol::{
    Block, Committee, Digest, Entry, Finding, Genesis, Handover, HexBytes, PassCause, Proof,
    Reading, Rules, Secret, ValidatorId, Verdict, era_of,
};
use lattice_store::{MemoryDisk, MemorySigningDisk, SigningDisk};
use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{sync::mpsc, task::JoinHandle};

type Packet = (Vec<u8>, SocketAddr);
type Wires = Arc<Mutex<HashMap<SocketAddr, mpsc::UnboundedSender<Packet>>>>;

/// Stands in for a look-up of the name.
fn resolved(address: &str) -> SocketAddr {
    (*Digest::of(&[address.as_bytes()]).0.first_chunk::<4>().unwrap(), 1).into()
}

struct Wired {
    own: SocketAddr,
    delay: Duration,
    wires: Wires,
    letters_to: Arc<Mutex<[usize; 4]>>,
    incoming: mpsc::UnboundedReceiver<Packet>,
    unread: Arc<Mutex<usize>>,
    /// With room for one seat that is added.
    addresses: Vec<String>,
    unreached: Vec<SocketAddr>,
}

pub fn first_address(seat: ValidatorId) -> String {
    format!("first:{}", seat + 1)
}

impl Socket for Wired {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.send_to(to, &self.addresses[usize::from(to)].clone(), datagrams);
    }

    fn set_address(&mut self, peer: ValidatorId, address: &str) {
        self.addresses[usize::from(peer)] = address.into();
    }

    fn send_to(&mut self, to: ValidatorId, address: &str, datagrams: &[u8]) {
        if let Some(letters) = self.letters_to.lock().unwrap().get_mut(usize::from(to)) {
            *letters += usize::from(datagrams[..2] == [0xff; 2]);
        }
        self.reply(resolved(address), datagrams);
    }

    fn reply(&mut self, to: SocketAddr, datagrams: &[u8]) {
        let wire = self.wires.lock().unwrap().get(&to).cloned();
        let Some(wire) = wire.filter(|_| !self.unreached.contains(&to)) else { return };
        let (datagrams, own, delay) = (datagrams.to_vec(), self.own, self.delay);
        let deliver =
            move || datagrams.chunks(DATAGRAM_BYTES).for_each(|it| _ = wire.send((it.into(), own)));
        if delay.is_zero() {
            return deliver();
        }
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            deliver();
        });
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        let (datagram, source) =
            ready!(self.incoming.poll_recv(context)).ok_or(io::ErrorKind::BrokenPipe)?;
        *self.unread.lock().unwrap() = self.incoming.len();
        deliver(&datagram, source);
        Poll::Ready(Ok(()))
    }
}

struct EmptyHanded(mpsc::Sender<Output>);

/// No lane vouches for a block that declares so many.
pub const UNRUN_UNITS: u64 = 404;

/// Finds every other block valid, and a little slower after each start.
struct Voucher(mpsc::Sender<Output>, u8);

impl Worker for Voucher {
    fn observe(&mut self, ledger: &Ledger, _: &Planner) {
        let time_us = 200_000 + u64::from(self.1);
        let reading =
            Reading { finding: Finding::Valid, time_us, ratio_ppm: 1_000_000, probe_ns: 1000 };
        for open in ledger.open_blocks().filter(|open| open.block.units != UNRUN_UNITS) {
            _ = self.0.try_send(Output::Reading(open.reference, reading));
        }
        answer_roll_call(&self.0, ledger);
    }
}

impl Worker for EmptyHanded {
    fn observe(&mut self, ledger: &Ledger, _: &Planner) {
        for open in ledger.open_blocks().filter(|open| open.block.shard < 4) {
            _ = self.0.try_send(Output::Pass(open.reference, PassCause::Unavailable));
        }
        answer_roll_call(&self.0, ledger);
    }
}

fn answer_roll_call(outputs: &mpsc::Sender<Output>, ledger: &Ledger) {
    if ledger.roll_call_us().is_some() {
        _ = outputs.try_send(Output::Hello { probe_ns: 1000 });
    }
}

#[derive(Default)]
pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    /// A real folder for blocks' bytes, in place of that disk's.
    pub volume: Option<Arc<Volume>>,
    /// If its operator is not the genesis file's.
    pub newcomer: Option<Secret>,
    /// Where it listens, if not where the genesis file says.
    pub address: Option<String>,
    /// Its lane has all data.
    pub vouches: bool,
    pub spare_keys: Vec<Secret>,
    pub signing: Arc<MemorySigningDisk>,
    /// The datagrams that waited when it last read one.
    pub unread: Arc<Mutex<usize>>,
    /// For its next start.
    pub found: Option<FoundSeat>,
    process: Option<(Handle, JoinHandle<NodeError>)>,
}

pub struct Cluster {
    pub committee: Arc<Committee>,
    pub machines: Vec<Machine>,
    /// The courier's datagrams, by the seat that they were for.
    pub letters_to: Arc<Mutex<[usize; 4]>>,
    /// Of each datagram from a node that starts from now on.
    pub delay: Duration,
    /// The addresses at which none of its datagrams arrives.
    pub unreached: Vec<String>,
    wires: Wires,
    starts: u8,
    slot: u32,
}

pub fn handovers(node: &Handle, era: u64) -> Vec<Handover> {
    node.succession().handovers(0..era).map(Result::unwrap).collect()
}

pub async fn pass(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

impl Cluster {
    pub fn started(shards: u16) -> Self {
        Self::started_with_blocks_of(shards, Rules::default().back_limit_us)
    }

    /// The shorter a block may be, the more of them the door lets into the log unanswered.
    pub fn started_with_blocks_of(shards: u16, back_limit_us: u64) -> Self {
        let rules = Rules { validators: 4, shards, backers: 1, checkers: 1, ..Rules::default() };
        let mut cluster = Self::stopped(Rules { back_limit_us, ..rules });
        (0..4).for_each(|node| cluster.start(node, None));
        cluster
    }

    pub fn stopped(rules: Rules) -> Self {
        Secret::share_work_on_this_thread();
        let machines = (0..rules.validators).map(|_| Machine::default()).collect();
        let committee = Committee::new(Genesis::for_test(0, rules, first_address)).unwrap();
        let (wires, letters_to, delay, unreached, starts, slot) = <_>::default();
        let committee = committee.into();
        Self { committee, machines, letters_to, delay, unreached, wires, starts, slot }
    }

    pub fn plug_in(&self, node: usize) -> impl Socket + use<> {
        let (wire, incoming) = mpsc::unbounded_channel();
        let addresses = Vec::from_iter((0..=self.machines.len() as ValidatorId).map(first_address));
        let own = resolved(self.machines[node].address.as_ref().unwrap_or(&addresses[node]));
        self.wires.lock().unwrap().insert(own, wire);
        Wired {
            own,
            delay: self.delay,
            wires: self.wires.clone(),
            letters_to: self.letters_to.clone(),
            incoming,
            unread: self.machines[node].unread.clone(),
            addresses,
            unreached: self.unreached.iter().map(|it| resolved(it)).collect(),
        }
    }

    /// Sends a datagram from `source`, at which no node runs, and gives the first answer.
    pub async fn ask_from(
        &self,
        source: SocketAddr,
        seat: ValidatorId,
        datagram: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let (wire, mut answers) = mpsc::unbounded_channel();
        self.wires.lock().unwrap().insert(source, wire);
        let node = self.wires.lock().unwrap()[&resolved(&first_address(seat))].clone();
        node.send((datagram, source)).unwrap();
        let answer = tokio::time::timeout(Duration::from_micros(1), answers.recv()).await;
        Some(answer.ok()??.0)
    }

    /// Nothing reaches the seat until `meanwhile` has ended.
    pub async fn deafen(&self, seat: ValidatorId, meanwhile: impl Future<Output = ()>) {
        let address = resolved(&first_address(seat));
        let wire = self.wires.lock().unwrap().remove(&address).unwrap();
        meanwhile.await;
        self.wires.lock().unwrap().insert(address, wire);
    }

    pub fn flood(&self, seat: ValidatorId, datagrams: usize) {
        let wire = self.wires.lock().unwrap()[&resolved(&first_address(seat))].clone();
        (0..datagrams).for_each(|_| wire.send((vec![0; 8], resolved("stranger:1"))).unwrap());
    }

    /// Why a newcomer with these files gives up its search for seat 3.
    pub async fn refusal_of(&mut self, machine: Machine, secret: Secret) -> NodeError {
        let (disk, signing) = (machine.disk.clone(), machine.signing.clone());
        let holder = std::mem::replace(&mut self.machines[3], machine);
        let mut socket = self.plug_in(3);
        self.machines[3] = holder;
        let found =
            lattice_node::find_seat(&self.committee, &secret, disk, signing, &mut socket, [0; 32]);
        found.await.expect_err("it has taken the seat")
    }

    /// Lets a machine that has only `secret` learn its seat. It does not start the node.
    pub fn seek(
        &mut self,
        node: usize,
        secret: Secret,
        address: &str,
    ) -> JoinHandle<Option<ValidatorId>> {
        let (newcomer, address) = (Some(secret.clone()), Some(address.into()));
        self.machines[node] = Machine { newcomer, address, ..Machine::default() };
        self.seek_on_its_disk(node, secret)
    }

    pub fn seek_on_its_disk(&self, node: usize, secret: Secret) -> JoinHandle<Option<ValidatorId>> {
        let (mut socket, disk) = (self.plug_in(node), self.machines[node].disk.clone());
        let (genesis, signing) = (self.committee.clone(), self.machines[node].signing.clone());
        tokio::spawn(async move {
            let found =
                lattice_node::find_seat(&genesis, &secret, disk, signing, &mut socket, [0; 32])
                    .await;
            found.unwrap().succession.seat_of(&secret.signing_key())
        })
    }

    pub fn start(&mut self, node: usize, tap: Option<Box<dyn Tap>>) {
        let (socket, (lane, outputs)) = (Box::new(self.plug_in(node)), mpsc::channel(256));
        self.starts += 1;
        let machine = &mut self.machines[node];
        // As in a test network, so that some may begin the log without the rest.
        if machine.newcomer.is_none() && machine.signing.read().unwrap().is_empty() {
            begin_log(machine.signing.clone(), self.committee.id(), node as ValidatorId).unwrap();
        }
        let (handle, mut running) = lattice_node::start(Setup {
            committee: self.committee.clone(),
            secret: machine
                .newcomer
                .clone()
                .unwrap_or(Secret::test_validator(0, node as ValidatorId)),
            keyring: Some(Box::new(machine.spare_keys.clone())),
            found: machine.found.take(),
            disk: match &machine.volume {
                Some(volume) => volume.beside(machine.disk.clone()),
                None => machine.disk.clone(),
            },
            signing: machine.signing.clone(),
            socket,
            tap,
            worker: match machine.vouches {
                true => Box::new(Voucher(lane, self.starts)),
                false => Box::new(EmptyHanded(lane)),
            },
            outputs,
            seed: [self.starts; 32],
        })
        .unwrap();
        running.note_first_start();
        machine.process = Some((handle, tokio::spawn(running.run())));
    }

    pub fn trust(&self, node: usize) {
        let signing = self.machines[node].signing.clone();
        lattice_node::trust(signing, self.committee.id(), node as ValidatorId).unwrap();
    }

    pub fn kill(&mut self, node: usize) {
        let machine = &mut self.machines[node];
        let (_, task) = machine.process.take().unwrap();
        assert!(!task.is_finished(), "node {node} had stopped");
        task.abort();
        machine.disk = Arc::new(machine.disk.copy());
    }

    pub fn node(&self, node: usize) -> &Handle {
        let (handle, task) = self.machines[node].process.as_ref().unwrap();
        assert!(!task.is_finished(), "node {node} has stopped");
        handle
    }

    pub fn height(&self, node: usize) -> u64 {
        self.node(node).stats().height
    }

    /// A new block of every shard, to node 0.
    pub fn submit_round(&mut self) {
        self.slot += 1;
        for shard in 0..self.committee.rules().shards {
            let (salt, result) = (HexBytes([0; 32]), HexBytes([0; 32]));
            let block = Block { shard, slot: self.slot, units: 1, salt, result };
            let block = Secret::test_producer(0, shard).sign(self.committee.id(), block);
            let node = self.node(0).clone();
            tokio::spawn(async move { node.submit(Entry::Block(block.into())).await });
        }
    }

    /// Submits a round and lets ten seconds pass, `rounds` times.
    pub async fn produce(&mut self, rounds: u32) {
        for _ in 0..rounds {
            self.submit_round();
            pass(10).await;
        }
    }

    /// Every final verdict of the node, each found by its slot and proved.
    pub fn served(&self, node: usize) -> Vec<Verdict> {
        let (node, settled) = (self.node(node), self.node(node).settled());
        let finality = settled.finality.clone().unwrap();
        let handovers = handovers(node, era_of(finality.header.view));
        let count = finality.header.verdict_count;
        let verdicts = node.archive().page(0, count as usize, usize::MAX).unwrap();
        for verdict in &verdicts {
            let found = node.archive().find(verdict.shard, verdict.slot).unwrap();
            assert_eq!(found.as_ref(), Some(verdict));
            let path = node.archive().path(verdict.sequence, count).unwrap();
            Proof { finality: finality.clone(), path, handovers: handovers.clone() }
                .verify(&self.committee, verdict)
                .unwrap();
        }
        verdicts
    }
}
