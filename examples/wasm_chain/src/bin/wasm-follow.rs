//! Consumes the verdicts, trusting only the genesis file. It keeps the chain's books, and prints
//! each verdict as a line of JSON. Started again, it goes on where its books end.

use anyhow::{Context, ensure};
use clap::Parser;
use lattice_api::{client::Client, wire::ProvedVerdict};
use lattice_protocol::{Committee, Decision, Succession, ValidatorId, Verdict};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::NamedTempFile;

const PAGE: usize = 100;
const POLL: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Args {
    /// Nodes' URLs. When one cannot answer, the next is asked
    #[arg(required = true)]
    nodes: Vec<String>,
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    #[arg(long, default_value = "books.json")]
    books: PathBuf,
}

/// `next` is stored with what the verdicts before it have done, so each counts exactly once.
#[derive(Default, Serialize, Deserialize)]
struct Books {
    next: u64,
    /// The highest accepted slot of each shard.
    heads: BTreeMap<u16, u32>,
    stake_lost: BTreeMap<ValidatorId, u64>,
}

impl Books {
    fn load(path: &Path) -> anyhow::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            bytes => Ok(serde_json::from_slice(&bytes?)?),
        }
    }

    fn apply(&mut self, verdict: &Verdict) -> anyhow::Result<()> {
        ensure!(verdict.sequence == self.next, "the node left out verdict {}", self.next);
        self.next += 1;
        if verdict.decision == Decision::Accept {
            let head = self.heads.entry(verdict.shard).or_default();
            *head = verdict.slot.max(*head);
        }
        for penalty in verdict.penalties.iter().flatten() {
            *self.stake_lost.entry(penalty.validator).or_default() += penalty.lost;
        }
        Ok(())
    }

    fn store(&self, path: &Path) -> anyhow::Result<()> {
        let file = NamedTempFile::new_in(path.parent().context("it is no file")?)?;
        serde_json::to_writer(&file, self)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let genesis = fs::read(&args.genesis).context("cannot read the genesis file")?;
    let mut succession = Succession::new(Committee::new(serde_json::from_slice(&genesis)?)?.into());
    let mut books = Books::load(&args.books).context("cannot read the books")?;
    for node in args.nodes.iter().map(|url| Client::new(url)).cycle() {
        loop {
            let known_handovers = succession.handovers().len();
            let page = match node.proved_verdicts_beyond(known_handovers, books.next, PAGE).await {
                Ok(page) if !page.verdicts.is_empty() => page,
                Err(error) if !error.is_transient() => return Err(error.into()),
                _ => break,
            };
            for ProvedVerdict { verdict, proof } in &page.verdicts {
                let is_false = || format!("{} served a false verdict", node.url());
                succession.verify(proof, verdict).with_context(is_false)?;
                books.apply(verdict)?;
                println!("{}", serde_json::to_string(verdict)?);
            }
            books.store(&args.books).context("cannot write the books")?;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
