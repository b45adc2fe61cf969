//! Porters and links on four continents, in virtual time.

use bytes::Bytes;
use futures::future::join_all;
use lattice_carrier::{Carrier, Dock, Folder, Key, Log, MemoryFolder, Porter, Purpose, Tamper};
use lattice_link::{
    Bulk, DATAGRAM_BYTES, Link, Socket,
    timers::{TICK, ms, secs},
};
use lattice_protocol::{Committee, Content, Genesis, Rules, Secret, ValidatorId};
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};
use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    io,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until};

const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[20, 90, 160, 200], [90, 20, 220, 280], [160, 220, 20, 130], [200, 280, 130, 20]];
pub const SHORT_OF_LINES: u16 = 500;
const QUEUE: Duration = ms(20);
const HEADER_BYTES: usize = 48;

/// The open blocks, with those who say that they have run each.
#[derive(Clone, Default)]
pub struct Open(BTreeMap<Key, Vec<ValidatorId>>);

impl Log for Open {
    fn keys(&self) -> BTreeSet<Key> {
        self.0.keys().copied().collect()
    }

    fn holders(&self, key: &Key) -> Vec<ValidatorId> {
        self.0.get(key).cloned().unwrap_or_default()
    }

    fn is_short_of_lines(&self, shard: u16) -> bool {
        shard == SHORT_OF_LINES
    }
}

#[derive(Default)]
pub struct Port {
    /// By arrival and order of sending. With each is whether it has passed the downlink.
    incoming: BTreeMap<(Instant, u64), (bool, Vec<u8>)>,
    /// When the uplink and the downlink are free.
    free_at: [Option<Instant>; 2],
    waker: Option<Waker>,
    /// What a liar sends behind its porter's back.
    pub forged: Vec<(ValidatorId, Bulk)>,
    pub is_down: bool,
    /// If its line differs from the others.
    pub mbit_s: Option<f64>,
    is_liar: bool,
    pub bytes_sent: usize,
}

pub struct Wires {
    pub ports: Vec<Port>,
    pub loss: f64,
    pub mbit_s: f64,
    /// Datagrams that found a queue full.
    pub overflows: usize,
    rng: StdRng,
    sent: u64,
    log: Arc<Open>,
}

impl Wires {
    fn pass(&mut self, at: usize, way: usize, bytes: usize, now: Instant) -> Option<Instant> {
        let mbit_s = self.ports[at].mbit_s.unwrap_or(self.mbit_s);
        let free_at = self.ports[at].free_at[way].get_or_insert(now);
        if *free_at > now + QUEUE {
            self.overflows += 1;
            return None;
        }
        let seconds = (bytes + HEADER_BYTES) as f64 * 8e-6 / mbit_s;
        *free_at = now.max(*free_at) + Duration::from_secs_f64(seconds);
        Some(*free_at)
    }

    fn next_datagram(&mut self, me: usize, now: Instant) -> Option<Vec<u8>> {
        loop {
            let first = self.ports[me].incoming.first_entry().filter(|it| it.key().0 <= now)?;
            let ((at, serial), (is_through, datagram)) = first.remove_entry();
            if is_through {
                return Some(datagram);
            } else if let Some(through) = self.pass(me, 1, datagram.len(), at) {
                self.ports[me].incoming.insert((through, serial), (true, datagram));
            }
        }
    }
}

struct Cable(usize, Arc<Mutex<Wires>>);

impl Socket for Cable {
    fn send(&mut self, to: ValidatorId, datagrams: &[u8]) {
        let (from, to, wires) = (self.0, usize::from(to), &mut *self.1.lock().unwrap());
        if wires.ports[from].is_down {
            return;
        }
        for datagram in datagrams.chunks(DATAGRAM_BYTES) {
            wires.ports[from].bytes_sent += datagram.len() + HEADER_BYTES;
            let Some(left) = wires.pass(from, 0, datagram.len(), Instant::now()) else { continue };
            if !wires.rng.random_bool(wires.loss) && !wires.ports[to].is_down {
                let arrival = left + ms(ROUND_TRIPS_MS[from % 4][to % 4] / 2);
                wires.sent += 1;
                wires.ports[to].incoming.insert((arrival, wires.sent), (false, datagram.to_vec()));
            }
        }
        wires.ports[to].waker.take().into_iter().for_each(Waker::wake);
    }

