//! Where each validator is. Names are looked up in the background, so that one operator's lapsed
//! or slow name cannot keep the others from starting.

use crate::timers::{FAILED_NAME_KEPT_FOR, NAME_KEPT_FOR, SLOW_LOOK_UP};
use std::{
    collections::{HashMap, VecDeque},
    io,
    net::{IpAddr, SocketAddr},
    pin::{Pin, pin},
    sync::Arc,
};
use tokio::{
    sync::{Notify, Semaphore, watch},
    task::JoinSet,
    time::timeout,
};

/// A look-up takes a thread, so only this many run at once, apart from slow ones.
pub const AT_ONCE: usize = 4;
/// With those, under the usual limit on open files. A look-up cannot be called off.
const WITH_THE_SLOW: usize = 40;
/// At a start no name is known to be slow, and a third of a large network's may hang.
const MOST_WITH_THE_SLOW: usize = 400;
const SOCKETS_OF_A_LOOK_UP: u64 = 3;
const USUAL_DESCRIPTORS: u64 = 1024;
pub(super) const WANTED_DESCRIPTORS: u64 = 4096;
/// Of names that were slow last time, so that hung names leave room for the others.
const SLOW_AGAIN: usize = 16;
/// Enough for all that a seat has had, and for a newcomer's.
const OTHER_HOSTS: usize = 8;
/// Of one name. Each is sent a copy of every small datagram, until one has answered.
const MOST_ADDRESSES: usize = 16;

type LookUp = Arc<dyn Fn(String) -> Pin<Box<dyn Future<Output = Found> + Send>> + Send + Sync>;
type Found = io::Result<Vec<SocketAddr>>;

/// Validators with the same host name share one.
struct Host {
    addresses: watch::Receiver<Vec<SocketAddr>>,
    doubt: Arc<Notify>,
    /// Dropping it ends the look-ups.
    _follower: JoinSet<()>,
}

impl Host {
    fn at(&self, port: u16) -> Vec<SocketAddr> {
        self.addresses.borrow().iter().map(|&address| with_port(address, port)).collect()
    }
}

fn with_port(mut address: SocketAddr, port: u16) -> SocketAddr {
    address.set_port(port);
    address
}

pub(super) struct Addresses {
    own: SocketAddr,
    look_up: LookUp,
    places: Arc<Places>,
    hosts: HashMap<String, Arc<Host>>,
    /// Each validator's host, and its port there.
    known: Vec<Option<(Arc<Host>, u16)>>,
    /// For validators whose host has several addresses, the one at which each has answered.
    answered: HashMap<usize, SocketAddr>,
    /// By validator, the hosts at which it was last sought, which are kept looked up.
    others: HashMap<usize, VecDeque<Arc<Host>>>,
}

