//! Who is running which release right now.

use anyhow::Context;
use futures::{StreamExt, stream};
use lattice_link::{DATAGRAM_BYTES, Mismatch};
use lattice_node::Census;
use lattice_protocol::{Committee, Signers, ValidatorId};
use std::{cell::RefCell, collections::BTreeSet, io, net::SocketAddr, time::Duration};
use tokio::{
    net::{UdpSocket, lookup_host},
    time::{Instant, sleep, timeout},
};

/// A peer answers one stranger a second, and others may be asking too.
pub const LASTS: Duration = Duration::from_secs(3);
/// Ready nodes stop their children within seconds of each other. If too few do, the previous release
/// needs 33 s more for its cold start, and all of that must fit a minute.
const MUSTER_LASTS: Duration = Duration::from_secs(10);
const ROUNDS_APART: Duration = Duration::from_millis(350);
const LOOKUPS_AT_ONCE: usize = 32;
/// The child of a node that was killed ends a moment after it, or once its sync has returned.
const PORT_AWAITED_FOR: Duration = Duration::from_secs(10);

/// Whoever binds it next reports that it is still taken.
pub async fn await_free_port(listen: SocketAddr) {
    let deadline = Instant::now() + PORT_AWAITED_FOR;
    let is_taken = |error: io::Error| error.kind() == io::ErrorKind::AddrInUse;
    while UdpSocket::bind(listen).await.is_err_and(is_taken) && Instant::now() < deadline {
        sleep(Duration::from_millis(50)).await;
    }
}

/// Asks every other seat in rounds.
pub struct RollCall<'a> {
    committee: &'a Committee,
    me: ValidatorId,
    socket: UdpSocket,
    asked: RefCell<BTreeSet<(ValidatorId, SocketAddr)>>,
}

