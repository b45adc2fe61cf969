//! The shell of a validator's process: its threads, signals and logs.

use anyhow::Context;
use lattice_execution::LaneStats;
use lattice_node::Setup;
use std::{
    io::{self, IsTerminal},
    net::{SocketAddr, TcpListener},
    sync::Arc,
    thread,
};
use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{SignalKind, signal},
};
pub use tracing::Level;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// One line an event, with key=value fields
    #[default]
    Text,
    /// One JSON object a line
    Json,
}

/// Sends logs to standard error. Call it once.
pub fn init_logs(format: LogFormat, level: Level) {
    let logs = tracing_subscriber::fmt().with_writer(io::stderr).with_max_level(level);
    // It would report a failed write with `eprintln!`, whose panic ends the validator.
    let logs = logs.log_internal_errors(false);
    match format {
        LogFormat::Text => logs.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
}

/// Runs a validator until SIGTERM or SIGINT, or until it fails. `build` runs inside the runtime of
/// the calling thread, which then carries the node. HTTP gets a thread of its own, so that no
/// client can hold up a vote.
pub fn run(
    api_address: SocketAddr,
    build: impl FnOnce() -> anyhow::Result<(Setup, Arc<LaneStats>)>,
) -> anyhow::Result<()> {
    exit_on_panic();
    let runtime = runtime()?;
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (setup, lane) = build()?;
        let listener = TcpListener::bind(api_address)
            .with_context(|| format!("cannot serve HTTP on {api_address}"))?;
        let api = listener.local_addr()?;
        let (handle, node) = lattice_node::start(setup)?;
        let (validator, network) = (handle.validator(), *handle.committee().id());
        spawn_http(listener, lattice_api::router(handle, lane, lattice_pages::routes()))?;
        tracing::info!(validator, %network, %api, "started");
        let signal = tokio::select! {
            error = node.run() => return Err(anyhow::Error::from(error).context("the node stopped")),
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
        };
        tracing::info!(signal, "stopped");
        Ok(())
    });
    // Dropping it would wait for the look-ups of peers' names, which can hang.
    runtime.shutdown_background();
    outcome
}

fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

fn spawn_http(listener: TcpListener, router: axum::Router) -> io::Result<()> {
    let runtime = runtime()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let serve = move || runtime.block_on(lattice_api::serve(listener, router));
    thread::Builder::new().name("http".into()).spawn(serve).map(drop)
}

/// Tokio and `std` would otherwise carry on without the task or thread that panicked.
fn exit_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
}