    fn reply(&mut self, _: SocketAddr, _: &[u8]) {}

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// What a node's loop does for its dock.
async fn run_loop(mut link: Link, mut dock: Dock, mut cable: Cable, committee: Arc<Committee>) {
    let (me, wires) = (cable.0, cable.1.clone());
    let (mut next_tick, mut shown) = (Instant::now(), Arc::default());
    let mut alarm = pin!(sleep_until(next_tick));
    poll_fn(|context| {
        loop {
            let (now, next) = (Instant::now(), |now| wires.lock().unwrap().next_datagram(me, now));
            while let Some(datagram) = next(now) {
                link.receive(&datagram, now, &mut cable);
            }
            dock.unload(&mut link);
            if now >= next_tick {
                next_tick = now + TICK;
                link.tick(now, &mut cable);
                dock.show_lines(&link, &committee, Vec::new, now);
            }
            link.pace(now, &mut cable);
            dock.load(&mut link, &mut cable, context);
            let forged = std::mem::take(&mut wires.lock().unwrap().ports[me].forged);
            forged.into_iter().for_each(|(to, bulk)| link.send_bulk(to, bulk, &mut cable));
            let wires = &mut *wires.lock().unwrap();
            if !Arc::ptr_eq(&shown, &wires.log) {
                shown = wires.log.clone();
                dock.show_log(Some(shown.clone()));
            }
            wires.ports[me].waker = Some(context.waker().clone());
            let arrival = wires.ports[me].incoming.first_key_value().map(|(key, _)| key.0);
            let due = arrival.into_iter().chain(link.next_release()).fold(next_tick, Instant::min);
            alarm.as_mut().reset(due);
            if alarm.as_mut().poll(context).is_pending() {
                return Poll::Pending;
            }
        }
    })
    .await
}

#[derive(Clone)]
pub struct Network {
    pub carriers: Vec<Carrier>,
    pub folders: Vec<Arc<MemoryFolder>>,
    pub committee: Arc<Committee>,
    wires: Arc<Mutex<Wires>>,
}

impl Network {
    pub fn honest(validators: u16) -> Self {
        Self::new(validators, |_| None, |_, folder| folder)
    }

    /// Its lines have 500 Mbit/s each way, and lose 0.1%.
    pub fn new(
        validators: u16,
        mut tamper: impl FnMut(ValidatorId) -> Option<Tamper>,
        mut disk: impl FnMut(ValidatorId, Arc<dyn Folder>) -> Arc<dyn Folder>,
    ) -> Self {
        let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(0, rules, |_| String::new());
        let committee = Arc::new(Committee::new(genesis).unwrap());
        let wires = Arc::new(Mutex::new(Wires {
            ports: (0..validators).map(|_| Port::default()).collect(),
            loss: 0.001,
            mbit_s: 500.0,
            overflows: 0,
            rng: StdRng::seed_from_u64(0),
            sent: 0,
            log: Arc::default(),
        }));
        let start = |me| {
            let secret = Secret::test_validator(0, me);
            let link = Link::new(committee.clone(), secret, me, me.into(), Instant::now());
            let ((carrier, calls), folder) = (lattice_carrier::channel(), Arc::default());
            let its = disk(me, Arc::<MemoryFolder>::clone(&folder));
            let (mut porter, dock) = Porter::new(me, &link, &committee, calls, its);
            if let Some(tamper) = tamper(me) {
                porter.tamper_with(tamper);
                wires.lock().unwrap().ports[usize::from(me)].is_liar = true;
            }
            tokio::spawn(porter.run());
            tokio::spawn(run_loop(link, dock, Cable(me.into(), wires.clone()), committee.clone()));
            (carrier, folder)
        };
        let (carriers, folders) = (0..validators).map(start).unzip();
        Self { carriers, folders, committee, wires }
    }

