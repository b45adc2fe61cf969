//! Where each validator is. Names are looked up in the background, so that one operator's lapsed
//! or slow name cannot keep the others from starting.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

const RETRY: Duration = Duration::from_secs(10);
const REFRESH: Duration = Duration::from_secs(300);
/// A look-up takes a thread. Spaced out, the quick ones share a few.
const SPACING: Duration = Duration::from_millis(1);

pub(super) struct Addresses {
    known: Vec<watch::Receiver<Option<SocketAddr>>>,
    doubts: Vec<Arc<Notify>>,
    /// Dropping it ends the look-ups.
    _followers: JoinSet<()>,
}

impl Addresses {
    /// Each of `peers` is `HOST:PORT`. Only addresses of the IP version of `own` are of use.
    pub fn new<F: Future<Output = io::Result<Vec<SocketAddr>>> + Send>(
        own: SocketAddr,
        peers: impl Iterator<Item = String>,
        look_up: impl Fn(String) -> F + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let (mut known, mut doubts, mut followers) = (Vec::new(), Vec::new(), JoinSet::new());
        for peer in peers {
            let literal = peer.parse().ok().map(|address| usable(own, vec![address])).transpose();
            let literal = literal.map_err(|cause| {
                io::Error::other(format!("cannot use the address {peer}: {cause}"))
            })?;
            let (address, receiver) = watch::channel(literal);
            let doubt = Arc::new(Notify::new());
            known.push(receiver);
            doubts.push(doubt.clone());
            if literal.is_none() {
                let (delay, look_up) = (SPACING * followers.len() as u32, look_up.clone());
                followers.spawn(async move {
                    sleep(delay).await;
                    follow(own, peer, address, &doubt, look_up).await;
                });
            }
        }
        Ok(Self { known, doubts, _followers: followers })
    }

    /// Looks the peer's name up now, if it has one.
    pub fn doubt(&self, peer: usize) {
        self.doubts[peer].notify_one();
    }

    /// `None` until the peer's name has resolved.
    pub fn of(&self, peer: usize) -> Option<SocketAddr> {
        *self.known[peer].borrow()
    }
}

fn usable(own: SocketAddr, found: Vec<SocketAddr>) -> io::Result<SocketAddr> {
    let same_version = found.into_iter().find(|address| address.is_ipv4() == own.is_ipv4());
    same_version.ok_or_else(|| io::Error::other(format!("it is of another IP version than {own}")))
}

/// A failed look-up leaves the last address in use.
async fn follow<F: Future<Output = io::Result<Vec<SocketAddr>>>>(
    own: SocketAddr,
    peer: String,
    address: watch::Sender<Option<SocketAddr>>,
    doubt: &Notify,
    look_up: impl Fn(String) -> F,
) {
    let mut is_failing = false;
    loop {
        let found = look_up(peer.clone()).await.and_then(|found| usable(own, found));
        match &found {
            Ok(found) => {
                if let Some(old) = address.send_replace(Some(*found)).filter(|old| old != found) {
                    tracing::info!(peer, %old, new = %found, "a peer has moved");
                }
            }
            Err(_) if is_failing => {}
            Err(cause) => tracing::warn!(peer, %cause, "cannot resolve a peer; trying again"),
        }
        is_failing = found.is_err();
        _ = timeout(if is_failing { RETRY } else { REFRESH }, doubt.notified()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_that_fails_or_hangs_holds_up_no_other_and_is_followed_when_it_returns() {
        let (directory, entry) = watch::channel(None);
        let look_up = move |name: String| {
            let found = *entry.borrow();
            async move {
                match &*name {
                    "hung:1" => std::future::pending().await,
                    "lapsed:1" => found.map(|port| vec![at(port)]).ok_or(io::Error::other("gone")),
                    _ => Ok(vec!["[::1]:3".parse().unwrap(), at(3)]),
                }
            }
        };
        let peers = ["hung:1", "lapsed:1", "good:3", "127.0.0.1:4"].into_iter().map(String::from);
        let addresses = Addresses::new(at(9), peers, look_up).unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!([0, 1, 2, 3].map(|v| addresses.of(v)), [None, None, Some(at(3)), Some(at(4))]);

        for (entry, wait, port) in [(Some(1), RETRY, 1), (Some(2), REFRESH, 2), (None, REFRESH, 2)]
        {
            directory.send_replace(entry);
            sleep(wait).await;
            assert_eq!(addresses.of(1), Some(at(port)));
        }

        for port in [5, 6] {
            directory.send_replace(Some(port));
            addresses.doubt(1);
            sleep(SPACING).await;
            assert_eq!(addresses.of(1), Some(at(port)), "a doubted name is looked up at once");
        }
    }

    #[tokio::test]
    async fn an_address_that_can_never_work_is_refused() {
        let peers = ["[::1]:4".to_owned()].into_iter();
        let error = Addresses::new(at(9), peers, |_| async { Ok(Vec::new()) }).err().unwrap();
        assert!(error.to_string().contains("[::1]:4: it is of another IP version"), "{error}");
    }
}
