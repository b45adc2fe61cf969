//! One run of a node, from its start to its death, on a runtime and a clock of its own.

use crate::{
    Millis,
    address::Site,
    cargo::lies_of,
    drive::Drive,
    keys::Keys,
    load::Load,
    witness::{Notebook, Witness},
};
use bytes::Bytes;
use lattice_carrier::{Folder, Key, Purpose};
use lattice_ledger::Admissibility;
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_node::{Applied, Attention, FoundSeat, Handle, Keeping, NodeError, Setup, Tap};
use lattice_protocol::{Entry, Petition, Secret, ValidatorId};
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, OnceLock, mpsc as queue},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    runtime::Runtime,
    sync::{Mutex, broadcast, mpsc},
    task::{JoinError, JoinHandle},
    time::Instant,
};

/// What a socket buffers for a process that does not read.
const BUFFERED_DATAGRAMS: usize = 3000;
/// A node that polls its socket this often while no time passes would spin on a real core.
const MAX_POLLS_AT_ONCE: u32 = 200_000;

pub struct MemorySocket {
    /// Each with its source.
    incoming: mpsc::Receiver<(SocketAddr, Vec<u8>)>,
    outgoing: queue::Sender<(Instant, SocketAddr, Vec<u8>)>,
    /// Of the peers that are not where the genesis file says.
    addresses: BTreeMap<ValidatorId, SocketAddr>,
    polls: Option<(Instant, u32)>,
}

/// The network's end of a [`MemorySocket`].
pub struct Cable {
    pub incoming: mpsc::Sender<(SocketAddr, Vec<u8>)>,
    pub outgoing: queue::Receiver<(Instant, SocketAddr, Vec<u8>)>,
}

impl MemorySocket {
    pub fn new() -> (Self, Cable) {
        let (deliver, incoming) = mpsc::channel(BUFFERED_DATAGRAMS);
        let (outgoing, sent) = queue::channel();
        let socket = Self { incoming, outgoing, addresses: BTreeMap::new(), polls: None };
        (socket, Cable { incoming: deliver, outgoing: sent })
    }

    fn transmit(&mut self, to: SocketAddr, datagrams: &[u8]) {
        for datagram in datagrams.chunks(DATAGRAM_BYTES) {
            _ = self.outgoing.send((Instant::now(), to, datagram.to_vec()));
        }
    }
}

fn parse(address: &str) -> SocketAddr {
    address.parse().expect("plans name no hosts")
}

impl Socket for MemorySocket {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        self.transmit(self.addresses.get(&to).copied().unwrap_or(Site::First.of(to)), datagrams);
    }

    fn send_to(&mut self, _: ValidatorId, address: &str, datagram: &[u8]) {
        self.transmit(parse(address), datagram);
    }

    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.transmit(to, datagram);
    }

    fn set_address(&mut self, peer: ValidatorId, address: &str) {
        self.addresses.insert(peer, parse(address));
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        let now = Instant::now();
        let polls = self.polls.filter(|&(at, _)| at == now).map_or(0, |(_, polls)| polls + 1);
        assert!(polls < MAX_POLLS_AT_ONCE, "the node spins");
        self.polls = Some((now, polls));
        let (source, datagram) =
            ready!(self.incoming.poll_recv(context)).ok_or(io::ErrorKind::BrokenPipe)?;
        deliver(&datagram, source);
        Poll::Ready(Ok(()))
    }
}

pub struct Sent {
    pub to: SocketAddr,
    pub datagram: Vec<u8>,
    /// How long after this step it leaves, since slow syncs came before it.
    pub late: Millis,
}

/// Who starts a node, and with which key files.
pub struct Operator {
    pub seat: ValidatorId,
    pub secret: Secret,
    pub keyring: Vec<Secret>,
    pub found: Option<FoundSeat>,
    /// It says that a history of which its node knows nothing has yet to begin.
    pub claims_first_start: bool,
}

impl Operator {
    pub fn first(keys: &Keys, seat: ValidatorId) -> Self {
        Self {
            seat,
            secret: keys.secret(seat).clone(),
            keyring: keys.keyring(seat),
            found: None,
            claims_first_start: true,
        }
    }
}

pub struct Process {
    pub handle: Handle,
    pub applied: broadcast::Receiver<Arc<Applied>>,
    _attention: Option<Attention>,
    pub cable: Cable,
    pub notebook: Notebook,
    /// What clients were told.
    pub receipts: queue::Receiver<(Entry, Admissibility)>,
    receipt_sender: queue::Sender<(Entry, Admissibility)>,
    /// Tokio wakes those who wait for a node's attention in a random order, so they queue here.
    queue: Arc<Mutex<()>>,
    node: JoinHandle<NodeError>,
    /// How far its clock should have come. After a slow sync it is ahead, and the process waits.
    clock: Instant,
    runtime: Runtime,
}

