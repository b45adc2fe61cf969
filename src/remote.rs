//! Reaching a node from the command line.

use anyhow::ensure;
use lattice_api::client::{Client, ClientError};
use std::time::{Duration, Instant};
use url::Url;

const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Remote {
    /// The node's HTTP address
    #[arg(long, value_name = "URL", default_value = crate::config::DEFAULT_API)]
    #[arg(env = "LATTICE_NODE", value_parser = parse_url)]
    node: Url,
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    let url = Url::parse(&format!("{scheme}{text}"))?;
    ensure!(url.scheme() == "http", "a node speaks plain http");
    Ok(url)
}

/// Repeats a request until it gives something, or fails in a way that `is_passing` does not cover.
pub async fn repeat<T>(
    is_passing: impl Fn(&ClientError) -> bool,
    request: impl AsyncFn() -> Result<Option<T>, ClientError>,
) -> Result<T, ClientError> {
    loop {
        match request().await {
            Ok(Some(answer)) => return Ok(answer),
            Err(error) if !is_passing(&error) => return Err(error),
            _ => tokio::time::sleep(RETRY_GAP).await,
        }
    }
}

/// A node that has answered once is worth waiting for. One that never has may be restarting, or
/// the address may be wrong.
pub async fn await_node(client: &Client) -> Result<(), ClientError> {
    let deadline = Instant::now() + FIRST_ANSWER_PATIENCE;
    let may_be_restarting = |error: &ClientError| error.is_transient() && Instant::now() < deadline;
    repeat(may_be_restarting, async || client.health().await.map(Some)).await.map(drop)
}

impl Remote {
    pub fn ask<T>(
        &self,
        request: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = Client::new(self.node.as_str());
        runtime.block_on(request(&client)).map_err(|error| error.context(client.url().to_owned()))
    }
}
