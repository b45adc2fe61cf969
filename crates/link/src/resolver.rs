//! Looks names up with the system's resolver, which blocks a thread and cannot be called off.

use crate::addresses::AT_ONCE;
use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
};
use tokio::{
    net::lookup_host,
    sync::{Semaphore, oneshot},
};

/// The runtime's threads for blocking work, of which it takes [`AT_ONCE`] at most.
#[derive(Clone)]
pub struct Resolver(Arc<Semaphore>);

impl Resolver {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }

    /// While slow names hold those threads, another gets one of its own that ends with it. If the
    /// process can have no more, it waits.
    pub async fn look_up(self, peer: String) -> io::Result<Vec<SocketAddr>> {
        if self.0.available_permits() == 0 {
            let (peer, (done, found)) = (peer.clone(), oneshot::channel());
            let look_up = move || _ = done.send(peer.to_socket_addrs().map(Vec::from_iter));
            // A refused thread drops `done`.
            _ = thread::Builder::new().name("slow-names".into()).spawn(look_up);
            if let Ok(found) = found.await {
                return found;
            }
        }
        let _thread = self.0.acquire().await;
        Ok(lookup_host(peer).await?.collect())
    }
}
