//! Consumes the verdicts, trusting only the genesis file. It keeps the chain's books, and prints
//! each verdict as a line of JSON. Started again, it goes on where its books end.

use anyhow::{Context, bail};
use clap::Parser;
use lattice_api::client::Client;
use std::{
    collections::VecDeque,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};
use wasm_chain::{Fault, Follower};

const POLL: Duration = Duration::from_millis(200);
/// A node that has failed rests for so many times what that took, or one that hangs would slow each round.
const REST: u32 = 10;

#[derive(Parser)]
struct Args {
    /// Nodes' URLs. When one cannot answer, the next is asked
    #[arg(required = true)]
    nodes: Vec<String>,
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    /// The handovers that have been checked are kept beside it
    #[arg(long, default_value = "books.json")]
    books: PathBuf,
    /// Take books of 0.3.0, which name no network, as those of this genesis file
    #[arg(long)]
    adopt: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let genesis = fs::read(&args.genesis).context("cannot read the genesis file")?;
    let mut follower = Follower::open(serde_json::from_slice(&genesis)?, args.books, args.adopt)?;
    let mut nodes = VecDeque::from_iter(
        args.nodes.iter().map(|url| (Client::new(url), None::<(String, Instant)>)),
    );
    while let Some((node, last_failure)) = nodes.pop_front() {
        let asked = Instant::now();
        let is_resting = last_failure.as_ref().is_some_and(|(_, until)| asked < *until);
        if is_resting && nodes.iter().any(|(_, failure)| failure.is_none()) {
            nodes.push_back((node, last_failure));
            continue;
        }
        match follower.advance(&node).await {
            Ok(verdicts) if verdicts.is_empty() => {
                nodes.push_back((node, None));
                tokio::time::sleep(POLL).await;
            }
            Ok(verdicts) => {
                for verdict in verdicts.iter().filter(|verdict| follower.is_news(verdict)) {
                    println!("{}", serde_json::to_string(verdict)?);
                }
                follower.store().context("cannot write the books")?;
                nodes.push_front((node, None));
            }
            Err(Fault::Unanswered(cause)) => {
                let failure = cause.to_string();
                if last_failure.is_none_or(|(last, _)| last != failure) {
                    eprintln!("{}: {failure:?}", node.url());
                }
                nodes.push_back((node, Some((failure, asked + REST * asked.elapsed()))));
                tokio::time::sleep(POLL).await;
            }
            Err(Fault::False(cause)) => {
                eprintln!("{} served a false verdict, and is asked no more: {cause}", node.url());
            }
        }
    }
    bail!("no node is left to ask")
}
