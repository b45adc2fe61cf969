//! For tests: signs a vouch or an objection without running the block, and sends it until the log has
//! an answer. A node cannot be made to do that, since its lane signs no plain report.
//!
//! Without `--validator` it plays a producer that has a block logged and withholds its data.

use anyhow::Context;
use clap::Parser;
use lattice::{Block, Content, Digest, Manifest};
use lattice_api::{
    client::Client,
    wire::{ErrorCode, Outcome},
};
use lattice_protocol::{Committee, Finding, HexBytes, Reading, Report, Secret};
use serde::{Deserialize, de::DeserializeOwned};
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

const LIE: Reading = Reading {
    finding: Finding::Valid,
    time_us: 200_000,
    ratio_ppm: 1_000_000,
    probe_ns: 1_000_000,
};
/// Short, so that the vouch is logged before the honest validators have refused the block.
const POLL: Duration = Duration::from_millis(25);

#[derive(Parser)]
struct Args {
    #[arg(long)]
    node: String,
    #[arg(long)]
    validator: Option<u16>,
    #[arg(long)]
    key: PathBuf,
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    #[arg(long)]
    shard: u16,
    #[arg(long)]
    slot: u32,
    #[arg(long)]
    units: u64,
    #[arg(long)]
    salt: Digest,
    #[arg(long)]
    result: Digest,
    #[arg(long)]
    data: Option<PathBuf>,
    /// Call the block invalid
    #[arg(long)]
    object: bool,
}

#[derive(Deserialize)]
struct KeyFile {
    secret: HexBytes<32>,
}

fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(serde_json::from_slice(&bytes)?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Args { node, validator, key, genesis, shard, slot, units, salt, result, data, object } =
        Args::parse();
    let (committee, client) = (Committee::new(read(&genesis)?)?, Client::new(&node));
    let data = data.map(fs::read).transpose()?.and_then(|bytes| Content::of(&bytes));
    let block = Manifest { data, ..Block { shard, slot, units, salt, result }.into() };
    let secret = Secret::from_seed(read::<KeyFile>(&key)?.secret);
    let Some(validator) = validator else {
        client.submit_block(&secret.sign(committee.id(), block)).await?;
        return Ok(());
    };
    let reading = if object { Reading { finding: Finding::Invalid, ..LIE } } else { LIE };
    let lie = secret.sign(committee.id(), Report { validator, block: block.reference(), reading });
    loop {
        match client.submit_report(&lie).await {
            Ok(receipt) if receipt.status != Outcome::Pending => return Ok(()),
            Err(error)
                if !error.is_transient() && error.code() != Some(ErrorCode::UnknownBlock) =>
            {
                return Err(error.into());
            }
            _ => tokio::time::sleep(POLL).await,
        }
    }
}
