//! Reaching a node from the command line.

use crate::exit::Unavailable;
use anyhow::ensure;
use clap::{Arg, Command, builder::TypedValueParser};
pub use lattice_api::client::once_sure;
use lattice_api::client::{Client, ClientError, RETRY_GAP, without_login};
use lattice_protocol::{Committee, Succession};
use std::{
    cell::Cell,
    ffi::OsStr,
    time::{Duration, Instant},
};
use tokio::time::{timeout, timeout_at};
use url::Url;

const FIRST_ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// One request that is lost can take longer than that.
const FIRST_ANSWER_TRIES: u32 = 5;
const CAUSE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Remote {
    /// The node's HTTP address, or the https:// address of a proxy before it
    #[arg(long, value_name = "URL", default_value = crate::config::DEFAULT_API)]
    #[arg(env = "LATTICE_NODE", hide_env_values = true, value_parser = NodeUrl)]
    node: Url,
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    let url = Url::parse(&format!("{scheme}{text}"))?;
    ensure!(matches!(url.scheme(), "http" | "https"), "it must begin with http:// or https://");
    ensure!(
        url.query().is_none() && url.fragment().is_none() && !url.path().contains('@'),
        "it can have no query, and a password's /, ? and # must be written as %2F, %3F and %23"
    );
    Ok(url)
}

/// Parses an address, without the password in clap's quotation of a bad value.
#[derive(Clone)]
pub struct NodeUrl;

impl TypedValueParser for NodeUrl {
    type Value = Url;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Url, clap::Error> {
        let text = value.to_string_lossy().into_owned();
        let shown = without_login(&text);
        (move |_: &str| parse_url(&text)).parse_ref(command, arg, shown.as_ref())
    }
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

pub async fn persist<T>(
    request: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    repeat(ClientError::is_transient, async || request().await.map(Some)).await
}

/// Checks the node's handovers that are new, for as long as it takes the node to give them.
pub async fn follow(client: &Client, succession: &mut Succession) -> Result<(), ClientError> {
    loop {
        match client.follow(succession).await {
            Err(error) if error.is_transient() => tokio::time::sleep(RETRY_GAP).await,
            outcome => return outcome,
        }
    }
}

/// Checks all handovers that were final anywhere when this began, and gives a height that covers
/// all else that was. Behind a proxy the next answer may be another node's, so hold it to that.
pub async fn await_news(client: &Client, succession: &mut Succession) -> Result<u64, ClientError> {
    let status = persist(async || client.current_status().await).await?;
    follow(client, succession).await?;
    while succession.current().era() < status.era {
        tokio::time::sleep(RETRY_GAP).await;
        follow(client, succession).await?;
    }
    Ok(status.height)
}

/// Gives up at `deadline`, with `late` and whatever the node then says is wrong.
pub async fn by_deadline<T>(
    client: &Client,
    (deadline, late): (tokio::time::Instant, &str),
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    if let Ok(outcome) = timeout_at(deadline, work).await {
        return outcome;
    }
    let cause = match timeout(CAUSE_PATIENCE, client.status()).await {
        Ok(Ok(status)) if status.warnings.is_empty() => String::new(),
        Ok(Ok(status)) => format!("\nThe node warns: {}", status.warnings.join("; ")),
        Ok(Err(error)) => format!("\nThe node gives no status: {:#}", anyhow::Error::from(error)),
        Err(_) => "\nThe node gives no status.".into(),
    };
    Err(Unavailable(format!("{late}{cause}")).into())
}

pub async fn check_network(client: &Client, genesis: &Committee) -> anyhow::Result<()> {
    let status = persist(async || client.status().await).await?;
    let (ours, theirs) = (*genesis.id(), status.network);
    ensure!(ours == theirs, "the node is in network {theirs}, and the genesis file is of {ours}");
    let (ours, theirs) = (*genesis.history(), status.history.unwrap_or(theirs));
    ensure!(
        ours == theirs,
        "the node follows history {theirs}, and the genesis file is of {ours}. The network has \
         given up history, and one of the two has an old file: ask the operators for theirs"
    );
    Ok(())
}

/// A node that has answered once is worth waiting for. One that never has may be restarting, or
/// the address may be wrong.
pub async fn await_node(client: &Client) -> Result<(), ClientError> {
    let (deadline, tries) = (Instant::now() + FIRST_ANSWER_PATIENCE, Cell::new(0));
    let may_pass = |error: &ClientError| {
        tries.update(|count| count + 1);
        let is_early = Instant::now() < deadline || tries.get() < FIRST_ANSWER_TRIES;
        error.is_transient() && (error.code().is_some() || is_early)
    };
    repeat(may_pass, async || client.health().await.map(Some)).await.map(drop)
}

impl Remote {
    pub fn ask<T>(
        &self,
        request: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = Client::new(self.node.as_str()).hedging();
        let outcome = runtime.block_on(request(&client));
        // Dropping it would wait for a look-up of the node's name, which can hang.
        runtime.shutdown_background();
        outcome.map_err(|error| {
            let url = client.url().to_owned();
            match error.downcast_ref().is_some_and(ClientError::is_node_failure) {
                true => error.context(Unavailable(url)),
                false => error.context(url),
            }
        })
    }
}