fn plain(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

impl<'a> RollCall<'a> {
    pub async fn at(
        listen: SocketAddr,
        committee: &'a Committee,
        me: ValidatorId,
    ) -> anyhow::Result<Self> {
        let socket = UdpSocket::bind(listen).await;
        let socket = socket.with_context(|| format!("cannot listen on UDP {listen}"))?;
        Ok(Self { committee, me, socket, asked: <_>::default() })
    }

    /// Whether a quorum of others answers as an earlier release, each from its seat's address.
    pub async fn finds_earlier_quorum(self, within: Duration) -> io::Result<bool> {
        let (history, quorum) = (self.committee.history(), self.committee.seats().quorum());
        let answerer = |datagram: &[u8], source| {
            let answer = Mismatch::of_release(datagram, history, self.me)?;
            let is_asked = self.asked.borrow().contains(&(answer.peer(), plain(source)));
            (answer.release().is_lt() && is_asked).then_some(answer.peer())
        };
        let questions = |_| vec![Mismatch::question(history, self.me)];
        Ok(self.count((quorum, within), questions, answerer).await? >= quorum)
    }

    /// How many others run a node of this release. It stops once they leave no quorum to another.
    pub async fn count_on_this_release(self, census: &Census) -> io::Result<usize> {
        let (enough, questions) =
            (self.committee.seats().faulty() + 1, |it| vec![census.question(it)]);
        self.count((enough, LASTS), questions, |datagram, _| census.answerer(datagram)).await
    }

    /// Whether a quorum runs this release, or is mustering too. A forger can only make a switch go
    /// ahead that a quorum has signed.
    pub async fn muster(self, census: &Census) -> io::Result<bool> {
        let (history, seats) = (self.committee.history(), self.committee.seats());
        let needed = seats.quorum() - usize::from(seats.contains(self.me));
        let questions = |seat| vec![Mismatch::question(history, self.me), census.question(seat)];
        let answerer = |datagram: &[u8], _| {
            Mismatch::questioner(datagram, history).or_else(|| census.answerer(datagram))
        };
        let has_quorum = self.count((needed, MUSTER_LASTS), questions, answerer).await? >= needed;
        if has_quorum {
            // The last to come has yet to hear this node.
            _ = timeout(LASTS, self.ask(|_| true, &questions)).await;
        }
        Ok(has_quorum)
    }

    async fn ask(
        &self,
        is_due: impl Fn(ValidatorId) -> bool,
        questions: &impl Fn(ValidatorId) -> Vec<Vec<u8>>,
    ) {
        let ask = async |seat| {
            let name = &self.committee.genesis().validators[usize::from(seat)].address;
            for address in lookup_host(name).await.into_iter().flatten() {
                self.asked.borrow_mut().insert((seat, plain(address)));
                for question in questions(seat) {
                    _ = self.socket.send_to(&question, address).await;
                }
            }
        };
        let due = self.committee.seats().ids().filter(|&seat| seat != self.me && is_due(seat));
        stream::iter(due).for_each_concurrent(LOOKUPS_AT_ONCE, &ask).await;
    }

    async fn count(
        &self,
        (enough, within): (usize, Duration),
        questions: impl Fn(ValidatorId) -> Vec<Vec<u8>>,
        answerer: impl Fn(&[u8], SocketAddr) -> Option<ValidatorId>,
    ) -> io::Result<usize> {
        let answered = RefCell::new(Signers::default());
        let asking = async {
            loop {
                self.ask(|seat| !answered.borrow().contains(seat), &questions).await;
                sleep(ROUNDS_APART).await;
            }
        };
        let listening = async {
            let mut datagram = [0; DATAGRAM_BYTES];
            let is_peer =
                |&seat: &ValidatorId| seat != self.me && self.committee.seats().contains(seat);
            while answered.borrow().count() < enough {
                let (length, source) = self.socket.recv_from(&mut datagram).await?;
                if let Some(seat) = answerer(&datagram[..length], source).filter(is_peer) {
                    answered.borrow_mut().insert(seat);
                }
            }
            io::Result::Ok(())
        };
        tokio::select! {
            heard = listening => heard?,
            _ = timeout(within, asking) => {}
        }
        Ok(answered.into_inner().count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_link::MESSAGES_VERSION;
    use lattice_protocol::{Genesis, Rules};

    /// Seat 0 of four asks. Each answer names a seat and a version, and comes from a seat's address.
    async fn finds(answers: [(u16, u16, usize); 3]) -> bool {
        let sockets = [(); 4].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(1, rules, |seat| addresses[usize::from(seat)].to_string());
        let (committee, [own, peers @ ..]) = (Committee::new(genesis).unwrap(), sockets);
        drop(own);
        let answering = async {
            sleep(ROUNDS_APART).await;
            for (seat, version, from) in answers {
                let network = &committee.history().0[..4];
                let refusal = [&version.to_be_bytes(), network, &seat.to_be_bytes()].concat();
                peers[from - 1].send_to(&refusal, addresses[0]).unwrap();
            }
        };
        let call = RollCall::at(addresses[0], &committee, 0).await.unwrap();
        tokio::join!(call.finds_earlier_quorum(LASTS), answering).0.unwrap()
    }

    #[tokio::test]
    async fn only_a_whole_quorum_of_others_on_an_earlier_release_counts() {
        let old = MESSAGES_VERSION - 1;
        let with = |third| finds([(1, old, 1), (2, old, 2), third]);
        let found = tokio::join!(with((3, old, 3)), with((3, old, 2)), with((3, old + 2, 3)));
        assert_eq!(found, (true, false, false));
    }

    /// Which of four seats hear a quorum, if these muster after so many half rounds. Seat 3 may pretend to.
    async fn mustered(delays: &[u32], has_liar: bool) -> Vec<bool> {
        let host = [127, rand::random_range(1..255), rand::random(), 3];
        let address = |seat| SocketAddr::from((host, 7600 + seat));
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(1, rules, |seat| address(seat).to_string());
        let committee = std::sync::Arc::new(Committee::new(genesis).unwrap());
        let muster = async |(seat, &delay): (u16, &u32)| {
            sleep(delay * ROUNDS_APART / 2).await;
            let call = RollCall::at(address(seat), &committee, seat).await.unwrap();
            if has_liar {
                let claim = Mismatch::question(committee.history(), 3);
                call.socket.send_to(&claim, address(seat)).await.unwrap();
            }
            call.muster(&Census::new(&committee, [0; 32]).unwrap()).await.unwrap()
        };
        futures::future::join_all((0..).zip(delays).map(muster)).await
    }

    #[tokio::test]
    async fn a_quorum_musters_in_any_order_and_fewer_never_do() {
        let outcomes = tokio::join!(
            mustered(&[0, 0, 0], false),
            mustered(&[0, 1, 5], false),
            mustered(&[3, 0, 3], false),
            mustered(&[0, 1], false)
        );
        assert_eq!(outcomes, (vec![true; 3], vec![true; 3], vec![true; 3], vec![false; 2]));
    }

    /// No count can tell a liar who will stay away (`journal/a-failed-switch.md`).
    #[tokio::test]
    #[should_panic(expected = "two of four gave up the previous release")]
    async fn known_issue_a_liar_cannot_lead_too_few_into_a_switch() {
        let mustered = mustered(&[0, 0], true).await;
        assert_eq!(mustered, [false; 2], "two of four gave up the previous release");
    }
}
