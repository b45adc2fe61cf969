//! Four real nodes on loopback whose lanes only say hello, so that tests choose every reading and report.

use lattice_api::{
    client::Client,
    wire::{Health, Outcome, ProvedVerdict},
};
use lattice_execution::{Output, Worker};
use lattice_ledger::Ledger;
use lattice_link::{Socket, UdpSocket};
use lattice_node::{Handle, Setup};
use lattice_protocol::{
    Block, BlockRef, Committee, Finding, Genesis, HexBytes, Parent, Reading, Report, Rules, Secret,
    Signed, ValidatorId,
};
use lattice_store::{DataFile, Disk, Inodes, MemoryDisk, MemorySigningDisk, Space};
use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, sync::mpsc, task::JoinHandle};

pub const SEED: u64 = 7;
const ANY_PORT: &str = "127.0.0.1:0";
const VOLUME_GB: u64 = 100;
pub const VALIDATORS: ValidatorId = 4;

struct Greeter {
    me: ValidatorId,
    outputs: mpsc::Sender<Output>,
    was_due: bool,
}

impl Worker for Greeter {
    fn observe(&mut self, ledger: &Ledger, _: &lattice_planner::Planner) {
        let is_due = ledger.owes_hello(self.me);
        if is_due && !self.was_due {
            self.outputs.try_send(Output::Hello { probe_ns: 1_000_000 }).unwrap();
        }
        self.was_due = is_due;
    }
}

struct Cable {
    socket: UdpSocket,
    is_cut: Arc<AtomicBool>,
    delay_ms: Arc<AtomicU64>,
    /// Each with the moment at which it arrives. The node looks at least once a tick.
    under_way: VecDeque<(Instant, Vec<u8>, SocketAddr)>,
}

impl Socket for Cable {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        if !self.is_cut.load(Ordering::Relaxed) {
            self.socket.send(to, datagrams);
        }
    }

    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        if !self.is_cut.load(Ordering::Relaxed) {
            self.socket.reply(to, datagram);
        }
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        deliver: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        let now = Instant::now();
        let arrival = now + Duration::from_millis(self.delay_ms.load(Ordering::Relaxed));
        let mut polled = self.socket.poll_receive(context, &mut |datagram, source| {
            if !self.is_cut.load(Ordering::Relaxed) {
                self.under_way.push_back((arrival, datagram.to_vec(), source));
            }
        })?;
        while let Some((_, datagram, source)) = self.under_way.pop_front_if(|(due, ..)| *due <= now)
        {
            deliver(&datagram, source);
            polled = Poll::Ready(());
        }
        polled.map(Ok)
    }
}

/// As on a network volume, even a file's length may have to wait.
#[derive(Debug)]
struct Volume {
    disk: Arc<MemoryDisk>,
    is_hung: Arc<AtomicBool>,
    free_gb: Arc<AtomicU64>,
    free_inodes: Arc<AtomicU64>,
}

impl Disk for Volume {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        let since = Instant::now();
        // The limit only keeps a failing test from hanging.
        while file == DataFile::Pauses
            && self.is_hung.load(Ordering::Relaxed)
            && since.elapsed().as_secs() < 30
        {
            std::thread::sleep(Duration::from_millis(10));
        }
        self.disk.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.disk.set_len(file, len)
    }

    fn block_files(&self) -> Arc<dyn lattice_store::BlockFiles> {
        self.disk.block_files()
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.disk.sync(file)
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.disk.in_background(job);
    }

    fn space(&self) -> Option<Space> {
        let [free_bytes, total_bytes] =
            [self.free_gb.load(Ordering::Relaxed), VOLUME_GB].map(|gb| gb * 1_000_000_000);
        let inodes =
            Some(Inodes { free: self.free_inodes.load(Ordering::Relaxed), total: 1_000_000 });
        Some(Space { free_bytes, total_bytes, inodes })
    }
}

pub struct Member {
    /// Holds up only the length of a file that the node's loop does not read.
    pub is_hung: Arc<AtomicBool>,
    pub free_gb: Arc<AtomicU64>,
    pub free_inodes: Arc<AtomicU64>,
    pub client: Client,
    pub address: SocketAddr,
    pub handle: Handle,
    pub disk: Arc<MemoryDisk>,
    pub lane: mpsc::Sender<Output>,
    is_cut: Arc<AtomicBool>,
    delay_ms: Arc<AtomicU64>,
    node: JoinHandle<lattice_node::NodeError>,
}

pub struct Network {
    pub committee: Arc<Committee>,
    pub members: Vec<Member>,
}

