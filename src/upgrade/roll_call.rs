//! Who is running an earlier release right now.

use futures::{StreamExt, stream};
use lattice_link::{DATAGRAM_BYTES, Mismatch};
use lattice_protocol::{Committee, Signers, ValidatorId};
use std::{cell::RefCell, collections::BTreeSet, io, net::SocketAddr, time::Duration};
use tokio::{
    net::{UdpSocket, lookup_host},
    time::{Instant, sleep, timeout},
};

/// A peer answers one stranger a second, and others may be asking too.
const LASTS: Duration = Duration::from_secs(3);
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

/// Whether a quorum without `me` answers as an earlier release, each from its seat's address.
pub async fn finds_earlier_quorum(
    committee: &Committee,
    me: ValidatorId,
    listen: SocketAddr,
) -> io::Result<bool> {
    let socket = UdpSocket::bind(listen).await?;
    let question = Mismatch::question(committee.history(), me);
    let (asked, answered) = (RefCell::new(BTreeSet::new()), RefCell::new(Signers::default()));
    let plain = |address: SocketAddr| (address.ip().to_canonical(), address.port());
    let ask = async |seat| {
        let name = &committee.genesis().validators[usize::from(seat)].address;
        for address in lookup_host(name).await.into_iter().flatten() {
            asked.borrow_mut().insert((seat, plain(address)));
            _ = socket.send_to(&question, address).await;
        }
    };
    let asking = async {
        loop {
            let is_silent = |&seat: &ValidatorId| seat != me && !answered.borrow().contains(seat);
            let silent = stream::iter(committee.seats().ids().filter(is_silent));
            silent.for_each_concurrent(LOOKUPS_AT_ONCE, &ask).await;
            sleep(ROUNDS_APART).await;
        }
    };
    let listening = async {
        let mut datagram = [0; DATAGRAM_BYTES];
        while !committee.seats().has_quorum(&answered.borrow()) {
            let (length, source) = socket.recv_from(&mut datagram).await?;
            let answer = Mismatch::of_release(&datagram[..length], committee.history(), me);
            if let Some(seat) = answer.filter(|it| it.release().is_lt()).map(|it| it.peer())
                && asked.borrow().contains(&(seat, plain(source)))
            {
                answered.borrow_mut().insert(seat);
            }
        }
        Ok(true)
    };
    tokio::select! {
        found = listening => found,
        _ = timeout(LASTS, asking) => Ok(false),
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
        tokio::join!(finds_earlier_quorum(&committee, 0, addresses[0]), answering).0.unwrap()
    }

    #[tokio::test]
    async fn only_a_whole_quorum_of_others_on_an_earlier_release_counts() {
        let old = MESSAGES_VERSION - 1;
        let with = |third| finds([(1, old, 1), (2, old, 2), third]);
        let found = tokio::join!(with((3, old, 3)), with((3, old, 2)), with((3, old + 2, 3)));
        assert_eq!(found, (true, false, false));
    }
}
