//! Host names with several addresses, on real sockets.

use super::*;
use crate::{addresses::Addresses, timers::TICK};
use std::net::SocketAddr;

/// Linux answers on all of 127/8. Each name lists two addresses at which nothing listens, and then
/// the one that works. It is not the source of that validator's datagrams.
#[tokio::test]
async fn two_validators_whose_first_addresses_are_dead_exchange_a_large_message() {
    let free = [(); 2].map(|()| std::net::UdpSocket::bind("0.0.0.0:0").unwrap());
    let ports = free.map(|socket| socket.local_addr().unwrap().port());
    let at = |host: u8, port: u16| SocketAddr::from(([127, 0, 9, host], port));
    let mut ends = [0, 1].map(|me: ValidatorId| {
        let (own, peers) = (at(3, ports[usize::from(me)]), ports.map(|port| format!("v:{port}")));
        let look_up = move |_| async move { Ok(Vec::from([1, 2, 3].map(|host| at(host, 0)))) };
        let peers = Addresses::new(own, 1024, peers.into_iter(), look_up).unwrap();
        (start(me, 1), UdpSocket::among(peers, own, 1 << 20).unwrap(), None)
    });
    let message = Bytes::from(vec![7; 20 * DATAGRAM_BYTES]);
    for _ in 0..300 {
        tokio::time::sleep(TICK).await;
        for (peer, (link, socket, received)) in [1, 0].into_iter().zip(&mut ends) {
            let (now, mut arrived) = (Instant::now(), Datagrams::new());
            let context = &mut Context::from_waker(std::task::Waker::noop());
            while socket.poll_receive(context, &mut |it, _| arrived.push(it.into())).is_ready() {}
            for datagram in arrived {
                *received = link.receive(&datagram, now, socket).or(received.take());
            }
            link.tick(now, socket);
            link.send(&[peer], message.clone(), socket);
        }
        if ends.iter().all(|(_, _, received)| received.is_some()) {
            break;
        }
    }
    for (peer, (_, socket, received)) in [1, 0].into_iter().zip(ends) {
        assert_eq!(received, Some((peer, message.clone())));
        assert_eq!(socket.untried_addresses(peer), []);
    }
}