/// Polls until there is an answer. The limit only keeps a failing test from hanging.
pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    for _ in 0..2400 {
        if let Some(answer) = attempt().await {
            return answer;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("the network never got there");
}

pub fn reading(finding: Finding, time_ms: u64) -> Reading {
    Reading { finding, time_us: time_ms * 1000, ratio_ppm: 1_000_000, probe_ns: 1_000_000 }
}

impl Member {
    /// With an empty data folder.
    async fn start(committee: &Arc<Committee>, me: ValidatorId) -> Self {
        let signing = Arc::<MemorySigningDisk>::default();
        lattice_node::begin_log(signing.clone(), committee.history(), me).unwrap();
        let address = committee.genesis().validators[usize::from(me)].address.parse().unwrap();
        let socket = UdpSocket::bind(address, committee.genesis()).unwrap();
        let (lane, outputs) = mpsc::channel(16);
        let (is_cut, delay_ms) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
        let cable = Cable {
            socket,
            is_cut: is_cut.clone(),
            delay_ms: delay_ms.clone(),
            under_way: VecDeque::new(),
        };
        let (disk, is_hung) = (Arc::new(MemoryDisk::new()), Arc::<AtomicBool>::default());
        let free_gb = Arc::new(AtomicU64::new(VOLUME_GB));
        let free_inodes = Arc::new(AtomicU64::new(1_000_000));
        let (handle, mut node) = lattice_node::start(Setup {
            keyring: None,
            found: None,
            committee: committee.clone(),
            secret: Secret::test_validator(SEED, me),
            disk: Arc::new(Volume {
                disk: disk.clone(),
                is_hung: is_hung.clone(),
                free_gb: free_gb.clone(),
                free_inodes: free_inodes.clone(),
            }),
            signing,
            socket: Box::new(cable),
            tap: None,
            worker: Box::new(Greeter { me, outputs: lane.clone(), was_due: false }),
            outputs,
            seed: [me as u8; 32],
        })
        .unwrap();
        node.note_first_start();
        let listener = TcpListener::bind(ANY_PORT).await.unwrap();
        let address = listener.local_addr().unwrap();
        let router =
            lattice_api::router(handle.clone(), Arc::default(), || 0, lattice_pages::routes());
        tokio::spawn(lattice_api::serve(listener, router));
        let client = Client::new(&format!("http://{address}"));
        Self {
            is_hung,
            free_gb,
            free_inodes,
            client,
            address,
            handle,
            disk,
            lane,
            is_cut,
            delay_ms,
            node: tokio::spawn(node.run()),
        }
    }
}

impl Network {
    /// Starts only the first `running` validators, and does not wait for them.
    pub async fn partly(running: ValidatorId) -> Self {
        Self::with_head(running, None).await
    }

    async fn with_head(running: ValidatorId, head: Option<Parent>) -> Self {
        let reserved = [(); 4].map(|()| std::net::UdpSocket::bind(ANY_PORT).unwrap());
        let addresses = reserved.each_ref().map(|socket| socket.local_addr().unwrap());
        let rules = Rules {
            validators: VALIDATORS,
            shards: 2,
            backers: 1,
            checkers: 1,
            // The rules are part of the id, and so of the orders that some tests count on.
            slash_factor: lattice_protocol::Factor::from_thousandths(2000),
            ..Rules::default()
        };
        let mut genesis = Genesis::for_test(SEED, rules, |v| addresses[usize::from(v)].to_string());
        genesis.name = "<b>north & south</b>".into();
        genesis.heads.extend(head.map(|head| (0, head)));
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let mut members = Vec::new();
        for (me, reservation) in (0..running).zip(reserved) {
            drop(reservation);
            members.push(Member::start(&committee, me).await);
        }
        Self { committee, members }
    }

    /// One node of the default network. What it sends to the others ends at `sink`.
    #[allow(dead_code, reason = "only the tests of the pages use it")]
    pub async fn one_of_900(sink: &std::net::UdpSocket) -> Self {
        let (own, port) =
            (std::net::UdpSocket::bind(ANY_PORT).unwrap(), sink.local_addr().unwrap().port());
        let rules = Rules { validators: 900, ..Rules::default() };
        let genesis = Genesis::for_test(SEED, rules, |seat| match seat.to_be_bytes() {
            [0, 0] => own.local_addr().unwrap().to_string(),
            [high, low] => format!("127.1.{high}.{low}:{port}"),
        });
        let committee = Arc::new(Committee::new(genesis).unwrap());
        drop(own);
        Self { members: vec![Member::start(&committee, 0).await], committee }
    }

    pub async fn ready() -> Self {
        Self::ready_with(None).await
    }

    /// `head` is that of shard 0.
    pub async fn ready_with(head: Option<Parent>) -> Self {
        let network = Self::with_head(VALIDATORS, head).await;
        for Member { client, .. } in &network.members {
            eventually(async || {
                (client.health().await.unwrap() == Health::Ready { conflict: None }).then_some(())
            })
            .await;
        }
        eventually(async || {
            let validators = network.client(0).validators().await.unwrap().validators;
            validators.iter().all(|entry| entry.ratio_ppm.is_some() && !entry.absent).then_some(())
        })
        .await;
        network
    }

    pub fn client(&self, validator: ValidatorId) -> &Client {
        &self.members[usize::from(validator)].client
    }

    pub fn cut_off(&self, validator: ValidatorId, is_cut: bool) {
        self.members[usize::from(validator)].is_cut.store(is_cut, Ordering::Relaxed);
    }

    /// Holds up all that comes to the validator.
    pub fn delay(&self, validator: ValidatorId, delay_ms: u64) {
        self.members[usize::from(validator)].delay_ms.store(delay_ms, Ordering::Relaxed);
    }

    /// As after a wipe and a second `lattice init`.
    pub async fn start_afresh(&mut self, validator: ValidatorId) {
        self.stop(validator);
        let member = &mut self.members[usize::from(validator)];
        _ = (&mut member.node).await;
        *member = Member::start(&self.committee, validator).await;
    }

    pub fn stop(&self, validator: ValidatorId) {
        self.members[usize::from(validator)].node.abort();
    }

    pub fn block(&self, shard: u16, slot: u32, units: u64) -> Signed<Block> {
        let block =
            Block { shard, slot, units, salt: HexBytes([1; 32]), result: HexBytes([2; 32]) };
        Secret::test_producer(SEED, shard).sign(self.committee.id(), block)
    }

    pub fn report(
        &self,
        validator: ValidatorId,
        block: BlockRef,
        reading: Reading,
    ) -> Signed<Report> {
        let report = Report { validator, block, reading };
        Secret::test_validator(SEED, validator).sign(self.committee.id(), report)
    }

    /// Logs a new block of shard 0.
    pub async fn open(&self, slot: u32) -> BlockRef {
        self.log(&self.block(0, slot, 1)).await
    }

    /// Sends it until node 0 has it in the log. Its receipt would wait for its class.
    pub async fn log(&self, signed: &Signed<Block>) -> BlockRef {
        let block @ BlockRef { shard, slot, .. } = signed.message.reference();
        let send = async || {
            let receipt = self.client(0).submit_block(signed).await;
            receipt.ok().filter(|it| it.status != Outcome::Pending).map(drop)
        };
        let find =
            async || self.members[0].handle.settled().ledger.open_block(shard, slot).map(drop);
        tokio::select! {
            () = eventually(send) => block,
            () = eventually(find) => block,
        }
    }

    /// Has a report counted, through node 0.
    pub async fn count(&self, validator: ValidatorId, block: BlockRef, reading: Reading) {
        assert_ne!(self.settle(validator, block, reading).await, Outcome::Late);
    }

    /// Sends a report through node 0 until it has an outcome.
    pub async fn settle(
        &self,
        validator: ValidatorId,
        block: BlockRef,
        reading: Reading,
    ) -> Outcome {
        let report = self.report(validator, block, reading);
        let status = eventually(async || {
            let status = self.client(0).submit_report(&report).await.unwrap().status;
            (status != Outcome::Pending).then_some(status)
        });
        status.await
    }

    /// Has a lane give a reading, and waits until node 0 has it in the log.
    pub async fn read(&self, validator: ValidatorId, block: BlockRef, reading: Reading) {
        let Member { lane, handle, .. } = &self.members[usize::from(validator)];
        let is_open = || handle.settled().ledger.open_block(block.shard, block.slot).map(|_| ());
        eventually(async || is_open()).await;
        lane.send(Output::Reading(block, reading)).await.unwrap();
        eventually(async || {
            let settled = self.members[0].handle.settled();
            let open = settled.ledger.open_block(block.shard, block.slot);
            open.is_none_or(|open| open.vote(validator).is_reading()).then_some(())
        })
        .await;
    }

    pub async fn order(&self, block: BlockRef) -> [ValidatorId; 4] {
        eventually(async || {
            let settled = self.members[0].handle.settled();
            settled.ledger.open_block(block.shard, block.slot)?.order.first(4).try_into().ok()
        })
        .await
    }

    /// Has the first in the block's order vouch, and returns it and the second. One of the others
    /// reads the same, so the second's report will accept the block or open its dispute.
    pub async fn back(&self, block: BlockRef, time_ms: u64) -> [ValidatorId; 2] {
        let ([first, second, third, fourth], reading) =
            (self.order(block).await, reading(Finding::Valid, time_ms));
        // Tests cut off the higher seats.
        tokio::join!(
            self.count(first, block, reading),
            self.read(third.min(fourth), block, reading)
        );
        [first, second]
    }

    /// Backs a new block and has its checker object. Returns the backer, the objector and the rest.
    pub async fn dispute(&self, slot: u32, time_ms: u64) -> (BlockRef, [ValidatorId; 4]) {
        let block = self.open(slot).await;
        let parties = self.back(block, time_ms).await;
        self.count(parties[1], block, reading(Finding::Timeout, 12_000)).await;
        let rest = (0..VALIDATORS).filter(|validator| !parties.contains(validator));
        (block, parties.into_iter().chain(rest).collect::<Vec<_>>().try_into().unwrap())
    }

    pub async fn verdict(&self, node: ValidatorId, block: BlockRef) -> ProvedVerdict {
        eventually(async || self.client(node).verdict(block.shard, block.slot).await.unwrap()).await
    }

    /// The status and body of any request to node 0.
    pub async fn ask(&self, method: &str, path: &str, body: impl Into<Vec<u8>>) -> (u16, String) {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = format!("{}{path}", self.client(0).url());
        let request = http.request(method.parse().unwrap(), url).body(body.into());
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }
}
