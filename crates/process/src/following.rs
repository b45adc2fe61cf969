//! A follower's process. It casts no vote that clients could hold up, so all share its threads.

use crate::{Process, logs, runtimes};
use anyhow::Context;
use lattice_follower::Follower;
use lattice_link::raise_descriptors;
use lattice_protocol::Committee;
use lattice_store::Disk;
use std::{io, net::SocketAddr, sync::Arc};
use tokio::{
    net::{TcpListener, TcpSocket},
    runtime::Builder,
};

const MOST_THREADS: usize = 8;
/// For the disk. Each upstream's name may take one more.
const HELPERS: usize = 16;
/// More than its limits on connections can use.
const WANTED_DESCRIPTORS: u64 = 20_000;
/// Thousands of streams resume at once after a restart.
const BACKLOG: u32 = 4096;

impl Process {
    /// Runs a follower until SIGTERM or SIGINT, or until its disk fails.
    pub fn follow(
        self,
        api: SocketAddr,
        genesis: Arc<Committee>,
        disk: Arc<dyn Disk>,
        upstreams: &[String],
    ) -> anyhow::Result<()> {
        let network = *genesis.id();
        let capacity = lattice_follower::capacity(raise_descriptors(WANTED_DESCRIPTORS)?);
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads);
        let runtime = runtimes::with_helpers(builder, HELPERS + upstreams.len())?;
        let outcome = runtime.block_on(async {
            let follower = Follower::open(genesis, disk, upstreams, logs::dropped_lines)?;
            let listener = listen(api).with_context(|| format!("cannot serve HTTP on {api}"))?;
            let (api, most_streams) = (listener.local_addr()?, capacity.event_streams.capacity);
            let router = lattice_follower::router(follower.clone(), capacity);
            tokio::spawn(lattice_api::serve_within(capacity.connections, listener, router));
            tracing::info!(%network, %api, most_streams, "started");
            tokio::select! {
                error = follower.run() => Err(error).context("the follower stopped"),
                Ok(signal) = self.stop => {
                    tracing::info!(signal, "stopped");
                    Ok(())
                }
            }
        });
        runtime.shutdown_background();
        logs::flush();
        outcome
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
