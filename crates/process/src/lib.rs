//! The shell of a validator's or follower's process: its threads, signals and logs.

mod ending;
mod following;
mod heap;
mod logs;
mod relay;
mod runtimes;

pub use ending::{exit_soon, replace_with};
pub use logs::{LogFormat, LogWriter, flush as flush_logs, init_logs};
pub use relay::Relay;
pub use tracing::Level;

use anyhow::Context;
use lattice_execution::LaneStats;
use lattice_node::{Handle, Setup};
use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    thread,
};
use tokio::{runtime::Builder, sync::oneshot};

/// Four readers of the disk, the stream of heights, and the measuring of free room.
const HTTP_HELPERS: usize = 6;

/// A process that is to carry a validator or a follower.
pub struct Process {
    stop: oneshot::Receiver<&'static str>,
    /// See [`lattice_node::Node::take_over`].
    pub taken_over_at: Option<u64>,
    /// See [`lattice_node::Node::note_first_start`].
    pub is_first_start: bool,
    /// Starts whatever else needs the node.
    pub on_start: Option<Box<dyn FnOnce(Handle) -> io::Result<()>>>,
}

impl Process {
    /// From now on, signals and panics end it as they do a running validator's.
    pub fn begin() -> io::Result<Self> {
        ending::exit_on_panic();
        heap::keep_freed_blocks();
        Ok(Self {
            stop: ending::watch_signals()?,
            taken_over_at: None,
            is_first_start: false,
            on_start: None,
        })
    }

    /// Runs a validator until SIGTERM or SIGINT, or until it fails. `build` runs inside the runtime of
    /// the calling thread, which then carries the node. HTTP, blocks' data, signals and logs get threads of
    /// their own, so that none of them can hold up a vote, and nothing can hold up a stop.
    pub fn run(
        self,
        api_address: SocketAddr,
        build: impl AsyncFnOnce() -> anyhow::Result<(Setup, Arc<LaneStats>)>,
    ) -> anyhow::Result<()> {
        let mut stop = self.stop;
        let runtime =
            runtimes::with_helpers(Builder::new_current_thread(), lattice_link::LOOK_UPS_AT_ONCE)?;
        let outcome = runtime.block_on(async {
            let (setup, lane) = tokio::select! {
                built = build() => built?,
                Ok(signal) = &mut stop => {
                    tracing::info!(signal, "stopped");
                    return Ok(());
                }
            };
            let listener = TcpListener::bind(api_address)
                .with_context(|| format!("cannot serve HTTP on {api_address}"))?;
            let api = listener.local_addr()?;
            let (handle, mut node) = lattice_node::start(setup)?;
            if let Some(height) = self.taken_over_at {
                node.take_over(height);
            }
            if self.is_first_start {
                node.note_first_start();
            }
            if let Some(porter) = node.take_porter() {
                let runtime = Builder::new_current_thread().enable_time().build()?;
                thread::Builder::new().name("carrier".into()).spawn(move || {
                    lattice_link::prepare_codes();
                    runtime.block_on(porter.run())
                })?;
            }
            let (validator, network) = (handle.validator(), *handle.committee().id());
            self.on_start.map_or(Ok(()), |start| start(handle.clone()))?;
            spawn_http(listener, lattice_api::router(handle, lane, logs::dropped_lines, lattice_pages::routes()))?;
            tracing::info!(validator, %network, %api, "started");
            let signal = tokio::select! {
                error = node.run() => return Err(anyhow::Error::from(error).context("the node stopped")),
                Ok(signal) = &mut stop => signal,
            };
            tracing::info!(signal, "stopped");
            Ok(())
        });
        // Dropping it would wait for the look-ups of peers' names, which can hang.
        runtime.shutdown_background();
        logs::flush();
        outcome
    }
}

/// [`Process::run`], for a validator that has nothing to read first.
pub fn run(
    api_address: SocketAddr,
    build: impl AsyncFnOnce() -> anyhow::Result<(Setup, Arc<LaneStats>)>,
) -> anyhow::Result<()> {
    Process::begin()?.run(api_address, build)
}

fn spawn_http(listener: TcpListener, router: axum::Router) -> io::Result<()> {
    let runtime = runtimes::with_helpers(Builder::new_current_thread(), HTTP_HELPERS)?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let serve = move || runtime.block_on(lattice_api::serve(listener, router));
    thread::Builder::new().name("http".into()).spawn(serve).map(drop)
}
