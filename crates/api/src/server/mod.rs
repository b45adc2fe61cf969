//! Accepts connections and holds each client to the limits.

mod admission;
mod bulk;
mod connections;
mod hang_up;
mod leases;
mod transfers;
mod turns;
mod upload;

pub(crate) use admission::{Admission, Weight, admit};
pub(crate) use bulk::BulkReader;
pub(crate) use hang_up::HalfClose;
pub use leases::{Lease, Leases, Peer};
pub(crate) use transfers::{Room, Transfers};
pub(crate) use upload::receive;

use crate::limits::{self, Allowance};
use axum::{
    Extension, Router,
    http::{HeaderValue, header::CACHE_CONTROL},
    middleware::map_response,
    response::Response,
    serve::Listener,
};
use connections::Connections;
use hang_up::Watched;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use std::convert::Infallible;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinHandle,
};
use tower_layer::Layer;

/// Serves [`crate::router`] until dropped. `axum::serve` has no timeouts or connection limit.
pub async fn serve(listener: TcpListener, router: Router) -> Infallible {
    serve_within(limits::CONNECTIONS, listener, router).await
}

/// [`serve`], with another limit than a validator's.
pub async fn serve_within(
    connections: Allowance,
    mut listener: TcpListener,
    router: Router,
) -> Infallible {
    let router = router.layer(map_response(forbid_caching));
    let mut connections = Connections::<JoinHandle<()>>::new(connections);
    let (ends, mut ended) = mpsc::unbounded_channel();
    let mut number = 0;
    loop {
        let (stream, address) = Listener::accept(&mut listener).await;
        while let Ok((peer, number)) = ended.try_recv() {
            connections.remove(peer, number);
        }
        let peer = Peer::from(address.ip());
        match connections.make_room(peer) {
            connections::Room::Free => {}
            connections::Room::InPlaceOf(other) => {
                other.abort();
                // Only then is its descriptor free.
                _ = other.await;
            }
            connections::Room::None => {
                tracing::debug!(%address, "closed a connection over the limit");
                continue;
            }
        }
        number += 1;
        let (router, ends) = (router.clone(), ends.clone());
        let conversation = tokio::spawn(async move {
            if let Err(error) = converse(stream, peer, router).await {
                tracing::debug!(%address, %error, "a connection ended badly");
            }
            _ = ends.send((peer, number));
        });
        connections.insert(peer, number, conversation);
    }
}

/// A cache may keep a 200 or a 404 that says nothing. A 404 or a last page is outdated within a
/// height, and even a verdict's answer changes if its network is continued.
async fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

async fn converse(stream: TcpStream, peer: Peer, router: Router) -> anyhow::Result<()> {
    // Otherwise an event can wait 40 ms for the acknowledgement of the one before.
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(limits::UNREAD_TIMEOUT))?;
    let half_close = HalfClose::default();
    let stream = Watched::new(stream, half_close.clone());
    let service = TowerToHyperService::new((Extension(peer), Extension(half_close)).layer(router));
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits::HEAD_TIMEOUT)
        .half_close(true)
        .max_buf_size(limits::HEAD_BYTES)
        // Bodies are then queued, not copied, so each keeps its lease until it is sent.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service);
    Ok(connection.await?)
}
