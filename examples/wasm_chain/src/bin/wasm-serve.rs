//! Serves the modules of the folder that it is started in, for a producer or beside a validator. It
//! is a process of its own, so that its clients cannot use up a node's memory or sockets.

use anyhow::Context;
use axum::Router;
use clap::Parser;
use std::net::SocketAddr;
use tokio::net::TcpListener;
use tower_http::services::ServeDir;
use wasm_chain::{BROUGHT, FETCHED};

/// Each is read on another thread, and smaller ones spend most of their time on that hand-over.
const CHUNK_BYTES: usize = 512 << 10;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "127.0.0.1:7800")]
    listen: SocketAddr,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Args { listen } = Args::parse();
    let listener =
        TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
    let [fetched, brought] =
        [FETCHED, BROUGHT].map(|folder| ServeDir::new(folder).with_buf_chunk_size(CHUNK_BYTES));
    let router = Router::new().fallback_service(fetched.fallback(brought));
    match lattice_api::serve(listener, router).await {}
}