    pub fn wires(&self) -> MutexGuard<'_, Wires> {
        self.wires.lock().unwrap()
    }

    /// Since the last call.
    pub fn bytes_sent(&self) -> Vec<usize> {
        self.wires().ports.iter_mut().map(|port| std::mem::take(&mut port.bytes_sent)).collect()
    }

    pub fn block(&self, shard: u16, length: usize) -> (Key, Bytes) {
        let mut bytes = vec![0; length];
        self.wires().rng.fill_bytes(&mut bytes);
        (Key { shard, content: Content::of(&bytes).unwrap() }, bytes.into())
    }

    /// `None` closes the block.
    pub fn log(&self, key: Key, holders: Option<Vec<ValidatorId>>) {
        let wires = &mut *self.wires();
        let mut open = Open::clone(&wires.log);
        match holders {
            Some(holders) => open.0.insert(key, holders),
            None => open.0.remove(&key),
        };
        wires.log = Arc::new(open);
        wires.ports.iter_mut().filter_map(|port| port.waker.take()).for_each(Waker::wake);
    }

    pub fn give(&self, holder: ValidatorId, (key, bytes): &(Key, Bytes)) {
        self.folders[usize::from(holder)].copies().insert(*key, bytes.clone());
    }

    pub fn submit(&self, door: ValidatorId, block: &(Key, Bytes)) {
        self.give(door, block);
        self.carriers[usize::from(door)].spread(block.0, block.1.clone());
    }

    /// How long each waits for the right bytes.
    pub async fn fetch(
        &self,
        askers: impl IntoIterator<Item = ValidatorId>,
        (key, bytes): &(Key, Bytes),
        purpose: Purpose,
    ) -> Vec<Duration> {
        let began = Instant::now();
        let fetch = async |asker: ValidatorId| {
            let fetch = self.carriers[usize::from(asker)].fetch(*key, purpose);
            let got = tokio::time::timeout(secs(120), fetch).await.expect("it never came");
            assert!(got.as_ref() == Some(bytes));
            assert!(purpose == Purpose::Client || self.folders[usize::from(asker)].has(key));
            began.elapsed()
        };
        join_all(askers.into_iter().map(fetch)).await
    }

    /// Blocks go to honest doors, and are logged 300 ms later. Returns the waits of their runners, sorted.
    pub async fn traffic(
        &self,
        blocks: u32,
        gap: Duration,
        length: usize,
        runs: usize,
    ) -> Vec<Duration> {
        let up = |id: &ValidatorId| {
            let port = &self.wires().ports[usize::from(*id)];
            !port.is_down && !port.is_liar
        };
        let up = Vec::from_iter(self.committee.seats().ids().filter(up));
        let block = async |nth: u32| {
            sleep(gap * nth).await;
            let block = self.block(nth as u16 % 8, length);
            let drawn = rand::seq::index::sample(&mut self.wires().rng, up.len(), runs + 1);
            let drawn = Vec::from_iter(drawn.into_iter().map(|index| up[index]));
            self.submit(drawn[0], &block);
            sleep(ms(300)).await;
            self.log(block.0, Some(Vec::new()));
            let waits = self.fetch(drawn[1..].to_vec(), &block, Purpose::Run).await;
            self.log(block.0, None);
            self.folders.iter().for_each(|folder| drop(folder.copies().remove(&block.0)));
            waits
        };
        let mut waits = join_all((0..blocks).map(block)).await.concat();
        waits.sort();
        waits
    }
}