impl Addresses {
    /// Each of `peers` is `HOST:PORT`. Only addresses that `own` can send to are of use.
    /// `descriptors` is the limit on open files.
    pub fn new<F: Future<Output = Found> + Send + 'static>(
        own: SocketAddr,
        descriptors: u64,
        peers: impl Iterator<Item = String>,
        look_up: impl Fn(String) -> F + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let look_up: LookUp = Arc::new(move |peer| Box::pin(look_up(peer)));
        let (places, hosts, known) =
            (Arc::new(Places::new(descriptors)), HashMap::new(), Vec::new());
        let (answered, others) = <_>::default();
        let mut addresses = Self { own, look_up, places, hosts, known, answered, others };
        addresses.known =
            peers.map(|peer| addresses.locate(peer).map(Some)).collect::<io::Result<_>>()?;
        Ok(addresses)
    }

    /// If `address` can never work, the old one stays.
    pub fn set(&mut self, peer: usize, address: String) -> io::Result<()> {
        self.known.resize(self.known.len().max(peer + 1), None);
        self.known[peer] = Some(self.locate(address)?);
        self.hosts.retain(|_, host| Arc::strong_count(host) > 1);
        Ok(())
    }

    /// Every id that has an address lies below this.
    pub fn id_space(&self) -> usize {
        self.known.len()
    }

    /// What `address`, at which `peer` may be, stands for. Empty until its name has resolved.
    pub fn elsewhere(&mut self, peer: usize, address: &str) -> Vec<SocketAddr> {
        let Ok((host, port)) = self.locate(address.into()) else { return Vec::new() };
        let others = self.others.entry(peer).or_default();
        others.retain(|other| !Arc::ptr_eq(other, &host));
        others.push_front(host.clone());
        if others.len() > OTHER_HOSTS {
            others.pop_back();
            self.hosts.retain(|_, host| Arc::strong_count(host) > 1);
        }
        host.at(port)
    }

    fn locate(&mut self, peer: String) -> io::Result<(Arc<Host>, u16)> {
        let literal = peer.parse().ok().map(|address| usable(self.own, vec![address])).transpose();
        let literal = literal
            .map_err(|cause| io::Error::other(format!("cannot use the address {peer}: {cause}")))?;
        // Without a port, the look-up fails and says so.
        let parts = peer.rsplit_once(':').and_then(|(name, p)| Some((name, p.parse().ok()?)));
        let (name, port) = parts.unwrap_or((&peer, 0));
        let host = self.hosts.entry(name.to_owned()).or_insert_with(|| {
            let (sender, addresses) = watch::channel(literal.clone().unwrap_or_default());
            let doubt = Arc::<Notify>::default();
            let mut follower = JoinSet::new();
            if literal.is_none() {
                let (places, look_up) = (self.places.clone(), self.look_up.clone());
                follower.spawn(follow(
                    self.own,
                    peer.clone(),
                    sender,
                    doubt.clone(),
                    places,
                    look_up,
                ));
            }
            Arc::new(Host { addresses, doubt, _follower: follower })
        });
        Ok((host.clone(), port))
    }

    /// Looks the peer's names up now, if it has any, and tries all their addresses again.
    pub fn doubt(&mut self, peer: usize) {
        self.answered.remove(&peer);
        let in_use = self.known.get(peer).into_iter().flatten().map(|(host, _)| host);
        let hosts = self.others.get(&peer).into_iter().flatten().chain(in_use);
        hosts.for_each(|host| host.doubt.notify_one());
    }

    /// The address that has answered, or else the first. `None` until the peer's name has resolved.
    pub fn of(&self, peer: usize) -> Option<SocketAddr> {
        let (host, port) = self.known.get(peer)?.as_ref()?;
        let first = || Some(with_port(*host.addresses.borrow().first()?, *port));
        self.answering(peer).or_else(first)
    }

    /// All addresses of the peer's name, if it has several and none has answered.
    pub fn untried(&self, peer: usize) -> Vec<SocketAddr> {
        let several = self.known.get(peer).and_then(Option::as_ref);
        let several = several.filter(|(host, _)| host.addresses.borrow().len() > 1);
        let untried = several.filter(|_| self.answering(peer).is_none());
        untried.map(|(host, port)| host.at(*port)).unwrap_or_default()
    }

    /// The first answer wins, since its path is the quickest. Says whether this was it.
    pub fn keep(&mut self, peer: usize, address: SocketAddr) -> bool {
        let same = |it: &SocketAddr| (it.ip(), it.port()) == (address.ip(), address.port());
        let first = self.untried(peer).into_iter().find(same);
        self.answered.extend(first.map(|address| (peer, address)));
        first.is_some()
    }

    fn answering(&self, peer: usize) -> Option<SocketAddr> {
        let ((host, port), answered) =
            (self.known.get(peer)?.as_ref()?, *self.answered.get(&peer)?);
        let is_named = host.addresses.borrow().iter().any(|&it| with_port(it, *port) == answered);
        is_named.then_some(answered)
    }
}

struct Places {
    quick: Semaphore,
    all: Semaphore,
    slow_again: Semaphore,
}

impl Places {
    fn new(descriptors: u64) -> Self {
        let spare = descriptors.min(WANTED_DESCRIPTORS).saturating_sub(USUAL_DESCRIPTORS);
        let all = MOST_WITH_THE_SLOW.min(WITH_THE_SLOW + (spare / SOCKETS_OF_A_LOOK_UP) as usize);
        let [quick, all, slow_again] = [AT_ONCE, all, SLOW_AGAIN].map(Semaphore::new);
        Self { quick, all, slow_again }
    }

    /// Runs `work` once there is room, and says whether it took longer than [`SLOW_LOOK_UP`].
    async fn in_turn<T>(&self, was_slow: bool, work: impl Future<Output = T>) -> (T, bool) {
        let _slow_place = if was_slow { Some(self.slow_again.acquire().await) } else { None };
        let _place = self.all.acquire().await;
        let (quick_place, mut work) = (self.quick.acquire().await, pin!(work));
        let quick = timeout(SLOW_LOOK_UP, &mut work).await;
        drop(quick_place);
        match quick {
            Ok(done) => (done, false),
            Err(_) => (work.await, true),
        }
    }
}

/// A socket on `[::]` takes both IP versions, and any other only its own.
fn usable(own: SocketAddr, found: Vec<SocketAddr>) -> io::Result<Vec<SocketAddr>> {
    let reachable = found.into_iter().filter_map(|address| match address.ip() {
        _ if address.is_ipv4() == own.is_ipv4() => Some(address),
        IpAddr::V4(ip) if own.ip().is_unspecified() => {
            Some((ip.to_ipv6_mapped(), address.port()).into())
        }
        _ => None,
    });
    let reachable = Vec::from_iter(reachable.take(MOST_ADDRESSES));
    match reachable.is_empty() {
        true => Err(io::Error::other(format!("it is of another IP version than {own}"))),
        false => Ok(reachable),
    }
}