pub fn paused_runtime() -> Runtime {
    let built =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    built.expect("a runtime without IO needs nothing of the system")
}

impl Process {
    pub fn start(
        keys: &Keys,
        load: &Load,
        Operator { seat: me, secret, keyring, found, claims_first_start }: Operator,
        drive: Drive,
        liar: Option<Box<dyn Tap>>,
        seed: [u8; 32],
    ) -> Result<Self, NodeError> {
        let runtime = paused_runtime();
        let entered = runtime.enter();
        let clock = Instant::now();
        let (socket, cable) = MemorySocket::new();
        let (outputs_sender, outputs) = mpsc::channel(64);
        let (notebook, is_liar) = (Notebook::default(), liar.is_some());
        let (handle, mut node) = lattice_node::start(Setup {
            committee: keys.committee.clone(),
            secret,
            keyring: Some(Box::new(keyring)),
            found,
            disk: Arc::new(drive.clone()),
            signing: Arc::new(drive.clone()),
            socket: Box::new(socket),
            tap: Some(Box::new(Witness { me, drive, notebook: notebook.clone(), liar })),
            worker: Box::new(load.spawn_lane(me, outputs_sender)),
            outputs,
            seed,
        })?;
        if claims_first_start {
            node.note_first_start();
        }
        if is_liar && let Some(mut porter) = node.take_porter() {
            porter.tamper_with(lies_of(me));
            tokio::spawn(porter.run());
        }
        let (applied, node) = (handle.subscribe(), tokio::spawn(node.run()));
        drop(entered);
        // Some nodes have no client, and check finalizations late.
        let attention = (!seed[1].is_multiple_of(4)).then(|| runtime.block_on(handle.attend()));
        let (receipt_sender, receipts) = queue::channel();
        Ok(Self {
            handle,
            applied,
            _attention: attention,
            cable,
            notebook,
            receipts,
            receipt_sender,
            queue: Arc::default(),
            node,
            clock,
            runtime,
        })
    }

    pub fn run_for(&mut self, time: Duration) {
        self.clock += time;
        if !self.time_owed().is_zero() {
            self.runtime.block_on(async { tokio::time::sleep_until(self.clock).await });
        }
    }

    /// Moves its clock on without letting it run, as a pause does.
    pub fn skip(&mut self, time: Duration) {
        self.clock += time;
        if !self.time_owed().is_zero() {
            self.runtime.block_on(tokio::time::advance(self.time_owed()));
        }
    }

    fn time_owed(&self) -> Duration {
        let _entered = self.runtime.enter();
        self.clock - Instant::now()
    }

    pub fn take_sent(&self) -> Vec<Sent> {
        let late = |at: Instant| (at - self.clock).as_millis() as Millis;
        let sent = self.cable.outgoing.try_iter();
        sent.map(|(at, to, datagram)| Sent { to, datagram, late: late(at) }).collect()
    }

    /// Whom it takes for the leader.
    pub fn leader(&self) -> Option<ValidatorId> {
        self.handle.stats().leader.try_into().ok()
    }

    fn turn(&self) -> impl Future<Output = Attention> + use<> {
        let (handle, queue) = (self.handle.clone(), self.queue.clone());
        async move {
            let _first = queue.lock().await;
            handle.attend().await
        }
    }

    pub fn petition(&self, petition: Petition) {
        let (handle, turn) = (self.handle.clone(), self.turn());
        self.runtime.spawn(async move {
            let _attention = turn.await;
            handle.petition(petition).await
        });
    }

    pub fn submit(&self, keys: &Keys, entry: Entry) {
        let signed = keys.signed_for(self.handle.succession().current(), entry);
        let (handle, receipts) = (self.handle.clone(), self.receipt_sender.clone());
        let turn = self.turn();
        self.runtime.spawn(async move {
            let _attention = turn.await;
            if let Ok(admissibility) = handle.submit(signed).await {
                _ = receipts.send((entry, admissibility));
            }
        });
    }

    /// As its door does.
    pub fn take_bytes(&self, (key, bytes): (Key, Bytes), spreads: bool) {
        let handle = self.handle.clone();
        self.runtime.spawn(async move {
            if spreads {
                handle.carrier().spread(key, bytes.clone());
            }
            Keeping::of(handle.archive()).write(key, bytes).await
        });
    }

    pub fn fetch_for_client(&self, key: Key) -> Arc<OnceLock<Option<Bytes>>> {
        let (fetch, fetched) = (self.handle.carrier().fetch(key, Purpose::Client), Arc::default());
        let shared = Arc::<OnceLock<_>>::clone(&fetched);
        self.runtime.spawn(async move { shared.set(fetch.await) });
        fetched
    }

    /// Why the node stopped, if it has.
    pub fn death(&mut self) -> Option<Result<NodeError, JoinError>> {
        self.node.is_finished().then(|| self.runtime.block_on(&mut self.node))
    }
}