/// A failed look-up leaves the last addresses in use.
async fn follow(
    own: SocketAddr,
    peer: String,
    addresses: watch::Sender<Vec<SocketAddr>>,
    doubt: Arc<Notify>,
    places: Arc<Places>,
    look_up: LookUp,
) {
    let (mut is_failing, mut was_slow) = (false, false);
    loop {
        let found;
        (found, was_slow) = places.in_turn(was_slow, look_up(peer.clone())).await;
        let found = found.and_then(|found| usable(own, found));
        match &found {
            Ok(found) => {
                let old = addresses.send_replace(found.clone());
                if !old.iter().all(|old| found.contains(old)) {
                    tracing::info!(peer, ?old, new = ?found, "a peer has moved");
                }
            }
            Err(_) if is_failing => {}
            Err(cause) => tracing::warn!(peer, %cause, "cannot resolve a peer; trying again"),
        }
        is_failing = found.is_err();
        let kept_for = if is_failing { FAILED_NAME_KEPT_FOR } else { NAME_KEPT_FOR };
        _ = timeout(kept_for, doubt.notified()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;
    use tokio::time::sleep;

    fn at(host: u8) -> SocketAddr {
        ([127, 0, 0, host], 1).into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_that_fails_or_hangs_holds_up_no_other_and_is_followed_when_it_returns() {
        let (directory, entry) = watch::channel(None);
        let look_up = move |name: String| {
            let found = *entry.borrow();
            async move {
                match &*name {
                    "hung:1" => std::future::pending().await,
                    "lapsed:1" => found.map(|host| vec![at(host)]).ok_or(io::Error::other("gone")),
                    _ => Ok(vec!["[::1]:3".parse().unwrap(), at(3)]),
                }
            }
        };
        let peers = ["hung:1", "lapsed:1", "good:1", "127.0.0.4:1"].into_iter().map(String::from);
        let mut addresses = Addresses::new(at(9), USUAL_DESCRIPTORS, peers, look_up).unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!([0, 1, 2, 3].map(|v| addresses.of(v)), [None, None, Some(at(3)), Some(at(4))]);

        for (entry, wait, host) in [
            (Some(1), FAILED_NAME_KEPT_FOR, 1),
            (Some(2), NAME_KEPT_FOR, 2),
            (None, NAME_KEPT_FOR, 2),
        ] {
            directory.send_replace(entry);
            sleep(wait).await;
            assert_eq!(addresses.of(1), Some(at(host)));
        }

        for host in [5, 6] {
            directory.send_replace(Some(host));
            addresses.doubt(1);
            sleep(SLOW_LOOK_UP).await;
            assert_eq!(addresses.of(1), Some(at(host)), "a doubted name is looked up at once");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_host_is_looked_up_once_and_only_a_few_at_a_time() {
        let begun = Arc::new(AtomicUsize::new(0));
        let counter = begun.clone();
        let look_up = move |name: String| {
            let counter = counter.clone();
            async move {
                counter.fetch_add(1, Relaxed);
                sleep(if name.starts_with("host0") { NAME_KEPT_FOR } else { SLOW_LOOK_UP / 2 })
                    .await;
                Ok(vec![at(7)])
            }
        };
        let peers = (0..900).map(|v| format!("host{:02}:{}", v % 60, 1000 + v));
        let addresses = Addresses::new(at(9), USUAL_DESCRIPTORS, peers, look_up).unwrap();
        sleep(SLOW_LOOK_UP / 4).await;
        assert_eq!(begun.load(Relaxed), AT_ONCE);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(begun.load(Relaxed), 60, "ten hung names hold up no other");
        assert_eq!(addresses.of(899), Some(([127, 0, 0, 7], 1899).into()));
    }

    #[tokio::test(start_paused = true)]
    async fn silent_name_servers_hold_few_threads_and_leave_room_for_a_name_that_works() {
        let (running, most, host) =
            <(Arc<AtomicUsize>, Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
        let counters = (running, most.clone(), host.clone());
        let look_up = move |name: String| {
            let (running, most, host) = counters.clone();
            async move {
                if name != "host0:1" {
                    most.fetch_max(running.fetch_add(1, Relaxed) + 1, Relaxed);
                    sleep(Duration::from_secs(30)).await;
                    running.fetch_sub(1, Relaxed);
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Ok(vec![at(host.load(Relaxed) as u8)])
            }
        };
        let mut addresses = Addresses::new(
            at(9),
            USUAL_DESCRIPTORS,
            (0..900).map(|v| format!("host{v}:1")),
            look_up,
        )
        .unwrap();
        sleep(Duration::from_secs(1000)).await;
        assert_eq!(most.load(Relaxed), WITH_THE_SLOW);
        host.store(5, Relaxed);
        addresses.doubt(0);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(addresses.of(0), Some(at(5)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_soon_finds_a_quorum_whichever_third_of_the_names_hangs() {
        let thirds: [fn(usize) -> bool; 3] = [|v| v < 341, |v| v % 3 == 0, |v| v >= 682];
        for hangs in thirds {
            let look_up = move |name: String| async move {
                if hangs(name.rsplit_once(':').unwrap().1.parse().unwrap()) {
                    sleep(Duration::from_secs(30)).await;
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Ok(vec![at(1)])
            };
            let peers = (0..1023).map(|v| format!("host{v}:{v}"));
            let addresses = Addresses::new(at(9), WANTED_DESCRIPTORS, peers, look_up).unwrap();
            sleep(Duration::from_secs(10)).await;
            assert_eq!((0..1023).filter_map(|v| addresses.of(v)).count(), 682);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_moves_is_found_and_its_old_name_is_let_go() {
        let peers = ["old:1", "127.0.0.4:1"].into_iter().map(String::from);
        let look_up = |name: String| async move { Ok(vec![at(name.len() as u8)]) };
        let mut addresses = Addresses::new(at(9), USUAL_DESCRIPTORS, peers, look_up).unwrap();
        addresses.set(0, "127.0.0.2:1".into()).unwrap();
        addresses.set(1, "newer:1".into()).unwrap();
        assert!(addresses.set(0, "[::1]:1".into()).is_err());
        sleep(SLOW_LOOK_UP).await;
        assert_eq!([0, 1].map(|peer| addresses.of(peer)), [Some(at(2)), Some(at(7))]);
        assert_eq!(addresses.hosts.len(), 2);
    }

    #[tokio::test]
    async fn a_seat_that_the_genesis_lacks_has_no_address_until_it_is_given_one() {
        let peers = ["127.0.0.1:1".to_owned()].into_iter();
        let mut addresses =
            Addresses::new(at(9), USUAL_DESCRIPTORS, peers, |_| async { Ok(Vec::new()) }).unwrap();
        addresses.doubt(3);
        assert_eq!((addresses.of(3), addresses.elsewhere(3, "127.0.0.5:1")), (None, vec![at(5)]));
        addresses.set(3, "127.0.0.4:1".into()).unwrap();
        assert_eq!([0, 2, 3].map(|peer| addresses.of(peer)), [Some(at(1)), None, Some(at(4))]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_address_that_answers_first_is_kept_until_it_is_doubted_or_leaves_its_name() {
        let (directory, entry) = watch::channel(vec![at(1), at(2), at(3)]);
        let look_up = move |_| std::future::ready(Ok(entry.borrow().clone()));
        let peers = ["shared:1", "shared:1"].into_iter().map(String::from);
        let mut addresses = Addresses::new(at(9), USUAL_DESCRIPTORS, peers, look_up).unwrap();
        sleep(SLOW_LOOK_UP).await;
        assert_eq!([4, 2, 3].map(|host| addresses.keep(0, at(host))), [false, true, false]);
        assert_eq!((addresses.of(0), addresses.untried(0).len()), (Some(at(2)), 0));
        assert_eq!((addresses.of(1), addresses.untried(1).len()), (Some(at(1)), 3));
        addresses.doubt(0);
        assert!(addresses.keep(0, at(3)));

        directory.send_replace(vec![at(2), at(1)]);
        sleep(NAME_KEPT_FOR).await;
        assert_eq!(addresses.untried(0), [at(2), at(1)]);
    }

    #[test]
    fn only_a_socket_on_every_ipv6_address_takes_both_versions() {
        let parse = |text: &str| text.parse::<SocketAddr>().unwrap();
        let (six, mapped) = (parse("[::1]:1"), parse("[::ffff:127.0.0.1]:1"));
        let taken = |own| usable(parse(own), vec![six, at(1)]).unwrap();
        assert_eq!(
            ["[::]:9", "[::1]:9", "0.0.0.0:9"].map(taken),
            [vec![six, mapped], vec![six], vec![at(1)]]
        );
    }

    #[tokio::test]
    async fn an_address_that_can_never_work_is_refused() {
        let peers = ["[::1]:4".to_owned()].into_iter();
        let error = Addresses::new(at(9), USUAL_DESCRIPTORS, peers, |_| async { Ok(Vec::new()) })
            .err()
            .unwrap();
        assert!(error.to_string().contains("[::1]:4: it is of another IP version"), "{error}");
    }
}
